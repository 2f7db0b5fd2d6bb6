"""The store and the catalog in memory keep the same contracts as the others."""

import inspect

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.store.memory import MemoryStore
from tests.catalog import test_catalog
from tests.store import test_store


@pytest.fixture
def store() -> MemoryStore:
    return MemoryStore()


@pytest.fixture
def catalog() -> MemoryCatalog:
    return MemoryCatalog()


for module in (test_store, test_catalog):  # all their tests that need no second client
    for name, test in vars(module).items():
        if name.startswith("test_") and "_url" not in str(inspect.signature(test)):
            globals()[name] = test
del test
