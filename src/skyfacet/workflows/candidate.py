"""A candidate: one way to an image, as an immutable value. Going back is choosing an older one."""

from dataclasses import dataclass, replace
from itertools import takewhile
from typing import Self

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import Invert, MinorCycle, Solve
from skyfacet.operations.base import Dataset, Input
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows.base import StepOutcome


@dataclass(frozen=True, kw_only=True)
class Candidate:
    """The finished steps that an image would rest on, and what its next pass would use.

    A run discards every step that is not among those of the candidate that it follows.
    """

    steps: tuple[StepOutcome, ...] = ()
    beside: tuple[StepOutcome, ...] = ()  # that are kept too, though the image does not need them
    model: Input | None = None
    gains: Input | None = None
    outliers: float = 0.0  # their threshold, as for `Invert`
    survey: Input | None = None  # likewise
    spared: Input | None = None  # likewise
    warnings: tuple[RunWarning, ...] = ()

    def then(self, step: StepOutcome) -> Self:
        model = step.result if step.kind == "model" else self.model
        return replace(self, steps=(*self.steps, step), model=model)

    def before(self, step: StepOutcome) -> Self:
        """Go back to the steps and the model with which a round or a solve began."""
        assert isinstance(step.operation, MinorCycle | Solve)
        return replace(self, steps=self.steps[: self.steps.index(step)], model=step.operation.model)

    def at_dirty_image(self) -> Self:
        """Go back to before the first cycle, with no model and no gains."""
        first = tuple(takewhile(lambda each: not each.series, self.steps))
        return replace(self, steps=first, model=None, gains=None)

    def warn(self, warning: RunWarning) -> Self:
        return replace(self, warnings=(*self.warnings, warning))

    @property
    def last(self) -> StepOutcome:
        return self.steps[-1]

    @property
    def residual(self) -> StepOutcome:
        return next(each for each in reversed(self.steps) if each.kind == "image")

    @property
    def rounds(self) -> list[StepOutcome]:
        """The rounds of minor cycles. Each has measured the residual before it."""
        return [each for each in self.steps if isinstance(each.operation, MinorCycle)]

    def rounds_like(self, round: StepOutcome) -> list[StepOutcome]:
        """Return the rounds of the same cycle that saw the same data, thinned or whole."""
        alike = (each for each in self.rounds if are_alike(each.data, round.data))
        return [each for each in alike if each.series == round.series]

    @property
    def builds_on_solve(self) -> bool:
        """Whether the model is that of the solve for the gains, or has grown from it."""
        solves = (each.operation for each in self.steps if each.result == self.gains)
        solved = {each.model for each in solves if isinstance(each, Invert | Solve)}
        model = self.model
        for round in reversed(self.rounds):
            if model not in solved and round.result == model and not cleaning_of(round).afresh:
                model = self.before(round).model
        return model in solved

    def psf(self, data: Dataset) -> StepOutcome | None:
        """Return the latest PSF of these data, thinned or whole, that is still stored."""
        psfs = (each for each in reversed(self.steps) if each.kind == "psf" and not each.expired)
        return next((each for each in psfs if are_alike(each.data, data)), None)

    @property
    def first_density(self) -> Input | None:
        return next((each.result for each in self.steps if each.kind == "density"), None)

    def density_of(self, step: StepOutcome) -> Input | None:
        """Return the density by which a residual or a PSF was weighted. A copy has the first."""
        return step.operation.density if isinstance(step.operation, Invert) else self.first_density


def are_alike(one: Dataset, other: Dataset) -> bool:
    """Return whether two of a run's datasets are both all its data, or both the same sample."""
    sizes = {each.observation.accepted.visibilities for each in (one, other)}
    return one.thin == other.thin and (len(sizes) == 1 or not one.thin)


def gains_of(step: StepOutcome) -> Input | None:
    """Return the gains by which a residual or a PSF was corrected."""
    return step.operation.gains if isinstance(step.operation, Invert) else None


def cleaning_of(round: StepOutcome) -> Cleaning:
    """Return the settings of a round of minor cycles."""
    assert isinstance(round.operation, MinorCycle)
    return round.operation.cleaning


def is_empty(round: StepOutcome) -> bool:
    """Return whether a round of minor cycles has left the model with nothing in it."""
    return not (round.statistics["iterations"] or round.statistics["model_flux"])
