"""How one user fares while another attacks the service in every way that is known, all at once.

The attacker is an ordinary user, in a process of their own. The honest user ingests new data and
inverts them, and every image is checked. At the end the attacker's runs are cancelled.
"""

import argparse
import math
import multiprocessing
import os
import resource
import secrets
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from multiprocessing.synchronize import Event
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import psutil
from astropy.io import fits

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, WholeCheck
from benchmarks.commands import SKYFACET
from benchmarks.tiny_run import TINY
from skyfacet.api.schemas import CHECKSUM_HEADER, NewObservation, SimulationRecipe
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Cleaning, Client
from skyfacet.client.ingest import simulation_of
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Pointing
from skyfacet.store import checksum
from skyfacet.system.machine import api_processes
from tests.support.clusters import LocalCluster, killable_children, local_cluster, wait_for

ENDLESS_RUNS = 8
IDLE_CONNECTIONS = 2100
"""For each process of each node's API, which is more than it keeps."""

BAIT = SimulationRecipe(preset="standin", seed=1, options=TINY)
POINTING = Pointing(0.0, 0.0, 1e9, 1e6)


@dataclass
class Timings:
    """Seconds, for each repeat."""

    ingest: list[float] = field(default_factory=list)
    invert: list[float] = field(default_factory=list)

    def __str__(self) -> str:
        return "; ".join(
            f"{job} {statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"
            for job, seconds in vars(self).items()
        )


class Attacker:
    """Each attack is made again and again on one node, by a thread of its own."""

    def __init__(self, url: str, token: str, finished_run: str) -> None:
        self._address = "127.0.0.1", urlsplit(url).port or 80
        self._token, self._run = token, finished_run
        headers = {"Authorization": f"Bearer {token}"}
        self._http = httpx.Client(base_url=url, headers=headers, timeout=10, trust_env=False)
        self._serial = count()

    def attacks(self, processes: int) -> list[Callable[[], object]]:
        idle = deque[socket.socket](maxlen=IDLE_CONNECTIONS * processes)
        head = "Content-Length: 134217728", f"{CHECKSUM_HEADER}: {'0' * 32}"
        return [
            partial(self._stream, "cored", antennas=2000, channels=16000, dumps=64),
            *[partial(self._stream, "cored", antennas=2000, channels=2000, dumps=4000)] * 2,
            partial(self._connect_idly, idle),
            *[partial(self._stall, "PUT /observations/open/chunks/0", *head)] * 4 * processes,
            partial(self._stall, "PUT /observations/slow", "Content-Length: 100000"),
            partial(self._stall, "GET /observations/bait/chunks/0"),
            self._bloat_a_record,
            self._upload_a_tile,
            partial(self._http.post, f"/runs/{self._run}/verify"),
            partial(self._http.get, f"/runs/{self._run}/pyramid/0/0/0"),
        ]

    def _stream(self, preset: str, **options: int) -> None:
        recipe = {"preset": preset, "seed": next(self._serial), "options": options}
        path = f"/observations/big{secrets.token_hex(4)}/streamed"
        self._http.put(path, json={"owner": "x", "recipe": recipe})

    def _connect_idly(self, idle: deque[socket.socket]) -> None:
        """Open all at once, and then replace the oldest, a hundred each time."""
        for _ in range(100 if idle else idle.maxlen or 0):
            if len(idle) == idle.maxlen:
                idle.popleft().close()
            idle.append(socket.create_connection(self._address))

    def _stall(self, line: str, *headers: str) -> None:
        lines = [f"{line} HTTP/1.1", "Host: x", f"Authorization: Bearer {self._token}", *headers]
        with socket.create_connection(self._address) as peer:
            peer.sendall("\r\n".join([*lines, "", ""]).encode())
            time.sleep(10)

    def _bloat_a_record(self) -> None:
        new = NewObservation(owner="x", pointing=POINTING, fingerprint="x").model_dump()
        options = {f"{number:99}": 1.0 for number in range(70_000)}
        new["recipe"] = {"preset": "x", "seed": 0, "options": options}
        self._http.put(f"/observations/fat{next(self._serial)}", json=new)

    def _upload_a_tile(self) -> None:
        pixels = next(self._serial).to_bytes(2, "little").ljust(2**20, b"\0")
        headers = {CHECKSUM_HEADER: checksum(pixels)}
        self._http.post("/models/m/tiles?tile=512&dtype=float32", content=pixels, headers=headers)


