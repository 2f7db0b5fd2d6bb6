"""Cleans whose large numbers may cancel: each result is within 1e-6 of an independent oracle."""

from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from skyfacet.client import Client
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError
from skyfacet.operations import Delta
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.deconvolution import Cleaning, joined
from skyfacet.science.weighting import NATURAL
from skyfacet.workflows import exactness
from tests.support.clusters import embedded_engine
from tests.support.hard_cleans import ACCURACY, IMAGE, HardClean
from tests.support.inline_runs import Finished, InlineService
from tests.support.random_skies import Case, Source

SKY = [(10.3, 15, 1.0, -0.7), (-20, 5.5, 0.5, -0.7), (2, -22, 0.3, -0.7)]


def plain(**changes) -> HardClean:
    """Return three sources in two windows of 8 MHz, with nothing hard but the changes."""
    case = HardClean(0)
    frequencies = np.add.outer([1.0e9, 1.6e9], np.linspace(0, 8e6, 12))
    case.uvw *= case.frequencies.max() / frequencies.max()
    usual = {"frequencies": frequencies, "is_flagged": np.zeros((2, 12), bool), "sources": SKY}
    usual |= {"start": None, "form": None, "weighting": NATURAL}
    vars(case).update(usual | {"cleaning": partial(Cleaning, auto_mask=5, auto_threshold=1)})
    vars(case).update(changes)
    return case


def flagged(window: int, terms: int | None = None, **changes) -> HardClean:
    cleaning = partial(Cleaning, auto_mask=5, auto_threshold=1, spectral_terms=terms)
    case = plain(cleaning=cleaning, **changes)
    case.is_flagged[window] = True
    return case


def names_of(run: Finished) -> list[str]:
    return [each.name for each in run.history.outcomes]


def deltas_of(run: Finished) -> list[Delta]:
    return [each.operation for each in run.history.outcomes if isinstance(each.operation, Delta)]


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with embedded_engine(tmp_path_factory.mktemp("home")) as home, Client(home=home) as connected:
        yield connected


