"""What a stretch of work costs a whole site, for each byte of visibilities."""

import os
import re
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

import psutil

from benchmarks.site import Site, command_of
from skyfacet.state.records import VISIBILITY_BYTES
from tests.faults import sandbox

_VOTERS = "etcd", "ceph-mon"
"""Their idle CPU time, writing and traffic drown the rest, so their work is counted in calls."""
# What a machine sends to others, but for the ports of the voters and their witnesses.
_COUNTING = """
table ip traffic {
    set voters { type inet_service; elements = { 2379, 2380, 2381, 3300, 3320 } }
    chain sent {
        type filter hook output priority 0
        oif lo accept
        tcp sport @voters accept
        tcp dport @voters accept
        counter
    }
}
"""
_SENT = re.compile(r"counter packets \d+ bytes (\d+)")
_CALLS = re.compile(r'^grpc_server_started_total\{grpc_method="(?:Txn|Range)".*\} (\S+)', re.M)
_LOOKS = 5  # of a second each, at an idle site


class Meter:
    """It leaves out what the site uses when idle, so make it while that is so.

    It pauses Ceph's watchers for good. Their probes send 1.5 MB a second from each machine, and
    less while it is busy, so no idle rate could stand for them.
    """

    def __init__(self, site: Site) -> None:
        self._site, self.legs = site, dict[str, dict[str, float]]()
        self._namespaces = [(), *(host.prefix for host in site.hosts)]  # with the client's own
        for prefix in self._namespaces:
            sandbox.run(*prefix, "nft", "-f", "-", script=_COUNTING)
        for process in site.processes():
            if "skyfacet.site.ceph watch" in command_of(process):
                process.suspend()
        looks = [self._counters()]
        for _ in range(_LOOKS):
            time.sleep(1)
            looks.append(self._counters())
        pairs = list(pairwise(looks))
        self._idle = {
            name: statistics.median((b[name] - a[name]) / (b["time"] - a["time"]) for a, b in pairs)
            for name in looks[0]
        }

    @contextmanager
    def leg(self, name: str, visibilities: int) -> Iterator[None]:
        """Add the block's costs to `legs`. Bytes are for each visibility."""
        before = self._counters()
        yield
        after, gb = self._counters(), visibilities * VISIBILITY_BYTES / 1e9
        seconds = after["time"] - before["time"]
        used = {each: after[each] - before[each] - seconds * self._idle[each] for each in after}
        figures = {
            "cpu_s_per_gb": used["cpu"] / gb,
            "wire_bytes": used["wire"] / visibilities,
            "disk_bytes": used["disk"] / visibilities,
            "catalog_calls_per_gb": used["calls"] / gb,
            "client_cpu_s_per_gb": (after["client"] - before["client"]) / gb,
            "seconds": seconds,
        }
        self.legs[name] = {each: round(value, 1) for each, value in figures.items()}
        print(name, self.legs[name], flush=True)

    def _counters(self) -> Counter[str]:
        found = Counter(time=time.monotonic(), client=sum(os.times()[:4]))
        for process in self._site.processes():
            with suppress(psutil.Error):
                if Path(command_of(process).partition(" ")[0]).name not in _VOTERS:
                    found["cpu"] += sum(process.cpu_times()[:2])
                    io = process.io_counters()
                    found["disk"] += io.read_bytes + io.write_bytes
        for prefix in self._namespaces:
            listed = subprocess.check_output([*prefix, "nft", "list table ip traffic"], text=True)
            found["wire"] += sum(map(int, _SENT.findall(listed)))
        found["calls"] = sum(map(float, _CALLS.findall("".join(self._site.catalog_metrics))))
        return found
