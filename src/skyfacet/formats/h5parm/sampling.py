"""All the directions of an H5parm, looked up for the dumps and the channels of some data."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import Contents
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Pointing
from skyfacet.data.solutions import SolutionAxes
from skyfacet.errors import BadInputError
from skyfacet.formats.h5parm.choosing import Choice
from skyfacet.formats.h5parm.layout import Floats, nearest_in, refusal
from skyfacet.formats.h5parm.reading import H5parm, opened, read_values
from skyfacet.science.calibration import common_antennas
from skyfacet.science.calibration.gains.dead import SMALL, SURELY_DEAD, WeakGains, are_below

_PARTS = "amplitude", "phase", "tec", "clock"
_MARGIN = 1e-2  # seconds or hertz, beyond the first sample and the last


def has_many_directions(text: str | Path) -> bool:
    """Return whether several of an H5parm's directions are to be applied, and not just one."""
    choice = Choice(text, may_take_all=True)
    with opened(choice.path) as file:
        choice.make(file, (0.0, 0.0), take_nearest=False)
    return bool(choice.every)


class SampledH5parm(H5parm):
    """An H5parm in the form in which gains are uploaded, with the solutions that an ingest takes.

    Args:
        text: As for `H5parm`. If it names no direction, all are taken.
        pointing: That of the observations.
        contents: What each of them holds.
        selection: The data that must have gains. Any others that have none are flagged.
    """

    MAY_TAKE_ALL = True

    def __init__(
        self,
        text: str | Path,
        pointing: Pointing,
        contents: Sequence[Contents],
        selection: Selection,
    ) -> None:
        if not all(each.dumps for each in contents):
            raise BadInputError(
                "These data have too many distinct times to be given an H5parm in a job: apply "
                "one direction with `ingest --gains`."
            )
        antennas, offset = common_antennas(contents), pointing.clock_offset
        dumps = np.unique(np.hstack([each.dumps for each in contents]))
        super().__init__(
            text, antennas, pointing.direction, lambda: dumps + offset, contents[0].interval
        )
        for each in contents:
            (first, last), own = selection.times_of(each), np.array(each.dumps)
            self.check_times(own[(first <= own) & (own <= last)] + offset)
        windows = [window for each in contents for window in each.windows]
        for window in windows:
            used = np.array(selection.wanted(window.number, 0, window.frequencies))
            self.check_coverage(np.array(window.frequencies), used, np.zeros(0, int))

        rows = [nearest_in(e.times, dumps + offset, self._times_in_dp3) for e in self._terms]
        time_edges, self._rows = _runs(dumps, np.array([*rows, self._are_near(dumps + offset)]))
        band_edges, self._columns = _runs(*self._channels([e.frequencies for e in windows]))
        self.axes = SolutionAxes(
            directions=tuple(self._every.values()) or (pointing.direction,),
            time_edges=time_edges,
            band_edges=band_edges,
            antennas=antennas,
            feeds=1 if self.is_scalar else 2,
            has_slopes=any(each.kind in _PARTS[2:] for each in self._terms),
            label=self.label[:1024],
            lacking=int(np.any([each.antennas < 0 for each in self._terms], axis=0).sum()),
        )
        self.weak = WeakGains(self.axes.shape[:3])  # of the directions that `values` has yielded

    def values(self) -> Iterator[Floats]:
        """Yield those of each direction, as `axes` describes them. Then `axes` lists small ones."""
        below: dict[float, list[tuple[int, ...]]] = {SMALL: [], SURELY_DEAD: []}
        with opened(self.path) as file:
            for name in self._every or [None]:
                values = self._values_of(file, name)
                if not values[..., 0].any():
                    where = f" in its direction {name[:40]}" if name else ""
                    problem = f"has only flagged gains for these data{where}"
                    raise refusal(self.path, problem, "solve again, or leave those out of the file")
                for share, found in below.items():
                    small = are_below(share, values[..., 0], axis=2).any(axis=(0, 1, 3))
                    found.append(tuple(np.flatnonzero(small).tolist()))
                self.weak.add(values[..., 0])
                yield values
        self.axes = replace(self.axes, small=tuple(below[SMALL]), dead=tuple(below[SURELY_DEAD]))
        self.check_unchanged()

    def _values_of(self, file: h5py.File, direction: str | None) -> Floats:
        out = np.zeros(self.axes.shape)
        out[..., 0] = np.outer(self._rows[-1], self._columns[-1])[..., None, None]
        for term, rows, columns in zip(self._terms, self._rows, self._columns, strict=False):
            place = (
                self._term(file[term.name], direction).direction if direction else term.direction
            )
            whole = read_values(file[term.name], place, slice(None)).transpose(0, 3, 2, 1)
            feeds = [term.feeds.index(each) for each in (0, 1)] if term.feeds else [0]
            values = whole[np.ix_(rows, columns, term.antennas, np.array(feeds))]
            good = np.isfinite(values) & (term.antennas >= 0)[:, None]
            out[..., 0] *= np.where(good, values if term.kind == "amplitude" else 1, 0)
            if term.kind != "amplitude":
                out[..., _PARTS.index(term.kind)] += np.where(good, values, 0)
        return out

    def _channels(self, windows: Sequence[Sequence[float]]) -> tuple[Floats, NDArray[np.intp]]:
        """Return the distinct frequencies, with each table's column and whether they have gains."""
        found = []
        for window in map(np.array, windows):
            columns = [self._columns_for(term, window) for term in self._terms]
            found.append(np.array([*columns, self._has_gains(window)]))
        frequencies, places = np.hstack(windows), np.hstack(found)
        distinct, firsts = np.unique(frequencies, return_index=True)
        unsolved = np.isin(distinct, frequencies[places[-1] == 0])  # in any window that has it
        return distinct, np.vstack([places[:-1, firsts], ~unsolved])


def _runs(values: Floats, places: NDArray[np.intp]) -> tuple[tuple[float, ...], NDArray[np.intp]]:
    """Join ascending values that have the same [..., value] places. Return edges and places."""
    starts = np.flatnonzero(np.diff(places).any(axis=0)) + 1
    inner = np.maximum(
        (values[starts - 1] + values[starts]) / 2, np.nextafter(values[starts - 1], np.inf)
    )
    edges = np.r_[values[0] - _MARGIN, inner, values[-1] + _MARGIN]
    return tuple(edges.tolist()), places[:, np.r_[0, starts]]
