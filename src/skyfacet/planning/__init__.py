"""Geometry, units and the memory budget of a pass. Pure and deterministic."""

from skyfacet.planning.plan import Plan
from skyfacet.planning.planner import make_plan
from skyfacet.planning.request import ExtraPassWork, PlanOptions, WorkerResources
from skyfacet.planning.tasks import task_plan

__all__ = [
    "ExtraPassWork",
    "Plan",
    "PlanOptions",
    "WorkerResources",
    "make_plan",
    "task_plan",
]
