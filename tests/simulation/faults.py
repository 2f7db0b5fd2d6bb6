"""The faults of a simulation. Each is counted when it takes effect, and only while a run is going.

Every episode uses its own random subset of the kinds, because some bugs show only when other
faults leave the cluster alone for long enough.

- Crashes of any process, of a node, and of every node together with the store.
- Pauses of any process or node, for up to 45 s.
- Partitions between nodes, and from the store or the catalog.
- Slow links, for long enough that a node is examined and retired, and transfers of chunks that
  stall.
- Slow and lost messages. A lost call may or may not have been carried out, and its caller may never
  hear.
- Writes with an unknown outcome, which have taken effect, take effect up to 30 s later or just
  ahead of their own repeat, or never do. A put may also be left readable but not synced.
- Power cuts of the store, which lose every write that is not yet synced.
- Slow, full and damaging disks under the gridders' logs and the nodes' caches of chunks, all the
  time.
- Jumps of a machine's wall clock, either way, and of its monotonic clock, forwards.
- A kill, a pause or an unknown outcome just before or after a chosen step of a commit.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial

from skyfacet.state.cluster.drains import end_drain, request_drain
from tests.faults.inside.hooks import STEPS, describe_commit
from tests.simulation.cluster import Cluster
from tests.simulation.data import SHAPE
from tests.simulation.judge import Judge
from tests.simulation.runtime.actors import Loss
from tests.simulation.runtime.backends import Fate, Write
from tests.simulation.runtime.world import Machine, Process

LONGEST_FAULT = 45.0
"""Seconds. This outlasts every timeout by which the cluster replaces a leader or a worker."""

HEAD_START = 5.0
"""Seconds by which a deposed coordinator wakes before the rest of its node."""

BY_KIND = "requests", "replies", "writes", "room", "leaders", "nothing"
"""What may go wrong by its kind, besides the faults that are counted."""

RARE_REQUEST_ODDS = 3.0
"""The nth request of one kind fails with a chance of this over n + 8."""

CALM_SECONDS = 1.0
"""A kind of request that has never failed does so if its sender has had none for so long."""


class Faults:
    """Three streams: disruptive faults with time to recover, small ones, and ones at commits.

    Random times seldom coincide with a request that is made once in a run, or between runs. So
    requests to the store and the catalog also fail by kind, and a rare kind fails nearly as many
    times as a common one. These failures are counted apart, because no run need be going.

    They also slow the runs, so that few reach their later steps. `by_kind` therefore chooses
    whether these requests fail, or workers' replies are late while nodes are drained, or the store
    spoils objects as they are written, or it is nearly full for long spells, or coordinators are
    deposed just before they commit, or none of these.
    """

    def __init__(
        self, cluster: Cluster, judge: Judge, counts: Counter[str], wanted: int, by_kind: str
    ) -> None:
        self.left, self._by_kind = wanted, by_kind
        self._cluster, self._judge, self._counts = cluster, judge, counts
        self._world, self._random = cluster.world, cluster.world.random
        self._traps: dict[str, list[str]] = {"before": [], "after": []}  # steps of commits
        self._doubts = self._losses = 0  # writes and calls that are to go wrong
        self._requests = Counter[tuple[str, ...]]()  # by kind
        self._failed_kinds: set[tuple[str, ...]] = set()
        self._last_failures: dict[str, float] = {}  # by kind of sender
        disruptive = [
            self.kill_process,
            self.kill_node,
            self.pause_process,
            self.pause_node,
            self.isolate_node,
            self.cut_link,
            self.cut_off_backend,
            self.slow_link,
        ]
        rare = [self.cut_all_power] if self._random.random() < 0.2 else []
        small = [
            self.lose_answer_to_write,
            self.lose_message,
            self.cut_store_power,
            self.jump_clock,
            self.slow_machine,
            self.stall_process,
            self.drop_link_briefly,
        ]
        for kinds, gap in ((disruptive + rare, self._random.uniform(2, 12)), (small, 1.0)):
            self._strike_now_and_then(self._random.sample(kinds, len(kinds) * 2 // 3), gap)
        self._strike_now_and_then([self.strike_at_commit_step], self._random.uniform(2, 20))
        if by_kind == "replies":
            self._strike_now_and_then([self.drain_node], self._random.uniform(2, 12))
        if by_kind == "room":
            self._strike_now_and_then([self.fill_store], self._random.uniform(10, 60))
        cluster.runtime.loss_of = self._loss_of
        cluster.runtime.delay_of = self._delay_of
        for server in (cluster.store, cluster.catalog):
            server.fails_read = lambda sender, keys: self._request_fails(sender, "read", keys)
            server.on_send.append(self._before_write)
            server.on_effect.append(lambda write: self._spring("after", write))

    # Crashes and pauses

    def kill_process(self) -> None:
        if process := self._any_process():
            self._count("process crash", process.name)
            process.kill()

    def kill_node(self) -> None:
        node = self._random.choice(list(self._cluster.nodes.values()))
        if node.supervisor.alive:
            self._count("node crash", node.machine.name)
            node.supervisor.kill()

    def cut_all_power(self) -> None:
        self._count("power cut of everything")
        self._cluster.store.cut_power()
        for node in self._cluster.nodes.values():
            node.supervisor.kill()

    def pause_process(self, longest: float = LONGEST_FAULT) -> None:
        if process := self._any_process():
            seconds = self._duration(longest)
            self._count(f"{_length(seconds)} pause", f"{process.name} for {seconds:.1f} s")
            process.pause(seconds)

    def stall_process(self) -> None:
        self.pause_process(longest=1.0)

    def pause_node(self) -> None:
        self._pause_node(self._any_machine())

    def drain_node(self) -> None:
        """Move the work off a node that goes on answering, so that its replies may be obsolete."""
        name, catalog = self._any_machine().name, self._cluster.catalog.contents
        self._count("drain", name)
        request_drain(catalog, name)
        self._world.after(self._duration(LONGEST_FAULT / 2), end_drain, catalog, name)

    # The network

    def isolate_node(self) -> None:
        backends = [self._cluster.store.machine, self._cluster.catalog.machine]
        others = [*self._machines(), *self._random.sample(backends, self._random.randint(0, 2))]
        self._cut([self._any_machine()], others, LONGEST_FAULT)

    def cut_link(self, longest: float = LONGEST_FAULT) -> None:
        one, other = self._random.sample(self._machines(), 2)
        self._cut([one], [other], longest)

    def drop_link_briefly(self) -> None:
        self.cut_link(longest=1.0)

    def cut_off_backend(self) -> None:
        backend = self._random.choice([self._cluster.store, self._cluster.catalog])
        side = self._random.choice([self._machines(), [self._any_machine()]])
        self._cut([backend.machine], side, LONGEST_FAULT)

    def slow_machine(self) -> None:
        backends = [self._cluster.store.machine, self._cluster.catalog.machine]
        machine, delay = self._random.choice(self._machines() + backends), self._duration(0.5)
        self._count("slow messages", f"{machine.name} by {delay:.2f} s")
        self._cluster.network.slow(machine, delay, self._duration(4))

    def slow_link(self) -> None:
        """Delay a node's messages so much that its link is examined, though it answers pings."""
        machine, seconds = self._any_machine(), self._duration(LONGEST_FAULT)
        self._count("slow link", f"{machine.name} for {seconds:.1f} s")
        self._cluster.network.slow(machine, self._random.uniform(0.15, 0.6), seconds)

    def lose_message(self) -> None:
        self._losses += 1

    # Writes and clocks

    def lose_answer_to_write(self) -> None:
        self._doubts += 1

    def cut_store_power(self) -> None:
        self._count("power cut of the store")
        self._cluster.store.cut_power()

    def fill_store(self) -> None:
        """Leave room for nothing, or for up to eight images, for long enough to probe nodes."""
        store, seconds = self._cluster.store, self._duration(3 * LONGEST_FAULT)
        room = round(32 * SHAPE.pixels**2 * self._random.random() ** 3)
        self._count("nearly full store", f"{room} bytes are free for {seconds:.1f} s")
        store.leave_room(room)
        self._world.after(seconds, store.leave_room, None)

    def strike_at_commit_step(self) -> None:
        """Set a trap for whoever next reaches some step of a commit. It waits until then."""
        self._traps[self._random.choice(["before", "after"])].append(self._random.choice([*STEPS]))

    def jump_clock(self) -> None:
        """A wall clock may go either way. A monotonic one goes only forwards, as after a sleep."""
        machine = self._any_machine()
        self._count("clock jump", machine.name)
        machine.wall_offset = self._random.choice([0, 60, 3600, 1e6]) * self._random.uniform(-1, 1)
        machine.monotonic_offset += self._random.choice([0, 0, 0, 0, 2, 60]) * self._random.random()

    # How faults strike

    def _strike_now_and_then(self, kinds: list[Callable[[], None]], gap: float) -> None:
        if self._may_strike:
            self._random.choice(kinds)()
        if self.left > 0:
            delay = self._random.expovariate(1 / gap)
            self._world.after(delay, self._strike_now_and_then, kinds, gap)

    @property
    def _may_strike(self) -> bool:
        return self.left > 0 and self._judge.runs_in_flight

    def _loss_of(self, method: str) -> Loss | None:
        if not (self._losses and self._may_strike and self._random.random() < 0.1):
            return None
        self._losses -= 1
        [loss] = self._random.choices(["request", "reply", "silence"], [10, 10, 1])
        self._count("lost message", f"the {loss} of {method}")
        return loss

    def _delay_of(self, worker: Process, method: str) -> float:
        """Hold up one reply, chosen by its method, while the worker goes on answering others."""
        if self._by_kind != "replies" or not self._may_strike:
            return 0.0
        self._requests[method,] += 1
        if self._random.random() >= RARE_REQUEST_ODDS / (self._requests[method,] + 8):
            return 0.0
        seconds = self._duration(LONGEST_FAULT)
        self._counts["further replies delayed, chosen by kind"] += 1
        self._world.record(f"FAULT in a reply: {worker.name}.{method} is {seconds:.1f} s late")
        return seconds

    def _before_write(self, write: Write) -> None:
        routine = all(key.startswith(("nodes/", "live/", "lease")) for key in write.put)
        chance = 0.02 if write.put and routine else 0.5 if write.put else 0.1
        if self._doubts and self._may_strike and self._random.random() < chance:
            self._doubts -= 1
            self._leave_in_doubt(write)
        elif self._request_fails(write.sender, write.verb, write.keys):
            if write.verb == "commit" and self._random.random() < 0.3:
                self._stall(write.sender)
            else:
                write.fate = self._any_fate(write)
        if self._by_kind == "writes" and write.verb == "put":
            write.spoil = partial(self._spoil_by_kind, write.key)
        if self._by_kind == "leaders" and write.sender in self._cluster.fences:
            self._depose_by_kind(write)
        self._spring("before", write)

    def _depose_by_kind(self, write: Write) -> None:
        """Freeze a coordinator's node before a run's commit leaves it, until another leads.

        The coordinator wakes first, since its supervisor would usually end it before it could act.
        """
        if not (self._may_strike and any(key.startswith("runs/") for key in write.put)):
            return
        kind = "deposed", *sorted(set(map(self._kind_of_key, write.keys)))
        self._requests[kind] += 1
        if self._random.random() >= RARE_REQUEST_ODDS / (self._requests[kind] + 8):
            return
        node = self._cluster.nodes[write.sender.machine.name]
        self._count("deposal before a commit", node.machine.name)
        for process in node.supervisor.with_descendants():
            process.pause(LONGEST_FAULT - HEAD_START * (process is write.sender))

    def _spoil_by_kind(self, key: str, data: bytes) -> bytes | None:
        """Change, cut or drop the first object of each kind, and some later ones, in silence."""
        kind = kind_of_object(key)
        self._requests[kind,] += 1
        count = self._requests[kind,]
        if not data or (count > 1 and self._random.random() >= RARE_REQUEST_ODDS / (count + 8)):
            return data
        self._counts[f"further writes spoilt: {kind}"] += 1
        self._world.record(f"FAULT in a write: {key} is spoilt")
        changed, place = bytearray(data), self._random.randrange(len(data))
        changed[place] ^= 0x40
        return self._random.choice([bytes(changed), bytes(changed), data[:place], None])

    def _stall(self, sender: Process) -> None:
        """Let a rival commit first. A coordinator's node may stall for long enough to depose it."""
        if sender in self._cluster.fences and self._may_strike and self._random.random() < 0.5:
            self._pause_node(sender.machine)
        else:
            sender.pause(self._duration(3))

    def _request_fails(self, sender: Process, verb: str, keys: Collection[str]) -> bool:
        if self._by_kind != "requests":
            return False
        role = re.sub(r"\d", "", "/".join(sender.name.split("/")[:2]))  # without a raylet's id
        kind = role, verb, *sorted(set(map(self._kind_of_key, keys)))
        self._requests[kind] += 1
        # A second failure soon after would hide what the sender makes of the first.
        is_calm = self._world.now > self._last_failures.get(kind[0], 0.0) + CALM_SECONDS
        chance = RARE_REQUEST_ODDS / (self._requests[kind] + 8) if self.left > 0 else 0.0
        if not (is_calm and kind not in self._failed_kinds) and self._random.random() >= chance:
            return False
        self._failed_kinds.add(kind)
        self._last_failures[kind[0]] = self._world.now
        self._counts["further requests failed, chosen by kind"] += 1
        self._world.record(f"FAULT in a request: {' '.join(kind)}")
        return True

    def _kind_of_key(self, key: str) -> str:
        """Return the key without its ids, and with the state of the run that owns it, if any.

        So `runs/ID/manifest-3fa0` may give `runs/complete/manifest`, and `queue/ID` gives `queue`.
        """
        folder, *rest = key.split("/")
        if folder not in ("runs", "observations") or len(rest) < 2:
            return folder
        run = self._judge.latest.get(rest[0])
        return f"{folder}/{run.state if run else ''}/{rest[1].partition('-')[0]}"

    def _any_fate(self, write: Write) -> Fate:
        fates: list[Fate] = ["unanswered", "late", "racing", "lost"]
        return self._random.choice([*fates, "unsynced"] if write.verb == "put" else fates)

    def _spring(self, moment: str, write: Write) -> None:
        traps = self._traps[moment]
        if not (traps and self._may_strike):
            return
        line = f"{write.verb} {write.key}"
        if write.verb == "commit":
            line = describe_commit({}, write.put, write.delete)
        if not (step := next((each for each in traps if re.match(STEPS[each], line)), None)):
            return
        traps.remove(step)
        self._counts[f"commit step: {step}, {moment}"] += 1
        chance = self._random.random()
        if chance < 0.3 and moment == "before":
            self._leave_in_doubt(write)
        elif chance < 0.65:
            self._count("process crash", f"{write.sender.name} {moment} {step}")
            write.sender.kill()
        else:
            self._pause_node(write.sender.machine)

    def _leave_in_doubt(self, write: Write) -> None:
        write.fate = self._any_fate(write)
        self._count("write with an unknown outcome", f"a {write.verb} is {write.fate}")

    def _pause_node(self, machine: Machine) -> None:
        seconds = self._duration(LONGEST_FAULT)
        self._count(f"{_length(seconds)} pause", f"all of {machine.name} for {seconds:.1f} s")
        for process in self._cluster.nodes[machine.name].supervisor.with_descendants():
            process.pause(seconds)

    def _cut(self, side: list[Machine], other_side: list[Machine], longest: float) -> None:
        seconds, names = self._duration(longest), ", ".join(each.name for each in other_side)
        self._count(
            f"{_length(seconds)} partition", f"{side[0].name} from {names}, {seconds:.1f} s"
        )
        self._cluster.network.cut(side, other_side, seconds)

    def _count(self, kind: str, details: str = "") -> None:
        self.left -= 1
        self._counts["faults"] += 1
        self._counts[f"faults: {kind}"] += 1
        self._world.record(f"FAULT {kind}: {details}")

    def _duration(self, longest: float) -> float:
        return longest * self._random.random() ** 2

    def _machines(self) -> list[Machine]:
        return [node.machine for node in self._cluster.nodes.values()]

    def _any_machine(self) -> Machine:
        return self._random.choice(self._machines())

    def _any_process(self) -> Process | None:
        processes = self._cluster.processes()
        return self._random.choice(processes) if processes else None


def kind_of_object(key: str) -> str:
    """Return a key without its ids and numbers: `runs/ID/plan-3fa0` gives `runs/plan`."""
    folder, _, *rest = key.split("/")
    words = (re.match(r"[a-z]+(?=-|$)", part) for part in rest)
    return "/".join([folder, *(word[0] for word in words if word)])


def _length(seconds: float) -> str:
    """A long fault outlasts the shortest of the cluster's timeouts."""
    return "long" if seconds > 5 else "short"
