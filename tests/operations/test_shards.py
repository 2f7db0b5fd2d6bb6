"""A pass gives the same results whether its facets are whole, or each plane is a shard."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.errors import SkyfacetError
from skyfacet.operations import Invert, MeasureOutliers, Psf, ResidualAndSolve
from skyfacet.operations.base import Input
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.refine import dealing
from skyfacet.operations.refine.unit_sums import ChainUnitSums
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.state.images import read_region
from skyfacet.state.records import SimulationSpec
from skyfacet.workers.resident import ResidentFacet
from tests.support.inline import WHOLE, InlineCluster

OPTIONS = {"antennas": 16, "dumps": 4, "channels": 48, "size": 120, "bandwidth": 0.5, "noise": 0.1}
RECIPE = SimulationSpec("standin", 5, OPTIONS | {"ripple": 0.03})


def cluster_of(by_plane: bool) -> InlineCluster:
    cluster = InlineCluster(RECIPE, facets=4, units=3)
    cluster.plan = replace(cluster.plan, shards_per_facet=1 + 4 * by_plane)
    return cluster


def edges_of(cluster: InlineCluster) -> tuple[float, ...]:
    """Return the edges of three sub-bands, of which the last has no channels."""
    low, high = cluster.simulation.frequencies[[0, -1]].tolist()
    return 0.99 * low, 0.7 * low + 0.3 * high, 1.01 * high, 1.1 * high


def planes_of(cluster: InlineCluster, result: Input) -> np.ndarray:
    image = result.image(cluster.store)
    return np.array(
        [read_region(cluster.store, image.plane(n), *WHOLE) for n in range(image.planes)]
    )


@pytest.mark.parametrize(("kind", "has_bands"), [(Invert, True), (Invert, False), (Psf, True)])
def test_every_plane_and_count_is_that_of_whole_facets(kind: type, has_bands: bool) -> None:
    found = []
    for by_plane in (False, True):
        cluster = cluster_of(by_plane)
        result = cluster.run(kind(band_edges=edges_of(cluster) * has_bands), restarts=by_plane)
        found.append((planes_of(cluster, result), result.read(cluster.store)))
    (whole, expected), (sharded, manifest) = found
    assert len(sharded) == (4 if has_bands else 1) and sharded[0].any()
    np.testing.assert_allclose(sharded, whole, atol=2e-7 * abs(whole).max())
    assert manifest.counted == expected.counted and len(manifest.counted) == 4
    assert manifest.image.sub_bands == expected.image.sub_bands


def test_the_outliers_are_measured_alike() -> None:
    found = []
    for cluster in map(cluster_of, (False, True)):
        model = cluster.model(cluster.simulation.model(*WHOLE))
        cluster.run(MeasureOutliers(model=model, outliers=2.0, band_edges=edges_of(cluster)))
        found.append(cluster.statistics)
    assert found[0]["outliers_noise"] > 0 and found[1] == pytest.approx(found[0], rel=1e-5)


def test_a_sub_band_that_lacks_a_unit_fails_the_step(monkeypatch) -> None:
    apply = ResidentFacet.apply

    def lossy(self: ResidentFacet, unit: int, tally: Tally, *rest) -> None:
        is_lost = unit == 1 and not self._facet.holding.is_main
        apply(self, unit, *((Tally(), FacetShare()) if is_lost else (tally, *rest)))

    monkeypatch.setattr(ResidentFacet, "apply", lossy)
    cluster = cluster_of(by_plane=True)
    with pytest.raises(SkyfacetError, match="A sub-band has a weight"):
        cluster.run(Invert(band_edges=edges_of(cluster)))


def test_a_solvers_sums_are_shared_evenly_and_give_the_same_bandpass(monkeypatch) -> None:
    terms, sent, found = ChainUnitSums.by_facet, [], []

    def recording(self: ChainUnitSums):
        by_facet = terms(self)
        sent.append([each.slow.values.size for each in by_facet])
        return by_facet

    monkeypatch.setattr(ChainUnitSums, "by_facet", recording)
    for is_shared in (False, True):
        monkeypatch.setattr(dealing, "FEW_GAINS", 0 if is_shared else 2**16)
        cluster = cluster_of(by_plane=is_shared)
        solver = cluster.solver(Calibration("amplitude", min_snr=0), refinement=Refinement())
        model = cluster.model(cluster.simulation.model(*WHOLE))
        solve = ResidualAndSolve(model=model, solver=solver, band_edges=edges_of(cluster))
        found.append(cluster.gains(cluster.run(solve, restarts=is_shared)).bandpass)
    assert found[0].any()
    np.testing.assert_allclose(*found, atol=1e-6)
    alone, shared = np.reshape(sent, (2, 3, 4)).sum(axis=1)
    assert alone[-1] == alone.sum() == shared.sum() and shared.max() < 0.4 * shared.sum()
