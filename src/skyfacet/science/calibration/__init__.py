"""The settings of a solve for antenna gains, and the summary of its result.

See docs/calibration.md.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from itertools import compress, groupby, pairwise
from typing import Annotated, Literal, Self

from skyfacet.data.contents import Contents
from skyfacet.data.dumps import dumps_of
from skyfacet.data.options import Option
from skyfacet.data.quantities import duration, wavelengths
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.errors import BadInputError
from skyfacet.science.weighting import NATURAL, Weighting

Span = tuple[float, float]
"""A range of time or frequency, as its first and its last value, both included."""

MAX_INTERVALS = 2**17
USUAL_BANDPASS_BINS = 256  # the most, unless there are over half as many spectral windows
MAX_DIRECTIONS = 32
MAX_OUTSIDE = 12  # sources that a search may add to those
MIN_SCREEN_ANTENNAS = 82  # so that each has a baseline for every mode of its screen's phase
BRIGHT_PREFIX, OUTSIDE_PREFIX = "source-", "outside-"  # of the directions that no user has named
MAX_VARIABLE = 4  # of the `MAX_OUTSIDE`, that may instead be faint sources in the image which vary
VARIABLE_PREFIX = f"{BRIGHT_PREFIX}variable-"
_JITTER = 1e-3  # of an interval: a dump this near its end begins the next


@dataclass(frozen=True)
class Calibration:
    """The settings of a solve for antenna gains."""

    mode: Annotated[Literal["phase", "amplitude"], Option("Phase only, or amplitude too.")] = (
        "phase"
    )
    seconds: Annotated[
        float, Option("A solution's interval, such as 5min. 0 is each dump.", duration, "TIME")
    ] = 0.0
    bands: Annotated[int, Option("Solve in this many parts of the band.")] = 1
    reference: Annotated[
        str | None,
        Option("The antenna of phase 0. Default: the first, or a chain's mean.", metavar="ANTENNA"),
    ] = None
    min_snr: Annotated[float, Option("Flag solutions of lower signal to noise.")] = 3.0
    min_baselines: Annotated[
        int | None,
        Option("Flag antennas that have fewer baselines. Default: 4, or in a chain any."),
    ] = None
    min_uv: Annotated[
        float, Option("Solve without shorter baselines, such as 2klambda.", wavelengths, "UV")
    ] = 0.0
    normalise: Annotated[bool, Option("Keep the data's flux scale, and not the model's.")] = True
    # On the whole `demo` it cut the worst flux error from 4.8% to 0.79%. It is off because it hurts
    # where there are barely enough baselines: one dump of 32 antennas ended at 14 times the noise,
    # against 2.0. Turn it on if the model lacks extended flux, as self-calibration does for itself.
    # See journal/balanced-solves.md.
    balanced: Annotated[
        bool, Option("Let no baseline count for more than the median: for extended skies.")
    ] = False
    # Keeps amplitudes from scaling the data down to a model that lacks flux. That gain was not
    # measured apart from the other safeguards. It is off because a single solve trusts the user's
    # model. Self-calibration turns it on, since its models are shallow. See journal/do-no-harm.md.
    # Amplitudes are applied only if the data support them, and no gains follow a line or a flare.
    cautious: bool = False  # see `safeguards` and `refinement`

    @property
    def min_snr_in_chain(self) -> float:
        """A refinement shrinks a noisy gain towards 1, and flags it only if `min_snr` is raised."""
        return self.min_snr if self.min_snr > Calibration.min_snr else 0.0

    def __post_init__(self) -> None:
        if not all(0 <= each < math.inf for each in (self.seconds, self.min_snr, self.min_uv)):
            raise BadInputError(
                "A solve's seconds, least signal to noise and least uv distance must be 0 or more."
            )
        if self.bands < 1:
            raise BadInputError("Solve in at least one band.")
        if self.min_baselines is not None and self.min_baselines < 2:
            raise BadInputError("An antenna's gain needs at least 2 baselines: ask for more.")


@dataclass(frozen=True)
class SkyCircle:
    """A named circle on the sky, in direction cosines from the phase centre."""

    name: str
    l: float
    m: float
    radius: float

    def __post_init__(self) -> None:
        if not (math.hypot(self.l, self.m) < 1 and 0 <= self.radius < 2):
            raise BadInputError("Give each region a place and a size on the visible sky.")
        if not 0 < len(self.name) <= 64 or self.name.startswith((BRIGHT_PREFIX, OUTSIDE_PREFIX)):
            raise BadInputError(
                f"Name each region in 1 to 64 characters, not beginning with {BRIGHT_PREFIX} or "
                f"{OUTSIDE_PREFIX}."
            )


@dataclass(frozen=True)
class Refinement:
    """The settings of a solve that improves a whole chain of gains by one step: see `chain`."""

    bandpass: bool = True
    # These three are off unless a user or a cycle asks for them. cli/gains.py says what each gains,
    # and when to turn it on. See journal/gain-chain.md.
    directions: int = 0  # this many of the model's brightest sources get gains of their own
    regions: tuple[SkyCircle, ...] = ()  # and so do the sources in each of these
    search: bool = False  # for bright sources outside the image
    model_moves: bool = False  # a shift of the sky is left to the model, as when the pass images
    step: float = 1.0  # the share of its change that is made
    holds_sky: bool = False  # where the uncalibrated data put it, so the gains keep no small shift
    sky_has_moved: bool = False  # from there to its true place, so it is not pulled back
    first_model: bool = False  # it is solved against that of the first round, which is shallow
    is_late: bool = False  # too few rounds are left for a model to follow, so the sky is not moved
    screens: bool = False  # it looks for them. Those that the gains have are refined in any case
    least_screens: float = 0.0  # rms degrees, of the phases of new ones that are worth keeping
    screens_follow_model: bool = False  # they act on the model's own list, if it has one
    may_refract: bool = False  # screens may yet explain what is left beside a source at the edge

    @property
    def needs_pixels(self) -> bool:
        """Whether it reads the model's pixels, for which a list of sources will not do."""
        return bool(self.directions or self.regions or self.search or self.screens)

    def __post_init__(self) -> None:
        if not 0 < self.step <= 1:
            raise BadInputError("Give a refinement a step above 0 and no more than 1.")
        if not 0 <= self.directions <= MAX_DIRECTIONS - len(self.regions):
            raise BadInputError(f"Ask for at most {MAX_DIRECTIONS} directions and regions in all.")


