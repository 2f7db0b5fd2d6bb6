"""Asking another node before saying that the store is damaged, since this one may only misread it.

A question is encrypted and signed with a key that every node derives from the cluster's token. It
is its own credential, and all that it gets is one word. So no token goes to whoever listens at a
node's address, and that node's certificate need not be checked. An impostor cannot sign the word.
Nor is it worth keeping the question: that is good at one address, once in each process, and for a
few beats of the leader's lease. Those are counted since the nodes' clocks may disagree.
"""

import asyncio
import base64
import hmac
import random
import secrets
from contextlib import suppress
from dataclasses import dataclass, replace

import httpx
from cryptography.fernet import Fernet, InvalidToken
from fastapi.concurrency import run_in_threadpool
from starlette.types import Scope

from skyfacet.catalog import Catalog
from skyfacet.errors import DamagedError, UnauthorisedError, UnavailableError
from skyfacet.service.limits import REQUESTER
from skyfacet.state.cluster.nodes import all_nodes, lease_beat, live_nodes
from skyfacet.state.records import Node, decode, encode
from skyfacet.store import Ref

PATH = "/second-opinion"
QUESTION_HEADER, OPINION_HEADER = "Skyfacet-Question", "Skyfacet-Opinion"
SOUND, DAMAGED = "sound", "damaged"

MAX_ASKED = 3
CONNECT_SECONDS, ANSWER_SECONDS = 1.0, 5.0
SLOWEST_READ = 1e6  # bytes/s
VALID_BEATS = 5
MAX_REMEMBERED = 2**14  # questions that one process has opened


@dataclass(frozen=True)
class Question:
    """The question whether any of some ranges of the store is damaged, or any result of a run."""

    asker: str
    ranges: tuple[tuple[Ref, int], ...] = ()  # each with its start
    spare_ranges: tuple[tuple[Ref, int], ...] = ()  # of another copy, which must be damaged too
    run: str | None = None
    rows: bool = False  # as in the request to verify that run
    user: str = ""  # whose request found the damage, and whose share the work is charged to
    url: str | None = None  # of the node that is asked
    beat: int = 0  # of the lease, when it was asked
    nonce: str = ""  # which no other question has


def is_question(scope: Scope) -> bool:
    return scope["method"] == "GET" and scope["path"] == PATH


class SecondOpinions:
    """One API's means to ask the other nodes about damage, and to open their questions."""

    def __init__(self, catalog: Catalog, cluster_token: str, node: str) -> None:
        key = hmac.digest(cluster_token.encode(), b"skyfacet second opinion", "sha256")
        self._cipher = Fernet(base64.urlsafe_b64encode(key))
        self._signing_key = hmac.digest(key, b"answer", "sha256")
        self._catalog, self._node = catalog, node
        self._opened: dict[str, None] = {}  # nonces, oldest first; only the event loop uses it

    async def open(self, sealed: str) -> Question:
        """Return another node's new question. Behind a shared address, a node may get its own."""
        with suppress(InvalidToken):
            question = decode(Question, self._cipher.decrypt(sealed.encode()))
            if question.asker != self._node and question.nonce not in self._opened:
                self._opened[question.nonce] = None
                if len(self._opened) > MAX_REMEMBERED:
                    del self._opened[next(iter(self._opened))]
                if await run_in_threadpool(self._is_valid_here, question):
                    return question
        raise UnauthorisedError("Only another node of this cluster may ask that, and only once.")

    def _is_valid_here(self, question: Question) -> bool:
        own = [node.url for node in all_nodes(self._catalog) if node.name == self._node]
        return question.url in own and abs(lease_beat(self._catalog) - question.beat) <= VALID_BEATS

    def sign(self, question: Question, opinion: str) -> str:
        """Return the word that gives this opinion on this question, and on no other."""
        return hmac.digest(
            self._signing_key, f"{question.nonce} {opinion}".encode(), "sha256"
        ).hex()

    async def confirm(self, error: DamagedError) -> None:
        """Return if the error stands, and otherwise raise one that says why it may not."""
        seconds = sum(ref.size for ref, _ in error.ranges + error.spare_ranges) / SLOWEST_READ
        question = Question(self._node, error.ranges, error.spare_ranges)
        if error.ranges:
            await self._ask(question, error.ranges[0][0].key, seconds)

    async def confirm_problems(self, run: str, rows: bool, seconds: float) -> None:
        """Return if the problems that verifying a run has found stand, and otherwise raise."""
        await self._ask(Question(self._node, run=run, rows=rows), f"run {run}", seconds)

    async def _ask(self, question: Question, subject: str, seconds: float) -> None:
        """Return only if another node finds damage too, or the cluster has no other.

        Raises:
            UnavailableError: if one finds no damage, or none can tell.
        """
        others, able = await run_in_threadpool(self._other_nodes)
        question = replace(question, user=REQUESTER.get().user)
        for node in random.sample(able, min(len(able), MAX_ASKED)):
            beat = await run_in_threadpool(lease_beat, self._catalog)
            question = replace(question, url=node.url, beat=beat, nonce=secrets.token_hex(16))
            headers = {QUESTION_HEADER: self._cipher.encrypt(encode(question)).decode()}
            opinion = await _opinion_of(node, headers, ANSWER_SECONDS + seconds)
            if opinion == self.sign(question, DAMAGED):
                return
            if opinion == self.sign(question, SOUND):
                raise UnavailableError(
                    f"This node finds {subject} damaged, but {node.url} finds it sound: ask there, "
                    "and have this machine checked if that goes on."
                )
        if others:
            raise UnavailableError(
                f"This node finds {subject} damaged, and no other can yet confirm that: ask again, "
                "and check that the nodes are up and can reach each other's API."
            )

    def _other_nodes(self) -> tuple[list[Node], list[Node]]:
        """List the other nodes that have an API, and those of them that should be able to tell."""
        others = [n for n in all_nodes(self._catalog) if n.url and n.name != self._node]
        live = {node.name for node in live_nodes(self._catalog) if node.reaches_store}
        return others, [node for node in others if node.name in live]


async def _opinion_of(node: Node, headers: dict[str, str], seconds: float) -> str | None:
    """Return a node's word, or None if it is out of reach, slow or busy, or cannot tell."""
    timeout = httpx.Timeout(None, connect=CONNECT_SECONDS)
    with suppress(httpx.HTTPError, httpx.InvalidURL, OSError):
        async with (
            asyncio.timeout(seconds),
            httpx.AsyncClient(verify=False, trust_env=False, timeout=timeout) as http,
            http.stream("GET", f"{node.url}{PATH}", headers=headers) as answer,
        ):
            return answer.headers.get(OPINION_HEADER)
    return None
