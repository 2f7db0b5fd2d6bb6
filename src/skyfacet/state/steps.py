"""The steps of a run, as they are drawn up before it is queued."""

from collections.abc import Sequence
from dataclasses import dataclass

from skyfacet.planning import Plan
from skyfacet.science.calibration import Solving
from skyfacet.science.calibration.gain_table import solved_type
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.state.records import VISIBILITY_BYTES, Observation, StepKind, StoredImage
from skyfacet.store import Ref

_PIXEL_BYTES = 4
_DENSITY_EFFORT = 0.25  # of an invert's, roughly
_AVERAGING_SECONDS = 1e-8  # for a pixel, likewise
_CLEANING_SECONDS = 1e-6


@dataclass(frozen=True)
class Draft:
    """A `Step` whose plan, model and picks are not in the store yet."""

    name: str
    kind: StepKind
    observation: Observation
    plan: Plan
    model: StoredImage | None = None
    weighting: Weighting = NATURAL
    density: str | None = None
    psf: str | None = None
    gains: str | Ref | None = None
    solve: Solving | None = None
    averages: tuple[str, ...] = ()
    may_be_empty: bool = False
    cleaning: Cleaning | None = None
    mask: StoredImage | None = None
    cleaned: bool = False
    series: str = ""
    pooling: int = 0
    thin: bool = False
    inherits: Ref | None = None
    chance: float = 1.0  # that it is not dropped
    picks: bytes | None = None  # if the observation is a view: what is to be its table

    @property
    def effort(self) -> float:
        """Estimated core-seconds."""
        if self.averages or self.inherits:
            images = len(self.averages) or 1
            return images * self.plan.layout.image.size**2 * _AVERAGING_SECONDS
        if self.cleaning:
            return self.plan.layout.image.size**2 * _CLEANING_SECONDS
        seconds = float(self.plan.costs.sum())
        if self.kind == "density":
            return seconds * _DENSITY_EFFORT
        return seconds * (2 if self.kind == "image" and (self.model or self.cleaned) else 1)

    @property
    def result_bytes(self) -> int:
        """What it counts for against a quota."""
        if self.kind == "predict":
            return VISIBILITY_BYTES * self.plan.visibilities
        pixels = 0 if self.kind == "solve" else self.plan.layout.image.size**2
        solve = self.solve
        table = solve.intervals.solutions * solved_type(solve.centred).itemsize if solve else 0
        return _PIXEL_BYTES * pixels + table


def shares(drafts: Sequence[Draft]) -> list[float]:
    """How much of the run's progress each step is worth."""
    efforts = [draft.chance * draft.effort for draft in drafts]
    return [effort / sum(efforts) for effort in efforts]
