"""One episode: a new cluster is used while faults strike, and must then finish all its work."""

import faulthandler
import gc
import logging
import os
import sys
import traceback
import warnings
from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any
from unittest.mock import patch

from skyfacet.admission import sampling
from skyfacet.coordinator import passes, queue_watch
from skyfacet.coordinator.passes import map as map_pass
from skyfacet.scheduler import invert
from skyfacet.scheduler.links import SlowLinkDetector
from skyfacet.store.hedged import HedgedStore
from skyfacet.workers import packing, served_model, shared_reads
from tests.faults.inside.bugs import BUGS, skip_reading_back
from tests.simulation.cluster import Cluster, LogToTrace
from tests.simulation.commands import Commander, weaken
from tests.simulation.faults import Faults, kind_of_object
from tests.simulation.judge import Judge, require
from tests.simulation.runtime.backends import SimulatedStore
from tests.simulation.runtime.world import Machine, World
from tests.simulation.shards import BUGS_OF_SHARDS, shard_as_if_large, work_as_if_long
from tests.simulation.sickness import BUGS_OF_BLAME, Sickness, make_unequal
from tests.simulation.upgrades import ignore_builds, upgrade_at_random
from tests.simulation.users import User

STALL_SECONDS = 1500.0
"""Virtual seconds in which all runs must end, once faults have stopped. A call that is never
answered takes 600 of them to be noticed."""

REAL_SECONDS = 600
"""After so long, a simulated thread must be blocked on something real. Its stack is printed."""


@dataclass(frozen=True)
class Episode:
    seed: int
    number: int
    faults: int
    nodes: int | None = None  # by default from 2 to 5
    cores: int | None = None  # of each node; by default 1 or 2
    bug: str | None = None  # one of `BUGS`, to show that the simulation catches it
    trace: bool = False
    by_kind: str = "requests"  # one of `BY_KIND`
    unconfirmed: str | None = None  # a kind of object that is not read back, as a planted bug
    late_commands: str | None = None  # one of `DEFENCES`, to add an admin whose commands come late
    sick: str | None = None  # one of `SICKNESSES`, or "any"; the nodes are then unequal too
    shards: bool = False  # plan as for a vast cluster, with a shard for each plane
    vast: bool = False  # runs are accepted by a sample, and workers plan them and check predicts
    upgrades: bool = False  # nodes keep changing their build
    parcels: bool = False  # offers wait for a tick, as among many hosts
    packed: bool = False  # models, inputs and contributions travel as between machines


@dataclass(frozen=True)
class Outcome:
    digest: str
    counts: Counter[str]
    failure: str | None


