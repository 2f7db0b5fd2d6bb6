"""Choosing which facets should leave workers that are alive. The schedule then moves them."""

import math
from collections.abc import Collection
from dataclasses import replace

from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import FacetMemoryDemand, assign_facets_to_workers
from skyfacet.scheduler.schedule import REBALANCE_SECONDS, Schedule
from skyfacet.scheduler.speeds import FAR_SLOWER
from skyfacet.scheduler.stragglers import SLOWER

HOSTS_PER_MOVE = 4
"""Several facets may be on the move at once, but only one for each so many hosts."""

SHORT_PASS_SECONDS = 30.0
"""Until a pass has lasted so long, only a far slower host is worth the cost of leaving it."""


def move_facets_off_slow_workers(
    schedule: Schedule,
    others: Collection[FacetMemoryDemand],
    workers: set[Worker],
    gridders: int,
    now: float,
    sluggish: Collection[Worker] = (),
) -> dict[Worker, str]:
    """Move the facets of workers that are slow or cut off, if the rest have room for them.

    Returns each worker whose facets are to move, with the reason.
    """
    facets, moved = schedule.facets, {}
    hosts = facets.by_host()
    laggard = schedule.pace.lagging_worker(list(hosts), gridders, now)
    if laggard and schedule.speeds.slowness(laggard.node, now) == 1:
        schedule.speeds.report(laggard.node, SLOWER, now)
    # Those that take the facets become busier, which must not make them the next to go.
    few = sluggish and len(schedule.demand(now).shunned) < len(workers) / 4
    foreseen = [e for e in sluggish if few and e in hosts and _is_worth_leaving(schedule, e, now)]
    cut_off = schedule.cuts.cut_off(hosts, gridders, now)
    candidates = [
        *((host, "gridders cannot reach it") for host in cut_off),
        (laggard, "it holds the pass back"),
        *((host, "its processor or its link is slow") for host in sorted(foreseen)),
    ]
    for host, reason in candidates:
        away = [each for each in facets.current.values() if each.facet in facets.away]
        # The pass waits for every move, so among many hosts several go together.
        joins = not facets.away or HOSTS_PER_MOVE * (len(facets.away) + 1) <= len(hosts)
        if not host or not joins or host in moved or any(each.host == host for each in away):
            continue
        demand = schedule.demand(now, [*hosts[host], *away])
        if assign_facets_to_workers(demand, others, workers - {host, *demand.shunned, *sluggish}):
            schedule.shun(host, now)
            if host in (*cut_off, laggard):
                schedule.move_facets_off_workers(hosts[host], now)
            else:
                schedule.move_as_precaution(hosts[host], now)
            moved[host] = reason
    return moved


def _is_worth_leaving(schedule: Schedule, host: Worker, now: float) -> bool:
    slowness = schedule.speeds.slowness(host.node, now)
    is_trifling = 1 < slowness < FAR_SLOWER and now < schedule.began + SHORT_PASS_SECONDS
    return not is_trifling and schedule.takes_precautions(slowness)


def rebalance(
    schedule: Schedule,
    others: Collection[FacetMemoryDemand],
    workers: set[Worker],
    now: float,
    avoided: Collection[Worker] = (),
) -> None:
    """Spread crowded facets over workers that have come since, if the busiest gains by it.

    Give the `workers`, and the `avoided` among them, that admission will place the facets by.
    """
    if schedule.facets.away or now < schedule.rebalance_due or not schedule.takes_precautions():
        return
    schedule.rebalance_due = now + REBALANCE_SECONDS
    if not schedule.has_units_left:  # hosts that have finished would draw one that is catching up
        return
    shunned, hosts = {*avoided, *schedule.demand(now).shunned}, schedule.facets.by_host().values()
    fair = math.ceil(len(schedule.facets.current) / max(len(workers - shunned), 1))
    surplus = [incarnation for facets in hosts for incarnation in facets[fair:]]
    demand = schedule.demand(now, surplus)
    homes = assign_facets_to_workers(replace(demand, barred=shunned, spare=()), others, workers)
    if homes and max(demand.housed(homes).held.values()) < max(map(len, hosts)):
        schedule.move_as_precaution(surplus, now)
