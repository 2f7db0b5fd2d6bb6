import subprocess
import sys

import pytest

from skyfacet.errors import BadInputError
from skyfacet.state.backends import open_catalog, open_store


@pytest.mark.parametrize(
    "url", ["", "gs://b", "file://relative", "s3://", "s3://b?endpoint=host:1", "s3://b?endpont=x"]
)
def test_a_malformed_store_is_refused(url):
    with pytest.raises(BadInputError):
        open_store(url)


@pytest.mark.parametrize("url", ["catalog.sqlite", "sqlite://relative", "etcd://", "etcd://a:1,b"])
def test_a_malformed_catalog_is_refused(url):
    with pytest.raises(BadInputError):
        open_catalog(url)


def test_a_directory_store_loads_no_network_client(tmp_path):
    script = f"""
import sys
from skyfacet.state.backends import open_store
open_store({str(tmp_path)!r})
assert not {{"obstore", "httpx"}} & set(sys.modules)
"""
    subprocess.run([sys.executable, "-c", script], check=True)
