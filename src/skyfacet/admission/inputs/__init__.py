"""What an invert reads: its observations, checked against each other and divided up."""

import math
from collections.abc import Collection, Iterator
from dataclasses import replace
from typing import NamedTuple

from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs.nights import is_coarse
from skyfacet.admission.inputs.parallactic import turnings
from skyfacet.admission.inputs.repeats import require_distinct_samples, require_no_copies
from skyfacet.api.schemas import PlanRequest
from skyfacet.data.selection import Selection
from skyfacet.data.sky import (
    SAME_POINTING,
    SPEED_OF_LIGHT,
    STOKES,
    ImageGeometry,
    Stokes,
    same_centre,
    separation,
)
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.science.calibration import Span
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.chunks.views import View
from skyfacet.state.records import Observation

_FRAMES_APART = 1.55e-7  # radians: the most by which a direction differs between FK5 and ICRS
_UNNOTICED = 0.1  # pixels
_SAME_BEAM = 0.02  # of its width: fluxes at half power are then within 3% of their mean
_LARGE_DISH = 45.0  # metres, taken for data that do not say

LARGEST_OFFSET = 1e-3
"""The largest distance in pixels between two phase centres that need no --centre. The data of
the second are shifted to the first."""


class ImageData(NamedTuple):
    """The data that go into one image: a whole observation, or a selection from several."""

    observation: Observation
    source: ChunkSource
    picks: bytes | None = None

    @property
    def chunks(self) -> float:
        """How many chunks they have, or stand for if they are a sample."""
        return self.observation.accepted.chunks * self.source.stands_for


