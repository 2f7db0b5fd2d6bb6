"""Real servers on loopback: etcd, started by the site's launcher, and S3."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import httpx
import psutil

from skyfacet.errors import UnavailableError
from skyfacet.network.certificates import Authority, Keys
from skyfacet.site import etcd_backup
from skyfacet.site.etcd import Member
from skyfacet.state.backends import open_store

REPOSITORY = Path(__file__).parents[2]
HOST = "127.0.0.1"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "skyfacet", "AWS_SECRET_ACCESS_KEY": "only-for-tests"}

_reservations: list[socket.socket] = []


def reserve_port() -> int:
    """A port that is free, as is port + 10000, both below those that the kernel hands out.

    They stay ours while a server restarts: other tests see that the same UDP port is taken.
    """
    return reserve_ports(range(20000, 22700), (0, 10000))


def reserve_ports(choices: range, offsets: Sequence[int]) -> int:
    """One of `choices` from which each of these offsets is a free port. It stays ours, as above."""
    while True:
        port = random.SystemRandom().choice(choices)
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind((HOST, port))
            for offset in offsets:
                socket.create_server((HOST, port + offset)).close()
            _reservations.append(claim)
            return port
        except OSError:
            claim.close()


def make_keys(root: Path, *hosts: str) -> Keys:
    """The keys of the servers under `root`, made at the first call."""
    keys = Keys(root / "keys")
    if not keys.ca.exists():
        Authority.load_or_create(root / "authority.key").issue(keys.folder, [HOST, *hosts])
    return keys


def etcd_url(members: Sequence[Member], namespace: str = "") -> str:
    addresses, keys = ",".join(member.client for member in members), members[0].keys
    return f"etcd://{addresses}/{namespace}?ca={keys.ca}&cert={keys.certificate}&key={keys.key}"


def fetch(url: str, keys: Keys) -> httpx.Response:
    return httpx.get(url, verify=keys.client_context(), trust_env=False)


def wait_until(condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while True:
        with suppress(httpx.HTTPError, UnavailableError):
            if condition():
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"Gave up on {condition} after {seconds} s.")
        time.sleep(0.1)


def put_back_in_place(copy: Path, folder: Path) -> None:
    """Roll a folder back as a snapshot of its whole disk would, keeping the files' inodes."""

    def files(root: Path) -> set[Path]:
        found = (path for path in root.rglob("*") if path.is_file())
        return {path.relative_to(root) for path in found if path.suffix != ".anchor"}

    for name in files(folder) - files(copy):
        (folder / name).unlink()
    for name in files(copy):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", copy / name, folder / name], check=True)


@dataclass
class Server:
    """One launcher and its children, with their disk. Its log is beside the disk."""

    directory: Path
    arguments: Sequence[object]
    process: subprocess.Popen[bytes] | None = None
    variables: dict[str, str] = field(default_factory=dict)

    def start(self, *extra: str) -> None:
        self.directory.parent.mkdir(parents=True, exist_ok=True)
        with self.directory.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(
                _command(*self.arguments, *extra),
                cwd=REPOSITORY,
                env=os.environ | CREDENTIALS | self.variables,
                stdout=log,
                stderr=log,
            )

    def kill(self) -> None:
        if self.process:
            self._signal(signal.SIGSTOP)
            family = self._signal(signal.SIGKILL)
            self.process.wait()
            wait_until(lambda: not any(map(_is_running, family)))

    def stop(self) -> None:
        """As a service manager does."""
        assert self.process
        self.process.terminate()
        self.process.wait()

    def _signal(self, number: int) -> list[psutil.Process]:
        family = []
        if self.process and self.process.poll() is None:
            launcher = psutil.Process(self.process.pid)
            family = [launcher, *launcher.children(recursive=True)]
        for each in family:
            with suppress(psutil.NoSuchProcess):
                each.send_signal(number)
        return family

    @contextmanager
    def paused(self) -> Iterator[None]:
        family = self._signal(signal.SIGSTOP)
        try:
            # A process's other threads go on answering until one of them has taken the signal.
            wait_until(lambda: all(map(_has_stopped, family)))
            yield
        finally:
            self._signal(signal.SIGCONT)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.directory)

    @contextmanager
    def rolled_back(self) -> Iterator[None]:
        """On leaving, the server is dead and its disk is as it was on entering."""
        with tempfile.TemporaryDirectory(dir=self.directory.parent) as backup:
            with self.paused():
                subprocess.run(["cp", "-a", self.directory, backup], check=True)
            yield
            self.wipe()
            Path(backup, self.directory.name).rename(self.directory)

    @contextmanager
    def snapshot_restored(self) -> Iterator[None]:
        """As `rolled_back`, but by a snapshot of the whole disk, which keeps the inodes."""
        with tempfile.TemporaryDirectory(dir=self.directory.parent) as backup:
            with self.paused():
                subprocess.run(["cp", "-aT", self.directory, backup], check=True)
            yield
            self.kill()
            put_back_in_place(Path(backup), self.directory)

    @contextmanager
    def last_moments_lost(self) -> Iterator[None]:
        """As `snapshot_restored`, but as if the launcher had not counted since the snapshot.

        So it has the count that its witnesses last heard, but has seen no later map of Ceph's.
        """
        with self.snapshot_restored():
            yield
            self.kill()
            [record] = self.directory.glob("*/launcher.json")
            counts = json.loads(record.read_bytes())
        record.write_text(json.dumps(counts | {"epoch": json.loads(record.read_bytes())["epoch"]}))

    @contextmanager
    def started_slowly(self, program: str) -> Iterator[None]:
        """Start the launcher, whose `program` does not get going until this is left."""
        folder = Path(tempfile.mkdtemp(dir=self.directory.parent))
        delay = f"until [ -e {folder}/go ]; do sleep 0.1; done"
        (folder / program).write_text(f'#!/bin/sh\n{delay}\nexec {shutil.which(program)} "$@"\n')
        (folder / program).chmod(0o700)
        self.variables["PATH"] = f"{folder}:{os.environ['PATH']}"
        self.start()
        yield
        (folder / "go").touch()

    def has_logged(self, words: str) -> bool:
        return words in self.directory.with_suffix(".log").read_text(errors="replace")


