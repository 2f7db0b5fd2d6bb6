"""Estimating how long an invert takes on a cluster, and the memory and bandwidth that it needs.

The seconds are a sum of terms, whose factors benchmarks/capacity.py fits to recorded runs.
docs/scaling.md says how well they fit. They leave out planning, other runs and faults.
"""

from collections.abc import Mapping
from typing import Literal, NamedTuple

VISIBILITY_BYTES = 8

Source = Literal["generated", "folder", "network"]
"""Where a pass's chunks come from: a simulation, a local folder, or a store across the network."""


class TimeTerms(NamedTuple):
    gridding: float  # the plan's core-seconds, for each gridder
    reading: float  # bytes that each node reads, from anywhere
    fetching: float  # those of them that come over the network


SECONDS_FOR_EACH = TimeTerms(gridding=2.31, reading=1.28e-09, fetching=3.76e-09)

USUAL_PASSES = 16
"""About how many passes a self-calibration makes, thinned or not."""

DELTA_COST = 0.42
"""Of a pass that corrects the data and solves. See journal/deltas.md."""


def source_of(streamed: bool, remote: bool) -> Source:
    return "generated" if streamed else "network" if remote else "folder"


def time_estimate_terms(
    plan: Mapping[str, float], nodes: int, gridders: int, read_bytes: float, fetched_bytes: float
) -> TimeTerms:
    """Compute the terms of the estimate of an invert's time, from a `Plan.summary`."""
    return TimeTerms(plan["core_seconds"] / gridders, read_bytes / nodes, fetched_bytes / nodes)


def estimate(
    plan: Mapping[str, float],
    nodes: int,
    gridders: int,
    source: Source,
    visibility_bytes: float = VISIBILITY_BYTES,
) -> dict[str, float]:
    """Estimate an invert's time, memory and data rates on a cluster of this size.

    `visibility_bytes` is what a visibility takes in the store, with its weight and coordinates.
    Memory and rates are for the whole cluster, and the rates are means over a first pass. For a
    store across the network there is also the time of a later pass, from the nodes' caches.
    """
    stored = (source != "generated") * visibility_bytes * plan["visibilities"]
    fetched = (source == "network") * stored

    def seconds_if(fetched_bytes: float) -> float:
        terms = time_estimate_terms(plan, nodes, gridders, stored, fetched_bytes)
        return sum(term * factor for term, factor in zip(terms, SECONDS_FOR_EACH, strict=True))

    seconds, sent = seconds_if(fetched), plan["exchange_bytes"] + fetched
    hosts = min(nodes, plan.get("shards", plan["facets"]))
    return {
        "estimated_seconds": seconds,
        **({"estimated_cached_seconds": seconds_if(0)} if fetched else {}),
        "nodes": nodes,
        "cores": gridders,
        "memory_bytes": gridders * plan["gridder_bytes"] + hosts * plan["facet_worker_bytes"],
        "store_bytes_per_second": stored / seconds,
        "network_bytes_per_second": sent / seconds,
    }


def estimate_selfcal(
    plan: Mapping[str, float],
    fold_seconds: float,
    pass_seconds: float,
    longer: float,
    reads: float | None,
    weight_reads: int,
    deltas: int,
    nodes: int,
    gridders: int,
    source: Source,
) -> dict[str, float]:
    """Estimate a self-calibration's reads, time and memory.

    Args:
        plan: The summary of the plan for its passes.
        fold_seconds: The part of that plan's core-seconds that does not grow with the data.
        pass_seconds: Its core-seconds with gains, the model's terms and all the sub-bands.
        longer: How many times as much data there will be as were planned.
        reads: How often it is likely to read all the data, if it thins them.
        weight_reads: Its passes that read only weights, besides the deltas.
        deltas: Those that image the model's change.
        nodes, gridders, source: The cluster, and where its chunks come from.
    """
    reads, visibilities = reads or USUAL_PASSES, longer * plan["visibilities"]
    gridding = longer * (plan["core_seconds"] - fold_seconds)
    passes = reads + DELTA_COST * deltas
    work = passes * longer * (pass_seconds - fold_seconds) + weight_reads * gridding
    weight_reads += deltas
    whole = {
        "core_seconds": work + USUAL_PASSES * fold_seconds,
        "visibilities": (reads + weight_reads / 2) * visibilities,  # a weight has half the bytes
        "exchange_bytes": (reads + weight_reads) * longer * plan["exchange_bytes"],
    }
    kept = ("facets", "shards", "facet_pixels", "gridder_bytes", "facet_worker_bytes")
    return (
        {"visibilities": visibilities, "reads": reads, "reads_of_weights": weight_reads}
        | {name: plan[name] for name in kept}
        | estimate({**plan, **whole}, nodes, gridders, source)
    )
