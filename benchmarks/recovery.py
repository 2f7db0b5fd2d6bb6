"""The seconds that a fault adds to an invert, a predict or an ingest, from submit to complete.

Each job is first timed undisturbed. It is then repeated with the fault early, halfway and late.
The fault lasts until the job is complete, and every answer is checked: a prediction against the
reference, an ingest against what was sent, and an image against the undisturbed one.

By default the cluster is on this machine: each node, and each of three etcd members, has a network
namespace of its own, and this program applies the faults.

With SKYFACET_URL set, it uses that cluster, and something else must apply the faults. Give
--timetable, whose lines are JOB FAULT SHARE TIME, and are read after the undisturbed runs. Each job
is submitted so that the Unix time TIME falls at that share of it, and FAULT is only a label. Or
give --steady, which runs the jobs in turn without a pause, to look for false alarms or to see what
repeated faults cost.
"""

import argparse
import os
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from itertools import cycle, product
from pathlib import Path
from statistics import median

import numpy as np

from benchmarks import setting
from benchmarks.passes import RepeatedPass
from skyfacet.api.schemas import CHECKPOINT_SECONDS, SimulationRecipe
from skyfacet.cli.parsing import settings
from skyfacet.client import Client, RunStatus
from skyfacet.client.ingest import simulation_of
from skyfacet.errors import SkyfacetError
from skyfacet.state.backends import open_catalog
from tests.faults import sandbox
from tests.faults.clusters import NetworkCluster, Setup
from tests.faults.network import CLIENTS, Host
from tests.faults.servers import paused
from tests.support.clusters import Nodes

JOBS = ("invert", "predict", "ingest")
SHARES = (0.15, 0.5, 0.85)
READY_SECONDS = 2.0
"""From when a worker's process exists until it can be given work."""

MEDIAN_AIM, WORST_AIM = 10.0, 20.0

Fault = AbstractContextManager[None]
Check = Callable[[], str]
"""Checks a job's answer, and says what befell it. It exits if the answer is wrong."""

Job = Callable[[], Check]
"""Submits a job, and returns when it is complete."""


# The faults


@contextmanager
def crashed(cluster: NetworkCluster, node: str) -> Iterator[None]:
    cluster.nodes[node].kill()
    yield
    cluster.start_nodes()


def frozen(cluster: NetworkCluster, node: str) -> Fault:
    return paused(cluster.node_processes(node))


def silent(cluster: NetworkCluster, node: str) -> Fault:
    return _cut_off(cluster, [cluster.nodes[node].host])


def silent_with_etcd(cluster: NetworkCluster, node: str) -> Fault:
    """As if the node and etcd's leader were one machine."""
    return _cut_off(cluster, [cluster.nodes[node].host, cluster.etcd_leader().host])


@contextmanager
def slow_link(cluster: NetworkCluster, node: str) -> Iterator[None]:
    """Its link carries 100 Mbit/s each way. A store in a folder is not behind that link."""
    host = cluster.nodes[node].host
    ends = [(host.prefix, "eth0"), ([], host.name)]
    limit = ["root", "tbf", "rate", "100mbit", "burst", "128kb", "latency", "50ms"]
    for prefix, device in ends:
        sandbox.run(*prefix, "tc", "qdisc", "add", "dev", device, *limit)
    yield
    for prefix, device in ends:
        sandbox.run(*prefix, "tc", "qdisc", "del", "dev", device, "root")


def _cut_off(cluster: NetworkCluster, hosts: list[Host]) -> Fault:
    others = [each for each in cluster.network.hosts if each not in hosts]
    return cluster.network.parted(hosts, [CLIENTS, *others])


FAULTS = {
    "worker-silent": silent,
    "worker-crashed": crashed,
    "worker-frozen": frozen,
    "worker-slow-link": slow_link,
    "leader-silent": silent,
    "leader-crashed": crashed,
    "leader-frozen": frozen,
    "leader-with-etcd-silent": silent_with_etcd,
}


# The jobs


def job_of(client: Client, kind: str, arguments: argparse.Namespace) -> Job:
    recipe = next(setting.recipes(arguments))
    own = [each.partition(":")[2] for each in arguments.job_set if each.startswith(f"{kind}:")]
    recipe = recipe.model_copy(update={"options": recipe.options | settings(own)})
    if kind == "ingest":
        return partial(_ingest, client, recipe)
    passes = RepeatedPass(client, recipe, kind, against_first=True, stored=arguments.stored)

    def check(run: RunStatus) -> str:
        verdict = passes.verdict(run)
        client.delete_run(run.id)
        return verdict

    return lambda: partial(check, passes.timed(arguments.checkpoint_seconds)[0])


def _ingest(client: Client, recipe: SimulationRecipe) -> Check:
    name = f"ingested-{secrets.token_hex(4)}"
    client.simulate(recipe.preset, name, seed=recipe.seed, options=recipe.options)

    def check() -> str:
        simulation, accepted = simulation_of(recipe), client.observation(name).accepted
        right = (accepted.chunks, accepted.visibilities) == (
            simulation.chunk_count,
            simulation.visibilities,
        )
        for index in np.linspace(0, simulation.chunk_count - 1, 16).astype(int).tolist():
            stored, sent = client.chunk(name, index), simulation.chunk(index)
            right &= np.array_equal(stored.visibilities, sent.visibilities)
        if not right:
            raise SystemExit(f"WRONG: {name} is not what was sent.")
        client.delete_observation(client.observation(name))
        return "exact"

    return check


def timed(job: Job) -> tuple[float, Check]:
    began = time.monotonic()
    check = job()
    return time.monotonic() - began, check


