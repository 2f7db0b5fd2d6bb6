"""The named observations, and the options that shrink or grow them."""

import math
from dataclasses import dataclass, replace
from typing import Any, Literal

from skyfacet.errors import BadInputError


@dataclass(frozen=True)
class Preset:
    """The parameters of a simulated observation. The array and the pixel scale follow from them."""

    antennas: int
    channels: int
    dumps: int
    size: int
    field: float = 30.0  # degrees across, or less where that already gives `w_depth`
    w_depth: float = 32.0
    density_ratio: float = 50.0
    reach: float = 0.9  # the longest baseline, as a share of the way to the grid's edge
    core: float = 0.0  # the share of antennas in a tight core
    elongation: float = 1.0  # of the array, north to south
    frequency: float = 1.2e9  # the middle of the band, Hz
    bandwidth: float = 0.32  # as a share of `frequency`
    hours: float = 4.0
    declination: float = -50.0  # degrees
    sky: Literal["test pattern", "showpiece"] = "test pattern"
    sources: int = 7  # point sources
    extended: int = 1  # Gaussian sources placed at random
    noise: float = 1.0  # Jy, in each of the real and imaginary parts of a sample of weight 1
    flagged: float = 0.0  # the share of samples
    uneven_weights: bool = False
    weight_period: int = 0  # channels after which weights repeat, so that sums have a formula
    directions: float = 1.0  # the share of directions in the uv plane whose rows are kept
    gain_phase: float = 0.0  # rms degrees, of each antenna's gain as it drifts in time
    gain_amplitude: float = 0.0  # rms of its logarithm, so 0.1 is about 10%
    gain_seconds: float = 600.0  # over which it changes
    bandpass_phase: float = 0.0  # likewise across the band, in a factor that does not drift
    bandpass_amplitude: float = 0.0
    bandpass_scale: float = 0.5  # the share of the band over which it changes
    streams: bool = False  # whether it is generated as runs want it, unless the user says otherwise


_STANDIN = Preset(antennas=200, channels=1600, dumps=64, size=8192)
_KAROO = Preset(
    antennas=2000,
    channels=16000,
    dumps=64,
    size=65536,
    w_depth=205.0,
    sources=8,
    extended=0,
    noise=0.0,
    flagged=0.1,
    uneven_weights=True,
    weight_period=8,
    streams=True,
)

TRUE_DUMPS = 1564
"""The number of dumps with which the preset `karoo` is the whole 400 TB."""

PRESETS = {
    "demo": Preset(
        antennas=144,
        channels=64,
        dumps=6,
        size=768,
        field=2.0,
        density_ratio=30.0,
        hours=6.0,
        sky="showpiece",
        sources=60,
        extended=0,
        noise=0.5,
    ),
    "standin": _STANDIN,
    "cored": Preset(
        antennas=200,
        channels=800,
        dumps=32,
        size=4096,
        field=4.0,
        density_ratio=1.5e4,
        core=0.7,
        flagged=0.1,
        uneven_weights=True,
    ),
    "wide": Preset(
        antennas=200,
        channels=256,
        dumps=40,
        size=4096,
        field=30.5,
        w_depth=math.inf,
        elongation=1.2,
        frequency=150e6,
        declination=35.0,
    ),
    "karoo": _KAROO,
    # A sixteenth of the pixels across, so a sixteenth of the true run's channels and dumps.
    "wedge": replace(
        _KAROO, size=4096, channels=1000, dumps=98, directions=1 / 96, w_depth=32.0, streams=False
    ),
}

OPTIONS: dict[str, tuple[type, float, float]] = {
    "antennas": (int, 3, 4096),
    "channels": (int, 1, 65536),
    "dumps": (int, 1, 20000),
    "size": (int, 32, 2**18),
    "field": (float, 1e-4, 75),
    "w_depth": (float, 1e-3, 1e5),
    "density_ratio": (float, 1, 1e7),
    "reach": (float, 0.01, 4),
    "bandwidth": (float, 1e-6, 0.6),
    "directions": (float, 1e-6, 1),
    "hours": (float, 1e-3, 12),
    "sources": (int, 0, 1000),
    "extended": (int, 0, 1000),
    "noise": (float, 0, 1e6),
    "flagged": (float, 0, 1),
    "gain_phase": (float, 0, 360),
    "gain_amplitude": (float, 0, 1),
    "gain_seconds": (float, 1e-3, 1e9),
    "bandpass_phase": (float, 0, 360),
    "bandpass_amplitude": (float, 0, 1),
    "bandpass_scale": (float, 1e-6, 1e3),
}
"""The fields of a preset that a user may set: each one's type, least and greatest value."""


def configure(name: str, options: dict[str, float]) -> Preset:
    if name not in PRESETS:
        raise BadInputError(f"There is no preset {name!r}: choose from {', '.join(PRESETS)}.")
    changes: dict[str, Any] = {"w_depth": math.inf} if "field" in options else {}
    for option, value in options.items():
        if option not in OPTIONS:
            raise BadInputError(f"There is no option {option!r}: choose from {', '.join(OPTIONS)}.")
        kind, least, most = OPTIONS[option]
        if not least <= value <= most or kind(value) != value:
            number = "whole number" if kind is int else "number"
            raise BadInputError(f"Set {option} to a {number} from {least:g} to {most:g}.")
        changes[option] = kind(value)
    if name == "wedge" and "size" in changes:
        # Keep the true run's density, and its spacing of channels in cells.
        scale = changes["size"] / _KAROO.size
        changes.setdefault("channels", math.ceil(scale * _KAROO.channels))
        changes.setdefault("dumps", math.ceil(scale * TRUE_DUMPS))
    return replace(PRESETS[name], **changes)
