"""Fit the factors of skyfacet.planning.capacity to recorded inverts, and try them on others.

Planning is left out. Each group of like runs is also predicted from a fit to no run of its preset.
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
HELD_OUT = RECORDS.with_name("scaling-held-out.jsonl")


def read_inverts(path: Path = RECORDS) -> list[Record]:
    records = msgspec.json.Decoder(Record).decode_lines(path.read_bytes())
    return [run for run in records if run.kind == "invert"]


def terms_of(run: Record) -> capacity.TimeTerms:
    fetched = run.statistics["store_read_bytes"]
    read = fetched + run.statistics["cache_read_bytes"]
    return capacity.time_estimate_terms(run.plan, run.nodes, run.cores, read, fetched)


def seconds_of(run: Record) -> float:
    """Of the run's last pass, which is the one that its plan describes."""
    earlier = list(run.steps.values())[:-1]
    phases = (
        step[f"{phase}_seconds"] for step in earlier for phase in ("load", "stream", "finish")
    )
    return run.seconds - run.planning_seconds - sum(phases)


def fit(runs: list[Record]) -> capacity.TimeTerms:
    """By relative error, so that short runs count as much as long ones."""
    rows = np.array([np.divide(terms_of(run), seconds_of(run)) for run in runs])
    scales = np.maximum(rows.max(axis=0), 1e-30)
    return capacity.TimeTerms(*(nnls(rows / scales, np.ones(len(runs)))[0] / scales).tolist())


def kind_of(run: Record) -> tuple[str, int, str, str]:
    terms = terms_of(run)
    origin = "store" if 2 * terms.fetching > terms.reading else "caches"
    size = f"{run.plan['visibilities']:.1e}"
    return run.preset, run.nodes, size, "generated" if run.generated else origin


def main(records: Path = RECORDS, held_out: Path = HELD_OUT) -> None:
    fitted = read_inverts(records)
    factors = fit(fitted)
    for title, runs in (("fitted", fitted), ("held out", read_inverts(held_out))):
        for kind, group in groupby(sorted(runs, key=kind_of), kind_of):
            own, unlike = list(group), fit([run for run in fitted if run.preset != kind[0]])
            seconds = ", ".join(f"{seconds_of(run):.1f}" for run in own)
            errors = [
                ", ".join(f"{np.dot(each, terms_of(r)) / seconds_of(r) - 1:+.0%}" for r in own)
                for each in (factors, unlike)
            ]
            print(f"{title}: {kind}: {seconds} s; {errors[0]}; without its preset {errors[1]}")
    print(factors)


if __name__ == "__main__":
    typer.run(main)
