"""Bugs against each promise, to show that the checks can fail. Each is given the store's class."""

import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numpy as np

from skyfacet import store as store_contract
from skyfacet.coordinator import loop
from skyfacet.errors import UnavailableError
from skyfacet.reporting import views
from skyfacet.runtime import FencedWorker
from skyfacet.scheduler.invert import InvertSchedule
from skyfacet.state import predictions
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.observations.accepting import Accepting
from skyfacet.state.runs import Runs
from skyfacet.state.runs.checkpoints import Ledger
from skyfacet.state.runs.commits import DeposedError, FencedRun
from skyfacet.store import Bytes
from skyfacet.workers.resident import ResidentFacet

LATE_SECONDS = 4.0


def no_ledger_check(_: Any) -> None:
    """A restored facet is given every unit again and adds it, though its counts stay right."""
    loaded, apply = InvertSchedule.on_facet_loaded, ResidentFacet.apply

    def forgetful(self: InvertSchedule, incarnation: Any, ledger: Any) -> None:
        self.counts["facets_restored"] += bool(ledger.any())
        loaded(self, incarnation, np.zeros_like(ledger))

    def unchecked(self: ResidentFacet, unit: int, tally: Any, *rest: Any) -> None:
        repeated, self.ledger.units[unit] = unit in self.ledger, False
        apply(self, unit, type(tally)() if repeated else tally, *rest)

    InvertSchedule.on_facet_loaded, ResidentFacet.apply = forgetful, unchecked


def publish_before_durable(store: Any) -> None:
    """Tiles are written late, and the coordinator does not look for them."""
    _write_behind(store, "/tiles/")
    confirm = IdentifiedStore.confirm
    IdentifiedStore.confirm = lambda self, keys: confirm(
        self, [key for key in keys if "/tiles/" not in key]
    )


def acknowledge_before_durable(store: Any) -> None:
    _write_behind(store, "/chunks/")


def non_atomic_chunk(store: Any) -> None:
    """A predicted chunk is filled in place, and neither its writer nor readers check it."""
    put = store.put

    def in_halves(self: Any, key: str, *parts: Bytes) -> None:
        data = b"".join(parts)
        if "/predicted/" in key:
            _put_late(put, self, key, data)
            half = len(data.rstrip(b"\0")) // 2  # a small object is mostly padding
            data = data[:half].ljust(len(data), b"\0")
        put(self, key, data)

    store.put = in_halves
    skip_reading_back(lambda key: "/predicted/" in key)
    predictions.read = lambda source, ref, start=0: source.get(ref.key, ref.size, start)


def progress_from_memory(_: Any) -> None:
    """Progress is what has been streamed, which only a crash or a look in the store exposes."""
    status = views.run_status

    def hopeful(run: Any, live: Any = None, place: int | None = None) -> Any:
        progress = max(run.progress, min(live.streamed, 0.999) if live else 0)
        return status(replace(run, progress=progress), live, place)

    views.run_status = hopeful


def delete_before_commit(_: Any) -> None:
    """A facet's old checkpoint is deleted before the new one is named."""
    name_checkpoints = FencedRun.name_checkpoints

    def hasty(self: FencedRun, saved: Any, *rest: Any) -> Any:
        for facet, checkpoint in saved.items():
            if (old := self.run.checkpoints.get(facet)) and old != checkpoint:
                self.delete(old.copies)
        return name_checkpoints(self, saved, *rest)

    FencedRun.name_checkpoints = hasty


def no_fence(_: Any) -> None:
    """A coordinator commits as whoever leads now, even when it has been deposed.

    Its other checks of the fence go too, or they would end it before it could commit anything.
    """
    commit, call = FencedRun._commit, FencedWorker.call

    def unfenced(self: FencedRun, *arguments: Any, **keywords: Any) -> None:
        while True:  # since it may be deposed between reading the fence and committing
            self._fence = self._runs.catalog.get("leader").version
            with suppress(DeposedError):
                return commit(self, *arguments, **keywords)

    FencedRun._commit, loop.check_fence = unfenced, lambda *_: None
    FencedWorker.call = lambda self, _, *rest, **keywords: call(self, None, *rest, **keywords)


def delete_repeated_chunk(_: Any) -> None:
    """A request whose commit fails deletes its object, though its first attempt has named it."""
    Accepting._delete_unless_named = lambda self, written: self._store.delete(written.key)


def sweep_without_manifest(_: Any) -> None:
    """A manifest that the store fails to return is taken to name nothing."""
    artifacts = Runs._artifacts

    def forgiving(self: Runs, run: Any, step: Any, *rest: Any, **keywords: Any) -> Any:
        with suppress(() if "visibilities" in step.makes else UnavailableError):
            yield from artifacts(self, run, step, *rest, **keywords)

    Runs._artifacts = forgiving


def share_ledger(_: Any) -> None:
    """A snapshot shares its facet's ledger, which gains units while the checkpoint is written."""
    Ledger.copy = lambda self: self


def skip_reading_back(is_chosen: Callable[[str], bool]) -> None:
    """Let `write` believe the store about the objects whose keys are chosen."""
    damage_to = store_contract.certain_damage_to
    store_contract.certain_damage_to = lambda source, ref, *rest: (
        "" if is_chosen(ref.key) else damage_to(source, ref, *rest)
    )


def _put_late(put: Any, store: Any, key: str, data: Bytes) -> None:
    """Put an object after a delay. A failure is ignored, so that only a judge can catch the bug."""

    def attempt() -> None:
        with suppress(UnavailableError):
            put(store, key, data)

    threading.Timer(LATE_SECONDS, attempt).start()


def _write_behind(store: Any, part_of_key: str) -> None:
    """Such objects wait in the writer's memory, where only the writer can read them."""
    put, get, cache = store.put, store.get, {}

    def put_later(self: Any, key: str, *parts: Bytes) -> None:
        if part_of_key not in key:
            return put(self, key, *parts)
        cache[key] = memoryview(b"".join(parts))
        return _put_late(put, self, key, cache[key])

    def get_cached(self: Any, key: str, length: int | None = None, start: int = 0) -> memoryview:
        return cache[key][start:][:length] if key in cache else get(self, key, length, start)

    store.put, store.get = put_later, get_cached


BUGS = {
    bug.__name__.replace("_", "-"): bug
    for bug in (
        no_ledger_check,
        publish_before_durable,
        non_atomic_chunk,
        acknowledge_before_durable,
        progress_from_memory,
        delete_before_commit,
        no_fence,
        delete_repeated_chunk,
        sweep_without_manifest,
        share_ledger,
    )
}
