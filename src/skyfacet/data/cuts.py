"""Applying a user's selection of times and channels to chunks, and to their summaries."""

from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, rounded_outwards
from skyfacet.data.contents import Contents
from skyfacet.data.footprints import ChannelBlocks
from skyfacet.data.selection import Selection


class _SelectedBand(NamedTuple):
    """The part of a chunk's sub-band that a selection keeps.

    Ratios are of the new figure to the old.
    """

    channels: int = 0
    lowest: float = 1.0  # ratio of frequencies
    highest: float = 1.0
    breadth: float = 1.0  # ratio of highest - lowest
    span: float = 0.0


class ChunkSelector:
    """A selection of times and channels, as it applies to the chunks of one observation.

    Unwanted channels are cut from a chunk's ends, and other unwanted samples get weight 0. Rows are
    never removed, because a chunk's footprint holds only for all its rows together.
    """

    def __init__(self, selection: Selection, contents: Contents) -> None:
        self._selection, self._blocks = selection, ChannelBlocks(contents)
        self._first, self._last = selection.times_of(contents)
        self._share = cache(self._find_share)

    def selected_chunks_mask(self, summaries: NDArray[np.void]) -> NDArray[np.bool_]:
        """Return a mask of the chunks that hold selected samples, given their summaries."""
        shares, bands = self._selected_bands(summaries)
        return self._in_time(summaries) & (shares[0] > 0)[bands]

    def footprints(self, summaries: NDArray[np.void]) -> NDArray[np.void]:
        """Return the footprints, after selection, of the chunks that hold selected samples."""
        shares, bands = self._selected_bands(summaries)
        touched = self._in_time(summaries) & (shares[0] > 0)[bands]
        out, bands = self._blocks.footprints(summaries.compress(touched)), bands[touched]
        narrower = shares[0][bands] < out["channels"]
        own = out[narrower]
        own["channels"], lowest, highest, breadth, own["span"] = shares[:, bands[narrower]]
        own["track"] *= breadth
        own["hertz"] = rounded_outwards(own["hertz"] * np.column_stack([lowest, highest]))
        for side, outwards in (("low", -np.inf), ("high", np.inf)):
            far = np.signbit(own[side]) == np.signbit(outwards)  # set by the highest frequency
            scaled = own[side] * np.where(far, highest[:, None], lowest[:, None])
            own[side] = np.nextafter(scaled.astype(np.float32), outwards)
        out[narrower] = own
        return out

    def touches(self, sampling: Sampling) -> bool:
        """Return whether a chunk with these coordinates holds any selected sample."""
        return bool(self._wanted_channels(sampling).any() and self._rows_in_time(sampling).any())

    def count(self, sampling: Sampling) -> int:
        """Return how many samples are selected in a chunk with these coordinates."""
        rows = int(self._rows_in_time(sampling).sum())
        return rows and rows * int(self._wanted_channels(sampling).sum())

    def sampling(self, sampling: Sampling) -> Sampling:
        """Return a chunk's coordinates after selection, with rows at other times unweighted."""
        in_time, weighted = self._rows_in_time(sampling), sampling.weighted_rows
        if not in_time.all():
            weighted = in_time if weighted is None else in_time & weighted
        narrowed = _with_channels(sampling, _span_of_true(self._wanted_channels(sampling)))
        return replace(narrowed, weighted_rows=weighted)

    def chunk(self, chunk: Chunk) -> Chunk:
        """Return the chunk with only its selected samples weighted.

        Its tally stays that of the whole chunk, since that is what ingest accepted.
        """
        sampling, weights = chunk.sampling, chunk.weights
        wanted, in_time = self._wanted_channels(sampling), self._rows_in_time(sampling)
        if wanted.all() and in_time.all():
            return chunk
        kept = _span_of_true(wanted)
        weights = weights[:, kept] if weights.shape[1] > 1 else weights
        if not wanted[kept].all():
            weights = weights * wanted[kept]
        if not in_time.all():
            weights = weights * in_time[:, None]
        return Chunk(self.sampling(sampling), chunk.visibilities[:, kept], weights, chunk.tally)

    def kept_frequencies(self, sampling: Sampling) -> NDArray[np.float64]:
        """Return those of a selected chunk's frequencies that are not cut from its ends."""
        return sampling.frequencies[_span_of_true(self._wanted_channels(sampling))]

    def _wanted_channels(self, sampling: Sampling) -> NDArray[np.bool_]:
        frequencies = sampling.frequencies.tolist()
        return np.array(
            self._selection.continuum(sampling.window, sampling.first_channel, frequencies)
        )

    def _rows_in_time(self, sampling: Sampling) -> NDArray[np.bool_]:
        assert sampling.times is not None, "ingest checks every chunk against the contents"
        return (self._first <= sampling.times) & (sampling.times <= self._last)

    def _in_time(self, summaries: NDArray[np.void]) -> NDArray[np.bool_]:
        earliest, latest = summaries["times"].T
        return np.maximum(earliest, self._first) <= np.minimum(latest, self._last)

    def _selected_bands(
        self, summaries: NDArray[np.void]
    ) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
        """Find what the selection keeps of each distinct sub-band.

        Returns the figures as [field of `_SelectedBand`, sub-band], and each chunk's sub-band.
        """
        blocks, places = self._blocks.of(summaries)
        return np.array([self._share(*each) for each in blocks], float).T, places

    def _find_share(self, number: int, first: int, count: int) -> _SelectedBand:
        whole = self._blocks.frequencies(number, first, count)
        wanted = np.array(self._selection.continuum(number, first, whole))
        if not wanted.any():
            return _SelectedBand()
        kept = whole[_span_of_true(wanted)]
        low, high = min(kept), max(kept)
        breadth = (high - low) / (max(whole) - min(whole) or 1)
        return _SelectedBand(
            len(kept), low / min(whole), high / max(whole), breadth, 1 - low / high
        )


def _span_of_true(wanted: NDArray[np.bool_]) -> slice:
    """Return the slice from the first true entry of a mask to the last."""
    places = np.flatnonzero(wanted)
    return slice(int(places[0]), int(places[-1]) + 1)


def _with_channels(sampling: Sampling, kept: slice) -> Sampling:
    first = sampling.first_channel + kept.start
    return replace(sampling, frequencies=sampling.frequencies[kept], first_channel=first)
