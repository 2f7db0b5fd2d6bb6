"""The answers about the nodes of a cluster."""

from typing import Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import (
    ResponseBody,
)

NodeState = Literal["active", "draining", "drained"]


class NodeInfo(ResponseBody):
    name: str
    host: str
    pid: int = Field(description="The supervisor, from which all the node's processes descend.")
    cores: int
    gridder_memory: int
    facet_memory: int
    url: str | None
    leader: bool
    rack: str | None = Field(default=None, description="As given to `skyfacet node --rack`.")
    build: str = Field(default="", description="Only nodes with the leader's build run workers.")
    state: NodeState = "active"
    alive: bool = Field(default=True, description="Whether it has reported lately.")
    reaches_store: bool = True
    set_aside: str | None = Field(
        default=None, description="Why it gets only work that no other node can take, if it does."
    )
    workers: int = Field(default=0, description="Gridders and facet workers now running.")
    memory_kills: int = Field(default=0, description="Workers killed for passing their cap.")
    gridder_resident: int = Field(default=0, description="Bytes held by its largest gridder.")
    facet_resident: int = Field(default=0, description="Bytes held by its facet worker.")
    memory: int = Field(default=0, description="Of the machine, in bytes.")
    memory_available: int = 0
    load: float = Field(default=0.0, description="Of the machine, over the last minute.")
    seen: float = Field(default=0.0, description="Unix time of its last report, by its own clock.")


class DrainInfo(ResponseBody):
    node: str
    state: NodeState
    warnings: list[str] = Field(default=[], description="The objections that were overruled.")
