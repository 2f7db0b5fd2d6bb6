"""An admin whose commands are often delivered late, after they have been repeated or reversed.

Each command comes from a new client, as from the command line. Half of them are sent by the real
client's connection, and the others by the steps for plain HTTP. The network may lose any close.
"""

import random
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from unittest.mock import patch

import httpx

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH
from skyfacet.catalog import ABSENT
from skyfacet.client.address import Address
from skyfacet.client.connection import Connection
from skyfacet.errors import ConflictError, NotFoundError, SkyfacetError, UnavailableError
from skyfacet.service.access.fencing import SENDER, FencedCatalog, Sender
from skyfacet.service.context import Context
from skyfacet.service.problems import problem
from skyfacet.state.cluster.users import CLUSTER, Credential, User, Users
from tests.simulation.cluster import Cluster
from tests.simulation.judge import require

DEFENCES = "fences", "closed-connections", "nothing"
"""What keeps a late command from taking effect. All but the first are planted bugs."""

LATE_CHANCE, LONGEST_DELAY = 0.15, 30.0


def weaken(defence: str) -> None:
    """Take the fences out of the API's commits, unless they are the defence."""

    def commit(self: FencedCatalog, sender: Sender, *change: object) -> int | None:
        if defence == "closed-connections":
            sender.require_waiting()
        return self._catalog.commit(*change)

    if defence != "fences":
        patch.object(FencedCatalog, "_commit_fenced", commit).start()


def _lateness() -> float:
    return (random.random() < LATE_CHANCE) * random.uniform(0, LONGEST_DELAY)


class Commander(httpx.BaseTransport):
    """Adds, changes and removes one user, and checks that nothing happens between two commands."""

    def __init__(self, subject: str, cluster: Cluster, counts: Counter[str]) -> None:
        self.leaving = self.gone = False
        self._subject, self._cluster, self._counts = subject, cluster, counts
        self._address = Address(tuple(f"http://{name}" for name in cluster.nodes), "token")
        self._command: Callable[[Context], object]

    def work(self) -> None:
        users, name, share = Users(self._cluster.catalog.contents), self._subject, 0.0
        while not self.leaving:
            share += 1
            self._command = random.choice(
                [
                    lambda api, new=share: api.users.add(User(name, share=new)),
                    lambda api, new=share: api.users.change(name, lambda u: replace(u, share=new)),
                    lambda api: api.users.remove(name),
                ]
            )
            with suppress(ConflictError, NotFoundError):
                random.choice([self._send_with_the_client, self._send_plainly])()
            answered = users.find_versioned(name)
            time.sleep(random.uniform(0, 10))
            unchanged = users.find_versioned(name) == answered
            require(unchanged, 4, "A command took effect after a later answer to its sender.")
            self._counts["commands answered"] += 1
        self.gone = True

    def _send_with_the_client(self) -> None:
        Connection(self._address, float("inf"), self).request("PUT", f"/users/{self._subject}")

    def _send_plainly(self) -> None:
        while True:
            url, path = random.choice(self._address.urls), f"/users/{self._subject}"
            with suppress(httpx.TransportError):
                taking = httpx.Request("POST", url + FENCES_PATH, params={"path": path})
                if (fence := self.handle_request(taking)).is_success:
                    command = httpx.Request("PUT", url + path, headers={FENCE_HEADER: fence.text})
                    if "Retry-After" not in self.handle_request(command).headers:
                        return
            time.sleep(0.1)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        node, command = self._cluster.nodes[request.url.host], self._command
        fence, closed = request.headers.get(FENCE_HEADER), False
        delay = _lateness()

        def serve(api: Context) -> httpx.Response:
            time.sleep(delay)
            SENDER.set(Sender(Credential(CLUSTER, "token", ABSENT), has_left))
            try:
                if request.url.path == FENCES_PATH:
                    taken = api.catalog.take_fence(request.url.params["path"])
                    return httpx.Response(200, json=taken)
                api.catalog.begin_command(request.url.path, int(fence), needs_fence=True)
                time.sleep(_lateness())  # after the fence was checked, and before the commit
                command(api)
            except SkyfacetError as error:
                refusal = problem(error)
                return httpx.Response(
                    refusal.status_code, headers=refusal.raw_headers, content=refusal.body
                )
            return httpx.Response(204)

        def has_left() -> bool:
            """Answer, and sometimes freeze just afterwards."""
            answer = closed
            if not answer and random.random() < LATE_CHANCE / 3:
                time.sleep(random.uniform(0, LONGEST_DELAY))
            return answer

        try:
            return self._cluster.request(serve, node, seconds=3)
        except UnavailableError as error:
            closed = fence is None or random.random() < 0.5
            self._counts["commands left on their way"] += "timed out" in str(error)
            raise httpx.ReadError(str(error)) from None
