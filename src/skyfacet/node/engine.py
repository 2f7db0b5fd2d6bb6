"""How Ray is configured and started.

A node needs only Ray's two native programs: the head (its GCS server) and the raylet. `ray start`
would add several Python helpers to each node, so the programs are started directly. Their flags
are not a public interface, which is why Ray's version is pinned.

Run as a module, this waits for the head and then becomes the raylet. Only that step imports Ray.
"""

import base64
import importlib.util
import json
import os
import secrets
import subprocess
import sys
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import httpx

from skyfacet.network.certificates import Keys
from skyfacet.node.processes import ONE_BLAS_THREAD, python_module
from skyfacet.node.settings import (
    API_TOKEN,
    ENGINE_SECRET,
    START_SECRET,
    NodeSettings,
    ray_auth_token,
    redis_password,
)
from skyfacet.runtime import NODE_LABEL
from skyfacet.system.allocator import ONE_ARENA
from skyfacet.system.machine import LOOPBACK
from skyfacet.system.tether import command_that_dies_with_parent

_SESSION = "skyfacet"
_NODE_ID_BYTES = 28
_OBJECT_STORE_BYTES = 80 * 2**20
_INLINE_BYTES = 2**30
_NO_AGENT = -1

RAYLET_SOCKETS = {"raylet_socket_name": "raylet", "store_socket_name": "plasma"}  # by flag

_CONFIG = {
    # Notice a lost node in seconds, not in a minute.
    "health_check_initial_delay_ms": 5000,
    "health_check_period_ms": 1000,
    "health_check_timeout_ms": 2000,
    "health_check_failure_threshold": 3,
    # Raylets and workers outlive their head, and join its successor as soon as it listens.
    "gcs_rpc_server_reconnect_timeout_s": 120,
    "gcs_grpc_max_reconnect_backoff_ms": 500,
    "grpc_client_check_connection_status_interval_milliseconds": 200,
    "maximum_gcs_destroyed_actor_cached_count": 1000,
    "maximum_gcs_dead_worker_cached_count": 1000,
    "grpc_client_keepalive_time_ms": 5000,
    "grpc_client_keepalive_timeout_ms": 5000,
    "raylet_liveness_self_check_interval_ms": 3000,
    # Arguments and results go from worker to worker, and are not kept for retries.
    "max_direct_call_object_size": _INLINE_BYTES,
    "task_rpc_inlined_bytes_limit": _INLINE_BYTES,
    "max_grpc_message_size": 2**31 - 1,
    "lineage_pinning_enabled": 0,
    "automatic_object_spilling_enabled": 0,
    # Supervisors enforce the memory caps, and must get a turn when every core is busy.
    "memory_monitor_refresh_ms": 0,
    "worker_niceness": 5,
    # A raylet would kill a dead worker's group by its id, which may be another program's by then.
    "process_group_cleanup_enabled": 0,
    # Nothing reads these.
    "enable_metrics_collection": 0,
    "enable_timeline": 0,
    "task_events_report_interval_ms": 0,
    "event_stats": 0,
    "event_log_reporter_enabled": 0,
    "debug_dump_period_milliseconds": 0,
    # Actors are placed once, so the scheduler can be slow and small.
    "raylet_report_resources_period_milliseconds": 1000,
    "gcs_pull_resource_loads_period_milliseconds": 10_000,
    "enable_worker_prestart": 0,
    "worker_num_grpc_internal_threads": 2,
    "object_manager_rpc_threads_num": 1,
    "num_server_call_thread": 1,
}


@dataclass(frozen=True)
class RayFolders:
    run: Path  # empty when the supervisor starts
    sockets: Path  # the same folder, by a path that is short enough for a Unix socket
    logs: Path

    @property
    def session(self) -> Path:
        return self.run / _SESSION

    def prepare(self) -> None:
        """Create the folders that Ray expects, with its logs where they outlast the node."""
        self.make_logs()
        self.session.mkdir()
        (self.session / "logs").symlink_to(self.logs / "ray")

    def make_logs(self) -> None:
        """Make the folder of Ray's logs, without which its processes abort as they start."""
        (self.logs / "ray").mkdir(parents=True, exist_ok=True)

    def are_intact(self) -> bool:
        try:
            return self.run.samefile(self.sockets) and self.session.is_dir()
        except OSError:
            return False


