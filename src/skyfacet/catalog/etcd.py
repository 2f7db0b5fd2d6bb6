"""A catalog in etcd, through the JSON gateway of its v3 API.

A key's version is its `mod_revision`. Reads are linearisable, and are repeated on other members.
A commit is sent once: a second copy could fail on the first one's changes and so report that
nothing happened, or the first could land after the second was acknowledged.

A cluster that is restored from a backup gives out versions for a second time. It has a new cluster
id, and a process that has known another id refuses it, so no version from before is ever expected.
That shows only in an answer, so each commit also expects the name of the last restore.
"""

import ssl
import weakref
from base64 import b64decode, b64encode
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import httpx

from skyfacet.catalog import IS_TENTATIVE, Entry, Prefix, check_commit, check_keys, key_range
from skyfacet.catalog.etcd_space import NO_SPACE, EtcdSpace
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.network.failover import Failover

Json = dict[str, Any]

GET_SECONDS = 1.5
"""The timeout for reading one key. An etcd member that takes longer is paused or cut off."""

WORK_SECONDS = 5.0
"""The timeout for a commit, one page of a scan, or a read of several keys."""

PATIENCE_SECONDS = 6.0
"""How long a read is retried, which is enough for etcd to elect a new leader."""

PAGE_KEYS = 2000

_LIMITS = {
    "request is too large": "--max-request-bytes=10485760",
    "larger than max": "--max-request-bytes=10485760",
    "too many operations": "--max-txn-ops=128",
}
"""What etcd says of a request that no repeat can get through, and the setting that allows it."""

UNCOPIED = b"site/uncopied"
"""A key outside every namespace. A restored cluster has it until its quorum is a majority of the
site's members, and never again."""

RESTORE = b"site/restore"
"""Likewise: a random value that each restore writes."""


