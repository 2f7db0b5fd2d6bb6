"""Uploads and downloads through the real client's connection, over simulated links.

The connection chooses the nodes, repeats a slow transfer at a second node, and avoids nodes that
have failed. The attempt that loses goes on, so it may arrive after its observation has been sealed
or deleted.
"""

import random
import time
from collections import Counter
from collections.abc import Callable
from itertools import count

import httpx

from skyfacet.client.address import Address
from skyfacet.client.connection import BULK, Connection
from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.service.context import Context
from tests.simulation.cluster import Cluster
from tests.simulation.runtime.world import this_thread

Work = Callable[[Context, bytes], bytes]
"""What a node's API does with the body of a request. It returns the body of the answer."""

ROUND_TRIPS = 10
"""A transfer takes as long as this many messages on its link."""

STALL_CHANCE, LONGEST_STALL = 0.01, 90.0
"""Some transfers stall for up to so many seconds, since few ingests meet a fault."""


class Transfers(httpx.BaseTransport):
    """One user's connection, and the network between it and the nodes' APIs."""

    def __init__(self, cluster: Cluster, counts: Counter[str]) -> None:
        self._cluster, self._counts = cluster, counts
        self._work: dict[str, Work] = {}  # by path
        self._under_way = Counter[str]()
        self._numbers = count()
        address = Address(tuple(f"http://{name}" for name in cluster.nodes), "token")
        self._connection = Connection(address, patience=float("inf"), transport=self)

    def upload(self, body: bytes, work: Callable[[Context, bytes], object]) -> None:
        def accept(api: Context, received: bytes) -> bytes:
            work(api, received)
            return b""

        self._connection.request("PUT", self._path_of(accept), BULK, body=[body])

    def download(self, work: Callable[[Context], bytes]) -> bytes:
        path = self._path_of(lambda api, _: work(api))
        return self._connection.request("GET", path, BULK).content

    def _path_of(self, work: Work) -> str:
        self._work[path := f"/{next(self._numbers)}"] = work
        return path

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        path = request.url.path
        self._counts["transfers repeated at a second node"] += self._under_way[path] > 0
        self._under_way[path] += 1
        try:
            return self._carry(request, self._work[path])
        finally:
            self._under_way[path] -= 1

    def _carry(self, request: httpx.Request, work: Work) -> httpx.Response:
        node, body = self._cluster.nodes[request.url.host], b"".join(map(bytes, request.stream))
        latency = self._cluster.network.latency(this_thread().process.machine, node.machine)
        stalls = random.random() < STALL_CHANCE
        time.sleep(ROUND_TRIPS * latency + stalls * LONGEST_STALL * random.random() ** 2)
        seconds = request.extensions["timeout"]["read"]
        try:
            answer = self._cluster.request(lambda api: work(api, body), node, seconds)
        except UnavailableError as error:
            kind = httpx.ReadTimeout if "timed out" in str(error) else httpx.ConnectError
            raise kind(str(error)) from None
        except SkyfacetError as error:
            return httpx.Response(409, json={"error": "conflict", "message": str(error)})
        return httpx.Response(200, content=answer)
