"""The coordinator's planner, with this process in the place of its workers."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import patch

from skyfacet.admission.planning import make_plans
from skyfacet.coordinator import planning
from skyfacet.service.context import Context
from skyfacet.state.runs.commits import FencedRun
from skyfacet.workers.errands import MakePlans


def plan_once(context: Context, fenced: FencedRun) -> None:
    """Give a run that lacks a plan one try, and do not rest if that fails."""

    async def run(errand: MakePlans, seconds: float, nodes: int) -> object:
        return make_plans(context, errand.run)

    means = SimpleNamespace(errands=SimpleNamespace(run=run), clock=SimpleNamespace(now=time.time))
    with patch.multiple(planning, RETRY_SECONDS=0, REST_FOR_EACH_SECOND=0):
        asyncio.run(planning.RunPlanner(means, lambda _: True).advance(fenced))
