"""No export leaves a set that will not open, whatever its storage and its other users."""

import multiprocessing
import os
import resource
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import makearrcoldesc, maketabdesc, msconcat, table, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    check_correction,
    check_model_target,
    restore_originals,
    swap,
    write_corrected_column,
    write_model_column,
    write_simulation,
)
from skyfacet.formats.ms import joined as search
from skyfacet.formats.ms.tiles import find_tiled_columns
from skyfacet.simulate import Simulation
from tests.formats.test_ms_corrected import correction, flag_versions
from tests.formats.test_ms_model import assert_model, predictions
from tests.formats.test_ms_ownership import add_column, weights_read
from tests.support import export_trial
from tests.support.measurement_sets import PLAIN, Setup, build, edit
from tests.support.wsclean import column, dp3

HOLDER = """
import sys
from casacore.tables import table
main = table(sys.argv[1], readonly=False, lockoptions="autonoread", ack=False)
main.unlock()
print(flush=True)
input()
exec(sys.argv[2])
main.close()
"""


def files(path):
    """The contents of the main table's files, but for its lock."""
    found = {each.name: each.is_dir() or each.read_bytes() for each in path.iterdir()}
    return found | {"table.lock": None}


@contextmanager
def held_open(path, last="main.putkeyword('NOTE', 'flagged by hand')"):
    """Have another process keep the set open, with no lock, and save something at the end."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", HOLDER, path, last], **pipes) as other:
        other.stdout.readline()
        try:
            yield
        finally:
            other.communicate(b"\n")


def test_a_set_whose_lock_file_is_also_a_copys_is_refused(tmp_path):
    write_simulation(Simulation("demo", 1, antennas=8, dumps=3, channels=4), tmp_path / "a.ms")
    shutil.copytree(tmp_path / "a.ms", path := tmp_path / "b.ms", copy_function=os.link)
    before = files(path)
    with pytest.raises(BadInputError, match="hard links"):
        write_corrected_column(path, correction(path, 2))
    assert files(path) == before


@pytest.mark.parametrize("storage", ["storagemanager=dysco", "scalarflags=true"])
def test_a_compressed_set_is_corrected_and_keeps_its_originals(tmp_path, storage):
    write_simulation(Simulation("demo", 1, antennas=8, dumps=3, channels=4), tmp_path / "raw.ms")
    dp3(tmp_path, "msin=raw.ms", "msout=a.ms", "steps=[]", f"msout.{storage}")
    path = tmp_path / "a.ms"
    data, weights, flags = (column(path, name) for name in ("DATA", "WEIGHT_SPECTRUM", "FLAG"))
    for level in (2, 3):
        write_corrected_column(path, correction(path, level), write_flags=True)
        np.testing.assert_array_equal(column(path, "DATA"), data)
        np.testing.assert_array_equal(column(path, "WEIGHT_SPECTRUM"), weights)
        np.testing.assert_array_equal(flag_versions(path)["skyfacet_1"], flags)
    dp3(tmp_path, "msin=a.ms", "msin.datacolumn=CORRECTED_DATA", "msout=b.ms", "steps=[]")
    np.testing.assert_array_equal(column(tmp_path / "b.ms", "DATA"), column(path, "CORRECTED_DATA"))


def joined(path):
    bands = [Setup(PLAIN.frequencies + n * 1e9) for n in (0, 1)]
    msconcat([str(build(path.with_name(f"{n}.ms"), [bands[n]])) for n in (0, 1)], str(path))


def with_virtual_flags(path):
    with edit(build(path)) as main:
        main.removecols("FLAG")
        engine = {"TYPE": "VirtualTaQLColumn", "NAME": "v", "SPEC": {"TAQLCALCEXPR": "isnan(DATA)"}}
        main.addcols(maketabdesc(makearrcoldesc("FLAG", False, ndim=2)), engine)


def in_one_file(path):
    plain = build(path.with_name("plain.ms"))
    taql(
        f"select * from '{plain}' where T giving '{path}' as [plain=T, storage='multifile']"
    ).close()


@pytest.mark.parametrize(
    ("make", "reason"),
    [(joined, "only refers"), (with_virtual_flags, "stored by Virtual"), (in_one_file, "one file")],
)
def test_storage_that_is_not_known_to_be_safe_is_refused_before_the_run(tmp_path, make, reason):
    make(path := tmp_path / "a.ms")
    wanted, before = correction(path, 2), files(path)
    with pytest.raises(BadInputError, match=reason):
        check_correction(path, wanted, write_flags=True)
    with pytest.raises(BadInputError, match=reason):
        write_corrected_column(path, wanted, write_flags=True)
    assert files(path) == before


def test_only_an_export_that_can_copy_a_joined_set_is_advised_to(tmp_path):
    joined(path := tmp_path / "a.ms")
    with pytest.raises(BadInputError, match="--copy-to"):
        check_correction(path, correction(path, 2))
    with pytest.raises(BadInputError, match="Sets: write to a deep copy"):
        check_model_target(path)


@pytest.mark.parametrize("kind", ["msconcat", "multi-MS"])
def test_a_part_of_a_joined_set_is_refused_since_the_whole_would_not_open(tmp_path, kind):
    whole, part = tmp_path / "whole.ms", tmp_path / "0.ms"
    if kind == "msconcat":
        joined(whole)
    else:
        with table([str(build(tmp_path / f"{n}.ms")) for n in (0, 1)], ack=False) as both:
            both.rename(str(whole))
        (whole / "SUBMSS").mkdir()
        for name in ("0.ms", "1.ms"):  # as CASA lays them out
            (tmp_path / name).rename(part := whole / "SUBMSS" / name)
            (tmp_path / name).symlink_to(part)
    with pytest.raises(BadInputError, match="is a part of"):
        write_model_column(part, predictions(part))
    table(str(whole), ack=False).close()
    write_model_column(other := build(tmp_path / ".ms"), predictions(other))


OUT_OF_REACH = pytest.mark.xfail(
    strict=True, raises=RuntimeError, reason="journal/bugs/part-of-a-joined-set.md"
)


@pytest.mark.parametrize("is_in_reach", [True, pytest.param(False, marks=OUT_OF_REACH)])
def test_a_joined_set_in_another_folder_still_opens_after_an_export_to_its_part(
    tmp_path, monkeypatch, is_in_reach
):
    if not is_in_reach:
        monkeypatch.setattr(search, "_FARTHER_FOLDERS", 0)
    for folder in ("parts", "elsewhere"):
        (tmp_path / folder).mkdir()
    parts = [build(tmp_path / "parts" / f"{n}.ms") for n in (0, 1)]
    with table(list(map(str, parts)), ack=False) as both:
        both.rename(whole := str(tmp_path / "elsewhere" / "whole.ms"))
    table(whole, ack=False).close()
    with suppress(BadInputError):
        write_model_column(parts[0], predictions(parts[0]))
    table(whole, ack=False).close()


def test_a_joined_set_is_found_from_the_link_by_which_it_knows_its_part(tmp_path, monkeypatch):
    monkeypatch.setattr(search, "_FARTHER_FOLDERS", 0)
    for folder in ("disk", "work"):
        (tmp_path / folder).mkdir()
    for link in (links := [tmp_path / "work" / f"{n}.ms" for n in (0, 1)]):
        link.symlink_to(build(tmp_path / "disk" / link.name))
    with table(list(map(str, links)), ack=False) as both:
        both.rename(str(tmp_path / "work" / "whole.ms"))
    with pytest.raises(BadInputError, match="is a part of"):
        check_model_target(links[0])


def test_the_search_for_a_joined_set_does_not_follow_the_link_in_another_exports_draft(tmp_path):
    """It leads to one of the searcher's own descriptors, which may be a pipe or its lock."""
    path, (reading, writing) = build(tmp_path / "a.ms"), os.pipe()
    (draft := tmp_path / "new.ms.skyfacet.partial" / "draft").mkdir(parents=True)
    (draft / "table.dat").symlink_to(f"/proc/self/fd/{reading}")
    with os.fdopen(reading, "rb") as pipe:
        os.write(writing, b"unread")
        os.close(writing)
        assert search.joined_set_with(path) is None
        assert pipe.read() == b"unread"


