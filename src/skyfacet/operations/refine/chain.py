"""What one refinement of a chain is to do, and the gains that it starts from."""

from dataclasses import replace
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.operations.base import Job
from skyfacet.operations.refine.dealing import Deal
from skyfacet.science.calibration import (
    MAX_OUTSIDE,
    Flag,
    GainSolveSetup,
    Refinement,
    SkyCircle,
)
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import (
    Chain,
    Direction,
    SurveyedSky,
)
from skyfacet.science.calibration.gains.gain_table import SOLUTION, ChainTable
from skyfacet.science.calibration.solving.antenna_sums import (
    time_blocks,
)
from skyfacet.science.calibration.sources import outside
from skyfacet.science.transients.flare_hosts import FlareHosts
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.gains import open_gains
from skyfacet.store import Store

Tying = Literal["early", "last"]

MANY_ANTENNAS = 20
"""With so many, even such a source gets gains of its own, which keep its light curve from the rest.
Those of fewer would take over a tenth of the sky that the model lacks."""


class ChainRefinement:
    """One refinement of a chain of gains, as a worker or the coordinator sees it.

    Args:
        settings: What to solve for.
        solving: The intervals and bins of the new table.
        old: The table to improve, if there is one.
        model: The image whose visibilities are subtracted.
        amplitudes: Whether amplitudes may change.
        imaging: Whether the pass also images its residuals.
        scale: As for `Solver`. The new directions have fluxes on the scale that this pass finds.
        only_measures: As for `Solver`.
        surveyed: Any lines and flares in the model. The frequencies of lines have no say, since
            any delay would fit one that ruled the sums.
        beside: As `Solver.outside`.
        ties: As for `Solver`.
    """

    def __init__(
        self,
        job: Job,
        store: Store,
        settings: Refinement,
        solving: GainSolveSetup,
        old: StoredGains | None,
        model: StoredImage,
        amplitudes: bool,
        imaging: bool,
        scale: float | None = None,
        only_measures: bool = False,
        surveyed: SurveyedSky | None = None,
        beside: tuple[Direction, ...] = (),
        ties: Tying | None = None,
    ) -> None:
        if any(
            len(each.intervals.bands) > 1 for each in (solving, old.solving if old else solving)
        ):
            raise BadInputError("A chain of gains has a bandpass, and no bands: solve in one band.")
        self.job, self.settings, self.solving, self.model = job, settings, solving, model
        self.amplitudes, self.chain = amplitudes, (old and old.chain) or Chain()
        self.imaging, self.scale, self.finds_scale = imaging, scale or 1.0, bool(scale)
        self.only_measures, self.lines = only_measures, surveyed.lines if surveyed else []
        self.flares = surveyed.loud_flares if surveyed else []
        self.faint_flares = surveyed.faint_flares if surveyed else []
        self.had_amplitudes = bool(old and old.amplitudes_applied)
        self.was_absolute = bool(old and _is_absolute(old))
        self.old_amplitude = old.summary.mean_amplitude if old and self.was_absolute else 1.0
        self.given, self.ties = as_chain(store, old, solving), ties
        if beside:
            self.given.directions = tuple(each.scaled(self.scale) for each in beside)
        self.table = self.given.constant_within(solving.intervals.times)
        """The gains that the step starts from, by which its sums must therefore be corrected."""
        times = np.array(solving.intervals.times)
        self.hosts = FlareHosts(self.table, model.geometry, times, surveyed)
        self.bins = BandpassBins(solving.bins)
        self.solved_bins = self.bins if settings.bandpass else BandpassBins(())
        self.deal = Deal.of(job, settings, solving, old)
        self.pools_track = settings.holds_sky and len(time_blocks(solving.intervals)) > 1
        self.sky_offset = self.chain.sky_offset if self.pools_track else None
        if self.sky_offset and settings.is_late:
            self.sky_offset = 0.0, 0.0
        names = {each.name for each in self.table.directions}
        self.new_regions = [each for each in settings.regions if each.name not in names]
        chosen = sum(each.is_automatic for each in self.table.directions)
        self.lacking = max(settings.directions - chosen, 0)
        is_large = self.follows_any_point(len(solving.intervals.antennas))
        self.seeks_variables = is_large and settings.directions > 0
        room = sum(each.is_from_search for each in self.table.directions) < MAX_OUTSIDE
        self.searches = (settings.search and room) or any(map(self.is_outside, self.new_regions))
        self.keeps_screens = settings.screens or self.chain.has_screens
        """Whether the new table lists the sky for screens, which are solved if the old one did."""

    def is_outside(self, region: SkyCircle) -> bool:
        return outside.is_outside(self.job.layout.image, region.l, region.m)

    def follows_any_point(self, antennas: float) -> bool:
        """Return whether so many antennas let each bright point have a light curve of its own."""
        return self.solving.calibration.cautious and antennas >= MANY_ANTENNAS


def _is_absolute(stored: StoredGains) -> bool:
    """Return whether some gains put the data on their model's flux scale."""
    return stored.amplitudes_applied and not stored.solving.calibration.normalise


def as_chain(store: Store, stored: StoredGains | None, solving: GainSolveSetup) -> ChainTable:
    """Open any table of one band as a chain. No table at all is a chain of ones."""
    if stored is None:
        ones = np.zeros(len(solving.intervals.antennas), SOLUTION)
        ones["gain"] = 1
        return ChainTable(solving.intervals, lambda _: ones, BandpassBins(()))
    table = open_gains(store, stored)

    def row(interval: int) -> NDArray[np.void]:
        """Give flagged gains the usual amplitude, so that their data compare with the rest."""
        solutions = table.row(interval)
        if _is_absolute(stored):
            solutions = solutions.copy()
            solutions["gain"][solutions["flag"] != Flag.GOOD] *= stored.summary.mean_amplitude
        return solutions

    if not isinstance(table, ChainTable):
        intervals = replace(table.intervals, bands=solving.intervals.bands)
        return ChainTable(intervals, row, BandpassBins(()))
    if (stored.solving.bins, table.band) != (solving.bins, solving.intervals.bands[0]):
        raise BadInputError("A chain of gains can be refined only with the channels that it has.")
    parts = table.bins, table.bandpass, table.directions, table.levels, table.screens
    chain = ChainTable(table.intervals, row, *parts)
    chain.readers = table.readers
    return chain
