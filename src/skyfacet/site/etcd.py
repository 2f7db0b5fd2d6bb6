"""Run one member of the catalog's etcd cluster. Use the same command at every start:

    python -m skyfacet.site.etcd DIRECTORY INDEX MEMBER ... --keys FOLDER

Each MEMBER is HOST:CLIENT_PORT:PEER_PORT:WITNESS_PORT.

A member whose disk is current starts from it, and never leaves the cluster. One whose disk is old
or empty is removed, added again as a learner, and promoted once it has caught up. One that cannot
tell waits. `etcd_disk` says how they are told apart. All three ports take mutual TLS only.
"""

import logging
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from shutil import which
from ssl import SSLContext
from typing import Annotated, Any

import httpx
import msgspec
import typer

from skyfacet.certificates import Keys
from skyfacet.node.tether import command_that_dies_with_parent
from skyfacet.site.etcd_disk import Disk, Testimony, Verdict, judge

log = logging.getLogger("etcd launcher")

SETTINGS = [
    "--logger=zap",
    "--pre-vote",  # a member that returns from a pause or a partition does not depose the leader
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--snapshot-count=10000",
    f"--quota-backend-bytes={8 * 2**30}",
    f"--max-request-bytes={10 * 2**20}",
]

COUNT_SECONDS = 1.0
WITNESS_SECONDS = 1.0
RETRY_SECONDS = 0.3
STOP_SECONDS = 8.0

GATHER_SECONDS = 10.0
"""How long a launcher waits for silent ones, when it starts and finds no member running."""

MAX_FAILED_STARTS = 3
"""A disk on which etcd gives up this many times in a row, without ever serving, is unusable."""

_COUNT_MARGIN = 1000  # a new disk counts from well above what any absent witness may have heard


@dataclass(frozen=True)
class Member:
    host: str
    client_port: int
    peer_port: int
    witness_port: int
    keys: Keys

    @classmethod
    def parse(cls, text: str, keys: Keys) -> "Member":
        host, client_port, peer_port, witness_port = text.split(":")
        return cls(host, int(client_port), int(peer_port), int(witness_port), keys)

    def __str__(self) -> str:
        return f"{self.host}:{self.client_port}:{self.peer_port}:{self.witness_port}"

    @property
    def client(self) -> str:
        return f"{self.host}:{self.client_port}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.host}:{self.peer_port}"

    def call(self, method: str, **request: object) -> dict[str, Any]:
        url = f"https://{self.client}/v3/{method}"
        response = httpx.post(url, json=request, timeout=2, verify=self._tls, trust_env=False)
        return response.raise_for_status().json()

    def has_quorum(self) -> bool:
        """Whether it answers a linearisable read, which also brings its membership up to date."""
        try:
            self.call("kv/range", key="Lw==")
        except httpx.HTTPError:
            return False
        return True

    def membership(self) -> dict[str, dict[str, Any]]:
        """What it knows of each member, by peer URL."""
        return {
            found["peerURLs"][0]: found for found in self.call("cluster/member/list")["members"]
        }

    def testimony(self) -> Testimony | None:
        """What its launcher says, or None if that does not answer."""
        try:
            with (
                socket.create_connection((self.host, self.witness_port), WITNESS_SECONDS) as plain,
                self._tls.wrap_socket(plain, server_hostname=self.host) as connection,
            ):
                return msgspec.json.decode(connection.recv(4096), type=Testimony)
        except (OSError, msgspec.DecodeError):
            return None

    def start(
        self, directory: Path, peer_urls: Sequence[str], *options: str, **popen: Any
    ) -> subprocess.Popen[bytes]:
        """Start etcd as this member. It dies with the calling thread."""
        address = socket.gethostbyname(self.host)  # etcd listens only on numeric addresses
        tls = {
            "cert-file": self.keys.certificate,
            "key-file": self.keys.key,
            "trusted-ca-file": self.keys.ca,
            "client-cert-auth": "true",
        }
        command = [
            which("etcd") or "etcd",
            f"--data-dir={directory}",
            f"--listen-client-urls=https://{address}:{self.client_port}",
            f"--advertise-client-urls=https://{self.client}",
            f"--listen-peer-urls=https://{address}:{self.peer_port}",
            *self.identity(peer_urls),
            *(f"--{side}{flag}={value}" for side in ("", "peer-") for flag, value in tls.items()),
            # A machine with several interfaces may connect from one that has no name.
            "--experimental-peer-skip-client-san-verification",
            *SETTINGS,
            *options,
        ]
        return subprocess.Popen(command_that_dies_with_parent(command), **popen)

    def identity(self, peer_urls: Sequence[str]) -> list[str]:
        """The flags that name this member and its cluster, to etcd or to etcdctl."""
        names = {url: url.removeprefix("https://") for url in peer_urls}
        return [
            f"--name={names[self.peer_url]}",
            f"--initial-advertise-peer-urls={self.peer_url}",
            f"--initial-cluster={','.join(f'{name}={url}' for url, name in names.items())}",
        ]

    @cached_property
    def _tls(self) -> SSLContext:
        return self.keys.client_context()


