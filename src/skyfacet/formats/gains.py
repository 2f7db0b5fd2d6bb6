"""A table of gains as an xarray dataset, as a Zarr group and as a picture."""

from __future__ import annotations

import warnings
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.formats import marks
from skyfacet.formats.output import atomic_output, plot_format
from skyfacet.science.calibration import Flag, SolutionIntervals

if TYPE_CHECKING:
    import xarray

_MJD_ZERO = np.datetime64("1858-11-17", "us")
_AXES = "time", "frequency", "antenna"
_MAX_COLUMNS = 2000  # of the picture


def gain_dataset(
    intervals: SolutionIntervals, solutions: NDArray[np.void], attributes: dict[str, Any]
) -> xarray.Dataset:
    """Build an xarray dataset of gains from `SOLUTION` records in the order of the intervals."""
    import xarray  # which is optional

    table = solutions.reshape(len(intervals.bands), len(intervals.times), -1).swapaxes(0, 1)
    times, bands = np.array(intervals.times), np.array(intervals.bands)
    meanings = {
        "flag_values": [each.value for each in Flag],
        "flag_meanings": " ".join(each.name.lower() for each in Flag),
    }
    return xarray.Dataset(
        {
            "gain": (_AXES, table["gain"], {"comment": "data = g_p conj(g_q) sky; 1 if flagged"}),
            "snr": (_AXES, table["snr"], {"comment": "1 over the error of the phase in radians"}),
            "flag": (_AXES, table["flag"], meanings),
        },
        coords={
            "time": _mjd_seconds_to_datetimes(times.mean(axis=1)),
            "first_time": ("time", _mjd_seconds_to_datetimes(times[:, 0])),
            "last_time": ("time", _mjd_seconds_to_datetimes(times[:, 1])),
            "frequency": ("frequency", bands.mean(axis=1), {"units": "Hz"}),
            "lowest_frequency": ("frequency", bands[:, 0], {"units": "Hz"}),
            "highest_frequency": ("frequency", bands[:, 1], {"units": "Hz"}),
            "antenna": np.array(intervals.antennas, object),
        },
        attrs=attributes,
    )


def write_gains(path: str | Path, gains: xarray.Dataset) -> None:
    """Write gains as a Zarr group."""
    # xarray looks for consolidated metadata, which zarr warns is an extension to v3.
    quietly = warnings.catch_warnings(action="ignore", category=UserWarning)
    with atomic_output(path, replace=False) as draft, quietly:
        gains.to_zarr(draft, zarr_format=3)


def plot_gains(
    path: str | Path, intervals: SolutionIntervals, solutions: NDArray[np.void], run: str
) -> None:
    """Plot the gains' phase and amplitude for each antenna and interval, and save the picture."""
    from matplotlib import colormaps
    from matplotlib.figure import Figure

    times, bands, antennas = map(len, (intervals.times, intervals.bands, intervals.antennas))
    shown = solutions.reshape(bands, times, antennas)[:, :: 1 + times * bands // _MAX_COLUMNS]
    values = np.where(shown["flag"] == Flag.GOOD, shown["gain"], np.nan).reshape(-1, antennas).T
    figure = Figure(figsize=(10, 7), layout="constrained")
    top, bottom = figure.subplots(2, sharex=True)
    for axes, label, pixels, colours, limits in (
        (top, "phase (degrees)", np.angle(values, deg=True), "twilight_shifted", (-180, 180)),
        (bottom, "amplitude", np.abs(values), "magma", None),
    ):
        picture = axes.imshow(
            pixels,
            cmap=colormaps[colours].with_extremes(bad="limegreen"),
            clim=limits,
            aspect="auto",
            origin="lower",
            interpolation="nearest",
            extent=(0, times * bands, -0.5, antennas - 0.5),
        )
        figure.colorbar(picture, ax=axes, label=label)
        axes.set_ylabel("antenna")
    bottom.set_xlabel("interval in time" + (f", in each of {bands} bands" if bands > 1 else ""))
    top.set_title(f"Gains of run {run} (green: flagged)")
    with atomic_output(path, replace=True) as draft:
        kind = plot_format(path)
        metadata = {"Description": marks.note(run)} if kind == "png" else None
        figure.savefig(draft, format=kind, dpi=110, metadata=metadata)


def _mjd_seconds_to_datetimes(seconds: NDArray[np.float64]) -> NDArray[np.datetime64]:
    return _MJD_ZERO + np.rint(seconds * 1e6).astype("timedelta64[us]")