class EtcdCatalog:
    """A catalog that is kept in an etcd cluster, and fails over between its members."""

    def __init__(
        self, members: Sequence[str], namespace: str, tls: ssl.SSLContext | None = None
    ) -> None:
        self._scheme = "https" if tls else "http"
        self._cluster_id: str | None = None
        self._same_restore: Json | None = None  # the comparison that every commit makes
        self._namespace = f"/{namespace}/"
        self._members = Failover(members, PATIENCE_SECONDS)
        self._http = httpx.Client(
            # A member with no leader then refuses at once, instead of waiting for one.
            headers={"Grpc-Metadata-Hasleader": "true"},
            verify=tls or False,
            trust_env=False,
        )
        del self._http.headers["Accept"]  # with it, etcd logs a warning for every request
        weakref.finalize(self, self._http.close).atexit = False
        self._space = EtcdSpace(self._http, [self._url(member) for member in members])

    def get(self, key: str) -> Entry | None:
        found = self._read("range", {"key": self._key(key)}, GET_SECONDS).get("kvs")
        return _decode_entry(found[0]) if found else None

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        """Read several keys in one read-only transaction, which is linearisable and
        safe to repeat.
        """
        check_keys(keys)
        reads = {"success": [{"request_range": {"key": self._key(key)}} for key in keys]}
        reply = self._read_much("txn", reads)
        found = (each["response_range"].get("kvs") for each in reply.get("responses", []))
        return {
            key: _decode_entry(items[0]) for key, items in zip(keys, found, strict=True) if items
        }

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._scan(prefix, keys_only=False)

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        start, end = map(_base64_text, key_range(self._namespace + prefix, self._namespace + after))
        return self._entries_in(
            self._read_much("range", {"key": start, "range_end": end, "limit": limit})
        )

    def versions(self, prefix: str) -> dict[str, int]:
        return {key: entry.version for key, entry in self._scan(prefix, keys_only=True).items()}

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        compare = [
            {"key": self._key(key), "target": "MOD", "result": "EQUAL", "mod_revision": version}
            for key, version in expect.items()
        ]
        puts = [
            {"request_put": {"key": self._key(key), "value": _base64_text(value)}}
            for key, value in put.items()
        ]
        deletes = [{"request_delete_range": self._range(key)} for key in delete]
        if self._same_restore is None:
            self._same_restore = self._find_restore()
        elif not IS_TENTATIVE.get():
            self._find_working_member()
        # A member would answer comparisons alone from its own state, which may be stale. With a
        # read among them, it first catches up with the leader.
        requests = puts + deletes or [{"request_range": {"key": self._key("")}}]
        transaction = {"compare": [*compare, self._same_restore], "success": requests}
        timeout = GET_SECONDS if IS_TENTATIVE.get() else WORK_SECONDS
        self._space.note_written(sum(len(key) + len(value) for key, value in put.items()))
        reply = self._members.once(partial(self._post, "txn", transaction, timeout))
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    def is_nearly_full(self, share_of_reserve: float = 1.0) -> bool:
        return self._members.once(
            lambda member: self._space.is_nearly_full(self._url(member), share_of_reserve)
        )

    def _scan(self, prefix: str, keys_only: bool) -> dict[str, Entry]:
        start, end = key_range(self._namespace + prefix)
        request: Json = {"range_end": _base64_text(end), "limit": PAGE_KEYS, "keys_only": keys_only}
        entries: dict[str, Entry] = {}
        while True:
            page = self._read_much("range", request | {"key": _base64_text(start)})
            request.setdefault("revision", page["header"]["revision"])
            entries |= self._entries_in(page)
            if not page.get("more"):
                return entries
            start = b64decode(page["kvs"][-1]["key"]) + b"\0"

    def _entries_in(self, page: Json) -> dict[str, Entry]:
        items = ((b64decode(item["key"]).decode(), item) for item in page.get("kvs", []))
        return {key.removeprefix(self._namespace): _decode_entry(item) for key, item in items}

    def _find_working_member(self) -> None:
        """Make a cheap, repeatable read, so that it is what meets a dead etcd member or an
        election.
        """
        self.get("")

    def _find_restore(self) -> Json:
        """Return a comparison that fails after any later restore. It also finds a working member.

        Raises:
            UnavailableError: if a commit would be on too few members.
        """
        name = {"key": _base64_text(RESTORE)}
        found = self._read(
            "range", name | {"range_end": _base64_text(UNCOPIED + b"\0")}, GET_SECONDS
        )
        values = {b64decode(each["key"]): each.get("value") for each in found.get("kvs", [])}
        if UNCOPIED in values:
            raise UnavailableError(
                "The catalog has been restored, and some of its members have yet to copy it: "
                "see `skyfacet site status`."
            )
        if RESTORE in values:
            return name | {"target": "VALUE", "result": "EQUAL", "value": values[RESTORE]}
        return name | {"target": "MOD", "result": "EQUAL", "mod_revision": 0}

    def _read_much(self, method: str, request: Json) -> Json:
        """Make a read that may be large: first with a short timeout, and then with a long one.

        Most reads are quick. One that is not may be large, or its etcd member may be dead.
        """
        with suppress(UnavailableError):
            return self._members.once(partial(self._post, method, request, GET_SECONDS))
        self._find_working_member()
        return self._read(method, request, WORK_SECONDS)

    def _read(self, method: str, request: Json, timeout: float) -> Json:
        return self._members.repeat(partial(self._post, method, request, timeout))

    def _post(self, method: str, request: Json, timeout: float, member: str) -> Json:
        try:
            url = f"{self._url(member)}/v3/kv/{method}"
            response = self._http.post(url, json=request, timeout=timeout)
            reply: Json = response.json()
        except (httpx.HTTPError, ValueError) as error:
            raise _unavailable(member, f"{type(error).__name__} {error}".strip()) from error
        if response.is_error and NO_SPACE in reply.get("message", ""):
            self._space.reclaim_in_background(self._url(member))
            raise UnavailableError("The catalog is full, and is making room: try again shortly.")
        for words, setting in _LIMITS.items() if response.is_error else ():
            if words in reply.get("message", ""):
                raise BadInputError(
                    f"This is too large for the site's etcd ({reply['message']}): use fewer "
                    f"sources, tiles or parts, or ask an admin to start etcd with {setting}."
                )
        if response.is_error:
            raise _unavailable(member, reply.get("message", response.reason_phrase))
        self._cluster_id = self._cluster_id or reply["header"]["cluster_id"]
        if reply["header"]["cluster_id"] != self._cluster_id:
            raise UnavailableError(
                f"The catalog at {member} has been restored or replaced since this process "
                "started: restart the node."
            )
        return reply

    def _url(self, member: str) -> str:
        return f"{self._scheme}://{member}"

    def _range(self, key: str) -> Json:
        if not isinstance(key, Prefix):
            return {"key": self._key(key)}
        start, end = key_range(self._namespace + key)
        return {"key": _base64_text(start), "range_end": _base64_text(end)}

    def _key(self, key: str) -> str:
        return _base64_text((self._namespace + key).encode())


def _unavailable(member: str, reason: str) -> UnavailableError:
    return UnavailableError(
        f"The catalog is out of reach ({member}: {reason}): check that most etcd members are up."
    )


def _base64_text(data: bytes) -> str:
    return b64encode(data).decode()


def _decode_entry(item: Json) -> Entry:
    return Entry(b64decode(item.get("value", "")), int(item["mod_revision"]))
