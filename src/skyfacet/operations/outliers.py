"""A pass that samples the outliers, and tells those that are sky from interference."""

import math
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.contents import Contents
from skyfacet.data.neighbourhoods import neighbourhoods
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result, Visibilities
from skyfacet.operations.contributions import Gridding
from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.residual import Residual
from skyfacet.operations.shapes import Accumulator, Facet
from skyfacet.operations.sky_survey import FacetSample, for_last_facet
from skyfacet.operations.surveyed import surveyed_sky, with_whole_model
from skyfacet.operations.unit import Unit
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.gains.directions import Spared
from skyfacet.science.calibration.residuals.outliers import spared_limits
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.safeguards import coherence
from skyfacet.science.calibration.samples import SAMPLE, SAMPLES, Indices, Samples, draw_sample
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.transients.sky_among_outliers import Circumstances, find_sky, noise_of
from skyfacet.state.records import decode
from skyfacet.store import Store, read_shared

_DENSER = 16  # times as densely as a survey samples the data, since few of them are outliers
_LEAST_LOST = 0.05  # of its residual, for a sample to count as an outlier


@dataclass(frozen=True, kw_only=True)
class MeasureOutliers(Residual):
    """Find the channels and times in which a `Residual` would reject sky. It makes no image.

    Its statistics are in Jy/beam. `outliers_sky`, if there is any, is the brightness that rejecting
    it would take from the image. `outliers_noise` is the noise that the other outliers add to it.
    `outliers_in_doubt` is 1 if the data cannot tell some of that sky from a transmitter.
    `outliers_may_flare` is 1 if such a burst is not spared, as a transmitter is likelier.
    """

    KIND = "outliers"
    MAKES = ()
    CACHED_AS = None

    model_has_them: bool = False  # it was fitted to the outliers, and so would vouch for them
    judged: Input | None = None  # an earlier pass with a better model, whose flares stay spared

    @classmethod
    def beside(cls, model: Input | None, gains: Input | None, outliers: float) -> Self:
        """Return the test of a given model's outliers. It may have been fitted to them."""
        return cls(model=model, gains=gains, outliers=outliers, model_has_them=True)

    @property
    def sub_band_count(self) -> int:
        return 0

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def effort(self, data: Dataset) -> float:
        return data.seconds

    def grid(self, unit: Unit) -> Gridding:
        image, drawn, tally = unit.job.layout.image, [np.empty(0, SAMPLE)], Tally()
        usual = unit.cached(self.subtraction).before(unit.samplings)
        subtraction = replace(usual, least_lost=_LEAST_LOST)
        for stored, model in with_whole_model(unit, self.model, self.survey):
            chunk = self._outliers(unit, subtraction, stored, model.copy())
            for region in neighbourhoods(chunk.sampling, image):
                drawn.append(_sample_of(chunk.take(*region), model[region], unit.job))
            tally += chunk.tally
        return Gridding(unit.job.layout, tally, sums=for_last_facet(drawn, unit.job))

    def accumulator(self, facet: Facet, sums: Floats | None) -> Accumulator:
        return FacetSample(facet, sums, self._measure)

    def result(self, gathered: PassResults) -> Result:
        spared, flux, noise, doubts = gathered.parts[-1]
        weight = float(gathered.counted[0].gridded_weight or 1)
        sky = {"outliers_sky": flux / weight} if flux else {}
        found = {"outliers_noise": noise / weight, **sky, **dict.fromkeys(doubts, 1.0)}
        return Result(self._unscaled(gathered).manifest(spared=spared), found)

    def _outliers(
        self, unit: Unit, subtraction: Subtraction, stored: Chunk, model: Visibilities
    ) -> Chunk:
        """Return a chunk's whole residuals, with imaging weights that are 0 but for outliers."""
        outliers = subtraction.residuals(stored, model).outliers
        assert outliers is not None
        chunk = replace(subtraction, rejection=None).residuals(stored, model).chunk
        chunk = unit.cached(self.chunk_weigher)(chunk)
        weight = Fraction(subtraction.weights_on_grid(chunk).sum(dtype=float))
        tally = replace(chunk.tally, gridded_weight=weight)
        return replace(chunk, weights=chunk.weights * outliers, whole=tally)

    def _measure(
        self, facet: Facet, samples: Samples
    ) -> tuple[tuple[Spared, ...], float, float, list[str]]:
        """Return what is to be spared, the weighted sums of the two figures, and any doubts."""
        known = surveyed_sky(self.survey, facet.store).transients if self.survey else ()
        image, given = facet.job.layout.image, self._circumstances(facet.job, facet.store)
        with turn_to_fit(facet):
            found = find_sky(samples, image, coarse_image, known, given)
        spared, fluxes, is_in_doubt, may_lack_flare = found
        rate = min(SAMPLES / _count_for(facet.job), 1)  # short baselines have further samples
        even = samples["rank"] < rate
        limits = spared_limits(spared, samples["time"], samples["frequency"])
        rest = samples[even & (np.abs(samples["value"]) >= limits)]
        flux = float(samples["weight"][even] @ fluxes[even] / rate)
        doubts = ["outliers_in_doubt"] * is_in_doubt + ["outliers_may_flare"] * may_lack_flare
        return spared, flux, noise_of(rest, rate), doubts

    def _circumstances(self, job: Job, store: Store) -> Circumstances:
        given = Circumstances(
            dump_seconds=_dump_seconds(job, store),
            model_has_them=self.model_has_them,
            judged=self.judged.read(store).spared if self.judged else None,
        )
        if not (gains := self.gains.read(store).gains if self.gains else None):
            return given
        good, intervals = gains.summary.solutions - gains.summary.flagged, gains.solving.intervals
        return given._replace(
            antennas=len(intervals.antennas) * good // intervals.solutions,  # on average
            coherence=coherence({"phase_rms": gains.summary.phase_rms}),
        )


def _dump_seconds(job: Job, store: Store) -> float:
    """Return the usual time between dumps, in the observation that has the longest."""
    refs = filter(None, (each.contents for each in job.observation.originals))
    contents = (decode(Contents, read_shared(store, each)) for each in refs)
    steps = (np.diff(each.middles or each.dumps) for each in contents)
    return max((float(np.median(each)) for each in steps if len(each)), default=math.inf)


def _sample_of(chunk: Chunk, model: Visibilities, job: Job) -> Samples:
    def look_up(*places: Indices) -> tuple[Visibilities, NDArray[np.float32]]:
        return chunk.visibilities[places], chunk.weights[places]

    return draw_sample(chunk.sampling, look_up, job.layout.image, _count_for(job), model)


def _count_for(job: Job) -> int:
    return -(-job.observation.accepted.visibilities // _DENSER)
