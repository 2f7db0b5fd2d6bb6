"""A trial of exports on each kind of storage, among other programs' writes, killed at each write.

    python -m tests.support.export_trial [--every N] [--fault kill|full] [--seed S]
                                         [--way column|flags|copy] [NAME ...]

A round is an export of corrected data or of a model. First it runs undisturbed on a copy. Then
strace stops it at each system call that writes, renames or deletes a table's file, each time on a
new copy. That must open, be as it was or as the undisturbed export left it, and take a new export.
Flags may change only once a whole version of them is saved. A new set must be absent or whole.
"""

import argparse
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import xxhash
from casacore.tables import makearrcoldesc, makecoldesc, maketabdesc, table

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    Correction,
    MeasurementSet,
    write_corrected_column,
    write_corrected_copy,
    write_model_column,
    write_simulation,
)
from skyfacet.formats.ms.tables import filled
from skyfacet.simulate import Simulation
from tests.support.measurement_sets import all_chunks, count_files, edit, store_cells
from tests.support.real_observations import REAL_OBSERVATIONS
from tests.support.wsclean import column, dp3

CALLS = "write,pwrite64,writev,sendfile,ftruncate,rename,renameat,renameat2,unlink,rmdir"
ARRAYS = ["DATA", "FLAG", "WEIGHT_SPECTRUM", "CORRECTED_DATA", "MODEL_DATA"]
TILES = {"DEFAULTTILESHAPE": np.array([4, 4, 64], np.int32)}


def simulated(folder, seed):
    """A small set that has every column which an export replaces."""
    write_simulation(Simulation("demo", seed, antennas=8, dumps=3, channels=4), folder / "raw.ms")
    with edit(folder / "raw.ms") as main:
        data = main.getcol("DATA").mean(axis=2, keepdims=True) * np.complex64([1, 0, 0, 1])
        main.putcol("DATA", data)
    dp3(folder, "msin=raw.ms", "msout=plain.ms", "steps=[]")
    with edit(folder / "plain.ms") as main:
        for factor, name in enumerate(ARRAYS[3:], start=2):
            main.addcols(
                makecoldesc(name, main.getcoldesc("DATA")), _manager("StandardStMan", name)
            )
            main.putcol(name, factor * data)
    return folder / "plain.ms"


def _manager(kind, name):
    return {"TYPE": kind, "NAME": f"Trial{name}", "SPEC": TILES if "Tiled" in kind else {}}


def stored_by(kind, folder, seed, shared=False):
    """A set whose array columns each have a manager of this kind, or all share one."""
    with edit(path := simulated(folder, seed)) as main:
        values = {name: main.getcol(name) for name in ARRAYS}
        shape = values["DATA"].shape[1:]
        described = {
            name: makearrcoldesc(name, 0, shape=shape, valuetype=main.coldatatype(name))
            for name in ARRAYS
        }
        main.removecols(ARRAYS)
        for names in [ARRAYS] if shared else [[name] for name in ARRAYS]:
            main.addcols(maketabdesc([described[name] for name in names]), _manager(kind, names[0]))
        for name in ARRAYS:
            main.putcol(name, values[name])
    return path


def written_by_dp3(settings, folder, seed):
    simulated(folder, seed)
    dp3(folder, "msin=raw.ms", "msout=dp3.ms", "steps=[]", *(f"msout.{each}" for each in settings))
    own = [f"msout.{each}" for each in settings if each.startswith("storagemanager")]
    dp3(folder, "msin=dp3.ms", "msout=.", "msout.datacolumn=CORRECTED_DATA", "steps=[]", *own)
    return folder / "dp3.ms"


def with_sisco(folder, seed):
    with edit(path := simulated(folder, seed)) as main:
        data, settings = main.getcol("DATA"), {"deflate_level": 9, "predict_level": 2}
        main.removecols("DATA")
        described = makearrcoldesc("DATA", 0j, shape=data.shape[1:], valuetype="complex")
        main.addcols(maketabdesc(described), {"TYPE": "SiscoStMan", "NAME": "S", "SPEC": settings})
        for row, cell in enumerate(data):
            main.putcell("DATA", row, cell)
    for name in "CORRECTED_DATA", "MODEL_DATA":
        store_cells(path, name, "SiscoStMan")
    return path


def real(observation, folder, seed):
    return observation.unpack(folder)