def attack(urls: list[str], token: str, run: str, processes: int, begun: Event) -> None:
    """Go on until this process is killed."""

    def repeat(once: Callable[[], object]) -> None:
        while True:
            with suppress(OSError, httpx.HTTPError):
                once()
            time.sleep(0.2)

    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    for url in urls:
        for once in Attacker(url, token, run).attacks(processes):
            threading.Thread(target=repeat, args=(once,)).start()
    time.sleep(2)
    begun.set()
    threading.Event().wait()


def honest_work(url: str, token: str, folder: Path, repeats: int) -> Timings:
    """Ingest new data and invert them to a file. Exits if an image is wrong."""
    timings = Timings()
    environment = os.environ | {"SKYFACET_URL": url, "SKYFACET_TOKEN": token}
    for _ in range(repeats):
        recipe = SimulationRecipe(preset="standin", seed=secrets.randbelow(10**9), options=TINY)
        name, image = f"tiny{recipe.seed}", simulation_of(recipe).image
        began = time.monotonic()
        with Client(url, token) as client:
            client.simulate(recipe.preset, name, seed=recipe.seed, options=recipe.options)
        timings.ingest.append(time.monotonic() - began)
        geometry = "--size", str(image.size), "--scale", f"{math.degrees(image.pixel)!r}deg"
        command = [*SKYFACET, "invert", name, *geometry, "-o", folder / f"{name}.fits"]
        began = time.monotonic()
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
        timings.invert.append(time.monotonic() - began)
        pixels = fits.getdata(folder / f"{name}.fits")[0, 0].astype("f4")
        if not WholeCheck(recipe).error([(0, 0, pixels)]) <= PROMISED_ERROR:
            sys.exit("An image is wrong, so these times do not count.")
    return timings


def measure(cluster: LocalCluster, folder: Path, repeats: int) -> tuple[Timings, Timings, float]:
    """The honest user's times alone and under attack, and the seconds that cancelling takes."""

    def cleaning() -> list[psutil.Process]:
        processes = [each for node in cluster.nodes() for each in cluster.processes(node)]
        return killable_children(processes, "radler")

    cluster.await_engine(cluster.nodes())
    with Client(home=cluster.home) as admin:
        admin.users.add("ann", UserSettings())
        admin.users.add("mallory", UserSettings(max_bytes=150 * 2**20))
        ann, token = (admin.users.issue(name).token for name in ("ann", "mallory"))
    url, image = cluster.urls[0], simulation_of(BAIT).image
    alone = honest_work(url, ann, folder, repeats)
    with Client(url, token) as mallory:
        mallory.simulate(BAIT.preset, "bait", seed=BAIT.seed, options=BAIT.options)
        mallory.open("open", NewObservation(owner="x", pointing=POINTING, fingerprint="x"))
        finished = mallory.wait(mallory.invert("bait", image).id).id
        endless = Cleaning(niter=10**15, gain=1e-12, spectral_terms=1, multiscale=True)
        sparse = Selection(channels=(0, 1), dumps=(0, 1))  # so that radler is used
        runs = [
            mallory.invert("bait", image, cleaning=endless, selection=sparse).id
            for _ in range(ENDLESS_RUNS)
        ]
        wait_for(cleaning, "the minor cycles to begin")
        spawning = multiprocessing.get_context("spawn")
        processes = api_processes(max(node.cores for node in cluster.nodes().values()))
        begun = spawning.Event()
        arguments = cluster.urls, token, finished, processes, begun
        attacker = spawning.Process(target=attack, args=arguments, daemon=True)
        attacker.start()
        try:
            wait_for(begun.is_set, "the attack to begin")
            attacked = honest_work(url, ann, folder, repeats)
            if not (attacker.is_alive() and cleaning()):
                sys.exit("The attack ended early, so these times do not count.")
            with Client(home=cluster.home) as admin:
                began = time.monotonic()
                for run in reversed(runs):
                    admin.cancel(run)
            wait_for(lambda: not cleaning(), "the minor cycles to be killed")
            return alone, attacked, time.monotonic() - began
        finally:
            attacker.kill()
            attacker.join()


def main(arguments: argparse.Namespace) -> None:
    cores = setting.local_cores(arguments)
    with setting.scratch(arguments) as folder, ExitStack() as stack:
        with setting.confined(cores):
            starting = local_cluster(folder / "home", arguments.nodes, cores // arguments.nodes)
            cluster = stack.enter_context(starting)
        alone, attacked, cancelling = measure(cluster, folder, arguments.repeats)
    print(f"alone: {alone}\nunder attack: {attacked}")
    print(f"cancelling {ENDLESS_RUNS} endless runs freed their cores in {cancelling:.2f} s")


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    parser.set_defaults(repeats=7)
    main(parser.parse_args())
