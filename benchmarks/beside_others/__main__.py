"""Time whole commands beside WSClean's and DP3's, and compare their answers.

    python -m benchmarks.beside_others [ROW ...] [--turns 3] [--scale 4]

Each row draws its sizes from the seed, and goes from a Measurement Set to the files that a user
wants. Both programs have the same cores, the set is in the page cache, and our cluster is already
up, unless `--alone` is given. Our time includes the ingest, and making every visibility and
result durable. The command fails if an answer of ours is wrong. Its last line is JSON, with each
row's median ratio.
"""

import argparse
import json
import os
import secrets
import shutil
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

from benchmarks import setting
from benchmarks.beside_others.images import Crowded, Dirty, Sparse, WideField
from benchmarks.beside_others.lists import Predict, Solve
from benchmarks.beside_others.planes import Planes
from benchmarks.beside_others.row import Bench, Row, WrongAnswerError
from benchmarks.beside_others.timeline import measuring_usage, phases, steps
from benchmarks.commands import await_idle_cluster, run, timed
from skyfacet.api.schemas import RunStatus
from skyfacet.cli.parsing import settings
from skyfacet.embedded.leader import CORES_PER_NODE, MAX_NODES
from skyfacet.system.machine import usable_cores

ROWS: dict[str, Callable[[Bench], Row]] = {
    "dirty": Dirty,
    "wide-field": WideField,
    "points": Crowded,
    "points-4096": partial(Crowded, size=4096),
    "joined": partial(Crowded, sub_bands=4),
    "multiscale": partial(Crowded, multiscale=True),
    "sparse": Sparse,
    "cube": Planes,
    "cleaned-cube": partial(Planes, cleaned=True),
    "snapshots": partial(Planes, snapshots=True),
    "predict-20": partial(Predict, count=20),
    "predict-250": partial(Predict, count=250),
    "predict-2000": Predict,
    "solve": Solve,
}


def main(arguments: argparse.Namespace) -> None:
    cores, ratios, wrong = setting.local_cores(arguments), {}, []
    print(f"Seed {arguments.seed}, on {cores} cores", flush=True)
    for name in arguments.rows or ROWS:
        with setting.scratch(arguments) as folder:
            bench = Bench(folder, cores, arguments.seed, arguments.scale, settings(arguments.set))
            row = ROWS[name](bench)
            row.prepare()
            try:
                turns = [take_turn(name, row, arguments) for _ in range(arguments.turns)]
                ratios[name] = round(statistics.median(turns), 2)
            except WrongAnswerError as error:
                print(f"{name}: WRONG, so its times do not count: {error}", flush=True)
                wrong.append(name)
    print(json.dumps({"times_as_fast": ratios, "wrong": wrong}))
    sys.exit(int(bool(wrong)))


def take_turn(name: str, row: Row, arguments: argparse.Namespace) -> float:
    """Run both programs once, and return the other's time over ours."""
    ours, theirs = time_ours(row, arguments), time_theirs(row)
    ratio, sky = theirs / ours, row.sky
    print(
        f"{name}, {sky.visibilities:.1e} visibilities: {ours:.1f} s, "
        f"{row.RIVAL} {theirs:.1f} s, {ratio:.2f} times ours; ",
        end="",
    )
    print(row.judge(), flush=True)
    for each in "ours", "theirs":
        shutil.rmtree(row.bench.folder / each)
    return ratio


def time_ours(row: Row, arguments: argparse.Namespace) -> float:
    """Return the seconds of our command, which ingests the set, in a new home."""
    (folder := row.bench.folder / "ours").mkdir()
    command, home = row.ours().format(data="../data.ms"), folder / "home"
    with nullcontext() if arguments.alone else setting.local_service(arguments, home):
        os.sync() if arguments.alone else await_idle_cluster()
        if not arguments.timeline:
            return timed(command, folder, row.bench.cores)
        with measuring_usage() as usage:
            seconds = timed(
                command.replace("skyfacet", "traced phases", 1), folder, row.bench.cores
            )
        print(f"  {phases(folder / 'phases', usage)}")
        status = run("skyfacet runs --json", folder, capture=True)
        status = run(f"skyfacet status {json.loads(status)[-1]['id']} --json", folder, capture=True)
        print(f"  {steps(RunStatus.model_validate_json(status))}")
        return seconds


def time_theirs(row: Row) -> float:
    commands = row.theirs()
    folders = [row.bench.folder / "theirs" / str(each) for each in range(len(commands))]
    for each in folders:
        each.mkdir(parents=True)
    os.sync()
    began = time.monotonic()
    with setting.confined(row.bench.cores), ThreadPoolExecutor(len(commands)) as threads:
        list(threads.map(run, commands, folders))
    return time.monotonic() - began


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    add = parser.add_argument
    add("rows", nargs="*", metavar="ROW", help=f"of {', '.join(ROWS)} (default: all)")
    add("--turns", type=int, default=1, help="of each program")
    add("--scale", type=float, default=1, help="a factor on the number of dumps or planes")
    add("--seed", type=int, default=secrets.randbelow(10**9), help="(default: a new one)")
    add("--timeline", action="store_true", help="say where our seconds go")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change the data")
    add("--alone", action="store_true", help="with no service, so that our command starts its own")
    parser.set_defaults(nodes=None)
    if not set((given := parser.parse_args()).rows) <= set(ROWS):
        parser.error(f"choose rows from {', '.join(ROWS)}")
    usual = min(max(usable_cores() // CORES_PER_NODE, 1), MAX_NODES)  # as with no service
    given.nodes = given.nodes or (1 if given.cores_per_node else usual)
    main(given)