def test_joining_leaves_no_trace_in_a_part(tmp_path):
    parts = [build(tmp_path / f"{n}.ms") for n in (0, 1)]

    def state():
        found = (each for each in parts[0].rglob("*") if each.name != "table.lock")
        return {each: each.is_dir() or each.read_bytes() for each in found}

    before = state()
    msconcat(list(map(str, parts)), str(tmp_path / "forwarding.ms"))
    with table(list(map(str, parts)), ack=False) as both:
        both.rename(str(tmp_path / "whole.ms"))
    assert state() == before


@pytest.mark.parametrize("kind", ["msconcat", "multi-MS"])
def test_a_joined_set_in_another_folder_opens_once_its_parts_have_had_the_same_export(
    tmp_path, monkeypatch, kind
):
    monkeypatch.setattr(search, "_FARTHER_FOLDERS", 0)
    for folder in ("parts", "elsewhere"):
        (tmp_path / folder).mkdir()
    parts = [build(tmp_path / "parts" / f"{n}.ms") for n in (0, 1)]
    whole, data = tmp_path / "elsewhere" / "whole.ms", column(parts[0], "DATA")
    if kind == "msconcat":
        msconcat(list(map(str, parts)), str(whole))
    else:
        with table(list(map(str, parts)), ack=False) as both:
            both.rename(str(whole))
    for part in (*parts, parts[0], parts[0]):  # after which they may be exported to apart
        write_corrected_column(part, correction(part, 2), write_flags=True)
        write_model_column(part, predictions(part))
    np.testing.assert_array_equal(column(whole, "DATA")[:120], data)
    np.testing.assert_array_equal(column(whole, "FLAG")[:120], column(parts[0], "FLAG"))


