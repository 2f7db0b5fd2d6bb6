"""The cores, memory and address that this machine offers, and how workers share them."""

import ipaddress
import math
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from skyfacet.errors import BadInputError

LOOPBACK = "127.0.0.1"
UNIT_LOG = "SKYFACET_UNIT_LOG"
"""The variable that names the folder for gridders' logs, or is `off`."""

_MIB = 2**20
_CGROUPS = Path("/sys/fs/cgroup")
_USABLE_SHARE = 0.8  # the rest is slack, for the system and its page cache
_NODE_BYTES = 600 * _MIB  # supervisor, API and raylet, and the head and coordinator if it leads
_MAX_API_PROCESSES = 4  # more would each have too little of the budget for uploads
_GRIDDERS_SHARE = 0.4
_SMALLEST_CAP = 640 * _MIB
_USEFUL_GRIDDER_CAP = 1024 * _MIB  # with much less, wide fields of 4,096 pixels are refused
_LARGEST_GRIDDER_CAP = 2048 * _MIB


def usable_cores() -> int:
    quotas = [limit[0] / limit[1] for limit in _cgroup_limits("cpu.max")]
    return math.ceil(min([len(os.sched_getaffinity(0)), *quotas]))


def usable_memory() -> int:
    limits = [*_cgroup_limits("memory.max"), *_cgroup_limits("memory.limit_in_bytes", "memory")]
    return min([psutil.virtual_memory().total, *(limit[0] for limit in limits)])


def memory_caps(
    memory: int, cores: int, gridder: int | None = None, facet: int | None = None
) -> tuple[int, int]:
    """Return the memory limits, in bytes, of each gridder and of the facet worker on a node.

    A cap that is given is kept, and the other is derived.
    """
    budget = _memory_for_workers(memory)
    if gridder is None:
        usual = max(_GRIDDERS_SHARE * budget, min(cores * _USEFUL_GRIDDER_CAP, 0.75 * budget))
        for_gridders = usual if facet is None else budget - facet
        gridder = _rounded_memory_limit(min(for_gridders / max(cores, 1), _LARGEST_GRIDDER_CAP))
    if facet is None:
        facet = _rounded_memory_limit(budget - cores * gridder)
    return gridder, facet


def affordable_cores(
    memory: int, cores: int, gridder: int | None = None, facet: int | None = None
) -> int:
    """Return how many gridders, at most one for each core, fit in a node's memory."""
    room = _memory_for_workers(memory) - (facet or _SMALLEST_CAP)
    return max(min(cores, int(room // (gridder or _SMALLEST_CAP))), 1)


def api_processes(cores: int) -> int:
    """Choose how many API processes a node runs: one for every two cores, up to a limit.

    That is enough for an ingest, whose senders may want the other half of the cores.
    """
    return min(max(cores // 2, 1), _MAX_API_PROCESSES)


def own_address(host: str | None, catalog: str) -> str:
    """Return the IPv4 address of `host`, or else this machine's on its route to the catalog."""
    first_member = urlsplit(f"//{urlsplit(catalog).netloc.split(',')[0]}").hostname
    try:
        address = socket.gethostbyname(host) if host else _address_towards(first_member or LOOPBACK)
    except OSError as error:
        raise BadInputError(
            f"Cannot tell this node's address ({error.strerror}): give it with --host."
        ) from None
    if ipaddress.ip_address(address).is_unspecified:
        raise BadInputError("Give --host an address at which other nodes can reach this one.")
    return address


def _address_towards(peer: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((peer, 1))  # sends nothing
        return route.getsockname()[0]


def _memory_for_workers(memory: int) -> float:
    return _USABLE_SHARE * memory - _NODE_BYTES


def _rounded_memory_limit(size: float) -> int:
    return max(int(size) // _MIB * _MIB, _SMALLEST_CAP)


def _cgroup_limits(name: str, controller: str = "") -> Iterator[list[int]]:
    """Yield the numbers in the file `name` of our control group and of each above it, where set."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers != controller:
            continue
        group = Path(path.lstrip("/"))
        for level in (group, *group.parents):
            try:
                words = (_CGROUPS / controller / level / name).read_text().split()
                yield [int(word) for word in words]
            except (OSError, ValueError):  # no such level here, or "max"
                continue
