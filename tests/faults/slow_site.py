"""Ingest, invert and predict on a real site of which every working machine's link is slow.

    python -m tests.faults.slow_site FOLDER [--mbit 200 --mbit 20] [--only invert]

Each such machine has an OSD and a node, and no cache. Three more have the voters, and one leads.
Every job is done once with no cap, and then at each rate. The exit status is 0 only if all give the
same answers, no worker is retired, no facet is moved, and no run is suspended. See
journal/slow-links-everywhere.md.
"""

import os
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from skyfacet import reference
from skyfacet.api.schemas import RunOptions, RunStatus
from skyfacet.client import Client
from skyfacet.data.sky import ImageGeometry
from tests.faults import sandbox
from tests.faults.network import Host, Network
from tests.faults.servers import as_if_used
from tests.faults.slow_links import PORT, limit, link_bytes
from tests.support.servers import wait_until
from tests.support.service import TOKEN

UNCAPPED = 10_000  # Mbit/s
FIELD = np.radians(3.3)
STATISTICS = "checkpoints", "saving_seconds", "units_replayed", "units_speculated"
HARMS = {"retired": "Retiring ", "moved": "Moving the facets", "suspended": "Suspending run"}


@dataclass(frozen=True)
class SlowSite:
    folder: Path
    voters: list[Host]
    machines: list[Host]  # that store and work

    def command(self, host: Host, log: str, *words: object) -> subprocess.Popen[bytes]:
        """Start `skyfacet` on a machine. Its own node is the service, or else the leader."""
        api = host if host in self.machines else self.voters[0]
        variables = {
            "SKYFACET_URL": f"http://{api.address}:{PORT}",
            "SKYFACET_TOKEN": TOKEN,
            "SKYFACET_ENGINE_SECRET": TOKEN[::-1],
        }
        line = [*host.prefix, sys.executable, "-m", "skyfacet", *map(str, words)]
        with (self.folder / f"{host.name}-{log}.log").open("ab") as file:
            return subprocess.Popen(line, stdout=file, stderr=file, env=os.environ | variables)

    def start(self, redundancy: str, cores: int) -> Client:
        def site(verb: str) -> str:
            line = [sys.executable, "-m", "skyfacet", "site", verb, file]
            return subprocess.check_output(line, text=True)

        voters, osds = ([host.address for host in each] for each in (self.voters, self.machines))
        (file := self.folder / "site.toml").write_text(
            f"members = {voters}\n[ceph]\nmonitors = {voters}\nosds = {osds}\n"
            f"redundancy = '{redundancy}'\ndisk_gb = 4\nreserve_disk = false\nosd_memory_gb = 1\n"
        )
        site("keys")
        for host in self.voters + self.machines:
            as_if_used(disk := self.folder / host.name)
            self.command(host, "serve", "site", "serve", file, host.address, disk, "--bootstrap")
        site("prepare")
        limits = "--gridder-memory=1GiB", "--facet-memory=2GiB", "--cache-size=0"
        flags = [*site("flags").split(), *limits]
        for host in self.voters[0], *self.machines:
            work = (f"--cores={cores}", "--no-lead") if host in self.machines else ("--cores=0",)
            own = f"--name={host.name}", f"--host={host.address}", f"--port-base={PORT}"
            scratch = f"--scratch={self.folder / host.name}-scratch"
            self.command(host, "node", "node", *flags, *work, *own, scratch)
        client = Client(f"http://{self.voters[0].address}:{PORT}", TOKEN)
        workers = len(self.machines) * (cores + 1)
        wait_until(lambda: sum(each.workers for each in client.nodes()) == workers, 300)
        return client

    def harms(self) -> Counter[str]:
        """Count what the coordinator has done to sound workers and runs."""
        log = self.folder / f"{self.voters[0].name}-scratch/logs/coordinator.log"
        return Counter({name: log.read_text().count(words) for name, words in HARMS.items()})

    def complaints(self) -> Counter[str]:
        def count(files: str, pattern: str) -> int:
            texts = (path.read_text(errors="replace") for path in self.folder.glob(files))
            return sum(len(re.findall(pattern, text)) for text in texts)

        timeouts = count("*-scratch/logs/**/*.*", r"Ceph pool \S+ failed: .*timed out")
        return Counter({"timeouts": timeouts, "OSDs down": count("*-serve.log", "OSD_DOWN")})


