"""How the launchers of a group of voters, etcd's or Ceph's, bear witness to each other's disks.

Each tells its disk's count on a port of its own, under mutual TLS, and notes the others' counts on
its own disk. None of this needs a quorum. `skyfacet.site.disks` says what the counts prove.

Counts are samples, and miss a snapshot from the last moments before a crash. So the launchers also
compare their logs. `skyfacet.site.voters` decides from all this who may start.
"""

import logging
import signal
import socket
import socketserver
import threading
import time
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ssl import SSLContext

import msgspec

from skyfacet.network.certificates import Keys
from skyfacet.site.disks import UNCOUNTED, Disk, Record, Verdict
from skyfacet.site.generations import number_of
from skyfacet.site.positions import Position
from skyfacet.site.voters import Address, Testimony, goes_first, is_complete, key_of

log = logging.getLogger("launcher")

COUNT_SECONDS = 1.0
WITNESS_SECONDS = 1.0
RETRY_SECONDS = 0.3

ANNOUNCE_SECONDS = 3.0
"""How long a launcher waits for the others to hear a count. A later one asks before it votes."""

MAX_FAILED_STARTS = 3
"""A disk that has room, and on which its server gives up so often in a row, is unusable."""

_ENDED_BY_OTHERS = None, -signal.SIGKILL, -signal.SIGTERM
_COUNT_MARGIN = 1000  # a new disk counts from well above what any absent witness may have heard


def ask(address: Address, tls: SSLContext) -> Testimony | None:
    """Return what a launcher says, or None if it does not answer."""
    try:
        with (
            socket.create_connection(address, WITNESS_SECONDS) as plain,
            tls.wrap_socket(plain, server_hostname=address[0]) as connection,
        ):
            return msgspec.json.decode(connection.recv(4096), type=Testimony)
    except (OSError, msgspec.DecodeError):
        return None


