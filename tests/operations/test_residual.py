"""The statistics of a residual pass, which no pause or fault may change."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations import Invert, MinorCycle, Psf, Residual, Restore
from skyfacet.operations.base import Input
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.minor_cycles import MARGIN
from skyfacet.science.deconvolution.restoring import beam_at
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.state.images import read_region
from skyfacet.state.records import SimulationSpec, decode, encode
from skyfacet.store import read, write
from skyfacet.workers.resident import ResidentFacet
from tests.support.inline import WHOLE, InlineCluster

RECIPE = SimulationSpec(
    "standin", 3, {"antennas": 24, "dumps": 8, "channels": 48, "size": 128, "noise": 1}
)


def statistics(restarts: bool = False) -> dict[str, float]:
    cluster = InlineCluster(RECIPE, facets=4, units=4)
    assert cluster.plan.unit_count > 1
    model = cluster.model(cluster.simulation.model(*WHOLE))
    cluster.run(Residual(model=model, outliers=3.6), restarts)
    return cluster.statistics


def test_checkpoints_hold_the_noise_of_the_units_that_they_cover() -> None:
    """Nothing but the facets' checkpoints outlasts a unit here, as after a pause."""
    found = statistics(restarts=True)
    assert found.keys() == {"gridded_weight", "thermal_noise", "rejected_fraction"}
    assert found == pytest.approx(statistics(), rel=1e-12)


def test_a_pass_with_a_tolerance_is_within_it_and_says_so() -> None:
    cluster = InlineCluster(RECIPE, facets=4, units=4)
    model = cluster.model(cluster.simulation.model(*WHOLE))
    brightest, exact = cluster.pixels(cluster.run(Invert())).max(), Residual(model=model)
    wanted, found = cluster.run(exact), cluster.run(replace(exact, tolerance=5e-4), restarts=True)

    error = np.abs(cluster.pixels(found) - cluster.pixels(wanted)).max() / brightest
    assert 1e-6 < error < found.image(cluster.store).tolerance == cluster.statistics["tolerance"]
    assert cluster.statistics["tolerance"] <= 5e-4 and not wanted.image(cluster.store).tolerance


def test_a_checkpoint_from_before_tallies_held_the_noise_gives_no_partial_figure(monkeypatch):
    apply = ResidentFacet.apply

    def first_unit_as_of_old(self, unit, tally, *rest):
        if unit == 0:
            fields = msgspec.json.decode(encode(replace(tally, noise=None)))
            del fields["noise"]
            tally = decode(Tally, msgspec.json.encode(fields))
        apply(self, unit, tally, *rest)

    monkeypatch.setattr(ResidentFacet, "apply", first_unit_as_of_old)
    assert statistics(restarts=True).keys() == {"gridded_weight"}


@pytest.mark.parametrize("units", [1, 4])
def test_an_image_of_a_few_channels_needs_only_their_chunks_and_counts_all(units) -> None:
    cluster = InlineCluster(replace(RECIPE, options=RECIPE.options | {"channels": 1024}), 4, units)
    model, band = cluster.model(cluster.simulation.model(*WHOLE)), cluster.simulation.frequencies
    whole = Residual(model=model, outliers=3.6, lines=((0.0, band[500]), (band[504], 1e12)))
    few, expected = replace(whole, may_be_empty=True), cluster.run(whole)
    needed = [few.needs_visibilities(each.sampling) for each in cluster.chunks]
    assert 0 < sum(needed) <= len(needed) / 2
    for place in np.flatnonzero(np.logical_not(needed)):
        cluster.chunks[place].visibilities[:] = np.nan
    found = cluster.run(few)
    pixels = cluster.pixels(expected)
    np.testing.assert_allclose(cluster.pixels(found), pixels, atol=1e-5 * abs(pixels).max())
    assert found.read(cluster.store).counted == expected.read(cluster.store).counted


def test_one_band_restores_a_spectrum_by_the_imaging_weights() -> None:
    cluster = InlineCluster(replace(RECIPE, options=RECIPE.options | {"bandwidth": 0.6}), units=4)
    top = float(np.quantile(cluster.simulation.frequencies, 0.6))
    for place, chunk in enumerate(cluster.chunks):
        weights = chunk.weights * (chunk.sampling.frequencies < top)
        cluster.chunks[place] = replace(chunk, weights=weights)
    terms, pixels = TaylorTerms(top, 3), np.zeros((128, 128))
    pixels[70, 50] = 1
    flat = cluster.model(pixels).read(cluster.store)
    curved = replace(flat.image, tiles=flat.image.tiles * 4, terms=terms)  # 1 + x + x^2
    model = Input(None, write(cluster.store, "curved", encode(replace(flat, image=curved))))
    for place, chunk in enumerate(cluster.chunks):
        cluster.chunks[place] = replace(chunk, visibilities=0 * np.nan_to_num(chunk.visibilities))

    psf, residual = cluster.run(Psf()), cluster.run(Residual(model=model), restarts=True)
    restore = Restore(cleaning=Cleaning(spectral_terms=1), residual=residual, psf=psf, model=model)
    assert abs(cluster.pixels(residual)[70, 50]) > 0.5
    assert cluster.pixels(cluster.run(restore))[70, 50] == pytest.approx(0, abs=1e-4)


