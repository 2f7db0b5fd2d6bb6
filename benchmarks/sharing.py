"""Forty users with uneven demand share a cluster. Exits with 1 if any is let down.

Each has their own token. One queues large runs, a few keep many small ones queued, and the rest
submit one now and then. All the while each asks for a run's status twice a second, and lists the
queue every five, with thousands of old runs in the catalog. Every answer is checked.
It uses the cluster at SKYFACET_URL, which must be new, or else starts one here.
"""

import argparse
import itertools
import multiprocessing
import os
import random
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, SpotCheck
from benchmarks.cycle import Cycle
from benchmarks.overload import Crowd
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.catalog import MAX_KEYS, Catalog
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.client.parallel import in_threads
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs, catalog_changes_for
from tests.support.clusters import LocalCluster
from tests.support.servers import EtcdCluster

SMALL = {"antennas": 20, "channels": 256, "dumps": 8, "size": 128, "field": 2}
BUSY_USERS = 4
BUSY_RUNS = 8  # that each of them keeps in the queue
LARGE_RUNS = 2
PAUSE_SECONDS = 10.0  # on average, between the runs of any other user
POLL_SECONDS = 0.5
POLLS_PER_LISTING = 10


@dataclass(frozen=True)
class Load:
    users: int = 40
    seconds: float = 40.0
    old_runs: int = 5000


def make_history(runs: Runs, example: Run, count: int) -> None:
    """Copies of a real record, under an owner who takes no part."""
    for start in range(0, count, MAX_KEYS // 2):
        put = {}
        for number in range(start, min(start + MAX_KEYS // 2, count)):
            put |= catalog_changes_for(replace(example, id=f"old{number}", owner="history"))[0]
        runs.catalog.commit({}, {k: value for k, value in put.items() if "sweep/" not in k})


def watch(url: str, tokens: list[str], run: str, seconds: float) -> dict[str, list[float]]:
    """Times the users' questions. It has a process of its own, to have a GIL of its own."""
    timings = defaultdict(list)

    def poll(token: str) -> None:
        with Client(url, token) as client:
            urls = [node.url for node in client.nodes() if node.url]
        with Client(",".join(random.sample(urls, len(urls))), token) as client:
            end, queued = time.monotonic() + seconds, [run]
            for number in itertools.count(random.randrange(POLLS_PER_LISTING)):
                time.sleep(random.uniform(0, 2 * POLL_SECONDS))
                began = time.monotonic()
                if number % POLLS_PER_LISTING:
                    client.status(random.choice(queued))
                else:
                    queued = [each.id for each in client.runs(recent=True) if not each.ended] or [
                        run
                    ]
                kind = "status" if number % POLLS_PER_LISTING else "listing"
                timings[kind].append(time.monotonic() - began)
                if began > end:
                    return

    list(in_threads(poll, tokens, len(tokens)))
    return dict(timings)


def keep_submitting(crowd: Crowd, client: Client, pause: float, end: float) -> list[RunStatus]:
    done: list[RunStatus] = []
    while not done or time.monotonic() < end:
        time.sleep(random.uniform(0, 2 * pause))
        run = crowd.submit(client, "common", random.random())
        while not (status := client.status(run)).ended:
            time.sleep(POLL_SECONDS)
        done.append(status)
    return done


def share(
    admin: Client, catalog: Catalog | None, large: SimulationRecipe, load: Load
) -> Iterator[str]:
    """Prints the figures, and yields what went wrong. Speed is printed, and not judged."""
    url = ",".join(admin.connection.locate().urls)
    crowd = Crowd(admin, SimulationRecipe(preset="standin", seed=large.seed, options=SMALL))
    cycle = Cycle(admin, large, RunOptions())
    admin.simulate(large.preset, "large", seed=large.seed, options=large.options, streamed=True)
    alone = [admin.wait(crowd.submit(admin, "common", 1)) for _ in range(3)][-1]
    if catalog:
        runs = Runs(catalog, None)
        make_history(runs, runs.get(alone.id), load.old_runs)
    names = [admin.users.add(f"user{number}").name for number in range(load.users)]
    tokens = [admin.users.issue(name).token for name in names]
    hog, *others = (Client(url, token, patience=600) for token in tokens)

    print("the users begin", flush=True)
    hogged = [hog.invert("large", cycle.simulation.image).id for _ in range(LARGE_RUNS)]
    busy = [(client, 0.0) for client in others[:BUSY_USERS]] * BUSY_RUNS
    light = [(client, min(PAUSE_SECONDS, load.seconds / 2)) for client in others[BUSY_USERS:]]
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        watching = pool.submit(watch, url, tokens, hogged[0], load.seconds)
        work = partial(keep_submitting, crowd, end=time.monotonic() + load.seconds)
        small = [*itertools.chain(*in_threads(lambda each: work(*each), busy + light, 200))]
        timings = watching.result()
    beside = sum(not admin.status(run).ended for run in hogged)
    big = [admin.wait(run) for run in hogged]

    print(f"a small run alone: {alone.seconds:.1f} s")
    seconds = [f"{run.seconds:.0f}" for run in big]
    print(f"large runs: {' and '.join(seconds)} s; {beside} outlasted the small ones")
    for kind, owners in (("busy", names[1 : BUSY_USERS + 1]), ("light", names[BUSY_USERS + 1 :])):
        _summarise(f"{kind} users' runs", [r.seconds or 0 for r in small if r.owner in owners], "s")
    for kind, times in timings.items():
        _summarise(f"{kind} calls", [1000 * each for each in times], "ms")
    began = time.monotonic()
    print(f"listing all {len(admin.runs())} runs: {time.monotonic() - began:.2f} s")
    if failed := [run.id for run in small if run.state != "complete"]:
        yield f"Runs failed: {failed}."
    if starved := set(names) - {run.owner for run in small + big if run.state == "complete"}:
        yield f"Users got nothing: {starved}."
    check = SpotCheck(large, int(admin.plan("large", cycle.simulation.image)["facet_pixels"]))
    error = max(*in_threads(crowd.error, small, 8), *(check.error(cycle.image(r)) for r in big))
    print(f"worst error of {len(small) + len(big)} runs: {error:.0e}")
    if not error <= PROMISED_ERROR:
        yield "An answer is wrong."


def _summarise(what: str, values: list[float], unit: str) -> None:
    median, slow, worst = np.percentile(values, [50, 99, 100])
    print(f"{len(values)} {what}: median {median:.1f}, 99% {slow:.1f}, worst {worst:.1f} {unit}")


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with ExitStack() as stack:
            load = Load(arguments.users, arguments.seconds, arguments.old_runs)
            if os.environ.get("SKYFACET_URL"):
                admin, catalog = stack.enter_context(Client()), None
            else:
                home = stack.enter_context(setting.scratch(arguments))
                etcd = stack.enter_context(EtcdCluster(home)).url if arguments.etcd else None
                admin = stack.enter_context(setting.local_service(arguments, home, etcd))
                cluster = LocalCluster(home, etcd)
                cluster.await_engine(cluster.nodes())
                catalog = cluster.catalog
            problems = list(share(admin, catalog, recipe, load))
        print(f"load average {os.getloadavg()[0]:.0f}", flush=True)
        if problems:
            sys.exit("\n".join(problems))


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--users", type=int, default=Load.users)
    parser.add_argument("--seconds", type=float, default=Load.seconds)
    parser.add_argument("--old-runs", type=int, default=Load.old_runs)
    parser.add_argument("--etcd", action="store_true", help="three members here, for SQLite")
    main(parser.parse_args())