def ray_environment(host: str, keys: Keys | None) -> dict[str, str]:
    """Return the environment variables for every process that speaks to Ray.

    Workers inherit it from their raylet.

    With `keys`, every port takes mutual TLS only. Calls must carry the token either way.
    """
    tls = {}
    if keys:
        files = {"SERVER_CERT": keys.certificate, "SERVER_KEY": keys.key, "CA_CERT": keys.ca}
        tls = {"RAY_USE_TLS": "1"} | {f"RAY_TLS_{name}": str(path) for name, path in files.items()}
        files = {"CLIENT_CERT": keys.certificate, "CLIENT_KEY": keys.key, "CA_CERT": keys.ca}
        tls |= {f"RAY_REDIS_{name}": str(path) for name, path in files.items()}
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("RAY_") and name not in (API_TOKEN, ENGINE_SECRET, START_SECRET)
    }
    return {
        **inherited,
        **ONE_BLAS_THREAD,
        **ONE_ARENA,
        **{f"RAY_{name}": str(value) for name, value in _CONFIG.items()},
        **tls,
        "RAY_AUTH_MODE": "token",
        "RAY_AUTH_TOKEN": ray_auth_token(),
        "RAY_USAGE_STATS_ENABLED": "0",
        # Despite its name, this is what stops Ray from swapping loopback for a public address.
        "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0" if host == LOOPBACK else "1",
    }


def head_command(node: NodeSettings, folders: RayFolders, redis: bool, tls: bool) -> list[str]:
    """Return the command that starts Ray's head.

    With `redis`, the head keeps its state in the node's Redis, and needs `ray_head_environment`.
    """
    state = {"redis_address": node.host, "redis_port": node.ports.redis, "redis_enable_ssl": tls}
    flags = {
        **({**state, "fromenv": "redis_password"} if redis else {}),
        "config_list": base64.b64encode(b"{}").decode(),
        "gcs_server_port": node.ports.head,
        "node_ip_address": node.host,
        "node_id": secrets.token_hex(_NODE_ID_BYTES),
        "metrics_agent_port": _NO_AGENT,
        "session_name": _SESSION,
        "session_dir": folders.session,
    }
    return [_ray_file("core/src/ray/gcs/gcs_server"), *_spell(flags)]


def ray_head_environment() -> dict[str, str]:
    """Return the variables that Ray's head has beside those of `ray_environment`.

    A command line would show the Redis password. With the workers' one arena, the head's threads
    would queue for malloc while a large cluster connects: see journal/a-thousand-nodes.md.
    """
    return {"FLAGS_redis_password": redis_password(), "MALLOC_ARENA_MAX": "64"}


def raylet_command(node: NodeSettings, folders: RayFolders, head: str) -> list[str]:
    workers = node.cores + 1 if node.cores else 0
    # There are two places for each worker, so that a replacement need not wait for a kill.
    resources = {"CPU": workers, "gridder": 2 * node.cores, "facet_worker": 2 * min(node.cores, 1)}
    resources["object_store_memory"] = _OBJECT_STORE_BYTES
    flags = {
        "gcs_address": head,
        "node_name": node.name,
        "labels": json.dumps({NODE_LABEL: node.name}),
        "static_resource_list": ",".join(f"{key},{n}" for key, n in resources.items() if n),
        # A process that has died while starting counts against this for a minute.
        "maximum_startup_concurrency": max(4 * workers, 1),
        "node_ip_address": node.host,
        "node_manager_port": node.ports.raylet,
        "object_manager_port": node.ports.objects,
        "min_worker_port": node.ports.first_worker,
        "max_worker_port": node.ports.last_worker,
        "metrics_agent_port": _NO_AGENT,
        "metrics_export_port": _NO_AGENT,
        "dashboard_agent_listen_port": _NO_AGENT,
        "runtime_env_agent_port": node.ports.raylet,  # never dialled, but must look valid
        **{flag: str(folders.sockets / name) for flag, name in RAYLET_SOCKETS.items()},
        "object_store_memory": _OBJECT_STORE_BYTES,
        "fallback_directory": str(folders.session),
        "session_name": _SESSION,
        "session_dir": str(folders.session),
        "resource_dir": str(folders.session),
        "temp_dir": str(folders.run),
    }
    return python_module("skyfacet.node.engine", json.dumps(flags))


