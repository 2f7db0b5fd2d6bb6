"""What a call between workers costs each end, between network namespaces with TLS or on one node.

A request names four subgrids and its reply has four arrays, as when a gridder reads the model.
Every reply is checked. It needs root or user namespaces. The last line is JSON.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from itertools import cycle
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
import psutil

from skyfacet.network.certificates import Authority
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.runtime.streams.calls import Streams
from skyfacet.runtime.streams.router import Router
from skyfacet.scheduler.messages import FacetIncarnation, Worker
from skyfacet.system import allocator
from skyfacet.system.machine import raise_file_limit
from skyfacet.transform.layout import FourierBinRange, Subgrid
from tests.faults import network, sandbox

SIZES = 1 << 10, 1 << 17, 1 << 20, 1 << 22
IN_FLIGHT, LONE_SECONDS = 16, 0.004
SECRET, PORT = b"only this sandbox can reach it", 7406
VALUES = np.arange(1 << 22) * (1 + 1j)  # too many for the cache, like a model's
BANDS = [FourierBinRange(tuple(range(first, first + 8)), 20, 120) for first in range(8)]
SUBGRIDS = [Subgrid(1, y, x) for y, x in zip(BANDS[:4], BANDS[4:], strict=True)]
REQUEST = "run/step/1", [FacetIncarnation(1, 1, Worker("host", "node1", 1 << 34))], SUBGRIDS

Send = Callable[..., Future[Any]]


class Host:
    THREAD_POOLS: ClassVar[Mapping[str, int]] = {"work": 8}

    def extract(self, start: int, size: int, *_: object) -> list[np.ndarray]:
        return [VALUES[start + part * size // 64 :][: size // 64] for part in range(4)]

    def used(self) -> tuple[float, int]:
        """Return this process's CPU seconds and resident bytes."""
        return time.process_time(), psutil.Process().memory_info().rss


def cost_of_calls(
    sends: list[Send], size: int, seconds: float, is_lone: bool = False
) -> dict[str, float]:
    """Make calls over each connection in turn, and return what one costs.

    They overlap, unless each `is_lone` and so must wake every thread, with cold caches.
    """
    there, here = sends[0](Host.used).result()[0], time.process_time()
    began, calls, waiting, turns = time.monotonic(), 0, deque(), cycle(sends)
    while (is_early := time.monotonic() < began + seconds) or waiting:
        if is_early and len(waiting) < (1 if is_lone else IN_FLIGHT):
            start, calls = calls * size // 16 % (len(VALUES) // 2), calls + 1
            waiting.append((start, next(turns)(Host.extract, start, size, *REQUEST)))
        else:
            start, reply = waiting.popleft()
            assert reply.result()[-1][-1] == VALUES[start + size // 16 - 1], "A reply is wrong."
            if is_lone:
                time.sleep(LONE_SECONDS)
    wall, here = time.monotonic() - began, time.process_time() - here
    there = sends[0](Host.used).result()[0] - there
    return {
        "gb_per_second": round(calls * size / wall / 1e9, 2),
        "caller_ms": round(1e3 * here / calls, 3),
        "host_ms": round(1e3 * there / calls, 3),
    }


def measure(sends: list[Send], seconds: float) -> dict[str, object]:
    before, began = sends[0](Host.used).result(), time.monotonic()
    for reply in [send(Host.used) for send in sends]:
        reply.result()
    after, greeting = sends[0](Host.used).result(), (time.monotonic() - began) / len(sends)
    ms, kb = np.subtract(after, before) * (1e3, 1e-3) / len(sends)
    print(f"Each of {len(sends)} connections cost the host {ms:.2f} ms and {kb:.0f} kB.")
    costs = {}
    for size in SIZES:
        costs[size] = cost_of_calls(sends, size, seconds)
        print(f"{size >> 10:5} KiB: {costs[size]}", flush=True)
    lone = cost_of_calls(sends, SIZES[0], seconds, is_lone=True)
    small, large = costs[SIZES[0]], costs[SIZES[-1]]
    figures = {"connections": len(sends), "gb_per_second": large["gb_per_second"]}
    figures["wall_ms_to_connect"] = round(1e3 * greeting, 2)
    for end in ("caller", "host"):
        each_byte = (large[f"{end}_ms"] - small[f"{end}_ms"]) / (SIZES[-1] - SIZES[0])
        figures |= {f"{end}_ms": small[f"{end}_ms"], f"{end}_ns": round(1e6 * each_byte, 2)}
        figures[f"{end}_lone_ms"] = lone[f"{end}_ms"]
    return figures


def serve(name: str, keys: Path) -> None:
    directory = WorkerDirectory(SECRET, str(keys))
    Router("0.0.0.0", PORT, keys)
    Streams(directory, keys=keys).serve(directory.listen(name), name, Host())
    print("ready", flush=True)
    threading.Event().wait()


def connections_to(streams: Streams, name: str, count: int) -> list[Send]:
    """Return a way to call over each of many connections, which one thread serves."""

    def new_connection() -> Send:
        links = {}

        def send(*call: Any) -> Future[Any]:
            streams._links = links  # it would keep only one for each worker
            return streams.send(name, *call)

        return send

    return [new_connection() for _ in range(count)]


def main(arguments: argparse.Namespace) -> None:
    sandbox.enter()
    far = network.Network().add("far")
    name, prefix = f"host@{far.address}:{PORT}", [] if arguments.one_node else far.prefix
    with tempfile.TemporaryDirectory() as folder:
        keys = Authority.from_secret(os.urandom(32)).issue(Path(folder), [far.address]).folder
        command = [*prefix, sys.executable, "-m", "benchmarks.calls", "--serve", name, folder]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as host:
            sockets = folder if arguments.one_node else f"{folder}/elsewhere"
            streams = Streams(WorkerDirectory(SECRET, sockets), keys=keys)
            try:
                host.stdout.readline()
                sends = connections_to(streams, name, arguments.connections)
                print(json.dumps(measure(sends, arguments.seconds)))
            finally:
                streams.close()
                host.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=2, help="for each size of reply")
    parser.add_argument("--one-node", action="store_true", help="call within one namespace")
    parser.add_argument("--serve", nargs=2, help=argparse.SUPPRESS)
    given = parser.parse_args()
    raise_file_limit()
    allocator.reuse_buffers()
    serve(given.serve[0], Path(given.serve[1])) if given.serve else main(given)
