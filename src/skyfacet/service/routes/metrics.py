"""Metrics for Prometheus. The cluster's are read from the catalog, so every node gives the same."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal

from fastapi import APIRouter, Request, Response
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from skyfacet.catalog import Catalog
from skyfacet.errors import UnavailableError
from skyfacet.service.context import Shared
from skyfacet.service.routes.drains import ClusterSnapshot
from skyfacet.state.cluster.nodes import all_nodes, lease_beat
from skyfacet.state.index import Index, name_in
from skyfacet.state.records import Run
from skyfacet.state.runs import ACTIVE, Runs
from skyfacet.state.upkeep.scrub import last_scrub
from skyfacet.store import Health, Store

router = APIRouter(tags=["cluster"])

_NODE_FIELDS = {
    "cores": ("cores", "It has a gridder for each."),
    "workers": ("workers", "Gridders and facet workers now running."),
    "reaches_store": ("reaches_store", "1 if the store has answered it lately."),
    "epoch": ("epoch", "That it has joined."),
    "gridder_cap_bytes": ("gridder_memory", "The cap on each gridder."),
    "facet_cap_bytes": ("facet_memory", "The cap on its facet worker."),
    "gridder_resident_bytes": ("gridder_resident", "Held by its largest gridder."),
    "facet_resident_bytes": ("facet_resident", "Held by its facet worker."),
    "memory_bytes": ("memory", "Of the machine."),
    "memory_available_bytes": ("memory_available", "Of the machine."),
    "load": ("load", "Of the machine, over the last minute."),
}
"""The end of each metric's name, with the field of the node's report, and its meaning."""

_STORE_FIELDS = {
    "used_bytes": "What the store holds, not counting copies.",
    "free_bytes": "How much more can be put, allowing for copies.",
    "missing_copies": "Copies, or erasure-coded parts, that have yet to be rebuilt.",
    "servers_down": "Storage servers that are dead, silent, or fenced for being slow.",
}


@router.get("/metrics", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
def get_metrics(
    request: Request, context: Shared, scope: Literal["all", "cluster", "api"] = "all"
) -> Response:
    """Get metrics in Prometheus's text format.

    Scrape every node's `api`, and the `cluster` from only a few.
    """
    registry = CollectorRegistry()
    if scope != "api":
        registry.register(_ClusterMetrics(context.runs))
    if scope != "cluster":
        registry.register(request.app.state.traffic.collector)
    return Response(generate_latest(registry), media_type=CONTENT_TYPE_LATEST)


class _ClusterMetrics(Collector):
    def __init__(self, runs: Runs) -> None:
        self._runs = runs

    def collect(self) -> Iterable[Metric]:
        """Return the cluster's metrics.

        An outage of the catalog is reported as a value, not an error.
        """
        try:
            catalog = self._runs.catalog
            found = [*_node_metrics(catalog), *_run_metrics(self._runs), *_scrub_metrics(catalog)]
        except UnavailableError:
            found = []
        up = _gauge("catalog_up", "1 if this node could read it.", {(): bool(found)})
        return [up, *found, *_store_metrics(self._runs.store)]


def _store_metrics(store: Store) -> Iterator[Metric]:
    """Yield the store's health as gauges. A figure that the store cannot tell has no sample."""
    try:
        health = store.health()
    except UnavailableError:
        health = Health()
    for field, meaning in _STORE_FIELDS.items():
        value = getattr(health, field)
        yield _gauge(f"store_{field}", meaning, {} if value is None else {(): value})


def _scrub_metrics(catalog: Catalog) -> Iterator[Metric]:
    last = last_scrub(catalog)
    finished, damaged = ({(): last.finished}, {(): last.damaged}) if last else ({}, {})
    yield _gauge("scrub_timestamp_seconds", "When the last scrub finished.", finished)
    yield _gauge("scrub_damaged", "Observations, models and runs that it found damaged.", damaged)


