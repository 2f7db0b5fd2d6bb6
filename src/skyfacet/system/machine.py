"""The cores, memory and address that this machine offers, and how workers share them."""

import ipaddress
import math
import os
import resource
import socket
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import psutil

from skyfacet.errors import BadInputError

LOOPBACK = "127.0.0.1"
UNIT_LOG = "SKYFACET_UNIT_LOG"
"""The variable that names the folder for gridders' logs, or is `off`."""

_LOOPBACK_AS_LISTED = f"{int.from_bytes(socket.inet_aton(LOOPBACK), sys.byteorder):08X}"
_MIB = 2**20
_CGROUPS = Path("/sys/fs/cgroup")
_USABLE_SHARE = 0.8  # the rest is slack, for the system and its page cache
_NODE_BYTES = 600 * _MIB  # supervisor, API and raylet, and the head and coordinator if it leads
_MAX_API_PROCESSES = 4  # more would each have too little of the budget for uploads
_GRIDDERS_SHARE, _GRIDDERS_LARGEST_SHARE = 0.4, 0.75
_SMALLEST_CAP = 640 * _MIB
_IDLE_ADDRESSES = 1408 * _MIB  # of a worker's libraries, stacks and unused heap
_USEFUL_GRIDDER_CAP = 1024 * _MIB  # with much less, wide fields of 4,096 pixels are refused
_ROOMY_GRIDDER_CAP = 2048 * _MIB  # a self-calibration of 16,384 pixels needs over 1.3 GiB
_LARGEST_GRIDDER_CAP = 12288 * _MIB  # 65,536 pixels with spectra need about 9 GiB
_USEFUL_FACET_CAP = 16384 * _MIB  # for one facet of those, with a flat model and a few w-planes


def file_system_of(path: Path) -> str:
    """Return the type of the file system that holds a path, such as `ext4`, or "" if unknown."""
    path = path.resolve()
    mounts = {Path(each.mountpoint): each.fstype for each in psutil.disk_partitions(all=True)}
    return next((mounts[each] for each in (path, *path.parents) if each in mounts), "")


def usable_cores() -> int:
    quotas = [limit[0] / limit[1] for limit in _cgroup_limits("cpu.max")]
    return math.ceil(min([len(os.sched_getaffinity(0)), *quotas]))


def usable_memory() -> int:
    limits = [*_cgroup_limits("memory.max"), *_cgroup_limits("memory.limit_in_bytes", "memory")]
    return min([psutil.virtual_memory().total, *(limit[0] for limit in limits)])


def address_room() -> int | None:
    """Return the bytes of addresses that `ulimit -v` leaves a worker's data, if it sets a limit.

    Raises:
        BadInputError: if that is too little for any worker.
    """
    if (limit := resource.getrlimit(resource.RLIMIT_AS)[0]) == resource.RLIM_INFINITY:
        return None
    if limit < (least := _IDLE_ADDRESSES + _SMALLEST_CAP):
        raise BadInputError(
            f"Each process may have only {limit // _MIB} MiB of addresses: "
            f"raise `ulimit -v` to {least // 1024} or more."
        )
    return limit - _IDLE_ADDRESSES


def memory_caps(
    memory: int, cores: int, gridder: int | None = None, facet: int | None = None
) -> tuple[int, int]:
    """Return the memory limits, in bytes, of each gridder and of the facet worker on a node.

    A cap that is given is kept, and the other is derived.
    """
    budget, most = _memory_for_workers(memory), address_room() or math.inf
    if gridder is None:
        roomy = min(cores * _ROOMY_GRIDDER_CAP, budget - _USEFUL_FACET_CAP / 2)
        wanted = max(cores * _USEFUL_GRIDDER_CAP, roomy, budget - _USEFUL_FACET_CAP)
        usual = max(_GRIDDERS_SHARE * budget, min(wanted, _GRIDDERS_LARGEST_SHARE * budget))
        for_gridders = usual if facet is None else budget - facet
        gridder = _rounded_memory_limit(
            min(for_gridders / max(cores, 1), _LARGEST_GRIDDER_CAP, most)
        )
    if facet is None:
        facet = _rounded_memory_limit(min(budget - cores * gridder, most))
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


def default_home() -> Path:
    return Path(os.environ.get("SKYFACET_HOME") or "~/.skyfacet").expanduser().absolute()


def require_own_folder(folder: Path) -> None:
    """Refuse a folder that belongs to another user, or in which another user has put something."""
    found = folder.stat()
    if found.st_uid != os.geteuid() or found.st_mode & stat.S_ISVTX:
        raise BadInputError(f"{folder} is not yours alone: use a new folder of your own.")
    for entry in folder.iterdir():
        with suppress(FileNotFoundError):
            if entry.lstat().st_uid not in (os.geteuid(), 0):
                raise BadInputError(f"{entry} is another user's: use a new folder of your own.")


def make_private_folder(folder: Path) -> None:
    """Create a folder, or take one of this user's own, and close it to all others."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    require_own_folder(folder)
    if (mode := stat.S_IMODE(folder.stat().st_mode)) & 0o077:
        folder.chmod(mode & ~0o077)
        require_own_folder(folder)  # it was open until now


class LocalSocket(NamedTuple):
    """A TCP socket of this machine that some process holds."""

    port: int
    peer_port: int  # 0 if it listens
    owner: int  # a user's id


def loopback_sockets() -> Iterator[LocalSocket]:
    """List the TCP sockets that are, or may be, one end of a connection on loopback."""
    for table in ("tcp", "tcp6"):
        with suppress(FileNotFoundError), Path("/proc/net", table).open() as lines:
            for line in islice(lines, 1, None):
                _, near, far, _, _, _, _, owner, _, inode, *_ = line.split()
                address, port = near.split(":")
                if inode != "0" and address[-8:] in (_LOOPBACK_AS_LISTED, "00000000"):
                    yield LocalSocket(int(port, 16), int(far.split(":")[1], 16), int(owner))


def raise_file_limit() -> int:
    """Raise this process's limit on open files as far as is allowed, and return the new limit."""
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit
