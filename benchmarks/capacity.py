"""Fit the factors of skyfacet.planning.capacity to recorded inverts, and try them on the others.

Planning and replayed work are left out. Each group of like runs is also predicted from the rest.
"""

from itertools import groupby
from pathlib import Path

import msgspec
import numpy as np
import typer
from scipy.optimize import nnls

from benchmarks.at_scale import Record
from skyfacet.planning import capacity

RECORDS = Path("docs/figures/scaling.jsonl")
FITTED_NODES = 32
"""Stored runs on more nodes than this are kept out of the fit, to check it."""


def read_inverts(path: Path = RECORDS) -> list[Record]:
    records = msgspec.json.Decoder(Record).decode_lines(path.read_bytes())
    return [run for run in records if run.kind == "invert"]


def is_fitted(run: Record) -> bool:
    return run.generated or run.nodes <= FITTED_NODES


def terms_of(run: Record) -> capacity.TimeTerms:
    source = capacity.source_of(run.generated, remote=True)
    return capacity.time_estimate_terms(run.plan, run.nodes, run.cores, source)


def seconds_of(run: Record) -> float:
    found = run.statistics
    replayed = found["units_replayed"] / (found["units_replayed"] + run.plan["units"])
    return run.seconds - run.planning_seconds - replayed * found["stream_seconds"]


def fit(runs: list[Record]) -> capacity.TimeTerms:
    """By relative error, so that short runs count as much as long ones."""
    rows = np.array([np.divide(terms_of(run), seconds_of(run)) for run in runs])
    scales = np.maximum(rows.max(axis=0), 1e-30)
    return capacity.TimeTerms(*(nnls(rows / scales, np.ones(len(runs)))[0] / scales).tolist())


def main(records: Path = RECORDS) -> None:
    def kind(run: Record) -> tuple[str, int, int]:
        return run.preset, run.nodes, run.cores

    runs = sorted(read_inverts(records), key=kind)
    fitted = list(filter(is_fitted, runs))
    for (preset, nodes, cores), group in groupby(runs, kind):
        own = list(group)
        measured = np.median([seconds_of(run) for run in own])
        shipped = np.dot(capacity.SECONDS_FOR_EACH, terms_of(own[0]))
        unseen = np.dot(fit([run for run in fitted if run not in own]), terms_of(own[0]))
        print(
            f"{preset} on {nodes} nodes, {cores} cores: {measured:.0f} s; estimated {shipped:.0f} s"
            f" ({shipped / measured - 1:+.0%}); from the others {unseen / measured - 1:+.0%}"
        )
    print(fit(fitted))


if __name__ == "__main__":
    typer.run(main)
