"""Geometry, units and the memory budget of a pass. Pure and deterministic."""

from skyfacet.planning.plan import Plan
from skyfacet.planning.planner import make_plan
from skyfacet.planning.request import Duties, Options, Resources
from skyfacet.planning.tasks import task_plan

__all__ = ["Duties", "Options", "Plan", "Resources", "make_plan", "task_plan"]
