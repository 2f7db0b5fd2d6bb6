"""How the frequencies of each night's data relate to the frame of a cube, or of a model."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import combinations

import numpy as np

from skyfacet.admission.context import AdmissionContext
from skyfacet.data import doppler
from skyfacet.data.contents import Contents, Window
from skyfacet.data.planes import SPECTRAL_FRAMES, Alignment, Track
from skyfacet.data.selection import Selection
from skyfacet.data.sky import DAYTIME, TOPOCENTRIC, UNSTATED_FRAME
from skyfacet.errors import BadInputError
from skyfacet.state.records import Observation

_DATES = 86400 * 36934, 86400 * 88069  # 1960, when UTC began, and 2100, when ERFA's orbit ends
_TRIED_TIMES = 33  # of a night, for the range of its shifts

_NEAR_FRAMES = *doppler.KNOWN_FRAMES, "HELIOCEN", "LSRD", UNSTATED_FRAME, ""
_NEAR_SHIFT = 1.7e-4  # of a frequency: no two of those are over 51 km/s apart
_COARSE = 50  # times that shift: planes so far apart hold a continuum, in any of those frames


@dataclass(frozen=True)
class Night:
    """Some times of an observation without a long pause, and their least, middle and greatest
    factors.
    """

    name: str
    contents: Contents
    track: Track  # of all the observation's selected times
    times: tuple[float, float]
    least: float
    middle: float
    greatest: float


def is_coarse(step: float, frequency: float, frames: Sequence[str]) -> bool:
    """Return whether planes so many Hz apart are too wide to tell these frames from each other."""
    return set(frames) <= set(_NEAR_FRAMES) and step >= _COARSE * _NEAR_SHIFT * frequency


def nights_of(
    context: AdmissionContext, whole: Observation, selection: Selection, frame: str
) -> list[Night]:
    """Describe each night that has selected data, or raise if any cannot be shifted to a frame."""
    nights = list[Night]()
    for observation in whole.originals:
        contents = context.source(observation).contents
        first, last = selection.times_of(contents)
        first, last = max(first, contents.times[0]), min(last, contents.times[1])
        times = np.array(contents.dumps or np.linspace(first, last, _TRIED_TIMES))
        times = times[(first <= times) & (times <= last)]
        if not (len(times) and selection.channels_of(contents)):
            continue
        track = _track(observation, contents, first, last)
        for own in np.split(times, 1 + np.flatnonzero(np.diff(times) > DAYTIME)):
            tried = np.quantile(own, np.linspace(0, 1, _TRIED_TIMES), method="lower")
            found = doppler.factors(track, frame, whole.pointing.direction, tried).tolist()
            factors = min(found), found[len(found) // 2], max(found)
            nights.append(Night(observation.name, contents, track, (own[0], own[-1]), *factors))
    for one, other in combinations({each.name: each for each in nights}.values(), 2):
        if one.track.overlaps(other.track) and not one.track.moves_with(other.track):
            raise BadInputError(
                f"{one.name} and {other.name} overlap in time, but differ in their sites or the "
                "frames of their frequencies: give each a run of its own."
            )
    return nights


def alignment_of(nights: list[Night], whole: Observation, frame: str, spacing: float) -> Alignment:
    """Align some nights in a frame. The typical time is the middle of the first."""
    tracks = tuple(dict.fromkeys(each.track for each in nights))
    return Alignment(frame, whole.pointing.direction, tracks, spacing, nights[0].middle)


def selected_channels(nights: list[Night], selection: Selection) -> Iterator[Window]:
    """Yield each window that has selected channels, with only those."""
    for contents in {each.name: each.contents for each in nights}.values():
        for window in contents.windows:
            wanted = selection.wanted(window.number, 0, window.frequencies)
            if any(wanted):
                hertz, widths = np.compress(wanted, list(window.channels), axis=0).T.tolist()
                yield Window(window.number, tuple(hertz), tuple(widths))


def steps_of(window: Window) -> list[float]:
    """List the Hz from each of a window's channels to the next, or else the width of its one."""
    return np.diff(np.unique(window.frequencies)).tolist() or list(window.widths)


def _track(observation: Observation, contents: Contents, first: float, last: float) -> Track:
    name, frame = observation.name, observation.pointing.spectral_frame
    if frame not in doppler.KNOWN_FRAMES:
        which = {"": "several frames", UNSTATED_FRAME: "a rest frame or an undefined one"}
        raise BadInputError(
            f"The frequencies of {name} are in {which.get(frame, f'the frame {frame}')}, and "
            "cannot be shifted: put them in one of TOPO, GEO, BARY or LSRK, and ingest them again."
        )
    if frame == TOPOCENTRIC and not contents.site:
        raise BadInputError(
            f"A change of frame needs the telescope's site, which {name} lacks: ingest it again "
            "under a new name, from files whose antennas have positions at one place on the Earth."
        )
    if frame not in SPECTRAL_FRAMES.values() and not _DATES[0] <= first <= last <= _DATES[1]:
        raise BadInputError(
            f"A change of frame needs true dates, and those of {name} are not between 1960 and "
            "2100: repair its times, and ingest it again."
        )
    return Track(first, last, frame, contents.site if frame == TOPOCENTRIC else None)
