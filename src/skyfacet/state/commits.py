"""The commit protocol: every change that a coordinator makes to a run.

1. A worker writes an object under a key that no one else uses. It counts for nothing yet.
2. The coordinator names it in the catalog, in one compare-and-swap that expects both the
   version of `leader` that it was started with and the version of the run that it just read.
   So a deposed coordinator commits nothing, and nothing follows a cancellation.
3. Only when that commit is certain may the object that it replaced be deleted.

A commit that raises `UnavailableError` may have happened, or may yet. The caller repeats the
same call until it returns. Each call is idempotent, and returns only after moving the run's
version on, which no earlier attempt can then match.

A run's steps are passes of their own. One commit names a step's manifest and forgets its
checkpoints, which begins the next step. No commit of an earlier step can follow that one.
"""

import math
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace

from skyfacet.catalog import ABSENT, MAX_KEYS, Catalog
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.state.records import (
    Checkpoint,
    Live,
    Manifest,
    Receipt,
    Run,
    Standing,
    decode,
    encode,
)
from skyfacet.state.runs import ACTIVE, Runs, changes, ended, miscounts, receipt_key
from skyfacet.state.sequels import revised
from skyfacet.store import Ref, read

MAX_RECEIPTS = MAX_KEYS - 2
"""In one commit, which also expects `leader` and the run."""

NEARLY_COMPLETE = 0.999
MAX_WARNINGS = 100


class DeposedError(Exception):
    """Another coordinator leads now."""


class RunEndedError(Exception):
    """The run is complete, failed or cancelled, and takes no more commits."""


class StepEndedError(Exception):
    """The run has gone on to a later step."""


def check_fence(catalog: Catalog, fence: int) -> None:
    leader = catalog.get("leader")
    if leader is None or leader.version != fence:
        raise DeposedError


def publish_standing(catalog: Catalog, fence: int, standing: Standing) -> None:
    catalog.commit({"leader": fence}, {"standing": encode(standing)})


