"""A store and a catalog on simulated servers. They do the worst that their contracts allow."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, Literal, TypeVar

from skyfacet.catalog import Entry, check_commit
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import UnavailableError
from skyfacet.store import Bytes, Health, check_key
from skyfacet.store.memory import MemoryStore
from tests.simulation.runtime.network import Network
from tests.simulation.runtime.world import Machine, Process, this_thread

T = TypeVar("T")

TIMEOUT_SECONDS = 5.0
LATEST_ARRIVAL = 30.0
"""Seconds after which a write that its sender has given up may still take effect."""

Fate = Literal["answered", "unanswered", "late", "racing", "unsynced", "lost"]
"""Unless a write is answered, its sender gets `UnavailableError`. An unanswered write has taken
effect by then, a late one takes effect afterwards, and a lost one never does. A racing write is
late, and arrives just ahead of the next write to the same keys, which is usually its own repeat.
An unsynced put can be read and listed at once, but is not synced for a long time."""


@dataclass
class Write:
    """A simulated request that changes the store or the catalog, which a test may make fail.

    An observer may choose its fate.
    """

    sender: Process
    verb: Literal["put", "delete", "commit"]
    key: str = ""  # of the object
    put: Mapping[str, bytes] = field(default_factory=dict)  # by the commit
    delete: Collection[str] = ()
    fate: Fate = "answered"
    spoil: Callable[[bytes], bytes | None] | None = None
    """Gives what the store keeps of a put that makes a new object. None stands for nothing."""

    @property
    def keys(self) -> list[str]:
        return [self.key] if self.key else [*self.put, *self.delete]


class _Server:
    def __init__(self, network: Network, name: str) -> None:
        self.machine = Machine(name)
        self.on_send: list[Callable[[Write], object]] = []
        """The observers that are called before a write leaves its sender."""
        self.on_effect: list[Callable[[Write], object]] = []
        """The observers that are called when a write has taken effect, before its sender can
        know."""
        self.fails_read: Callable[[Process, Collection[str]], bool] = lambda sender, keys: False
        """Decides whether a read of these keys or prefixes fails."""
        self._network, self._world = network, network.world
        self._racing: list[tuple[Write, Callable[[], None]]] = []

    def _read(self, keys: Collection[str], read: Callable[[], T], seconds: float = 0.0) -> T:
        """Simulate a read, whose answer is true either at the call's start or at its end."""
        thread = this_thread()
        self._connect(thread.process)
        seconds += self._network.latency(thread.process.machine, self.machine)
        if self.fails_read(thread.process, keys):
            thread.block(seconds)
            raise self._unavailable()
        if self._world.random.random() < 0.5:
            thread.block(seconds)
            return read()
        answer = read()
        thread.block(seconds)
        return answer

    def _write(self, write: Write, apply: Callable[[], Any], seconds: float = 0.0) -> Any:
        """Simulate a write, which once sent takes effect whatever becomes of its sender."""
        thread, answers = this_thread(), list[Any]()

        def arrive() -> None:
            if answers:  # a racing write that has arrived already
                return
            self._racing = [each for each in self._racing if each[0] is not write]
            for rival, let_arrive in self._racing:
                if rival.keys == write.keys and write.fate != "racing":
                    let_arrive()
            answers.append(apply())
            subject = write.key or " ".join([*write.put, *(f"-{key}" for key in write.delete)])
            self._world.record(f"{write.sender.name}: {write.verb} {subject} -> {answers[0]}")
            if answers[0] is not None:
                for observer in self.on_effect:
                    observer(write)

        self._connect(write.sender)
        for observer in self.on_send:
            observer(write)
        if write.sender.pauses or not write.sender.alive:  # an observer has struck
            thread.block(0)
        there, back = (self._network.latency(write.sender.machine, self.machine) for _ in "ab")
        round_trip = there + back
        if write.fate == "late":
            there = TIMEOUT_SECONDS / 5 + LATEST_ARRIVAL * self._world.random.random() ** 3
        elif write.fate == "racing":
            there = LATEST_ARRIVAL
            self._racing.append((write, arrive))
        if write.fate != "lost":
            self._world.after(there, arrive)
        if write.fate != "answered":
            # A slow failure is hidden by the hedged store's second attempt, unlike a prompt one.
            thread.block(round_trip + self._world.random.choice([0, TIMEOUT_SECONDS / 5]))
            raise self._unavailable()
        if round_trip > TIMEOUT_SECONDS:
            thread.block(TIMEOUT_SECONDS)
            raise self._unavailable()
        thread.block(round_trip + seconds + 1e-9)
        return answers[0]

    def _connect(self, sender: Process) -> None:
        if not self._network.connected(sender.machine, self.machine):
            this_thread().block(TIMEOUT_SECONDS * self._world.random.random())
            raise self._unavailable()

    def _unavailable(self) -> UnavailableError:
        return UnavailableError(f"The {self.machine.name} does not answer.")