_MANAGERS = ["StandardStMan", "IncrementalStMan", "StManAipsIO"]
_MANAGERS += ["TiledShapeStMan", "TiledColumnStMan", "TiledCellStMan"]
_DP3 = {
    "dp3": [],
    "dysco": ["storagemanager=dysco"],
    "stokes-i": ["storagemanager=stokes_i"],
    "scalar-flags": ["scalarflags=true"],
    "compressed-metadata": ["uvwcompression=true", "antennacompression=true"],
}
SETS = {
    **{kind: partial(stored_by, kind) for kind in _MANAGERS},
    **{f"shared-{kind}": partial(stored_by, kind, shared=True) for kind in _MANAGERS},
    **{name: partial(written_by_dp3, settings) for name, settings in _DP3.items()},
    "sisco": with_sisco,
    **{each.name: partial(real, each) for each in REAL_OBSERVATIONS},
}


def cells(main, name, keys):
    """Hash a column's values, whatever stores them. Rows that have one key have one shape."""
    digest = xxhash.xxh3_128()
    given = np.ones(len(keys), bool) if main.isscalarcol(name) else filled(main, name)
    for key in np.unique(keys[given]):
        rows = np.flatnonzero(given & (keys == key))
        digest.update(rows.tobytes() + np.asarray(main.selectrows(rows).getcol(name)).tobytes())
    return digest.hexdigest()


def contents(path, left_out="TEMPORARY"):
    """Everything that another program finds in the main table, but for superseded columns."""
    with table(str(path), ack=False) as main:
        main.unlock()
        main.lock(write=False)  # which checks the table against its lock file
        names = [name for name in main.colnames() if not re.search(left_out, name)]
        found = {name: cells(main, name, main.getcol("DATA_DESC_ID")) for name in names}
        for name in names:
            keywords = main.getcolkeywords(name)
            found[f"{name}::"] = repr({k: v for k, v in keywords.items() if "SKYFACET" not in k})
        return found | {"::": repr(main.getkeywords()).replace(str(path), "")}


def saved_flags(path):
    """Hash each version of a set's flags that CASA's flagmanager would list."""
    listed, found = Path(f"{path}.flagversions", "FLAG_VERSION_LIST"), []
    for line in listed.read_text().splitlines() if listed.exists() else ():
        with table(str(listed.with_name(f"flags.{line.split(' : ')[0]}")), ack=False) as saved:
            keys = column(path, "DATA_DESC_ID")[: saved.nrows()]  # rows may have been added since
            found.append({name: cells(saved, name, keys) for name in ("FLAG", "FLAG_ROW")})
    return found


def new_set(path):
    return Path(f"{path}.new")


def gains(level, where):
    return np.broadcast_to((where.antennas[:, 1:] != level) * np.complex64(1j * level), where.shape)


def export(kind, level, chunks, path):
    if kind == "model":
        write_model_column(path, [(each.sampling, level * each.visibilities) for each in chunks])
        return
    ingested = max(chunks, key=lambda chunk: chunk.weight_sum)
    wanted = Correction("CORRECTED_DATA", ingested, gains=partial(gains, level), chunks=chunks.copy)
    if kind == "copy":
        write_corrected_copy(path, new_set(path), wanted)
    else:
        write_corrected_column(path, wanted, write_flags=kind == "flags")


def other_program(path):
    """Flag some rows, reweight others, and append a copy of the first few, a day later."""
    with edit(path) as main:
        rows = main.nrows()
        for row in range(0, rows, 5):
            main.putcell("FLAG", row, np.ones_like(main.getcell("FLAG", row)))
        has_spectrum = filled(main, "WEIGHT_SPECTRUM")
        for row in range(1, rows, 7):
            name = "WEIGHT_SPECTRUM" if has_spectrum[row] else "WEIGHT"
            main.putcell(name, row, 3 * main.getcell(name, row))
        first = main.getcol("TIME") == main.getcell("TIME", 0)
        first = np.flatnonzero(first)[:200].tolist()
        copied = [name for name in main.colnames() if not name.startswith("SKYFACET_")]
        values = {
            name: [main.getcell(name, row) for row in first]
            for name in copied
            if all(main.iscelldefined(name, row) for row in first)
        }
        main.addrows(len(first))
        for place in range(len(first)):
            for name, own in values.items():
                main.putcell(
                    name, rows + place, own[place] + 86400 if name == "TIME" else own[place]
                )


def _when_told(ready, action, path):
    ready.recv()
    try:
        action(path)
    except BadInputError:
        os._exit(1)
    except BaseException:
        os._exit(2)
    os._exit(0)


