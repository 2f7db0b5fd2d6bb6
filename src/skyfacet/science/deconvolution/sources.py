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
    ]
)


def with_blank_indices(rows: bytes | memoryview) -> bytes:
    """Turn rows that lack the spectral index into rows of `SOURCE`."""
    old = np.frombuffer(rows, SOURCE.descr[:-1])
    return np.array([(*row, np.nan) for row in old.tolist()], SOURCE).tobytes()
