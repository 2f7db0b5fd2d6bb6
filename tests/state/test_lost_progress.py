"""A figure of progress that is known to be false is never given."""

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.client import display
from skyfacet.reporting.views import run_status
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.records import Checkpoint
from skyfacet.state.runs import Runs, folder, is_lost_to_restore
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.upkeep.scrub import scrub
from skyfacet.store import write
from tests.support.plans import observe, one_pass, plan_of


def started(catalog, path) -> FencedRun:
    runs = Runs(catalog, store := open_cluster_store(str(path), catalog))
    run = runs.submit(one_pass("run", observe(catalog, store), plan_of()))
    return FencedRun(runs, run, catalog.commit({}, {"leader": b""}))


def save(fenced: FencedRun, done: float) -> Checkpoint:
    keys = [f"{folder('run')}{done}-{copy}" for copy in range(2)]
    copies = tuple(write(fenced.store, key, b"sums") for key in keys)
    saved = Checkpoint(copies=copies, units=1, done=done)
    fenced.name_checkpoints({0: saved}, 1)
    return saved


def test_progress_is_withheld_while_lost_work_is_redone(tmp_path):
    fenced = started(MemoryCatalog(), tmp_path)
    for copy in save(fenced, 0.5).copies:
        assert run_status(fenced.run).progress == 0.5
        fenced.discard_copy(0, copy, 1)
    for done, shown in ((0.25, None), (0.5, 0.5), (0.75, 0.75)):
        save(fenced, done)
        status = run_status(fenced.run)
        assert (status.progress, status.steps[0].progress) == (shown, done)
        assert ("%" in display.saved(status)) == (shown is not None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/progress-overstates.md")
def test_progress_does_not_count_a_checkpoint_whose_damage_nobody_has_read(tmp_path):
    fenced = started(catalog := MemoryCatalog(), tmp_path)
    for copy in save(fenced, 0.5).copies:
        (tmp_path / copy.key).write_bytes(b"suns")
    assert not run_status(Runs(catalog, fenced.store).get("run")).progress


def test_a_scrub_reads_each_copy_of_a_checkpoint(tmp_path):
    fenced, found = started(catalog := MemoryCatalog(), tmp_path), []
    key = save(fenced, 0.5).copies[1].key
    (tmp_path / key).write_bytes(b"suns")
    scrub(catalog, fenced.store, True, found.append)
    assert len(found) == 1 and key in found[0]


@pytest.fixture
def restored(tmp_path):
    """The status of a run that had saved three quarters, from a backup that knew of a quarter."""
    fenced, backup = started(catalog := MemoryCatalog(), tmp_path), MemoryCatalog()
    save(fenced, 0.25)
    fenced.store.mark()
    backup.commit({}, {key: entry.value for key, entry in catalog.scan("").items()})
    save(fenced, 0.75)
    for _ in range(2):
        fenced.store.mark()
    assert not Runs(catalog, fenced.store).get("run").warnings
    (store := open_cluster_store(str(tmp_path), backup)).mark()
    return run_status(Runs(backup, store).get("run"))


def test_a_run_says_that_its_catalog_was_restored(restored):
    assert "restored from a backup" in restored.warnings[0]


def test_a_run_gives_up_its_own_lost_objects_once_a_restored_store_is_trusted(tmp_path):
    fenced, own = started(catalog := MemoryCatalog(), tmp_path), f"{folder('run')}tiles/0"
    runs = Runs(catalog, fenced.store)
    assert not is_lost_to_restore(runs.get("run"), own)
    fenced.store.mark(trust=True)
    assert is_lost_to_restore(runs.get("run"), own)
    assert not is_lost_to_restore(runs.get("run"), "observations/obs/0")


def test_progress_does_not_go_back_after_a_restore(restored):
    assert restored.progress is None and restored.steps[0].progress == pytest.approx(0.25)
