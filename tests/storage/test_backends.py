import subprocess
import sys

import pytest

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.storage.backends import establish_store, open_catalog, open_store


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
from skyfacet.storage.backends import open_store
open_store({str(tmp_path)!r})
assert not {{"obstore", "httpx"}} & set(sys.modules)
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_catalog_creates_its_store_only_once(tmp_path):
    catalog, root = open_catalog(f"sqlite://{tmp_path}/catalog"), tmp_path / "store"
    establish_store(str(root), catalog)
    open_store(root, create=False).put("a/b", b"data")
    root.rename(tmp_path / "unmounted")
    root.mkdir()

    establish_store(str(root), catalog)  # as a node does when it restarts
    store = open_store(root, create=False)
    for call in (store.get, store.put):
        with pytest.raises(UnavailableError, match="mount"):
            call("a/b")

    (tmp_path / "unmounted").replace(root)  # fails if anything was written to the mount point
    assert store.get("a/b") == b"data"
