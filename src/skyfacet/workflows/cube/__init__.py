"""The workflow of a cube: read the data once into pieces, and then make each plane as a task."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from itertools import count
from typing import Any

from skyfacet.data.planes import PlaneNames, PlaneProduct
from skyfacet.data.sky import Beam, Stokes
from skyfacet.data.warnings import RunWarning
from skyfacet.operations import OPERATIONS, ScatterPlanes
from skyfacet.operations.base import Dataset, Input
from skyfacet.planning.faceting import FINE_KERNELS, accuracy_on_offer
from skyfacet.science.common_beam import common_beam
from skyfacet.state.cubes.pieces import sample_bytes
from skyfacet.state.records import PIECES
from skyfacet.store import Ref
from skyfacet.transform import Layout
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow
from skyfacet.workflows.cube.fitting import BinPlanes, FitContinuum, SubtractContinuum
from skyfacet.workflows.cube.plane import PlaneRecipe
from skyfacet.workflows.cube.tasks import (
    AveragePlanes,
    FromPieces,
    ImagePlanes,
    SmoothPlanes,
    beam_in,
)

# These live here because a plane takes the steps of other workflows.
OPERATIONS.extend(
    [AveragePlanes, BinPlanes, FitContinuum, ImagePlanes, SmoothPlanes, SubtractContinuum]
)

TRIES = 3
"""How often the data are read, if the store keeps losing their pieces."""

_FINER = "finer-"
_NOT_YET = Beam(1.0, 1.0, 0.0)  # for a forecast
_SHORTFALLS = {
    "niter": RunWarning(
        "out_of_iterations", "The iterations ran out above the threshold in {}: raise --niter."
    ),
    "nmiter": RunWarning(
        "out_of_major_cycles", "The major cycles ran out above the threshold in {}: raise --nmiter."
    ),
    "mgain": RunWarning(
        "diverged",
        "Cleaning diverged in {}, and that major cycle is left out: try a lower --mgain.",
    ),
}


@dataclass(frozen=True)
class Averaging:
    """One step towards the means over sub-bands, which leaves `made` planes in each interval."""

    made: int
    data: Dataset


@dataclass(frozen=True)
class ContinuumFit:
    """The fit of a polynomial to each pixel's spectrum, with the units of its three steps."""

    order: int
    bins: Ref  # the encoded `Bins`
    bin_count: int
    strip_count: int
    binning: Dataset
    fitting: Dataset
    subtracting: Dataset


@dataclass(frozen=True, kw_only=True)
class Scattering(Workflow):
    """A workflow that first sorts the data into pieces, which are its scratch."""

    scatter: ScatterPlanes
    data: dict[Stokes, Dataset]  # as the scatter reads them
    scratch_bytes: int = 0
    work_bytes: int = 0  # the part of those that is for unfinished planes, and not for pieces
    header_bytes: int = 0  # that the pieces have besides
    plane_padding: float = 0.0  # see `padding_of`

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        return super().max_bytes(forecast) + self.scratch_bytes

    def scattered_bytes(self, ahead: list[StepOutcome]) -> tuple[int, int]:
        each = (self.scratch_bytes - self.work_bytes) // len(self.data)
        left = sum(step.kind == PIECES for step in ahead)
        return each * (len(self.data) - left), each * bool(left)

    def padding(self, forecast: list[StepOutcome], layouts: Mapping[Ref, Layout]) -> float:
        added = self.header_bytes + self.plane_padding * sum(e.stored_bytes for e in forecast)
        return added / max(self.max_bytes(forecast), 1)

    def from_pieces(
        self,
        history: StepHistory,
        making: FromPieces,
        planes: Dataset,
        prefix: str = "",
        kept_share: float = 0.0,
        doubles: bool = False,
    ) -> list[StepOutcome]:
        """Scatter the data and make the planes, and do both again for any whose pieces were lost.

        Likewise for any that need their pieces in double precision, unless they have `doubles` from
        the start. The first try uses any pieces that `making` has already. `prefix` begins the
        steps' names, and `kept_share` is that of `scratch_bytes` which earlier steps have left.

        Returns:
            Each step that has made planes.
        """
        scatter, data = replace(self.scatter, doubles=doubles or self.scatter.doubles), self.data
        tries, losses, share = list[StepOutcome](), 0, 1.0
        for number in count(1):
            suffix, earlier = f"-{number}" * (number > 1), tries[-1].result if tries else None
            if tries or not making.scattered:
                share = kept_share + sample_bytes(scatter.doubles) / sample_bytes(
                    self.scatter.doubles
                )
                names = (prefix + f"{each}-" * (len(data) > 1) + f"pieces{suffix}" for each in data)
                steps = [
                    history.run(k, scatter, v) for k, v in zip(names, data.values(), strict=True)
                ]
                for each in steps:  # a repeat only regains the first one's share of the progress
                    each.chance, each.scratch_share = float(not tries), share
                making = replace(making, scattered=tuple(each.result for each in steps))
            making = replace(making, earlier=earlier, is_last_try=losses + 1 == TRIES)
            tries.append(made := history.run(f"{prefix}planes{suffix}", making, planes))
            made.is_paid_for, made.scratch_share = number > 1, share
            if not (made.finished and made.statistics["missing_planes"]):
                break
            if rounded := made.statistics.get("rounded_planes", 0):
                scatter = replace(scatter, doubles=True)
            if rounded < made.statistics["missing_planes"]:
                losses += 1
                history.warnings.append(
                    RunWarning(
                        "work_redone", "The store lost some scratch, so the data are read again."
                    )
                )
        return tries


