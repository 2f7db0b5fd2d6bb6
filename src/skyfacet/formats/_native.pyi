"""The hot loops of reading and writing a Measurement Set, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

def read_tiles(
    file: int,
    rows: NDArray[np.int64],
    first: int,
    width: int,
    tile_rows: int,
    tile_bytes: int,
    layer_bytes: int,
    are_bits: bool,
    out: NDArray[np.uint8],
) -> int:
    """Fill each row of `out` from a tiled column's file: see `formats.ms.tiles`.

    `first` is where to begin in each row, and `width` is how much of a row one tile holds. Both
    count bytes, or if the file's values `are_bits`, those, each of which becomes a byte.

    Returns 0, or an `errno`, or -1 if the file ends too soon.
    """

def copy_stretches(
    source: NDArray[np.uint8],
    starts: NDArray[np.int64],
    sizes: NDArray[np.int64],
    target: NDArray[np.uint8],
    places: NDArray[np.int64],
) -> None:
    """Copy `sizes[i]` bytes from `starts[i]` in `source` to `places[i]` in `target`, for each i."""

def form_stokes(
    data: NDArray[np.complex64],
    weights: NDArray[np.float32],
    flags: NDArray[np.bool_],
    excluded: NDArray[np.bool_],
    first: int,
    second: int,
    sign: float,
    turned: bool,
    stokes: NDArray[np.complex64],
    weight: NDArray[np.float32],
) -> None:
    """Do the work of `formats.correlations.CorrelationPair.reduce`, in one sweep.

    `turned` says that the factor is -i, and not 1.
    """
