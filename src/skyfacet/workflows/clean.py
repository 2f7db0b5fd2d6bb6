"""The workflow of CLEAN: major cycles of a minor cycle and a residual pass, and then restoring."""

from dataclasses import dataclass, replace
from typing import Any

from skyfacet.operations import Density, Invert, MinorCycle, Psf, Restore
from skyfacet.operations.base import Dataset, Input, Operation
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.finishing import NoiseFloor
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.store import Ref
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow
from skyfacet.workflows.image import invert_or_residual

DIVERGED = 2.0
"""A major cycle has diverged if it leaves a peak this many times the one that it began with."""

CHANCE_OF_ANOTHER = 0.8
"""The probability that a major cycle is followed by another. It serves only to estimate
progress."""


@dataclass(frozen=True, kw_only=True)
class Clean(Workflow):
    """Deconvolve one image. One plan serves every pass, so all residuals have the same tiles."""

    data: Dataset
    cleaning_plan: Ref  # for the steps that clean and restore
    cleaning: Cleaning
    weighting: Weighting = NATURAL
    mask: Input | None = None
    model: Input | None = None  # to begin with
    gains: Input | None = None
    band_edges: tuple[float, ...] = ()  # Hz, of the sub-bands that minor cycles join
    inherits_finer: bool = False  # its dirty image is a copy of one that needed a finer kernel

    @property
    def may_begin_again(self) -> bool:
        return True

    def needs_finer(self, history: StepHistory) -> bool:
        """Return whether the dirty image needed a finer kernel, as every later image then does."""
        return self.inherits_finer or any(each.is_coarse for each in history.outcomes)

    def steps(self, history: StepHistory) -> None:
        cleaner = Cleaner(self, history)
        cleaner.begin()
        cleaner.major_cycles("cleaning")
        cleaner.restore()
        cleaner.end_with_a_model()

    def aliases(self, history: StepHistory) -> dict[str, str]:
        roles = {"model": "model", "image": "residual"}
        aliases = {"alpha": f"image:{len(self.band_edges)}"} if self.band_edges else {}
        return aliases | {
            roles[each.kind]: each.name
            for each in history.kept_finished_steps
            if each.kind in roles
        }


class Cleaner:
    """The logic and state of cleaning, during one replay of its workflow.

    Self-calibration extends it.
    """

    def __init__(self, settings: Clean, history: StepHistory) -> None:
        self.settings, self.history = settings, history
        self.gains = settings.gains
        """The gains by which the next residual is corrected."""
        self.density: Input | None = None
        self.psfs: dict[bool, StepOutcome] = {}
        """The latest PSF of all the data (False), and of the thinned data (True)."""

    def begin(self) -> None:
        """Make the weights, the PSF and the dirty image."""
        settings, data = self.settings, self.settings.data
        if settings.weighting.needs_density:
            density = Density(weighting=settings.weighting, gains=self.gains)
            self.density = self.run("density", density, data).result
        self.make_psf("psf", data, self.gains)
        self.run("dirty", replace(self.imaging(data), precision=data.precision), data)

    def major_cycles(self, series: str, chance: float = 1.0, data: Dataset | None = None) -> None:
        """Clean these data, or all, with fixed gains until the residual converges or diverges."""
        cleaning, data = self.settings.cleaning, data or self.settings.data
        for place in range(cleaning.nmiter):
            if not self.may_read_again():
                return
            label = f"{series}-{place + 1}".removeprefix("cleaning-")
            likelihood = chance * CHANCE_OF_ANOTHER**place
            self.update_psf(series)
            round = self.minor_cycle(label, cleaning, series, likelihood)
            if round.finished and self.needs_no_residual(round, data):
                return
            self.make_residual(f"residual-{label}", data, series, likelihood)
            if round.finished and self.is_conclusive(round) and round.statistics["converged"]:
                return

    def may_read_again(self) -> bool:
        """Return whether the run may make another pass over all the data."""
        return True

    def needs_no_residual(self, round: StepOutcome, data: Dataset) -> bool:
        """Return whether a round of minor cycles changed nothing or diverged, so needs no new
        residual.
        """
        if round.statistics.get("nothing_to_gain"):
            return True
        if round.data.thin != data.thin:  # this series has yet to see its own data
            return False
        before = self.comparable_rounds(round)[-2:][0]
        if self.discard_if_diverged(before, round):
            return True
        changed = round.statistics["iterations"] or round.statistics.get("converted")
        return not changed and gains_of(self.residual) == self.gains

    def is_conclusive(self, round: StepOutcome) -> bool:
        """Return whether a round measured the same kind of residual as the rest of its
        cycle will.
        """
        return True

    def restore(self, **rival: Any) -> StepOutcome:
        """Add the step that restores the image, and compares it with any `rival`: see `Restore`.

        That step measures the last major cycle, and if that diverged, the one before is restored.
        """
        self.update_psf(None)
        restore = Restore(**self._survey_of_residual(), cleaning=self.settings.cleaning, **rival)
        image = self.run("image", restore, self._cleaning_dataset())
        last = self.last_round
        measured = image.finished and not (last.discarded or last.data.thin)
        if measured and self.discard_if_diverged(last, image):
            self.history.rename(image, "diverged-image")
            return self.restore(**rival)
        return image

    def end_with_a_model(self) -> None:
        """If every round was discarded, add one that cleans nothing, and restore again after it.

        It holds the starting model, or an empty one.
        """
        *earlier, image = self.history.outcomes
        if image.finished and not self.rounds:
            cleaning, survey = self.settings.cleaning, self._survey_of_residual()
            idle = MinorCycle(**survey, cleaning=cleaning, iterations_done=cleaning.niter)
            series = next(each.series for each in reversed(earlier) if each.series)
            self.history.rename(image, "modelless-image")
            self.run("model-0", idle, image.data, series)
            self.run("image", image.operation, image.data)

    def discard_if_diverged(self, round: StepOutcome, after: StepOutcome) -> bool:
        """Discard a round if the step that next measured the residual found a far higher peak."""
        if round.statistics.get("converted"):  # the peak is what the model's new form leaves out
            return False
        if diverged := self.has_diverged(round, after):
            self.history.discard_from(round)
            self.history.warnings.append(
                f"Cleaning diverged at {round.name}, which is left out: try a lower --mgain."
            )
        return diverged

    def has_diverged(self, round: StepOutcome, after: StepOutcome) -> bool:
        return after.statistics["peak"] > DIVERGED * round.statistics["peak"]

    # Single steps

    def run(
        self, name: str, operation: Operation, data: Dataset, series: str = "", chance: float = 1.0
    ) -> StepOutcome:
        if isinstance(operation, Invert) and self.settings.needs_finer(self.history):
            data = data.finer or data
        return self.history.run(name, operation, data, series, chance)

    def make_psf(
        self,
        name: str,
        data: Dataset,
        gains: Input | None,
        series: str = "",
        density: Input | None = None,
    ) -> None:
        """Make a PSF by this density, or the run's first. Later images of these data share it."""
        weighting, edges = self.settings.weighting, self.settings.band_edges
        density = density or self.density
        psf = Psf(weighting=weighting, density=density, gains=gains, band_edges=edges)
        self.psfs[data.thin] = self.run(name, psf, data, series)

    def make_residual(self, name: str, data: Dataset, series: str, chance: float = 1.0) -> None:
        self.run(name, self.imaging(data), data, series, chance)

    def update_psf(self, series: str | None) -> None:
        """Make the PSF again before this series' next round, or before restoring, if need be."""

    def imaging(self, data: Dataset) -> Invert:
        """Return the operation that images these data, with the present model and gains."""
        weighting, psf = self.settings.weighting, self.psfs[data.thin]
        density = self.density_of(psf)
        invert = Invert(weighting=weighting, density=density, gains=self.gains, psf=psf.result)
        return invert_or_residual(self.model, replace(invert, band_edges=self.settings.band_edges))

    def minor_cycle(
        self, label: str, cleaning: Cleaning, series: str, chance: float, lag: int = 0
    ) -> StepOutcome:
        """Clean the latest residual.

        Args:
            lag: After how many major cycles new gains show in the residual; 0 if none are found.
        """
        # A model that is made afresh is shallow, so its noise settles at a level of its own.
        afresh = bool(cleaning.afresh)
        alike = [e for e in self.rounds if bool(minor_cycle_settings_of(e).afresh) == afresh]
        alike = alike if self.model else []  # the noise is then all sidelobes again
        own, back = (each for each in self.rounds if each.series == series), max(lag, 1)
        operation = MinorCycle(
            **self._survey_of_residual(),
            cleaning=cleaning,
            iterations_done=int(sum(each.statistics["iterations"] for each in own)),
            noise_before=alike[-back].statistics["noise"] if len(alike) >= back else None,
            floor=self.noise_floor(cleaning, series, solves=bool(lag)),
        )
        return self.run(f"model-{label}", operation, self._cleaning_dataset(), series, chance)

    def noise_floor(self, cleaning: Cleaning, series: str, solves: bool) -> NoiseFloor | None:
        """Return the level at which the next round may be skipped, if any."""
        return None

    # What has been made so far

    @property
    def model(self) -> Input | None:
        latest = self.history.latest("model")
        return latest.result if latest else self.settings.model

    @property
    def residual(self) -> StepOutcome:
        latest = self.history.latest("image")
        assert latest
        return latest

    @property
    def last_round(self) -> StepOutcome:
        """The latest round of minor cycles, even if it has been discarded."""
        return next(each for each in reversed(self.history.outcomes) if each.kind == "model")

    @property
    def rounds(self) -> list[StepOutcome]:
        """The finished rounds of minor cycles that have not been discarded.

        Each has measured the residual before it.
        """
        return [
            each
            for each in self.history.kept_finished_steps
            if isinstance(each.operation, MinorCycle)
        ]

    def comparable_rounds(self, round: StepOutcome) -> list[StepOutcome]:
        """Return the kept rounds of the same cycle that worked on the same data,
        thinned or whole.
        """
        key = round.series, round.data.thin
        return [each for each in self.rounds if (each.series, each.data.thin) == key]

    def density_of(self, step: StepOutcome) -> Input | None:
        """Return the density by which a residual or a PSF was weighted. A copy has the first."""
        return step.operation.density if isinstance(step.operation, Invert) else self.density

    def _survey_of_residual(self) -> dict:
        residual, psf = self.residual.result, self.psfs[self.residual.data.thin].result
        images = {"residual": residual, "psf": psf, "model": self.model, "mask": self.settings.mask}
        return images | {"band_edges": self.settings.band_edges}

    def _cleaning_dataset(self) -> Dataset:
        return replace(self.residual.data, plan=self.settings.cleaning_plan)


def gains_of(step: StepOutcome) -> Input | None:
    """Return the gains by which a residual or a PSF was corrected."""
    return step.operation.gains if isinstance(step.operation, Invert) else None


def minor_cycle_settings_of(round: StepOutcome) -> Cleaning:
    """Return the settings of a round of minor cycles."""
    assert isinstance(round.operation, MinorCycle)
    return round.operation.cleaning
