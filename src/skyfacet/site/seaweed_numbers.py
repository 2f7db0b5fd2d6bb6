"""Keeping a SeaweedFS master from giving a new volume the number of one that exists.

A master counts on from the highest number on its own disk, which may be empty or old, or on the
volume servers that have joined so far. So its launcher asks all of them before each start.
"""

import base64
import json
import os
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx

from skyfacet.site import seaweed_copies


def highest_in_use(http: httpx.Client, servers: Sequence[str], waiting: Callable[[], None]) -> int:
    """Wait until each volume server has answered, and return the highest number that any has.

    `waiting` is called after each round in which some stayed silent.
    """
    highest, silent, reported = 0, list(servers), list[str]()
    while True:
        for server in list(silent):
            with suppress(httpx.HTTPError):
                highest = max([highest, *seaweed_copies.holdings(http, [server])])
                silent.remove(server)
        if not silent:
            return highest
        if silent != reported:
            reported = list(silent)
            print(f"This master makes no volume until it hears from {silent}.", file=sys.stderr)
        waiting()
        time.sleep(0.5)


def count_on_from(highest: int, folder: Path) -> None:
    """Raise the number in the last snapshot of a stopped master's Raft state, or make one.

    A master takes the highest of all the numbers in its snapshot and its log.
    """
    snapshots = folder / "snapshot"
    snapshots.mkdir(parents=True, exist_ok=True)
    file, snapshot = snapshots / "0_0.ss", dict[str, Any](lastIndex=0, lastTerm=0, state="")
    for each in sorted(snapshots.iterdir()):
        checksum, _, body = each.read_bytes().partition(b"\n")
        if checksum == b"%08x" % zlib.crc32(body) and body:
            file, snapshot = each, json.loads(body)
        else:  # the master was killed while it wrote this, and so has not yet shortened its log
            each.unlink()
    state = json.loads(base64.b64decode(snapshot["state"]) or "{}")
    if state.get("maxVolumeId", 0) >= highest:
        return
    state["maxVolumeId"] = highest
    snapshot["state"] = base64.b64encode(json.dumps(state).encode()).decode()
    snapshot["path"] = str(file.relative_to(folder.parent))
    body = json.dumps(snapshot).encode()
    with (folder / "snapshot.new").open("wb") as new:
        new.write(b"%08x\n%b" % (zlib.crc32(body), body))
        new.flush()
        os.fsync(new.fileno())
    Path(new.name).replace(file)
