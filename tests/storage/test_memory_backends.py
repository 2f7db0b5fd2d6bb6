"""The store and the catalog in memory keep the same contracts as the others."""

import inspect

import pytest

from skyfacet.storage.memory_catalog import MemoryCatalog
from skyfacet.storage.memory_store import MemoryStore
from tests.storage import test_catalog, test_store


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
