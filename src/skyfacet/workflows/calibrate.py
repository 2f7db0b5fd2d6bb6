"""The workflow of `skyfacet solve`, and what the statistics of a solve mean."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import MeasureOutliers, ResidualAndSolve, Solve
from skyfacet.operations.base import Dataset, Input
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import Refinement
from skyfacet.workflows.base import StepHistory, Workflow

MAX_FLAGGED = 0.5
"""The share of its gains that a solve may flag, if the rest are to be applied."""

FAR_TOO_BRIGHT = 0.4
"""Data with less of their model's brightness cannot be judged against it. Bad phases leave 0.5."""

OUTLIERS_STEP = "outliers"
"""The step of a solve that says which of its outliers are sky, for the images that reject them."""

_MAX_SCALE_PASSES = 3


@dataclass(frozen=True, kw_only=True)
class Calibrate(Workflow):
    """Solve for gains against a model. With `residual`, image the data minus the model too."""

    data: Dataset
    model: Input
    solvers: tuple[Solver, ...]  # one for each pass; later ones refine the gains of the one before
    residual: bool = False  # in the last pass, with the gains that it begins with
    gains: Input | None = None  # for the first pass
    outliers: float = 0.0
    min_uv: float = 0.0  # of the solves, below which the image keeps its outliers
    measures_scale: bool = False  # first, as it must if no plain solve precedes the refinements
    whole_sky: Input | None = None
    """For a plain solve: the model with the sources outside it, which refinements have as
    directions."""
    tests_outliers: bool = False  # for sky, before the last pass and with the same gains

    def steps(self, history: StepHistory) -> None:
        gains, kind = self.gains, ResidualAndSolve if self.residual else Solve
        outliers = self.outliers
        scale = self._measure_scale(history) if self.measures_scale else 1.0
        for number, solver in enumerate(self.solvers[:-1], 1):
            scaled = replace(solver, scale=scale)
            model = self._model_for(solver)
            earlier = Solve(model=model, solver=scaled, gains=gains, outliers=outliers)
            solve = history.run(f"gains-{number}", earlier, self.data)
            found = solve.statistics if solve.finished else {}
            gains, scale = solve.result, found.get("scale", 1.0)
        if self.tests_outliers:
            test = MeasureOutliers.beside(self.model, gains, outliers)
            history.run(OUTLIERS_STEP, test, self.data)
        scaled, model = replace(self.solvers[-1], scale=scale), self._model_for(self.solvers[-1])
        last = kind(model=model, solver=scaled, gains=gains, outliers=outliers)
        if isinstance(last, ResidualAndSolve):
            last = replace(last, precision=self.data.precision, min_uv=self.min_uv)
        solve = history.run("image" if self.residual else "gains", last, self.data)
        if solve.finished and not has_enough_unflagged_gains(solve.statistics):
            advice = RunWarning(
                "gains_flagged",
                f"Try longer intervals or a better model: {describe_flagging(solve.statistics)}.",
            )
            history.warnings.append(advice)

    def _model_for(self, solver: Solver) -> Input:
        return self.model if solver.refinement else self.whole_sky or self.model

    def _measure_scale(self, history: StepHistory) -> float:
        """Return the corrected data's brightness over the model's, by passes that are discarded."""
        scale, first = 1.0, replace(self.solvers[0], only_measures=True)
        for number in range(1, 1 + _MAX_SCALE_PASSES):
            solver = replace(first, scale=scale, refinement=Refinement(bandpass=False))
            trial = Solve(model=self.model, solver=solver, gains=self.gains, outliers=self.outliers)
            solve = history.run(f"scale-{number}", trial, self.data)
            solve.discarded = solve.finished
            before, scale = scale, solve.statistics["brightness"] if solve.finished else 1.0
            if not solve.finished or scale > FAR_TOO_BRIGHT * before:
                break
        return scale

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return (
            {"gains": history.kept_finished_steps[-1].name} if history.kept_finished_steps else {}
        )


def has_enough_unflagged_gains(solve: Mapping[str, float]) -> bool:
    """Return whether a solve has left enough gains unflagged.

    Gains copied from a parent run have.
    """
    return solve.get("flagged_fraction", 0) <= MAX_FLAGGED


def describe_flagging(solve: Mapping[str, float]) -> str:
    """Say how much a solve has flagged, as part of a warning."""
    return f"the solve flagged {solve['flagged_fraction']:.0%} of its gains"