@dataclass(frozen=True, kw_only=True)
class Cube(Scattering):
    """Image many sub-bands or intervals, each with its own weights, PSF and cleaning."""

    names: PlaneNames
    axes: Ref  # the encoded `PlaneAxes`
    recipe: PlaneRecipe
    planes: Dataset  # with a unit for each
    averagings: tuple[Averaging, ...] = ()
    smoothing: Dataset | None = None  # if the planes are to have a common beam
    fit: ContinuumFit | None = None

    @property
    def plane_names(self) -> PlaneNames:
        return self.names

    def steps(self, history: StepHistory) -> None:
        planes = ImagePlanes(
            axes=self.axes,
            recipe=self.recipe,
            plane_count=self.names.count,
            stokes=tuple(self.data),
            reports_beams=bool(self.smoothing),
            is_draft=bool(self.smoothing or self.fit),
        )
        tries = self.from_pieces(history, planes, self.planes)
        last = tries[-1]
        if self.smoothing:
            beams = [b for each in tries if each.finished and (b := beam_in(each.statistics))]
            smooth = SmoothPlanes(
                axes=self.axes,
                recipe=self.recipe,
                source=last.result,
                plane_count=self.names.count,
                is_draft=bool(self.fit),
                beam=common_beam(beams or [_NOT_YET]),
            )
            last = history.run("common-beam", smooth, self.smoothing)
        if self.fit:
            last = self._subtract_continuum(history, self.fit, last.result)
        last = self._means(history, last)
        if self.averagings and last.finished and (reached := last.statistics["missed_accuracy"]):
            # The planes' errors add up where their skies do not, so finer ones are averaged.
            old = self.recipe.precision
            kernel = accuracy_on_offer(
                min(max(FINE_KERNELS), old.kernel * old.wanted / reached / 2)
            )
            finer = replace(
                self.recipe, precision=replace(old, kernel=kernel, keeps_remainder=True)
            )
            made = tries[-1].operation
            assert isinstance(made, ImagePlanes)
            again = replace(made, recipe=finer, is_draft=True)
            if kept := tries[-1].statistics.get("of_rounded_pieces", 0.0):
                again = replace(again, scattered=())
            drafts = self.from_pieces(history, again, self.planes, _FINER, kept, doubles=True)
            last = self._means(history, drafts[-1], _FINER)
        if last.finished:
            self._warn(history, tries, last)

    def aliases(self, history: StepHistory) -> dict[str, str]:
        """A product's bare name means that of the first mean, or else of the first plane."""
        names, products = self.names, {each: each for each in self.names.products}
        first = self.recipe.images[0].removesuffix("image")  # such as Q-, among several
        products |= {each.removeprefix(first): each for each in names.products}
        return {
            alias: names.name(PlaneProduct(0, product, names.has_means))
            for alias, product in products.items()
        }

    def _means(self, history: StepHistory, last: StepOutcome, prefix: str = "") -> StepOutcome:
        given = self.names.channels
        for each in self.averagings:
            average = AveragePlanes(
                axes=self.axes,
                recipe=self.recipe,
                source=last.result,
                intervals=self.names.intervals,
                given=given,
                made=each.made,
            )
            last, given = history.run(prefix + average.kind, average, each.data), each.made
        return last

    def _subtract_continuum(
        self, history: StepHistory, fit: ContinuumFit, planes: Input
    ) -> StepOutcome:
        common: dict[str, Any] = {"axes": self.axes, "recipe": self.recipe}
        binning = BinPlanes(source=planes, parts=fit.bin_count, bins=fit.bins, **common)
        bins = history.run("bins", binning, fit.binning).result
        fitting = FitContinuum(source=bins, parts=fit.strip_count, order=fit.order, **common)
        fitted = history.run("continuum", fitting, fit.fitting).result
        lines = SubtractContinuum(
            source=planes, plane_count=self.names.count, fitted=fitted, order=fit.order, **common
        )
        return history.run("lines", lines, fit.subtracting)

    def _warn(self, history: StepHistory, tries: list[StepOutcome], last: StepOutcome) -> None:
        for option, warning in _SHORTFALLS.items():
            if planes := round(sum(each.statistics.get(f"{option}_planes", 0) for each in tries)):
                sentence = warning.format(f"{planes} of {self.names.count} planes")
                history.warnings.append(RunWarning(warning.code, sentence))
        if reached := max(each.statistics["missed_accuracy"] for each in tries):
            history.warn_of_accuracy("Some plane", reached)
        elif reached := last.statistics["missed_accuracy"]:
            history.warnings.append(
                RunWarning(
                    "accuracy_missed",
                    f"The mean of the sub-bands is so faint that it may be wrong by {reached:.0e} "
                    "of its own peak.",
                )
            )
