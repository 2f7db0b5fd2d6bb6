"""Commits that share a transaction."""

import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from tenacity import stop_after_attempt

from skyfacet.catalog import ABSENT, sqlite
from skyfacet.catalog.sqlite import SqliteCatalog
from skyfacet.errors import UnavailableError
from tests.support.clusters import wait_for


@pytest.fixture
def catalog(tmp_path):
    return SqliteCatalog(tmp_path / "catalog")


def together(catalog, commits):
    """Their futures, once all have ended. The database is held until they have all begun."""
    with ThreadPoolExecutor(len(commits)) as pool, catalog._writer.held():
        futures = [pool.submit(catalog.commit, *commit) for commit in commits]
        wait_for(lambda: len(catalog._gathering.changes) == len(commits), "the commits")
    return futures


def test_each_is_judged_on_its_own(catalog):
    rivals = [({"prize": ABSENT}, {"prize": b"", f"mark/{n}": b""}) for n in range(4)]
    others = [({}, {f"mark/{n}": b""}) for n in range(4, 8)]
    versions = [future.result() for future in together(catalog, rivals + others)]
    made = {f"mark/{n}": version for n, version in enumerate(versions) if version}
    assert len(set(made.values())) == 1 + len(others)
    assert {key: entry.version for key, entry in catalog.scan("mark/").items()} == made


def test_none_is_confirmed_if_the_transaction_fails(catalog, tmp_path):
    with closing(sqlite3.connect(tmp_path / "catalog")) as database:
        database.execute(
            "CREATE TRIGGER fault BEFORE INSERT ON entries WHEN NEW.value = x'ff' "
            "BEGIN SELECT RAISE(ABORT, 'fault'); END"
        )
    for future in together(catalog, [({}, {f"{n}": bytes([n])}) for n in range(252, 256)]):
        assert isinstance(future.exception(), UnavailableError)
    assert not catalog.scan("")
    assert catalog.commit({}, {"later": b""})


def opened_on(file_system, path, monkeypatch):
    monkeypatch.setattr(sqlite, "file_system_of", lambda _: file_system)
    return SqliteCatalog(path)


@pytest.mark.parametrize("made_on", ["ext4", "nfs4"])
def test_machines_that_share_a_catalog_need_no_shared_memory(tmp_path, monkeypatch, made_on):
    first = opened_on(made_on, tmp_path / "catalog", monkeypatch)
    first.commit({}, {"first": b""})
    for file in tmp_path.glob("catalog*"):  # as a crash leaves them, with a commit in the log
        shutil.copy(file, tmp_path / file.name.replace("catalog", "shared"))
    both = [opened_on(each, tmp_path / "shared", monkeypatch) for each in ("lustre", "ext4")]
    for number, each in enumerate(both):
        each.commit({}, {f"{number}": b""})
    assert list(both[0].scan("")) == ["0", "1", "first"]
    assert not (tmp_path / "shared-wal").exists()


def test_another_machine_waits_while_the_log_is_in_use(tmp_path, monkeypatch):
    local = opened_on("ext4", tmp_path / "catalog", monkeypatch)
    local.commit({}, {"kept": b""})
    monkeypatch.setattr(sqlite._choose_journal.retry, "stop", stop_after_attempt(2))
    with pytest.raises(UnavailableError, match="locked"):
        opened_on("nfs4", tmp_path / "catalog", monkeypatch)
    assert local.get("kept")
