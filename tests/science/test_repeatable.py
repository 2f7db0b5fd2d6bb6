"""Cleaning gives one answer whatever the order of a pass's sums, and enough iterations for it."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.errors import SkyfacetError
from skyfacet.operations import minor_cycle
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, default_cycles
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workers.facet import WorkerFacet
from tests.science.test_no_harm import BRIGHT
from tests.support.random_skies import Case, Source


def test_the_last_digits_of_a_few_pixels_do_not_change_a_self_calibration(monkeypatch):
    sources = Source(10.3, 5.5, 200), Source(-20, 30.2, 20), Source(-22.6, 27, 12)
    case = Case(3, sources, antennas=12, dumps=8, degrees=20, amplitude=0.1)
    calm = case.service.selfcal(**case.request)
    random, write_tile = np.random.default_rng(1), WorkerFacet.write_tile

    def with_other_roundings(facet, pixels, *arguments, **keywords):
        pixels = np.array(pixels, np.float32)
        if pixels.all():  # so it is the result of a pass, and not a model
            some = random.choice(pixels.size, 3)
            pixels.flat[some] = np.nextafter(pixels.flat[some], 0)
        return write_tile(facet, pixels, *arguments, **keywords)

    monkeypatch.setattr(WorkerFacet, "write_tile", with_other_roundings)
    np.testing.assert_array_equal(replace(case).service.selfcal(**case.request).model, calm.model)


@pytest.mark.parametrize("terms", [1, 2])
def test_a_clean_that_its_iterations_cut_short_says_so(terms):
    case = Case(3, (Source(10.3, 5.5, 200), Source(-20, 30.2, 20)), antennas=12, dumps=8)
    cleaning = replace(FINAL_CLEANING, niter=30, spectral_terms=terms)
    run = case.service.clean(**case.request | {"cleaning": cleaning})
    assert [each.split()[-1] for each in run.history.warnings] == ["--niter."]


def test_so_does_one_whose_automatic_threshold_was_still_set_by_sidelobes():
    case = Case(3, BRIGHT, antennas=12, dumps=8)
    run = case.service.clean(**case.request, cleaning=Cleaning(auto_threshold=5, nmiter=2))
    assert [each.split()[-1] for each in run.history.warnings] == ["--nmiter."]


def test_a_cycle_that_ran_out_of_iterations_has_not_reached_the_noise():
    places = np.random.default_rng(1).uniform(-50, 50, (20, 2))
    case = Case(3, (*BRIGHT, *(Source(*each, 0.012) for each in places)), degrees=20)
    cycles = [
        replace(each, cleaning=replace(each.cleaning, niter=150)) for each in default_cycles()
    ]
    run = case.service.selfcal(**case.request, cycles=cycles, cleaning=cycles[-1].cleaning)
    final = (
        each for each in run.history.outcomes if (each.series, each.kind) == ("final", "model")
    )
    assert sum(each.statistics["iterations"] for each in final) == 150
    assert run.history.warnings[-1].endswith("raise --niter.")


@pytest.mark.parametrize("size", [256, 8192, 65536])
def test_the_default_iterations_suffice_for_a_crowded_field_of_any_size(size):
    needed = 11_000 * size**2 / 1e6
    assert FINAL_CLEANING.iteration_limit(size**2) >= max(10 * needed, 10**6)
    assert replace(FINAL_CLEANING, niter=7).iteration_limit(size**2) == 7


@pytest.mark.parametrize("terms", [1, 2], ids=["Hogbom", "Clark"])
def test_minor_cycles_in_a_thread_give_up_at_their_deadline(terms, monkeypatch):
    monkeypatch.setattr(minor_cycle, "MAX_BOX_SECONDS", 0.05)
    case = Case(3, BRIGHT, antennas=12, dumps=8)
    endless = Cleaning(niter=10**15, gain=1e-12, spectral_terms=terms)
    with pytest.raises(SkyfacetError, match="lower --niter"):
        case.service.clean(**case.request, cleaning=endless)