class Witness:
    """Proves one voter's disk, and exchanges counts with the others in background threads."""

    def __init__(
        self,
        role: str,
        index: int,
        addresses: Sequence[Address],
        keys: Keys,
        disk: Disk,
        position: Position | None,
        generation: str = "",
        is_copied: Callable[[], bool] = lambda: False,
        free_share: float = 0.0,
    ) -> None:
        """Begin to count and to answer.

        `is_copied` asks the running server whether most voters hold its restored catalog.
        `free_share` is the part of its file system without which the server refuses to run.
        """
        self.is_proved = False  # the server may run only while this holds
        self._position = position if disk.has_data() else None
        self._failed_starts, self._free_share = 0, free_share
        self._waits, self._lack_of_room = "", ""
        self._role, self._index, self._disk = role, index, disk
        self._me, self._keys = (index, addresses[index]), list(map(key_of, addresses))
        self._others = {i: address for i, address in enumerate(addresses) if i != index}
        self._askers = ThreadPoolExecutor(2 * len(addresses))
        self._as_client, self._as_server = keys.client_context(), keys.server_context()
        self._last_said = ""
        self._generation, self._is_copied = generation, is_copied
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer.daemon_threads = True
        server = socketserver.ThreadingTCPServer(addresses[index], self._testify)  # type: ignore[arg-type]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        threading.Thread(target=self._keep_count, daemon=True).start()

    def may_found(self) -> bool:
        """Wait until it is known whether this voter and its cluster are both new."""
        founders = zlib.crc32(str(sorted(self._keys)).encode())
        while not self._disk.has_data():
            answers = self._ask_all()
            if self._heard_of_me(answers) != UNCOUNTED:
                break
            if any(each.rules_out(founders) for each in answers.values()):
                self.say("Another machine has a cluster already, so this one founds none.")
                break
            if self._is_complete(answers):
                self._disk.note_founders(founders)
                return True
            self.wait(f"To found a cluster, it waits for `serve` on {self._silent(answers)}.")
            time.sleep(RETRY_SECONDS)
        return False

    def verdict(self, others_have_quorum: Callable[[], object]) -> Verdict:
        """Judge the disk, and log what the voter waits for, if it must wait."""
        answers, others = self._ask_by_generation()
        with self._disk.held() as record:
            if self._is_of_another_generation(record):
                return self._verdict_on_generation(record.generation)
        if self._disk.is_only_copy and not self._may_begin_generation(answers, others):
            return Verdict.UNPROVEN
        is_vouched_for = self.is_proved or self._disk.take_voucher()
        if is_vouched_for and not self.is_proved and self._disk.is_only_copy:
            # It has never been started, so it is no older for having been moved or given away.
            self._disk.adopt(self._disk.record.count)
            answers = self._ask_all()  # which may condemn it again
        is_complete = is_vouched_for or self._is_complete(answers)
        verdict = self._disk.judge([self._heard_of_me(answers)], is_complete=is_complete)
        if verdict is Verdict.OLD:
            self.is_proved, self._position = False, None
        elif verdict is Verdict.UNPROVEN:
            self.wait(
                f"The disk is {verdict.value}, so it waits for `serve` on {self._silent(answers)}. "
                "If that runs already, compare the generations in their sites' files. If it cannot "
                "be started even with an empty disk, see 'Vouching for a disk' in docs/runbook.md."
            )
        elif not (is_vouched_for or self._goes_first(answers) or others_have_quorum()):
            self.wait(
                "Others are running already or have later logs, so it waits for them to form a "
                "quorum. If they cannot, see `--trust-disk` in docs/runbook.md."
            )
            return Verdict.UNPROVEN
        elif not self.is_proved:
            self._disk.count_up()
            self.is_proved = True
            self.announce()
        return verdict

    def _verdict_on_generation(self, found: str) -> Verdict:
        """Judge a disk of another generation than the site's file has. Nothing is written to it."""
        self.is_proved, self._position = False, None
        if number_of(found) < number_of(self._generation):
            return Verdict.OLD
        self.wait(
            f'The disk is of generation "{found}", but the site\'s file has "{self._generation}", '
            "so this member waits. Copy the file from the machine that was last restored, and "
            f"restart `serve`. Or to give this disk's restore up, move {self._disk.folder} away."
        )
        return Verdict.UNPROVEN

    def _may_begin_generation(self, answers: Collection[int], others: Collection[int]) -> bool:
        """Tell whether a restored disk may serve, which it would do with no other member's vote."""
        if others:
            self.wait(
                f"The site's file has another generation on {self._named(others)}, so this "
                "restored disk waits. Give every machine the file of the restore that you mean to "
                "keep, and restart `serve` wherever it changes."
            )
            return False
        if not self.is_proved and len(answers) < len(self._keys) // 2:
            self.wait("This restored disk waits for `serve` on most members, with its site's file.")
            return False
        return True

    def trust_disk(self) -> None:
        """Take it that the disk is current, without a proof, if it is of the site's generation."""
        if self._disk.has_data() and self._disk.record.generation == self._generation:
            self._vouch(1)

    def adopt_new_disk(self, guides_count: int = 0) -> None:
        """Count on a disk that has just been made, from beyond the reach of any earlier one.

        It also passes its guide's count, since a restore by format 3 outdated all lower ones.
        """
        self._waits = ""
        self._disk.note_catalog(self._generation, self._disk.record.origin)
        self._vouch(_COUNT_MARGIN, guides_count)

    def guides(self) -> dict[int, Testimony]:
        """Ask which voters run a catalog that this one may join."""
        return {index: each for index, each in self._ask_all().items() if each.count is not None}

    def set_disk_aside(self, guide: Testimony | None = None) -> None:
        """Make way for a copy of what `guide` holds. A disk of another catalog is kept for good."""
        self.is_proved, self._position, self._failed_starts = False, None, 0
        with self._disk.held() as record:
            catalog = self._generation, guide.origin if guide else 0
            self._disk.set_aside(for_good=catalog != (record.generation, record.origin))
            self._disk.note_catalog(*catalog)

    @property
    def is_unusable(self) -> bool:
        """Whether the disk is to blame for the server's failures, as far as can be told.

        Each new disk that did not help doubles the patience, or they would fill the machine.
        """
        return self._failed_starts >= MAX_FAILED_STARTS * 2 ** len(self._disk.predecessors())

    def has_room(self) -> bool:
        """Whether the disk could take a fresh copy. If not, say so and pause."""
        self._lack_of_room = self._disk.lack_of_room(self._free_share)
        if self._lack_of_room:
            self.wait(self._lack_of_room)
            time.sleep(COUNT_SECONDS)
        return not self._lack_of_room

    def note_voting(self) -> None:
        """The server has caught up, and is part of a quorum."""
        self._position = ()  # a running voter goes first wherever its log is
        self._failed_starts, self._lack_of_room = 0, ""
        self._disk.delete_predecessors()

    def note_failed_start(self, status: int | None) -> None:
        """The server has ended with this status before it voted.

        Its disk may be the only one that remembers a commit. So the others go on waiting for it,
        unless it proves unusable. A full disk never does.
        """
        if status not in _ENDED_BY_OTHERS:
            self._failed_starts = self._failed_starts + 1 if self.has_room() else 0
        if self.is_unusable:
            self._position = None

    def announce(self) -> None:
        """Count up and let the others hear it, so that they can tell any earlier snapshot."""
        if not self.is_proved:
            return
        count, deadline = self._disk.count_up(), time.monotonic() + ANNOUNCE_SECONDS
        while time.monotonic() < deadline:
            answers = self._ask_all().values()
            if all(each.count_of(*self._me) >= count for each in answers):
                return
            time.sleep(RETRY_SECONDS / 3)

    def say(self, message: str) -> None:
        """Log the voter's state, if that has changed."""
        if message != self._last_said:
            log.warning("%s: %s", self._role, message)
        self._last_said, self._waits = message, ""

    def wait(self, reason: str) -> None:
        """Say why the server cannot run, in the log and to `skyfacet site status`."""
        self.say(reason)
        self._waits = reason

    def _vouch(self, margin: int, floor: int = 0) -> None:
        heard, record = self._heard_of_me(self._ask_all()), self._disk.record
        self._disk.adopt(max(record.count, heard, floor) + margin)
        self.is_proved = True

    @property
    def _has_places(self) -> bool:
        """Whether the record is an earlier version's, which the first `_ask_all` converts."""
        record = self._disk.record
        is_read = record.generation == self._generation
        return is_read and any(key < len(self._keys) for key in record.heard)

    def _is_complete(self, answers: Mapping[int, Testimony]) -> bool:
        return is_complete(answers.values(), len(self._others) + 1)

    def _goes_first(self, answers: Mapping[int, Testimony]) -> bool:
        return goes_first(self._index, self._position or (), answers, len(self._keys))

    def _heard_of_me(self, answers: Mapping[int, Testimony]) -> int:
        return max((each.count_of(*self._me) for each in answers.values()), default=UNCOUNTED)

    def _silent(self, answers: Mapping[int, Testimony]) -> str:
        return self._named([index for index in self._others if index not in answers])

    def _named(self, voters: Collection[int]) -> str:
        return " and ".join("{} (port {})".format(*self._others[index]) for index in voters)

    def _is_of_another_generation(self, record: Record) -> bool:
        return record.generation != self._generation and self._disk.has_data()

    def _ask_all(self) -> dict[int, Testimony]:
        return self._ask_by_generation()[0]

    def _ask_by_generation(self) -> tuple[dict[int, Testimony], list[int]]:
        """Ask the others, and note their counts.

        Returns:
            The answers from this voter's own catalog, and the voters of another. Those may have
            replaced it, so they must not help to prove the disk.
        """
        said = self._askers.map(lambda at: ask(at, self._as_client), self._others.values())
        everyone = {i: answer for i, answer in zip(self._others, said, strict=True) if answer}
        with self._disk.held() as record:
            origin = record.origin if record.generation == self._generation else 0
            answers = {
                index: each
                for index, each in everyone.items()
                if each.generation == self._generation and len({origin, each.origin} - {0}) < 2
            }
            if not self._is_of_another_generation(record):
                self._disk.note_catalog(self._generation, origin)
                if self._has_places and self._disk.is_old([self._heard_of_me(answers)]):
                    self._disk.forget_places(len(self._keys))
                counts = {i: each.count for i, each in answers.items() if each.count is not None}
                self._disk.note(counts, self._keys)
        return answers, [index for index in everyone if index not in answers]

    def _keep_count(self) -> None:
        while True:
            started, was_proved = time.monotonic(), self.is_proved
            try:
                answers, others = self._ask_by_generation()
                heard = self._heard_of_me(answers)
                # Asked last of all, since to stop once others vote would cost them their quorum.
                if self.is_proved and self._disk.is_only_copy and self._is_copied():
                    self._disk.note_majority()
                if others and self._disk.is_only_copy:
                    self.is_proved = False
                elif was_proved and self.is_proved and self._disk.is_behind([heard]):
                    self.is_proved = False
                    self._disk.condemn()
                elif self.is_proved:
                    self._disk.count_up()
            except OSError as error:
                self.is_proved &= not self._disk.record.condemned
                log.warning("%s: The launcher's record cannot be written: %s", self._role, error)
            time.sleep(max(started + COUNT_SECONDS - time.monotonic(), 0))

    def _testify(self, plain: socket.socket, *_: object) -> None:
        is_proved, record = self.is_proved, self._disk.record
        waits = self._lack_of_room or self._waits
        # If the site's file is out of date, an answer could revive the catalog that was replaced.
        if self._has_places or (
            number_of(record.generation) > number_of(self._generation) and self._disk.has_data()
        ):
            return
        plain.settimeout(WITNESS_SECONDS)
        with suppress(OSError), self._as_server.wrap_socket(plain, server_side=True) as connection:
            founders = record.founders if is_proved or self._disk.has_data() else None
            if record.generation == self._generation:
                heard, count = record.heard, record.count if is_proved else None
                by_place = {i: heard[key] for i, key in enumerate(self._keys) if key in heard}
                catalog = self._generation, record.origin
                said = count, by_place, self._position, heard, founders, *catalog
                testimony = Testimony(*said, waits)
            else:  # it knows no more of this generation than an empty disk does
                testimony = Testimony(
                    None, {}, None, {}, founders and 0, self._generation, 0, waits
                )
            connection.sendall(msgspec.json.encode(testimony))
            connection.recv(1)  # closing first could reset the connection before it is read
