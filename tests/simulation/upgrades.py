"""Nodes that change their build, in either direction, while everything else goes wrong too."""

from collections import Counter
from dataclasses import replace
from typing import Any

from skyfacet.coordinator.staffing import Staffing
from skyfacet.node.supervisor import Supervisor
from skyfacet.state.cluster.nodes import live_nodes
from tests.simulation.cluster import Cluster
from tests.simulation.judge import require
from tests.simulation.runtime.world import this_thread


def give_build(cluster: Cluster, name: str, build: str) -> None:
    """Kill a node, which comes back with this build."""
    node = cluster.nodes[name]
    if node.supervisor.alive:
        node.supervisor.kill()
    node.build = build


def forbid_calls_between_builds(cluster: Cluster) -> None:
    send = cluster.runtime.send

    def checked(name: str, *arguments: Any, **more: Any) -> Any:
        caller, actor = this_thread().process, cluster.runtime._actors.get(name)
        if actor and actor.process.alive and caller.alive:
            builds = {cluster.nodes[each.machine.name].build for each in (caller, actor.process)}
            if len(builds) > 1:
                cluster.world.after(0, require, False, 1, f"{name} is called by another build.")
        return send(name, *arguments, **more)

    cluster.runtime.send = checked


def upgrade_at_random(cluster: Cluster, counts: Counter[str], faults: int) -> None:
    """Change some node's build every few seconds, until so many other faults have struck."""
    random = cluster.world.random

    def strike() -> None:
        node = random.choice(list(cluster.nodes.values()))
        give_build(cluster, node.machine.name, "new" if node.build == "old" else "old")
        counts["changes of build"] += 1
        if counts["faults"] < faults:
            cluster.world.after(random.uniform(0, 40), strike)

    forbid_calls_between_builds(cluster)
    cluster.world.after(random.uniform(0, 40), strike)


def ignore_builds(cluster: Cluster) -> None:
    """A bug to plant: every node joins every leader."""
    tend, sync = Supervisor.tend, Staffing.sync_with_live_nodes
    Supervisor.tend = lambda self, term: tend(self, term and replace(term, takes_part=True))
    Staffing.sync_with_live_nodes = lambda self, raylets, _: sync(
        self, raylets, live_nodes(cluster.catalog.contents)
    )
