"""What only large facets do: round the residuals that steer, and leave the PSF's middle apart."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from skyfacet.operations import Copy, Invert, MinorCycle, Psf, Residual
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.joined import BandModel
from skyfacet.science.deconvolution.minor_cycles import robust_deviation
from skyfacet.state.images import pixel_checksum, read_region
from skyfacet.state.records import SimulationSpec
from skyfacet.store import delete_many
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.tile_cache import TileCache
from tests.support import inline
from tests.support.inline import WHOLE, InlineCluster

OPTIONS = {"antennas": 40, "dumps": 4, "channels": 16, "size": 2304, "noise": 1, "w_depth": 1}


@pytest.fixture(scope="module")
def cluster() -> InlineCluster:
    return InlineCluster(SimulationSpec("standin", 3, OPTIONS), facets=4, units=1)


@pytest.fixture(scope="module")
def edges(cluster) -> tuple[float, ...]:
    low, high = sorted(cluster.simulation.frequencies[[0, -1]].tolist())
    return 0.99 * low, (low + high) / 2, 1.01 * high


def test_a_rounded_residual_keeps_its_noise_and_is_within_what_it_states(cluster, edges):
    brightest = float(cluster.pixels(cluster.run(Invert())).max())
    exact = Residual(model=cluster.model(cluster.simulation.model(*WHOLE)), band_edges=edges)
    steering = replace(exact, tolerance=2e-3, brightest=brightest)
    wanted, found = (cluster.run(each).image(cluster.store) for each in (exact, steering))

    assert found.tolerance == 4e-3
    assert sum(each.size for each in found.tiles) < 0.36 * sum(each.size for each in wanted.tiles)
    for plane in range(3):
        ours, theirs = (read_region(cluster.store, e.plane(plane), *WHOLE) for e in (found, wanted))
        assert np.abs(ours - theirs).max() < found.tolerance * brightest
        if not plane:
            assert robust_deviation(ours) == pytest.approx(robust_deviation(theirs), rel=2e-3)


def test_a_round_is_the_same_if_its_psf_is_a_copy_or_has_lost_its_middle(cluster, edges):
    def copied(original):
        return cluster.run(Copy(original=original, artifact="image", original_kind="any", size=0))

    psf, dirty = (cluster.run(kind(band_edges=edges)) for kind in (Psf, Invert))
    middles = [key for key in cluster.store.keys("runs/") if key.endswith(".middle")]
    assert len(middles) == 4 * 3
    round = MinorCycle(cleaning=Cleaning(niter=200), residual=dirty, psf=psf, band_edges=edges)
    model, other = cluster.run(round), copied(cluster.run(replace(round, psf=copied(psf))))

    delete_many(cluster.store, middles)
    assert cluster.pixels(model).any()
    assert (cluster.pixels(model) == cluster.pixels(cluster.run(round))).all()
    assert (cluster.pixels(model) == cluster.pixels(other)).all()
    ours, theirs = (list(filter(None, e.image(cluster.store).tiles)) for e in (model, other))
    assert list(map(pixel_checksum, ours)) == list(map(pixel_checksum, theirs))
    assert sum(each.size for each in ours) < 100_000


def test_a_psf_is_prepared_once_for_all_its_rounds_and_never_for_another(
    cluster, edges, monkeypatch
):
    cache, made, prepare = TileCache(2**30), [], BandModel.prepare
    monkeypatch.setattr(BandModel, "prepare", lambda *given: made.append(1) or prepare(*given))
    psf, dirty = (cluster.run(kind(band_edges=edges)) for kind in (Psf, Invert))
    round = MinorCycle(cleaning=Cleaning(niter=200), residual=dirty, psf=psf, band_edges=edges)
    rounds = round, round, replace(round, cleaning=Cleaning(niter=200, negative=False))
    models = [cluster.pixels(cluster.run(each)) for each in rounds[1:]]

    made.clear()
    monkeypatch.setattr(inline, "WorkerFacet", partial(WorkerFacet, cache=cache))
    for each, model in zip(rounds, [models[0], *models], strict=True):
        assert (cluster.pixels(cluster.run(each)) == model).all()
    assert len(made) == 2