class InvertInputs:
    """The observations that an invert reads, checked and split by sub-band and Stokes parameter."""

    def __init__(
        self,
        context: AdmissionContext,
        request: PlanRequest,
        needs_weight: bool = True,
        by_channel: bool = False,
    ) -> None:
        """A run that works `by_channel` keeps each apart, and so is judged as a cube is."""
        self._request, self._has_sub_bands = request, by_channel or request.channels_out > 1
        self._fits = getattr(request, "fit_order", None) is not None
        found = {name: context.observations.get(name) for name in request.observations}
        self._read = {name: (each, context.source(each)) for name, each in found.items()}
        self._members = [found[name] for name in (request.observation, *request.combined)]
        self._sources = [self._read[name][1] for name in (request.observation, *request.combined)]
        self._turnings = turnings(context, found, request) if request.parang else {}
        if getattr(request, "cleaning", None) and not request.pointing:
            self._require_one_pointing()
        if not request.selection.centre:
            self._require_one_centre()
        self._require_one_frame()
        self.stokes = self._stokes_parameters()
        self._require_windows()
        self._require_lines()
        if self._fits:  # which alone leaves the lines out
            selection = replace(request.selection, line_channels=None)
            self._request = request = request.model_copy(update={"selection": selection})
        self.selection = request.selection
        require_no_copies(context, self._members)
        require_distinct_samples(self._members, self._sources, request.selection)
        self.warnings = list(self._cautions(context))
        self.whole = self.data_for_stokes(None, request.selection)
        if needs_weight and not self.whole.observation.accepted.weight_sum:
            raise BadInputError(
                "Nothing unflagged is selected: `skyfacet describe NAME` shows what there is."
            )
        if request.channels_out > 1 and not getattr(request, "spectral_frame", None):
            self._require_one_spectral_frame()

    def sub_bands(self) -> list[Selection]:
        selection, count = self._request.selection, self._request.channels_out
        if count == 1:
            return [selection]
        return selection.split((source.contents for source in self._sources), count)

    def data_for_stokes(self, stokes: Stokes | None, selection: Selection) -> ImageData:
        """Return the selected data of one Stokes parameter, or of all if `stokes` is None."""
        pairs = zip(self._members, self._sources, strict=True)
        chosen = (pair for pair in pairs if stokes in (None, pair[0].pointing.stokes))
        members, sources = zip(*chosen, strict=True)
        if stokes and len(self.stokes) == 1 and selection == self._request.selection:
            return self.whole
        names = [each.name for each in members]
        turned = {name: self._turnings[name] for name in names if name in self._turnings}
        if len(members) == 1 and not (selection or turned):
            return ImageData(members[0], sources[0])
        view = View.choose(members, sources, selection)
        if turned:
            partners = (each.partner for each in turned.values() if each.partner not in names)
            view = view.turned(turned, [self._read[name] for name in partners])
        return ImageData(view.observation, view, view.picks)

    def thinned(self, bands: Collection[Span], most: int) -> ImageData:
        """Return an even sample of the selected data, for early self-calibration: see
        `View.thinned`.
        """
        view = self.whole.source
        if not isinstance(view, View):
            view = View.choose(self._members, self._sources, self._request.selection)
        thin = view.thinned(bands, most)
        return ImageData(thin.observation, thin, thin.picks)

    def _cautions(self, context: AdmissionContext) -> Iterator[RunWarning]:
        request, selection = self._request, self._request.selection
        if {"Q", "U"}.intersection(self.stokes) and not request.parang:
            yield (
                RunWarning(
                    "feed_frame",
                    "Q and U are in the frame that the data have. That is the feeds', which turns "
                    "on the sky: give --parang, unless you have corrected for the parallactic "
                    "angle, as CASA's applycal does with parang=True.",
                )
            )
        is_spectral = self._has_sub_bands or selection.channels or selection.frequencies
        if request.subtract and is_spectral and not _left_lines_out(context, request.subtract):
            yield (
                RunWarning(
                    "line_in_model",
                    "If the subtracted model was fitted to channels that have a spectral line, it "
                    "takes a part of that line away too: fit it with --line-channels.",
                )
            )

    def _require_one_centre(self) -> None:
        first, *others = self._members
        for other in others:
            centres = first.pointing.direction, other.pointing.direction
            if not same_centre(*centres, self._request.image, LARGEST_OFFSET):
                raise BadInputError(
                    f"{first.name} and {other.name} have different phase centres: "
                    "image them apart, or if they are of one pointing, give them one with --centre."
                )

    def _require_one_pointing(self) -> None:
        """Raise unless all the data saw one apparent sky, which is what a clean's model holds."""
        first = self._members[0]
        for other, source in zip(self._members, self._sources, strict=True):
            own = other.pointing
            if own.spread_is_unknown:
                raise BadInputError(
                    f"{other.name} may hold several pointings, which no one model fits, and how "
                    "far apart they are was not recorded: ingest its files again under a new "
                    "name, or give --pointing if you know that they are of one."
                )
            apart = separation(first.pointing.aim, own.aim) + (own.pointing_spread or 0.0)
            if apart <= SAME_POINTING:
                continue
            dish = source.contents.dish if other.contents or other.streamed else 0.0
            beams = apart * (dish or _LARGE_DISH) * own.frequency / SPEED_OF_LIGHT
            if beams > _SAME_BEAM:
                which = (
                    f"The files of {other.name}"
                    if other is first
                    else f"{first.name} and {other.name}"
                )
                raise BadInputError(
                    f"{which} point {math.degrees(apart) * 60:.3g} arcminutes apart, so a source "
                    "has another flux in each, and no one model fits them: clean each pointing by "
                    "itself and join the runs with `skyfacet mosaic`, or give --pointing "
                    "if only their phase centres were moved."
                )

    def _require_one_frame(self) -> None:
        names = {each.pointing.frame: each.name for each in self._members}
        if len(names) > 1 and frames_differ_in(self._request.image):
            raise BadInputError(
                f"{names['FK5']} was ingested as FK5 and {names['ICRS']} as ICRS, which these "
                "pixels can tell apart: put both in one frame, and ingest them again."
            )

    def _require_one_spectral_frame(self) -> None:
        """Raise if a sub-band would join samples whose frequencies only seem to be the same."""
        whole, frames = self.whole.observation.pointing, {}
        for each in self._members:
            frames[each.pointing.spectral_frame] = each.name
        step = abs(whole.bandwidth) / self._request.channels_out
        if whole.spectral_frame or is_coarse(step, whole.frequency, [*frames]):
            return
        if "" in frames:
            raise BadInputError(
                f"The frequencies of {frames['']} are in several frames, so a line would lie in "
                "several planes: ingest the data of each frame apart, and give --spectral-frame."
            )
        listing = " and ".join(f"those of {name} in {frame}" for frame, name in frames.items())
        raise BadInputError(
            f"The frequencies differ in their frames, with {listing}, so a line would lie in "
            "several planes: give --spectral-frame."
        )

    def _stokes_parameters(self) -> list[Stokes]:
        held = {each.pointing.stokes: each.name for each in self._members}
        wanted = set(self._request.stokes or [self._members[0].pointing.stokes])
        if wanted != held.keys():
            listing = " and ".join(f"{name} holds Stokes {each}" for each, name in held.items())
            remedy = "ask for just those" if self._request.stokes else "image them apart"
            raise BadInputError(f"{listing}: {remedy}.")
        return [each for each in STOKES if each in wanted]

    def _require_lines(self) -> None:
        lines = self._request.selection.lines
        if lines and self._has_sub_bands and not self._fits:
            raise BadInputError(
                "Sub-bands would lose their lines: leave out --line-channels, or give --fit-order."
                if self._request.channels_out > 1
                else "The spectra would lose their lines: leave out --line-channels."
            )
        windows = (
            [window for source in self._sources for window in source.contents.windows]
            if lines
            else []
        )
        for line in lines:
            channels = (
                (each.number, *own) for each in windows for own in enumerate(each.frequencies)
            )
            if not any(line.holds(*each) for each in channels):
                raise BadInputError(
                    f"The line channels {line.written} are not in the data: "
                    "`skyfacet describe NAME` shows what there is."
                )

    def _require_windows(self) -> None:
        if (wanted := self._request.selection.windows) is None:
            return
        there = {window.number for source in self._sources for window in source.contents.windows}
        if absent := sorted(set(wanted) - there):
            listing = ", ".join(map(str, sorted(there)))
            raise BadInputError(f"There is no spectral window {absent[0]}: choose from {listing}.")


def frames_differ_in(image: ImageGeometry) -> bool:
    """Return whether an image's pixels are fine enough to tell FK5 from ICRS."""
    return _UNNOTICED * image.pixel < _FRAMES_APART


def _left_lines_out(context: AdmissionContext, model: str) -> bool:
    try:
        return bool(context.runs.get(model).observation.selection.lines)
    except NotFoundError:  # it is an uploaded model
        return False
