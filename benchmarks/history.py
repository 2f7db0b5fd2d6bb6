"""What months of finished runs and observations, and a long queue, cost a site's users.

Three nodes of one core and three etcd members each have a network namespace. The same requests are
timed on a new site, which has only a page of each list, and again once it has a history. Old runs
are copies of real records: of each hundred, 97 inverts, two cleans and a self-calibration. They
belong to 40 users alike, since each has only a share of the catalog. The leader must index them as
after an upgrade. The queue is of paused inverts, with Zipf's demand, and the user with most makes
the timed requests. At the end it is resumed, to see how fast it moves. This takes 6 GB of disk.
"""

import argparse
import itertools
import json
import random
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from statistics import median

import psutil

from benchmarks import setting
from benchmarks.checks import require_right
from benchmarks.overload import Crowd
from benchmarks.plain_cluster import USERS, PlainCluster, draw_users
from skyfacet.api.schemas import PAGE_LENGTH, SimulationRecipe
from skyfacet.api.user_schemas import UserSettings
from skyfacet.catalog import MAX_KEYS
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.backends import open_catalog
from skyfacet.state.changes import MARKS
from skyfacet.state.index import HEAD, head_in
from skyfacet.state.index.keeping import discard
from skyfacet.state.records import Observation, QueueEntry, Run, decode, encode
from skyfacet.state.runs import Runs
from tests.faults import sandbox
from tests.faults.clusters import Setup

SMALL = {"antennas": 20, "channels": 64, "dumps": 8, "size": 128, "field": 2, "sources": 10}
ROLES = "api", "coordinator", "etcd"


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


@contextmanager
def all_drained(admin: Client) -> Iterator[None]:
    names = [node.name for node in admin.nodes()]
    for name in names:
        admin.drain(name, force=True)
    time.sleep(2)  # in which the coordinator sees that
    yield
    for name in names:
        admin.undrain(name)


class History:
    """Puts copies of real records into the catalog, as if users had made them over months."""

    def __init__(self, cluster: PlainCluster, admin: Client, recipe: SimulationRecipe) -> None:
        self._catalog, self._numbers = open_catalog(cluster.catalog_url), itertools.count()
        self.runs = Runs(self._catalog, cluster.store)
        self._dice, image = random.Random(recipe.seed), simulation_of(recipe).image
        admin.simulate("standin", "sky", seed=recipe.seed, options=recipe.options, processes=1)
        made = [
            admin.invert("sky", image),
            admin.invert("sky", image, cleaning=Cleaning(niter=1000)),
            admin.selfcal("sky", image),
        ]
        self._ended = [admin.wait(each.id).id for each in made]
        with all_drained(admin):
            self._paused = admin.pause(admin.invert("common", image).id).id

    def add(self, runs: int, observations: int, queued: int) -> None:
        """Add the records with no marks, as an earlier version did, and discard the index."""
        every = itertools.chain(self._ended_runs(runs), self._observations(observations))
        while batch := dict(itertools.islice(every, MAX_KEYS)):
            self._catalog.commit({}, batch)
        self._queue(queued)
        discard(self._catalog)

    def await_rest(self) -> None:
        """Wait until the leader has swept, emptied and indexed all that there is."""
        chores = "sweep/", "trash/", MARKS
        while not ((head := head_in(self._catalog.get(HEAD))) and head.is_built):
            time.sleep(0.5)
        while any(map(self._catalog.versions, chores)):
            time.sleep(0.5)

    def _new(self, count: int, is_even: bool = True) -> Iterator[tuple[str, str]]:
        dice = self._dice
        for owner in dice.choices(USERS, k=count) if is_even else draw_users(dice, count):
            yield f"old{next(self._numbers):012d}", owner

    def _value(self, key: str) -> bytes:
        return self._catalog.get_many([key])[key].value

    def _ended_runs(self, count: int) -> Iterable[tuple[str, bytes]]:
        examples = [
            (decode(Run, self._value(f"runs/{id}")), self._catalog.scan(f"steps/{id}/"))
            for id in self._ended
        ]
        for number, (id, owner) in enumerate(self._new(count)):
            run, steps = examples[((count - number) % 50 == 2) + 2 * ((count - number) % 100 == 1)]
            yield from ((key.replace(run.id, id), each.value) for key, each in steps.items())
            now = time.time()
            yield f"runs/{id}", encode(replace(run, id=id, owner=owner, finished=now))
            yield f"kept/{id}", b"0"

    def _observations(self, count: int) -> Iterable[tuple[str, bytes]]:
        example = decode(Observation, self._value("observations/sky"))
        for name, owner in self._new(count):
            yield f"observations/{name}", encode(replace(example, name=name, id=name, owner=owner))

    def _queue(self, count: int) -> None:
        run = decode(Run, self._value(f"runs/{self._paused}"))
        ticket = decode(QueueEntry, self._value(f"queue/{self._paused}"))
        for id, owner in self._new(count, is_even=False):
            own = replace(run, id=id, owner=owner, submitted=time.time())
            pair = {f"runs/{id}": encode(own), f"queue/{id}": encode(replace(ticket, owner=owner))}
            self.runs.catalog.commit({}, pair)


