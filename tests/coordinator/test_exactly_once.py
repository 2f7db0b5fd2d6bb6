"""A state machine over ledgers, checkpoints and epochs.

The schedule, the facets, the commits, the store and the catalog are the real ones. In place of
Ray and the event loop, each activity is a generator that stops at every message and commit, and
Hypothesis chooses which goes next and what goes wrong in between.
"""

import random
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from itertools import count
from pathlib import Path

import numpy as np
from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from skyfacet.data.chunks import Tally
from skyfacet.errors import DamagedError, UnavailableError
from skyfacet.operations import Invert
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import FacetShare
from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.failures.rows import Part
from skyfacet.scheduler.invert import (
    FinishFacetOrder,
    InvertSchedule,
    SaveCheckpointOrder,
    SendOffersOrder,
)
from skyfacet.scheduler.messages import (
    DeliveryReport,
    FacetIncarnation,
    UnitCoreTime,
    UnitGriddedReport,
    UnitOffer,
    Worker,
)
from skyfacet.scheduler.placement import assign_facets_to_workers
from skyfacet.scheduler.schedule import (
    FailRunOrder,
    LoadFacetOrder,
    ReleaseAttemptOrder,
    UnitAttempt,
)
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.records import NEARLY_COMPLETE
from skyfacet.state.runs import Runs
from skyfacet.state.runs.checkpoints import read_checkpoint
from skyfacet.state.runs.commits import DeposedError, FencedRun, RunEndedError
from skyfacet.transform import FacetAccumulator, cut_contributions
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.resident import ResidentFacet
from skyfacet.workflows import complete_step
from tests.support.plans import GIB, TINY, new_epoch, observe, one_pass, plan_of, simulation_of
from tests.support.samples import inverted

FACETS, UNITS = 4, 20
RECIPE = replace(TINY, options=TINY.options | {"channels": 96})
PLAN = plan_of(RECIPE, UNITS, FACETS)
PLAN = replace(PLAN, outbox_bytes=2 * PLAN.unit_image_bytes)
Activity = Iterator[None]
picks = st.integers(0, 10_000)


@cache
def gridded(unit: int, facet: int) -> tuple[Tally, FacetShare]:
    made, images = inverted(PLAN.layout, map(simulation_of(RECIPE).chunk, PLAN.unit(unit).tolist()))
    cuts = [
        cut_contributions(PLAN.layout, subgrid, images[index], [facet])[0]
        for index, subgrid in enumerate(made.subgrids)
    ]
    return made.tally, FacetShare(made.subgrids, cuts)


@cache
def summed(facet: int, units: tuple[int, ...]) -> FacetAccumulator:
    """The facet with each of these units exactly once."""
    accumulator = FacetAccumulator(PLAN.layout, facet, PLAN.slots)
    for unit in units:
        _, share = gridded(unit, facet)
        accumulator.add(share.subgrids, share.contributions)
    return accumulator


def assert_close(out: np.ndarray, expected: np.ndarray) -> None:
    assert np.abs(out - expected).max() <= 1e-6 * np.abs(expected).max()


class DoubtfulCatalog:
    """Can lose the answer to a commit, before or after the real catalog has seen it."""

    def __init__(self, url: str) -> None:
        self.real = open_catalog(url)
        self.get, self.get_many, self.scan = self.real.get, self.real.get_many, self.real.scan
        self.doubts: list[str] = []
        self.delayed: list[Callable[[], object]] = []

    def commit(self, *arguments):
        commit = partial(self.real.commit, *arguments)
        if not self.doubts:
            return commit()
        if self.doubts.pop() == "landed":
            commit()
        else:
            self.delayed.append(commit)
        raise UnavailableError("No answer.")


