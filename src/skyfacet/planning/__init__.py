"""Geometry, units and the memory budget of a pass. Pure and deterministic.

1. A chunk that would not fit a gridder even alone is cut into `parts`. Beyond 100,000 chunks, up to
   48 neighbours are planned as one (`groups`).
2. The accuracy sets the window and the oversampling, and `faceting` takes as few facets as will
   share out and fit in memory.
3. A model of the transform's work (`shapes`, `costs`) chooses the kernel, the width of a subgrid
   and the thickness of a w-plane.
4. A k-d tree cuts the chunks into `units`. The cheapest cut is made if memory or an even end of the
   pass needs it, or if it is nearly free. A pass that refines gains keeps chunks of the same rows
   together (`bundles`), and a vast one keeps its `sub_bands` apart.
5. The costliest units go first. If a facet cannot hold every w-plane, they go plane by plane.
6. The plan bounds each process's `memory`, and shares a gridder's out for each unit
   (`gridder_memory`). Only the room for waiting samples rests on a guess, which costs time alone.
"""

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
