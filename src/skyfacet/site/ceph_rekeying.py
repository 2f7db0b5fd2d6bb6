"""Replacing every secret in a stopped monitor's database, so that no old key or ticket works.

Ceph has no command for this, and a running monitor would tell a thief its own new key. So each
secret is overwritten on the disk: those of the users, and those that sign tickets. It is XORed with
two hashes of its name, one under the monitors' old key and one under their new key. All monitors
therefore get the same history, however far each had got in it, and whichever keys it was given on
the way. One that was given the wrong keys gets its secrets back with the right ones.

The secrets stand in the values under `auth`, and again in the transactions under `paxos`, from
which a monitor that is behind catches up. The code follows the encodings of Ceph 16 to 20.
"""

import hmac
import logging
import re
import struct
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from tempfile import NamedTemporaryFile

import msgspec

from skyfacet.errors import DamagedError
from skyfacet.network.certificates import sync, write_private
from skyfacet.site import ceph_database, ceph_keys

log = logging.getLogger("launcher")

_GLOBAL_ID = 0  # a kind of increment of the monitors' `auth` service
_SET_ROTATING = 3  # a kind of change to its secrets


class _Plan(msgspec.Struct, frozen=True):
    """It is saved before it is carried out, since no secret may be changed twice."""

    changes: list[tuple[str, str, bytes]]  # the prefix, key and new value of each
    keyring: str


def take_keyring(folder: Path, keyring: str) -> None:
    """Give the stopped monitor in `folder` this keyring, and new secrets if its key is new.

    Raises:
        ValueError: if a value is not understood. Nothing has then been changed.
        DamagedError: if its keyring no longer shows under which key the secrets were made.
    """
    tool = "ceph-kvstore-tool", "rocksdb", str(folder / "store.db")
    file, plan = folder / "keyring", folder / "rekeying"
    if plan.exists():
        _carry_out(plan, tool)
    known = file.read_text(errors="replace") if file.exists() else ""
    present = ceph_keys.first_secret(keyring)
    if present not in known:  # which has its key twice, so that one may be damaged
        earlier = {*re.findall(r"key = (\S+)", known)}
        if len(earlier) != 1 or not ceph_keys.is_whole(min(earlier)):
            raise DamagedError(f"{file} is damaged")
        seeds = [each.encode() for each in (*earlier, present)]
        log.warning("monitor: The site's keys are new, so every secret on this disk is replaced.")
        changes = [
            (prefix, key, new)
            for prefix, walk in (("auth", _auth_value), ("paxos", _paxos_value))
            for key, old in ceph_database.values(tool, prefix)
            if (new := _Copier(old, seeds).run(walk, key)) != old
        ]
        write_private(plan, msgspec.msgpack.encode(_Plan(changes, keyring)))
        _carry_out(plan, tool)
    elif known != keyring:
        write_private(file, keyring.encode())


def _carry_out(file: Path, tool: tuple[str, ...]) -> None:
    plan = msgspec.msgpack.decode(file.read_bytes(), type=_Plan)
    for prefix, key, value in plan.changes:
        with NamedTemporaryFile(dir=file.parents[1], buffering=0) as source:
            source.write(value)
            command = [*tool, "set", prefix, key, "in", source.name]
            subprocess.run(command, check=True, capture_output=True)
    write_private(file.with_name("keyring"), plan.keyring.encode())
    file.unlink()
    sync(file.parent)  # it must never be carried out again once the monitor has run


