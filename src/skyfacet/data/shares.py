"""The shares of their residuals that outliers have lost, in the form in which a run keeps them."""

import zlib
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

BYTES_PER_VISIBILITY = 0.04
"""The room that is allowed for them. Noise alone takes a third of this."""


class LostShares(NamedTuple):
    """What the samples of one chunk, or of a plan's part of one, have lost as outliers."""

    places: NDArray[np.int32]  # flat indices into [row, channel]
    lost: NDArray[np.float32]  # for each of them, up to 1

    def encode(self) -> bytes:
        """Compress the gaps between the places, and the shares, one byte of each at a time."""
        order = np.flatnonzero(self.lost)
        order = order[self.places[order].argsort(kind="stable")]
        gaps = np.diff(self.places[order], prepend=0).astype("<i4")
        words = np.stack([gaps, self.lost[order].astype("<f4").view("<i4")], axis=1)
        packer = zlib.compressobj(1, strategy=zlib.Z_RLE)
        return packer.compress(words.view(np.uint8).T.tobytes()) + packer.flush()

    @classmethod
    def decode(cls, data: bytes) -> Self:
        flat = np.frombuffer(zlib.decompress(data), np.uint8)
        words = flat.reshape(8, len(flat) // 8).T.copy().view("<i4")
        return cls(words[:, 0].cumsum(dtype=np.int32), words[:, 1].view("<f4"))

    def take_from(self, values: NDArray[np.complexfloating]) -> None:
        """Leave of [row, channel] values only the shares that were kept."""
        values.put(self.places, values.take(self.places) * (1 - self.lost))

    def taken_of(self, residuals: NDArray[np.complexfloating]) -> NDArray[np.complex64]:
        """Return what was taken of [row, channel] residuals, or NaN where that is the whole."""
        taken = np.zeros(residuals.shape, np.complex64)
        some = residuals.take(self.places) * self.lost
        taken.put(self.places, np.where(self.lost < 1, some, np.nan))
        return taken
