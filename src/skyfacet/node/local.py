"""A whole cluster on one machine, listening on loopback only. Its home folder holds:

cluster.json      {"urls": [...], "pid": ...}, while the cluster is up
token             for the API
engine-secret     from which Ray's token is derived
ports.json        the API ports, to be used again if they are free
catalog.sqlite    opened by this process alone, and served to the nodes on catalog.sock
store/
logs/NAME.log     each supervisor's
nodes/NAME/       each node's scratch folder and logs
"""

import json
import os
import secrets
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Any

from skyfacet import errors
from skyfacet.catalog import Catalog
from skyfacet.catalog.socket_server import serve_catalog
from skyfacet.errors import (
    BadInputError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.network.certificates import write_private
from skyfacet.node.health_checks import ServerReplyCheck
from skyfacet.node.home import (
    LocalSettings,
    catalog_url,
    choose_node_resources,
    forget_last_cluster,
    outdate_backups,
    store_url,
)
from skyfacet.node.logs import trim_logs
from skyfacet.node.membership import read_view
from skyfacet.node.processes import (
    ONE_BLAS_THREAD,
    LaunchSpec,
    ManagedProcess,
    adopt_and_kill_descendants,
    kill_unmanaged_children,
    lock_folder,
    python_module,
)
from skyfacet.node.settings import (
    API_TOKEN,
    ENGINE_SECRET,
    START_SECRET,
    NodeSettings,
    Ports,
    reserve_port,
    reserve_private_port,
)
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.nodes import all_nodes
from skyfacet.state.cluster.versions import require_known_format
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import Runs
from skyfacet.system.logs import log_to_stderr
from skyfacet.system.machine import (
    LOOPBACK,
)
from skyfacet.system.tether import command_that_dies_with_parent

_START_SECONDS = 180.0
_WARM_SECONDS = 10.0
_STOP_SECONDS = 4.0
_TRIM_SECONDS = 30.0
_PORT_TRIES = 8


def run_local(home: Path, settings: LocalSettings, on_ready: Callable[[list[str]], None]) -> None:
    """Run a cluster until Ctrl-C or SIGTERM. This takes over the process's signals and children.

    `on_ready` gets the URL of every node's API, once all have joined.
    """
    os.umask(0o077)
    home = home.absolute()
    address_file = home / "cluster.json"
    refusal = f"A cluster is already up in {home}: use it, stop it, or set another SKYFACET_HOME."
    _require_no_foreign_files(home)
    with lock_folder(home, refusal), ExitStack() as stack:
        address_file.unlink(missing_ok=True)
        stopping = stack.enter_context(adopt_and_kill_descendants())
        catalog, shared_url = _share_catalog(home, settings.catalog, stack)
        nodes = _divide_machine_among_nodes(home, settings, catalog, shared_url, stack)
        store = open_cluster_store(nodes[0].store, catalog)
        store.check()  # or no node would ever join
        stack.callback(outdate_backups, store)
        cluster = _Supervisors(home, nodes)
        stack.callback(cluster.stop)
        stack.callback(address_file.unlink, missing_ok=True)
        if _await_ready(cluster, catalog, stopping):
            urls = [node.url for node in nodes if node.url]
            write_private(address_file, json.dumps({"urls": urls, "pid": os.getpid()}).encode())
            on_ready(urls)
        while not stopping.wait(0.25):
            cluster.tend()


@contextmanager
def temporary_cluster(home: Path, **settings: Any) -> Iterator[list[str]]:
    """Run a local cluster for as long as the block or the calling thread lasts, and yield its URLs.

    The keywords are the fields of `LocalSettings`.
    """
    options = encode(LocalSettings(**settings)).decode()
    command = command_that_dies_with_parent(python_module("skyfacet.node.local", home, options))
    with subprocess.Popen(
        command,
        env=os.environ | ONE_BLAS_THREAD,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        process_group=0,
    ) as process:
        try:
            assert process.stdout is not None
            line = process.stdout.readline()
            if not line:
                raise UnavailableError(f"The local cluster did not start: see {home / 'logs'}.")
            outcome = json.loads(line)
            if "error" in outcome:
                raise getattr(errors, outcome["error"], SkyfacetError)(outcome["message"])
            yield outcome["urls"]
        finally:
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(30.0)
            process.kill()


class _Supervisors:
    """The supervisors of a local cluster's nodes, each restarted if it dies but not if it is
    paused. One that is only paused is left to wake.
    """

    def __init__(self, home: Path, nodes: list[NodeSettings]) -> None:
        self.home = home
        self.nodes = nodes
        environment = os.environ | ONE_BLAS_THREAD
        environment[API_TOKEN] = _secret(home / "token")
        environment[ENGINE_SECRET] = _secret(home / "engine-secret")
        environment[START_SECRET] = secrets.token_urlsafe(32)
        self.managed_processes = [
            ManagedProcess(node.name, home / "logs", environment) for node in nodes
        ]
        self._launches = [
            LaunchSpec(python_module("skyfacet.node.supervisor", encode(node).decode()))
            for node in nodes
        ]
        self._trimmed = time.monotonic()

    def tend(self) -> None:
        for managed, launch in zip(self.managed_processes, self._launches, strict=True):
            with suppress(OSError):  # no room for another process: try again next time
                managed.match_launch_spec(launch)
        kill_unmanaged_children(self.managed_processes)
        if time.monotonic() - self._trimmed > _TRIM_SECONDS:
            trim_logs(managed.log_path for managed in self.managed_processes)
            self._trimmed = time.monotonic()

    def stop(self) -> None:
        for managed in self.managed_processes:
            managed.ask_to_stop()
        deadline = time.monotonic() + _STOP_SECONDS
        for managed in self.managed_processes:
            managed.stop(grace=max(deadline - time.monotonic(), 0))


def _await_ready(cluster: _Supervisors, catalog: Catalog, stopping: Event) -> bool:
    """Wait for every node's API and raylet, and a little longer for the workers.

    Returns False if the cluster is stopped meanwhile.
    """
    silent = [
        ServerReplyCheck(node.host, node.api_port or 0, node.health_check_request)
        for node in cluster.nodes
    ]
    give_up = time.monotonic() + _START_SECONDS
    cold_is_enough = float("inf")
    while not stopping.wait(0.05):
        cluster.tend()
        silent = [health_check for health_check in silent if not health_check()]
        now = time.monotonic()
        with suppress(UnavailableError):
            leader = read_view(catalog).leader
            ours = {(managed.name, managed.pid) for managed in cluster.managed_processes}
            joined = [
                node
                for node in all_nodes(catalog)
                if (node.name, node.pid) in ours and leader and node.epoch == leader.epoch
            ]
            if len(joined) == len(ours) and not silent:
                cold_is_enough = min(cold_is_enough, now + _WARM_SECONDS)
                if now > cold_is_enough or all(node.workers > node.cores for node in joined):
                    return True
        if now > give_up:
            raise UnavailableError(
                f"The cluster did not start in time: see the logs under {cluster.home}."
            )
    return False


def _share_catalog(home: Path, url: str | None, stack: ExitStack) -> tuple[Catalog, str]:
    """Open a local cluster's catalog, and return it with the URL at which the nodes reach it.

    SQLite is served over a socket, because a paused node must not hold its lock.
    """
    url = url or catalog_url(home)
    catalog = open_catalog(url)
    require_known_format(catalog)
    if not url.startswith("sqlite:"):
        return catalog, url
    forget_last_cluster(catalog)
    return catalog, stack.enter_context(serve_catalog(catalog, home / "catalog.sock"))


def _divide_machine_among_nodes(
    home: Path, settings: LocalSettings, catalog: Catalog, shared_url: str, stack: ExitStack
) -> list[NodeSettings]:
    """Divide this machine's cores, memory and ports between the nodes of a local cluster.

    Their ports stay reserved as long as the stack.
    """

    def reserve() -> int:
        return stack.enter_context(reserve_port(LOOPBACK)).getsockname()[1]

    def reserve_for_api(port: int) -> int:
        return stack.enter_context(reserve_private_port(LOOPBACK, port)).getsockname()[1]

    def reserve_again(port: int) -> int:
        for _ in range(_PORT_TRIES):  # even a port that was free a moment ago may be taken
            with suppress(BadInputError):
                return reserve_for_api(port)
            port = 0
        return reserve_for_api(0)

    store = settings.store or store_url(home)
    runs = Runs(catalog, open_cluster_store(store, catalog))  # a bad URL is refused here
    cores, gridder_memory, facet_memory = choose_node_resources(settings, runs)
    api_ports = [reserve_for_api(settings.port)] if settings.port else []
    earlier = _earlier_ports(home / "ports.json")
    for index in range(len(api_ports), settings.nodes):
        port = earlier[index] if index < len(earlier) else 0
        api_ports.append(reserve_again(0 if port in api_ports else port))
    write_private(home / "ports.json", json.dumps(api_ports).encode())
    return [
        NodeSettings(
            name=f"node{index}",
            catalog=shared_url,
            store=store,
            scratch=str(home / "nodes" / f"node{index}"),
            host=LOOPBACK,
            api_port=api_port,
            ports=Ports(head=reserve(), raylet=reserve(), redis=reserve()),
            cores=cores,
            gridder_memory=gridder_memory,
            facet_memory=facet_memory,
            tls=settings.tls,
            api_port_is_reserved=True,
        )
        for index, api_port in enumerate(api_ports)
    ]


def _require_no_foreign_files(home: Path) -> None:
    """Refuse a home in which another program's file has a name that a cluster would write."""
    for name in ("cluster.json", "ports.json"):
        try:
            found = json.loads((home / name).read_text())
        except (OSError, ValueError):  # it is absent, or was damaged
            continue
        match found:
            case {"urls": _} | [int(), *_]:
                continue
        raise BadInputError(f"{home / name} is not Skyfacet's: set another SKYFACET_HOME.")


def _earlier_ports(path: Path) -> list[int]:
    try:
        return json.loads(path.read_text())
    except (FileNotFoundError, ValueError):
        return []


def _secret(path: Path) -> str:
    if not path.exists() or not path.read_text().strip():
        write_private(path, secrets.token_urlsafe(32).encode())
    return path.read_text().strip()


def _tell_parent(**outcome: object) -> None:
    print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    log_to_stderr("WARNING", "up")
    try:
        run_local(
            Path(sys.argv[1]),
            decode(LocalSettings, sys.argv[2].encode()),
            lambda urls: _tell_parent(urls=urls),
        )
    except SkyfacetError as error:
        _tell_parent(error=type(error).__name__, message=str(error))
