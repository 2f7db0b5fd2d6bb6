"""Faults for a cluster of separate machines, each of which applies its own share of one timetable.

    python -m tests.faults.timetable SITE.toml MACHINE

Run it as root on every machine of the cluster, with the same file, whose keys are the fields of
`Site`, but for those that describe the machine's own program. A machine that runs both a node and
storage needs one for each. All deal the same timetable from the seed, so none hears from another.
Start it again after a power cut, which it cannot apply itself: it then undoes what it left
behind, logs the time for which it was away, and goes on. `read_logs` joins the machines' logs.
"""

import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

import msgspec
import psutil

from tests.faults.inside.hooks import STEPS
from tests.faults.servers import empty, family, kill, paused
from tests.support.clusters import ROLES

HOLDS = (1, 3, 6, 12, 18, 25)
"""Seconds that a fault may last, as in a campaign on one machine."""

DISK_GAP_SECONDS = 200
"""Between losses of storage machines' disks. Closer ones could destroy every copy of something."""

TARGET_SECONDS = 12
SERVERS = {"etcd": "etcd --data-dir", "monitor": "ceph-mon ", "osd": "ceph-osd "}
STOPPED = "power-cut"
BLACKOUTS = (STOPPED, "restart-cluster")
"""The kinds that kill every process of every node, if they strike all the nodes at once."""


class Site(msgspec.Struct):
    seed: int
    faults: int
    begin: float  # Unix time
    seconds: float  # after which every fault has ended
    nodes: list[str]  # the machines that run `skyfacet node`
    stores: list[str]  # those that run `skyfacet site serve`
    members: list[str]  # those of them that run etcd and a monitor
    clients: list[str]  # the machines of the load
    is_node: bool  # whether this machine's program, of which the rest tells, is a node
    start: str  # a command that starts it in the background, unless it runs
    pid_file: str  # where that command leaves the program's process id
    disk: str  # the program's folder
    control: str  # the control folder of the hooks in this machine's node
    folder: str  # for the log and for copies of the disk; a power cut must not roll it back


class Logged(msgspec.Struct):
    """One machine's part in a fault. Times are Unix times, whatever its clock was set to."""

    number: int
    kind: str
    machine: str
    start: float
    end: float


@dataclass(frozen=True)
class Entry:
    number: int
    kind: str
    at: float  # seconds from the beginning
    machines: list[str]
    hold: float


class MissedError(Exception):
    """This machine had nothing to strike."""


class Machine:
    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self.folder = site, name, Path(site.folder)
        self.table = "table ip " + ("node_fault" if site.is_node else "store_fault")
        self.down = threading.Lock()
        """Held by whoever needs the program to stay down."""
        self.folder.mkdir(parents=True, exist_ok=True)
        if not (boot := self.folder / "boot").exists():
            boot.write_text(str(time.time() - time.monotonic()))
        self._boot = float(boot.read_text())

    def now(self) -> float:
        return self._boot + time.monotonic()

    def set_clock(self, error: float) -> None:
        time.clock_settime(time.CLOCK_REALTIME, self.now() + error)

    def processes(self, command: str = "") -> list[psutil.Process]:
        """The program and its descendants, or those of them whose command line has this text."""
        found = []
        for process in family(int(Path(self.site.pid_file).read_text())):
            with suppress(psutil.Error):
                found += [process] * (command in " ".join(process.cmdline()))
        return found

    def start(self) -> None:
        subprocess.run(self.site.start, shell=True, stdin=subprocess.DEVNULL)

    @contextmanager
    def stopped(self) -> Iterator[None]:
        with self.down:
            kill(self.processes())
            try:
                yield
            finally:
                self.start()

    def run(self) -> None:
        self._clear_up()
        for entry in deal(self.site):
            due = self.site.begin + entry.at
            is_ours = (KINDS[entry.kind].group == "nodes") == self.site.is_node
            if is_ours and self.name in entry.machines and due > self.now() - 1:
                threading.Timer(max(due - self.now(), 0), self._apply, [entry]).start()
        while self.now() < self.site.begin + self.site.seconds:
            (self.folder / "alive.new").write_text(str(self.now()))
            (self.folder / "alive.new").rename(self.folder / "alive")
            time.sleep(0.2)

    def _clear_up(self) -> None:
        if (alive := self.folder / "alive").exists():
            self._log(-1, STOPPED, float(alive.read_text()))
            self.set_clock(0)
        for line in _nft("list tables").splitlines():
            if line.startswith(self.table):
                _nft(f"delete {line}")
        for left in (*Path(self.site.control).glob("*-*-*"), _ballast(self)):
            left.unlink(missing_ok=True)

    def _apply(self, entry: Entry) -> None:
        start, dice = self.now(), Random(f"{self.site.seed}/{entry.number}")
        with suppress(MissedError):
            KINDS[entry.kind].strike(self, entry, dice)
            self._log(entry.number, entry.kind, start)

    def _log(self, number: int, kind: str, start: float) -> None:
        line = msgspec.json.encode(Logged(number, kind, self.name, start, self.now()))
        with (self.folder / "faults.jsonl").open("ab") as file:
            file.write(line + b"\n")


