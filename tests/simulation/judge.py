"""The judge sees every write as it takes effect, and so checks the promises at every moment.

It reads only what is synced, which is what a power cut would leave. Users check the answers.

- Everything that a record names must be synced, and must not be deleted while it is named.
- Progress may never exceed what the synced ledgers and receipts hold.
- Only the present coordinator may change a run, and it must resume from its predecessor's
  checkpoints.
- Each owner's totals, as a quota sees them, must equal a count of the records.
- Once the faults stop, every run must end, and what was deleted must be collected.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import fields, is_dataclass

import numpy as np

from skyfacet.errors import DamagedError
from skyfacet.operations import shards_of
from skyfacet.reporting.views import run_status
from skyfacet.state.chunks.objects import folder
from skyfacet.state.cubes.planes import tiles_of_plane
from skyfacet.state.index import HEAD
from skyfacet.state.index.keeping import first_difference
from skyfacet.state.observations import Observations
from skyfacet.state.predictions import read_index
from skyfacet.state.records import BATCH, Run
from skyfacet.state.runs import Runs
from skyfacet.state.runs.checkpoints import read_checkpoint
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.store import Ref, read
from tests.simulation.cluster import Cluster
from tests.simulation.runtime.backends import Write
from tests.simulation.runtime.world import Process
from tests.support.index import recount

ROUNDING = 1e-9
COUNTED = "index/", "runs/", "kept/", "observations/", "models/", "claims/", "uploads/"


class ViolationError(Exception):
    """A promise was broken. 0 stands for the promise that all work ends."""

    def __init__(self, promise: int, evidence: str) -> None:
        super().__init__(f"Promise {promise} is broken. {evidence}")


def require(holds: object, promise: int, evidence: str) -> None:
    if not holds:
        raise ViolationError(promise, evidence)


class Judge:
    def __init__(self, cluster: Cluster, counts: Counter[str]) -> None:
        self.runs = Runs(cluster.catalog.contents, cluster.store.synced)
        self.latest: dict[str, Run] = {}
        """The record of each run that has not been deleted."""
        self._lost_scratch = set[str]()  # the runs that have found that, or dropped batches
        self._saved: dict[str, float] = {}  # the progress that each run's objects have justified
        self._named: dict[str, dict[Ref, int]] = {}  # by run: objects, with the promise at stake
        self._ledgers: dict[Ref, float] = {}  # the share of the pass in each checkpoint
        self._savers: dict[str, Process] = {}  # by run: who named a checkpoint of this step first
        self._undeleted: set[str] = set()  # objects that have been put, and never deleted
        self._due: set[str] = set()  # those that were there when their owner was deleted
        self._cluster, self._counts = cluster, counts
        self._usage = StorageUsage(cluster.catalog.contents, cluster.store.synced, 0)
        cluster.catalog.on_effect.append(self._after_commit)
        cluster.store.on_effect.append(self._after_store_write)

    @property
    def runs_in_flight(self) -> bool:
        return any(run.state == "running" for run in self.latest.values())

    def require_durable(self, ref: Ref, promise: int) -> None:
        try:
            read(self.runs.store, ref)
        except DamagedError:
            raise ViolationError(promise, f"{ref.key} is named, but is not durable.") from None

    def require_stored(self, data: bytes) -> None:
        """Check a chunk that has just been acknowledged."""
        stored = self.runs.store.objects.items()
        found = any(data in each for key, each in stored if key.startswith("observations/"))
        require(found, 4, "A chunk was acknowledged before it was durable.")

    def require_saved(self, id: str, progress: float) -> None:
        saved = self._saved[id]
        require(progress <= saved + ROUNDING, 5, f"Run {id} shows {progress}, with {saved} saved.")

    def has_lost_scratch(self, id: str) -> bool:
        return id in self._lost_scratch

    def require_space_freed(self) -> None:
        """Check that deleted things have lost their objects, once the trash has been emptied.

        A power cut may undo a delete, and a late write may follow the sweep. Both are excused.
        """
        left = self._due & self._undeleted & self._cluster.store.contents.objects.keys()
        require(not left, 0, f"These objects were never collected: {sorted(left)}.")

    def _after_store_write(self, write: Write) -> None:
        (self._undeleted.add if write.verb == "put" else self._undeleted.discard)(write.key)
        self._due.discard(write.key)
        for id, named in self._named.items() if write.verb == "delete" else ():
            for ref, promise in named.items():
                require(ref.key != write.key, promise, f"{ref.key} was deleted, but {id} needs it.")
        if write.verb == "delete":
            self._require_not_accepted(write.key)

    def _require_not_accepted(self, deleted: str) -> None:
        """An accepted chunk must not be deleted, even if a repeated request would put it back."""
        observations = Observations(self._cluster.catalog.contents, self._cluster.store.contents)
        for each in observations.all():
            if deleted.startswith(folder(each.id)):
                chunks = (chunk for page in observations.stored_chunks(each.name) for chunk in page)
                named = {ref.key for ref in _refs_in(each)}
                needed = deleted in named or any(chunk.key == deleted for chunk in chunks)
                require(not needed, 4, f"{deleted} was deleted, but {each.name} needs it.")

    def _after_commit(self, write: Write) -> None:
        for key in write.delete:
            if key.startswith("runs/"):
                id = key.removeprefix("runs/")
                require(self.latest.pop(id).finished, 4, f"Run {id} was deleted before it ended.")
                del self._named[id]
        for key in write.put:
            if key.startswith("runs/"):
                run = self.runs.get(key.removeprefix("runs/"))
                self._check_coordinator(run, write.sender)
                self._check(run)
            elif key.startswith("trash/"):
                self._due.update(self.runs.store.keys(key.removeprefix("trash/")))
        if any(key.startswith(COUNTED) for key in (*write.put, *write.delete)):
            self._check_index(is_indexing=HEAD in write.put)

    def _check_index(self, is_indexing: bool) -> None:
        usage, due = self._usage.count(), recount(self.runs)
        require(usage == due, 4, f"The quotas count {usage}, but the records hold {due}.")
        if is_indexing:
            difference = first_difference(self.runs)
            require(not difference, 4, f"The index is wrong: {difference}.")
            self._counts["commits to the index"] += 1

    def _check_coordinator(self, run: Run, sender: Process) -> None:
        """Only the leader may change a run, and it must build on its predecessor's checkpoints."""
        if sender not in self._cluster.fences:
            return
        leader = self._cluster.catalog.contents.get("leader")
        leads = leader and leader.version == self._cluster.fences[sender]
        require(leads, 2, f"A deposed coordinator changed run {run.id}.")
        step = self.latest[run.id].steps_done
        # A pass is over once its result is held, though its step may be ended by a later leader.
        if run.held or run.steps_done > step:
            if self._savers.pop(run.id, sender) is not sender:
                restored = (run.held or run_status(run).steps[step]).statistics["facets_restored"]
                require(
                    restored, 2, f"Run {run.id} had checkpoints, but started again from nothing."
                )
                self._counts["steps resumed by another coordinator"] += 1
        elif run.checkpoints:
            self._savers.setdefault(run.id, sender)

    def _check(self, run: Run) -> None:
        id, before = run.id, self.latest.get(run.id)
        self.latest[id] = run
        self._lost_scratch |= {id} if run.lacks_scratch or run.drops_batches else set()
        if before:
            require(not before.finished, 2, f"Run {id} changed after it had ended.")
            require(run.progress >= before.progress, 5, f"The progress of run {id} fell.")
            self._require_sound_copies_kept(before, run)
            self._counts["steps completed"] += run.steps_done - before.steps_done
            for step in run.steps[before.steps_done : run.steps_done]:
                for name in (
                    "facets_adopted",
                    "units_adopted",
                    "units_from_logs",
                    "cache_read_bytes",
                    "store_read_bytes",
                ):
                    self._counts[name.replace("_", " ")] += int(step.statistics.get(name, 0))
        require((run.progress == 1) == (run.state == "complete"), 5, f"Run {id} shows 1 wrongly.")
        named, known = dict(self._objects_of(run)), self._named.get(id, {})
        for ref in [ref for ref in named if ref not in known]:
            self.require_durable(ref, named[ref])
        self._named[id] = named
        if run.finished:
            self._counts[f"runs {run.state}"] += 1
            self._saved[id] = 1.0 if run.state == "complete" else self._saved[id]
        else:
            saved = run.overall_progress(self._share_saved(run))
            require(run.saved_progress <= saved + ROUNDING, 5, f"Run {id} counts lost work.")
            self._saved[id] = max(saved, self._saved[id]) if id in self._lost_scratch else saved
        self.require_saved(id, run.progress)

    def _require_sound_copies_kept(self, before: Run, run: Run) -> None:
        """Within a step, a sound copy of a checkpoint gives way only to a later checkpoint."""
        if run.finished or run.steps_done > before.steps_done or before.drops_batches:
            return
        for facet, old in before.checkpoints.items():
            new = run.checkpoints.get(facet)
            if new is None or set(new.copies) < set(old.copies):
                for ref in set(old.copies) - set(new.copies if new else ()):
                    with suppress(DamagedError):
                        read(self.runs.store, ref)
                        raise ViolationError(5, f"{ref.key} is sound, but was discarded.")

    def _objects_of(self, run: Run) -> Iterator[tuple[Ref, int]]:
        """List what the run needs, each with the promise that its loss would break."""
        if not run.finished:
            yield from ((ref, 4) for ref in (run.workflow, *_refs_in(run.steps)))
        yield from ((ref, 5) for ref in _refs_in(run.checkpoints))
        for _, receipt in self.runs.receipts(run):
            if index := receipt.index:
                self.require_durable(index, 3)
                store, is_plane = self.runs.store, "planes" in run.step.makes
                named = tiles_of_plane(store, index) if is_plane else read_index(store, index).refs
                yield from ((ref, 3) for ref in (index, *named))
        for step in run.steps[: run.steps_done]:
            self.require_durable(step.manifest, 2)
            find = self.runs._manifest if step.kind == BATCH else self.runs.manifest  # no product
            manifest = find(run, step.name)
            yield from ((ref, 2) for ref in (step.manifest, *_refs_in(manifest)))

    def _share_saved(self, run: Run) -> float:
        """Work out the share of the present pass from the ledgers and receipts themselves."""
        receipts = [
            unit
            for unit, receipt in self.runs.receipts(run)
            if receipt.index or "planes" not in run.step.makes
        ]
        if not (receipts or run.checkpoints):
            return 0.0
        plan = self.runs.plan(run)
        shares, shards = plan.costs / plan.costs.sum(), shards_of(run.step, plan, self.runs.store)
        copies = [checkpoint.copies[0] for checkpoint in run.checkpoints.values()]
        for shard, copy in zip(run.checkpoints, copies, strict=True):
            if copy not in self._ledgers:  # a sub-band's share is of the units that can reach it
                due = shares * shards.reach(plan)[:, shard // shards.facets]
                has = read_checkpoint(self.runs.store, copy)[0].units
                self._ledgers[copy] = due[has].sum() / (due.sum() or 1)
        in_facets = sum(self._ledgers[copy] for copy in copies) / max(shards.summing, 1)
        return float(in_facets + shares[np.array(receipts, int)].sum())


def _refs_in(value: object) -> Iterator[Ref]:
    if isinstance(value, Ref):
        yield value
    elif isinstance(value, dict) and "checksum" in value:  # in an operation's description
        yield Ref(**value)
    elif is_dataclass(value):
        for field in fields(value):
            yield from _refs_in(getattr(value, field.name))
    elif isinstance(value, tuple | list | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _refs_in(each)