def traced(action, path, *options):
    """Do something to a set in a process that strace watches, and return its exit status."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(
        [
            "skyfacet.formats.ms",
            "tests.support.measurement_sets",
            "tests.support.wsclean",
            "skyfacet.simulate",
            "tests.support.real_observations",
        ]
    )
    ready, tell = context.Pipe(duplex=False)
    child = context.Process(target=_when_told, args=(ready, action, path))
    child.start()
    command = ["strace", f"-p{child.pid}", f"-o{path.parent}/calls", f"-etrace={CALLS}", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        said = tracer.stderr.readline()
        tell.send(None)
        child.join()
    assert "attached" in said, said
    return child.exitcode


def _copy(path, name):
    copy = path.with_name(name)
    for old in path.parent.glob(f"{name}*"):
        shutil.rmtree(old)
    if saved_flags(path):
        shutil.copytree(f"{path}.flagversions", f"{copy}.flagversions")
    return shutil.copytree(path, copy)


def _tries(path, action, every, fault):
    """Yield a copy, a status and a call, for each fault at a write of the last traced export."""
    calls = re.findall(r"^(\w+)\(", (path.parent / "calls").read_text(), re.MULTILINE)
    for place in range(len(calls))[::-every]:  # from the last, which follows the commit
        call, number = calls[place], calls[: place + 1].count(calls[place])
        what = "signal=KILL" if fault == "kill" else "error=ENOSPC"
        status = traced(
            action, copy := _copy(path, "copy.ms"), f"-einject={call}:{what}:when={number}"
        )
        assert fault != "kill" or status == -signal.SIGKILL, (call, number, status)
        yield copy, status, (call, number)


def one_copying_round(path, action, every, fault):
    """Try to write a new set with a fault at its writes, and count how the tries ended."""
    before, outcomes = contents(path), Counter()
    whole = _copy(path, "whole.ms")
    assert traced(action, whole) == 0
    after = contents(new_set(whole))
    for copy, status, call in _tries(path, action, every, fault):
        assert contents(copy) == before, call
        outcomes["new" if new_set(copy).exists() else "old", status] += 1
        if not new_set(copy).exists():
            assert status, call
            action(copy)
            assert sorted(path.parent.glob("copy.ms*")) == [copy, new_set(copy)], call
        assert contents(new_set(copy)) == after, call
        sizes = (
            [f.stat().st_size for f in sorted(new_set(e).rglob("table.f*"))] for e in (copy, whole)
        )
        assert next(sizes) == next(sizes), call  # which covers the subtables
    return outcomes


def one_round(path, action, every, fault):
    """Try an export with a fault at its writes, then do it, and count how the tries ended."""
    before, versions = contents(path), saved_flags(path)
    whole = _copy(path, "whole.ms")
    assert traced(action, whole) == 0
    after, outcomes = contents(whole), Counter()
    with_this = [*versions, {name: before[name] for name in ("FLAG", "FLAG_ROW")}]
    for copy, status, (call, number) in _tries(path, action, every, fault):
        found = contents(copy)
        assert found in (before, after), (call, number)
        assert status or found == after, (call, number)
        allowed = [with_this, versions] if found["FLAG"] == before["FLAG"] else [with_this]
        assert saved_flags(copy) in allowed, (call, number)
        outcomes["old" if found == before else "new", status] += 1
        action(copy)
        assert contents(copy) == after, (call, number)
        assert count_files(copy) == count_files(whole), (call, number)
        if found == before:
            assert len(list(copy.iterdir())) == len(list(whole.iterdir())), (call, number)
    action(path)
    return outcomes


def trial(name, folder, every=1, fault="kill", way="flags", seed=1):
    """Export three times, let another program write, and do it all again. Count how tries ended."""
    path, outcomes = SETS[name](folder, seed), Counter()
    for first_level in (1, 4):
        owners, chunks = contents(path), all_chunks(MeasurementSet(path))
        kinds = [way] if way == "copy" else [way, "model", way]
        for level, kind in enumerate(kinds, start=first_level):
            a_round = one_copying_round if kind == "copy" else one_round
            outcomes += a_round(path, partial(export, kind, level, chunks), every, fault)
        found = contents(path)
        for own, value in owners.items():
            places = [found.get(own), found.get(f"SKYFACET_ORIGINAL_{own}")]
            places += [version.get(own) for version in saved_flags(path)]
            places += [found.get(f"{own}_1")] if own.startswith("SKYFACET_ORIGINAL") else []
            if not own.startswith("MODEL_DATA"):
                assert value in places, own
        if first_level == 1:
            other_program(path)
    return outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(SETS), metavar="NAME")
    parser.add_argument("--every", type=int, default=1, help="try only every Nth write")
    parser.add_argument("--fault", choices=["kill", "full"], default="kill")
    parser.add_argument("--way", choices=["column", "flags", "copy"], default="flags")
    parser.add_argument("--seed", type=int, default=1, help="of the simulated sets")
    asked = parser.parse_args()
    for name in asked.names:
        with tempfile.TemporaryDirectory() as folder:
            outcomes = trial(name, Path(folder), asked.every, asked.fault, asked.way, asked.seed)
        print(
            f"{name}: {outcomes.total()} tries, by state and status: {dict(outcomes)}", flush=True
        )


if __name__ == "__main__":
    main()
