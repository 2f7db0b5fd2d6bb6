import pytest

from tests.support.service import running_service


@pytest.fixture
def service(tmp_path):
    with running_service(tmp_path) as running:
        yield running
