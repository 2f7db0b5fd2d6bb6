"""Reading a run's record from the catalog, with the earlier steps that are kept apart from it."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import replace
from functools import lru_cache, partial

from skyfacet.catalog import Catalog, Entry
from skyfacet.errors import (
    ConflictError,
    NotFoundError,
    UnreadableError,
)
from skyfacet.state.changes import marking
from skyfacet.state.records import (
    EARLIER,
    Agenda,
    Run,
    RunState,
    Step,
)
from skyfacet.state.runs.keys import (
    step_key,
)
from skyfacet.upgrades import migration
from skyfacet.upgrades.rejections import decode_run, decode_step

ACTIVE: tuple[RunState, ...] = ("queued", "running")
"""The states of a run that has not ended. In any other, its record and receipts never change
again."""

_CACHED_RUNS = 400


def no_result(run: Run) -> ConflictError:
    state = "paused" if run.paused else run.state
    return ConflictError(f"Run {run.id} has no result: its state is {state}.")


def require_run_entry(id: str, entry: Entry | None) -> Entry:
    if entry is None:
        raise NotFoundError(f"There is no run {id}: `skyfacet runs` lists them.")
    return entry


class _StepsGoneError(NotFoundError, UnreadableError):
    """The run was deleted just after its record had been read."""


def _decode_steps(entries: Mapping[str, Entry], id: str, numbers: range) -> tuple[Step, ...]:
    keys = [step_key(id, number) for number in numbers]
    if not all(key in entries for key in keys):
        raise _StepsGoneError(f"There is no run {id}: `skyfacet runs` lists them.")
    return tuple(decode_step(entries[key].value) for key in keys)


def _with_abandoned_renamed(agenda: Agenda) -> Agenda:
    """Give each abandoned step a name that it keeps, however often the run begins again."""
    if not agenda.abandoned.steps:
        return agenda
    steps, times = [], Counter[str]()
    for number, step in enumerate(agenda.abandoned.steps):
        times[step.name] += 1
        prefix = EARLIER if times[step.name] == 1 else f"{EARLIER}{times[step.name]}-"
        if number not in agenda.abandoned.lost:
            steps.append(replace(step, name=prefix + step.name))
    return replace(agenda, abandoned=replace(agenda.abandoned, steps=tuple(steps)))


class RunRecords:
    """A reader of single runs' records."""

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = marking(catalog)
        self._earlier_steps = lru_cache(_CACHED_RUNS)(self._read_earlier_steps)

    def get(self, id: str) -> Run:
        return self.versioned(id)[0]

    def complete(self, id: str) -> Run:
        """Return a run whose results another run wants to use, or raise if it is not complete."""
        run = self.get(id)
        if run.state != "complete":
            raise no_result(run)
        return run

    def versioned(self, id: str) -> tuple[Run, int]:
        entry = require_run_entry(id, self.catalog.get(f"runs/{id}"))
        return self.decode(entry.value), entry.version

    def decode(self, record: bytes, steps: Mapping[str, Entry] | None = None) -> Run:
        """Decode a run's record, and add its earlier steps from the catalog or from `steps`."""
        run = migration.upgraded(decode_run(record))
        agenda, count = run.agenda, run.agenda.abandoned.count
        if numbers := range(agenda.step_number - bool(run.step.manifest)):
            read = self._earlier_steps if steps is None else partial(_decode_steps, steps)
            found = read(run.id, numbers)
            kept = () if run.is_made_in_parts else found[:count]
            abandoned = replace(agenda.abandoned, steps=kept)
            agenda = replace(agenda, steps=(*found[count:], run.step), abandoned=abandoned)
        return replace(run, agenda=_with_abandoned_renamed(migration.with_sample_named(agenda)))

    def _read_earlier_steps(self, id: str, numbers: range) -> tuple[Step, ...]:
        """Read a run's finished steps from the catalog.

        They can be cached, because they never change and an id is never used again.
        """
        return _decode_steps(self.catalog.scan(f"steps/{id}/"), id, numbers)
