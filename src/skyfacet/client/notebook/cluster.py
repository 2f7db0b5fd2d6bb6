"""The notebook's connection to a cluster, through which it submits runs."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self, TypeAlias

from skyfacet.api.schemas import ObservationInfo
from skyfacet.client import Client, display, wording
from skyfacet.client import cycles as cycling
from skyfacet.client.ingest import open_files
from skyfacet.client.models import AnyModel, Model, SourceList, model_named
from skyfacet.client.notebook.runs import Run
from skyfacet.client.options import (
    AnyCleaning,
    Centred,
    FinalCleaning,
    Pointed,
    Running,
    Selecting,
    SelfcalStrategy,
    Solving,
    SolvingInCycles,
    Weights,
    with_options,
)
from skyfacet.client.refinements import regions_in, require_passes
from skyfacet.data import quantities
from skyfacet.data.quantities import Written
from skyfacet.data.selection import Selection
from skyfacet.formats.fits import Role
from skyfacet.science.calibration import Refinement, SkyCircle
from skyfacet.science.suggestion import ImageSuggestion

Sky: TypeAlias = Run | Model | SourceList | Path | str
"""A model of the sky: a complete run or its id, a `Model`, a `SourceList`, or a file of either."""


class Cluster:
    """A connection to a cluster. Its jobs return at once, with a `Run` to wait for.

    Whatever has a unit may be an astropy quantity or text, such as `"2.5asec"`. In the
    place of `selection`, `weighting` and the like, a job takes the command's options as keywords.
    """

    def __init__(self, client: Client) -> None:
        self.client = client
        """The underlying client, for all that this class lacks, such as users and predicted
        chunks."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.client.close()

    def __repr__(self) -> str:
        nodes = self.client.nodes()
        cores = sum(node.cores for node in nodes)
        return f"<Cluster: {len(nodes)} nodes, {cores} cores, as {self.client.users.me().name}>"

    def ingest(
        self,
        path: str | Path | Sequence[str | Path],
        name: str,
        *,
        column: str = "DATA",
        field: str | None = None,
        stokes: str = "I",
        gains: str | Path | None = None,
        scale_weights: bool = True,
        weights_from: str = "WEIGHT",
        pointing: wording.Centre = None,
        spw: str | None = None,
        template: bool = False,
        independent: bool = False,
        bits: int = 0,
    ) -> ObservationInfo:
        """Send one or more Measurement Sets or MSv4s, and wait. If interrupted, call it again.

        `gains` is an H5parm, by which the data are corrected first. The other options are those
        of `skyfacet ingest`.
        """
        paths = [path] if isinstance(path, str | Path) else path
        files = open_files(
            paths,
            column,
            field,
            stokes,
            gains=gains,
            scale_weights=scale_weights,
            weights=weights_from,
            pointing=wording.direction(pointing),
            wanted=wording.selection(spw, independent=independent),
            template=template,
        )
        with display.progress_bar("Ingesting") as update:
            return self.client.ingest(
                files, name, independent=independent, bits=bits, progress=update
            )

    def suggest(
        self, names: str | Sequence[str], size: int | None = None, scale: "Written | None" = None
    ) -> ImageSuggestion:
        """Suggest the image size and scale that suit the data, with reasons.

        Give one to have the other fit it.
        """
        return self.client.suggest(names, size, wording.pixel(scale))

    @with_options
    def invert(
        self,
        names: str | Sequence[str],
        size: int | None = None,
        scale: "Written | None" = None,
        *,
        height: int | None = None,
        channels_out: int = 1,
        intervals_out: int = 1,
        cube: bool = False,
        rest_frequency: "Written | None" = None,
        common_beam: bool = False,
        fit_order: int | None = None,
        stokes: str | None = None,
        parang: bool = False,
        make_psf: bool = False,
        subtract: Sky | None = None,
        gains: Run | str | Path | Sequence[Run | str | None] | None = None,
        add_to: Run | str | None = None,
        mask: Sky | None = None,
        continue_from: Sky | None = None,
        follow: bool = False,
        selection: Selecting,
        weighting: Weights,
        cleaning: AnyCleaning,
        aim: Pointed,
        options: Running,
    ) -> Run:
        """Image one or more observations, and with `niter` clean the image.

        A size or a scale that is left out is as `suggest` gives it. With a `height`, the image is
        not square, and `size` is its width. With `follow`, the observation may still be open.
        A list of `gains` has one for each observation. `add_to` names a deep image that they join.
        """
        deep, pixel = _id(add_to), wording.pixel(scale)
        if deep:
            image = cycling.image_of(self.client, deep, size, pixel, height)
        else:
            image = self.client.suggest(names, size, pixel, stokes, height, follow).image
        with display.progress_bar("Sending the model") as update:
            status = self.client.invert(
                names,
                image,
                options,
                selection=selection,
                channels_out=channels_out,
                intervals_out=intervals_out,
                cube=cube,
                rest_frequency=None
                if rest_frequency is None
                else quantities.frequency(rest_frequency),
                common_beam=common_beam,
                fit_order=fit_order,
                stokes=stokes,
                parang=parang,
                weighting=weighting,
                psf=make_psf,
                follow=follow,
                subtract=None if subtract is None else _model(subtract),
                gains=list(map(_id, gains)) if isinstance(gains, list | tuple) else _id(gains),
                add_to=deep,
                continue_from=None if continue_from is None else _model(continue_from),
                cleaning=cleaning,
                pointing=aim,
                mask=None if mask is None else _model(mask, "mask"),
                progress=update,
            )
        return Run(self.client, status.id)

    @with_options
    def predict(
        self,
        name: str,
        model: Sky,
        *,
        stokes: str | None = None,
        gains: Run | str | Path | None = None,
        centre: Centred,
        options: Running,
    ) -> Run:
        """Predict the visibilities that a model in Jy/pixel would give in an observation.

        A source list that has Q, U or V needs `stokes`, which names the one parameter to predict.
        With `gains`, the visibilities have the errors that that run corrects, or an H5parm has.
        """
        solved = gains.id if isinstance(gains, Run) else gains
        with display.progress_bar("Sending the model") as update:
            status = self.client.predict(
                name, _model(model), options, update, centre=centre, stokes=stokes, gains=solved
            )
        return Run(self.client, status.id)

    @with_options
    def solve(
        self,
        name: str,
        model: Sky,
        *,
        refine: int = 0,
        directions: int = 0,
        regions: str | Path | None = None,
        search: bool = False,
        outliers: float = 0.0,
        selection: Selecting,
        solving: Solving,
        options: Running,
    ) -> Run:
        """Find the antennas' gains, taking a model for the true sky.

        `refine` further passes improve a chain of gains, in which the brightest `directions` and
        the sources in a DS9 file's `regions` have their own. `search` finds sources outside the
        image. `outliers` is the threshold for rejecting residuals.
        """
        require_passes(refine, bool(directions or regions or search))
        circles = self._circles(regions, name, selection)
        passes = [Refinement(directions=directions, regions=circles, search=search)] * refine
        with display.progress_bar("Sending the model") as update:
            status = self.client.solve(
                name,
                _model(model),
                solving,
                options,
                selection=selection,
                refinements=passes,
                outliers=outliers,
                progress=update,
            )
        return Run(self.client, status.id)

    @with_options
    def selfcal(
        self,
        names: str | Sequence[str],
        size: int | None = None,
        scale: "Written | None" = None,
        *,
        height: int | None = None,
        cycles: int | None = None,
        cycle: str | Sequence[str] = (),
        parent: Run | str | None = None,
        model: Sky | None = None,
        regions: str | Path | None = None,
        mask: Sky | None = None,
        follow: bool = False,
        selection: Selecting,
        weighting: Weights,
        solving: SolvingInCycles,
        strategy: SelfcalStrategy,
        final: FinalCleaning,
        aim: Pointed,
        options: Running,
    ) -> Run:
        """Clean, solve for the antennas' gains and correct the data, in cycles, as one run.

        Each text in `cycle` changes one cycle, as in `"2:seconds=5min"`. `parent` is the command's
        `--from`: a run, or `"RUN:CYCLE"`, to go on from. `model` is a sky to begin with.
        With `follow`, the run waits for an ingest's seal.
        """
        cycle = [cycle] if isinstance(cycle, str) else cycle
        origin = parent.id if isinstance(parent, Run) else parent
        start = cycling.parent_named(self.client, origin) if origin else None
        sky = None if model is None else _model(model)
        if earlier := start.run if start else cycling.run_of(self.client, sky):
            image = cycling.image_of(self.client, earlier, size, wording.pixel(scale), height)
        else:
            pixel = wording.pixel(scale)
            image = self.client.suggest(names, size, pixel, height=height, follow=follow).image
        with display.progress_bar("Sending the mask") as update:
            status = self.client.selfcal(
                names,
                image,
                options,
                cycles=cycling.cycles(cycles, final, solving, cycle, start.cycle if start else 0),
                cleaning=final,
                selection=selection,
                weighting=weighting,
                mask=None if mask is None else _model(mask, "mask"),
                parent=start,
                model=sky,
                regions=self._circles(regions, names, selection),
                strategy=strategy,
                follow=follow,
                pointing=aim,
                progress=update,
            )
        return Run(self.client, status.id)

    @with_options
    def mosaic(
        self,
        runs: Sequence[Run | str],
        size: int | None = None,
        scale: "Written | None" = None,
        *,
        height: int | None = None,
        centre: wording.Centre = None,
        primary_beam: str = "auto",
        options: Running,
    ) -> Run:
        """Join complete runs' images or cubes, weighted by their primary beams and noise.

        By default the mosaic holds them all, with the finest of their pixels.
        """
        status = self.client.mosaic(
            [each.id if isinstance(each, Run) else each for each in runs],
            options,
            size=size,
            height=height,
            pixel=wording.pixel(scale),
            centre=wording.direction(centre),
            primary_beam=primary_beam,
        )
        return Run(self.client, status.id)

    def _circles(
        self, regions: str | Path | None, names: str | Sequence[str], selection: Selection
    ) -> tuple[SkyCircle, ...]:
        if regions is None:
            return ()
        return regions_in(str(regions), self.client, self.client.find(names)[0].name, selection)

    def run(self, id: str) -> Run:
        """Look up a run by its id, whoever submitted it."""
        return Run(self.client, self.client.status(id).id)

    def runs(self) -> list[Run]:
        """List the active runs and the last 100 to end, oldest first."""
        return [Run(self.client, each.id) for each in self.client.runs(recent=True)]


def _model(sky: Sky, role: Role = "model") -> AnyModel:
    if isinstance(sky, Run):
        return sky.id
    return sky if isinstance(sky, Model | SourceList) else model_named(sky, role)


def _id(run: Any) -> Any:
    return run.id if isinstance(run, Run) else run