def test_a_column_that_may_have_several_shapes_is_still_written_in_order(tmp_path):
    path = build(tmp_path / "a.ms", [PLAIN, Setup(2 * PLAIN.frequencies)])
    write_corrected_column(path, correction(path, 2), write_flags=True)
    with table(str(path), ack=False) as main:
        assert main.isvarcol("FLAG") and find_tiled_columns(main, ["FLAG"])


@pytest.fixture
def unseen(tmp_path, monkeypatch):
    """Make other programs like those of another machine, which use no locks."""
    (tmp_path / "casarc").write_text("table.nolocking: true\n")
    write_model_column(first := build(tmp_path / "b.ms"), predictions(first))  # this one uses them
    monkeypatch.setenv("CASARCFILES", str(tmp_path / "casarc"))
    monkeypatch.setattr(swap, "_is_open_elsewhere", lambda _: False)


def export_both(path, level, write_flags=False):
    write_corrected_column(path, correction(path, level), write_flags=write_flags)
    write_model_column(path, predictions(path, level))


@pytest.mark.parametrize("earlier", [0, 1, 2])
def test_an_unseen_program_that_writes_its_table_back_leaves_the_set_as_it_was(
    tmp_path, unseen, earlier
):
    path = build(tmp_path / "a.ms")
    for level in range(earlier):
        export_both(path, 2 + level)
    before, weights = export_trial.contents(path), weights_read(path)
    with held_open(path):
        export_both(path, 5, write_flags=True)
    assert export_trial.contents(path) | {"::": ""} == before | {"::": ""}
    export_both(path, 6)
    assert_model(path, [PLAIN], [6])
    np.testing.assert_array_equal(weights_read(path), weights)


@pytest.mark.parametrize("write_flags", [False, True])
@pytest.mark.parametrize("exports", [2, 3])
def test_a_set_is_whole_after_an_unseen_program_has_outlasted_several_exports(
    tmp_path, unseen, exports, write_flags
):
    """Its table names the files of every second export."""
    export_both(path := build(tmp_path / "a.ms"), 2, write_flags)
    states = []
    with held_open(path):
        for level in range(3, 3 + exports):
            export_both(path, level, write_flags)
            states.append(export_trial.contents(path) | {"::": ""})
    assert "NOTE" in export_trial.contents(path)["::"]
    assert export_trial.contents(path) | {"::": ""} == states[1]
    export_both(path, 7, write_flags)
    assert_model(path, [PLAIN], [7])


def test_a_rewritten_column_alternates_between_two_sets_of_files(tmp_path):
    path, names = build(tmp_path / "a.ms"), []
    for gain in range(1, 31):  # which passes managers' numbers that equal the length of a name
        write_model_column(path, predictions(path, gain))
        assert column(path, "MODEL_DATA")[1, 0, 0] == gain
        with table(str(path), ack=False) as main:
            names.append(swap.manager_files(main, "MODEL_DATA"))
    assert names[0] != names[1] and names == names[:2] * 15
    add_column(path, "THEIRS", column(path, "DATA"))
    assert_model(path, [PLAIN], [30])


