"""A thinned run makes no pass that buys nothing, stepped through in memory."""

from collections import Counter
from itertools import count

import numpy as np
import pytest

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.refinement import flag_digest
from tests.support.workflows import Stepped
from tests.workflows.test_comparison import NO_SKY, begun, finished
from tests.workflows.test_density import UNIFORM, counts_what_is_kept
from tests.workflows.test_refining import end

QUIET = {"antennas": 2000, "thermal_noise": 1, "flagged_fraction": 0.001, "flag_digest": 7}
each_limit = pytest.mark.parametrize("kind", ["thinned", "firm limit"])


def whole_passes(state: Stepped) -> Counter[str]:
    """Count the passes over all the data, but for those that make the dirty image."""
    steps = (each for each in state.history.outcomes if each.series and not each.data.thin)
    kinds = Counter(type(each.operation).__name__ for each in steps)
    del kinds["MinorCycle"]
    return kinds


def ended(kind: str, peak: float = 12, **found: float) -> Stepped:
    """Each round on all the data finds a third of the last peak, and the second finds `peak`."""
    state, peak = begun(kind, **UNIFORM), 9 * peak
    while not state.over:
        step = state.history.forecast[0]
        peak /= 3 if step.kind == "model" and not step.data.thin else 1
        floor = getattr(state.operation, "floor", None)
        is_done = bool(floor and floor.is_reached(1, peak, 1024**2))
        state = end(state, **NO_SKY | QUIET | {"peak": peak, "nothing_to_gain": is_done} | found)
    return state


@each_limit
def test_a_large_array_at_the_noise_reads_all_its_data_twice_with_one_psf(kind):
    wanted = {"Density": 1, "Psf": 1, "ResidualAndSolve": 1, "Residual": 1}
    assert whole_passes(ended(kind)) == wanted


@each_limit
@pytest.mark.parametrize(
    "found",
    [{"antennas": 64}, {"rms": 1.2}, {"threshold": 8}, {"change_significance": 20}, {"peak": 40}],
    ids=["small array", "noisy", "shallow", "gains move", "a source is left"],
)
def test_any_other_run_reads_them_again(kind, found):
    passes = whole_passes(ended(kind, **found))
    assert passes["ResidualAndSolve"] + passes["Residual"] > 2


@each_limit
def test_gains_with_other_flags_get_their_own_weights(kind):
    state, digests = begun(kind, **UNIFORM), count()
    while not state.over:
        state = end(state, **NO_SKY | QUIET | {"flag_digest": next(digests)})
    assert counts_what_is_kept(state)
    assert not state.history.has("residual-reweighted")


def test_the_last_read_under_a_limit_does_not_solve():
    state = finished("firm limit", {}, change_significance=50)
    assert whole_passes(state) == {"Psf": 1, "ResidualAndSolve": 2, "Residual": 1}


def test_the_digest_of_flags_tells_where_and_when_they_are_but_not_why():
    spans, flags = np.array([[0.0, 1], [1, 2], [2, 3]]), np.zeros((3, 5), np.uint8)
    flags[1, 2] = Flag.WEAK
    whole = flag_digest(spans, flags)
    assert whole == flag_digest(spans[:1], flags[:1]) + flag_digest(spans[1:], flags[1:])
    assert whole == flag_digest(spans, (flags > 0) * Flag.NO_DATA)
    others = (flag_digest(spans, np.roll(flags, 1, axis)) for axis in (0, 1))
    assert len({whole, *others, flag_digest(spans, 0 * flags), flag_digest(2 * spans, flags)}) == 5
