"""How the files of one observation are put together: sub-bands, stretches of time, or both."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace

from skyfacet.data.contents import (
    MAX_DUMPS,
    Contents,
    Window,
    band_centre_and_width,
    dishes_differ,
    shared_feed_angle,
)
from skyfacet.data.coverage import ADVICE, Coverage, joined, shared_frequency
from skyfacet.data.dumps import middles_of
from skyfacet.data.noise import widest
from skyfacet.data.selection import Selection
from skyfacet.data.sky import (
    SAME_POINTING,
    Pointing,
    joined_h5parms,
    separation,
    shared_spectral_frame,
)
from skyfacet.errors import BadInputError

_SAME_DIRECTION = 1e-12  # radians: a millionth of the smallest pixel that is likely


@dataclass(frozen=True)
class SourceFile:
    """A file that was ingested. Its chunks are consecutive, and keep the file's own row numbers."""

    name: str  # for messages only
    identity: str  # a digest of its rows and channels, which new flags or columns do not change
    chunks: int
    column: str | None = None  # that was read; not known of what earlier versions ingested
    from_sigma: bool = False  # whether its weights came from SIGMA
    left_out: tuple[int, ...] = ()  # its own numbers of the windows that were not read
    gains: str | None = None  # the H5parm that was applied, with its whole path; since format 5
    gains_digest: str | None = None  # of that file
    scaled_weights: bool = False  # whether the weights followed its amplitudes; since format 6
    path: str | None = None  # on the machine that sent it; since format 6
    dead_antennas: tuple[int, ...] = ()  # whose small gains were taken as flagged; since format 7


@dataclass(frozen=True)
class FileSetDescription:
    """The pointing and contents of a set of files that belong to one observation."""

    pointing: Pointing
    contents: Contents
    files: tuple[SourceFile, ...]  # in the order of their chunks
    coverage: tuple[Coverage, ...] = ()  # without it, only an exact copy of a file is noticed

    @property
    def chunks(self) -> int:
        return sum(file.chunks for file in self.files)

    def merged(
        self, other: "FileSetDescription", is_accepted: bool = False
    ) -> tuple["FileSetDescription", dict[int, int]]:
        """Add more files to these, or raise `BadInputError` if they are of another observation.

        Files that have been accepted, perhaps by an earlier version's rules, are not judged again.

        Returns:
            The description of all, and the new number of each of the other's spectral windows.
            A window that is already known takes that one's number. A new window keeps its own
            number if that is free.
        """
        if not is_accepted:
            self._require_compatible(other)
        ours, theirs = self.contents, other.contents
        numbers = _window_numbers(ours.windows, theirs.windows)
        renumbered = other.renumbered(numbers)
        windows = {each.number: each for each in renumbered.contents.windows}
        windows |= {each.number: each for each in ours.windows}
        dumps = sorted({*ours.dumps, *theirs.dumps}) if ours.dumps and theirs.dumps else []
        middles = middles_of([ours, theirs]) if ours.middles or theirs.middles else []
        contents = replace(
            ours,
            windows=tuple(windows[number] for number in sorted(windows)),
            times=(min(ours.times[0], theirs.times[0]), max(ours.times[1], theirs.times[1])),
            dumps=tuple(dumps) if len(dumps) <= MAX_DUMPS else (),
            middles=tuple(middles) if len(middles) <= MAX_DUMPS else (),
            noise=widest([ours.noise, theirs.noise]),
            site=ours.site or theirs.site,
            feed_angle=shared_feed_angle([ours.feed_angle, theirs.feed_angle]),
            dish=min(filter(None, (ours.dish, theirs.dish)), default=0.0),
            interval=min(filter(None, (ours.interval, theirs.interval)), default=0.0),
        )
        middle, width = band_centre_and_width(
            (each.pointing.frequency, each.pointing.bandwidth) for each in (self, other)
        )
        first, second = self.pointing, other.pointing
        apart = separation(first.aim, second.aim)
        spread = max(first.pointing_spread or 0.0, apart + (second.pointing_spread or 0.0))
        unlike = dishes_differ([ours.dish, theirs.dish])
        pointing = replace(
            first,
            frequency=middle,
            bandwidth=width,
            start=contents.times[0],
            mixed_pointings=first.mixed_pointings
            or second.mixed_pointings
            or apart > SAME_POINTING,
            pointing_spread=None if first.spread_is_unknown or second.spread_is_unknown else spread,
            mixed_dishes=first.mixed_dishes or second.mixed_dishes or unlike,
            spectral_frame=shared_spectral_frame([first.spectral_frame, second.spectral_frame]),
            h5parms=joined_h5parms([first, second]),
        )
        coverage = joined(self.coverage + renumbered.coverage)
        return FileSetDescription(pointing, contents, self.files + other.files, coverage), numbers

    def is_stored_as(self, pointing: Pointing, contents: Contents) -> bool:
        """Return whether a sealed observation, of any Stokes parameter, is described just so."""
        is_aimed_so = replace(pointing, stokes=self.pointing.stokes) == self.pointing
        return is_aimed_so and contents.is_wholly(self.contents)

    def renumbered(self, numbers: dict[int, int]) -> "FileSetDescription":
        """Give the spectral windows new numbers."""
        windows = (replace(each, number=numbers[each.number]) for each in self.contents.windows)
        coverage = tuple(
            replace(each, windows=tuple(numbers[own] for own in each.windows if own in numbers))
            for each in self.coverage
        )
        contents = replace(self.contents, windows=tuple(windows))
        return replace(self, contents=contents, coverage=coverage)

    def _require_compatible(self, other: "FileSetDescription") -> None:
        ours, theirs = self.pointing, other.pointing
        names = f"{other.files[0].name} and {self.files[0].name}"
        advice = "ingest them under different names"
        east = math.remainder(ours.right_ascension - theirs.right_ascension, math.tau)
        if math.hypot(east, ours.declination - theirs.declination) > _SAME_DIRECTION:
            raise BadInputError(f"{names} have different phase centres: {advice}.")
        if ours.frame != theirs.frame:
            raise BadInputError(
                f"{names} are in {theirs.frame} and {ours.frame}: {advice}, "
                "and give `skyfacet invert` both."
            )
        if ours.clock_offset != theirs.clock_offset:
            raise BadInputError(
                f"The times of {names} differ from UTC by different amounts: {advice}, "
                "and give `skyfacet invert` both."
            )
        if ours.stokes != theirs.stokes:
            raise BadInputError(f"{names} give different Stokes parameters: {advice}.")
        if self.contents.antennas != other.contents.antennas:
            raise BadInputError(
                f"{names} list different antennas: {advice}, and give `skyfacet invert` both."
            )
        known = {file.identity: file for file in self.files}
        for file in other.files:
            if twin := known.get(file.identity):
                raise BadInputError(
                    f"{file.name} has the same rows and channels as {twin.name}, so they would "
                    "be counted twice: give each file only once, or if they were measured "
                    "separately, ingest them under different names."
                )
        if shared := shared_frequency(self.coverage, self.contents, other.coverage, other.contents):
            which = other.files[0].name + " or a file sent with it" * (len(other.files) > 1)
            raise BadInputError(
                f"{which} overlaps another file in time, baseline and band, at "
                f"{shared / 1e6:.6g} MHz, so samples may be counted twice: {ADVICE}."
            )


