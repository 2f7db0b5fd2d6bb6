"""Real nodes are upgraded one at a time, between builds that cannot read each other's messages."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache
from itertools import count, takewhile
from pathlib import Path
from threading import Event

import psutil

import skyfacet
from skyfacet.client import Client
from skyfacet.state.backends import open_catalog
from tests.node.test_supervisor import free_port_base, node
from tests.support.clusters import Nodes, wait_for
from tests.support.holds import Holds
from tests.support.passes import Service

NAMES = "abc"
SMALL = {"antennas": 8, "channels": 16, "dumps": 2, "size": 64}


def build_with_other_messages(folder: Path) -> None:
    package = Path(skyfacet.__file__).parent
    shutil.copytree(package, folder / "skyfacet", ignore=shutil.ignore_patterns("__pycache__"))
    for source in folder.rglob("*.py"):
        source.write_text(source.read_text().replace("FacetIncarnation", "RenamedIncarnation"))


def test_a_run_and_ingests_go_on_while_every_node_is_upgraded(tmp_path: Path) -> None:
    cluster, ended = Nodes(open_catalog(f"sqlite://{tmp_path}/catalog")), Event()
    cluster.home, cluster.holds = tmp_path, Holds(tmp_path)
    old = cluster.holds.environment
    new = old | {"PYTHONPATH": os.pathsep.join([str(tmp_path / "new"), old["PYTHONPATH"]])}
    build_with_other_messages(tmp_path / "new")
    port_base = cache(lambda _: free_port_base())  # a node keeps its address
    with ExitStack() as stack:

        def start(name: str, variables: dict[str, str]) -> psutil.Popen:
            flags = "--cores=1", "--gridder-memory=1GiB", f"--port-base={port_base(name)}"
            process = stack.enter_context(node(tmp_path, name, *flags, **variables))
            wait_for(lambda: (own := cluster.nodes().get(name)) and own.reaches_store, name)
            with Client(cluster.nodes()[name].url, "a token", patience=120) as alone:
                alone.undrain(name)
            return process

        def ingest() -> set[int]:
            numbers = takewhile(lambda _: not ended.wait(1), count())
            made = (
                client.simulate("standin", f"o{n}", options=SMALL, processes=1) for n in numbers
            )
            return {each.accepted.visibilities for each in made}

        processes = {name: start(name, old) for name in NAMES}
        first = cluster.await_engine(NAMES)
        client = stack.enter_context(Client(cluster.nodes()[first.node].url, "a token"))
        ingests = stack.enter_context(ThreadPoolExecutor()).submit(ingest)
        stack.callback(ended.set)
        service = Service(cluster)
        service.streaming(id := service.submit("invert", checkpoint_seconds=1e6, held=True))

        for upgraded, name in enumerate(sorted(NAMES, key=lambda each: each == first.node)):
            if upgraded == 2:
                wait_for(lambda: cluster.leader().build != first.build, "the new build to lead")
                run = service.runs.get(id)
                assert len(run.checkpoints) == 4 and not run.finished
                wait_for(lambda: not cluster.processes(first.node, "raylet"), "its workers to end")
            client.drain(name, force=True)
            client.await_drain(name)
            processes[name].terminate()
            processes[name].wait()
            start(name, new)
            if upgraded == 0:
                assert cluster.leader() == first and not cluster.processes(name, "raylet")

        cluster.await_engine(NAMES, after_epoch=first.epoch)
        assert service.checked(id).statistics["facets_restored"] >= 1
        assert {each.build for each in client.nodes()} == {cluster.leader().build}
        ended.set()
        assert len(ingests.result()) == 1