class _Copier:
    """Reads an encoded value field by field, and copies all of it but the secrets."""

    def __init__(self, value: bytes, seeds: Sequence[bytes]) -> None:
        self._value, self._seeds, self._at, self._copy = value, seeds, 0, bytearray()

    @property
    def has_more(self) -> bool:
        return self._at < len(self._value)

    def run(self, walk: Callable[..., None], *arguments: str) -> bytes:
        """Return the copy. Whatever `walk` does not read is kept as it is."""
        walk(self, *arguments)
        return bytes(self._copy) + self._value[self._at :]

    def fixed(self, size: int) -> bytes:
        self._copy += (field := self._take(size))
        return field

    def number(self, size: int = 4) -> int:
        return int.from_bytes(self.fixed(size), "little")

    def string(self) -> bytes:
        return self.fixed(self.number())

    def version(self, *known: int) -> int:
        if (found := self.number(1)) not in known:
            raise ValueError(f"an encoding has version {found}, and not {known[-1]}")
        return found

    def nested(self, walk: Callable[..., None], *arguments: str) -> None:
        """Copy a value that is preceded by its length."""
        inner = self._take(int.from_bytes(self._take(4), "little"))
        copy = _Copier(inner, self._seeds).run(walk, *arguments)
        self._copy += struct.pack("<I", len(copy)) + copy

    def framed(self, walk: Callable[..., None]) -> None:
        """Copy a value that is preceded by its version, its oldest reader's, and its length."""
        self.version(2)
        self.fixed(1)
        self.nested(walk)

    def secret(self, name: bytes) -> None:
        """Replace a key of any type and length, since a thief may have planted it."""
        kind, length = struct.unpack("<H8xH", self._take(12))
        kind = kind if kind in ceph_keys.SECRET_BYTES else ceph_keys.AES
        size = ceph_keys.SECRET_BYTES[kind]
        secret = int.from_bytes(self._take(length)[:size])
        for seed in self._seeds:
            secret ^= int.from_bytes(hmac.digest(seed, name, "sha256")[:size])
        self._copy += ceph_keys.encode_secret(kind, secret.to_bytes(size))

    def pending_secret(self, name: bytes) -> None:
        """Replace a user's second key, if it has one. Ceph accepts that as it does the first."""
        if self._value[self._at + 10 : self._at + 12] == bytes(2):
            self.fixed(12)
        else:
            self.secret(name)

    def _take(self, size: int) -> bytes:
        start, self._at = self._at, self._at + size
        if self._at > len(self._value):
            raise ValueError("a value ends too soon")
        return self._value[start : self._at]


def _paxos_value(value: _Copier, key: str) -> None:
    def transaction(value: _Copier) -> None:
        for _ in range(value.number()):
            value.framed(operation)

    def operation(value: _Copier) -> None:
        value.fixed(1)
        prefix, key = value.string(), value.string()
        if prefix == b"auth":
            value.nested(_auth_value, key.decode())

    while key.isdigit() and value.has_more:
        value.framed(transaction)


def _auth_value(value: _Copier, key: str) -> None:
    if not value.has_more:  # the key is being erased
        return
    if re.fullmatch(r"full_\d+", key):
        value.version(1)
        value.fixed(8)
        value.version(1)
        value.fixed(16)
        for _ in range(value.number()):
            _user(value)
        _ticket_secrets(value)
    elif key.isdigit():
        value.version(1)
        while value.has_more:
            value.framed(_increment)


def _increment(value: _Copier) -> None:
    if value.number() != _GLOBAL_ID:
        value.fixed(4)
        value.nested(_change)


def _change(value: _Copier) -> None:
    def rotating(value: _Copier) -> None:
        value.version(1)
        value.fixed(8)
        _ticket_secrets(value)

    value.version(1)
    if value.number() == _SET_ROTATING:
        value.nested(rotating)
    else:
        _user(value)


def _user(value: _Copier) -> None:
    name = value.fixed(4) + value.string()
    version = value.version(2, 3)
    value.fixed(8)
    value.secret(b"user" + name)
    for _ in range(2 * value.number()):  # its capabilities
        value.string()
    if version == 3:
        value.pending_secret(b"pending" + name)


def _ticket_secrets(value: _Copier) -> None:
    for _ in range(value.number()):
        service = value.fixed(4)
        value.version(1)
        for _ in range(value.number()):
            number = value.fixed(8)
            value.version(1)
            value.secret(b"ticket" + service + number)
            value.fixed(8)  # when it expires
        value.fixed(8)
