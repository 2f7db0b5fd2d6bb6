"""Destroy each rack of a site in turn, under load, and let the site heal in between.

    python -m tests.faults.racks --seed 1
    python -m tests.faults.racks --racks 7 --redundancy 4+2
    python -m tests.faults.racks --founder EARLIER/.venv/bin/python

A rack goes silent and loses every disk. While it is away, all that was acknowledged must be read, a
new observation must be stored and imaged, and the data must be rebuilt. It then comes back empty.
The users' history is judged as in any campaign.
"""

import logging
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from astropy.io import fits

from skyfacet import reference
from tests.faults import sandbox
from tests.faults.__main__ import AUDIT_CHUNK_DELAY, Audit, Out, conclude, new_folder
from tests.faults.checker import TOLERANCE
from tests.faults.clusters import Setup
from tests.faults.load import AuditUsers, Load, Users, judge
from tests.faults.racked_cluster import HEALING_SECONDS, Layout, RackedCluster
from tests.faults.servers import Server, empty, stop
from tests.faults.writers import Writers
from tests.support.servers import wait_until

log = logging.getLogger("tests.faults.racks")

AWAY_SECONDS, SETTLE_SECONDS = 20, 300
SIMULATE = "simulate demo --set antennas=30 --set channels=4 --set size=64 --name"
IMAGE = "--size 64 --scale 112.5asec"


def skyfacet(cluster: RackedCluster, line: str, python: str = sys.executable) -> None:
    address = cluster.locate()
    variables = {"SKYFACET_URL": ",".join(address.urls), "SKYFACET_TOKEN": address.token}
    with (cluster.root / "commands.log").open("ab") as output:
        subprocess.run(
            [python, "-m", "skyfacet", *line.split()],
            cwd=cluster.root,
            env=os.environ | variables,
            stdout=output,
            stderr=output,
            timeout=HEALING_SECONDS,
            check=True,
        )


def store_and_image(cluster: RackedCluster, name: str, python: str = sys.executable) -> None:
    skyfacet(cluster, f"{SIMULATE} {name}", python)
    skyfacet(cluster, f"invert {name} {IMAGE} -o {name}.fits", python)


def assert_as_at_first(cluster: RackedCluster, name: str) -> None:
    images = (fits.getdata(cluster.root / f"{each}.fits") for each in (name, "first"))
    assert reference.error(*images) <= TOLERANCE, f"{name}.fits is wrong"


def use_with_founder(cluster: RackedCluster) -> None:
    """Have one node of the founder's release store the first observation."""
    ours, python = cluster.launchers[0], cluster.layout.founder
    words = [word for word in ours.command[1:] if not str(word).startswith("--rack")]
    secrets = {
        name: ours.environment[name] for name in ("SKYFACET_TOKEN", "SKYFACET_ENGINE_SECRET")
    }
    node = Server(ours.disk, [python, *words], ours.host, secrets)
    node.start()
    store_and_image(cluster, "first", python)
    stop([node])


def lose_rack(cluster: RackedCluster, writers: Writers, rack: str, other: Server | None) -> None:
    def note(what: str) -> None:
        log.info("%s, after %.0f s: %s", rack, time.monotonic() - start, what)

    lost, start = {server.host.address for server in cluster.racks[rack]}, time.monotonic()
    cluster.destroy(rack)
    if other:
        other.kill()
        time.sleep(AWAY_SECONDS)
        other.start()
        note(f"{other.name} has its power again")
    catalog_waits, store_waits = (
        other and other.host.address in voters and lost & {*voters}
        for voters in (cluster.site.members, cluster.site.ceph.monitors)
    )
    if catalog_waits or store_waits:
        time.sleep(AWAY_SECONDS)  # its voter waits for the rack's to vouch for its disk
    else:
        writers.advance()
        note("commits and puts go on")
        store_and_image(cluster, f"without-{rack}")
        assert_as_at_first(cluster, f"without-{rack}")
        note("a new observation is stored and imaged")
        writers.check(member for member in cluster.site.etcd if member.host not in lost)
    if not store_waits:
        cluster.await_rebuilding(rack)
        note("the data are rebuilt")
    cluster.replace(rack)
    cluster.await_store()
    note("it is back, and the site is healthy")
    writers.advance()


def main(
    seed: int = 1,
    racks: Annotated[int, typer.Option(min=4)] = 4,
    machines: Annotated[int, typer.Option(help="That store.")] = 9,
    redundancy: str = "3",
    nodes: Annotated[int, typer.Option(min=2)] = 4,
    losses: Annotated[int | None, typer.Option(help="Of racks. Default: each once.")] = None,
    founder: Annotated[
        Path | None, typer.Option(help="A Python whose Skyfacet makes the site, without racks.")
    ] = None,
    another: Annotated[
        bool, typer.Option(help="With each rack, a machine of another loses its power for a while.")
    ] = False,
    audit: Audit = True,
    out: Out = None,
) -> None:
    """Print the verdict, and exit 0 only if nothing was lost and every promise was kept."""
    sandbox.enter()
    folder = new_folder(out).absolute()
    layout = Layout(racks, machines, redundancy, str(founder.absolute()) if founder else "")
    setup = Setup("ceph", nodes, chunk_delay=AUDIT_CHUNK_DELAY)
    cluster = RackedCluster(folder / "cluster", setup, layout)
    cluster.found()
    is_earlier = layout.founder not in ("", sys.executable)
    if is_earlier:
        use_with_founder(cluster)
        cluster.upgrade()

    def strike(kind: str, target: str, fault: Callable[[], None]) -> None:
        wait_until(load.awaited_runs, HEALING_SECONDS)
        start, runs = time.monotonic(), load.awaited_runs()
        log.info("%s %s begins", kind, target)
        fault()
        load.note_fault(start, kind, target, runs)

    with cluster:
        if not is_earlier:
            store_and_image(cluster, "first")
        writers, users = (
            Writers(cluster.site, "writers"),
            Users(2, audit=AuditUsers() if audit else None),
        )
        load = Load(folder, users, seed, cluster.locate, cluster.store_url, cluster.catalog_url)
        load.start()
        if founder:
            strike("gain-racks", "the site", cluster.gain_racks)
        draw = random.Random(seed)
        for rack in draw.sample(sorted(cluster.racks), losses or racks):
            outside = [server for server in cluster.ceph if server not in cluster.racks[rack]]
            other = draw.choice(outside) if another else None
            strike("destroy-rack", rack, partial(lose_rack, cluster, writers, rack, other))
        load.settle(SETTLE_SECONDS)
        writers.check(cluster.site.etcd)
        skyfacet(cluster, f"invert first {IMAGE} -o last.fits")
        assert_as_at_first(cluster, "last")
        log.info(writers.summary())
    for server in cluster.ceph:
        empty(server.disk)
    conclude(folder, judge(folder))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    log.setLevel(logging.INFO)
    typer.run(main)
