"""Sharing the gridders between the runs that are active."""

from collections import Counter
from collections.abc import Collection

from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.schedule import Schedule

DEPTH = 2
"""The number of units that a gridder is given at once: one computes while the other reads."""

LONG_UNIT = 60.0  # seconds, beside which that reading gains nothing


def choose_run_and_unit(
    gridder: Worker,
    schedules: Collection[Schedule],
    gridders: int,
    now: float,
    barred: Collection[Schedule] = (),
) -> tuple[Schedule, int] | None:
    """Choose the run and the work unit that a gridder should take next, if any.

    The owner with least under way for their weight goes first, and likewise among their runs.
    If that run's unit must wait for the gridder to drain, nothing is chosen: giving the turn to
    another run could keep it waiting for ever.
    """
    givers = [each for each in schedules if each not in barred and each.has_unit_to_give(now)]
    if not givers:
        return None
    attempts = [attempt for schedule in schedules for attempt in schedule.attempts_on(gridder)]
    if len(attempts) >= DEPTH or any(attempt.alone for attempt in attempts):
        return None
    for schedule in _in_turn_order(givers, schedules) if len(givers) > 1 else givers:
        if schedule.plan.gridder_bytes > gridder.memory:
            continue
        # Beside another run no gridder ever falls idle, so a run's last units must not wait for
        # one. But a long unit may wait for any that is doing none of its kind.
        is_long = schedule.longest_unit > LONG_UNIT and bool(schedule.attempts_on(gridder))
        sharing_the_tail = gridders if len(schedules) == 1 or is_long else 0
        unit = schedule.next_unit(gridder, not attempts, sharing_the_tail, now)
        if unit is None:
            continue
        needs_solitude = unit == schedule.quarantined and bool(attempts)
        if needs_solitude or peak_bytes(gridder, schedule, schedules) > gridder.memory:
            return None
        return schedule, unit
    return None


def _in_turn_order(givers: list[Schedule], schedules: Collection[Schedule]) -> list[Schedule]:
    """Sort some of the active runs by whose turn it is to get a gridder.

    Whoever has nothing under way comes first whatever their weight, so nobody is stopped.
    """
    units, served = Counter[str | None](), dict[str | None, float]()
    for each in schedules:
        owner = each.portion.owner
        units[owner] += each.active_attempt_count
        served[owner] = max(served.get(owner, each.last_served), each.last_served)

    def turn(schedule: Schedule) -> tuple[float, ...]:
        owner, of_owner, of_run = schedule.portion
        own_turn = schedule.active_attempt_count / of_run, schedule.last_served
        return units[owner] / of_owner, served[owner], *own_turn

    return sorted(givers, key=turn)


def peak_bytes(gridder: Worker, taker: Schedule, schedules: Collection[Schedule]) -> int:
    """Return a gridder's peak memory if it takes one more unit: its unsent results, and a
    workspace.
    """
    computing = [each for each in schedules if each is taker or each.attempts_on(gridder)]
    workspace = max(each.plan.workspace_bytes(each.unit_bytes) for each in computing)
    return workspace + sum(each.held[gridder] for each in schedules) + taker.unit_bytes
