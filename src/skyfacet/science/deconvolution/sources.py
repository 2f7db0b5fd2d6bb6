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
        ("noise", "<f4"),  # Jy/beam, of the residual around it
        # The rest describe the Gaussian that fits it in the restored image, or are NaN.
        ("fit_y", "<f8"),
        ("fit_x", "<f8"),
        ("fit_flux", "<f4"),  # Jy
        ("major", "<f4"),  # FWHM in pixels, with the beam
        ("minor", "<f4"),
        ("angle", "<f4"),  # of the major axis, in radians from north through east
        ("fit_y_error", "<f4"),  # standard errors
        ("fit_x_error", "<f4"),
        ("fit_flux_error", "<f4"),
        ("major_error", "<f4"),
        ("minor_error", "<f4"),
        ("angle_error", "<f4"),
    ]
)


def with_columns(rows: bytes | memoryview, stored: int, wanted: int) -> bytes:
    """Turn rows of the first `stored` columns into rows of the first `wanted`, filling with NaN."""
    given = np.frombuffer(rows, SOURCE.descr[:stored])
    out = np.full(len(given), np.nan, SOURCE.descr[:wanted])
    for name, *_ in SOURCE.descr[: min(stored, wanted)]:
        out[name] = given[name]
    return out.tobytes()
