"""Run one member of the catalog's etcd cluster. Use the same command at every start:

    python -m skyfacet.site.etcd DIRECTORY INDEX MEMBER ... --keys FOLDER

Each MEMBER is HOST:CLIENT_PORT:PEER_PORT:WITNESS_PORT.

A member whose disk is current starts from it, and never leaves the cluster. One whose disk is old,
empty or unusable gives up its seat, joins again as a learner, and is promoted once it has caught
up: see `seats`. One that cannot tell waits, and so does one whose disk is full. `disks` says how
they are told apart. All three ports take mutual TLS only.
"""

import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from shutil import which
from ssl import SSLContext
from typing import Annotated, Any

import httpx
import typer

from skyfacet.network.certificates import Keys
from skyfacet.site import positions
from skyfacet.site.disks import Disk, DiskReplacedError, Verdict
from skyfacet.site.releases import ETCD
from skyfacet.site.seats import Seat, Seats
from skyfacet.site.voters import Testimony
from skyfacet.site.witness import RETRY_SECONDS, Witness, ask
from skyfacet.system.polling import is_running
from skyfacet.system.tether import command_that_dies_with_parent

QUOTA_BYTES = 8 * 2**30

SETTINGS = [
    "--logger=zap",
    "--pre-vote",  # a member that returns from a pause or a partition does not depose the leader
    # Or no learner can be added while any voter is away. A launcher removes only a voter that is
    # not running, and adds only a learner, so neither step can cost the quorum.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--snapshot-count=10000",
    f"--quota-backend-bytes={QUOTA_BYTES}",
    f"--max-request-bytes={10 * 2**20}",
]

STOP_SECONDS = 8.0

EVICT_SECONDS = 5.0
"""A learner that is away for so long loses its seat to another. No commit depends on its disk."""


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

    def flush_commits(self) -> bool:
        """Have the members save which entries are committed, and return whether a quorum did.

        They do so only with a further entry, which here deletes a key that never exists. Until
        then, a power cut makes them forget a promotion, and need all of the earlier voters.
        """
        try:
            self.call("kv/deleterange", key="AA==")
        except httpx.HTTPError:
            return False
        return True

    def membership(self) -> dict[str, Seat]:
        """The seats that it knows of, by peer URL."""
        return Seats(self.call, ()).by_url()

    def counts_on(self, members: Sequence["Member"]) -> bool:
        """Whether it answers, and its cluster has just these members."""
        with suppress(httpx.HTTPError):
            return self.membership().keys() == {member.peer_url for member in members}
        return False

    def testimony(self) -> Testimony | None:
        """What its launcher says, or None if that does not answer."""
        return ask((self.host, self.witness_port), self._tls)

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
            f"--{'experimental-' * (ETCD.release() < (3, 6))}peer-skip-client-san-verification",
            *SETTINGS,
            *options,
        ]
        return subprocess.Popen(command_that_dies_with_parent(command), **popen)

    def identity(self, peer_urls: Sequence[str]) -> list[str]:
        """The flags that name this member and its cluster, to etcd or to etcdctl."""
        names = {
            url: url.removeprefix("https://") if url.startswith("https://") else "retired"
            for url in peer_urls
        }
        return [
            f"--name={names[self.peer_url]}",
            f"--initial-advertise-peer-urls={self.peer_url}",
            f"--initial-cluster={','.join(f'{name}={url}' for url, name in names.items())}",
        ]

    @cached_property
    def _tls(self) -> SSLContext:
        return self.keys.client_context()


