"""Fit a model of an invert's seconds to recorded runs, and apply it to the true 400 TB run.

    seconds = fixed + folding x (pixels of one node's facets)
            + (slowness x the plan's core-seconds + reading x stored visibilities) / cores

Planning and replayed work are left out. Each group of like runs is also predicted from the rest.
"""

from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import typer
from scipy.optimize import nnls

from benchmarks.at_scale import Record

RECORDS = Path("docs/figures/scaling.jsonl")
WANTED_RATE = 2.5e9  # visibilities/s
TERMS = "fixed s", "folding s/pixel", "slowness", "reading s/visibility"


def read_records(path: Path = RECORDS) -> list[Record]:
    return msgspec.json.Decoder(Record).decode_lines(path.read_bytes())


def terms(plan: dict[str, float], nodes: int, cores: int, stored: bool) -> list[float]:
    pixels = np.ceil(plan["facets"] / nodes) * plan["facet_pixels"] ** 2
    return [1, pixels, plan["core_seconds"] / cores, stored * plan["visibilities"] / cores]


def terms_of(run: Record) -> list[float]:
    return terms(run.plan, run.nodes, run.cores, not run.generated)


def seconds_of(run: Record) -> float:
    found = run.statistics
    replayed = found["units_replayed"] / (found["units_replayed"] + run.plan["units"])
    return run.seconds - run.planning_seconds - replayed * found["stream_seconds"]


def fit(runs: list[Record]) -> np.ndarray:
    """By relative error, so that short runs count as much as long ones."""
    rows = np.array([np.divide(terms_of(run), seconds_of(run)) for run in runs])
    scales = np.maximum(rows.max(axis=0), 1e-30)
    return nnls(rows / scales, np.ones(len(runs)))[0] / scales


def main(
    core_seconds: float,
    exchange_bytes: float,
    visibilities: float,
    records: Path = RECORDS,
    fit_up_to_nodes: int = 100,
) -> None:
    """Give three figures of a plan, from `skyfacet plan` or benchmarks.true_plan."""
    runs = [run for run in read_records(records) if run.kind == "invert"]
    fitted = [run for run in runs if run.nodes <= fit_up_to_nodes]
    groups = defaultdict(list)
    for run in runs:
        groups[run.preset, run.nodes, run.cores].append(run)
    for (preset, nodes, cores), own in sorted(groups.items()):
        predicted = fit([run for run in fitted if run not in own]) @ terms_of(own[0])
        measured = np.median([seconds_of(run) for run in own])
        print(
            f"{preset} on {nodes} nodes, {cores} cores: {measured:.0f} s; from the others "
            f"{predicted:.0f} s ({predicted / measured - 1:+.0%})"
        )
    _, _, slowness, reading = factors = fit(fitted)
    print(", ".join(f"{name} {value:.3g}" for name, value in zip(TERMS, factors, strict=True)))
    seconds = visibilities / WANTED_RATE
    print(
        f"To invert {WANTED_RATE:.2g} stored visibilities/s for {seconds / 3600:.1f} hours: "
        f"{(slowness * core_seconds + reading * visibilities) / seconds:.0f} cores, "
        f"{8 * WANTED_RATE / 1e9:.0f} GB/s from the store, "
        f"{exchange_bytes / seconds / 1e9:.1f} GB/s between workers."
    )


if __name__ == "__main__":
    typer.run(main)
