"""Putting a cube's sub-bands in the barycentric or LSRK frame, or saying why they cannot be."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import combinations, pairwise

import numpy as np

from skyfacet.api.schemas import NewInvert
from skyfacet.data import doppler
from skyfacet.data.contents import Contents, Window
from skyfacet.data.planes import SPECTRAL_FRAMES, Alignment, AxisCell, PlaneAxes, Track
from skyfacet.data.selection import Selection
from skyfacet.data.sky import TOPOCENTRIC
from skyfacet.errors import BadInputError
from skyfacet.service.workflows.builder import WorkflowBuilder
from skyfacet.state.records import Observation

_DATES = 86400 * 36934, 86400 * 88069  # 1960, when UTC began, and 2100, when ERFA's orbit ends
_SAME_STEP = 1.01
_TRIED_TIMES = 33  # of an observation, for the range of its shifts


@dataclass(frozen=True)
class _Night:
    """The selected times of one observation, with their least, middle and greatest factors."""

    name: str
    contents: Contents
    track: Track
    least: float
    middle: float
    greatest: float


def aligned(builder: WorkflowBuilder, new: NewInvert, axes: PlaneAxes) -> PlaneAxes:
    """Return the axes in the frame that the run asks for, if it asks for one.

    The sub-bands are those of the first observation, and of any made at the same time, as they lie
    in that frame at its middle dump.
    """
    if not (nights := _nights(builder, new)):
        return axes
    assert new.spectral_frame
    first = nights[0]
    together = [each.contents for each in nights if _overlap(each.track, first.track)]
    bands = PlaneAxes.cut(together, new.selection, new.channels_out, 1).bands
    alignment = Alignment(
        frame=SPECTRAL_FRAMES[new.spectral_frame],
        direction=builder.observation.pointing.direction,
        tracks=tuple(dict.fromkeys(each.track for each in nights)),
        spacing=_spacing(nights, new.selection),
        factor=first.middle,
    )
    bands = tuple(_shifted(bands, alignment))
    low, high = bands[0].middle - bands[0].width / 2, bands[-1].middle + bands[-1].width / 2
    for night in nights:
        channels = new.selection.channels_of(night.contents)
        if lost := sum(not low <= hertz * night.middle <= high for hertz, _ in channels):
            builder.warnings.append(
                f"The planes span the band of {first.name}, so channels beyond it are left out, "
                f"such as {lost:,} of the {len(channels):,} in {night.name}."
            )
            break
    return replace(axes, bands=bands, alignment=alignment)


def planes_with_lines(builder: WorkflowBuilder, new: NewInvert, axes: PlaneAxes) -> set[int]:
    """Find the sub-bands that any of the run's line channels falls in, at any time."""
    selection, found = new.selection, set[int]()
    shifts = [(each.contents, each.least, each.greatest) for each in _nights(builder, new)]
    starts = np.array([each.first for each in axes.bands])
    reach = axes.alignment.spacing if axes.alignment else 0
    for contents, least, greatest in shifts or [(each, 1, 1) for each in builder.contents()]:
        for window in contents.windows:
            channels = window.number, 0, window.frequencies
            are_lines = np.not_equal(selection.wanted(*channels), selection.continuum(*channels))
            hertz = np.compress(are_lines, window.frequencies)
            ends = starts.searchsorted([hertz * least, (hertz + reach) * greatest], side="right")
            found.update(*map(range, ends[0] - 1, ends[1]))
    return found


def _nights(builder: WorkflowBuilder, new: NewInvert) -> list[_Night]:
    """Describe each observation that has selected data, or none if the run is not aligned."""
    if not new.spectral_frame:
        return []
    frame, whole, nights = SPECTRAL_FRAMES[new.spectral_frame], builder.observation, []
    for observation, contents in zip(whole.originals, builder.contents(), strict=True):
        first, last = new.selection.times_of(contents)
        first, last = max(first, contents.times[0]), min(last, contents.times[1])
        times = np.array(contents.dumps or np.linspace(first, last, _TRIED_TIMES))
        times = times[(first <= times) & (times <= last)]
        if len(times) and new.selection.channels_of(contents):
            track = _track(observation, contents, first, last)
            tried = np.quantile(times, np.linspace(0, 1, _TRIED_TIMES), method="lower")
            own = doppler.factors(track, frame, whole.pointing.direction, tried).tolist()
            factors = min(own), own[len(own) // 2], max(own)
            nights.append(_Night(observation.name, contents, track, *factors))
    for one, other in combinations(nights, 2):
        if _overlap(one.track, other.track) and not one.track.moves_with(other.track):
            raise BadInputError(
                f"{one.name} and {other.name} overlap in time, but differ in their sites or the "
                "frames of their frequencies: give each a cube of its own."
            )
    return nights


def _track(observation: Observation, contents: Contents, first: float, last: float) -> Track:
    name, frame = observation.name, observation.pointing.spectral_frame
    if frame not in doppler.KNOWN_FRAMES:
        which = f"the frame {frame}" if frame else "several frames"
        raise BadInputError(
            f"The frequencies of {name} are in {which}, and cannot be shifted: convert them to "
            "one of TOPO, GEO, BARY or LSRK, or leave out --spectral-frame."
        )
    if frame == TOPOCENTRIC and not contents.site:
        raise BadInputError(
            f"--spectral-frame needs the telescope's site, which {name} lacks: ingest it again "
            "under a new name, from files whose antennas have positions at one place on the Earth."
        )
    if frame not in SPECTRAL_FRAMES.values() and not _DATES[0] <= first <= last <= _DATES[1]:
        raise BadInputError(
            f"--spectral-frame needs true dates, and those of {name} are not between 1960 and "
            "2100: repair its times, and ingest it again."
        )
    return Track(first, last, frame, contents.site if frame == TOPOCENTRIC else None)


def _overlap(one: Track, other: Track) -> bool:
    return max(one.first, other.first) <= min(one.last, other.last)


def _spacing(nights: list[_Night], selection: Selection) -> float:
    """Return the step between channels that all the selected windows have, in Hz."""
    windows = [window for night in nights for window in night.contents.windows]
    windows = [each for each in windows if any(selection.wanted(each.number, 0, each.frequencies))]
    if not all(all(each.widths) for each in windows):
        raise BadInputError(
            "--spectral-frame needs the widths of the channels: give them, and ingest again."
        )
    steps = sorted(map(_usual_step, windows))
    if steps[-1] > _SAME_STEP * steps[0]:
        raise BadInputError(
            f"--spectral-frame needs channels of one width, and these have {steps[0]:.4g} to "
            f"{steps[-1]:.4g} Hz: select windows that are alike."
        )
    return steps[-1]


def _usual_step(window: Window) -> float:
    steps = np.diff(np.unique(window.frequencies))
    return float(np.median(steps if len(steps) else window.widths))


def _shifted(bands: tuple[AxisCell, ...], alignment: Alignment) -> Iterator[AxisCell]:
    """Shift sub-bands. Neighbours then meet exactly, unless a whole channel fits between them."""
    lows, highs = ([b.middle + side * b.width / 2 for b in bands] for side in (-1, 1))
    for below, above in pairwise(range(len(bands))):
        if lows[above] - highs[below] < alignment.spacing:
            highs[below] = lows[above] = max((highs[below] + lows[above]) / 2, lows[below])
    for low, high in zip(lows, map(max, lows, highs), strict=True):
        cell = low + alignment.spacing / 2, (low + high) / 2, high - low
        yield AxisCell(*(alignment.factor * each for each in cell))
