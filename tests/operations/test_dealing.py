"""Helpers add up a share of a refinement's sums, and change nothing of its result."""

import numpy as np
import pytest

from skyfacet.operations import ResidualAndSolve, Solve
from skyfacet.operations.contributions import bytes_in
from skyfacet.operations.refine import dealing
from skyfacet.operations.refine.unit_sums import ChainUnitSums
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.calibration.solving import antenna_sums
from skyfacet.state.artifacts import refs_in
from tests.operations.test_screens import behind_screens
from tests.support.inline import WHOLE


def solved(kind: type, restarts: bool) -> tuple[list[str], dict[str, float]]:
    """Return the checksums of a table with screens and a direction, and its statistics."""
    cluster, gains = behind_screens(facets=9, units=3, slope=0.5), None
    model = cluster.model(cluster.simulation.model(*WHOLE))
    refinement = Refinement(screens=True, directions=1, step=0.7)
    solver = cluster.solver(Calibration("amplitude", min_baselines=3), refinement=refinement)
    for _ in range(3):
        gains = cluster.run(kind(model=model, solver=solver, gains=gains), restarts)
    return [e.checksum for e in refs_in(gains.read(cluster.store).gains)], cluster.statistics


@pytest.fixture
def sent(monkeypatch) -> list[list[int]]:
    """The bytes of each unit's sums for blocks, by facet."""
    terms, sizes = ChainUnitSums.by_facet, []

    def recording(self: ChainUnitSums):
        by_facet = terms(self)
        sizes.append(
            [bytes_in((each.fast, each.screens and each.screens[:2])) for each in by_facet]
        )
        return by_facet

    monkeypatch.setattr(ChainUnitSums, "by_facet", recording)
    return sizes


@pytest.mark.parametrize(("kind", "block"), [(Solve, 120), (ResidualAndSolve, 80)])
def test_helpers_take_most_of_the_sums_and_change_no_bit(kind, block, sent, monkeypatch) -> None:
    monkeypatch.setattr(antenna_sums, "BLOCK_SOLUTIONS", block)
    unhelped = solved(kind, restarts=False)
    monkeypatch.setattr(dealing, "FEW_GAINS", 0)
    assert solved(kind, restarts=True) == unhelped and unhelped[1]["screens"]
    alone, helped = np.reshape(sent, (2, -1, 9)).sum(axis=1)
    assert helped.sum() == alone.sum() and helped.max() < 0.4 * alone.max()


def test_sums_that_would_crowd_the_coordinator_stay_with_their_fits(sent, monkeypatch) -> None:
    monkeypatch.setattr(dealing, "FEW_GAINS", 0)
    monkeypatch.setattr(dealing, "MOST_HANDED_OVER", 2**16)
    solved(Solve, restarts=False)
    assert np.flatnonzero(np.sum(sent, axis=0)).tolist() == [0]
