"""Silence the machine that leads Ceph's monitors, and two minutes later a storage machine.

    python -m tests.faults.silences FOLDER --trials 20

This is the pair of faults of journal/last-recovery-trials.md. Four machines run an OSD, and three
of them etcd and a monitor. Each writes, reads back and deletes objects as fast as it can. The store
must go on serving the others while a machine is silent.
"""

import os
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import typer

from skyfacet.errors import UnavailableError
from skyfacet.site.ceph_site import bucket_name, is_fenced
from skyfacet.site.description import Site
from skyfacet.state.backends import open_store
from skyfacet.store import write
from tests.faults import sandbox
from tests.faults.network import CLIENTS, Network
from tests.faults.servers import Server, empty

FAULT_SECONDS, REST_SECONDS = 21, 19
WRITERS, OBJECT_BYTES = 3, 2 * 2**20

_CEPH_OPTIONS = (
    "--log-file=daemon.log "
    "--bluestore-avl-alloc-bf-free-pct=100"  # it reuses freed blocks, so the files stay sparse
)


class Machines:
    """The site and its writers. `states.log` gets each change in the state of Ceph."""

    def __init__(self, root: Path) -> None:
        self._root, self._network = root, Network()
        self.hosts = [self._network.add(f"host-{name}") for name in "abcd"]
        names, file = [host.address for host in self.hosts], root / "site.toml"
        ceph = {"monitors": names[:3], "osds": names, "disk_gb": 4, "reserve_disk": False}
        ceph["osd_memory_gb"] = 1
        file.write_bytes(msgspec.toml.encode({"members": names[:3], "ceph": ceph}))
        site = Site.read(file)
        site.make_keys(root / "authority.key", 1)
        serve = sys.executable, "-m", "skyfacet", "site", "serve", file
        self.servers = [
            Server(root / host.name, [*serve, host.address, root / host.name], host)
            for host in self.hosts
        ]
        for server in self.servers:
            server.start("--bootstrap", CEPH_ARGS=_CEPH_OPTIONS)
        site.ceph.prepare(site.tls)
        self._admin = site.ceph.connect(site.tls, 10)
        load = f"from {__spec__.name} import load; load({site.ceph.url(site.tls)!r})"
        for host in self.hosts:
            writer = Server(root / f"load-{host.name}", [sys.executable, "-c", load], host)
            writer.start()
            self.servers.append(writer)
        threading.Thread(target=self._log_states, daemon=True).start()

    def leader(self):
        name = self._admin.monitor_command("quorum_status")["quorum_leader_name"]
        return next(host for host in self.hosts if bucket_name(host.address) == name)

    def rest(self, seconds: float) -> None:
        """Wait, and clear the memory of earlier fences every 40 s, as the first trials did."""
        deadline = time.monotonic() + seconds
        while (left := deadline - time.monotonic()) > 0:
            time.sleep(left % 40)
            with suppress(OSError):
                for key in self._admin.monitor_command("config-key dump", key="skyfacet/fence/"):
                    self._admin.monitor_command("config-key rm", key=key)

    def silence(self, host) -> tuple[float, float]:
        """Return the longest that another machine's writer waited, and the MB/s just before."""
        others, began = [each for each in self.hosts if each != host], time.time()
        with self._network.parted([host], [CLIENTS, *others]):
            self._note(f"{host.address} is silent")
            time.sleep(FAULT_SECONDS)
        ended = time.time()
        self._note(f"{host.address} is back")
        longest, before = 0.0, 0
        for each in self.hosts:
            lines = (self._root / f"load-{each.name}.log").read_text().splitlines()
            done = [line.split()[1:] for line in lines if line.startswith("done ")]
            before += sum(began - 10 < float(when) < began for _, when in done)
            for writer in range(WRITERS * (each != host)):
                times = [float(when) for who, when in done if int(who) == writer]
                times = [began, *(when for when in times if began < when < ended), ended]
                longest = max(longest, *map(float.__sub__, times[1:], times))
        return longest, before * OBJECT_BYTES / 1e7

    def _log_states(self) -> None:
        last = ""
        while True:
            with suppress(OSError, KeyError):
                status, cluster = map(self._admin.monitor_command, ("status", "osd dump"))
                osds = [(each["up"], each["in"], is_fenced(each)) for each in cluster["osds"]]
                groups = {g["state_name"]: g["count"] for g in status["pgmap"]["pgs_by_state"]}
                state = f"quorum {status['quorum']}, up/in/fenced {osds}, groups {groups}"
                if last != (last := state):
                    self._note(state)
            time.sleep(1)

    def _note(self, text: str) -> None:
        with (self._root / "states.log").open("a") as log:
            print(time.strftime("%T"), text, file=log)


def load(url: str) -> None:
    """Write and delete objects for ever, and print when each has been read back."""
    store, data = open_store(url), os.urandom(OBJECT_BYTES)

    def repeat(writer: int) -> None:
        while True:
            key = f"load/{os.urandom(8).hex()}"
            for step in (lambda key: write(store, key, data), store.delete):
                while True:
                    with suppress(UnavailableError):
                        step(key)
                        break
                    time.sleep(0.1)
            os.write(1, f"done {writer} {time.time()}\n".encode())

    for writer in range(WRITERS):
        threading.Thread(target=repeat, args=[writer]).start()
    threading.Event().wait()


def main(folder: Path, trials: int = 20, gap_seconds: float = 120) -> None:
    """The logs, with those of the monitors, are left in FOLDER, which must be new."""
    sandbox.enter()
    folder.mkdir()
    machines, stops = Machines(folder.absolute()), 0
    try:
        for trial in range(trials):
            machines.rest(REST_SECONDS)
            first = machines.silence(leader := machines.leader())
            machines.rest(gap_seconds)
            others = [host for host in machines.hosts if host != leader]
            second = machines.silence(
                host := others[-1] if trial % 2 == 0 else others[trial // 2 % 2]
            )
            stops += max(first[0], second[0]) > FAULT_SECONDS - 2
            words = "{}: waited {:.1f} s, after {:.0f} MB/s".format
            print(
                time.strftime("%T"),
                words(leader.name, *first),
                words(host.name, *second),
                flush=True,
            )
    finally:
        for server in machines.servers:
            server.kill()
            empty(server.disk / "osd/data")
    print(f"The store stopped in {stops} of {trials} trials.")
    raise typer.Exit(bool(stops))


if __name__ == "__main__":
    typer.run(main)
