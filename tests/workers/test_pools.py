"""Ray refuses to start a worker with a method whose pool it lacks. The simulation does not."""

import inspect

import pytest

from skyfacet.runtime import thread_pool_of
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder


@pytest.mark.parametrize("role", [FacetWorker, Gridder])
def test_a_worker_has_the_pool_of_each_of_its_methods(role):
    methods = inspect.getmembers(role, inspect.isfunction)
    assert {thread_pool_of(method) for _, method in methods} <= role.THREAD_POOLS.keys()