class Launcher:
    """Keeps one member's etcd running, on a disk that may be trusted."""

    def __init__(
        self, directory: Path, index: int, members: Sequence[Member], generation: str
    ) -> None:
        self._me = members[index]
        self._members, self._generation = members, generation
        self._directory, self._disk = directory, Disk.of_etcd(directory)
        addresses = [(member.host, member.witness_port) for member in members]
        folder = self._disk.folder
        position = None if positions.is_learner(folder) else positions.of_etcd(folder)
        self.witness = Witness(
            "etcd",
            index,
            addresses,
            self._me.keys,
            self._disk,
            position,
            generation,
            self._is_copied,
        )
        self._was_evicted = False
        self._last_seen: dict[Seat, float] = {}  # when each other learner was at work

    def bootstrap(self) -> None:
        """Help to form a new cluster, unless this member has run before."""
        if self.witness.may_found():
            self._check_ports()
            self.witness.adopt_new_disk()
            self._run([member.peer_url for member in self._members], "new")

    def run_once(self) -> None:
        """Run etcd until it ends, or return at once if this member must wait."""
        witness = self.witness
        verdict = witness.verdict(self._find_guide)
        if verdict is Verdict.UNPROVEN:
            return
        is_useless = witness.is_unusable or self._was_evicted
        if verdict is Verdict.CURRENT and not (is_useless and self._find_guide()):
            witness.say("The disk is current, so this member starts from it.")
            self._run([self._me.peer_url], "existing")  # etcd reads the others from its log
        elif guide := self._find_guide():
            self._rejoin(*guide)
        elif self._disk.record.generation != self._generation:
            witness.wait(
                "The disk is of an earlier generation, so it waits for the restored member."
            )
        else:
            witness.wait(
                f"The disk is {verdict.value}, and the other members have no quorum, so this one "
                "waits for them. If they are lost for good, see 'Losing the catalog's quorum' in "
                "docs/runbook.md."
            )

    def _rejoin(self, guide: Member, testimony: Testimony) -> None:
        """Take a new seat in the cluster with an empty disk, or return if it must wait."""
        self._check_ports()  # or the seat may be that of a machine which has taken this one's name
        seats = self._seats(guide)
        if not self.witness.has_room():
            return
        if not (self._has_seat_for_learner(seats) and seats.vacate(self._me.peer_url)):
            self.witness.wait("Another member is being replaced, so this one waits for its turn.")
            time.sleep(RETRY_SECONDS)
            return
        self.witness.say("The disk is old, empty or unusable: this member rejoins as a learner.")
        self.witness.set_disk_aside(testimony)
        peer_urls = seats.add_learner(self._me.peer_url)
        self.witness.adopt_new_disk(testimony.count or 0)
        self._run(peer_urls, "existing")

    def _has_seat_for_learner(self, seats: Seats) -> bool:
        """Whether no other member is a learner. One that has stopped catching up is evicted."""
        others = {each.peer_url: each for each in self._members}
        for url, seat in seats.by_url().items():
            if seat.is_learner and url != self._me.peer_url:
                now, said = time.monotonic(), others[url].testimony() if url in others else None
                if said and said.count is not None and not said.waits:
                    self._last_seen[seat] = now
                if now > self._last_seen.setdefault(seat, now) + EVICT_SECONDS:
                    seats.evict(seat)
                return False
        return True

    def _seats(self, member: Member) -> Seats:
        return Seats(member.call, [each.peer_url for each in self._members])

    def _check_ports(self) -> None:
        for port in (self._me.client_port, self._me.peer_port):
            socket.create_server((self._me.host, port)).close()  # a busy port is no bad disk

    def _run(self, peer_urls: Sequence[str], state: str) -> None:
        self._check_ports()
        is_learner = not self._disk.has_data() or positions.is_learner(self._disk.folder)
        self._was_evicted = False
        server = self._me.start(self._directory, peer_urls, f"--initial-cluster-state={state}")
        serving = is_tidy = False
        try:
            while is_running(server) and self.witness.is_proved and not self._was_evicted:
                if not serving and (serving := self._serves()):
                    self.witness.note_voting()
                with suppress(httpx.HTTPError):
                    if serving:
                        is_tidy = is_tidy or self._seats(self._me).tidy()
                    elif is_learner and (guide := self._find_guide()):
                        self._was_evicted = not self._has_seat(guide[0])
                time.sleep(RETRY_SECONDS)
            if not serving:
                self.witness.note_failed_start(server.returncode)
        finally:
            server.terminate()  # a leader then hands over before it ends
            with suppress(subprocess.TimeoutExpired):
                server.wait(STOP_SECONDS)
            server.kill()
            server.wait()

    def _has_seat(self, guide: Member) -> bool:
        """Whether this learner's log is for a seat that exists. etcd may wait for ever if not.

        It may have been evicted before it knew its peers, or taken a stale id from one that lags.
        """
        seat, own = (
            guide.membership().get(self._me.peer_url),
            positions.member_id(self._disk.folder),
        )
        return seat is not None and own in (None, int(seat.id))

    def _serves(self) -> bool:
        """Whether this member votes and answers. A learner is promoted once it has caught up."""
        with suppress(httpx.HTTPError):
            status = self._me.call("maintenance/status")
            if status.get("isLearner") and (guide := self._find_guide()):
                self._seats(guide[0]).promote(status["header"]["member_id"])
        return self._me.has_quorum() and self._me.flush_commits()

    def _is_copied(self) -> bool:
        """Whether most of the site's members vote in this member's cluster."""
        self._me.has_quorum()  # which brings its membership up to date
        with suppress(httpx.HTTPError):
            voters = sum(not each.is_learner for each in self._me.membership().values())
            return voters > len(self._members) // 2
        return False

    def _find_guide(self) -> tuple[Member, Testimony] | None:
        """Find a member with a quorum, in a catalog that this one may join, and what it says."""
        guides = ((self._members[i], said) for i, said in self.witness.guides().items())
        return next(((member, said) for member, said in guides if member.has_quorum()), None)


def main(
    directory: Path,
    index: int,
    members: list[str],
    keys: Annotated[Path, typer.Option(help="The folder made by `skyfacet site keys`.")],
    generation: Annotated[str, typer.Option(help="That of the site's file.")] = "",
    # `serve` passes these two on. cli/site.py says what each gains, why it is off and when to give
    # it. See journal/bugs/old-osd-disk-loses-data.md.
    bootstrap: Annotated[bool, typer.Option(help="Only when making a new cluster.")] = False,
    trust_disk: Annotated[bool, typer.Option(help="Only as the runbook says.")] = False,
) -> None:
    """Run member INDEX (from 0) of MEMBERS, until Ctrl-C or SIGTERM."""
    os.umask(0o077)
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parsed = [Member.parse(each, Keys(keys)) for each in members]
    launcher = Launcher(directory, index, parsed, generation)
    with suppress(KeyboardInterrupt):
        if trust_disk:
            launcher.witness.trust_disk()
        if bootstrap:
            launcher.bootstrap()
        while True:
            try:
                launcher.run_once()
            except DiskReplacedError as error:
                sys.exit(str(error))
            except (httpx.HTTPError, OSError) as error:
                launcher.witness.wait(f"Trying again after: {error}")
            time.sleep(RETRY_SECONDS)
    launcher.witness.announce()


if __name__ == "__main__":
    typer.run(main)