class Witness:
    """Exchanges counts with the other launchers, in background threads."""

    def __init__(self, index: int, members: Sequence[Member], disk: Disk) -> None:
        self.running = False  # whether etcd is running on this disk
        self.outdated = False  # whether a higher count than this disk's was heard while it ran
        self._index = index
        self._others = {i: member for i, member in enumerate(members) if i != index}
        self._disk = disk
        self._askers = ThreadPoolExecutor(2 * len(members))
        me = members[index]
        self._tls = me.keys.server_context()
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer.daemon_threads = True
        server = socketserver.ThreadingTCPServer((me.host, me.witness_port), self._testify)  # type: ignore[arg-type]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        threading.Thread(target=self._keep_count, daemon=True).start()

    def heard_of_me(self) -> list[int]:
        """From each other launcher that answers, the highest count it has heard from this one."""
        return self._about_me(self._ask_all())

    def await_others(self) -> None:
        """Wait for a while until every other launcher answers, or one has its member running.

        After a restore, a majority of old disks can vouch for each other. Only the restored member
        knows better, and it may be a little slower to start than they are.
        """
        deadline = time.monotonic() + GATHER_SECONDS
        while time.monotonic() < deadline:
            answers = self._ask_all().values()
            if len(answers) == len(self._others) or any(each.count is not None for each in answers):
                return
            time.sleep(RETRY_SECONDS)

    def _about_me(self, testimonies: Mapping[int, Testimony]) -> list[int]:
        return [each.heard.get(self._index, -_COUNT_MARGIN) for each in testimonies.values()]

    def _ask_all(self) -> dict[int, Testimony]:
        answers = self._askers.map(Member.testimony, self._others.values())
        return {i: answer for i, answer in zip(self._others, answers, strict=True) if answer}

    def _keep_count(self) -> None:
        while True:
            started, was_running = time.monotonic(), self.running
            testimonies = self._ask_all()
            if (
                was_running
                and max(self._about_me(testimonies), default=0) > self._disk.record.count
            ):
                self.outdated = True
            counts = {i: each.count for i, each in testimonies.items() if each.count is not None}
            try:
                self._disk.note(counts, self.running and not self.outdated)
            except OSError as error:
                log.warning("The launcher's record cannot be written: %s", error)
            time.sleep(max(started + COUNT_SECONDS - time.monotonic(), 0))

    def _testify(self, plain: socket.socket, *_: object) -> None:
        plain.settimeout(WITNESS_SECONDS)
        with suppress(OSError), self._tls.wrap_socket(plain, server_side=True) as connection:
            record = self._disk.record
            testimony = Testimony(record.count if self.running else None, record.heard)
            connection.sendall(msgspec.json.encode(testimony))
            connection.recv(1)  # closing first could reset the connection before it is read