@pytest.mark.parametrize("exact_cycles", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_a_drawn_clean_ends_with_an_exact_residual(seed, exact_cycles):
    run, error = HardClean(seed).in_steps(exact_cycles)
    assert error <= ACCURACY
    assert "accuracy_missed" not in [each.code for each in run.history.warnings]


@pytest.mark.parametrize("seed", [1, 2, 5])
def test_its_predict_and_its_exported_data_are_exact_too(client, tmp_path, seed):
    errors = HardClean(seed).on_service(client, tmp_path, calibrates=False)
    assert max(errors.values()) <= ACCURACY, errors


@pytest.mark.parametrize("terms", [None, 4])
@pytest.mark.parametrize("window", [0, 1])
def test_a_flagged_window_needs_no_further_read_and_no_finer_kernel(window, terms):
    run, error = flagged(window, terms).in_steps(exact_cycles=False)
    assert error <= ACCURACY and "residual-exact" not in names_of(run)
    found = run.history.outcomes[-1].statistics
    assert found["terms_rms"] < 2 * found["model_seen"]


def test_a_narrow_window_beside_a_flagged_one_has_no_wild_spectrum(client, tmp_path):
    errors = flagged(1, seed=1001).on_service(client, tmp_path, calibrates=False)
    assert max(errors.values()) <= ACCURACY, errors
    predicted = next(each for each in client.runs()[::-1] if each.kind == "predict").id
    assert max(abs(each.visibilities).max() for each in client.visibilities(predicted)) < 3


def misfit_beside_a_flagged_window(sources, width):
    """Return the case, and by how much its clean's model misses the sky in the unflagged window.

    That is [row, channel], over the noise of the image.
    """
    case = flagged(1, sources=sources)
    case.frequencies[0] = np.linspace(1.0e9, 1.0e9 + width, 12)
    with patch.object(case, "visibilities_of", wraps=case.visibilities_of) as summed:
        assert case.in_steps(exact_cycles=True)[1] <= ACCURACY
    model, noise = case.visibilities_of(*summed.call_args.args), case.noise
    case.noise = 0.0
    return case, (model - case.hands()[..., 0])[:, :12] / noise


@pytest.mark.parametrize("width", [8e6, 16e6, 60e6])
def test_the_window_beside_a_flagged_one_keeps_its_spectra(width):
    sources = [(10, 15, 30.0, -0.7), (-20, 5, 15.0, -2.0), (2, -22, 10.0, 1.5)]
    assert misfit_beside_a_flagged_window(sources, width)[1].std() < 10


def test_so_does_a_narrow_window_of_very_deep_data():
    """No number of terms cleans this array to the noise, so only the spectra are held to it."""
    sources = [(10, 15, 3000.0, -0.7), (-20, 5, 1500.0, -2.0), (2, -22, 1000.0, 1.5)]
    case, misfit = misfit_beside_a_flagged_window(sources, 9e6)
    assert misfit.std() < 250  # it is about 200, with any number of terms
    for x, y, *_ in sources:
        assert (misfit / case.fringe(x, y)[:, :12]).real.mean(axis=0).std() < 5


def test_a_model_whose_terms_cancel_all_the_same_gets_a_finer_kernel(monkeypatch):
    monkeypatch.setattr(joined, "suitable_reference", lambda bands, count, preferred: preferred[0])
    case = flagged(1, 4)
    case.frequencies[0] = np.linspace(1.0e9, 1.032e9, 12)
    run, error = case.in_steps(exact_cycles=False)
    assert error <= ACCURACY and "residual-exact" in names_of(run)


def test_a_delta_follows_a_model_whose_reference_moves():
    start = np.zeros((3, IMAGE.size, IMAGE.size), np.float32)
    start[:, 32 + 15, 32 + 10] = 0.02, -0.014, 0.012
    sources = [(10, 15, 0.03, -0.7)]
    case = flagged(1, start=start, form=TaylorTerms(1.3e9, 3), sources=sources)
    run, error = case.in_steps(exact_cycles=False)
    assert deltas_of(run)[0].base.step == "dirty" and "residual-exact" not in names_of(run)
    assert error <= ACCURACY


def faded(flux: float, *outside: tuple[float, ...]) -> HardClean:
    start = np.zeros((IMAGE.size, IMAGE.size), np.float32)
    start[20, 41] = flux
    frequencies = np.linspace(1.6e9, 1.608e9, 24).reshape(2, 12)
    return plain(start=start, sources=[(10, 15, 0.007, 0), *outside], frequencies=frequencies)


def test_deltas_keep_no_error_from_a_source_that_has_faded(monkeypatch):
    monkeypatch.setattr("skyfacet.workflows.deltas._knows_the_noise", lambda candidate: True)
    run, error = faded(20).in_steps(exact_cycles=False)
    assert deltas_of(run) and error <= ACCURACY


def test_a_far_source_is_judged_against_the_final_image_and_not_against_a_faded_one():
    run, error = faded(3000, (150.3, 20, 30.0, 0)).in_steps(exact_cycles=True)
    assert "coarse-dirty" not in names_of(run) and "coarse-residual-exact" in names_of(run)
    assert error <= ACCURACY


def test_exported_data_give_the_runs_residual_after_a_bright_source_is_peeled(client, tmp_path):
    sources = [*SKY, (1.3 * IMAGE.size, 5.3, 3000.0, 0)]
    frequencies = np.linspace(1.57e9, 1.6e9, 12)[None]
    case = plain(seed=1002, sources=sources, frequencies=frequencies)
    case.is_flagged = case.is_flagged[:1]
    errors = case.on_service(client, tmp_path, calibrates=True)
    assert max(errors.values()) <= ACCURACY, errors
    run = next(each for each in client.runs()[::-1] if each.kind == "selfcal").id
    assert np.abs(client.image(run, "residual")).max() < 0.1  # so it was peeled

    client.export_gains(run, gains := tmp_path / "gains.h5")  # which an ingest rounds otherwise
    case.seed += 1
    through = {"gains": f"{gains}:POINTING", "scale_weights": False}
    errors = case.on_service(client, tmp_path, calibrates=True, **through)
    assert max(errors.values()) <= ACCURACY, errors


def cleaned(change) -> Finished:
    case = Case(3, (Source(10, -20, 1),), antennas=12, dumps=8, band=(1.0e9, 1.3e9), size=64)
    pointing, contents, chunks = case.in_chunks()
    chunks = [replace(each, visibilities=change(each.visibilities)) for each in chunks]
    service = InlineService(pointing, contents, chunks)
    return service.clean(**case.request, cleaning=Cleaning(niter=1000))


def with_one(value: float, values: np.ndarray) -> np.ndarray:
    values[0, 0] = value
    return values


def test_a_clean_with_one_wild_sample_takes_its_iterations_and_ends():
    rounds = [e for e in cleaned(partial(with_one, 1e30)).history.outcomes if e.kind == "model"]
    assert 0 < sum(each.statistics["iterations"] for each in rounds) <= 1000


@pytest.mark.parametrize("unit", [1e-25, 1e20])
def test_a_sky_is_cleaned_alike_in_any_unit(unit):
    run = cleaned(lambda values: values * np.float32(unit))
    assert run.model.sum(dtype=float) / unit == pytest.approx(1, abs=0.02)


def test_an_image_that_is_too_bright_for_its_transform_is_refused_in_a_sentence():
    with pytest.raises(BadInputError, match="flag the corrupt samples"):
        cleaned(partial(with_one, 1e38))


def test_a_self_calibration_reads_again_too_if_its_model_cancels(monkeypatch):
    monkeypatch.setattr(exactness, "IMAGED_SHARE", 5.0)
    case = Case(3, (Source(10, -20, 1), Source(-15, 12.6, 0.5)), size=64, degrees=10)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and run.agenda.aliases["residual"].startswith("residual-exact")
    assert names_of(run)[-1] == "image" and case.errors(run).flux < 0.05


@pytest.mark.parametrize(("limit", "has_room"), [(6.3, False), (30, True)])
def test_a_limit_on_reads_holds_for_the_read_that_makes_it_exact(monkeypatch, limit, has_room):
    monkeypatch.setattr(exactness, "IMAGED_SHARE", 5.0)
    sources = Source(-21, 13, 2), Source(30, 8, 0.9), Source(-40, -27, 0.4), Source(-2, -34, 0.2)
    shape = {"antennas": 40, "dumps": 5, "channels": 128, "band": (1.0e9, 1.45e9)}  # to be thinned
    case = Case(904501, sources, **shape, degrees=5)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=limit))
    assert run.has_gains and run.reads <= limit
    assert run.agenda.aliases["residual"].startswith("residual-exact") == has_room
    assert ("accuracy_missed" in [each.code for each in run.history.warnings]) != has_room
