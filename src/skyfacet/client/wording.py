"""Parsing users' settings, from a command, a file or a notebook, into the fields of a request.

Each argument has the name of the command's option.
"""

import re
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime, timedelta
from operator import index
from pathlib import Path
from typing import Annotated, Any, TypeVar

from skyfacet.data import quantities
from skyfacet.data.options import Option
from skyfacet.data.quantities import Written
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError
from skyfacet.science.weighting import Weighting

T = TypeVar("T")

_MJD_ZERO = datetime(1858, 11, 17, tzinfo=UTC)
TIME_SLACK = 0.0005
"""The seconds added to each end of a time range, so that a rounded time still selects its dump."""


_DISTANCE = "Such as 100, 2klambda, or in metres 50m or 3km."
_Indices = tuple[int, int] | None
_Ends = tuple[Written, Written] | None
Centre = Annotated[
    _Ends,
    Option("Shift the phase centre to here, such as 12h30m49s +12d23m28s.", metavar="RA DEC"),
]


def pixel(scale: "Written | None") -> float | None:
    return None if scale is None else quantities.angle(scale)


def weighting(
    weight: Annotated[str, Option("natural, uniform or briggs:R, as in briggs:0.5.")] = "natural",
    taper: Annotated[
        Written | None, Option("A Gaussian taper's beam, such as 30asec.", metavar="ANGLE")
    ] = None,
    min_uv: Annotated[Written | None, Option(f"Leave out shorter baselines. {_DISTANCE}")] = None,
    max_uv: Annotated[Written | None, Option(f"Leave out longer baselines. {_DISTANCE}")] = None,
) -> Weighting:
    fields: dict[str, Any] = {"scheme": weight}
    if briggs := re.fullmatch(rf"briggs:({quantities.NUMBER})", weight):
        fields = {"scheme": "briggs", "robust": float(briggs[1])}
    elif weight not in ("natural", "uniform"):
        raise BadInputError(
            f"There is no weighting {weight!r}: use natural, uniform or briggs:R, as in briggs:0.5."
        )
    if taper is not None:
        fields["taper"] = quantities.angle(taper)
    return Weighting(**fields, **_parse_uv_limit("min", min_uv), **_parse_uv_limit("max", max_uv))


def selection(
    spw: Annotated[str | None, Option("Spectral windows, such as 0,2~4.")] = None,
    channel_range: Annotated[
        _Indices, Option("In each window, from 0. END is left out.", metavar="START END")
    ] = None,
    freq_range: Annotated[_Ends, Option("Such as 1.1GHz 1250MHz.", metavar="LOW HIGH")] = None,
    interval: Annotated[
        _Indices, Option("Dumps, from 0. END is left out.", metavar="START END")
    ] = None,
    time_range: Annotated[
        _Ends, Option("In UTC, such as 2024-03-21T02:30:00.", metavar="FIRST LAST")
    ] = None,
    centre: Centre = None,
    independent: Annotated[
        bool, Option("Data that overlap in time, baseline and band were measured separately.")
    ] = False,
    line_channels: Annotated[
        str | None, Option("Channels that have no say in the continuum, such as 0:190~270.")
    ] = None,
) -> Selection:
    return Selection(
        windows=None if spw is None else _parse_windows(spw),
        channels=_parse_range(channel_range, index),
        frequencies=_parse_range(freq_range, quantities.frequency),
        dumps=_parse_range(interval, index),
        times=time_range
        and (_seconds(time_range[0]) - TIME_SLACK, _seconds(time_range[1]) + TIME_SLACK),
        centre=direction(centre),
        independent=independent,
        line_channels=line_channels,
    )


def direction(centre: Centre = None) -> Direction | None:
    return None if centre is None else quantities.direction(centre)


def pointing(
    pointing: Annotated[
        _Ends, Option("Where the antennas pointed, if not where the data say.", metavar="RA DEC")
    ] = None,
) -> Direction | None:
    return direction(pointing)


def date_text(seconds: float) -> str:
    """Format a time in seconds since MJD 0 as an ISO 8601 date and time."""
    time = _MJD_ZERO + timedelta(seconds=round(seconds, 3))
    return time.replace(tzinfo=None).isoformat(timespec="milliseconds")


def _parse_uv_limit(end: str, written: "Written | None") -> dict[str, Any]:
    if written is None:
        return {}
    in_metres = str(written).rstrip().endswith("m")  # so as not to ask astropy
    if in_metres or (waves := quantities.wavelengths.read(written)) is None:
        return {f"{end}_uvw_metres": quantities.length(written)}
    return {f"{end}_uv": waves}


def _parse_range(pair: Sequence[Any] | None, read: Callable[[Any], T]) -> tuple[T, T] | None:
    if pair is None:
        return None
    first, last = map(read, pair)
    return first, last


def _parse_windows(spw: str | int | Sequence[int]) -> tuple[int, ...]:
    """Parse a list of spectral windows, such as `0,2~4`. A range includes its end, as in CASA."""
    parts = spw if isinstance(spw, Iterable) and not isinstance(spw, str) else [spw]
    text = ",".join(map(str, parts))
    spans = [re.fullmatch(r"\s*(\d{1,4})(?:[~-](\d{1,4}))?\s*", part) for part in text.split(",")]
    ranges = [range(int(span[1]), int(span[2] or span[1]) + 1) if span else () for span in spans]
    if not all(ranges):
        raise BadInputError(
            f"{text!r} is not a list of spectral windows: write it like 0,2~4, "
            "and choose channels with --channel-range."
        )
    return tuple(sorted({number for each in ranges for number in each}))


def _seconds(written: object) -> float:
    """Parse a time as seconds since MJD 0.

    It may be ISO 8601, CASA's 2024/03/21/02:30:00, a datetime or astropy's Time.
    """
    text = str(written.utc.isot if hasattr(written, "utc") else written)
    try:
        time = datetime.fromisoformat(re.sub(r"^(\d{4})/(\d\d)/(\d\d)/", r"\1-\2-\3T", text))
    except ValueError:
        raise BadInputError(f"{text!r} is not a time: write it like 2024-03-21T02:30:00.") from None
    return (time.replace(tzinfo=time.tzinfo or UTC) - _MJD_ZERO).total_seconds()


def split_name(path: Path) -> tuple[str, str]:
    """Split an output's name into its stem and its suffix, which is .fits if it has none.

    A bare name gives FITS files.
    """
    is_known = path.suffix.lower() in (".fits", ".zarr")
    return (path.stem, path.suffix) if is_known else (path.name, ".fits")


def beside(image: Path, product: str, suffix: str | None = None) -> Path:
    """Return the path of another product beside an image: OUT.fits gives OUT-model.fits."""
    stem, own = split_name(image)
    return image.with_name(f"{stem.removesuffix('-image')}-{product}{suffix or own}")
