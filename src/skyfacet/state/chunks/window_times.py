"""When each spectral window of an observation was recorded.

A telescope may take its bands in turn, and a file may be missing from a set of sub-bands. The table
of chunks has only each one's first and last times, so a chunk is read if it spans a dump in which
its window has not yet been seen. Most observations need about one read for each window.
"""

from collections import defaultdict
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.dumps import dumps_of
from skyfacet.data.selection import Selection
from skyfacet.science.calibration import Span
from skyfacet.state.chunks.sources import WholeSource

_MAX_READS = 256  # beyond a window's share of these, its chunks count as having no gaps
_MAX_SPANS = 256  # beyond these, a window's turns are too short to matter to its gains


def as_recorded(source: WholeSource, selection: Selection) -> list[Selection]:
    """Split a selection into parts, each of whose windows has samples in all of its dumps."""
    start, end = selection.times_of(source.contents)
    alike = defaultdict[Span, list[int]](list)
    for window, spans in _spans_by_window(source, selection).items():
        for first, last in spans:
            if max(first, start) <= min(last, end):
                alike[max(first, start), min(last, end)].append(window)
    return [replace(selection, windows=tuple(own), times=times) for times, own in alike.items()]


def _spans_by_window(source: WholeSource, selection: Selection) -> dict[int, list[Span]]:
    contents = source.contents
    dumps = [(each.first, each.last) for each in dumps_of([contents])] or [contents.times]
    starts, ends = np.transpose(dumps)
    seen = defaultdict[int, NDArray[np.bool_]](lambda: np.zeros(len(dumps), bool))
    reads_left = defaultdict[int, int](lambda: _MAX_READS // len(contents.windows))
    limits, offset = dict[int, Span](), 0
    for page in source.summaries():
        for window in np.unique(page["window"]).tolist():
            if selection.windows and window not in selection.windows:
                continue
            own = np.flatnonzero(page["window"] == window)
            times = np.append(page["times"][own], limits.get(window, ()))
            limits[window] = times.min(), times.max()
            channels = page["first_channel"][own]
            own = own[channels == channels.min()]  # the other channels' chunks have the same rows
            ranges = starts[1:].searchsorted(page["times"][own], "right").tolist()
            for chunk, (first, last) in zip((offset + own).tolist(), ranges, strict=True):
                if reads_left[window] and not seen[window][first + 1 : last].all():
                    reads_left[window] -= 1
                    found = source.sampling(chunk).times
                    assert found is not None
                    seen[window][starts[1:].searchsorted(found, "right")] = True
                else:
                    seen[window][first : last + 1] = True
        offset += len(page)
    spans = {}
    for window, whole in sorted(limits.items()):
        edges = np.flatnonzero(np.diff(seen[window], prepend=False, append=False))
        runs = np.column_stack([starts[edges[::2]], ends[edges[1::2] - 1]])
        runs[0, 0], runs[-1, 1] = whole
        runs = runs if len(runs) <= _MAX_SPANS else np.array([whole])
        spans[window] = [(first, last) for first, last in runs.tolist()]
    return spans
