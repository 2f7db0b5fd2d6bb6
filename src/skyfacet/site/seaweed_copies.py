"""Finding out which of SeaweedFS's volume servers hold each object that has a name.

SeaweedFS's own comparison passes over read-only volumes, and takes needles with the same key for
the same. So each server is asked for each needle by its file id, which includes a random cookie.
"""

import base64
import hashlib
import math
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import islice
from typing import Any
from urllib.parse import quote

import httpx

from skyfacet.network.certificates import Keys

IS_FOLDER = 2**31  # in Go's file modes

_THREADS = 8
_BATCH = 1000  # needles


@dataclass
class Volume:
    """A volume in which some object is said to be."""

    servers: frozenset[str]  # those that have a volume of this number
    buckets: set[str] = field(default_factory=set)  # those with names that lead here
    lacking: Counter[str] = field(default_factory=Counter)  # needles that only others have

    @property
    def whole(self) -> list[str]:
        """The servers that gave every named needle which any of them has."""
        return sorted(self.servers - self.lacking.keys())

    def spare(self, copies: int) -> str | None:
        """Return a server whose copy may go, since `copies` others are whole."""
        if len(self.servers) <= copies or len(self.whole) < copies:
            return None
        return max(self.servers, key=lambda server: (self.lacking[server], server))


def client(keys: Keys, seconds: float) -> httpx.Client:
    return httpx.Client(verify=keys.client_context(), timeout=seconds, trust_env=False)


def survey(
    http: httpx.Client,
    filer: str,
    servers: Sequence[str],
    only: Collection[int] | None = None,
    read_above: float = math.inf,
) -> dict[int, Volume]:
    """Ask `servers` for every needle of every bucket, or for those in `only` these volumes.

    A name is made after all its copies and removed before them, so the store may be in use. A
    needle that no server has, as after a restore, makes no copy worse than another.
    The bytes are read and checked only in volumes that have more copies than `read_above`.
    """
    volumes, grown = _survey_once(http, filer, servers, only, read_above)
    if grown:  # a name led to each of these, so all their copies have been made by now
        volumes = {number: volumes[number] for number in volumes.keys() - grown}
        volumes |= _survey_once(http, filer, servers, grown, read_above)[0]
    return volumes


def _survey_once(
    http: httpx.Client,
    filer: str,
    servers: Sequence[str],
    only: Collection[int] | None,
    read_above: float,
) -> tuple[dict[int, Volume], set[int]]:
    """Also return the volumes that have gained a copy meanwhile, which was not asked."""
    held, volumes = holdings(http, servers), dict[int, Volume]()

    def needles() -> Iterator[tuple[Volume, str, dict[str, Any]]]:
        for file in files(http, f"https://{filer}", "/buckets"):
            for chunk in file.get("chunks") or []:
                number = chunk["fid"]["volume_id"]
                if only is None or number in only:
                    volume = volumes.setdefault(number, Volume(held.get(number, frozenset())))
                    volume.buckets.add(file["FullPath"].split("/")[2])
                    yield volume, file["FullPath"], chunk

    def lacking(volume: Volume, path: str, chunk: dict[str, Any]) -> list[str]:
        file_id = chunk["file_id"]
        codes = {at: http.head(f"https://{at}/{file_id}").status_code for at in volume.servers}
        if set(codes.values()) <= {httpx.codes.NOT_FOUND}:
            return []
        failed = [server for server, code in codes.items() if code != httpx.codes.OK]
        if len(volume.servers) > read_above:
            failed += _damaged(http, volume.servers.difference(failed), chunk)
        return failed if failed and _is_named(http, filer, path, file_id) else []

    listing = needles()
    with ThreadPoolExecutor(_THREADS) as pool:
        while batch := list(islice(listing, _BATCH)):
            answers = pool.map(lambda needle: lacking(*needle), batch)
            for (volume, _, _), failed in zip(batch, answers, strict=True):
                volume.lacking.update(failed)
    # A server that no longer has a volume answers from another's copy.
    still_held, grown = holdings(http, servers), set[int]()
    for number, volume in volumes.items():
        holders = still_held.get(number, frozenset())
        if holders - volume.servers:
            grown.add(number)
        volume.servers &= holders
    return volumes, grown


def holdings(http: httpx.Client, servers: Sequence[str]) -> dict[int, frozenset[str]]:
    """Return the servers that have each volume, by their own account."""
    held: dict[int, frozenset[str]] = {}
    for server in servers:
        for volume in _status(http, server)["Volumes"] or []:
            held[volume["Id"]] = held.get(volume["Id"], frozenset()) | {server}
    return held


def free_bytes(http: httpx.Client, server: str) -> int:
    return sum(disk.get("free", 0) for disk in _status(http, server)["DiskStatuses"])


def files(http: httpx.Client, filer: str, folder: str) -> Iterator[dict[str, Any]]:
    """Yield the filer's entry for every file below a folder."""
    for entry in entries(http, filer, folder):
        if entry["Mode"] & IS_FOLDER:
            yield from files(http, filer, entry["FullPath"])
        else:
            yield entry


def entries(http: httpx.Client, filer: str, folder: str) -> Iterator[dict[str, Any]]:
    page: dict[str, Any] = {"ShouldDisplayLoadMore": True, "LastFileName": ""}
    while page["ShouldDisplayLoadMore"]:
        after, as_json = {"lastFileName": page["LastFileName"]}, {"Accept": "application/json"}
        answer = http.get(f"{filer}{quote(folder)}/", params=after, headers=as_json)
        # A filer says the same if etcd fails during the listing.
        if answer.status_code == httpx.codes.NOT_FOUND and _entry(http, filer, folder) is None:
            return  # not made yet, or deleted meanwhile
        page = answer.raise_for_status().json()
        yield from page["Entries"] or []


def _damaged(http: httpx.Client, servers: Collection[str], chunk: dict[str, Any]) -> list[str]:
    """Read a needle, and return the servers whose bytes are not those that were written.

    If none has those, copies that are all alike make none worse than another.
    """
    digests = {at: _md5(http, f"https://{at}/{chunk['file_id']}") for at in servers}
    if len(found := set(digests.values())) == 1 and "" not in found:
        return []
    return [at for at, digest in digests.items() if digest != chunk.get("e_tag")]


def _md5(http: httpx.Client, url: str) -> str:
    """Return a needle's digest as a filer writes it, or nothing if it cannot be read whole."""
    try:
        data = http.get(url).raise_for_status().content
    except (httpx.HTTPStatusError, httpx.RemoteProtocolError, httpx.DecodingError):
        return ""  # a server that meets a wrong checksum may break off
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def _status(http: httpx.Client, server: str) -> Any:
    return http.get(f"https://{server}/status").raise_for_status().json()


def _is_named(http: httpx.Client, filer: str, path: str, file_id: str) -> bool:
    entry = _entry(http, f"https://{filer}", path) or {}
    return any(chunk["file_id"] == file_id for chunk in entry.get("chunks") or [])


def _entry(http: httpx.Client, filer: str, path: str) -> Any:
    answer = http.get(f"{filer}{quote(path)}", params={"metadata": "true"})
    return None if answer.status_code == httpx.codes.NOT_FOUND else answer.raise_for_status().json()
