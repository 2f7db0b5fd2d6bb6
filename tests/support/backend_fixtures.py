import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from skyfacet.catalog.socket_server import serve_catalog
from skyfacet.state.backends import open_catalog
from skyfacet.store.ceph_maps import ClusterMap
from tests.support.ceph import Ceph
from tests.support.servers import EtcdCluster, S3Service


@pytest.fixture(scope="session")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def s3_service(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Service]:
    with S3Service(tmp_path_factory.mktemp("s3_service")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def ceph(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ceph]:
    with Ceph(tmp_path_factory.mktemp("ceph")) as cluster:
        yield cluster


@pytest.fixture
def hasty_writer(monkeypatch: pytest.MonkeyPatch) -> None:
    """Take Ceph's word for a write that lacks a copy, as 111f88ec does until it is upgraded."""
    monkeypatch.setattr(ClusterMap, "copies", lambda known, pool, _: known.pools[pool]["size"])


@pytest.fixture(params=["directory", "s3", "ceph"])
def store_url(request: pytest.FixtureRequest, tmp_path: Path) -> str:
    if request.param == "s3":
        return request.getfixturevalue("s3_service").url_of(uuid.uuid4().hex)
    if request.param == "ceph":
        return request.getfixturevalue("ceph").url_of(uuid.uuid4().hex)
    return f"file://{tmp_path}/store"


@pytest.fixture(params=["sqlite", "socket", "etcd"])
def catalog_url(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    sqlite = f"sqlite://{tmp_path}/catalog.sqlite"
    if request.param == "etcd":
        yield request.getfixturevalue("etcd").url_of(uuid.uuid4().hex)
    elif request.param == "socket":
        with serve_catalog(open_catalog(sqlite), tmp_path / "catalog.sock") as url:
            yield url
    else:
        yield sqlite
