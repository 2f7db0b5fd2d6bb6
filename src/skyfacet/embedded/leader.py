"""The coordinator's process. It also speaks for the nodes, as a cluster's supervisors do."""

import asyncio
import gc
import os
import threading
import time
from dataclasses import dataclass, replace
from pathlib import Path

from skyfacet.catalog import Catalog
from skyfacet.coordinator.loop import OBJECTS_BETWEEN_COLLECTIONS, Coordinator
from skyfacet.embedded.home import open_home, passing_on_refusals
from skyfacet.embedded.messages import Answer, Line, Work
from skyfacet.node.home import (
    LocalSettings,
    catalog_url,
    choose_node_resources,
    forget_last_cluster,
    store_url,
)
from skyfacet.node.membership import LeaderTerm, Membership, NodeProcessStatus
from skyfacet.node.settings import NodeSettings, Ports
from skyfacet.runtime.embedded import EmbeddedRuntime, WorkerToStart
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.state.cluster.drains import all_drains, end_drain
from skyfacet.state.cluster.identity import IdentifiedStore, establish_store
from skyfacet.state.runs import Runs
from skyfacet.system.logs import identify
from skyfacet.system.machine import LOOPBACK, usable_cores

CORES_PER_NODE, MAX_NODES = 8, 4
"""A large machine is divided, since one facet worker cannot keep up with all its gridders."""

_POLL_SECONDS = 0.002


@dataclass(frozen=True)
class StartWorker:
    """The coordinator's request for a fork. The worker's socket goes with it."""

    worker: WorkerToStart
    node: NodeSettings
    identity: str  # of the store


@dataclass(frozen=True)
class KillWorkers:
    names: list[str]


def lead(
    order: Work,
    home: Path,
    directory: WorkerDirectory,
    heartbeat: Path,
    keeper: Line,
    command: Line,
) -> None:
    """Coordinate a home's runs until this process is killed or fails. Its lock must be held.

    Args:
        order: Which says how large it is to be.
        home: Whose catalog and store it uses.
        directory: By which the workers find each other.
        heartbeat: A file to touch while all is well.
        keeper: Takes `StartWorker` and `KillWorkers`, and gives each node's `NodeProcessStatus`.
        command: Is answered once the nodes are in the catalog, so that runs can be planned.
    """
    identify(role="coordinator")
    gc.set_threshold(OBJECTS_BETWEEN_COLLECTIONS)
    with passing_on_refusals(command, Work):
        catalog, store = open_home(home)
        runs, identity = Runs(catalog, store), establish_store(store_url(home), catalog)
        forget_last_cluster(catalog)
        nodes = _divide_machine(order, home, runs)
        members, term = _join(nodes, catalog, store)
    command.tell(Answer(Work))
    runtime = EmbeddedRuntime(
        directory,
        term.fence,
        nodes,
        lambda new, at: keeper.tell(StartWorker(new, nodes[new.node], identity), [at.fileno()]),
        lambda names: keeper.tell(KillWorkers(names)),
    )
    threading.Thread(target=_pass_on_conditions, args=[keeper, members], daemon=True).start()
    coordinator = Coordinator(runs, runtime, term.leader.node, term.fence, heartbeat)
    workers = sum(node.cores + 1 for node in nodes.values())
    asyncio.new_event_loop().run_until_complete(coordinator.run(workers))


def _divide_machine(order: Work, home: Path, runs: Runs) -> dict[str, NodeSettings]:
    """Return the nodes by name, the leader first. If all are drained, one is put back to work."""
    count = order.nodes or min(max(usable_cores() // CORES_PER_NODE, 1), MAX_NODES)
    resources = choose_node_resources(LocalSettings(count, order.cores_per_node), runs)
    drained = all_drains(runs.catalog)
    names = sorted((f"node{index}" for index in range(count)), key=drained.__contains__)
    if names[0] in drained:
        end_drain(runs.catalog, names[0])
    places = catalog_url(home), store_url(home), "", LOOPBACK, None, Ports(0, 0, 0)
    return {name: NodeSettings(name, *places, *resources, name == names[0]) for name in names}


def _join(
    nodes: dict[str, NodeSettings], catalog: Catalog, store: IdentifiedStore
) -> tuple[dict[str, Membership], LeaderTerm]:
    """Have the first node take the lead, and all of them report, now and from now on."""
    members = {name: Membership(node, catalog, store, os.getppid()) for name, node in nodes.items()}
    for name, member in members.items():
        member.__enter__()  # which is never left: see `home.retire_nodes`
        while not (term := member.term) or (nodes[name].may_lead and not term.leading):
            time.sleep(_POLL_SECONDS)
            member.note_condition(NodeProcessStatus())
        member.note_condition(NodeProcessStatus(epoch=term.leader.epoch))
        member.report()
    assert term
    return members, term


def _pass_on_conditions(keeper: Line, members: dict[str, Membership]) -> None:
    conditions: dict[str, NodeProcessStatus]
    while (conditions := keeper.hear()[0]) is not None:
        for name, condition in conditions.items():
            members[name].note_condition(replace(condition, epoch=members[name].condition.epoch))
        if any(member.store_went_back for member in members.values()):
            break  # workers cannot see that, and end with this process
    os._exit(1)
