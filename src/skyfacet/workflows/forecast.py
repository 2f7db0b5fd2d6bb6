"""The steps that are likely to follow the one under way, for progress and quotas.

A forecast decides nothing, so it may be rough. Its operations serve only to give costs and sizes.
"""

from dataclasses import dataclass

from skyfacet.operations import Delta, MinorCycle, Residual, ResidualWithShares, Restore
from skyfacet.operations.base import Dataset, Input, Operation
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows.base import StepHistory, StepOutcome

CHANCE_OF_ANOTHER = 0.8
"""The probability that a major cycle is followed by another."""

CLEANING = "cleaning"
"""The only series of a run that does not calibrate, which its steps' names leave out."""


def label_of(series: str, place: int) -> str:
    """Return what ends the names of a major cycle's steps, given its place in a series from 0."""
    return f"{series}-{place + 1}".removeprefix(f"{CLEANING}-")


@dataclass(frozen=True)
class Forecaster:
    """Adds likely steps to a history that ends with the step under way."""

    history: StepHistory
    band_edges: tuple[float, ...]
    gains: Input | None
    uses_deltas: bool = False

    @property
    def under_way(self) -> StepOutcome:
        return self.history.forecast[0]

    @property
    def residual(self) -> Residual:
        return Residual(gains=self.gains, band_edges=self.band_edges)

    def expect(
        self, name: str, operation: Operation, data: Dataset, series: str = "", chance: float = 1.0
    ) -> None:
        """Add a step, unless the run has come to it already."""
        if not self.history.has(name):
            self.history.outcomes.append(StepOutcome(name, operation, data, series, None, chance))

    def major_cycles(
        self,
        series: str,
        cleaning: Cleaning,
        data: Dataset,
        passes: dict[str, Operation] | None = None,
    ) -> None:
        """Add the rest of a series. Each round is followed by `passes`, or else by a residual."""
        begun = [e for e in self.history.outcomes if (e.kind, e.series) == ("model", series)]
        is_ending = not passes and any(e.finished and e.statistics["converged"] for e in begun[-1:])
        round = MinorCycle(**self._cleaned, cleaning=cleaning)
        first = len(begun) - (self.under_way.series == series and self.under_way.kind == "model")
        for place in range(first, len(begun) if is_ending else cleaning.nmiter):
            steps = {"model": round} | (passes or {"residual": self._next_residual(data)})
            for prefix, operation in steps.items():
                name = f"{prefix}-{label_of(series, place)}"
                self.expect(name, operation, data, series, CHANCE_OF_ANOTHER ** (place - first))

    def image(self, cleaning: Cleaning, data: Dataset, name: str = "image") -> None:
        self.expect(name, Restore(**self._cleaned, cleaning=cleaning), data)

    def _next_residual(self, data: Dataset) -> Residual:
        """Return a delta if one is likely to follow the latest residual of all the data."""
        whole = (e.operation for e in self.history.outcomes[::-1] if not e.data.thin)
        last = next((each for each in whole if isinstance(each, Residual)), None)
        if not self.uses_deltas or data.thin or last is None:
            return self.residual
        if last.outliers and not isinstance(last, Delta | ResidualWithShares):
            return self.residual
        return Delta(**vars(self.residual), base=self.under_way.result)

    @property
    def _cleaned(self) -> dict:
        unmade = self.under_way.result
        return {"residual": unmade, "psf": unmade, "band_edges": self.band_edges}