@pytest.mark.parametrize("is_first", [True, False])
def test_flags_that_an_unseen_program_saves_after_an_export_count(tmp_path, unseen, is_first):
    path = build(tmp_path / "a.ms", blemished=False)
    wanted = weights_read(path)
    if not is_first:
        export_both(path, 20)
    wanted[:40] = 0  # some of which the export flags too
    saving = "main.putcol('FLAG', ~main.getcol('FLAG', 0, 40), 0, 40); main.flush(); "
    with held_open(path, saving + "import os; os._exit(0)"):  # closing would write its table back
        export_both(path, 3)
    for level in (4, 5):
        np.testing.assert_array_equal(weights_read(path), wanted)
        assert not weights_read(path, "CORRECTED_DATA")[:40].any()
        export_both(path, level)
        assert column(path, "FLAG")[:40].all()


def test_one_superseded_copy_is_kept_and_any_that_has_been_written(tmp_path):
    path, sizes = build(tmp_path / "a.ms"), []
    for gain in range(5):
        write_model_column(path, predictions(path, gain))
        sizes.append(sum(file.stat().st_size for file in path.glob("table.f*_TSM*")))
    assert sizes[1:] == [2 * sizes[0]] * 4
    for file in path.glob("table.f*_TSM*"):
        os.utime(file, ns=(0, file.stat().st_mtime_ns + 10**9))
    write_model_column(path, predictions(path))
    assert sum(file.stat().st_size for file in path.glob("table.f*_TSM*")) == 3 * sizes[0]


def test_sets_that_were_alike_can_be_joined_after_their_exports(tmp_path):
    for path in (paths := [build(tmp_path / f"{n}.ms") for n in (0, 1)]):
        with edit(path) as main:  # beside TIME, so that it has to stay
            main.addcols(maketabdesc(makearrcoldesc("MODEL_DATA", 0j, ndim=2, valuetype="complex")))
        write_model_column(path, predictions(path))
    table(list(map(str, paths)), ack=False).close()


def test_a_program_that_uses_no_locks_is_noticed(tmp_path, monkeypatch):
    path = build(tmp_path / "a.ms")
    write_model_column(path, predicted := predictions(path))
    (tmp_path / "casarc").write_text("table.nolocking: true\n")
    monkeypatch.setenv("CASARCFILES", str(tmp_path / "casarc"))
    with held_open(path), pytest.raises(BadInputError, match="open in another process"):
        check_model_target(path)
    holder = held_open(path)

    def slowly():
        holder.__enter__()
        yield from predicted

    with pytest.raises(BadInputError, match="open in another process"):
        write_model_column(path, slowly())
    holder.__exit__(None, None, None)
    assert_model(path, [PLAIN], [1])


def test_a_set_is_not_in_use_while_an_export_nearby_looks_at_it(tmp_path):
    path = build(tmp_path / "a.ms")
    with (path / "table.dat").open("rb") as head:
        looking = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[head.fileno()])
    with looking, swap.open_for_swap(path):
        pass


def test_a_set_that_another_process_has_open_is_refused(tmp_path):
    path = build(tmp_path / "a.ms")
    predicted = predictions(path)
    with held_open(path), pytest.raises(BadInputError, match="open in another process"):
        check_model_target(path)
    with held_open(path), pytest.raises(BadInputError, match="open in another process"):
        write_model_column(path, predicted)


def test_a_set_that_another_process_opens_during_the_export_is_left_as_it_was(tmp_path):
    path = build(tmp_path / "a.ms")
    write_model_column(path, predictions(path))
    holder, predicted = held_open(path), predictions(path, gain=2)

    def slowly():
        holder.__enter__()
        yield from predicted

    with pytest.raises(BadInputError, match="open in another process"):
        write_model_column(path, slowly())
    holder.__exit__(None, None, None)
    assert_model(path, [PLAIN], [1])