class Flag(IntEnum):
    """The flag of a gain solution: good, or the reason why it is not used."""

    GOOD = 0
    NO_DATA = 1
    FEW_BASELINES = 2
    NOT_CONVERGED = 3
    LOW_SNR = 4
    WEAK = 5


@dataclass(frozen=True)
class SolutionIntervals:
    """The solution intervals of a table of gains, in time and frequency, and its antennas.

    Intervals are numbered by band, and within that by time.
    """

    times: tuple[Span, ...]  # seconds since MJD 0, ascending
    bands: tuple[Span, ...]  # of the channels' centres, Hz, ascending
    antennas: tuple[str, ...]

    def __len__(self) -> int:
        return len(self.times) * len(self.bands)

    @property
    def solutions(self) -> int:
        return len(self) * len(self.antennas)

    def cover_selection(self, contents: Contents, selection: Selection) -> bool:
        """Return whether every selected time and channel lies in a solution interval."""
        times = _selected_times(contents, selection)
        channels = (middle for middle, _ in selection.channels_of(contents))
        return _all_within_spans(times, self.times) and _all_within_spans(channels, self.bands)

    def all_hold_data(self, contents: Iterable[Contents], selection: Selection) -> bool:
        """Return whether every interval of time has some of the selected data."""
        places = set[int]()
        for each in contents:
            first, last = selection.times_of(each)
            ends = max(first, each.times[0]), min(last, each.times[1])
            times = _selected_times(each, selection) if each.dumps else ends * (ends[0] <= ends[1])
            own = [bisect_right(self.times, (time, math.inf)) for time in times]
            places.update(own if each.dumps or not own else range(own[0], own[-1] + 1))
        return len(places - {0}) == len(self.times)

    def times_with(self, contents: Contents, selection: Selection) -> tuple[Span, ...]:
        """Return the spans of the runs of successive intervals that hold some selected data."""
        times = _selected_times(contents, selection) if contents.dumps else contents.times
        places = sorted({bisect_right(self.times, (time, math.inf)) - 1 for time in times} - {-1})
        runs = list[Span]()
        for before, place in pairwise([-2, *places]):
            start, end = self.times[place]
            follows = runs and (place == before + 1 or not contents.dumps)
            runs.append((runs.pop()[0] if follows else start, end))
        return tuple(runs)

    def ranges_for_shards(self, shards: int) -> list[range]:
        """Divide the solution intervals into one consecutive range for each shard.

        The first runs are the longest.
        """
        each = math.ceil(len(self) / shards)
        return [range(len(self))[shard * each : (shard + 1) * each] for shard in range(shards)]


