"""Putting a cube's sub-bands in the barycentric or LSRK frame, or saying why they cannot be."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import numpy as np

from skyfacet.admission.inputs.nights import (
    Night,
    alignment_of,
    nights_of,
    selected_channels,
    steps_of,
)
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert
from skyfacet.data.planes import SPECTRAL_FRAMES, Alignment, AxisCell, PlaneAxes
from skyfacet.data.selection import Selection
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError

_SAME_STEP = 1.01


def aligned(builder: WorkflowBuilder, new: NewInvert, axes: PlaneAxes) -> PlaneAxes:
    """Return the axes in the frame that the run asks for, if it asks for one.

    The sub-bands are those of the first observation, and of any made at the same time, as they lie
    in that frame at the middle dump of its first night.
    """
    if not (nights := _nights(builder, new)):
        return axes
    assert new.spectral_frame
    first, frame = nights[0], SPECTRAL_FRAMES[new.spectral_frame]
    together = {each.name: each.contents for each in nights if each.track.overlaps(first.track)}
    bands = PlaneAxes.cut([*together.values()], new.selection, new.channels_out, 1).bands
    alignment = alignment_of(nights, builder.observation, frame, _spacing(nights, new.selection))
    bands = tuple(_shifted(bands, alignment))
    low, high = bands[0].middle - bands[0].width / 2, bands[-1].middle + bands[-1].width / 2
    for night in nights[1:]:
        channels = _channels_of(builder, night)
        if lost := sum(not low <= hertz * night.middle <= high for hertz in channels):
            builder.warnings.append(
                RunWarning(
                    "channels_left_out",
                    f"The planes span the band of the first night of {first.name}, so channels "
                    f"beyond it are left out, such as {lost:,} of the {len(channels):,} in "
                    f"{'a later night of ' * (night.name == first.name)}{night.name}.",
                )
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


def _nights(builder: WorkflowBuilder, new: NewInvert) -> list[Night]:
    """Describe each night that has selected data, or none if the run is not aligned."""
    if not new.spectral_frame:
        return []
    frame = SPECTRAL_FRAMES[new.spectral_frame]
    return nights_of(builder.context, builder.observation, new.selection, frame)


def _channels_of(builder: WorkflowBuilder, night: Night) -> set[float]:
    """Find the selected frequencies that a night has recorded. Each may have windows of its own."""
    first, last = night.times
    return {
        hertz
        for contents, part in builder.recorded
        if contents == night.contents and (span := part.times_of(contents))
        if max(first, span[0]) <= min(last, span[1])
        for hertz, _ in part.channels_of(contents)
    }


def _spacing(nights: list[Night], selection: Selection) -> float:
    """Return the step between channels that all the selected ones have, in Hz."""
    usual, sizes = [], []
    for window in selected_channels(nights, selection):
        if not all(window.widths):
            raise BadInputError(
                "--spectral-frame needs the widths of the channels: give them, and ingest again."
            )
        steps = steps_of(window)  # of which some may span channels that the window lacks
        usual.append(float(np.quantile(steps, 0.5, method="lower")))
        sizes += [usual[-1], min(steps)]
        if max(window.widths) > _SAME_STEP * min(window.widths):
            sizes += window.widths
    if max(sizes) > _SAME_STEP * min(sizes):
        raise BadInputError(
            f"--spectral-frame needs channels of one width, and these have {min(sizes):.4g} to "
            f"{max(sizes):.4g} Hz: select windows or channels that are alike."
        )
    return max(usual)


def _shifted(bands: tuple[AxisCell, ...], alignment: Alignment) -> Iterator[AxisCell]:
    """Shift sub-bands. Neighbours then meet exactly, unless a whole channel fits between them."""
    lows, highs = ([b.middle + side * b.width / 2 for b in bands] for side in (-1, 1))
    for below, above in pairwise(range(len(bands))):
        if lows[above] - highs[below] < alignment.spacing:
            highs[below] = lows[above] = max((highs[below] + lows[above]) / 2, lows[below])
    for low, high in zip(lows, map(max, lows, highs), strict=True):
        cell = low + alignment.spacing / 2, (low + high) / 2, high - low
        yield AxisCell(*(alignment.factor * each for each in cell))
