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
    sky: Literal["test pattern", "showpiece", "deep field", "radio galaxy"] = "test pattern"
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
    windows: int = 1  # spectral windows, which differ in length, channel width and order
    scans: int = 1  # if there are several, the gaps between them take 40% of the time
    circular: int = 0  # 1 if a Measurement Set is to have circular feeds, and not linear ones
    delay: float = 0.0  # rms nanoseconds, of each antenna's clock, which drifts slowly
    ripple: float = 0.0  # the amplitude of a standing wave in each antenna's bandpass
    feed_phase: float = 0.0  # rms degrees between each antenna's two feeds, as they drift
    interference: float = 0.0  # the share of samples that hold interference but no flag
    dead: int = 0  # antennas that record only noise, and are not flagged
    ionosphere: float = 0.0  # rms degrees by which phases differ, a quarter of the image apart
    ionosphere_scale: float = 8.0  # km: its shortest wave, at a height of 300 km

    # The rest are for the skies "deep field" and "radio galaxy" alone.
    dynamic_range: float = 6e4  # the brightest source, over the noise of a naturally weighted image
    bright: int = 0  # sources far above the rest; every other one is at the beam's half power
    outside: int = 0  # bright sources outside the image, within twice its half-width
    diffuse: int = 0  # faint patches, many beams wide
    spectra: float = 1.0  # a factor on every spectral index and curvature; 0 makes them flat
    dish: float = 0.0  # the diameter in metres of the aperture that makes the beam; 0 for none
    beam_ellipticity: float = 0.0  # of the beam, which turns with the parallactic angle
    pointing_error: float = 0.0  # rms of each antenna's, as a share of the beam's width

    @property
    def is_realistic(self) -> bool:
        return self.sky in ("deep field", "radio galaxy")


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

_FAINT = Preset(
    antennas=64,
    channels=128,
    dumps=48,
    size=1024,
    field=2.0,
    w_depth=math.inf,
    density_ratio=30.0,
    reach=0.7,
    frequency=1.285e9,
    bandwidth=0.6,
    sky="deep field",
    sources=800,
    extended=20,
    diffuse=3,
    noise=0.1,
    flagged=0.03,
    dynamic_range=30.0,
    dish=13.5,
)
_DISHES = replace(
    _FAINT,
    dynamic_range=6e4,
    bright=5,
    outside=2,
    gain_phase=25.0,
    gain_amplitude=0.08,
    delay=0.3,
    ripple=0.02,
    feed_phase=0.5,
    interference=0.005,
    dead=1,
    ionosphere=1.0,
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
    "dishes": _DISHES,
    "stations": replace(
        _DISHES,
        antennas=48,
        field=7.0,
        frequency=144e6,
        bandwidth=0.33,
        declination=-27.0,
        dish=35.0,
        noise=3.0,
        dynamic_range=1e4,
        delay=3.0,
        ionosphere=6.0,
        windows=3,
        scans=4,
    ),
    "galaxy": replace(
        _DISHES, sky="radio galaxy", dynamic_range=1e4, sources=200, outside=0, circular=1
    ),
    "faint": _FAINT,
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
    "sources": (int, 0, 5000),
    "extended": (int, 0, 1000),
    "noise": (float, 0, 1e6),
    "flagged": (float, 0, 1),
    "gain_phase": (float, 0, 360),
    "gain_amplitude": (float, 0, 1),
    "gain_seconds": (float, 1e-3, 1e9),
    "bandpass_phase": (float, 0, 360),
    "bandpass_amplitude": (float, 0, 1),
    "bandpass_scale": (float, 1e-6, 1e3),
    "frequency": (float, 1e7, 1e12),
    "declination": (float, -90, 35),
    "windows": (int, 1, 16),
    "scans": (int, 1, 1000),
    "circular": (int, 0, 1),
    "delay": (float, 0, 1e3),
    "ripple": (float, 0, 0.5),
    "feed_phase": (float, 0, 45),
    "interference": (float, 0, 0.2),
    "dead": (int, 0, 100),
    "ionosphere": (float, 0, 360),
    "ionosphere_scale": (float, 0.1, 100),
    "dynamic_range": (float, 1, 1e8),
    "bright": (int, 0, 100),
    "outside": (int, 0, 100),
    "diffuse": (int, 0, 100),
    "spectra": (float, 0, 3),
    "dish": (float, 0, 1e3),
    "beam_ellipticity": (float, 0, 0.2),
    "pointing_error": (float, 0, 0.1),
}
"""The fields of a preset that a user may set: each one's type, least and greatest value."""

_FIELD_OPTIONS = set(list(OPTIONS)[list(OPTIONS).index("dynamic_range") :])
_WIDEST_DEEP_FIELD = 40  # degrees, so that the sources outside the image are above the horizon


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
    preset = replace(PRESETS[name], **changes)
    if not preset.is_realistic and (wrong := _FIELD_OPTIONS.intersection(options)):
        raise BadInputError(f"Set {min(wrong)} only for dishes, stations, galaxy or faint.")
    if preset.is_realistic and preset.field > _WIDEST_DEEP_FIELD:
        raise BadInputError(f"Set field to at most {_WIDEST_DEEP_FIELD} degrees for this preset.")
    if preset.dead > preset.antennas - 3:
        raise BadInputError("Leave at least three antennas that are not dead.")
    if preset.windows > 1 and preset.channels < 4 * preset.windows:
        raise BadInputError("Give at least four channels for each window.")
    return preset
