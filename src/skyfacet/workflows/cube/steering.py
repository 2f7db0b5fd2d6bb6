"""Steering a plane's clean cheaply. Its dirty image and the residual that it ends with are exact.

Between rounds of minor cycles, the change in the model is convolved with the PSF and taken from the
residual, which reads no samples. That lacks the sidelobes beyond the PSF's edge, and the shear of a
wide field, so a pass is made whenever the next round would clean down to those errors.
See journal/steered-planes.md.
"""

import math
from dataclasses import dataclass, replace
from itertools import takewhile

import numpy as np

from skyfacet.data.sky import ImageGeometry
from skyfacet.operations import Invert
from skyfacet.operations.base import Dataset, Input, PassResults, Pixels, Result
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.science.amplitudes import peak_and_squares
from skyfacet.science.deconvolution.fourier import fast_size, pixels_of, spectrum_of
from skyfacet.science.deconvolution.minor_cycles import (
    LARGEST_CORE,
    boxes,
    psf_spike_height,
    relative_slices,
)
from skyfacet.state.images import Region, read_region
from skyfacet.store import Ref, Store
from skyfacet.transform.coarse import COARSE_KERNELS, STEERING
from skyfacet.workflows.base import StepHistory, StepOutcome
from skyfacet.workflows.candidate import Candidate
from skyfacet.workflows.clean import Clean, Cleaner

MIN_VISIBILITIES = 2**17
"""Of a plane. With fewer, a pass takes too little time to be worth steering."""

_HARMLESS = 0.5  # of a round's threshold, by which the residual that it cleans may be wrong
_KERNELS_ERROR = 0.1  # sigmas, which a coarse kernel may add to a pass that only steers


@dataclass(frozen=True, kw_only=True)
class EstimateResidual(PerFacet):
    """Take from a residual what the central PSF says that a round's components add to it.

    Its `error` is the most that the PSF's outer half adds anywhere, which stands for what lies
    beyond it. If that is over `allowed`, it makes no pixels.
    """

    KIND = "image"

    residual: Input
    psf: Input
    model: Input
    model_before: Input | None  # which that residual lacks already
    allowed: float  # Jy/beam

    def finish(self, facet: Facet, state: None, orders: None) -> tuple[Ref | None, float]:
        store, size = facet.store, facet.job.layout.image.size
        assert facet.job.layout.facet_count == 1, "a plane is cleaned as one facet"
        whole, reach = (slice(0, size), slice(0, size)), min(size // 2, LARGEST_CORE)
        side, around = fast_size(min(size, LARGEST_CORE) + 2 * reach), size // 2 - reach
        middle = _read(self.psf, store, (slice(around, size - around),) * 2).copy()
        psf = spectrum_of(middle, (side, side))
        middle[reach // 2 : -reach // 2, reach // 2 : -reach // 2] = 0
        rim, pixels = spectrum_of(middle, (side, side)), _read(self.residual, store, whole).copy()
        squares = 0.0
        for core in facet.map(lambda box: box.core, boxes(whole, size)):
            change = _read(self.model, store, core)
            if self.model_before:
                change = change - _read(self.model_before, store, core)
            if not change.any():
                continue
            spectrum = spectrum_of(change, (side, side))
            squares += peak_and_squares(pixels_of(spectrum * rim))[0] ** 2
            if squares > self.allowed**2:
                return None, math.sqrt(squares)
            spectrum *= psf
            rows, columns = (slice(each.start - reach, each.stop + reach) for each in core)
            y, x = (slice(max(each.start, 0), min(each.stop, size)) for each in (rows, columns))
            pixels[y, x] -= pixels_of(spectrum)[relative_slices((y, x), (rows, columns))]
        return facet.write_tile(pixels), math.sqrt(squares)

    def result(self, gathered: PassResults) -> Result:
        [(tile, error)], side = gathered.parts, gathered.job.layout.facet_size
        image = replace(self.residual.image(gathered.store), tile=side, tiles=(tile,))
        return Result(gathered.manifest_like(self.residual, image=image), {"error": error})


@dataclass(frozen=True, kw_only=True)
class SteeredClean(Clean):
    """The clean of one plane, which passes over its samples as seldom as it can."""

    image: ImageGeometry

    def cleaner(self, history: StepHistory) -> Cleaner[Candidate]:
        is_small = self.data.observation.accepted.visibilities < MIN_VISIBILITIES
        if is_small or self.cleaning.exact_cycles:
            return Cleaner[Candidate](self, history)
        return _SteeredCleaner(self, history, psf_spike_height(self.image))


@dataclass(frozen=True)
class _SteeredCleaner(Cleaner[Candidate]):
    shear: float  # by how much the PSF may differ across the field, over its peak

    def make_residual(
        self, candidate: Candidate, name: str, data: Dataset, series: str
    ) -> Candidate:
        found = candidate.last.statistics
        if found["converged"] or self.settings.needs_finer(self.history):
            return super().make_residual(candidate, name, data, series)
        if estimated := self._estimated(candidate, data, series):
            return estimated
        # The next round's noise is lower, but not by more than its peak has fallen.
        noise = found["noise"] * min(found["threshold"] / found["peak"], 1)
        allowed = _KERNELS_ERROR * noise / candidate.rounds[0].statistics["peak"]
        tolerance = max((e for e in COARSE_KERNELS if e < min(allowed, STEERING)), default=0.0)
        imaging = replace(self.imaging(candidate, data), tolerance=tolerance)
        return self.run(candidate, name, imaging, data, series)

    def _estimated(self, candidate: Candidate, data: Dataset, series: str) -> Candidate | None:
        """Go on from an estimate of the residual, unless the next round would feel its errors."""
        since = list(
            takewhile(lambda e: not isinstance(e.operation, Invert), candidate.steps[::-1])
        )
        spent = self.shear * since[-1].statistics["peak"]
        spent += sum(each.statistics.get("error", 0) for each in since)
        threshold = (1 - self.settings.cleaning.mgain) * candidate.last.statistics["threshold"]
        psf, allowed = candidate.psf(data), _HARMLESS * threshold - spent
        if not (psf and candidate.model and allowed > 0):
            return None
        estimate = EstimateResidual(
            residual=candidate.residual.result,
            psf=psf.result,
            model=candidate.model,
            model_before=candidate.before(candidate.last).model,
            allowed=allowed,
        )
        after = self.run(candidate, self.history.unused("estimate"), estimate, data, series)
        after.last.discarded = after.last.statistics["error"] > allowed
        return None if after.last.discarded else after

    def ready_to_clean(self, candidate: Candidate, series: str | None) -> Candidate:
        """Make the residual exact, before it is restored."""
        residual = candidate.residual
        if series is not None or _is_exact(residual):
            return candidate
        name = self.history.unused("exact-residual")
        return super().make_residual(candidate, name, self.settings.data, residual.series)


def _is_exact(residual: StepOutcome) -> bool:
    return isinstance(residual.operation, Invert) and not residual.operation.tolerance


def _read(image: Input, store: Store, region: Region) -> Pixels:
    return read_region(store, image.image(store), *region).astype(np.float32, copy=False)
