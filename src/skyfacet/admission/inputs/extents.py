"""Measuring an observation's baselines and band, while reading few of its chunks."""

import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from skyfacet.admission.cancelling import probes_of
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs import ImageData
from skyfacet.data.chunks import LONGEST_BASELINE, Chunk
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SMALLEST_IMAGE, SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.errors import ConflictError
from skyfacet.science.suggestion import ImagingLimits
from skyfacet.state.chunks.sources import WholeSource
from skyfacet.state.chunks.views import View
from skyfacet.state.records import Observation

MAX_READS = 32
_READERS = 16
_CLOSE_ENOUGH = 1.01
_EARTH = 1.3e7  # metres across. A flagged baseline is wild if it is longer than that,
_WILD = 4  # and than so many times the longest unflagged one


def extent_of(
    context: AdmissionContext, observation: Observation, flagged: bool = False, band: bool = False
) -> ImagingLimits:
    """Measure a sealed observation. The options are those of the route `get_extent`."""
    source, count = context.source(observation), observation.accepted.visibilities
    reach, depth, longest = _unflagged_extent(source)
    depth, longest = _CLOSE_ENOUGH * depth, _CLOSE_ENOUGH * longest
    if flagged:
        longest = max(longest, _longest_of_all(source, observation.pointing, _WILD * longest))
    try:
        contents = source.contents
    except ConflictError:  # it was stored without them
        ends = _band_of_chunks(source, observation.accepted.chunks) if band else None
        return ImagingLimits(reach, 0.0, 0.0, 0.0, count, longest, depth, ends)
    channels = [channel for window in contents.windows for channel in window.channels]
    widest = max(width / frequency for frequency, width in channels)
    ends = min(channels)[0], max(channels)[0]
    wavelength = SPEED_OF_LIGHT / ends[0]
    return ImagingLimits(reach, wavelength, widest, contents.dish, count, longest, depth, ends)


def listed_probes(
    context: AdmissionContext, observation: Observation, flagged: bool, selection: Selection
) -> tuple[Any, ...]:
    """Return the `probes` of an observation's limits, about its own phase centre."""
    source = context.source(observation)
    data = ImageData(observation, source)
    if selection.has_conditions:
        view = View.choose([observation], [source], replace(selection, centre=None))
        data = ImageData(view.observation, view)
    found = probes_of(data, ImageGeometry(SMALLEST_IMAGE, 0.5 / LONGEST_BASELINE), not flagged)
    return tuple(map(tuple, np.c_[found.points, found.frequencies, found.counts].tolist()))


def _band_of_chunks(source: WholeSource, count: int) -> tuple[float, float]:
    low, high = math.inf, 0.0
    with ThreadPoolExecutor(_READERS, "band") as threads:
        for first in range(0, count, 16 * _READERS):
            for each in threads.map(source.sampling, range(count)[first : first + 16 * _READERS]):
                low, high = min(low, each.frequencies.min()), max(high, each.frequencies.max())
    return float(low), float(high)


def _unflagged_extent(source: WholeSource) -> list[float]:
    """Find the greatest of each of the unflagged samples' `_sizes`, in wavelengths.

    A footprint includes flagged rows, whose uvw may be wild, so the farthest chunks are read.
    """
    pages = (
        _sizes(_corners(page["footprint"])).astype(np.float32) * (page["weight_sum"] > 0)
        for page in source.summaries()
    )
    read = cache(lambda index: _unflagged_sizes(source.chunk(index, visibilities=False)))

    def greatest(measure: int, bounds: np.ndarray) -> float:
        found = 0.0
        for reads, index in enumerate(np.argsort(-bounds)[: MAX_READS + 1].tolist()):
            if bounds[index] <= _CLOSE_ENOUGH * found:
                break
            if reads == MAX_READS:
                return float(bounds[index])
            found = max(found, float(read(index)[measure]))
        return found

    return [greatest(*each) for each in enumerate(np.concatenate(list(pages), axis=1))]


def _longest_of_all(source: WholeSource, pointing: Pointing, sound: float) -> float:
    """Bound |(u, v, w)| in wavelengths, with the flagged samples, but not those that are wild.

    Chunks that may hold wild rows are read. No baseline up to `sound` wavelengths is wild.
    """
    lengths = np.concatenate([_sizes(_corners(page))[2] for page in source.footprint_pages()])
    suspect = lengths > max(sound, _EARTH * pointing.frequency / SPEED_OF_LIGHT)
    longest = lengths[~suspect].max(initial=0)
    for sampling in map(source.sampling, np.flatnonzero(suspect).tolist()):
        metres, waves = _sizes(sampling.uvw)[2], sampling.frequencies.max() / SPEED_OF_LIGHT
        longest = (metres[metres <= max(_EARTH, sound / waves)] * waves).max(initial=longest)
    return float(longest)


def _corners(footprints: np.ndarray) -> np.ndarray:
    return np.maximum(-footprints["low"], footprints["high"]).astype(float)


def _sizes(uvw: np.ndarray) -> np.ndarray:
    """Return the greater of |u| and |v|, then |w|, and then |(u, v, w)|, as [3, row]."""
    u, v, w = np.abs(uvw).T
    return np.array([np.maximum(u, v), w, np.linalg.norm(uvw, axis=1)])


def _unflagged_sizes(chunk: Chunk) -> np.ndarray:
    sampling = chunk.sampling
    highest = ((chunk.weights > 0) * sampling.frequencies).max(axis=1)
    return (_sizes(sampling.uvw) * highest).max(axis=1) / SPEED_OF_LIGHT