def undisturbed(kind: str, job: Job, runs: int) -> float:
    """Return the job's median seconds, after a first run that warms the cluster up."""
    times = []
    for _ in range(1 + runs):
        seconds, check = timed(job)
        times.append(seconds)
        check()
    print(f"{kind} undisturbed: {', '.join(f'{each:.1f}' for each in times[1:])} s", flush=True)
    return median(times[1:])


def report(kind: str, fault: str, share: float, added: float, check: Check) -> None:
    load = os.getloadavg()[0]
    print(
        f"  {kind}, {fault} at {share:.0%}: {added:+.1f} s; {check()}; load {load:.0f}", flush=True
    )


# On this machine


def with_fault(cluster: NetworkCluster, job: Job, fault: str, delay: float) -> tuple[float, Check]:
    """Time the job with the fault `delay` seconds in, on a cluster that has fully recovered."""
    nodes = Nodes(open_catalog(cluster.catalog_url))
    nodes.await_engine(cluster.names)
    time.sleep(READY_SECONDS)
    leader = (nodes.await_standby() if nodes.leader().redis else nodes.leader()).node
    # Facets go first to the first nodes by name, so this worker has some.
    node = next(name for name in cluster.names if (name == leader) == fault.startswith("leader"))
    with ExitStack() as faults, ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(timed, job)
        time.sleep(delay)
        if outcome.done():
            print("  The next job ended before its fault.")
        faults.enter_context(FAULTS[fault](cluster, node))
        return outcome.result()


@contextmanager
def network_cluster(root: Path, setup: Setup) -> Iterator[NetworkCluster]:
    """Its store is unmounted afterwards, so that the folder can be deleted."""
    cluster = NetworkCluster(root, setup)
    try:
        with cluster:
            yield cluster
    finally:
        sandbox.run("umount", "--lazy", cluster.mount_point, cluster.store_disk)


def on_this_machine(arguments: argparse.Namespace) -> None:
    sandbox.enter()
    caps = str(int(arguments.gridder_memory)), str(int(arguments.facet_memory))
    setup = Setup("directory", arguments.nodes, arguments.cores_per_node or 1, *caps)
    with (
        setting.scratch(arguments) as root,
        network_cluster(root, setup) as cluster,
        Client(locate=cluster.locate) as client,
    ):
        for kind in arguments.jobs:
            job = job_of(client, kind, arguments)
            baseline = undisturbed(kind, job, arguments.baseline_runs)
            for fault, _ in product(arguments.faults, range(arguments.repeats)):
                added = []
                for share in arguments.shares:
                    seconds, check = with_fault(cluster, job, fault, share * baseline)
                    rested = time.monotonic() + arguments.rest
                    added.append(seconds - baseline)
                    report(kind, fault, share, added[-1], check)
                    time.sleep(max(rested - time.monotonic(), 0))
                missed = median(added) > MEDIAN_AIM or max(added) > WORST_AIM
                print(
                    f"{kind}, {fault}: median {median(added):+.1f} s, worst {max(added):+.1f} s"
                    f"{' MISSED' * missed}",
                    flush=True,
                )


# On any cluster


def by_timetable(arguments: argparse.Namespace) -> None:
    with Client() as client:
        jobs = {kind: job_of(client, kind, arguments) for kind in arguments.jobs}
        baselines = {
            kind: undisturbed(kind, job, arguments.baseline_runs) for kind, job in jobs.items()
        }
        for kind, fault, share, strike in map(str.split, arguments.timetable):
            wait = float(strike) - float(share) * baselines[kind] - time.time()
            if wait < 0:
                print(f"  {kind}, {fault} at {share}: skipped, {-wait:.0f} s too late", flush=True)
                continue
            time.sleep(wait)
            try:
                seconds, check = timed(jobs[kind])
                report(kind, fault, float(share), seconds - baselines[kind], check)
            except SkyfacetError as error:
                print(f"  {kind}, {fault} at {share}: FAILED: {error}", flush=True)


def steadily(arguments: argparse.Namespace) -> None:
    with Client() as client:
        jobs = [(kind, job_of(client, kind, arguments)) for kind in arguments.jobs]
        end = time.monotonic() + arguments.steady
        for kind, job in cycle(jobs):
            began = time.strftime("%H:%M:%S")
            seconds, check = timed(job)
            print(f"{began} {kind}: {seconds:.1f} s; {check()}", flush=True)
            if time.monotonic() >= end:
                return


def main() -> None:
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--jobs", nargs="+", choices=JOBS, default=JOBS)
    add("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    add("--shares", nargs="+", type=float, default=SHARES, help="of the job, at which to strike")
    add("--job-set", action="append", default=[], metavar="JOB:NAME=NUMBER", help="as --set")
    add("--checkpoint-seconds", type=float, default=CHECKPOINT_SECONDS)
    add("--rest", type=float, default=3.0, metavar="SECONDS", help="after each fault has ended")
    add("--baseline-runs", type=int, default=3, help="undisturbed, after one to warm up")
    add("--timetable", type=argparse.FileType(), metavar="FILE", help="or - for standard input")
    add("--steady", type=float, metavar="SECONDS", help="for which to repeat the jobs")
    add("--stored", action="store_true", help="ingest a pass's data, instead of generating them")
    parser.set_defaults(nodes=5, gridder_memory=Setup.gridder_memory)
    parser.set_defaults(facet_memory=Setup.facet_memory)
    arguments = parser.parse_args()
    if arguments.steady:
        steadily(arguments)
    elif arguments.timetable:
        by_timetable(arguments)
    else:
        on_this_machine(arguments)


if __name__ == "__main__":
    main()
