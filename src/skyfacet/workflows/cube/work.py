"""The unfinished work of one plane, which is saved now and then so that a repeat can go on from it.

All of it is a cache, in a folder that no record names and that is named for the work's inputs. Any
attempt at the plane may read or delete what another has left there. So a receipt names only copies,
and the worst that a rival, a zombie or a failing disk can do is to make a plane begin again.
"""

import secrets
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from skyfacet.errors import DamagedError, SuspectObjectError, UnavailableError
from skyfacet.operations.in_process import OverlayStore
from skyfacet.state.artifacts import Receipt
from skyfacet.state.records import decode, encode
from skyfacet.store import (
    Bytes,
    Ref,
    Store,
    checksum,
    delete_many,
    opens,
    read,
    ref_to,
    write,
    write_new,
)

_MARK = "saved"  # an object that says that the folder is worth listing, which is slow on Ceph


class FinishedStep(NamedTuple):
    manifest: Ref
    statistics: dict[str, float]


@dataclass(frozen=True)
class _Save:
    """Either the steps so far with the keys of their objects, or the finished plane's receipt."""

    steps: dict[str, FinishedStep] = field(default_factory=dict)
    keys: tuple[str, ...] = ()
    remainders: tuple[tuple[Ref | None, Ref], ...] = ()
    receipt: Receipt | None = None
    era: str = ""  # of the receipt


class PlaneWork(OverlayStore):
    """One attempt's steps and their objects, which stay in memory while there is room.

    Args:
        folder: Of this plane alone, and of all that its steps depend on.
        room: The bytes that it may hold.
        seconds: The least time between saves. A plane that takes less stores nothing here.
        era: A receipt from another is not taken up, since its objects may be deleted at any time.

    Attributes:
        remainders: See `InProcess`.
        is_resumed: Whether it has gone on from a save.
    """

    def __init__(self, below: Store, folder: str, room: int, seconds: float, era: str) -> None:
        super().__init__(below)
        self._era = era
        self._folder, self._room, self._seconds = folder, room, seconds
        self._due, self.is_resumed = time.monotonic() + seconds, False
        self._steps, self.remainders = dict[str, FinishedStep](), dict[Ref | None, Ref]()
        self._stored = set[str]()  # the objects below that are still wanted
        self._saved = set[str]()  # those that the last save names
        self._last_save, self._found = set[str](), set[str]()

    def owns(self, key: str) -> bool:
        return key.startswith(self._folder)

    def keep(self, *parts: Bytes) -> Ref:
        key = self._folder + secrets.token_hex(12)
        if sum(map(len, (*parts, *list(self.objects.values())))) > self._room:
            return self._write(key, *parts)
        self.put(key, *parts)
        return ref_to(key, *parts)

    def delete(self, key: str) -> None:
        super().delete(key)
        if key in self._stored:
            self._stored.remove(key)
            self._discard({key} - self._saved)

    def resume(self) -> Receipt | None:
        """Take up the furthest save that can be read, and return its receipt if it has one."""
        if opens(self._below, self._folder + _MARK):
            self._found = set(self._below.keys(self._folder)) - {self._folder + _MARK}
        for key in sorted((each for each in self._found if each.count("=") == 2), reverse=True):
            _, size, digest = key.split("=")
            with suppress(DamagedError, SuspectObjectError):
                save = decode(_Save, read(self._below, Ref(key, int(size), digest)))
                if save.receipt and save.era != self._era:
                    continue
                self._steps, self.remainders = save.steps, dict(save.remainders)
                self._stored, self._saved, self._last_save = {*save.keys}, {*save.keys}, {key}
                self.is_resumed = True
                return save.receipt
        return None

    def step(self, description: bytes, take: Callable[[], FinishedStep]) -> FinishedStep:
        """Return the outcome of a step, and take it unless that has been done."""
        if (name := checksum(description)) not in self._steps:
            if self._steps and time.monotonic() >= self._due:
                keys = tuple(sorted({*filter(self.owns, self.objects), *self._stored}))
                self._save(_Save(self._steps, keys, tuple(self.remainders.items())))
            self._steps[name] = take()
        return self._steps[name]

    def finish(self, receipt: Receipt) -> None:
        """Leave only the receipt, in case the coordinator is lost before it has committed that."""
        if self._found or self._last_save or time.monotonic() >= self._due:
            self._save(_Save(receipt=receipt, era=self._era), self._found)

    def give_up(self, lost: str) -> None:
        """Delete the last save, if it names an object that has been lost."""
        delete_many(self._below, self._last_save if lost in self._saved else ())

    def close(self) -> None:
        """Free all that is not saved."""
        self.objects.clear()
        self._discard(self._stored - self._saved)

    def _save(self, save: _Save, also_replaced: Iterable[str] = ()) -> None:
        data, rank = encode(save), "finished" if save.receipt else f"{len(save.steps):06}"
        key = f"{self._folder}{rank}={len(data)}={checksum(data)}"
        with suppress(UnavailableError):  # the plane can do without
            for each in (each for each in save.keys if each not in self._stored):
                self._write(each, self.objects[each])
            if not self._last_save:
                write(self._below, self._folder + _MARK, _MARK.encode())
            write(self._below, key, data)
            self._discard(self._last_save - {key})
            self._discard({*self._saved, *also_replaced} - {*save.keys, key})
            self._saved, self._last_save = {*save.keys}, {key}
        self._due = time.monotonic() + self._seconds

    def _write(self, key: str, *parts: Bytes) -> Ref:
        [ref] = write_new(self._below, [key], *parts)
        self._stored.add(key)
        return ref

    def _discard(self, keys: set[str]) -> None:
        with suppress(UnavailableError):  # the sweep will find them
            delete_many(self._below, sorted(keys))