def play(episode: Episode) -> Outcome:
    """Play an episode. Call this in a process of its own, since it leaves threads behind."""
    gc.set_threshold(100_000)
    faulthandler.dump_traceback_later(REAL_SECONDS * (episode.nodes or 1), exit=True)
    warnings.filterwarnings("ignore", "coroutine .* was never awaited")
    world = World(f"{episode.seed}/{episode.number}", print if episode.trace else None)
    logging.basicConfig(handlers=[LogToTrace(world)], level="INFO", format="%(message)s")
    logging.disable(logging.NOTSET if episode.trace else logging.CRITICAL)
    if not episode.trace:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # radler prints from native code
    if episode.bug in BUGS_OF_BLAME:
        BUGS_OF_BLAME[episode.bug]()
    elif episode.bug in BUGS_OF_SHARDS:
        BUGS_OF_SHARDS[episode.bug]()
    elif episode.bug in BUGS:
        BUGS[episode.bug](SimulatedStore)
    if episode.shards:
        shard_as_if_large()
    if episode.number % 2:
        queue_watch.SHORT_QUEUE, queue_watch.NEXT_RUNS = 0, 1
    if episode.parcels:
        invert.FEW_HOSTS = 0
    if episode.packed:
        passes.router_of, packing._MOST_BITS = bool, 64
        shared_reads.PIECE_BYTES = 1500
        served_model.COMPONENTS_PER_BIN = [0, 0.002, 1][episode.number % 3]
    if episode.unconfirmed:
        _believe_the_first_put(lambda key: kind_of_object(key) == episode.unconfirmed)
    if episode.late_commands:
        weaken(episode.late_commands)
    if episode.vast:
        treat_as_vast()
    if episode.shards and episode.vast:
        work_as_if_long()
    random, counts, failure = world.random, Counter[str](), None
    nodes = episode.nodes or random.randint(2, 5)
    cores = episode.cores or random.randint(1, 2)
    cluster = Cluster(world, nodes, cores, random.choice([0.1, 0.5, 1.5]))
    if episode.sick:
        make_unequal(cluster)
    with cluster.running(), _counting_slow_links(counts):
        if episode.sick:
            Sickness(cluster).strike_at_random(episode.sick, counts)
        if episode.upgrades:
            upgrade_at_random(cluster, counts, episode.faults)
        if episode.bug == "ignore-builds":
            ignore_builds(cluster)
        try:
            _use(cluster, episode, counts)
        except Exception:
            failure = f"At {world.now:.3f} s:\n{traceback.format_exc()}"
    counts["virtual seconds"] = round(world.now)
    sys.stdout.flush()
    return Outcome(world.digest, counts, failure)


def treat_as_vast() -> None:
    sampling.MANY_CHUNKS = sampling.SAMPLE_CHUNKS = 6
    map_pass.UNITS_CHECKED_AT_ONCE, map_pass.UNITS_IN_AN_ERRAND = 1, 2


def _believe_the_first_put(is_chosen: Callable[[str], bool]) -> None:
    """Neither read the chosen objects back, nor hedge their puts, which would mend some by luck."""
    skip_reading_back(is_chosen)
    hedged = HedgedStore.put

    def put(store: HedgedStore, key: str, *parts: bytes) -> None:
        return store._routes[0].put(key, *parts) if is_chosen(key) else hedged(store, key, *parts)

    HedgedStore.put = put


def _counting_slow_links(counts: Counter[str]) -> AbstractContextManager[object]:
    real = SlowLinkDetector.judge

    def judge(*arguments: Any) -> bool:
        is_slow = real(*arguments)
        counts["links examined"] += 1
        counts["links found slow"] += is_slow
        return is_slow

    return patch.object(SlowLinkDetector, "judge", judge)


def require_no_stall(judge: Judge, seconds_without_faults: float) -> None:
    waiting = [id for id, run in judge.latest.items() if not run.finished]
    require(seconds_without_faults < STALL_SECONDS, 0, f"These runs never end: {waiting}.")


def _use(cluster: Cluster, episode: Episode, counts: Counter[str]) -> None:
    world, judge = cluster.world, Judge(cluster, counts)
    users = [User(f"user{i}", cluster, judge, counts) for i in range(world.random.randint(1, 3))]
    if episode.late_commands:
        users += [Commander(f"subject{i}", cluster, counts) for i in range(8)]
    for user in users:
        user.episode = episode.number
        world.process(Machine("desk"), "user").spawn(user.work)
    faults, last_fault = Faults(cluster, judge, counts, episode.faults, episode.by_kind), world.now
    while not all(user.gone for user in users):
        left = faults.left
        world.run(1.0)
        last_fault = world.now if faults.left < left else last_fault
        for user in users:
            user.leaving = faults.left <= 0
        require_no_stall(judge, world.now - last_fault)
    deadline = world.now + STALL_SECONDS
    while cluster.catalog.contents.scan("trash/"):
        require(world.now < deadline, 0, "What was deleted is never collected.")
        world.run(1.0)
    judge.require_space_freed()
    left_behind = [key for key in cluster.store.contents.objects if "identity/" not in key]
    world.record(f"Objects left behind: {sorted(left_behind)}")
    counts["objects left by late writes and undone deletes"] = len(left_behind)