@dataclass(frozen=True)
class WindowLimits:
    """The channels that a solve left out, by window, since another window may overlap them.

    A window is known by its whole span, since its number varies by file. A copy that was averaged
    or cut has nearly that span.
    """

    unsolved: Sequence[Span] = ()  # the windows that were left out whole
    trimmed: Sequence[tuple[Span, Span]] = ()  # the others that lost channels, and what they kept
    known: Sequence[Span] = ()  # every window of the data, if that was noted

    def among(self, others: Iterable[Span]) -> Self:
        """Return these limits with a list of windows, which 111f88ec did not note.

        `others` are roughly the spans of the windows that were solved on whole. One that is missing
        may be taken for a neighbour that was not, and then loses gains, but gets no wrong ones.
        """
        limited = (*self.unsolved, *(whole for whole, _ in self.trimmed))
        return self if self.known or not limited else replace(self, known=(*limited, *others))

    def allow(self, window: Sequence[float]) -> list[bool]:
        """Return whether each channel of a whole window, given in Hz, may be given gains."""
        whole = self._original_of(window)
        kept = [part for each, part in self.trimmed if each == whole]
        if not kept:
            return [whole not in self.unsolved] * len(window)
        return [any(low <= channel <= high for low, high in kept) for channel in window]

    def _original_of(self, window: Sequence[float]) -> Span:
        """Return the span of the known window that this one was made from, or else its own."""
        own = low, high = min(window), max(window)

        def distance(span: Span) -> float:
            return max(abs(span[0] - low), abs(span[1] - high))

        nearest = min(self.known, key=distance, default=own)
        step = (high - low) / max(len(window) - 1, 1)
        return nearest if distance(nearest) <= max(step, (nearest[1] - nearest[0]) / 4) else own


@dataclass(frozen=True)
class Coverage:
    """The frequencies at which a solve had data, in some of its solution intervals."""

    times: tuple[Span, ...]  # each is a run of successive intervals
    windows: tuple[Span, ...]  # Hz, ascending


