"""A worker reports nothing that it wrote to an old copy of the store."""

import shutil
from dataclasses import replace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.operations import Invert
from skyfacet.operations.base import Job
from skyfacet.state.backends import open_store
from skyfacet.state.identity import IdentifiedStore, OldStoreError, latest_mark, open_cluster_store
from skyfacet.store import write
from skyfacet.store.directory import DirectoryStore
from skyfacet.workers.facet_worker import FacetWorker
from tests.support.plans import GIB, observe, plan_of


def write_beneath_a_dropped_mount(tmp_path, copied_during_the_pass, writes_meanwhile, marks=4):
    root, catalog = tmp_path / "store", MemoryCatalog()
    (leaders := open_cluster_store(str(root), catalog)).mark()
    shutil.copytree(root, tmp_path / "False")
    leaders.mark()
    store = IdentifiedStore(open_store(root), lambda: catalog.get("store").value.decode())
    job = Job("job", "run", observe(catalog, leaders), plan_of().layout, 1, 1, 1, 1, Invert())
    (worker := FacetWorker(store, GIB))._open(replace(job, store_mark=latest_mark(catalog)))
    shutil.copytree(root, tmp_path / "True")
    for number in range(marks):
        leaders.mark()
        if writes_meanwhile:
            write(store, f"runs/run/{number}", b"data")
        else:
            worker.expect_mark(latest_mark(catalog))
    root.rename(tmp_path / "mounted")
    (tmp_path / str(copied_during_the_pass)).rename(root)
    with pytest.raises(OldStoreError):
        write(store, "runs/run/tile", b"data")


@pytest.mark.parametrize("copied_during_the_pass", [False, True])
def test_a_write_beneath_a_dropped_mount_is_not_acknowledged(tmp_path, copied_during_the_pass):
    write_beneath_a_dropped_mount(tmp_path, copied_during_the_pass, True)


@pytest.mark.parametrize("remote", [False, True])
def test_a_copy_from_after_the_workers_last_write_is_noticed(tmp_path, monkeypatch, remote):
    monkeypatch.setattr(DirectoryStore, "remote", remote)
    write_beneath_a_dropped_mount(tmp_path, True, False)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/store-swapped-under-a-worker.md"
)
def test_a_copy_from_after_the_last_mark_is_noticed(tmp_path):
    write_beneath_a_dropped_mount(tmp_path, True, False, marks=0)