Strike = Callable[[Machine, Entry, Random], None]


# Processes


def kill_one(command: str, machine: Machine, _: Entry, dice: Random) -> None:
    kill([dice.choice(_found(machine.processes(command)))])


def pause_one(command: str, machine: Machine, entry: Entry, dice: Random) -> None:
    with paused([dice.choice(_found(machine.processes(command)))]):
        time.sleep(entry.hold)


def kill_all(machine: Machine, entry: Entry, _: Random) -> None:
    with machine.stopped():
        time.sleep(max(entry.hold / 2, 3))


def pause_all(machine: Machine, entry: Entry, _: Random) -> None:
    with paused(_found(machine.processes())):
        time.sleep(entry.hold)


def stop_at_a_step(machine: Machine, entry: Entry, dice: Random) -> None:
    """Catch a process just before or after one step of a commit, and kill it or wake it late."""
    name = f"{dice.choice(['before', 'after'])}-{dice.choice(sorted(STEPS))}"
    trap, deadline = Path(machine.site.control, name), machine.now() + TARGET_SECONDS
    trap.touch()
    while trap.exists() and machine.now() < deadline:
        time.sleep(0.05)
    trap.unlink(missing_ok=True)
    for sprung in _found(list(trap.parent.glob(f"{name}.*"))):
        sprung.unlink()
        time.sleep(0.1)  # it stops itself just after claiming the trap
        caught = family(int(sprung.suffix[1:]))[:1]
        with paused(caught):
            kill(caught) if dice.random() < 0.6 else time.sleep(entry.hold)


def if_leader(strike: Strike, machine: Machine, entry: Entry, dice: Random) -> None:
    _found(machine.processes(ROLES["head"]))
    strike(machine, entry, dice)


# The network and the clock


def cut(peers: str, ways: str, machine: Machine, entry: Entry, dice: Random) -> None:
    """Silently lose what comes "in" from, or goes "out" to, the machines of these groups."""
    names = {name for group in peers.split() for name in getattr(machine.site, group)}
    addresses = ", ".join(socket.gethostbyname(name) for name in names if name != machine.name)
    table = f"{machine.table}{entry.number}"
    chains = {"in": ("input", "saddr"), "out": ("output", "daddr")}
    rules = (
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {{ {addresses} }} drop; }}\n"
        for hook, end in map(chains.__getitem__, ways.split())
    )
    _nft(f"{table} {{\n{''.join(rules)}}}")
    time.sleep(entry.hold)
    _nft(f"delete {table}")


def jump_clock(machine: Machine, entry: Entry, dice: Random) -> None:
    machine.set_clock(dice.choice([-3600, -45, 45, 3600]))
    time.sleep(entry.hold)
    machine.set_clock(0)


# Disks


def empty_disk(machine: Machine, *_: object) -> None:
    with machine.stopped():
        empty(Path(machine.site.disk))


def roll_back_disk(machine: Machine, entry: Entry, _: Random) -> None:
    """Take a snapshot, let the machine work on, and then start it from the snapshot."""
    disk, copy = Path(machine.site.disk), machine.folder / f"snapshot{entry.number}"
    with paused(machine.processes()):
        _copy(disk, copy)
    time.sleep(max(HOLDS))
    with machine.stopped():
        empty(disk)
        _copy(copy, disk)
        for path in disk.glob("osd/*/block"):  # the copy lacks the space that was reserved for it
            with path.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, path.stat().st_size)
        os.sync()
    empty(copy)


def fill_disk(machine: Machine, entry: Entry, _: Random) -> None:
    ballast = _ballast(machine)
    with suppress(OSError), ballast.open("wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, max(shutil.disk_usage(ballast).free - 2**24, 1))
        file.seek(0, os.SEEK_END)
        while True:
            file.write(bytes(2**20))
    time.sleep(entry.hold)
    ballast.unlink(missing_ok=True)


def _ballast(machine: Machine) -> Path:
    return Path(machine.site.disk).with_name("ballast")


def _copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], stderr=subprocess.DEVNULL)


