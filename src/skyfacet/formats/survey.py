"""Checking a file before ingest: what it holds, and whether it can be imaged."""

import math
from collections.abc import Sequence
from itertools import compress

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.contents import MAX_DUMPS, Contents, band_centre_and_width, dishes_differ
from skyfacet.data.sky import (
    SAME_POINTING,
    Direction,
    Pointing,
    Stokes,
    separation,
    shared_spectral_frame,
)
from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import Field, Rows, VisibilityReader
from skyfacet.formats.dumps import find_middles
from skyfacet.formats.noise import NoiseProbe

PROBE_SAMPLES = 2**19
"""How many of a file's samples go into its fingerprint. A resumed ingest compares all it sent."""

_SEARCH_SAMPLES = 2**17
_WHOLE_STEP = 0.9  # of a dump's stated length: times so far apart are of different dumps
_LATEST = 1e10  # seconds from MJD 0, which is the year 2175


class FileSurvey:
    """A check of a file before ingest, which sees every row but reads the samples of very few."""

    def __init__(self, archive: VisibilityReader, stokes: Sequence[Stokes]) -> None:
        self._archive, self._stokes = archive, stokes
        channels = {key: setup.cell_shape[0] for key, setup in archive.setups.items()}
        self.samples = sum(rows * channels[key] for key, rows in archive.row_counts.items())
        self.digest = xxhash.xxh3_128()
        self.weightless = list(stokes)
        """The Stokes parameters of which no usable sample has been seen."""
        self._dumps, self._too_many_dumps = np.empty(0), False
        self._field, self._noise = archive.field(), NoiseProbe(archive)
        self._diameters = [each if 0 < each < math.inf else 0.0 for each in self._field.diameters]
        # A table of antennas may list some that took no part, which matters only if they differ.
        self._took_part = np.full(len(self._diameters), not dishes_differ(self._diameters))

    def add(self, setup: int, rows: Rows, lost: Rows) -> None:
        """Check a block of rows, and add them to the file's fingerprint.

        The `lost` rows are those of `rows` whose uvw are not finite, or absurd.
        """
        archive = self._archive
        archive.check_cells(setup, rows)
        if any(self._has_weight(setup, lost, each) for each in self._stokes):
            raise BadInputError(
                f"{archive.path} has unflagged rows whose UVW is not finite, or absurd, at or "
                f"after row {lost[0]}: flag them or recompute their coordinates."
            )
        self.weightless = [
            each for each in self.weightless if not self._has_weight(setup, rows, each)
        ]
        self._probe_samples(setup, rows)
        if not self._took_part.all():
            labels = archive.labels(setup, rows)
            antennas = labels["antennas"][~labels["excluded"]]
            self._took_part |= np.isin(np.arange(len(self._diameters)), antennas)

    def add_times(self, times: NDArray[np.float64]) -> None:
        """Note the times of some rows, in seconds since MJD 0."""
        self._dumps = np.union1d(self._dumps, times)
        if len(self._dumps) > MAX_DUMPS:
            self._dumps, self._too_many_dumps = self._dumps[[0, -1]], True

    def finish_checks(self, aim: Direction | None = None) -> tuple[Pointing, Contents]:
        """Finish the checks, and return the file's pointing and contents.

        The pointing is that of the first Stokes parameter. `aim` is where the antennas pointed,
        in J2000 radians, if the user knows better than the file.
        """
        archive, field = self._archive, self._field
        if not frames.is_supported(field.frame):
            raise BadInputError(
                f"The phase centre of {archive.path} is in the {field.frame} frame: "
                "convert it to J2000."
            )
        windows = {setup.window.number: setup.window for setup in archive.setups.values()}
        dumps = tuple(self._dumps.tolist())
        if not all(abs(time) < _LATEST for time in dumps):
            raise BadInputError(f"{archive.path} has times that are no dates: repair its TIME.")
        diameters = list(compress(self._diameters, self._took_part))
        middles = self._middles()
        contents = Contents(
            windows=tuple(windows[number] for number in sorted(windows)),
            times=(dumps[0], dumps[-1]),
            dumps=() if self._too_many_dumps else dumps,
            antennas=field.antennas,
            field=field.name,
            dish=min(filter(None, diameters), default=0.0),
            interval=_dump_length(field.interval, np.array(middles or dumps)),
            middles=middles,
            noise=self._noise.bounds(),
            site=field.site,
            feed_angle=field.feed_angle,
        )
        spectrum = band_centre_and_width(
            channel for window in contents.windows for channel in window.channels
        )
        east, north = field.direction
        frames.require_on_the_sky(field.direction, archive.path)
        north = math.copysign(min(abs(north), math.pi / 2), north)
        centre = frames.to_j2000((east, north), field.frame).direction
        aim = aim or _aim_of(field, centre)
        pointing = Pointing(
            *(*centre, *spectrum, dumps[0], field.telescope, self._stokes[0], field.name),
            frame="ICRS" if field.frame.upper() == "ICRS" else "FK5",
            beam_centre=None if aim == centre else aim,
            mixed_pointings=aim is None,
            pointing_spread=0.0,
            clock_offset=archive.clock_offset,
            h5parms=(archive.gains_label,) if archive.gains else (),
            mixed_dishes=dishes_differ(diameters),
            spectral_frame=shared_spectral_frame(each.frame for each in archive.setups.values()),
        )
        return pointing, contents

    def _middles(self) -> tuple[float, ...]:
        """Return the middles of the dumps, unless each distinct time is plainly one."""
        least_step = np.diff(self._dumps).min(initial=math.inf)
        if not self._too_many_dumps and 0 < _WHOLE_STEP * self._field.interval <= least_step:
            return ()
        middles = find_middles(self._archive, self._dumps)
        is_needless = not self._field.interval and np.array_equal(middles, self._dumps)
        return () if is_needless or len(middles) > MAX_DUMPS else tuple(middles.tolist())

    def _has_weight(self, setup: int, rows: Rows, stokes: Stokes) -> bool:
        """Return whether any of these rows has a usable sample, stopping at the first."""
        archive = self._archive
        samples = max(_SEARCH_SAMPLES, archive.least_read(setup))
        step = math.ceil(samples / archive.setups[setup].cell_shape[0])
        for near in archive.usable(setup, rows):
            for first in range(0, len(near), step):
                _, [(_, weights)] = archive.read(setup, near[first : first + step], [stokes])
                if weights.any():
                    return True
        return False

    def _probe_samples(self, setup: int, rows: Rows) -> None:
        """Fingerprint a small file's samples, or spread runs of a large one's, and measure them.

        The last row is always read, so that a truncated file is noticed before any chunk is sent.
        """
        share = len(rows) * self._archive.setups[setup].cell_shape[0] / self.samples
        runs = max(2, round(self._archive.probe_runs * share))
        length = math.ceil(min(1, PROBE_SAMPLES / self.samples) * len(rows) / runs)
        starts = np.linspace(0, len(rows) - length, runs).astype(int)
        probed = np.zeros(len(rows), bool)
        probed[starts[:, None] + np.arange(length)] = True
        labels, samples = self._archive.read(setup, rows[probed], self._stokes)
        for array in (labels, *(array for each in samples for array in each)):
            self.digest.update(array.data)
        self._noise.add(setup, rows[probed], len(rows))


def _dump_length(stated: float, dumps: NDArray[np.float64]) -> float:
    """Limit a dump's stated length to the usual step between dumps, which some files exceed."""
    if not 0 < stated < math.inf:
        return 0.0
    steps = np.diff(dumps)
    steps = steps[steps > stated / 10]  # the rows of one dump may differ a little in time
    return min(stated, float(np.median(steps))) if len(steps) else stated


def _aim_of(field: Field, centre: Direction) -> Direction | None:
    """Return where the antennas pointed, in J2000, or None if that was not one place on the sky.

    It is the phase `centre` unless the file says otherwise. Zeros are what a writer has left out.
    """
    aims = []
    for (east, north), frame in field.aims:
        if (
            not (east or north)
            or not math.isfinite(east + north)
            or (east, north) == field.direction
        ):
            aims.append(centre)
        elif frames.is_supported(frame) and abs(north) <= math.pi / 2:
            aims.append(frames.to_j2000((math.remainder(east, math.tau), north), frame).direction)
        else:
            return None
    if all(separation(each, centre) <= SAME_POINTING for each in aims):
        return centre
    return aims[0] if all(separation(each, aims[0]) <= SAME_POINTING for each in aims) else None