def restored_with_a_wide_beam(points, edges=0, subtracts=True):
    """Return a cluster, its restored image of some points in Jy by (y, x), and the residual."""
    options = {"antennas": 8, "dumps": 2, "channels": 4, "size": 640, "noise": 0}
    cluster = InlineCluster(replace(RECIPE, options=options), facets=4)
    for place, chunk in enumerate(cluster.chunks):  # short baselines make a wide beam
        sampling = replace(chunk.sampling, uvw=chunk.sampling.uvw / 45)
        cluster.chunks[place] = replace(chunk, sampling=sampling)
    pixels, frequencies = np.zeros((640, 640)), cluster.simulation.frequencies
    pixels[*np.transpose(list(points))] = list(points.values())
    bands = {
        "band_edges": tuple(
            np.linspace(0.99 * frequencies[0], 1.01 * frequencies[-1], edges).tolist()
        )
    }
    model, psf = cluster.model(pixels), cluster.run(Psf(**bands))
    residual = cluster.run(Residual(model=model, **bands) if subtracts else Invert(**bands))
    restore = Restore(cleaning=Cleaning(), residual=residual, psf=psf, model=model, **bands)
    return cluster, cluster.run(restore), residual


@pytest.mark.parametrize("edges", [0, 3], ids=["one band", "sub-bands"])
def test_a_beam_that_is_wider_than_a_margin_restores_the_whole_image(edges) -> None:
    cluster, restored, residual = restored_with_a_wide_beam({(20, 600): 1}, edges)
    image, left = (each.image(cluster.store) for each in (restored, residual))
    north, west = (np.indices((640, 640)) - [[[20]], [[600]]]) * image.geometry.pixel
    for plane in range(max(edges, 1)):
        found, own = (read_region(cluster.store, e.plane(plane), *WHOLE) for e in (image, left))
        true = beam_at(image.plane(plane).beam, north, west)
        assert max(true[20 + MARGIN + 1 :].max(), true[:, : 600 - MARGIN].max()) > 1e-4
        np.testing.assert_allclose(found - own, true, atol=1e-6)


def test_sources_are_listed_from_the_image_that_has_the_wings_of_a_wide_beam() -> None:
    points = {(200, 450): 1e4, (320, 185): 4e3}
    cluster, restored, _ = restored_with_a_wide_beam(points, subtracts=False)
    image = read_region(cluster.store, restored.image(cluster.store), *WHOLE)
    rows = [read(cluster.store, each) for each in restored.read(cluster.store).sources]
    found = np.sort(np.frombuffer(b"".join(rows), SOURCE), order="flux")[::-1]
    assert found["flux"] == pytest.approx(list(points.values()), rel=0.01)
    assert found["peak"] == pytest.approx([image[place] for place in points], rel=1e-4)


def test_a_model_that_is_cleaned_further_is_for_no_longer_baselines_than_it_was() -> None:
    cluster = InlineCluster(RECIPE)
    given = cluster.model(cluster.simulation.model(*WHOLE) / 2).read(cluster.store)
    limited = replace(given, image=replace(given.image, max_uv=1e4))
    model = Input(None, write(cluster.store, "limited", encode(limited)))
    images = {"psf": cluster.run(Psf()), "residual": cluster.run(Residual(model=model))}
    cleaned = cluster.run(MinorCycle(cleaning=Cleaning(niter=5), model=model, **images))
    assert cleaned.image(cluster.store).max_uv == 1e4


@pytest.mark.parametrize(("row", "shape"), [(64, (64, 128)), (10, None)])
def test_a_model_that_reaches_beyond_a_rectangle_is_given_whole(row, shape) -> None:
    cluster, pixels = InlineCluster(RECIPE, facets=4), np.zeros((128, 128))
    layout, pixels[row, 50] = cluster.plan.layout, 1
    layout = replace(layout, image=replace(layout.image, shape=(64, 128)))
    cluster.plan, model = replace(cluster.plan, layout=layout), cluster.model(pixels)
    images = {"psf": cluster.run(Psf()), "residual": cluster.run(Residual(model=model))}
    cleaned = cluster.run(MinorCycle(cleaning=Cleaning(niter=5), model=model, **images))
    assert cleaned.image(cluster.store).geometry.shape == shape
