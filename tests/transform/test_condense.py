import numpy as np
import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from skyfacet.transform import condense
from tests.support.geometries import examples, powers_of_ten
from tests.support.samples import band


@st.composite
def channels(draw):
    count, rng = draw(st.integers(8, 256)), np.random.default_rng(draw(st.integers(0, 2**32)))
    uneven = rng.random(count) ** draw(st.sampled_from([1, 6]))
    repeated = rng.choice(band(count), count)
    return np.sort(draw(st.sampled_from([band(count), 1e9 + 1e8 * uneven, repeated])))


@examples(150)
@given(channels(), powers_of_ten(1e-3, 150), powers_of_ten(2e-8, 1e-3))
def test_nodes_stand_for_every_channel_within_the_error(frequencies, length, error):
    found = condense.condenser(frequencies, int(condense.grade(np.array(length))), error)
    assume(found is not None and np.ptp(frequencies))
    positions = (frequencies - frequencies[0]) / np.ptp(frequencies)
    phasors = np.exp(1j * np.pi * length * np.outer(np.linspace(-1, 1, 2001), positions))
    assert np.abs(phasors[:, found.nodes] @ found.matrix.T - phasors).max() <= error
    assert (np.diff(found.nodes) > 0).all()
    assert len(found.nodes) <= condense.most_nodes(np.array(length), error)


def test_short_tracks_condense_well_and_long_ones_are_left_alone():
    short, long = condense.grade(np.array([1.0, 300.0])).tolist()
    assert len(condense.condenser(band(256), short, 1e-7).nodes) <= 12
    assert condense.condenser(band(256), long, 1e-7) is None


@pytest.mark.parametrize("error", [2e-8, 1e-3])
def test_the_bound_on_nodes_is_concave(error):
    """The planner applies it to a mean length."""
    assert (np.diff(condense.most_nodes(np.linspace(0, 300, 3001), error), 2) <= 0).all()
