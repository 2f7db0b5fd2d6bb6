"""Taking a node out of work, and putting it back."""

from collections.abc import Iterator
from functools import partial

from fastapi import APIRouter

from skyfacet.api.schemas import DrainInfo, NodeState
from skyfacet.catalog import Catalog
from skyfacet.errors import ConflictError, DamagedError, NotFoundError, UnavailableError
from skyfacet.planning import Plan
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.service.access.callers import Caller
from skyfacet.service.context import Context, Shared
from skyfacet.state.cluster.drains import (
    all_drains,
    end_drain,
    last_drain_request,
    possible_next_leaders,
    request_drain,
)
from skyfacet.state.cluster.nodes import all_nodes, leader_of, live_nodes
from skyfacet.state.records import Node

router = APIRouter(tags=["cluster"])


class ClusterSnapshot:
    """A snapshot of which nodes are alive, which one leads, and which are being drained."""

    def __init__(self, catalog: Catalog) -> None:
        self.live = live_nodes(catalog)
        self.drains = {name: drain for name, (drain, _) in all_drains(catalog).items()}
        self.leader = leader_of(catalog)

    def leads(self, name: str) -> bool:
        return self.leader is not None and self.leader.node == name

    def state(self, name: str) -> NodeState:
        if name not in self.drains:
            return "active"
        handing_over = self.leads(name) and possible_next_leaders(self.live, self.drains)
        return "drained" if self.drains[name].vacated and not handing_over else "draining"


@router.put("/nodes/{name}/drain")
async def drain_node(context: Shared, caller: Caller, name: str, force: bool = False) -> DrainInfo:
    """Start moving all work off a node.

    This is refused if the other nodes cannot take over, unless it is forced: then runs wait.
    """
    caller.require_admin("drain a node")
    return await context.planning.run(partial(_drain, context, name, force))


@router.get("/nodes/{name}/drain")
def get_drain(context: Shared, name: str) -> DrainInfo:
    """Get a node's state of draining. Once it is `drained`, stopping it costs nothing."""
    return DrainInfo(node=name, state=_snapshot_with_node(context.catalog, name).state(name))


@router.delete("/nodes/{name}/drain")
def undrain_node(context: Shared, caller: Caller, name: str) -> DrainInfo:
    caller.require_admin("end a drain")
    _snapshot_with_node(context.catalog, name)
    end_drain(context.catalog, name)
    return DrainInfo(node=name, state="active")


def _snapshot_with_node(catalog: Catalog, name: str) -> ClusterSnapshot:
    roll = ClusterSnapshot(catalog)
    if name not in {*roll.drains, *(node.name for node in all_nodes(catalog))}:
        raise NotFoundError(f"There is no node {name!r}: `skyfacet nodes` lists them.")
    return roll


def _drain(context: Context, name: str, force: bool) -> DrainInfo:
    last = last_drain_request(context.catalog)
    roll = _snapshot_with_node(context.catalog, name)
    if name in roll.drains:
        return DrainInfo(node=name, state=roll.state(name))
    objections = list(_reasons_not_to_drain(context, roll, name))
    if objections and not force:
        raise ConflictError(f"Without {name}, {objections[0]}: add a node, or give --force.")
    if (
        not request_drain(context.catalog, name, last)
        and last_drain_request(context.catalog) != last
    ):
        return _drain(context, name, force)
    warnings = [f"Without {name}, {objection}." for objection in objections]
    return DrainInfo(node=name, state="draining", warnings=warnings)


def _reasons_not_to_drain(context: Context, roll: ClusterSnapshot, name: str) -> Iterator[str]:
    drained = {name, *roll.drains}
    may_lead = roll.leads(name) or any(each.name == name and each.may_lead for each in roll.live)
    if roll.leader and may_lead and not possible_next_leaders(roll.live, drained):
        yield "no node may lead"
    rest = [node for node in roll.live if node.can_work and node.name not in drained]
    if not rest:
        yield "no node is left to work"
        return
    free = {node.name: node.facet_memory - PROCESS_BYTES for node in rest}
    for id in (id for id, each in context.runs.tickets().items() if not each.only_waits):
        try:
            run = context.runs.get(id)
            plan = context.runs.plan(run) if run.state == "running" and not run.paused else None
        except (DamagedError, NotFoundError, UnavailableError) as error:
            yield f"there may be too little memory for run {id}, whose plan cannot be read"
            if isinstance(error, UnavailableError):
                return  # each further plan could take as long to fail
            continue
        if plan and not _reserve_facet_memory(plan, rest, free):
            yield f"run {id} has too little memory to go on"


def _reserve_facet_memory(plan: Plan, nodes: list[Node], free: dict[str, int]) -> bool:
    """Return whether a run's facets fit in the nodes' free memory, and deduct them from `free`.

    This is an estimate, since only the coordinator knows where it will place facets.
    """
    wanted, taken = plan.shard_count, {}
    for name, room in free.items():
        if (count := min(wanted, (room - plan.overhead_bytes) // plan.facet_bytes)) > 0:
            taken[name] = room - plan.overhead_bytes - count * plan.facet_bytes
            wanted -= count
    if wanted or all(node.gridder_memory < plan.gridder_bytes for node in nodes):
        return False
    free.update(taken)
    return True
