"""How what formats 2 and 3 stored is read as format 4.

Nothing that has finished is rewritten, so an upgrade cannot harm it, takes no time, and works as
well on a backup that is restored later. Each function here takes a value as it was stored, in any
of these formats, and returns it as this version would have stored it.

The one thing that an upgrade rewrites is a run that `must_begin_again`: see `service.replanning`.
"""

from collections.abc import Sequence
from dataclasses import replace

from skyfacet.state.records import THIN_DIRTY, Agenda, Forecast, Step


def with_sample_named(agenda: Agenda) -> Agenda:
    """Rename the dirty image of a sample, which format 2 called that of the data."""
    every: list[Step | Forecast] = [*agenda.abandoned.steps, *agenda.steps, *agenda.forecast]
    if not any(each.thin and each.name == "dirty" for each in every):
        return agenda
    if agenda.abandoned.count:  # so its present steps are of a later format
        steps = _steps_with_sample_named(agenda.abandoned.steps)
        return replace(agenda, abandoned=replace(agenda.abandoned, steps=steps))
    return replace(
        agenda,
        steps=_steps_with_sample_named(agenda.steps),
        forecast=tuple(each._replace(name=_sample(each.name)) for each in agenda.forecast),
        discarded=tuple(map(_sample, agenda.discarded)),
        expired=tuple(map(_sample, agenda.expired)),
        aliases={alias: _sample(name) for alias, name in agenda.aliases.items()},
    )


def _steps_with_sample_named(steps: Sequence[Step]) -> tuple[Step, ...]:
    return tuple(
        replace(
            step,
            name=_sample(step.name) if step.thin else step.name,
            inputs={role: _sample(name) for role, name in step.inputs.items()},
        )
        for step in steps
    )


def _sample(name: str) -> str:
    return THIN_DIRTY if name == "dirty" else name
