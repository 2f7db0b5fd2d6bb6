"""The columns of a list of sources, as a NumPy record type."""

import numpy as np

SOURCE = np.dtype(
    [
        ("y", "<f8"),  # the centroid of its components, in 0-based pixels
        ("x", "<f8"),
        ("flux", "<f4"),  # Jy
        ("peak", "<f4"),  # in the restored image, Jy/beam
        ("width", "<f4"),  # of a round Gaussian with its components' spread: FWHM, in pixels
        ("spectral_index", "<f4"),  # at its peak; NaN if it is too faint, or the model is flat
        ("island_flux", "<f4"),  # Jy, of all the components that touch its own
        ("island_sources", "<f4"),  # how many listed sources share that flux
    ]
)


def with_columns(rows: bytes | memoryview, stored: int, wanted: int) -> bytes:
    """Turn rows of the first `stored` columns into rows of the first `wanted`, filling with NaN."""
    given = np.frombuffer(rows, SOURCE.descr[:stored])
    out = np.full(len(given), np.nan, SOURCE.descr[:wanted])
    for name, *_ in SOURCE.descr[: min(stored, wanted)]:
        out[name] = given[name]
    return out.tobytes()