class FencedRun:
    """One coordinator's right to change one run during one step. Make one commit at a time."""

    def __init__(self, runs: Runs, run: Run, fence: int) -> None:
        self.run = run
        """The record as of the last commit that is certain."""
        self._runs = runs
        self._fence = fence
        self._step = run.steps_done

    def start(self) -> bool:
        """Take the run over. From here on, `run` holds all that earlier epochs committed.

        A paused run is not started, and one that starts is no longer said to wait. So a run that
        is shown as paused and at rest does nothing more until it is resumed.
        """

        def change(run: Run) -> Run:
            started = replace(run, state="running", started=run.started or time.time())
            return run if run.paused else started

        live = self._runs.live(self.run.id)
        self._commit(change, ends_wait=bool(live and not live.placement))
        return not self.run.paused

    def name_checkpoint(self, facet: int, checkpoint: Checkpoint, facet_count: int) -> list[Ref]:
        """Make this the facet's checkpoint, if it is worth more than the one that it has.

        Returns the objects that are not named now and never will be, for `delete`.
        """

        def change(run: Run) -> Run:
            named = run.checkpoints.get(facet)
            if named and (checkpoint.done, checkpoint.units) <= (named.done, named.units):
                return run
            return _naming(run, run.checkpoints | {facet: checkpoint}, facet_count)

        rivals = {checkpoint, self.run.checkpoints.get(facet, checkpoint)}
        self._commit(change)
        named = self.run.checkpoints[facet].copies
        return [ref for each in rivals for ref in each.copies if ref not in named]

    def delete(self, superseded: Iterable[Ref]) -> None:
        for ref in superseded:
            self._runs.store.delete(ref.key)

    def discard_copy(self, facet: int, damaged: Ref, facet_count: int) -> None:
        """Stop naming a copy of a checkpoint that cannot be read, and tell the user."""

        def change(run: Run) -> Run:
            checkpoints = dict(run.checkpoints)
            named = checkpoints.pop(facet, None)
            if named is None or damaged not in named.copies:
                return run
            if others := tuple(ref for ref in named.copies if ref != damaged):
                checkpoints[facet] = replace(named, copies=others)
            remedy = "its other copy is used" if others else "its work is redone"
            warning = f"The store has damaged the checkpoint {damaged.key}, so {remedy}."
            warnings = (*run.warnings, warning)[-MAX_WARNINGS:]
            return _naming(replace(run, warnings=warnings), checkpoints, facet_count)

        self._commit(change)

    def name_receipts(self, receipts: Mapping[int, Receipt], share: float) -> None:
        """Make these units' chunks readable. `share` of the pass then has receipts.

        A unit keeps its first receipt, so a chunk never changes once it could be read.
        """
        new = {receipt_key(self.run.id, unit): encode(each) for unit, each in receipts.items()}
        self._commit(lambda run: _advanced(run, run.worth(share)), new)

    def write_manifest(self, manifest: Manifest) -> Ref:
        """Store the proof that the step is done, if it is proof, and read it back."""
        if problems := miscounts(self.run.step.kind, manifest):
            raise ConflictError(problems[0])
        ref = self._runs.write_document(self.run.id, "manifest", encode(manifest))
        read(self._runs.store, ref)
        return ref

    def complete(self, manifest: Ref, statistics: dict[str, float]) -> list[Ref]:
        """End the step, and with the last one the run. Returns objects for `delete`."""
        statistics = _finite(statistics)
        counted = decode(Manifest, read(self._runs.store, manifest)).counted[0]
        spent = [ref for each in self.run.checkpoints.values() for ref in each.copies]

        def change(run: Run) -> Run:
            steps = list(run.steps)
            steps[self._step] = replace(run.step, manifest=manifest, statistics=statistics)
            run = revised(replace(run, lost_progress=0.0, steps=tuple(steps)))
            if run.steps_done < len(run.steps):
                return replace(_advanced(run, run.worth(0)), checkpoints={})
            run = ended(run, "complete")
            return replace(run, progress=1.0, statistics=statistics, off_grid=counted.off_grid)

        before = self.run
        self._commit(change)
        with suppress(UnavailableError, DamagedError):  # the sweep will find them
            spent += self._runs.expired_tiles(before, self.run)
        return spent if self.run.state in ACTIVE else []  # else the sweep takes them

    def warn(self, warning: str) -> None:
        """Add a sentence to the run's warnings, unless it is there already."""

        def change(run: Run) -> Run:
            warnings = tuple(dict.fromkeys((*run.warnings, warning)))
            return replace(run, warnings=warnings[-MAX_WARNINGS:])

        self._commit(change)

    def fail(self, reason: str) -> None:
        self._commit(lambda run: replace(ended(run, "failed"), error=reason))

    def publish(self, live: Live) -> None:
        """Say how the pass is going, unless it has ended. May overlap the other commits."""
        catalog, queued, tried = self._runs.catalog, f"queue/{self.run.id}", None
        while (entry := catalog.get(queued)) and entry != tried:  # its owner may amend the ticket
            expect, tried = {"leader": self._fence, queued: entry.version}, entry
            if catalog.commit(expect, {f"live/{self.run.id}": encode(live)}) is not None:
                return

    def _commit(
        self,
        change: Callable[[Run], Run],
        new: Mapping[str, bytes] | None = None,
        ends_wait: bool = False,
    ) -> None:
        """Apply `change` to the record, and create those keys of `new` that do not exist."""
        catalog, new = self._runs.catalog, dict(new or {})
        while True:
            try:
                run, version = self._runs.versioned(self.run.id)
            except NotFoundError:  # it was cancelled, and then deleted
                raise RunEndedError from None
            if run.state not in ACTIVE:
                raise RunEndedError
            if run.steps_done != self._step:
                raise StepEndedError
            run = change(run)
            put, delete = changes(run)
            delete += [f"live/{run.id}"] if ends_wait and not run.paused else []
            expect = {"leader": self._fence, f"runs/{run.id}": version} | dict.fromkeys(new, ABSENT)
            if catalog.commit(expect, put | new, delete) is not None:
                self.run = run
                return
            check_fence(catalog, self._fence)
            new = {key: value for key, value in new.items() if catalog.get(key) is None}


def _finite(statistics: dict[str, float]) -> dict[str, float]:
    """Replace infinities, which JSON lacks, by the largest numbers, which compare alike."""
    for name, value in statistics.items():
        if math.isnan(value):
            raise BadInputError(
                f"The statistic {name} is not a number: check the data, the model and the options "
                "for extreme values."
            )
    largest = sys.float_info.max
    return {name: max(-largest, min(value, largest)) for name, value in statistics.items()}


def _naming(run: Run, checkpoints: dict[int, Checkpoint], facet_count: int) -> Run:
    share = run.worth(sum(each.done for each in checkpoints.values()) / facet_count)
    lost = max(run.progress - share, 0.0)
    return _advanced(replace(run, checkpoints=checkpoints, lost_progress=lost), share)


def _advanced(run: Run, share: float) -> Run:
    return replace(run, progress=max(run.progress, min(share, NEARLY_COMPLETE)))
