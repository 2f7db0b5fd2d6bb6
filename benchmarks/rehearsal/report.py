"""Printing a rehearsal's estimates."""

from collections import defaultdict
from itertools import groupby

import numpy as np

from benchmarks.rehearsal.director import Outcome
from benchmarks.rehearsal.estimates import StepEstimate
from benchmarks.rehearsal.faults import FAULTS, LEADER, MACHINE, MAIN_MACHINE, RACK

HOUR = 3600


def print_step(step: StepEstimate) -> None:
    basis = f"{step.rehearsed:.0%} rehearsed" if step.rehearsed else "as an earlier step"
    limit = max(step.needs, key=step.needs.__getitem__)
    times = f"{step.seconds:8,.0f} s   roofline {step.roofline:5,.0f} s"
    times += f", {limit} {step.needs[limit]:,.0f} s"
    print(f"{step.name:24}{step.stage:24}{times:54}{basis}", flush=True)


def print_stages(outcome: Outcome) -> None:
    """Print where the hours go, with each stage's roofline and what each resource alone needs."""
    stages = defaultdict[str, list[StepEstimate]](list)
    for step in outcome.steps:
        stages[step.stage].append(step)
    columns = "in all", "roofline", *outcome.steps[0].needs
    print(f"\n{'estimated hours':24}steps", *(f"{name:>11}" for name in columns), "most/mean")
    print(f"{'planning':29}", f"{outcome.planning_seconds / HOUR:11.2f}")
    for stage, steps in (stages | {"all the steps": outcome.steps}).items():
        rows = [(step.seconds, step.roofline, *step.needs.values()) for step in steps]
        hours = (f"{each:11.2f}" for each in np.sum(rows, 0) / HOUR)
        print(f"{stage:24}{len(steps):5}", *hours, f"{_most_over_mean(steps):9.1f}")
    if outcome.export_seconds:
        print(f"{'export':29}", f"{outcome.export_seconds / HOUR:11.2f}")


def print_faults(outcome: Outcome) -> None:
    """Print what each lost thing adds to a stage, beyond its share of the capacity."""
    if outcome.faults:
        print(f"\n{'estimated seconds for a lost':29}", *(f"{name:>13}" for name in FAULTS))
    for stage, costs in groupby(outcome.faults, lambda each: each.stage):
        print(f"{stage:29}", *(f"{each.seconds:13.0f}" for each in costs))


def _dearest(outcome: Outcome, *faults: str) -> float | None:
    return max((each.seconds for each in outcome.faults if each.fault in faults), default=None)


def _most_over_mean(steps: list[StepEstimate]) -> float:
    """Return how many times the mean of all nodes the busiest one receives in these steps."""
    received = np.sum([step.receiving for step in steps], axis=0)
    return float(received.max() / (received.mean() or 1))


def summary(outcome: Outcome) -> dict[str, object]:
    """Return the main estimates. The shares are of the time from the run's first step on."""
    steps, small = outcome.steps, outcome.small_run_seconds
    running = sum(step.seconds for step in steps)
    machine = _dearest(outcome, MACHINE, MAIN_MACHINE)
    figures = {
        "hours": outcome.seconds / HOUR,
        "planning_hours": outcome.planning_seconds / HOUR,
        "export_hours": outcome.export_seconds / HOUR,
        "roofline_hours": sum(step.roofline for step in steps) / HOUR,
        "coordinator_busy": sum(step.coordinator_busy for step in steps) / running,
        "coordinator_cores": sum(step.coordinator_cpu for step in steps) / running,
        "gridders_busy": sum(step.needs["cores"] for step in steps) / running,
        "most_received_over_mean": _most_over_mean(steps),
        "longest_heartbeat_gap_seconds": outcome.longest_silence,
        "retired_workers": outcome.retired_workers,
        "small_runs": len(small),
        "small_run_median_seconds": float(np.median(small)) if small else None,
        "small_run_p99_seconds": float(np.percentile(small, 99)) if small else None,
        "lost_machine_seconds": machine,
        "lost_leader_seconds": _dearest(outcome, LEADER),
        "lost_rack_seconds": _dearest(outcome, RACK),
        "added_by_hourly_failures": machine and machine / HOUR,
    }
    return {"estimate": True} | {name: each and round(each, 3) for name, each in figures.items()}