class Trial:
    """One site, and the requests that are timed on it."""

    def __init__(self, cluster: PlainCluster, recipe: SimulationRecipe, repeats: int) -> None:
        self._cluster, self._recipe, self._repeats = cluster, recipe, repeats
        self._admin = admin = cluster.connect()
        self._crowd = Crowd(admin, recipe)
        self.history = History(cluster, admin, recipe)
        for name in (*USERS, "newcomer"):
            admin.users.add(name, UserSettings(max_bytes=10**15, max_runs=10**4))
        self._user, self._newcomer = (
            cluster.connect(admin.users.issue(name).token) for name in (USERS[0], "newcomer")
        )

    def measure(self, seconds: float) -> dict[str, float]:
        """Return the median seconds of each request, and what the site takes at rest."""
        self.history.await_rest()
        with self._cpu_seconds() as at_rest:
            time.sleep(seconds)
        rounds = [self._round() for _ in range(self._repeats)]
        figures = {f"{name}_seconds": median(each[name] for each in rounds) for name in rounds[0]}
        figures["cores_at_rest"] = sum(at_rest.values()) / seconds
        peaks = {f"{role}_mib": max(map(_peak_mib, self._cluster.of_role(role))) for role in ROLES}
        return figures | peaks

    def drain_queue(self, seconds: float) -> dict[str, float]:
        """Resume the whole queue, and time a newcomer's runs while it moves."""
        runs = self.history.runs
        with all_drained(self._admin):
            for id in runs.waiting():
                runs.amend(id, paused=False)
        self._small_run(self._newcomer)
        before, began, times = len(runs.waiting()), time.monotonic(), []
        with self._cpu_seconds() as used:
            while not times or time.monotonic() < began + seconds:
                times.append(self._small_run(self._newcomer)["small_run"])
        ended = before - len(runs.waiting()) + len(times)
        return {
            "runs_per_second": ended / (time.monotonic() - began),
            "coordinator_cpu_seconds_per_run": used["coordinator"] / ended,
            "newcomers_run_seconds": median(times),
            "unswept": len(runs.unswept()),
        }

    def _round(self) -> dict[str, float]:
        user, recipe = self._user, self._recipe
        victim = user.simulate("standin", "victim", seed=1, options=recipe.options, processes=1)
        return self._small_run(user, deletes=True) | {
            "page_of_runs": timed(lambda: user.page_of_runs("ended")),
            "page_of_observations": timed(user.page_of_observations),
            "delete_observation": timed(lambda: user.delete_observation(victim)),
        }

    def _small_run(self, client: Client, deletes: bool = False) -> dict[str, float]:
        began = time.monotonic()
        id = self._crowd.submit(client, "common", draw=1)
        times = {"submit": time.monotonic() - began}
        while not (status := client.status(id)).ended:
            time.sleep(0.02)
        times["small_run"] = time.monotonic() - began
        require_right("A small run", self._crowd.error(status))
        return times | ({"delete_run": timed(lambda: client.delete_run(id))} if deletes else {})

    @contextmanager
    def _cpu_seconds(self) -> Iterator[dict[str, float]]:
        def totals() -> dict[str, float]:
            found = {role: self._cluster.of_role(role) for role in ROLES}
            return {role: sum(sum(p.cpu_times()[:2]) for p in found[role]) for role in ROLES}

        before, used = totals(), dict[str, float]()
        yield used
        used |= {role: total - before[role] for role, total in totals().items()}


def _peak_mib(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    sizes = {"runs": 50_000, "observations": 10_000, "queued": 2000, "repeats": 15, "seconds": 20}
    for name, default in (sizes | {"seed": random.randrange(10**9)}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--store", choices=["directory", "ceph"], default="directory")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use")
    arguments = parser.parse_args()
    sandbox.enter()
    options = SMALL | {"gain_phase": 20, "noise": 0.1}
    recipe = SimulationRecipe(preset="standin", seed=arguments.seed, options=options)
    setup, found = Setup(arguments.store, 3, 1, "700MiB", "1GiB"), {}

    def note(name: str, figures: dict[str, float]) -> None:
        found[name] = {what: round(value, 4) for what, value in figures.items()}
        print(time.strftime("%X"), name, found[name], flush=True)

    with setting.scratch(arguments) as folder, PlainCluster(folder / "site", setup) as cluster:
        trial = Trial(cluster, recipe, arguments.repeats)
        trial.history.add(PAGE_LENGTH, PAGE_LENGTH, 0)
        note("new", trial.measure(arguments.seconds))
        trial.history.add(arguments.runs, arguments.observations, arguments.queued)
        note("upgrade", {"seconds": timed(trial.history.await_rest)})
        note("old", trial.measure(arguments.seconds))
        note("long_queue", trial.drain_queue(arguments.seconds))
    note("ratios", {name: found["old"][name] / new for name, new in found["new"].items()})
    print(json.dumps(found))


if __name__ == "__main__":
    main()