def follow(client: Client, run: RunStatus, seconds: float) -> str:
    """Wait for a run to complete, and say how its saved progress rose."""
    began, rises, saved = time.monotonic(), [0.0], 0.0
    while not (run := client.status(run.id)).ended:
        now = time.monotonic() - began
        assert now < seconds, f"After {now:.0f} s it has saved {saved:.1%}, and is at {run.live}."
        assert run.progress is not None and run.progress >= saved
        rises += [now] * (run.progress > saved)
        saved = run.progress
        time.sleep(0.5)
    assert run.state == "complete", run.error
    longest = max(b - a for a, b in pairwise([*rises, time.monotonic() - began]))
    counts = {name: round(run.statistics[name]) for name in STATISTICS}
    return f"saved progress rose at least every {longest:.0f} s; {counts}"


def main(
    folder: Path,
    mbit: Annotated[list[int] | None, typer.Option(help="Default: 200 and 20.")] = None,
    only: Annotated[list[str] | None, typer.Option(help="Of ingest, invert and predict.")] = None,
    machines: int = 5,
    cores: int = 2,
    redundancy: str = "2+2",
    antennas: int = 200,
    size: int = 2048,
    facets: int = 9,
    checkpoint_seconds: float = 20,
    seconds: Annotated[float, typer.Option(help="The most that one job may take.")] = 900,
) -> None:
    sandbox.enter()
    folder.mkdir()
    network = Network()
    voters = [network.add(f"v{number}") for number in range(3)]
    site = SlowSite(folder.absolute(), voters, [network.add(f"m{n}") for n in range(machines)])
    client, image = site.start(redundancy, cores), ImageGeometry(size, FIELD / size)
    options = RunOptions(facets=facets, checkpoint_seconds=checkpoint_seconds)
    first, ingested = dict[str, RunStatus](), set[int]()

    def ingest(rate: int) -> str:
        sky = {"antennas": antennas, "channels": 160, "dumps": 8, "size": size, "field": 3.3}
        words = [f"--set={name}={value}" for name, value in (sky | {"sources": 5}).items()]
        line = "simulate", "karoo", f"--name=at{rate}", "--stored", "--processes=1", *words
        senders = [
            site.command(host, "send", *line, f"--shard={number}/{machines}")
            for number, host in enumerate(site.machines)
        ]
        assert not any(sender.wait(seconds) for sender in senders)
        ingested.add(rate)
        return "sealed"

    def run_and_compare(run: RunStatus, read: Callable[[str], np.ndarray]) -> str:
        rises, usual = follow(client, run, seconds), first.setdefault(run.kind, run)
        checks.append(lambda: reference.error(read(run.id), read(usual.id)) < 1e-6)
        return rises

    def invert(rate: int) -> str:
        name = f"at{rate if rate in ingested else UNCAPPED}"
        return run_and_compare(client.invert(name, image, options), client.image)

    def predict(_: int) -> str:
        def read(id: str) -> np.ndarray:
            chunks = (client.predicted_chunk(id, index) for index in client.predicted(id)[::10])
            return np.concatenate([chunk.visibilities.ravel() for chunk in chunks])

        return run_and_compare(client.predict(f"at{UNCAPPED}", first["invert"].id, options), read)

    jobs = {job.__name__: job for job in (ingest, invert, predict)}
    wanted, usual_bytes, checks = only or list(jobs), dict[str, int](), list[Callable[[], bool]]()
    for rate in UNCAPPED, *(mbit or (200, 20)):
        for host in site.machines:
            limit(host, rate)
        for name in wanted if rate != UNCAPPED else list(jobs)[: 2 + ("predict" in wanted)]:
            before, harms = link_bytes(site.machines), site.harms() + site.complaints()
            began = time.monotonic()
            try:
                outcome = jobs[name](rate)
            finally:
                took, carried = time.monotonic() - began, link_bytes(site.machines) - before
                sent, needed = carried[:, 0].sum(), carried.max()
                usual_sent, usual_needed = usual_bytes.setdefault(name, (sent, needed))
                print(
                    f"{name} at {rate} Mbit/s: {took:.0f} s, of which the fullest link needs "
                    f"{8e-6 * usual_needed / rate:.0f}; {sent / 1e6:,.0f} MB, "
                    f"{sent / usual_sent:.2f} times the usual; "
                    f"{dict(site.harms() + site.complaints() - harms)}",
                    flush=True,
                )
            print(f"    {outcome}", flush=True)
    for host in site.machines:
        limit(host, UNCAPPED)
    assert all(check() for check in checks), "An answer is wrong."
    sys.exit(site.harms().total() > 0)


if __name__ == "__main__":
    typer.run(main)