def resubscribe_raylet(node: NodeSettings, keys: Keys | None) -> bool:
    """Have the node's raylet and workers subscribe to the head again. Return whether it agreed.

    A new head asks the same of every raylet. But if this node's relay still led to the old head
    then, they subscribed to that one, and the raylet would never start the next coordinator's
    workers. This is a gRPC call with an empty message, so it needs none of Ray's own code.
    """
    place = f"{'https' if keys else 'http'}://{node.host}:{node.ports.raylet}"
    headers = {"content-type": "application/grpc", "te": "trailers"}
    headers["authorization"] = f"Bearer {ray_auth_token()}"
    verify = keys.client_context() if keys else False
    with (
        suppress(httpx.HTTPError),
        httpx.Client(http1=False, http2=True, verify=verify, trust_env=False, timeout=1.0) as http,
    ):
        url = f"{place}/ray.rpc.NodeManagerService/NotifyGCSRestart"
        return bool(http.post(url, headers=headers, content=bytes(5)).content)
    return False


def _worker_command(raylet: dict[str, object]) -> str:
    flags = {
        "node-ip-address": raylet["node_ip_address"],
        "node-manager-port": raylet["node_manager_port"],
        "object-store-name": raylet["store_socket_name"],
        "raylet-name": raylet["raylet_socket_name"],
        "gcs-address": raylet["gcs_address"],
        "cluster-id": raylet["cluster_id"],
        "temp-dir": raylet["temp_dir"],
        "session-name": _SESSION,
        "metrics-agent-port": _NO_AGENT,
        "runtime-env-agent-port": raylet["runtime_env_agent_port"],
        "redis-address": "",
        "webui": "",
    }
    worker = [sys.executable, _ray_file("_private/workers/default_worker.py"), *_spell(flags)]
    python, *arguments = command_that_dies_with_parent(worker)
    # The raylet wants this script in second place, and drops it if there is no runtime_env.
    return subprocess.list2cmdline([python, "setup_worker.py", *arguments])


def _become_raylet(flags: dict[str, object]) -> None:
    from ray._raylet import GcsClient  # type: ignore[attr-defined]

    head = GcsClient(address=flags["gcs_address"])
    head.internal_kv_put(b"session_name", _SESSION.encode(), False, b"session")
    flags["cluster_id"] = head.cluster_id.hex()
    flags["node_id"] = secrets.token_hex(_NODE_ID_BYTES)
    flags["python_worker_command"] = _worker_command(flags)
    # The raylet insists on two agents, and dies if either ends. It never needs them to answer.
    idler = subprocess.list2cmdline(
        command_that_dies_with_parent(["/bin/sh", "-c", "exec sleep infinity"])
    )
    flags["dashboard_agent_command"] = flags["runtime_env_agent_command"] = idler
    for name in RAYLET_SOCKETS:
        Path(str(flags[name])).unlink(missing_ok=True)
    raylet = _ray_file("core/src/ray/raylet/raylet")
    os.execv(raylet, [raylet, *_spell(flags)])


def _spell(flags: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in flags.items()]


def _ray_file(path: str) -> str:
    package = importlib.util.find_spec("ray")
    assert package is not None and package.origin is not None
    return str(Path(package.origin).parent / path)


if __name__ == "__main__":
    _become_raylet(json.loads(sys.argv[1]))