def groups_for(selection: Selection, files: Sequence[FileSetDescription]) -> list[list[int]]:
    """Divide files among observations, so that a selection's numbers are each file's own.

    Returns:
        The places of each observation's files. There is only one, if that selects the same samples.
        Files that are declared independent may overlap, and so stay apart.
    """
    if selection.independent:
        return [[place] for place in range(len(files))]
    groups = defaultdict[object, list[int]](list)
    numbers_windows = selection.windows or any(line.names_windows for line in selection.lines)
    for place, each in enumerate(file.contents for file in files):
        dumps = each.middles or each.dumps
        groups[numbers_windows and each.windows, selection.dumps and dumps].append(place)
    if len(groups) > 1 and _selects_the_same_if_joined(selection, files):
        return [[*range(len(files))]]
    return list(groups.values())


def _selects_the_same_if_joined(selection: Selection, files: Sequence[FileSetDescription]) -> bool:
    whole, sets = files[0], [selection.windows or (), *(line.windows for line in selection.lines)]
    for file in files[1:]:
        whole, numbers = whole.merged(file, is_accepted=True)
        if any(
            (old in chosen) != (new in chosen) for chosen in sets for old, new in numbers.items()
        ):
            return False
    if not selection.dumps:
        return True
    span = slice(*selection.dumps)
    joint, *own = (each.contents.middles or each.contents.dumps for each in (whole, *files))
    return all({*joint[span]} & {*each} == {*each[span]} for each in own)


def _window_numbers(known: tuple[Window, ...], new: tuple[Window, ...]) -> dict[int, int]:
    by_channels = {(each.frequencies, each.widths): each.number for each in reversed(known)}
    by_number = {each.number: each for each in known}
    unused = 1 + max(each.number for each in known + new)
    numbers = {each.number: each.number for each in new if by_number.get(each.number) == each}
    taken = set(numbers)
    for window in new:
        if window.number in numbers:
            continue
        number = by_channels.get((window.frequencies, window.widths))
        if number is None or number in taken:  # a file may have two windows that are alike
            number = window.number
            if number in by_number:
                number, unused = unused, unused + 1
        numbers[window.number] = number
        taken.add(number)
    return numbers
