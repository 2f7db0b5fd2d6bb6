"""Checking uploaded chunks by the checksum that Ceph took of them, in place of reading them back.

The primary of an object takes the CRC32C of the bytes that it receives, and keeps that in its own
record of the object. If it equals ours, nothing was spoilt in this machine or on the way there.
It says nothing of the disks, or of the primary's memory afterwards, so some objects are still read
back. Ceph does not document the record, so each process first proves where the checksum is in it.
Whatever is in doubt is read back. See journal/checking-uploads.md.
"""

import itertools
import logging
import os
import threading
from collections.abc import Callable

import google_crc32c
import numpy as np

from skyfacet.store import Bytes

log = logging.getLogger(__name__)

READ_BACK_EVERY = 64
"""One in so many objects is read back although its checksums agree, beginning with the first."""

_TRIAL_BYTES = 5000
_DIGEST_BYTES = 4
_STEP = 2**20


class DigestCheck:
    """What one process knows of whether Ceph's checksums can be trusted. Threads may share it."""

    def __init__(self) -> None:
        self._from_end: int | None = None  # of the checksum in a record, while that is trusted
        self._is_tried = False
        self._proving = threading.Lock()
        self._turns = itertools.count()

    def is_proved(self, describe_trial: Callable[[bytes], bytes]) -> bool:
        """Tell whether the checksums can be used. The first caller finds out, and no other waits.

        Args:
            describe_trial: stores some bytes as one stripe, and returns Ceph's record of that.
                If it raises, so does this, and the next caller tries again.
        """
        if not self._is_tried and self._proving.acquire(blocking=False):
            try:
                if not self._is_tried:
                    self._from_end, self._is_tried = _find_digest(describe_trial), True
            finally:
                self._proving.release()
        return self._from_end is not None

    def agrees(self, record: bytes, data: Bytes) -> bool:
        """Tell whether Ceph's record of a stripe has the checksum of these bytes."""
        place = self._from_end
        return place is not None and record[-place:][:_DIGEST_BYTES] == _digest(data)

    def passes_audit(self, is_read_back_intact: Callable[[], bool]) -> bool:
        """Read an object back if it is its turn. After one failure no checksum is trusted again."""
        if next(self._turns) % READ_BACK_EVERY or is_read_back_intact():
            return True
        self._from_end = None
        log.error("Ceph received an object intact, but gave back another: check its machines.")
        return False


def _find_digest(describe_trial: Callable[[bytes], bytes]) -> int | None:
    """Return how far from a record's end the checksum starts, if one flipped bit shows there."""
    first = os.urandom(_TRIAL_BYTES)
    places = set[int | None]()
    for data in (first, bytes([first[0] ^ 1]) + first[1:]):
        record = describe_trial(data)
        place = record.rfind(_digest(data))
        places.add(len(record) - place if place >= 0 else None)
    if len(places) > 1 or None in places:
        log.warning("This Ceph does not show its checksums, so every upload is read back.")
        return None
    return places.pop()


def _digest(data: Bytes) -> bytes:
    """Return the CRC32C as Ceph stores it, which is without the last inversion."""
    unchanging = np.frombuffer(memoryview(data).toreadonly(), np.uint8)  # the library takes no view
    crc = 0
    for start in range(0, len(unchanging), _STEP):  # since it keeps the interpreter's lock
        crc = google_crc32c.extend(crc, unchanging[start : start + _STEP])
    return (crc ^ 0xFFFFFFFF).to_bytes(_DIGEST_BYTES, "little")