def test_a_set_that_is_opened_in_the_middle_of_the_commit_is_left_as_it_was(tmp_path, monkeypatch):
    path = build(tmp_path / "a.ms")
    write_model_column(path, predictions(path))
    holder, predicted, truncate = held_open(path), predictions(path, gain=2), os.ftruncate
    monkeypatch.setattr(os, "ftruncate", lambda *given: (truncate(*given), holder.__enter__()))
    with pytest.raises(BadInputError, match="open in another process"):
        write_model_column(path, predicted)
    holder.__exit__(None, None, None)
    assert_model(path, [PLAIN], [1])


def test_a_set_that_this_process_has_open_is_refused(tmp_path):
    path = build(tmp_path / "a.ms")
    predicted = predictions(path)
    with table(str(path), ack=False) as main:
        with pytest.raises(BadInputError, match="open in this program"):
            write_model_column(path, predicted)
        assert "MODEL_DATA" not in main.colnames()
    write_model_column(path, predicted)


def test_the_files_of_the_columns_that_stay_are_never_written(tmp_path):
    path = build(tmp_path / "a.ms")
    with edit(path) as main:  # as WSClean does, which puts it beside TIME
        main.addcols(maketabdesc(makearrcoldesc("MODEL_DATA", 0j, ndim=2, valuetype="complex")))
        main.putcol("MODEL_DATA", main.getcol("DATA"))
    before = {name: data for name, data in files(path).items() if name.startswith("table.f")}
    for gain in (1, 2):
        write_model_column(path, predictions(path, gain))
    assert_model(path, [PLAIN], [2])
    assert before.items() <= files(path).items()


def test_a_disk_without_room_is_refused_before_the_run(tmp_path, monkeypatch):
    path, usage = build(tmp_path / "a.ms"), shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=10**6))
    with pytest.raises(BadInputError, match="make room"):
        check_model_target(path)


def export_with_little_room(path):
    predicted = predictions(path)
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**21, 2**21))
    with pytest.raises(BadInputError, match="disk"):
        write_model_column(path, predicted)


def test_a_disk_that_fills_during_the_export_gets_its_room_back(tmp_path):
    path = build(tmp_path / "a.ms", [Setup(np.linspace(1e9, 2e9, 1024))], blemished=False)
    before = files(path)
    child = multiprocessing.get_context("spawn").Process(
        target=export_with_little_room, args=(path,)
    )
    child.start()
    child.join()
    assert child.exitcode == 0
    assert files(path) == before


def export_as_the_disk_fills(disk):
    """Have another file take all the room just as the draft is closed, each time in turn."""
    path, close = build(Path(disk, "a.ms")), table.close
    predicted, before = predictions(path), files(path)
    for spared in (0, 1):
        drafts = []

        def closing(self, spared=spared, drafts=drafts):
            if self.iswritable():
                drafts.append(self.name())
                with suppress(OSError):
                    Path(disk, "other").write_bytes(bytes(2**24 * (len(drafts) > spared)))
            close(self)

        table.close = closing
        with pytest.raises(BadInputError, match="disk"):
            write_model_column(path, predicted)
        Path(disk, "other").unlink()
        assert files(path) == before


def test_a_disk_that_fills_as_the_draft_is_closed_does_not_abort_the_export(tmp_path):
    alone = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*alone, "true"]).returncode:
        pytest.skip("This user may make no namespaces.")
    code = f"import tests.formats.test_ms_swap as t; t.export_as_the_disk_fills('{tmp_path}')"
    script = 'mount -t tmpfs -o size=12m none "$0" && exec "$1" -c "$2"'
    command = [*alone, "sh", "-c", script, tmp_path, sys.executable, code]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


