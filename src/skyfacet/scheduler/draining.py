"""Taking a run's work off some nodes, so that they can be stopped at no cost."""

from collections.abc import Collection

from skyfacet.scheduler.schedule import Schedule


def move_work_off_nodes(schedule: Schedule, leaving: Collection[str], now: float) -> None:
    """Move a run's work off the nodes that are being drained, a step further at each call.

    The caller must give those nodes nothing new.

    Their gridders empty first, and then their facets move. The other way round, a facet that found
    no new home would keep the outboxes full for ever.
    """
    if _gridding_nodes(schedule).isdisjoint(leaving):
        for host, facets in schedule.facets.by_host().items():
            if host.node in leaving:
                schedule.move_facets_off_workers(
                    list(filter(schedule.facets.is_serving, facets)), now
                )


def occupied_nodes(schedule: Schedule) -> set[str]:
    """Return the nodes that hold any of a run's work, and whose loss would set it back."""
    return _gridding_nodes(schedule) | {host.node for host in schedule.facets.counts()}


def _gridding_nodes(schedule: Schedule) -> set[str]:
    """Return the nodes whose gridders are computing, or holding, a run's work units.

    Results kept for a facet with no worker are left out: there may be no room for it all day.
    """
    keeping = () if schedule.facets.homeless else +schedule.held
    computing = (attempt.gridder for attempt in schedule.running.values())
    return {gridder.node for gridder in (*computing, *keeping)}
