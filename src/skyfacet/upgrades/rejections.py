"""Decoding the steps of formats 2 to 5, which did not state their `Rejection`.

They had its settings among those of their operation, and a flag for each rule that was not yet in
use. A flag that a record lacks is true, since the record is older than that change of rule.
"""

from dataclasses import dataclass, replace

from skyfacet.data.rejection import OutlierRule, Rejection
from skyfacet.state.records import Run, Step, decode


@dataclass(frozen=True)
class _StepFlags:
    by_parts: bool = True
    by_sizes: bool = True
    by_cut: bool = True


@dataclass(frozen=True)
class _AgendaFlags:
    steps: tuple[_StepFlags, ...]


@dataclass(frozen=True)
class _RunFlags:
    agenda: _AgendaFlags


def decode_step(record: bytes) -> Step:
    step = decode(Step, record)
    return _stated(step, decode(_StepFlags, record)) if _is_unstated(step) else step


def decode_run(record: bytes) -> Run:
    run = decode(Run, record)
    if not any(map(_is_unstated, run.agenda.steps)):
        return run
    steps = map(_stated, run.agenda.steps, decode(_RunFlags, record).agenda.steps)
    return replace(run, agenda=replace(run.agenda, steps=tuple(steps)))


def _is_unstated(step: Step) -> bool:
    return bool(step.operation.get("outliers")) and not step.rejection


def _stated(step: Step, flags: _StepFlags) -> Step:
    if not _is_unstated(step):
        return step
    settings, changes_lacked = step.operation, flags.by_parts + flags.by_sizes + flags.by_cut
    rejection = Rejection(
        threshold=settings["outliers"],
        min_uv=settings.get("min_uv", 0.0),
        levels_hold=settings.get("levels_hold", False),
        rule=OutlierRule(OutlierRule.SHARES - changes_lacked),
    )
    return replace(step, rejection=rejection)