def export_as_the_disk_refuses(path, refused):
    """Have the draft's lock file or headers meet a full disk, once its column is written."""
    predicted, sync = predictions(path), swap.Draft.sync

    def syncing(draft):
        lock = Path(draft.table.name(), "table.lock")
        if refused == "headers":
            resource.setrlimit(resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
        else:  # as on a file system that copies on writing
            if descriptor := swap._descriptors_in(lock.parent).get(lock.name):
                os.dup2(os.open("/dev/full", os.O_RDWR), descriptor)
            lock.unlink()
            lock.symlink_to("/dev/full")
        sync(draft)

    swap.Draft.sync = syncing
    try:
        write_model_column(path, predicted)
    except BadInputError as error:
        sys.exit(str(error))


@pytest.mark.parametrize("refused", ["lock", "headers"])
def test_an_export_that_casacore_would_abort_ends_with_one_sentence(tmp_path, refused):
    before = files(path := build(tmp_path / "a.ms"))
    code = f"import {__name__} as t; t.export_as_the_disk_refuses(t.Path('{path}'), '{refused}')"
    ended = subprocess.run(
        [sys.executable, "-c", code], cwd=Path(__file__).parents[2], capture_output=True, text=True
    )
    [sentence] = ended.stderr.splitlines()
    assert ended.returncode == 1 and str(path) in sentence and "disk" in sentence
    assert files(path) == before and not (path / "skyfacet.partial").exists()


def test_every_new_file_is_durable_before_the_set_names_it(tmp_path, monkeypatch):
    path, synced, moved = build(tmp_path / "a.ms"), set(), []
    predicted, sync, replace = predictions(path), os.fsync, Path.replace

    def syncing(descriptor):
        synced.add((os.fstat(descriptor).st_ino, os.fstat(descriptor).st_mtime_ns))
        sync(descriptor)

    def replacing(file, place):
        assert (file.stat().st_ino, file.stat().st_mtime_ns) in synced
        moved.append(place.name)
        return replace(file, place)

    monkeypatch.setattr(os, "fsync", syncing)
    monkeypatch.setattr(Path, "replace", replacing)
    write_model_column(path, predicted)
    assert moved[-1] == "table.dat"


def test_a_removal_that_an_earlier_version_left_unfinished_is_undone(tmp_path):
    path = build(tmp_path / "a.ms")
    write_model_column(path, predicted := predictions(path))
    with table(str(path), ack=False) as main:
        own = swap.manager_files(main, "MODEL_DATA")
    (undo := path / "skyfacet.undo").mkdir()
    shutil.copy(path / "table.dat", undo)
    for file in own:
        file.rename(undo / file.name)
    with pytest.raises(BadInputError, match="restore-ms"):
        write_model_column(path, predicted)
    restore_originals(path)
    write_model_column(path, predicted)
    assert_model(path, [PLAIN], [1])
    assert not undo.exists()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize(
    ("name", "way"),
    [
        *[(name, "flags") for name in ("dysco", "sisco", "shared-StandardStMan", "lwa")],
        *[("dp3", "column"), ("dp3", "copy")],
    ],
)
def test_exports_that_are_killed_between_other_programs_writes_harm_nothing(tmp_path, name, way):
    outcomes = export_trial.trial(name, tmp_path, every=23, way=way)
    assert {state for state, _ in outcomes} == {"old", "new"}


def test_an_export_overwrites_no_file_of_a_table_that_was_displaced(tmp_path):
    def write_back(saved):
        (path / "table.dat").write_bytes(saved)
        os.truncate(path / "table.lock", 260)  # which would tell casacore the number of columns

    first = ((path := build(tmp_path / "a.ms")) / "table.dat").read_bytes()
    export_both(path, 2)
    second, contents = (path / "table.dat").read_bytes(), export_trial.contents(path)
    write_back(first)
    export_both(path, 3)
    write_back(second)
    assert export_trial.contents(path) == contents


def test_of_two_threads_that_find_a_set_closed_only_one_may_write(tmp_path, monkeypatch):
    path = build(tmp_path / "a.ms")
    monkeypatch.setattr(swap, "is_open_here", lambda _: False)  # each looked before either opened
    with swap.open_for_swap(path), pytest.raises(BadInputError, match="open in this program"):
        check_model_target(path)
    check_model_target(path)


@pytest.mark.parametrize(
    "ending",
    [
        "main.close()",
        pytest.param(
            "import os; os._exit(0)",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/set-open-elsewhere.md"
            ),
        ),
    ],
    ids=["closed", "killed"],
)
def test_flags_that_an_unseen_program_saves_after_added_flags_count(tmp_path, unseen, ending):
    path = build(tmp_path / "a.ms", blemished=False)
    saving = "main.putcol('FLAG', ~main.getcol('FLAG', 0, 40), 0, 40); main.flush(); "
    with held_open(path, saving + ending):
        export_both(path, 3, write_flags=True)
    assert column(path, "FLAG")[:40].all()