class SimulatedCatalog(_Server):
    """A `Catalog` for every simulated process. Looking at `contents` takes no time."""

    def __init__(self, network: Network) -> None:
        super().__init__(network, "catalog")
        self.contents = MemoryCatalog()

    def get(self, key: str) -> Entry | None:
        return self._read([key], lambda: self.contents.get(key))

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        return self._read(keys, lambda: self.contents.get_many(keys))

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._read([prefix], lambda: self.contents.scan(prefix))

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        return self._read([prefix], lambda: self.contents.page(prefix, after, limit))

    def versions(self, prefix: str) -> dict[str, int]:
        return self._read([prefix], lambda: self.contents.versions(prefix))

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        expect, put, delete = dict(expect), dict(put), sorted(delete)
        check_commit(expect, put, delete)
        write = Write(this_thread().process, "commit", put=put, delete=delete)
        return self._write(write, lambda: self.contents.commit(expect, put, delete))


class SimulatedStore(_Server):
    """A `Store` whose objects can be read before they are synced, and lost until they are.

    A put returns once it is synced. A delete returns sooner, so a power cut may undo it.
    What mends a spoilt put is synced as soon as it can be read, as `Store.put` requires.
    """

    remote = True

    def __init__(self, network: Network, seconds: Callable[[str], float]) -> None:
        """Take a function `seconds`, which gives the disk's mean time to read or write a key's
        object.
        """
        super().__init__(network, "store")
        self.contents = MemoryStore()
        self.synced = MemoryStore()
        """The objects that have been synced, and so would survive a power cut."""
        self._capacity: int | None = None
        self._seconds = seconds
        self._power_cuts = 0
        self._spoilt: set[str] = set()

    def put(self, key: str, *parts: Bytes) -> None:
        data, seconds, power_cuts = b"".join(parts), self._disk_time(key), self._power_cuts
        write, room = Write(this_thread().process, "put", check_key(key)), self._room()
        if room is not None and len(data) > room and self.contents.objects.get(key) != data:
            self.health()  # for the time that asking takes
            raise UnavailableError("The store is full.")

        def apply() -> int:
            is_new = key not in self.contents.objects
            if (kept := write.spoil(data) if write.spoil and is_new else data) is not None:
                self.contents.put(key, kept)
            if kept != data:
                self._spoilt.add(key)
            elif key in self._spoilt:
                self._spoilt.remove(key)
                self._sync(key)
            self._world.after(
                LATEST_ARRIVAL if write.fate == "unsynced" else seconds, self._sync, key
            )
            return len(data)

        self._write(write, apply, seconds)
        if power_cuts != self._power_cuts:
            raise self._unavailable()

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        return self._read(
            [key], lambda: self.contents.get(key, length, start), self._disk_time(key)
        )

    def keys(self, prefix: str) -> Iterator[str]:
        return iter(self._read([prefix], lambda: list(self.contents.keys(prefix))))

    def delete(self, key: str) -> None:
        def apply() -> bool:
            self.contents.delete(key)
            self._world.after(1.0, self._sync, key)
            return True

        self._write(Write(this_thread().process, "delete", check_key(key)), apply)

    def health(self) -> Health:
        return self._read([], lambda: replace(self.contents.health(), free_bytes=self._room()))

    def leave_room(self, size: int | None) -> None:
        """Let the store take only so many more bytes than it holds now, or any number."""
        self._capacity = None if size is None else self._used() + size

    def _room(self) -> int | None:
        return None if self._capacity is None else max(self._capacity - self._used(), 0)

    def _used(self) -> int:
        return sum(map(len, self.contents.objects.values()))

    def cut_power(self) -> None:
        """Simulate a power cut, which loses every change that has not been synced yet."""
        self._power_cuts += 1
        self.contents.objects = dict(self.synced.objects)

    def _sync(self, key: str) -> None:
        if key in self.contents.objects:
            self.synced.objects[key] = self.contents.objects[key]
        else:
            self.synced.delete(key)

    def _disk_time(self, key: str) -> float:
        return 2 * self._seconds(key) * self._world.random.random()
