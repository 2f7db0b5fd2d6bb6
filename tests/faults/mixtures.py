"""Mix full, empty, old and late disks with power cuts and lost racks, under ingests and runs.

    python -m tests.faults.mixtures --seed 1 --voters 5 --rounds 10

A round spoils as many disks as the site promises to survive. Any number of the others may be full,
behind or late, which counts for nothing. Once every machine is back with room, the site must heal
unaided, with all that it acknowledged. The users' history is judged as in any campaign.
"""

import logging
import random
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Annotated

import httpx
import typer

from skyfacet.site.description import Site
from tests.faults import sandbox
from tests.faults.__main__ import AUDIT_CHUNK_DELAY, Audit, Out, conclude, new_folder
from tests.faults.clusters import Setup
from tests.faults.disks import cut_power, prepare_to_spoil
from tests.faults.load import AuditUsers, Load, Users, judge
from tests.faults.racked_cluster import HEALING_SECONDS, Layout, RackedCluster
from tests.faults.racks import IMAGE, SETTLE_SECONDS, assert_as_at_first, skyfacet, store_and_image
from tests.faults.servers import Server, empty, paused, stop
from tests.faults.writers import Writers
from tests.support.servers import wait_until

log = logging.getLogger("tests.faults.mixtures")

VOTERS_FOLDERS, VOTERS_BYTES = ("etcd", "monitor"), 2**31
STAGE_SECONDS = 8
"""How long each stage of a fault lasts. The site may or may not serve meanwhile."""


@contextmanager
def filled(server: Server) -> Iterator[None]:
    """Leave a machine's voters no room."""
    folders = [server.disk / name for name in VOTERS_FOLDERS]
    for folder in folders:
        with paused(server.processes()):
            used = max(shutil.disk_usage(folder).used, 4096)
            sandbox.run("mount", "-o", f"remount,size={used}", folder)
    yield
    for folder in folders:
        sandbox.run("mount", "-o", f"remount,size={VOTERS_BYTES}", folder)


def watch_quorums(site: Site, seen: set[int]) -> None:
    """For ever, note the quorum of each member that can commit."""
    while True:
        for member in site.etcd:
            with suppress(httpx.HTTPError):
                if member.has_quorum():
                    voters = sum(not seat.is_learner for seat in member.membership().values())
                    seen.add(voters // 2 + 1)
        time.sleep(0.3)


def is_survivable(site: Site, rack: list[Server], spoilt: list[Server]) -> bool:
    """Whether a minority of each kind of voter, and at most two copies, are harmed."""
    harmed = {server.host.address for server in (*rack, *spoilt)}
    groups = site.members, site.ceph.monitors
    are_few = all(len(harmed & {*voters}) <= len(voters) // 2 for voters in groups)
    return are_few and bool(rack) + len(spoilt) <= 2


def one_round(cluster: RackedCluster, writers: Writers, draw: random.Random) -> None:
    rack = draw.choice(sorted(cluster.racks)) if draw.random() < 0.35 else None
    lost = [server for server in cluster.ceph if server in cluster.racks.get(rack, ())]
    sound, spoilt = [server for server in cluster.ceph if server not in lost], dict[str, str]()
    harmed = list[Server]()
    for server in draw.sample(sound, len(sound)):
        if is_survivable(cluster.site, lost, [*harmed, server]):
            harmed.append(server)
            sound.remove(server)
            spoilt[server.name] = draw.choice(["empty", "backup", "snapshot", "snapshot"])
    full = draw.sample(sound, draw.randint(0, min(3, len(sound))))
    lagging = draw.sample(sound, draw.randint(0, 2))
    late, lateness = draw.choice(sound), draw.choice([0, 25, 45])
    ending = draw.choice(["power cut", "power cut", "shutdown", "no general stop"])
    log.info(
        "rack lost: %s; spoilt: %s; full: %s; behind: %s; %s; %s is %d s late",
        *(rack, spoilt, [each.name for each in full], [each.name for each in lagging]),
        *(ending, late.name, lateness),
    )
    with ExitStack() as fullness:
        for server in full:
            fullness.enter_context(filled(server))
        cut_power(lagging)
        time.sleep(STAGE_SECONDS)
        with paused(each for server in harmed for each in server.processes()):
            spoilers = [prepare_to_spoil(spoilt[each.name], each.disk) for each in harmed]
        time.sleep(draw.choice([0.5, STAGE_SECONDS]))
        if rack:
            cluster.destroy(rack)
            time.sleep(STAGE_SECONDS)
        if ending == "shutdown":
            for server in draw.sample(cluster.ceph, len(cluster.ceph)):
                stop([server])
        cut_power([*cluster.ceph, *cluster.launchers] if ending == "power cut" else harmed)
        for spoil in spoilers:
            spoil()
        if rack:
            cluster.replace(rack)
        for server in draw.sample(cluster.ceph, len(cluster.ceph)) + cluster.launchers:
            if server is not late:
                server.start()
        time.sleep(lateness)
        late.start()
        time.sleep(STAGE_SECONDS)
    began = time.monotonic()
    writers.advance()
    cluster.await_store()
    writers.check(cluster.site.etcd)
    log.info("healed %.0f s after the last fault. %s", time.monotonic() - began, writers.summary())


def main(
    seed: int = 1,
    voters: Annotated[int, typer.Option(min=3, max=5)] = 5,
    rounds: int = 10,
    audit: Audit = True,
    out: Out = None,
) -> None:
    """Print the verdict, and exit 0 only if nothing was lost and every promise was kept."""
    sandbox.enter()
    folder = new_folder(out).absolute()
    layout = Layout(racks=4 + (voters == 5), machines=voters + 1, redundancy="3", voters=voters)
    setup = Setup("ceph", 2, chunk_delay=AUDIT_CHUNK_DELAY)
    cluster = RackedCluster(folder / "cluster", setup, layout)
    for place in (server.disk / name for server in cluster.ceph for name in VOTERS_FOLDERS):
        place.mkdir(parents=True)
        sandbox.run("mount", "-t", "tmpfs", "-o", f"size={VOTERS_BYTES}", "disk", place)
    cluster.found()
    with cluster:
        store_and_image(cluster, "first")
        writers, quorums = Writers(cluster.site, "writers"), set[int]()
        threading.Thread(target=watch_quorums, args=[cluster.site, quorums], daemon=True).start()
        users = Users(2, audit=AuditUsers() if audit else None)
        load = Load(folder, users, seed, cluster.locate, cluster.store_url, cluster.catalog_url)
        load.start()
        draw = random.Random(seed)
        for _ in range(rounds):
            wait_until(load.awaited_runs, HEALING_SECONDS)
            start, runs = time.monotonic(), load.awaited_runs()
            one_round(cluster, writers, draw)
            load.note_fault(start, "mixture", "the site", runs)
            assert min(quorums) > voters // 2, f"etcd's quorum has been {min(quorums)}"
        load.settle(SETTLE_SECONDS)
        writers.check(cluster.site.etcd)
        skyfacet(cluster, f"invert first {IMAGE} -o last.fits")
        assert_as_at_first(cluster, "last")
        log.info("%s etcd's quorums were %s.", writers.summary(), sorted(quorums))
    for server in cluster.ceph:
        empty(server.disk)
    conclude(folder, judge(folder))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    log.setLevel(logging.INFO)
    typer.run(main)