def _node_metrics(catalog: Catalog) -> Iterator[Metric]:
    roll, known = ClusterSnapshot(catalog), all_nodes(catalog)
    names = [node.name for node in roll.live]
    if leader := roll.leader:
        yield _gauge("leader", "The node that leads.", {(leader.node,): 1}, "node")
        yield _gauge("leader_epoch", "Goes up with each new Ray head.", {(): leader.epoch})
    yield _gauge("lease_beat", "Goes up each second while a node leads.", {(): lease_beat(catalog)})
    up = {(node.name,): node.name in names for node in known}
    yield _gauge("node_up", "0 if it has fallen silent without leaving in good order.", up, "node")
    states = {(name, roll.state(name)): 1 for name in (*names, *roll.drains)}
    yield _gauge("node_state", "Active, draining or drained.", states, "node", "state")
    for name, (field, meaning) in _NODE_FIELDS.items():
        values = {(node.name,): getattr(node, field) for node in roll.live}
        yield _gauge(f"node_{name}", meaning, values, "node")
    kills = CounterMetricFamily(
        "skyfacet_node_memory_kills", "Workers killed for passing their cap.", labels=["node"]
    )
    for node in roll.live:
        kills.add_metric([node.name], node.memory_kills)
    yield kills


def _run_metrics(runs: Runs) -> Iterator[Metric]:
    recent = runs.queued()
    recent += runs.readable(map(name_in, Index(runs).view().listed("failed", limit=1)))
    counts = Counter[str](run.shown_state for run in recent)
    by_state = {(state,): counts[state] for state in (*ACTIVE, "paused")}
    yield _gauge("runs", "That have not ended.", by_state, "state")
    queued = [run.submitted for run in recent if run.shown_state == "queued"]
    oldest = {(): min(queued)} if queued else {}
    yield _gauge("oldest_queued_timestamp_seconds", "When it was submitted.", oldest)
    failed = {(): max((run.finished or 0 for run in recent if run.state == "failed"), default=0)}
    yield _gauge("last_failure_timestamp_seconds", "When a run last failed.", failed)
    yield from _active_run_metrics(runs, [run for run in recent if run.state in ACTIVE])


def _active_run_metrics(runs: Runs, active: list[Run]) -> Iterator[Metric]:
    info = {(run.id, run.owner, run.kind, run.shown_state): 1 for run in active}
    yield _gauge("run_info", "Each run that has not ended.", info, "run", "owner", "kind", "state")
    progress = {(run.id,): run.progress for run in active if run.reported_progress is not None}
    yield _gauge("run_progress", "0 to 1, durable work only.", progress, "run")
    warnings = {(run.id,): len(run.warnings) for run in active}
    yield _gauge("run_warnings", "Such as of a damaged checkpoint.", warnings, "run")
    found = runs.lives(run.id for run in active)
    lives = {run.id: found[run.id].of(run) for run in active if run.id in found}
    streamed = {(id,): live.streamed for id, live in lives.items()}
    yield _gauge("run_streamed", "Of the present pass, saved or not.", streamed, "run")
    rates = {(id,): live.rate for id, live in lives.items()}
    yield _gauge("run_visibilities_per_second", "Over the last few seconds.", rates, "run")
    read = {(id, "cache"): live.cache_read_bytes for id, live in lives.items()}
    read |= {(id, "store"): live.store_read_bytes for id, live in lives.items()}
    meaning = "Of chunks in the present pass, from the nodes' caches or from the store."
    yield _gauge("run_read_bytes", meaning, read, "run", "origin")
    waits = {(id, live.waiting_for): 1 for id, live in lives.items()}
    yield _gauge("run_waiting", "What holds it back.", waits, "run", "reason")


def _gauge(name: str, meaning: str, values: Mapping[Any, float], *labels: str) -> Metric:
    """Build a Prometheus gauge from `values`, which are keyed by tuples of label values."""
    family = GaugeMetricFamily(f"skyfacet_{name}", meaning, labels=labels)
    for key, value in values.items():
        family.add_metric(key, float(value))
    return family
