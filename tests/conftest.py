from collections.abc import Iterator

import pytest
import scipy.linalg  # noqa: F401 (it brings a BLAS of its own, which must be loaded to be limited)
from threadpoolctl import threadpool_limits

pytest_plugins = ["tests.support.backend_fixtures", "tests.support.schedule"]


@pytest.fixture(autouse=True, scope="session")
def one_blas_thread() -> Iterator[None]:
    """As in the workers. Otherwise tests that run side by side fight for every core."""
    with threadpool_limits(1):
        yield
