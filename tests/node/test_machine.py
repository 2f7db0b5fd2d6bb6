import pytest

from skyfacet.errors import BadInputError
from skyfacet.system.machine import affordable_cores, memory_caps, own_address

GIB = 2**30


@pytest.mark.parametrize(("memory", "cores"), [(4 * GIB, 1), (32 * GIB, 8), (512 * GIB, 64)])
def test_default_caps_use_most_of_the_memory_but_leave_slack(memory, cores):
    gridder, facet = memory_caps(memory, cores)
    assert 0.6 * memory < cores * gridder + facet < 0.8 * memory


@pytest.mark.parametrize(
    ("memory", "cores", "gridder", "kept"),
    [(6, 0, None, 1), (24, 2, None, 2), (31, 8, None, 8), (4, 16, None, 3), (8, 8, 2 * GIB, 2)],
)
def test_cores_are_left_idle_only_if_memory_is_too_short_for_them(memory, cores, gridder, kept):
    assert affordable_cores(memory * GIB, cores, gridder) == kept
    gridder, facet = memory_caps(memory * GIB, kept, gridder)
    assert kept * gridder + facet < 0.8 * memory * GIB


def test_a_given_cap_is_kept_and_the_other_makes_room():
    usual_gridder, usual_facet = memory_caps(32 * GIB, 8)
    gridder, facet = memory_caps(32 * GIB, 8, gridder=3 * GIB)
    assert gridder == 3 * GIB and facet < usual_facet
    gridder, facet = memory_caps(32 * GIB, 8, facet=19 * GIB)
    assert facet == 19 * GIB and gridder < usual_gridder


@pytest.mark.parametrize("catalog", ["sqlite:///a/b", "etcd://localhost:2379,b:2379/space"])
def test_a_node_whose_catalog_is_local_stays_on_loopback(catalog):
    assert own_address(None, catalog) == "127.0.0.1"


def test_the_wildcard_is_not_an_address_that_others_can_use():
    with pytest.raises(BadInputError, match="--host"):
        own_address("0.0.0.0", "sqlite:///a")


def test_gridders_grow_with_the_machine():
    caps = [memory_caps(gib * GIB, 8) for gib in (16, 32, 64, 128, 256)]
    for each in zip(*caps, strict=True):
        assert list(each) == sorted(set(each))