class Launcher:
    """Keeps one member's etcd running, on a disk that may be trusted."""

    def __init__(self, directory: Path, index: int, members: Sequence[Member]) -> None:
        self._me = members[index]
        self._members = members
        self._others = [member for member in members if member != self._me]
        self._disk = Disk(directory)
        self._witness = Witness(index, members, self._disk)
        self._failed_starts = 0
        self._last_said = ""

    def bootstrap(self) -> None:
        """Help to form a new cluster, unless there are signs that this member has run before."""
        if not self._disk.has_log() and max(self._witness.heard_of_me(), default=-1) < 0:
            self._disk.adopt(0)
            self._run([member.peer_url for member in self._members], "new")

    def trust_disk(self) -> None:
        """Take the operator's word that the disk is current."""
        if self._disk.has_log():
            self._disk.adopt(max([self._disk.record.count, *self._witness.heard_of_me()]))

    def await_others(self) -> None:
        """Give the launchers that are starting at the same time a chance to be heard."""
        self._witness.await_others()

    def run_once(self) -> None:
        """Run etcd until it ends, or return at once if this member must wait."""
        heard = self._witness.heard_of_me()
        verdict = judge(self._disk.evidence(), heard, len(self._members))
        unusable = self._failed_starts >= MAX_FAILED_STARTS
        if verdict is Verdict.OLD:
            self._disk.condemn()
        if verdict is Verdict.CURRENT and not (unusable and self._find_quorum()):
            self._say("The disk is current, so this member starts from it.")
            self._run([self._me.peer_url], "existing")  # etcd reads the others from its log
        elif guide := self._find_quorum():
            if verdict is not Verdict.UNPROVEN:
                self._say("The disk is old, empty or unusable: this member rejoins as a learner.")
                self._run(self._rejoin(guide, heard), "existing")
        else:
            self._say(
                f"The disk is {verdict.value}, and the other members have no quorum, so this one "
                "waits for them. If they are lost for good, see 'Losing the catalog's quorum' in "
                "docs/runbook.md."
            )

    def _rejoin(self, guide: Member, heard: Sequence[int]) -> list[str]:
        """Take a new place in the cluster with an empty disk. Returns every member's peer URL."""
        if old := guide.membership().get(self._me.peer_url):
            guide.call("cluster/member/remove", ID=old["ID"])
        self._disk.empty()
        added = guide.call("cluster/member/add", peerURLs=[self._me.peer_url], isLearner=True)
        self._disk.adopt(max([self._disk.record.count, *heard]) + _COUNT_MARGIN)
        self._failed_starts = 0
        return [member["peerURLs"][0] for member in added["members"]]

    def _run(self, peer_urls: Sequence[str], state: str) -> None:
        for port in (self._me.client_port, self._me.peer_port):
            socket.create_server((self._me.host, port)).close()  # a busy port is no bad disk
        directory = self._disk.directory
        server = self._me.start(directory, peer_urls, f"--initial-cluster-state={state}")
        self._witness.outdated, self._witness.running, serving = False, True, False
        try:
            while server.poll() is None and not self._witness.outdated:
                serving = serving or self._serves()
                time.sleep(RETRY_SECONDS)
            if self._witness.outdated:
                self._disk.condemn()
            elif serving:
                self._failed_starts = 0
            elif server.returncode >= 0:  # it gave up, and was not killed
                self._failed_starts += 1
        finally:
            server.terminate()  # a leader then hands over before it ends
            with suppress(subprocess.TimeoutExpired):
                server.wait(STOP_SECONDS)
            server.kill()
            server.wait()
            self._witness.running = False

    def _serves(self) -> bool:
        """Whether this member votes and answers. A learner is promoted once it has caught up."""
        with suppress(httpx.HTTPError):
            status = self._me.call("maintenance/status")
            if status.get("isLearner") and (guide := self._find_quorum()):
                guide.call("cluster/member/promote", ID=status["header"]["member_id"])
        return self._me.has_quorum()

    def _find_quorum(self) -> Member | None:
        return next((member for member in self._others if member.has_quorum()), None)

    def _say(self, message: str) -> None:
        if message != self._last_said:
            log.warning(message)
        self._last_said = message


def main(
    directory: Path,
    index: int,
    members: list[str],
    keys: Annotated[Path, typer.Option(help="The folder made by `skyfacet site keys`.")],
    bootstrap: Annotated[bool, typer.Option(help="Only when making a new cluster.")] = False,
    trust_disk: Annotated[bool, typer.Option(help="Only as the runbook says.")] = False,
) -> None:
    """Run member INDEX (from 0) of MEMBERS, until Ctrl-C or SIGTERM."""
    os.umask(0o077)
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    launcher = Launcher(directory, index, [Member.parse(each, Keys(keys)) for each in members])
    with suppress(KeyboardInterrupt):
        if trust_disk:
            launcher.trust_disk()
        if bootstrap:
            launcher.bootstrap()
        launcher.await_others()
        while True:
            try:
                launcher.run_once()
            except (httpx.HTTPError, OSError) as error:
                log.warning("Trying again after: %s", error)
            time.sleep(RETRY_SECONDS)


if __name__ == "__main__":
    typer.run(main)
