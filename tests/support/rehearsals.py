"""Rehearsals in which only calls take time, so that no result depends on a clock."""

from dataclasses import replace
from typing import Any
from unittest.mock import patch

import numpy as np

from benchmarks.rehearsal.director import SMALL_RUN, Director, Outcome, Settings
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.observation import SimulatedTable, admit
from benchmarks.rehearsal.timing import PassCosts
from skyfacet.admission import submission as admission
from skyfacet.planning import Plan
from skyfacet.planning.parts import plan_with_parts

UNIT_SECONDS = 40.0
_RECIPE = replace(SMALL_RUN, options={"size": 2048, "dumps": 1})


def facets_on(hardware: Hardware) -> int:
    """Return the number of facets of the invert that is rehearsed."""
    submission = admit("invert", SimulatedTable(_RECIPE), hardware).submission
    return Plan.decode(submission.documents[submission.run.step.plan]).layout.facet_count


def rehearse(
    hardware: Hardware,
    units_each: int,
    small_run_seconds: float = 0.0,
    sample: int = 0,
    faults: bool = False,
    unit_visibilities: int = 1,
    **costs: Any,
) -> Outcome:
    """Run an invert of long units, which take just what their plan says.

    Each gridder has `units_each`, of which a `sample` or else all are rehearsed. `costs` are
    further fields of `PassCosts`.
    """

    def plan_long_units(*arguments) -> Plan:
        ones = np.ones(units_each * hardware.gridders, int)
        units = {"chunks": 0 * ones.astype(np.uint32), "edges": np.arange(len(ones) + 1)}
        units |= {"costs": UNIT_SECONDS * ones, "sizes": unit_visibilities * ones}
        return replace(plan_with_parts(*arguments), **units)

    def as_planned(step, plan, *_) -> PassCosts:
        return PassCosts(transform_seconds=float(plan.costs.sum()), **costs)

    table = SimulatedTable(_RECIPE)
    with patch.object(admission, "plan_with_parts", plan_long_units):
        run = admit("invert", table, hardware)
    settings = Settings(sample or units_each, small_run_seconds, cpu_factor=0, measure=as_planned)
    settings = replace(settings, faulty_stages=["Invert"] * faults)
    return Director(run, table, hardware, settings).rehearse()