@dataclass(frozen=True)
class GainSolveSetup:
    """The settings of a gain solve, with the solution intervals that they give on some data."""

    calibration: Calibration
    intervals: SolutionIntervals
    centred: bool = False  # the model need not lie where the sky does: see `centring`
    bins: tuple[tuple[Span, ...], ...] = ()  # of a bandpass, in Hz, for each spectral window
    windows: tuple[Span, ...] = ()  # the selected part of each spectral window, in Hz
    imaging: Weighting = NATURAL
    """The weights of the image that gave the model. Its uv limits and its taper hold for the solve
    too, since the model knows nothing of the baselines that they leave out."""
    unsolved_windows: tuple[Span, ...] = ()
    """The whole span of each window that was left out, since it may overlap one that was not."""
    unchecked: Selection | None = None
    """The selection of an earlier version's solve, if nothing says which windows it left out."""
    trimmed_windows: tuple[tuple[Span, Span], ...] = ()
    """The whole span of each window that was solved on only in part, with the span of that part."""
    coverage: tuple[Coverage, ...] = ()
    """What was solved on, if its windows differ both in their times and in their channels."""
    weight_scale: float = 1.0  # by which the solve multiplies every weight: see `weight_scale_for`
    whole_windows: tuple[Span, ...] = ()
    """The whole span of every window, if any was left out or trimmed."""
    channels: tuple[tuple[float, ...], ...] = field(default=(), compare=False, repr=False)
    """Hz, of every window of the data, which its gains may outlive. Format 4 did not keep them."""
    unsolved_dumps: tuple[float, ...] = field(default=(), compare=False, repr=False)
    """Likewise, the first and the last of each run of dumps that lie in no interval."""
    tied_band: Span | None = None
    """The Hz at which alone it takes its model's flux scale. The data then keep their spectrum."""

    @classmethod
    def of(
        cls,
        calibration: Calibration,
        contents: Sequence[Contents],
        selection: Selection = EVERYTHING,
    ) -> Self:
        antennas = common_antennas(contents)
        if calibration.reference not in (None, *antennas):
            raise BadInputError(
                f"There is no antenna {calibration.reference}: "
                f"name one from {antennas[0]} to {antennas[-1]} as the reference."
            )
        parts = selection.split(contents, calibration.bands)
        if not all(part.has_continuum(contents) for part in parts):
            raise BadInputError(
                "A band of the solve has only line channels, which would leave them without gains: "
                "solve in fewer bands."
            )
        bands = tuple(part.frequencies for part in parts if part.frequencies)
        intervals = SolutionIntervals(
            _time_intervals(calibration.seconds, contents, selection), bands, antennas
        )
        if len(intervals) > MAX_INTERVALS:
            raise _too_many_intervals_error()
        bins, windows = _bandpass_bins(contents, selection), _selected_spans(contents, selection)
        solving = cls(calibration, intervals, bins=bins, windows=windows)
        channels = tuple(dict.fromkeys(own.frequencies for e in contents for own in e.windows))
        dumps = _unsolved_dumps(contents, intervals.times)
        solving = replace(solving, channels=channels, unsolved_dumps=dumps)
        return solving.limited(contents, selection).with_coverage((e, selection) for e in contents)

    def with_coverage(self, data: Iterable[tuple[Contents, Selection]]) -> Self:
        """Return this solve with a note of which channels it has at which times.

        Each part of the `data` has all its selected channels at all its selected times.
        """
        alike = dict[tuple[Span, ...], list[Span]]()
        for contents, selection in data:
            spans = alike.setdefault(self.intervals.times_with(contents, selection), [])
            spans += _selected_spans([contents], selection)
        turns = dict[tuple[Span, ...], list[Span]]()
        for times, spans in alike.items():
            turns.setdefault(_joined(spans), []).extend(times)
        parts = [Coverage(_joined(times), windows) for windows, times in turns.items() if times]
        return replace(self, coverage=tuple(parts) if len(parts) > 1 else ())

    def limited(self, contents: Sequence[Contents], selection: Selection) -> Self:
        """Return this solve with a note of what its selection leaves out of each window."""
        parts = _selected_parts(contents, selection)
        windows = {whole for whole, _ in _selected_parts(contents, EVERYTHING)}
        unsolved = sorted(windows - {whole for whole, _ in parts})
        trimmed = sorted(each for each in parts if (each[0], each[0]) not in parts)
        whole = tuple(sorted(windows)) if unsolved or trimmed else ()
        return replace(
            self,
            unsolved_windows=tuple(unsolved),
            trimmed_windows=tuple(trimmed),
            whole_windows=whole,
        )

    @property
    def limits(self) -> WindowLimits:
        limits = WindowLimits(self.unsolved_windows, self.trimmed_windows, self.whole_windows)
        kept = [low for _, (low, _) in self.trimmed_windows]
        return limits.among(s for s in self.windows if not any(s[0] <= k <= s[1] for k in kept))

    def for_data(self, contents: Contents) -> Self:
        """Return this solve with a note of the windows of some data that it may have left out.

        If those are not recorded, a window counts as solved only if the solve's selection takes it,
        and its first and last selected channels are those at which bins of the bandpass end.
        """
        if self.unchecked is None:
            return self
        solved, ends = [], set(self.bin_ends)
        for each in contents.windows:
            own = [
                *compress(each.frequencies, self.unchecked.wanted(each.number, 0, each.frequencies))
            ]
            if own and {min(own), max(own)} <= ends:
                solved.append(each.number)
        return self.limited([contents], replace(self.unchecked, windows=tuple(solved)))

    def going_on_from(self, earlier: Self) -> Self:
        """Return this solve with the bins of a chain that it refines, if only its version differs.

        Earlier releases took 128 windows or more as one.
        """
        if len(earlier.bins) != 1 or len(self.bins) < USUAL_BANDPASS_BINS // 2:
            return self
        whole = self.bin_ends[0], self.bin_ends[-1]  # which is all that the oldest tables say
        is_alike = earlier.solved_spans in (self.solved_spans, (whole,))
        return replace(self, bins=earlier.bins) if is_alike else self

    @property
    def bin_count(self) -> int:
        return sum(map(len, self.bins))

    @property
    def bin_ends(self) -> tuple[float, ...]:
        """Channels that were solved on, among which are the first and last of each window."""
        return tuple(sorted({end for own in self.bins for span in own for end in span}))

    @property
    def solved_spans(self) -> tuple[Span, ...]:
        """The frequencies that are solved on, ascending. A band may span windows that are not."""
        by_bins = tuple((own[0][0], own[-1][1]) for own in self.bins)  # in older tables
        return self.windows or by_bins or self.intervals.bands

    def covers(self, contents: Contents, selection: Selection) -> bool:
        """Return whether every selected time and channel has been solved on."""
        limits = self.for_data(contents).limits
        for each in contents.windows:
            wanted = selection.wanted(each.number, 0, each.frequencies)
            if not all(compress(limits.allow(each.frequencies), wanted)):
                return False
        channels = (middle for middle, _ in selection.channels_of(contents))
        in_windows = _all_within_spans(channels, self.solved_spans)
        in_intervals = self.intervals.cover_selection(contents, selection)
        return in_windows and in_intervals and self._saw_together(contents, selection)

    def _saw_together(self, contents: Contents, selection: Selection) -> bool:
        """Return whether every selected channel was solved on at each selected time."""
        if not (self.coverage and (times := _selected_times(contents, selection))):
            return True
        near = [
            e for e in self.coverage if e.times[0][0] <= times[-1] and times[0] <= e.times[-1][1]
        ]
        seen = {tuple(_all_within_spans([time], each.times) for each in near) for time in times}
        channels = [middle for middle, _ in selection.channels_of(contents)]
        spans = ((span for each in compress(near, own) for span in each.windows) for own in seen)
        return all(_all_within_spans(channels, _joined(each)) for each in spans)

    def with_joined_intervals(self, count: int) -> Self:
        """Return this solve with about `count` solution intervals in time joined into each."""
        times = self.intervals.times
        parts = math.ceil(len(times) / count)
        edges = pairwise(len(times) * part // parts for part in range(parts + 1))
        joined = tuple((times[start][0], times[stop - 1][1]) for start, stop in edges)
        return replace(self, intervals=replace(self.intervals, times=joined))

    @property
    def reference(self) -> int:
        name = self.calibration.reference
        return 0 if name is None else self.intervals.antennas.index(name)


@dataclass(frozen=True)
class GainSummary:
    """Statistics of how well a whole table of gains fits the data.

    Only good solutions count, and the model's scale does not matter.

    A misfit is the power in data minus model, over the power in the fitted model. Both are averaged
    over each baseline's interval first, and the model is scaled to the data in each interval.
    A significance is the misfit that each unknown removes, over what it would remove from noise
    alone: the F statistic. It is about 1 if the data have no errors of that kind.
    """

    solutions: int  # for antennas and intervals that have data
    flagged: int  # of those
    misfit_before: float  # with gains of 1
    misfit_after: float
    phase_rms: float  # degrees, about each interval's mean
    amplitude_rms: float  # of the logarithm, about the table's mean
    mean_amplitude: float  # geometric, before normalising: the root of data over model
    snr: float = 0.0  # the mean of all solutions, flagged ones too
    shift: tuple[float, float] = (0.0, 0.0)  # of the sky from the model, if it was centred
    phase_significance: float = 0.0  # against gains of 1
    amplitude_significance: float = 0.0  # against phases alone
    amplitude_share: float = 0.0  # of the misfit that phases leave, beyond what chance would remove


def common_antennas(contents: Sequence[Contents]) -> tuple[str, ...]:
    if any(each.antennas != contents[0].antennas for each in contents):
        raise BadInputError("These observations list different antennas: calibrate each by itself.")
    return contents[0].antennas


def _bandpass_bins(
    contents: Sequence[Contents], selection: Selection
) -> tuple[tuple[Span, ...], ...]:
    """Group the selected channels into the bins of a bandpass, window by window.

    A bandpass may jump between windows, so no bin crosses a window's edge. Windows that overlap are
    cut wherever one of them begins or ends.
    """
    channels = sorted({middle for each in contents for middle, _ in selection.channels_of(each)})
    windows = [window.frequencies for each in contents for window in each.windows]
    cuts = {bisect_left(channels, min(each)) for each in windows}
    cuts |= {bisect_right(channels, max(each)) for each in windows}
    most = max(USUAL_BANDPASS_BINS, 2 * (len(cuts) - 1))  # so that each may have a slope
    bins, spare = [], most - len(cuts) + 2
    for first, stop in pairwise(sorted(cuts)):
        count = stop - first
        if len(channels) > most:
            count = math.ceil(count * spare / len(channels))
        edges = pairwise(first + (stop - first) * index // count for index in range(count + 1))
        bins.append(tuple((channels[low], channels[high - 1]) for low, high in edges))
    return tuple(bins)


def _selected_spans(contents: Sequence[Contents], selection: Selection) -> tuple[Span, ...]:
    """Return the span of each window's selected channels, joining those that overlap."""
    return _joined(part for _, part in _selected_parts(contents, selection))


def _selected_times(contents: Contents, selection: Selection) -> list[float]:
    """Return the selected dumps, or of data with too many to list, only the first and the last."""
    first, last = selection.times_of(contents)
    return [time for time in contents.dumps or contents.times if first <= time <= last]


def _joined(parts: Iterable[Span]) -> tuple[Span, ...]:
    spans = list[Span]()
    for low, high in sorted(parts):
        if spans and low <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(high, spans[-1][1])
        else:
            spans.append((low, high))
    return tuple(spans)


def _selected_parts(contents: Sequence[Contents], selection: Selection) -> set[tuple[Span, Span]]:
    """Return the whole span of each window that has selected channels, with the span of those."""
    parts = set()
    for window in {window for each in contents for window in each.windows}:
        channels = window.frequencies
        if own := [*compress(channels, selection.wanted(window.number, 0, channels))]:
            parts.add(((min(channels), max(channels)), (min(own), max(own))))
    return parts


def _all_within_spans(values: Iterable[float], spans: Sequence[Span]) -> bool:
    after = ((value, bisect_right(spans, (value, math.inf))) for value in values)
    return all(place and value <= spans[place - 1][1] for value, place in after)


def _time_intervals(
    seconds: float, contents: Sequence[Contents], selection: Selection
) -> tuple[Span, ...]:
    """Return the solution intervals in time, each at most `seconds` long.

    An interval begins at a dump, so gaps between scans and nights cost nothing.
    """
    if not all(each.dumps or each.middles for each in contents):
        return _even_times(seconds, contents)
    starts, ends = zip(*map(selection.times_of, contents), strict=True)
    selected = {*zip(starts, ends, strict=True)}
    spans, begun = list[Span](), -math.inf
    for first, middle, last in dumps_of(contents, min(starts), max(ends)):
        if not any(start <= last and first <= end for start, end in selected):
            continue
        doubt = max(_JITTER * seconds, min(middle - first, last - middle) / 2)
        if middle - begun + doubt < seconds:
            spans[-1] = spans[-1][0], last
        else:
            spans.append((first, last))
            begun = middle
    return tuple(spans)


def _unsolved_dumps(contents: Sequence[Contents], intervals: Sequence[Span]) -> tuple[float, ...]:
    starts, dumps = [first for first, _ in intervals], {t for each in contents for t in each.dumps}
    unsolved = (time for time in sorted(dumps) if not _all_within_spans([time], intervals))
    runs = (list(run) for _, run in groupby(unsolved, lambda time: bisect_left(starts, time)))
    return tuple(end for run in runs for end in (run[0], run[-1]))


def _even_times(seconds: float, contents: Sequence[Contents]) -> tuple[Span, ...]:
    first, last = min(each.times[0] for each in contents), max(each.times[1] for each in contents)
    if last - first >= seconds * MAX_INTERVALS:
        raise _too_many_intervals_error()
    edges = (first + seconds * index for index in range(int((last - first) / seconds) + 2))
    return tuple(pairwise(edges))


def _too_many_intervals_error() -> BadInputError:
    return BadInputError(
        f"A solve can have at most {MAX_INTERVALS:,} intervals: make them longer or broader."
    )
