"""A delta gives the residual that the corrected data, the model and the stored shares define."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.shares import LostShares
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import SkyfacetError
from skyfacet.operations import Delta, Density, Residual, ResidualWithShares
from skyfacet.operations.base import Input
from skyfacet.science.weighting import Weighting
from skyfacet.state import shares as stored
from skyfacet.state.images import read_region
from skyfacet.state.records import SimulationSpec, encode
from skyfacet.store import write
from tests.support.inline import WHOLE, InlineCluster

OPTIONS = {"antennas": 16, "dumps": 4, "channels": 48, "size": 120, "bandwidth": 0.5, "noise": 0.1}
RECIPE = SimulationSpec("standin", 5, OPTIONS | {"flagged": 0.1})
BRIGGS = Weighting("briggs", 0)


def cluster_with_interference(by_plane: bool = False) -> InlineCluster:
    cluster, dice = InlineCluster(RECIPE, facets=4, units=5), np.random.default_rng(1)
    cluster.plan = replace(cluster.plan, shards_per_facet=1 + 5 * by_plane)
    for place, chunk in enumerate(cluster.chunks):
        shape = chunk.sampling.shape
        bursts = (dice.random(shape) < 0.1) * 10 ** dice.uniform(-1, 2, shape)
        values = chunk.visibilities + bursts.astype(np.float32)
        cluster.chunks[place] = replace(chunk, visibilities=values)
    return cluster


def spectral_model(cluster: InlineCluster, terms: np.ndarray) -> Input:
    flat = [cluster.model(each).read(cluster.store) for each in (terms[0], *terms)]
    form = TaylorTerms(cluster.simulation.pointing.frequency, len(terms))
    image = replace(flat[0].image, tiles=tuple(e.image.tiles[0] for e in flat), terms=form)
    return Input(None, write(cluster.store, "spectral", encode(replace(flat[0], image=image))))


def kept_shares(cluster: InlineCluster, read: Input) -> list[np.ndarray]:
    """Return the share that each sample has kept, for each chunk."""
    kept, pages = (
        [np.ones(e.sampling.shape) for e in cluster.chunks],
        read.read(cluster.store).shares,
    )
    for unit in range(cluster.plan.unit_count):
        own = stored.read_shares(cluster.store, stored.objects_of_unit(cluster.store, pages, unit))
        for chunk, each in zip(cluster.plan.unit(unit), map(LostShares.decode, own), strict=True):
            kept[chunk].flat[each.places] -= each.lost
    return kept


@pytest.mark.parametrize("has_bands", [False, True])
@pytest.mark.parametrize("by_plane", [False, True])
def test_two_deltas_give_the_reference_with_the_stored_shares(by_plane, has_bands, monkeypatch):
    monkeypatch.setattr(stored, "_OBJECT_BYTES", 1)
    cluster = cluster_with_interference(by_plane)
    simulation, sky = cluster.simulation, cluster.simulation.model(*WHOLE).astype(np.float32)
    low, high = simulation.frequencies[[0, -1]].tolist()
    edges = (0.99 * low, 0.7 * low + 0.3 * high, 1.01 * high, 1.1 * high) * has_bands
    density = cluster.run(Density(weighting=BRIGGS))
    settings = {"weighting": BRIGGS, "density": density, "band_edges": edges, "outliers": 3.6}
    terms = np.array([sky, -0.25 * sky])
    models = cluster.model(0.9 * sky), cluster.model(0.97 * sky), spectral_model(cluster, terms)

    read = last = cluster.run(ResidualWithShares(model=models[0], **settings), restarts=True)
    assert cluster.statistics["rejected_fraction"] > 0.03
    for old, new in pairwise(models):
        delta = Delta(model=new, base=last, base_model=old, shares=read, **settings)
        last = cluster.run(replace(delta, tolerance=1e-5), restarts=True)
    assert not last.image(cluster.store).tolerance and "tolerance" not in cluster.statistics

    size, pixel, kept = len(sky), simulation.image.pixel, kept_shares(cluster, read)
    assert any(((each > 0) & (each < 1)).any() for each in kept)
    data = [
        (e.sampling.uvw, e.sampling.frequencies, e.visibilities, e.weights) for e in cluster.chunks
    ]
    data = list(reference.weighted(data, size, pixel, "briggs"))
    samplings, hertz = [each[:2] for each in data], simulation.pointing.frequency
    predicted = reference.predict_spectral_blocks(samplings, terms, hertz, pixel)
    parts = zip(data, predicted, kept, strict=True)
    left = [(uvw, band, (v - model) * s, w) for (uvw, band, v, w), model, s in parts]
    image = last.image(cluster.store)
    for plane, (start, stop) in enumerate([(0, np.inf), *pairwise(edges[:3])]):
        own = [(uvw, f, v, w * ((start <= f) & (f < stop))) for uvw, f, v, w in left]
        found = read_region(cluster.store, image.plane(plane), *WHOLE)
        misses = found - reference.invert_blocks(own, size, pixel)
        of_model = [(*e[:2], v, e[3]) for e, v in zip(own, predicted, strict=True)]
        dirty = reference.invert_blocks(of_model, size, pixel)  # which is the larger
        assert reference.error(dirty + misses, dirty) <= 1e-6
    assert last.read(cluster.store).counted == read.read(cluster.store).counted


def test_storing_the_shares_changes_no_pixel():
    cluster = cluster_with_interference()
    settings = {"model": cluster.model(cluster.simulation.model(*WHOLE)), "outliers": 3.6}
    plain, storing = (cluster.run(kind(**settings)) for kind in (Residual, ResidualWithShares))
    np.testing.assert_array_equal(cluster.pixels(storing), cluster.pixels(plain))


def test_a_delta_of_other_weights_than_its_base_fails():
    cluster = InlineCluster(RECIPE)
    model, middle = (
        cluster.model(cluster.simulation.model(*WHOLE)),
        cluster.simulation.frequencies[24],
    )
    base = cluster.run(Residual(model=model))
    with pytest.raises(SkyfacetError, match="has a weight of"):
        cluster.run(Delta(model=model, base=base, base_model=model, lines=((0.0, middle),)))


@pytest.mark.parametrize("count", [0, 1, 5000])
def test_shares_come_back_to_the_last_bit(count):
    dice = np.random.default_rng(count)
    places = dice.choice(2**22, count, replace=False).astype(np.int32)
    lost = dice.uniform(-0.5, 2, count).clip(0, 1).astype(np.float32)
    found = LostShares.decode(LostShares(places, lost).encode())
    wanted = {place: each for place, each in zip(places, lost, strict=True) if each}
    assert dict(zip(*found, strict=True)) == wanted
