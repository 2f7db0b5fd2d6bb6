"""A second model, which lacks the faint lines that a solve has found, for `--subtract`.

A model of all the channels holds each line's mean, as the run's image should. Subtracting that
would take it from the line. See journal/line-science.md.
"""

from dataclasses import dataclass, replace

from skyfacet.operations import Invert
from skyfacet.operations.base import Dataset, Operation
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.faint_lines import latest_lines
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.workflows.candidate import gains_of
from skyfacet.workflows.clean import Cleaner
from skyfacet.workflows.forecast import label_of
from skyfacet.workflows.selfcal.attempt import Attempt
from skyfacet.workflows.selfcal.imaging import Imager

HAS_FAINT_LINES = (
    "The sky seems to have faint spectral lines. The image and the model have their mean flux, "
    f"so --subtract takes the product {CONTINUUM}, which was fitted without their channels."
)
_ROUNDS = 2  # each of which reads the data once


@dataclass(frozen=True)
class _LinelessCleaner(Cleaner[Attempt]):
    lines: tuple[Span, ...]

    def run(
        self, candidate: Attempt, name: str, operation: Operation, data: Dataset, series: str = ""
    ) -> Attempt:
        if isinstance(operation, Invert):
            operation = replace(operation, lines=self.lines)
        return super().run(candidate, name, operation, data, series)


def with_continuum(imager: Imager, restored: Attempt) -> Attempt:
    """Go on cleaning without the channels of any lines, and keep only that model of it."""
    settings, history, data = imager.settings, imager.history, imager.settings.data
    lines = latest_lines((each.statistics for each in history.outcomes), settings.inherited_lines)
    if not (lines and (settings.compares or not settings.stages) and imager.may_read(_ROUNDS)):
        return restored
    image, residual = restored.last, restored.residual
    history.rename(image, "early-image")  # a run ends with its image
    cleaner, density = _LinelessCleaner(settings, history, lines), restored.density_of(residual)
    side = replace(restored, gains=gains_of(residual))
    side = cleaner.make_psf(side, f"psf-{CONTINUUM}", data, side.gains, CONTINUUM, density)
    for place in range(_ROUNDS):
        side = cleaner.make_residual(side, f"residual-{CONTINUUM}-{place}", data, CONTINUUM)
        side = cleaner.minor_cycle(side, label_of(CONTINUUM, place), settings.cleaning, CONTINUUM)
    beside = () if cleaner.has_diverged(side, side.rounds[-_ROUNDS]) else (side.last,)
    restored = replace(restored, steps=restored.steps[:-1], beside=beside)
    restored = restored.warn(HAS_FAINT_LINES) if beside else restored
    return cleaner.run(restored, "image", image.operation, image.data)
