"""Whether the residual that a clean ends with is within its accuracy.

A pass errs by a share of what goes into it, and the accuracy is relative to the final residual or
to its model's dirty image. A run checks its first image and any given model. But cleaning can then
make the image far smaller, or a model that all but cancels. So each absolute error is held against
the final image once more. See journal/errors-of-a-clean.md.
"""

import math
from dataclasses import dataclass, fields, replace
from typing import NamedTuple

from skyfacet.data.amplitudes import ImageError
from skyfacet.operations import Delta, Invert, Residual, ResidualWithShares
from skyfacet.operations.base import Precision
from skyfacet.planning.cancelling import IMAGED_SHARE
from skyfacet.science.amplitudes import OWN_PEAK
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import Candidate, gains_of
from skyfacet.workflows.deltas import round_of, shares_of

_ROUNDED_TERMS = 0.06  # of an accuracy of 1e-6 or finer: three times the most that was seen


class _Size(NamedTuple):
    """The size of an image or of an error, in Jy/beam."""

    peak: float
    rms: float


@dataclass(frozen=True)
class FinalErrors:
    """Bounds on the relative error of a restored candidate's residual, by their causes."""

    inherited: float = 0.0  # from larger images, and so mended by one more read
    of_model: float = 0.0  # from a model that cancels, and so mended only by a finer kernel

    @property
    def worst(self) -> float:
        return max(self.inherited, self.of_model)

    @classmethod
    def of(cls, restored: Candidate) -> "FinalErrors":
        residual, found = restored.residual, restored.last.statistics
        made, precision = residual.operation, residual.data.precision
        is_judged = not isinstance(made, Residual) or made.precision  # by its own pass
        if is_judged or residual.data.thin or not (precision and "model_rms" in found):
            return cls()
        size = _size_of(restored.last, restored)
        inherited = _of_deltas(restored, precision), _of_first_image(restored)
        worst = max(each.relative_to(*size) for each in inherited)
        return cls(worst, _of_model(found, precision))


def read_again(restored: Candidate, precision: Precision | None) -> Residual:
    """Return a read that gives a candidate's residual, and bounds its own error."""
    residual = restored.residual
    settings = {each.name: getattr(residual.operation, each.name) for each in fields(Residual)}
    read = (ResidualWithShares if shares_of(residual) else Residual)(**settings)
    return replace(read, model=restored.model, tolerance=0.0, precision=precision)


def _size_of(step: StepOutcome, restored: Candidate) -> _Size:
    """Estimate the larger of the residual that a step has measured, and its model's dirty image.

    The latter is about the restored image, but for sky that the baselines miss. It is also at least
    the data's dirty image less the residual, if the run has made that with the same gains.
    """
    found, rounds = step.statistics, restored.rounds
    brightest = max(found["dynamic_range"] * found["noise"], -found.get("deepest_negative", 0))
    dirty_images = [
        each
        for each in restored.steps
        if isinstance(each.operation, Invert)
        and (each.kind, each.operation.model) == ("image", None)
        and gains_of(each) == gains_of(restored.residual)
    ]
    of_data = [round for each in dirty_images if (round := round_of(restored, each))]

    def size(norm: str, of_restored: float) -> float:
        highest = max((each.statistics[norm] for each in rounds), default=0.0)
        dirty = of_data[-1].statistics[norm] if of_data else 0.0
        return max(found[norm], min(of_restored, highest), dirty - found[norm])

    return _Size(size("peak", brightest), size("rms", found.get("restored_rms", 0)))


def _of_deltas(restored: Candidate, precision: Precision) -> ImageError:
    """Bound what a chain of deltas keeps from its largest image, and from its coarse kernels."""
    images = {each.result: each for each in restored.steps if each.kind == "image"}
    made, own, coarse = restored.residual.operation, [0.0, 0.0], [0.0, 0.0]
    while isinstance(made, Delta):
        base = images[made.base]
        if cleaned := round_of(restored, base):
            for norm, size in enumerate(_size_of(cleaned, restored)):
                own[norm] = max(own[norm], OWN_PEAK * precision.kernel * size)
                coarse[norm] += made.tolerance * cleaned.statistics[_Size._fields[norm]]
        made = base.operation
    return ImageError(0.0, own[0] + coarse[0], own[1] + coarse[1])


def _of_first_image(restored: Candidate) -> ImageError:
    """Return the error that a first residual found in itself, such as a far source's alias.

    It passed beside that image, which was larger than the data's if the given model was too bright.
    """
    first = next(each for each in restored.steps if each.kind == "image")
    is_residual = isinstance(first.operation, Invert) and first.operation.model
    return ImageError.of(first.statistics if is_residual else {})


def _of_model(found: dict[str, float], precision: Precision) -> float:
    """Bound the relative error of predicting a model, whose pixels or terms may cancel."""
    of_pixels = IMAGED_SHARE * precision.kernel * found["model_rms"]
    of_terms = _ROUNDED_TERMS * min(precision.kernel, 1e-6) * found["terms_rms"]
    error = math.hypot(of_pixels, of_terms)
    return error and error / max(found["model_seen"], found["peak"], error)
