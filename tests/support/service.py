"""The API on a thread of the test, over a real directory store and SQLite catalog. No workers."""

import socket
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import numpy as np

from skyfacet.api.schemas import CHECKSUM_HEADER, NewObservation
from skyfacet.api.user_schemas import UserSettings
from skyfacet.catalog import Catalog
from skyfacet.client import Client
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.service.app import create_app
from skyfacet.service.server import serving
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.changes import MARKS
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.nodes import report
from skyfacet.state.records import Node
from skyfacet.store import Store, checksum
from tests.support.fences import Fences

TOKEN = "the-token"
SMALL = {"antennas": 16, "channels": 128, "dumps": 4, "size": 128, "field": 2.0}
SIMULATION = Simulation("standin", 1, **SMALL)
NEW = NewObservation(owner="tester", pointing=SIMULATION.pointing, fingerprint="source")


@dataclass(frozen=True)
class Service:
    url: str
    catalog: Catalog
    store: Store
    http: httpx.Client  # with the token and the fences that are needed, and no other retries
    client: Client

    def add_node(self, name="node0", memory=2**32, url=None, beat=0, gridder_memory=None):
        node = Node(
            name, "127.0.0.1", 1, 2, gridder_memory or memory, memory, url, seen=0.0, beat=beat
        )
        report(self.catalog, node)

    def user(self, name, **settings):
        """A new user's client."""
        self.client.users.add(name, UserSettings(**settings))
        return Client(self.url, self.client.users.issue(name).token)

    def simulate(self, name="obs", **keywords):
        return self.client.simulate("standin", name, seed=1, options=SMALL, **keywords)

    def put_chunk(self, name, index, body=None, digest=None):
        body = body or b"".join(encode_chunk(SIMULATION.chunk(index)))
        headers = {CHECKSUM_HEADER: digest or checksum(body)}
        return self.http.put(f"/observations/{name}/chunks/{index}", content=body, headers=headers)

    def add_large_chunk(self, name):
        """An observation of one chunk, which is more than sockets can buffer."""
        rows, channels = 2**14, 2**8
        sampling = Sampling(np.ones((rows, 3)), np.full(channels, 1e9), np.arange(rows))
        data, weights = np.ones((rows, channels), np.complex64), np.ones((rows, 1), np.float32)
        observation = self.client.open(name, NEW)
        self.client.put_chunk(observation, 0, Chunk(sampling, data, weights))
        self.client.seal(observation, 1)

    def begin_request(self, line, *headers, token=TOKEN):
        """A socket on which a request's head has been sent, and nothing else."""
        peer = socket.create_connection(("127.0.0.1", urlsplit(self.url).port), timeout=60)
        lines = [f"{line} HTTP/1.1", "Host: test", f"Authorization: Bearer {token}", *headers]
        peer.sendall("\r\n".join([*lines, "", ""]).encode())
        return peer

    def contents(self):
        """All that is stored, but for fences, allowances and marks, which a refusal may leave."""
        folders = ("observations/", "chunks/", "models/", "runs/")
        entries = self.catalog.scan("").items()
        passing = "fences/", "allowances/", MARKS
        records = {key: entry for key, entry in entries if not key.startswith(passing)}
        return records, [sorted(self.store.keys(folder)) for folder in folders]


@contextmanager
def running_service(folder: Path, limits=None, wrap_store=lambda store: store, killable=False):
    """If `killable`, it plans in child processes as a node's API does, which is slower to start."""
    urls = f"sqlite://{folder / 'catalog.sqlite'}", str(folder / "store")
    catalog, store = open_catalog(urls[0]), wrap_store(open_store(urls[1]))
    headers = {"Authorization": f"Bearer {TOKEN}"}
    with (
        serving(create_app(catalog, store, TOKEN, limits, urls if killable else None)) as url,
        httpx.Client(
            base_url=url, headers=headers, timeout=60, trust_env=False, auth=Fences()
        ) as http,
        Client(url, TOKEN, owner="tester") as client,
    ):
        yield Service(url, catalog, store, http, client)
