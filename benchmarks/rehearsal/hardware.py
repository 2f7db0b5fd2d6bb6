"""The machines of a rehearsal: their rates, and the queues for their cores, links and disks."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from skyfacet.admission.workflows.cube_costs import FETCH_SECONDS, WRITE_SECONDS
from skyfacet.system.machine import memory_caps

GIB = 2**30
STORED_BYTES = 12.2
"""What a visibility of the true run takes in the store, with its weight and its coordinates."""


@dataclass(frozen=True)
class Hardware:
    """A cluster of like nodes, each of which also holds a share of the store.

    Rates are in bytes a second, and costs in CPU seconds for each byte. journal/rehearsal.md says
    where each default was measured.
    """

    nodes: int
    cores: int  # of each
    gib: float  # of each
    link: float = 1.25e9  # each way
    uplink: float = 25e9  # of each rack, each way
    disk: float = 1e9
    copies: int = 3
    ingest: float = 0.0  # of visibilities at 8 bytes each, beside the run
    generating: float = 0.0  # CPU seconds for a visibility, if the data are generated and not read
    slowness: float = 1.0  # of a core while all are busy, against one of this machine's
    spread: float = 0.1  # the standard deviation of the logarithms of the machines' speeds

    logs: bool = False  # the gridders' disks keep every unit until it is in checkpoints
    is_remote: bool = True  # the store is Ceph, and not a folder
    fetch_cost: float = FETCH_SECONDS
    write_cost: float = WRITE_SECONDS
    cached_cost: float = 0.3e-9  # to read from a node's cache, or to fill it
    cache_hits: float = 0.92  # when data are read again
    ingest_cost: float = 29e-9
    export_cost: float = 1.7e-9  # of the one client, a file at a time: journal/exports.md
    exchange_cost: float = 1e-9  # at each end of a call between workers: journal/streams.md
    adding_cost: float = 1e-9  # for a facet to add a solver's sums to its own
    exchange_threads: float = 1.7  # among which a facet worker shares that, since it needs no GIL

    exchange_call_seconds: float = 1e-3  # at each end
    piece_seconds: float = 0.85e-3  # at each end, for up to 512 KiB of a table, with its bytes
    call_seconds: float = 0.24e-3  # of the coordinator's loop, for a call to a worker
    backend_call_seconds: float = 0.39e-3  # and for one to etcd or Ceph
    call_thread_seconds: float = 0.7e-3  # besides, of its other threads and of waking them all
    handshake_seconds: float = 0.8e-3  # of a coordinator, with each worker
    network_latency: float = 0.5e-3
    catalog_latency: float = 3e-3
    store_latency: float = 10e-3

    rack_nodes: int = 40
    failover_seconds: float = 10.0  # from the leader's loss until the next coordinator runs
    head_notices_seconds: float = 9.0  # after which Ray's head reports a lost node

    @property
    def gridders(self) -> int:
        return self.nodes * self.cores

    @property
    def caps(self) -> tuple[int, int]:
        """The default memory limits of a gridder and of a facet worker."""
        return memory_caps(int(self.gib * GIB), self.cores)

    @property
    def node_names(self) -> list[str]:
        return [f"node{number:04}" for number in range(self.nodes)]

    def rack_of(self, node: str) -> str:
        return f"rack{int(node.removeprefix('node')) // self.rack_nodes:02}"

    @property
    def between_racks(self) -> float:
        """The share of a node's traffic that leaves its rack, as its peers are spread evenly."""
        return max(self.nodes - self.rack_nodes, 0) / max(self.nodes - 1, 1)

    @property
    def left_by_ingest(self) -> tuple[float, float, float, float]:
        """The shares of the cores, links, uplinks and disks that an ingest leaves to the runs."""
        stored = self.ingest * STORED_BYTES / 8 / self.nodes
        moved = stored * (self.copies + 1)  # what is written is read back
        busy = self.ingest * self.ingest_cost / self.gridders
        of_rack = moved * self.rack_nodes * self.between_racks
        return 1 - busy, 1 - moved / self.link, 1 - of_rack / self.uplink, 1 - moved / self.disk


@dataclass
class Meter:
    """Tells the queues whether the work that they are given would grow with a pass's units."""

    is_for_units: bool = False

    @contextmanager
    def for_units(self, is_so: bool = True) -> Iterator[None]:
        self.is_for_units = is_so
        yield
        self.is_for_units = False


@dataclass
class Queue:
    """Something that serves one request at a time, such as a disk."""

    meter: Meter
    slowness: float = 1.0
    busy: float = 0.0  # seconds, in all
    for_units: float = 0.0  # those of them that were
    _free: float = 0.0
    _free_for_short: float = 0.0

    def serve(self, now: float, seconds: float) -> float:
        """Add a request that takes so long, and return when it will have been served."""
        seconds *= self.slowness
        self.busy += seconds
        if self.meter.is_for_units:
            self.for_units += seconds
        self._free = (self._free if self._free > now else now) + seconds  # `max` is far slower
        return self._free

    def serve_first(self, now: float, seconds: float) -> float:
        """The same for a short request, which overtakes the long ones, as sharing would let it."""
        self.serve(now, seconds)
        free = self._free_for_short
        self._free_for_short = free = (free if free > now else now) + seconds * self.slowness
        return free

    def clear(self, now: float) -> None:
        """Drop the requests that have yet to be served."""
        dropped = max(self._free - now, 0)
        self.busy, self.for_units = self.busy - dropped, max(self.for_units - dropped, 0)
        self._free = self._free_for_short = now


Serve = Callable[[Queue, float, float], float]
"""`Queue.serve` or `Queue.serve_first`."""


@dataclass
class Link:
    """One direction of a node's link, and of its rack's uplink. Rates are in bytes a second."""

    rate: float
    uplink: Queue  # which the rack's nodes share
    uplink_rate: float  # of this link's bytes, of which only some leave the rack
    own: Queue

    def carry(self, now: float, size: float, serve: Serve = Queue.serve_first) -> float:
        """Return when so many bytes will have passed both."""
        through_rack = serve(self.uplink, now, size / self.uplink_rate)
        through_own = serve(self.own, now, size / self.rate)
        return through_own if through_own > through_rack else through_rack


@dataclass
class Machine:
    """One node."""

    slowness: float  # of its cores, as the runs get them
    link_in: Link
    link_out: Link
    disk: Queue
    facet_worker: Queue
    owed: float = 0.0  # core-seconds that its facet worker has taken from its gridders
    lost_at: float = math.inf