def _nft(script: str) -> str:
    return subprocess.check_output(["nft", "-f", "-"], input=script + "\n", text=True)


def _found(things: list) -> list:
    if not things:
        raise MissedError
    return things


@dataclass(frozen=True)
class Kind:
    strike: Strike
    group: str  # a field of `Site`
    count: int | None = 1  # of the group's machines; None for all


def _catalogue() -> dict[str, Kind]:
    everyone = "nodes stores clients"
    of_machines: dict[str, Strike] = {
        "kill": kill_all,
        "pause": pause_all,
        "silence": partial(cut, everyone, "in out"),
        "deafen": partial(cut, everyone, "in"),
        "mute": partial(cut, "nodes stores", "out"),
        "cut-from-nodes": partial(cut, "nodes", "in out"),
        "cut-from-stores": partial(cut, "stores", "in out"),
        "jump-clock-of": jump_clock,
    }
    kinds = {
        "restart-cluster": Kind(kill_all, "nodes", None),
        "empty-node-disk": Kind(empty_disk, "nodes"),
        "roll-back-node-disk": Kind(roll_back_disk, "nodes"),
        "fill-store-disk": Kind(fill_disk, "stores"),
        "silence-two-stores": Kind(of_machines["silence"], "stores", 2),
    }
    for verb, strike in of_machines.items():
        kinds[f"{verb}-node"] = Kind(strike, "nodes")
        kinds[f"{verb}-store"] = Kind(strike, "stores")
        kinds[f"{verb}-leader"] = Kind(partial(if_leader, strike), "nodes", None)
    groups = {"etcd": "members", "monitor": "members", "osd": "stores"}
    for verb, one in (("kill", kill_one), ("pause", pause_one)):
        for role, command in (ROLES | SERVERS).items():
            name, strike = f"{verb}-{role}".replace("_", "-"), partial(one, command)
            if role in ("head", "redis", "coordinator"):
                kinds[name] = Kind(partial(if_leader, strike), "nodes", None)
            else:
                kinds[name] = Kind(strike, groups.get(role, "nodes"))
    return kinds | {f"stop-at-step-{n}": Kind(stop_at_a_step, "nodes", None) for n in range(6)}


DEALT = _catalogue()
LOST_DISKS = {
    "empty-store-disk": Kind(empty_disk, "stores"),
    "roll-back-store-disk": Kind(roll_back_disk, "stores"),
}
KINDS = DEALT | LOST_DISKS


def deal(site: Site) -> list[Entry]:
    """Faults at even intervals, give or take. No kind comes twice until all have come once."""
    dice, span = Random(site.seed), site.seconds - max(HOLDS) - TARGET_SECONDS
    deck = [kind for _ in range(site.faults) for kind in dice.sample(sorted(DEALT), len(DEALT))]
    times = [(number + dice.random()) * span / site.faults for number in range(site.faults)]
    losses = range(DISK_GAP_SECONDS // 2, int(span) - max(HOLDS), DISK_GAP_SECONDS)
    planned = [*zip(times, deck, strict=False)]
    planned += [(at, sorted(LOST_DISKS)[place % 2]) for place, at in enumerate(losses)]
    entries = []
    for number, (at, name) in enumerate(sorted(planned)):
        group = getattr(site, KINDS[name].group)
        machines = dice.sample(group, KINDS[name].count or len(group))
        entries.append(Entry(number, name, at, machines, dice.choice(HOLDS)))
    return entries


def read_logs(path: Path) -> list[list[Logged]]:
    """Each fault's parts, from the machines' logs joined into one file, in order of their start.

    Machines that stopped within three seconds of each other were in the same power cut.
    """
    lines = msgspec.json.Decoder(Logged).decode_lines(path.read_bytes())
    faults: defaultdict[float, list[Logged]] = defaultdict(list)
    cut_at = 0.0
    for line in sorted(lines, key=lambda line: line.start):
        if line.kind == STOPPED and line.start > cut_at + 3:
            cut_at = line.start
        faults[cut_at if line.kind == STOPPED else line.number].append(line)
    return list(faults.values())


if __name__ == "__main__":
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    Machine(msgspec.toml.decode(Path(sys.argv[1]).read_bytes(), type=Site), sys.argv[2]).run()
