"""Write objects to a store and read them back, with no gridding, from several machines at once.

    write   put new objects until the time or the space is used up
    read    read another run's objects at random
    churn   put, read and delete, to see how long requests take while something fails

Every read is checked, and so is every acknowledged object that remains at the end of a churn. The
processor time is this whole machine's, so that it includes the store's servers and the network.
"""

import argparse
import os
import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import psutil

from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import Ref, Store, find_damage, read, write
from skyfacet.system import allocator


@dataclass(frozen=True)
class Request:
    verb: str
    began: float  # Unix time, to compare with when a fault struck
    seconds: float  # until it succeeded, with any retries
    size: int


class Load:
    def __init__(self, store: Store, size: int, refs: list[Ref]) -> None:
        self.store, self.refs, self.requests = store, refs, list[Request]()
        self._noise, self._lock = np.random.default_rng().bytes(2 * size), threading.Lock()
        self._size = size

    def put(self) -> None:
        data = memoryview(self._noise)[random.randrange(self._size) :][: self._size]
        key = f"benchmark/{os.urandom(8).hex()}"
        self._timed("put", lambda: self.refs.append(write(self.store, key, data)))

    def get(self) -> None:
        ref = random.choice(self.refs)
        self._timed("get", lambda: read(self.store, ref))

    def churn(self, keep: int) -> None:
        self.put()
        with self._lock:
            ref = self.refs.pop(random.randrange(len(self.refs)))
        self._timed("get", lambda: read(self.store, ref))
        if len(self.refs) < keep:
            self.refs.append(ref)
        else:
            self._timed("delete", lambda: self.store.delete(ref.key))

    def _timed(self, verb: str, call: Callable[[], object]) -> None:
        began, started = time.time(), time.monotonic()
        while True:
            try:
                call()
                break
            except UnavailableError:
                time.sleep(0.2)
        size = 0 if verb == "delete" else self._size
        self.requests.append(Request(verb, began, time.monotonic() - started, size))


def main(arguments: argparse.Namespace) -> None:
    allocator.reuse_buffers()
    store = open_store(arguments.store, cache_puts=not arguments.as_gridder)
    size, saved = int(arguments.megabytes * 1e6), arguments.record.with_suffix(".refs")
    refs = (
        msgspec.json.decode(saved.read_bytes(), type=list[Ref]) if arguments.mode == "read" else []
    )
    load, keep = Load(store, size, refs), int(arguments.gigabytes * 1e9 / size)
    step = {"write": load.put, "read": load.get, "churn": lambda: load.churn(keep)}[arguments.mode]
    list(store.keys("none/"))  # so that connecting is not timed
    time.sleep(max(0.0, arguments.start_at - time.time()))
    started, busy = time.monotonic(), _busy_seconds()

    def work(_: int) -> None:
        while time.monotonic() < started + arguments.seconds:
            if arguments.mode == "write" and len(refs) >= keep:
                return
            step()

    with ThreadPoolExecutor(arguments.threads) as threads:
        list(threads.map(work, range(arguments.threads)))
    seconds, busy = time.monotonic() - started, _busy_seconds() - busy
    saved.write_bytes(msgspec.json.encode(refs))
    arguments.record.write_bytes(msgspec.json.encode(load.requests))
    damage = list(find_damage(store, refs)) if arguments.mode == "churn" else []
    moved = sum(request.size for request in load.requests)
    times = [request.seconds for request in load.requests]
    print(
        f"{arguments.mode}: {moved / seconds / 1e6:.0f} MB/s, {1e9 * busy / moved:.1f} CPU s/GB, "
        f"{len(times)} requests, median {np.median(times):.2f} s, longest {max(times):.1f} s, "
        f"{getattr(store, 'hedges', 0)} hedged, {len(damage)} of {len(refs)} objects damaged"
    )
    sys.exit("\n".join(damage) or None)


def _busy_seconds() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("mode", choices=["write", "read", "churn"])
    add("store", help="its URL")
    add("record", type=Path, help="for every request's time; the objects' names go beside it")
    add("--seconds", type=float, default=20)
    add("--gigabytes", type=float, default=2, help="the most to keep in the store")
    add("--megabytes", type=float, default=16, help="in each object")
    add("--threads", type=int, default=4)
    add("--start-at", type=float, default=0, help="a Unix time, so that machines start together")
    add("--as-gridder", action="store_true", help="open the store as a gridder does")
    main(parser.parse_args())
