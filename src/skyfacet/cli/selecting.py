"""The options that choose which samples are imaged, and the command that shows what there is."""

import re
from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer
from pydantic import TypeAdapter

from skyfacet.cli import display
from skyfacet.cli.runs import Json
from skyfacet.cli.service import connect
from skyfacet.contents import Contents
from skyfacet.errors import BadInputError
from skyfacet.selection import Selection

Names = Annotated[
    list[str], typer.Argument(metavar="NAME...", help="One observation, or several to combine.")
]
Windows = Annotated[str | None, typer.Option(help="Spectral windows, such as 0,2~4.")]
ChannelRange = Annotated[
    tuple[int, int] | None,
    typer.Option(metavar="START END", help="In each window, from 0. END is left out."),
]
FrequencyRange = Annotated[
    tuple[str, str] | None, typer.Option(metavar="LOW HIGH", help="Such as 1.1GHz 1250MHz.")
]
Interval = Annotated[
    tuple[int, int] | None,
    typer.Option(metavar="START END", help="Dumps, from 0. END is left out."),
]
TimeRange = Annotated[
    tuple[str, str] | None,
    typer.Option(metavar="FIRST LAST", help="In UTC, such as 2024-03-21T02:30:00."),
]
ChannelsOut = Annotated[int, typer.Option(min=1, help="Image this many sub-bands, and their mean.")]
StokesOption = Annotated[
    str | None, typer.Option("--stokes", help="Such as Q or IQUV, if they were ingested.")
]

_MJD_ZERO = datetime(1858, 11, 17, tzinfo=UTC)
_HALF_A_DIGIT = 0.0005  # seconds: so that a time as `describe` prints it selects its dump


def selection(
    windows: str | None,
    channels: tuple[int, int] | None,
    frequencies: tuple[str, str] | None,
    dumps: tuple[int, int] | None,
    times: tuple[str, str] | None,
) -> Selection:
    return Selection(
        windows=None if windows is None else _numbers(windows),
        channels=channels,
        frequencies=frequencies and (_hertz(frequencies[0]), _hertz(frequencies[1])),
        dumps=dumps,
        times=times and (_seconds(times[0]) - _HALF_A_DIGIT, _seconds(times[1]) + _HALF_A_DIGIT),
    )


def describe(name: Annotated[str, typer.Argument(metavar="NAME")], json: Json = False) -> None:
    """Show an observation's spectral windows, times and antennas."""
    with connect() as client:
        stokes, contents = client.observation(name).pointing.stokes, client.contents(name)
    if json:
        print(TypeAdapter(Contents).dump_json(contents).decode())
        return
    first, last = map(_date, contents.times)
    print(f"{name}: Stokes {stokes} of {contents.field or 'a field without a name'}")
    print(f"{len(contents.antennas)} antennas")
    print(f"{len(contents.dumps) or 'Very many'} dumps, from {first} to {last}")
    display.print_table(
        ["window", "channels", "first MHz", "last MHz"],
        (
            [f"{each.number}", f"{len(each.frequencies)}"]
            + [f"{each.frequencies[end] / 1e6:.6f}" for end in (0, -1)]
            for each in contents.windows
        ),
    )


def _numbers(text: str) -> tuple[int, ...]:
    """A range includes its end, as in CASA."""
    spans = [re.fullmatch(r"\s*(\d{1,4})(?:[~-](\d{1,4}))?\s*", part) for part in text.split(",")]
    ranges = [range(int(span[1]), int(span[2] or span[1]) + 1) if span else () for span in spans]
    if not all(ranges):
        raise BadInputError(
            f"{text!r} is not a list of spectral windows: write it like 0,2~4, "
            "and choose channels with --channel-range."
        )
    return tuple(sorted({number for each in ranges for number in each}))


def _hertz(text: str) -> float:
    from astropy import units

    try:
        return float(units.Quantity(text).to_value(units.Hz))
    except (TypeError, ValueError):
        raise BadInputError(f"{text!r} is not a frequency: write it like 1.4GHz.") from None


def _seconds(text: str) -> float:
    """Since MJD 0, from ISO 8601 or from CASA's 2024/03/21/02:30:00."""
    try:
        time = datetime.fromisoformat(re.sub(r"^(\d{4})/(\d\d)/(\d\d)/", r"\1-\2-\3T", text))
    except ValueError:
        raise BadInputError(f"{text!r} is not a time: write it like 2024-03-21T02:30:00.") from None
    return (time.replace(tzinfo=time.tzinfo or UTC) - _MJD_ZERO).total_seconds()


def _date(seconds: float) -> str:
    time = _MJD_ZERO + timedelta(seconds=round(seconds, 3))
    return time.replace(tzinfo=None).isoformat(timespec="milliseconds")
