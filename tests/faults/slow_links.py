"""Push an observation to a real site whose links are full, and count what the store was sent.

    python -m tests.faults.slow_links FOLDER [--mbit 160] [--requests 4] [--uploads 2]

Each machine has an OSD, an API and a sender, and its link is limited in both directions. The exit
status is 0 only if the ingest completes, and the store holds each object once.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import typer

from skyfacet.api.schemas import ObservationInfo
from skyfacet.client import Client
from skyfacet.client.ingest.sending import REQUEST_SAMPLES
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.site.description import Site
from skyfacet.state.backends import open_store
from skyfacet.store.ceph import SHARDS
from tests.faults import sandbox
from tests.faults.network import Host, Network
from tests.faults.servers import as_if_used
from tests.support.servers import wait_until
from tests.support.service import NEW, TOKEN

MACHINES, CHANNELS, PORT = 6, 256, 7400


def start_site(folder: Path, hosts: list[Host]) -> Site:
    def start(host: Host, log: str, *words: object) -> None:
        with (folder / f"{host.name}-{log}.log").open("ab") as file:
            line = [*host.prefix, sys.executable, "-m", *map(str, words)]
            subprocess.Popen(line, stderr=file, env=os.environ | {"SKYFACET_TOKEN": TOKEN})

    def site(verb: str) -> str:
        line = [sys.executable, "-m", "skyfacet", "site", verb, file]
        return subprocess.check_output(line, text=True)

    names, file = [host.address for host in hosts], folder / "site.toml"
    file.write_text(
        f"members = {names[:3]}\n[ceph]\nmonitors = {names[3:]}\nosds = {names}\n"
        "disk_gb = 4\nreserve_disk = false\nosd_memory_gb = 1\n"
    )
    site("keys")
    for host in hosts:
        as_if_used(folder / host.name)
        serve = "site", "serve", file, host.address, folder / host.name, "--bootstrap"
        start(host, "serve", "skyfacet", *serve)
    site("prepare")
    flags = site("flags").split()
    for host in hosts:
        start(host, "api", "skyfacet.service", *flags, f"--host={host.address}", f"--port={PORT}")
    return Site.read(file)


def limit(host: Host, mbit: int) -> None:
    shape = "root", "tbf", "rate", f"{mbit}mbit", "burst", "256kb", "latency", "30ms"
    sandbox.run(*host.prefix, "tc", "qdisc", "replace", "dev", "eth0", *shape)
    sandbox.run("tc", "qdisc", "replace", "dev", host.name, *shape)


def send(host: Host, urls: str, observation: ObservationInfo, indices: range, uploads: int) -> None:
    assert not ctypes.CDLL(None).setns(os.open(f"/run/netns/{host.name}", os.O_RDONLY), 0)
    client, rows = Client(urls, TOKEN), REQUEST_SAMPLES // CHANNELS

    def put(index: int) -> None:
        random = np.random.default_rng(index)
        numbers = np.arange(rows) + index * rows
        sampling = Sampling(random.random((rows, 3)), np.linspace(1e9, 2e9, CHANNELS), numbers)
        data = random.random((rows, 2 * CHANNELS), np.float32).view(np.complex64)
        weights = random.random((rows, CHANNELS), np.float32)
        client.put_chunk(observation, index, Chunk(sampling, data, weights))

    with ThreadPoolExecutor(uploads) as threads:
        list(threads.map(put, indices))


def link_bytes(hosts: list[Host]) -> np.ndarray:
    """Return the bytes that each host has sent and received, as [host, 2]."""
    ends = psutil.net_io_counters(pernic=True)  # at the bridge
    return np.array([(ends[host.name].bytes_recv, ends[host.name].bytes_sent) for host in hosts])


def uploads_in(site: Site, observation: ObservationInfo) -> int:
    """Count the attempts to put the observation's chunks, whose stripes the store still holds."""
    store = open_store(site.ceph.url(site.tls))._routes[0]
    folder = f"observations/{observation.id}/chunks/"
    with store._session() as session:
        shards = (session.index.entries(f"index.{number}", folder) for number in range(SHARDS))
        return sum("#" in name for shard in shards for name in shard)


def main(
    folder: Path, mbit: int = 160, requests: int = 4, uploads: int = 2, seconds: int = 300
) -> None:
    sandbox.enter()
    folder.mkdir()
    network, count = Network(), MACHINES * requests
    hosts = [network.add(f"m{number}") for number in range(MACHINES)]
    site = start_site(folder.absolute(), hosts)
    urls = [f"http://{host.address}:{PORT}" for host in hosts]
    for url in urls:
        wait_until(lambda url=url: Client(url, TOKEN).open("obs", NEW))
    client = Client(",".join(urls), TOKEN)
    observation = client.open("obs", NEW)
    for host in hosts:
        limit(host, mbit)
    began, before, senders = time.monotonic(), link_bytes(hosts)[:, 0].sum(), []
    for number, host in enumerate(hosts):
        arguments = host, ",".join(urls), observation, range(number, count, MACHINES), uploads
        senders.append(multiprocessing.Process(target=send, args=arguments, daemon=True))
        senders[-1].start()
    for sender in senders:
        sender.join(max(began + seconds - time.monotonic(), 0))
        sender.kill()
    took, sent = time.monotonic() - began, link_bytes(hosts)[:, 0].sum() - before
    for host in hosts:
        limit(host, 10_000)
    accepted, held = len(client.received("obs")), uploads_in(site, observation)
    busy = 8 * sent / (MACHINES * mbit * 1e6 * took)
    print(f"{accepted} of {count} requests in {took:.0f} s. The store holds {held} uploads.")
    print(f"The links carried {sent / 1e9:.2f} GB, at {busy:.0%} of their rate.")
    sys.exit(not accepted == held == count)


if __name__ == "__main__":
    typer.run(main)