class Epoch:
    """A coordinator with its workers. Those that it has given up carry on as zombies."""

    def __init__(self, runs: Runs, catalog: DoubtfulCatalog) -> None:
        self.runs = runs
        self.fenced = FencedRun(runs, runs.get("run"), new_epoch(catalog.real))
        self.now = 0.0
        self.names = count()
        self.gridders = [self.worker() for _ in range(2)]
        self.hosts = [self.worker() for _ in range(2)]
        self.facets: dict[FacetIncarnation, ResidentFacet] = {}
        self.outbox: set[int] = set()
        self.schedule: InvertSchedule | None = None
        self.committing = False
        self.activities: list[Activity] = [self.start()]

    def worker(self) -> Worker:
        name = str(next(self.names))
        return Worker(name, name, 4 * GIB)

    def work(self, seed: int, most_steps: int) -> None:
        order = random.Random(seed)
        for _ in range(order.randrange(most_steps)):
            self.step(order.randrange(10_000))

    def step(self, pick: int) -> None:
        self.now += 0.05
        if self.activities:
            activity = self.activities.pop(pick % len(self.activities))
            with suppress(StopIteration, DeposedError, RunEndedError):
                next(activity)
                self.activities.append(activity)
        if schedule := self.schedule:
            schedule.tick(self.now)
            schedule.place(assign_facets_to_workers(schedule.demand(self.now), (), self.hosts))
            for gridder in self.gridders:
                if choice := choose_run_and_unit(gridder, [schedule], len(self.gridders), self.now):
                    self.activities.append(self.grid(schedule.begin(choice[1], gridder, self.now)))
            while schedule.actions:
                self.perform(schedule.actions.popleft())

    def perform(self, action: object) -> None:
        match action:
            case LoadFacetOrder(incarnation):
                self.activities.append(self.load(incarnation))
            case SendOffersOrder(host):
                self.activities.append(self.collect(host))
            case SaveCheckpointOrder(incarnation):
                self.activities.append(self.save(incarnation))
            case FinishFacetOrder(incarnation):
                self.activities.append(self.finish(incarnation))
            case ReleaseAttemptOrder(attempt):
                self.outbox.discard(attempt.id)
            case FailRunOrder(reason):
                raise AssertionError(f"Outside faults failed the run: {reason}")

    def commit(self, step: Callable, *arguments: object):
        """Make a commit, as often as it takes for its outcome to be certain."""
        while True:
            with suppress(UnavailableError):
                return step(*arguments)
            self.committing = True
            yield
            self.committing = False

    def turn(self) -> Activity:
        while self.committing:
            yield

    def start(self) -> Activity:
        yield from self.commit(self.fenced.start)
        run = self.fenced.run
        self.job = Job(
            "job", run.id, run.observation, PLAN.layout, PLAN.slots, UNITS, 0, 0, Invert()
        )
        self.schedule = InvertSchedule(PLAN, run.checkpoints, 1.5, self.now)

    def grid(self, attempt: UnitAttempt) -> Activity:
        self.outbox.add(attempt.id)
        yield
        self.schedule.on_unit_gridded(
            attempt, UnitGriddedReport(PLAN.unit_image_bytes, 1, 1, 1, UnitCoreTime()), self.now
        )

    def collect(self, host: Worker) -> Activity:
        while self.schedule.backlog[host]:
            self.activities += [self.take(host, each) for each in self.schedule.take_offers(host)]
            yield

    def take(self, host: Worker, offer: UnitOffer) -> Activity:
        delivery = DeliveryReport(offer)
        for incarnation in offer.facets:
            if offer.gridding in self.outbox:
                self.apply(offer.unit, incarnation)
                delivery.applied.append(incarnation)
                yield
        if host in self.hosts:
            self.schedule.on_offer_delivered(host, delivery, self.now)

    def apply(self, unit: int, incarnation: FacetIncarnation) -> None:
        self.facets[incarnation].apply(unit, *gridded(unit, incarnation.facet))

    def load(self, incarnation: FacetIncarnation) -> Activity:
        yield from self.turn()
        named = self.fenced.run.checkpoints.get(incarnation.facet)
        yield
        restore = partial(ResidentFacet, WorkerFacet(self.runs.store, self.job, incarnation.facet))
        for copy in (*(named.copies if named else ()), None):
            with suppress(DamagedError):
                facet = restore(copy)
                break
            yield from self.turn()
            yield from self.commit(self.fenced.discard_copy, incarnation.facet, copy, FACETS)
        self.facets[incarnation], ledger = facet, facet.ledger.units.copy()
        yield
        self.schedule.on_facet_loaded(incarnation, ledger)

    def save(self, incarnation: FacetIncarnation) -> Activity:
        copies, ledger = self.facets[incarnation].snapshot().save()
        yield
        yield from self.turn()
        garbage = copies
        if checkpoint := self.schedule.checkpoint_to_commit(incarnation, copies, ledger):
            arguments = {incarnation.facet: checkpoint}, FACETS
            garbage = yield from self.commit(self.fenced.name_checkpoints, *arguments)
        yield
        self.fenced.delete(garbage)
        self.schedule.on_checkpoint_save_ended(incarnation, self.now)

    def finish(self, incarnation: FacetIncarnation) -> Activity:
        (tile,), tally = self.facets[incarnation].finish()
        yield
        self.schedule.on_facet_finished(incarnation, tile, tally)
        if self.schedule.done:
            observation, layout = self.fenced.run.observation, PLAN.layout
            tiles, tallies = zip(*map(self.schedule.tiles.get, range(FACETS)), strict=True)
            size = layout.facet_size
            image = StoredImage(layout.image, observation.pointing, size, "float32", tiles)
            manifest = self.fenced.write_manifest(Manifest(observation.accepted, tallies, image))
            yield
            yield from self.commit(complete_step, self.fenced, manifest, {})

    def lose(self, pick: int) -> None:
        workers = self.gridders if pick % 2 else self.hosts
        lost = workers.pop(pick // 2 % len(workers))
        workers.append(self.worker())
        if self.schedule:
            self.schedule.worker_lost(lost, self.now)
            self.schedule.failures.excuse_deaths(Part.UNIT)


class ExactlyOnce(RuleBasedStateMachine):
    def __init__(self) -> None:
        super().__init__()
        self.folder = Path(tempfile.mkdtemp())
        self.catalog = DoubtfulCatalog(f"sqlite:///{self.folder}/catalog.sqlite")
        self.store = open_store(str(self.folder / "store"))
        self.runs = Runs(self.catalog, self.store)
        observation = observe(self.catalog, self.store, RECIPE)
        self.seen = self.runs.submit(one_pass("run", observation, PLAN, checkpoint_seconds=0.1))
        self.epochs = [Epoch(self.runs, self.catalog)]
        self.damaged: set[str] = set()
        self.destroyed = False  # every copy of some checkpoint

    @initialize(seed=picks)
    def get_under_way(self, seed: int) -> None:
        self.epochs[-1].work(seed, 150)

    @rule(seed=picks)
    def work(self, seed: int) -> None:
        self.epochs[-1].work(seed, 60)

    @precondition(lambda self: len(self.epochs) > 1)
    @rule(which=picks, seed=picks)
    def deposed_coordinator_works(self, which: int, seed: int) -> None:
        before = self.runs.versioned("run")
        self.epochs[which % (len(self.epochs) - 1)].work(seed, 60)
        assert self.runs.versioned("run") == before

    @precondition(lambda self: len(self.epochs) < 4 and self.epochs[-1].now > 1)
    @rule()
    def change_leader(self) -> None:
        self.epochs.append(Epoch(self.runs, self.catalog))

    @rule(pick=picks)
    def lose_worker(self, pick: int) -> None:
        self.epochs[-1].lose(pick)
        self.epochs[-1].work(pick, 30)

    @precondition(lambda self: self.epochs[-1].schedule)
    @rule(pick=picks)
    def move_facets(self, pick: int) -> None:
        epoch = self.epochs[-1]
        if not epoch.schedule.facets.away:
            epoch.schedule.move_facets_off_workers(
                epoch.schedule.facets.on(epoch.hosts[pick % 2]), epoch.now
            )

    @precondition(lambda self: self.epochs[-1].facets)
    @rule(pick=picks)
    def deliver_again(self, pick: int) -> None:
        epoch = self.epochs[-1]
        incarnation = list(epoch.facets)[pick % len(epoch.facets)]
        for unit in np.flatnonzero(epoch.facets[incarnation].ledger.units).tolist():
            epoch.apply(unit, incarnation)

    @rule(fate=st.sampled_from(["landed", "delayed"]))
    def lose_an_answer(self, fate: str) -> None:
        self.catalog.doubts.append(fate)

    @precondition(lambda self: self.catalog.delayed)
    @rule()
    def land_a_delayed_commit(self) -> None:
        self.catalog.delayed.pop(0)()

    @precondition(lambda self: self.seen.checkpoints)
    @rule(pick=picks)
    def damage_a_checkpoint(self, pick: int) -> None:
        named = list(self.seen.checkpoints.values())
        copies = [ref.key for ref in named[pick % len(named)].copies]
        key = copies[pick // len(named) % len(copies)]
        self.destroyed |= bool(self.damaged) and self.damaged | {key} >= set(copies)
        self.damaged.add(key)
        (self.folder / "store" / key).write_bytes(b"rot")

    @precondition(lambda self: self.seen.state == "running" and self.seen.progress > 0.6)
    @rule()
    def cancel(self) -> None:
        Runs(self.catalog.real, self.store).cancel("run")

    @invariant()
    def progress_is_durable_and_never_falls(self) -> None:
        before, run = self.seen, self.runs.get("run")
        self.seen = run
        assert run.progress >= before.progress
        assert (run.progress == 1) == (run.state == "complete")
        if before.finished:
            assert run == before
        durable = 0.0
        for facet, checkpoint in run.checkpoints.items():
            if sound := [ref for ref in checkpoint.copies if ref.key not in self.damaged]:
                ledger, pixels = read_checkpoint(self.store, sound[-1])
                units = tuple(np.flatnonzero(ledger.units).tolist())
                assert_close(pixels, summed(facet, units).current_pixels())
                assert ledger.tally == sum((gridded(unit, facet)[0] for unit in units), Tally())
                durable += len(units) / UNITS / FACETS
        if not (self.destroyed or run.finished):
            assert run.progress <= durable + 1e-12
        if not run.finished:
            named = sum(each.units for each in run.checkpoints.values()) / UNITS / FACETS
            assert abs(run.progress - run.lost_progress - min(named, NEARLY_COMPLETE)) < 1e-12
        assert all(any(key in warning for key in self.damaged) for warning in run.warnings)

    def teardown(self) -> None:
        try:
            self.completes_once_faults_stop()
        finally:
            shutil.rmtree(self.folder)

    def completes_once_faults_stop(self) -> None:
        for _ in range(5000):
            if self.runs.get("run").finished:
                break
            self.epochs[-1].step(0)
        self.catalog.doubts.clear()
        self.progress_is_durable_and_never_falls()
        self.runs.sweep("run")
        assert not [key for key in self.store.keys("runs/") if "checkpoints" in key]
        if self.seen.state != "cancelled":
            assert self.runs.verify(self.seen) == []
            manifest = self.runs.manifest(self.seen)
            weight = float(manifest.counted[0].gridded_weight)
            for facet, tile in enumerate(manifest.image.tiles):
                expected = summed(facet, tuple(range(UNITS))).finish(weight)
                assert_close(np.frombuffer(self.store.get(tile.key), "<f4"), expected.ravel())


TestExactlyOnce = ExactlyOnce.TestCase
TestExactlyOnce.settings = settings(
    max_examples=40, stateful_step_count=50, deadline=None, suppress_health_check=list(HealthCheck)
)
