"""What uploads ask of the catalog: calls, commits and the CPU time of three real etcd members.

Each upload has three tiny chunks, as many as the true run's have, and the store is in memory.
Then a quota is counted, while each sender still has a part-filled page of rows in the catalog.
"""

import argparse
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import httpx
import psutil

from benchmarks import setting
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.chunks.table import PAGE_ROWS
from skyfacet.state.cluster.identity import IdentifiedStore, identity_key
from skyfacet.state.observations import Observations
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.store.memory import MemoryStore
from tests.support.servers import EtcdCluster

CHUNKS_PER_UPLOAD = 3


def main(arguments: argparse.Namespace) -> None:
    simulation = Simulation("standin", 1, antennas=4, channels=4, dumps=1)
    body = b"".join(encode_chunk(simulation.chunk(0))) * CHUNKS_PER_UPLOAD
    calls, post = Counter[str](), httpx.Client.post

    def counted(client: httpx.Client, url: str, **options: object) -> httpx.Response:
        calls["commits" if "compare" in str(options.get("json"))[:20] else "reads"] += 1
        return post(client, url, **options)  # type: ignore[arg-type]

    with setting.scratch(arguments) as folder, EtcdCluster(folder) as etcd:
        catalog, memory = open_catalog(etcd.url), MemoryStore()
        memory.put(identity_key("store"), b"")
        store = IdentifiedStore(memory, lambda: "store", catalog)
        observations = Observations(catalog, store)
        id = observations.open("obs", "ann", simulation.pointing, "copies").id
        each = arguments.uploads // arguments.senders
        stride = (each * CHUNKS_PER_UPLOAD // PAGE_ROWS + 1) * PAGE_ROWS

        def send(sender: int) -> None:
            for upload in range(each):
                first = sender * stride + upload * CHUNKS_PER_UPLOAD
                observations.accept_several(
                    "obs", range(first, first + CHUNKS_PER_UPLOAD), body, id
                )

        before, own, logged = etcd_seconds(), time.process_time(), log_bytes(folder)
        with patch.object(httpx.Client, "post", counted), ThreadPoolExecutor(8) as threads:
            list(threads.map(send, range(arguments.senders)))
        count = each * arguments.senders
        print(
            f"An upload: {calls['reads'] / count:.3f} reads, {calls['commits'] / count:.3f} "
            f"commits, {1e3 * (etcd_seconds() - before) / count:.2f} ms of etcd's CPU, "
            f"{1e3 * (time.process_time() - own) / count:.2f} ms of the caller's, "
            f"{(log_bytes(folder) - logged) / count:.0f} bytes of log"
        )
        before, own = etcd_seconds(), time.process_time()
        stored = StorageUsage(catalog, store, 10**8).count("ann")["ann"].store
        print(
            f"Counting a quota of {stored:,} bytes: {etcd_seconds() - before:.2f} s of etcd's CPU, "
            f"{time.process_time() - own:.3f} s of the caller's"
        )
        if len(observations.received("obs")) != count * CHUNKS_PER_UPLOAD:
            raise SystemExit("WRONG: some chunks were not accepted.")


def etcd_seconds() -> float:
    members = (each for each in psutil.Process().children(True) if each.name() == "etcd")
    return sum(sum(each.cpu_times()[:2]) for each in members)


def log_bytes(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*.log"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--uploads", type=int, default=3200)
    parser.add_argument("--senders", type=int, default=2)
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use")
    main(parser.parse_args())