class EtcdCluster:
    """A context manager. `url` opens it as a catalog."""

    def __init__(self, root: Path, size: int = 3) -> None:
        ports = [reserve_port() for _ in range(size)]
        self.keys = make_keys(root)
        self.members = [Member(HOST, n, n + 10000, reserve_port(), self.keys) for n in ports]
        specs = [*self.members, f"--keys={self.keys.folder}"]
        self.servers = [
            Server(root / f"etcd{i}", ["skyfacet.site.etcd", root / f"etcd{i}", i, *specs])
            for i in range(size)
        ]
        self.generations = [""] * size  # in each machine's copy of the site's file
        self.addresses = ",".join(member.client for member in self.members)
        self.url = self.url_of("")

    def __enter__(self) -> "EtcdCluster":
        with _killed_on_failure(self.servers):
            for server in self.servers:
                server.start("--bootstrap")
            self.wait_until_whole()
        return self

    def __exit__(self, *_: object) -> None:
        _kill_all(self.servers)

    def url_of(self, namespace: str) -> str:
        return etcd_url(self.members, namespace)

    def restore(self, file: Path, index: int, *told: int) -> etcd_backup.Restored:
        """Restore on one member, and copy its site's file to those `told`, by default to all."""
        place = self.servers[index].directory, index
        restored = etcd_backup.restore(file, *place, self.members, self.generations[index])
        self.give_generation(restored.generation, index, *(told or range(len(self.servers))))
        return restored

    def give_generation(self, generation: str, *indices: int) -> None:
        for index in indices:
            self.generations[index], server = generation, self.servers[index]
            server.arguments = [*server.arguments, f"--generation={generation}"]  # the last counts

    def wait_until_whole(self) -> None:
        wait_until(lambda: all(member.has_quorum() for member in self.members))

    def leader(self) -> Server:
        statuses = [member.call("maintenance/status") for member in self.members]
        return next(
            server
            for server, status in zip(self.servers, statuses, strict=True)
            if status["leader"] == status["header"]["member_id"]
        )


class S3Service:
    """A context manager for a plain SeaweedFS, which stands for a site's own S3.

    `url` opens it as a store, with `CREDENTIALS` in the environment.
    """

    def __init__(self, root: Path, gateways: int = 1, host: str = HOST) -> None:
        """`host` is the address of the server that holds the objects."""
        self.keys = make_keys(root)
        master, volume, filer, *ports = (reserve_port() for _ in range(3 + gateways))
        self._root, self._filer = root, f"{host}:{filer}"
        layout = f"-master.port={master}", f"-volume.port={volume}", f"-filer.port={filer}"
        layout += "-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=1GiB"
        layout += f"-ip={host}", "-dir=.", "-master.telemetry=false", "-filer.localSocket=socket"
        self.gateways = [self.gateway(HOST, port) for port in ports]
        self.servers = [self._weed("objects", "server", "-filer", *layout), *self.gateways]
        self.endpoints = [f"https://{HOST}:{port}" for port in ports]
        self.url = self.url_of("")
        self._bucket = f"http://{self._filer}/buckets/skyfacet/"

    def gateway(self, host: str, port: int) -> Server:
        """Describe a gateway, without starting it."""
        flags = f"-port={port}", f"-ip.bind={host}", f"-filer={self._filer}", "-localSocket=socket"
        flags += f"-cert.file={self.keys.certificate}", f"-key.file={self.keys.key}"
        flags += "-iam=false", "-port.iceberg=0", "-port.lance=0", "-autoCreateBucket=false"
        return self._weed(f"s3-{port}", "s3", *flags)

    def start_objects(self) -> None:
        """Start the server that holds the objects, and make the bucket."""
        self.servers[0].start()
        wait_until(lambda: httpx.post(self._bucket, trust_env=False).status_code in (201, 409))

    def _weed(self, name: str, *arguments: str) -> Server:
        return Server(self._root / name, ["tests.support.weed", self._root / name, *arguments])

    def __enter__(self) -> "S3Service":
        os.environ.update(CREDENTIALS)
        with _killed_on_failure(self.servers):
            self.start_objects()
            for gateway in self.gateways:
                gateway.start()
            wait_until(lambda: all(fetch(url, self.keys) for url in self.endpoints))
            wait_until(lambda: open_store(self.url).put("ready", b"yes") is None)
        return self

    def __exit__(self, *_: object) -> None:
        _kill_all(self.servers)

    def url_of(self, prefix: str) -> str:
        return f"s3://skyfacet/{prefix}?endpoint={','.join(self.endpoints)}&ca={self.keys.ca}"


def _command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", *map(str, arguments)]


def _is_running(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        has_ended = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        return not has_ended and process.is_running()  # or else another has taken its id
    return False


def _has_stopped(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE) or (
            process.status() == psutil.STATUS_DISK_SLEEP and bool(process.children())  # in vfork
        )
    return True


def _kill_all(servers: list[Server]) -> None:
    for server in servers:
        server.kill()


@contextmanager
def _killed_on_failure(servers: list[Server]) -> Iterator[None]:
    try:
        yield
    except BaseException:
        _kill_all(servers)
        raise
