"""Queueing runs: finding their observations, uploading their models, and submitting them."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from pydantic import ValidationError

from skyfacet.api.schemas import (
    MAX_PORTIONS,
    NewDynspec,
    NewInvert,
    NewMosaic,
    NewPredict,
    NewRegroup,
    NewRun,
    NewSelfcal,
    NewSolve,
    ObservationInfo,
    Parent,
    PlanRequest,
    RunOptions,
    RunStatus,
)
from skyfacet.client.api import Api, new_id
from skyfacet.client.inputs import is_h5parm
from skyfacet.client.nights import added_to, aim_of, paired
from skyfacet.data.contents import band_centre_and_width
from skyfacet.data.options import refusing_empty
from skyfacet.data.planes import SpectralFrame
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import (
    Direction,
    ImageGeometry,
    Pointing,
    Stokes,
    is_rounding_of,
    one_stokes,
    stokes_in,
    stokes_name,
    stokes_read,
)
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.science.calibration import Calibration, Refinement, SkyCircle
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Cycle, Strategy, default_cycles
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.suggestion import ImageSuggestion, ImagingLimits, suggest
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.system.machine import usable_memory

if TYPE_CHECKING:
    from skyfacet.client.models import AnyModel, Model
    from skyfacet.client.parallel import Progress
    from skyfacet.formats.rendering import Baselines

_WIDEST_QUICK_UPLOAD = 2**14  # pixels of a model, which then has a GiB


class Jobs(Api):
    """The client's methods for queueing runs: invert, predict, solve, selfcal and regroup."""

    owner: str
    """The owner that is recorded for new runs and observations, if the token is the cluster's
    own."""

    def suggest(
        self,
        names: str | Sequence[str],
        size: int | None = None,
        pixel: float | None = None,
        stokes: str | None = None,
        height: int | None = None,
        follow: bool = False,
    ) -> ImageSuggestion:
        """Suggest an image's size and scale for the observations, keeping whichever of them is
        given.

        With a `height`, the image is not square, and `size` is its width. A run that is to `follow`
        an ingest must be given both.
        """
        if height is not None:
            if size is None:
                raise BadInputError("An image's height needs its width: give --size too.")
            square = self.suggest(names, max(size, height), pixel, stokes, follow=follow)
            image = ImageGeometry.rectangle(size, height, square.image.pixel)
            return ImageSuggestion(image, square.reasons)
        if size is not None and pixel is not None:
            return ImageSuggestion(ImageGeometry(size, pixel), ())
        found = self.find(names, stokes)
        if follow and any(each.state == "open" for each in found):
            raise BadInputError(
                "No image can be suggested until all the data are here: give --size and --scale."
            )
        extents = [self.extent(each.name) for each in found]
        # With no nodes, the command is about to start its own on this machine.
        memory = (
            sum(each.facet_memory for each in self.nodes() if each.cores) or usable_memory() / 3
        )
        return suggest(extents, size, pixel, memory)

    @refusing_empty
    def plan(
        self,
        name: str,
        image: ImageGeometry,
        options: RunOptions | None = None,
        *,
        weighting: Weighting = NATURAL,
        subtracting: bool = False,
    ) -> dict[str, float]:
        """Return the memory and time that the last pass of an invert would need, without running
        it.
        """
        request = PlanRequest(
            observation=name,
            image=image,
            options=options or RunOptions(),
            weighting=weighting,
            subtract="any" if subtracting else None,
        )
        return self.estimate(request, self.observation(name).accepted.chunks)

    @refusing_empty
    def invert(
        self,
        names: str | Sequence[str],
        image: ImageGeometry,
        options: RunOptions | None = None,
        *,
        selection: Selection = EVERYTHING,
        channels_out: int = 1,
        intervals_out: int = 1,
        cube: bool = False,
        rest_frequency: float | None = None,
        spectral_frame: SpectralFrame | None = None,
        common_beam: bool = False,
        fit_order: int | None = None,
        stokes: str | None = None,
        parang: bool = False,
        weighting: Weighting = NATURAL,
        psf: bool = False,
        subtract: AnyModel | None = None,
        gains: str | Path | Sequence[str | None] | None = None,
        add_to: str | None = None,
        cleaning: Cleaning | None = None,
        mask: AnyModel | None = None,
        continue_from: AnyModel | None = None,
        pointing: Direction | None = None,
        follow: bool = False,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that makes the dirty image, and return without waiting for it.

        With `psf` it makes that product too. `subtract` is a model, or the id of a complete invert
        run, to take from the data first; `progress` follows its upload. `gains` is a run whose
        gains correct the data, or an H5parm. Several observations make one image. `channels_out`,
        `intervals_out`, or `stokes` such as "IQUV", gives products for each. With `cleaning`,
        `image` is the restored image, and there are `dirty`, `psf`, `model` and `residual` too.
        A clean goes on from the model `continue_from` and restores it, but never what `subtract`
        took. `pointing` is where the antennas pointed, in J2000 radians, if not where the data say.
        With `cube` the planes suit `export_cube`, whose file has the `rest_frequency` in Hz, and
        with `common_beam` their images are smoothed to one beam. `fit_order` is that of a
        polynomial to take out of each pixel's spectrum. A `spectral_frame`, "barycentric" or
        "lsrk", aligns the sub-bands of all times in that frame. With `follow`, the observation may
        still be open, and the run completes after its seal. `parang` turns Q and U from the feeds'
        frame to the sky's. A list of `gains` has a run or None for each observation. With `add_to`,
        they join the observations of that run, and cleaning goes on from its model.
        """
        options, nightly = options or RunOptions(), dict[str, str]()
        if add_to or not isinstance(gains, str | Path | None):
            if add_to and (continue_from is not None or not cleaning):
                raise BadInputError("--add-to cleans on from its run: give --niter, no --continue.")
            names, nightly = self.nights(names, gains, add_to, stokes)
            gains, continue_from = None, add_to or continue_from
            pointing = pointing or aim_of(self, add_to)
        if parang:
            self.find(names, stokes_read(stokes, parang))  # which says if Q or U is missing
        name, *combined = (each.name for each in self.find(names, stokes))
        with (
            self.gains_uploader([name, *combined], gains, selection) as applied,
            self.model_uploader(
                [name, *combined],
                options,
                progress,
                image,
                selection,
                weighting,
                may_sum=continue_from is None,
                follow=follow,
                prefers_sum=is_h5parm(gains),
            ) as stored,
        ):
            new = NewInvert(
                owner=self.owner,
                observation=name,
                image=image,
                options=options,
                weighting=weighting,
                psf=psf,
                subtract=None if subtract is None else stored(subtract, any_pixels=True),
                continue_from=None if continue_from is None else stored(continue_from),
                cleaning=cleaning,
                mask=None if mask is None else stored(mask),
                gains=applied,
                nightly_gains=nightly,
                combined=combined,
                selection=selection,
                channels_out=channels_out,
                intervals_out=intervals_out,
                cube=cube,
                rest_frequency=rest_frequency,
                spectral_frame=spectral_frame,
                common_beam=common_beam,
                fit_order=fit_order,
                stokes=list(stokes_in(stokes)) if stokes is not None else [],
                parang=parang,
                pointing=pointing,
                follow=follow,
            )
            return self._queue(new)

    @refusing_empty
    def dynspec(
        self,
        name: str,
        places: Sequence[Direction],
        options: RunOptions | None = None,
        *,
        selection: Selection = EVERYTHING,
        subtract: AnyModel | None = None,
        gains: str | None = None,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that finds the brightness in every dump and channel, at up to 1,000 places.

        `places` are in J2000 radians. The rest is as for `invert`.
        """
        options = options or RunOptions()
        with self.model_uploader(
            [name], options, progress, None, selection, may_sum=True
        ) as stored:
            new = NewDynspec(
                owner=self.owner,
                observation=name,
                places=list(places),
                subtract=None if subtract is None else stored(subtract, any_pixels=True),
                gains=gains,
                selection=selection,
                options=options,
            )
            return self._queue(new)

    @refusing_empty
    def selfcal(
        self,
        names: str | Sequence[str],
        image: ImageGeometry,
        options: RunOptions | None = None,
        *,
        cycles: Sequence[Cycle] | None = None,
        cleaning: Cleaning = FINAL_CLEANING,
        selection: Selection = EVERYTHING,
        weighting: Weighting = NATURAL,
        mask: AnyModel | None = None,
        parent: Parent | None = None,
        model: AnyModel | None = None,
        strategy: Strategy | None = None,
        regions: Sequence[SkyCircle] = (),
        pointing: Direction | None = None,
        follow: bool = False,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that cleans and solves for gains in `cycles`, and ends with `cleaning`.

        With a `parent`, it goes on from the end of one of that run's cycles. With a `model`,
        the first gains are solved against that. With `follow`, it waits for an ingest's seal.
        """
        options = options or RunOptions()
        name, *combined = (each.name for each in self.find(names))
        defaults = default_cycles(done=parent.cycle if parent else 0)
        with self.model_uploader(
            [name, *combined], options, progress, image, selection, follow=follow
        ) as stored:
            new = NewSelfcal(
                owner=self.owner,
                observation=name,
                combined=combined,
                image=image,
                options=options,
                selection=selection,
                weighting=weighting,
                cycles=list(defaults if cycles is None else cycles),
                cleaning=cleaning,
                mask=None if mask is None else stored(mask),
                parent=parent,
                model=None if model is None else stored(model),
                strategy=strategy or Strategy(),
                regions=list(regions),
                pointing=pointing,
                follow=follow,
            )
            return self._queue(new)

    def find(self, names: str | Sequence[str], stokes: str | None = None) -> list[ObservationInfo]:
        """Look up observations by name, or with `stokes`, those that hold those
        parameters of each.
        """
        if not names:
            raise BadInputError("Name at least one observation.")
        names = [names] if isinstance(names, str) else names
        if stokes is None:
            return list(map(self.observation, names))
        parameters = stokes_in(stokes)
        holders = [self._stokes_observations(name, parameters) for name in names]
        return [
            each for of_one_parameter in zip(*holders, strict=True) for each in of_one_parameter
        ]

    @refusing_empty
    def predict(
        self,
        name: str,
        model: AnyModel,
        options: RunOptions | None = None,
        progress: Progress | None = None,
        *,
        stokes: str | None = None,
        centre: Direction | None = None,
        as_subtracted: bool = False,
        needed: Selection | None = None,
        gains: str | Path | None = None,
    ) -> RunStatus:
        """Queue a run that predicts a model, which may be the id of a complete invert run.

        `centre` is the model's, in J2000 radians, if it is not the phase centre. The visibilities
        are always for the observation's own phase centre. `as_subtracted` takes a model's id as
        `subtract` does: about its own centre, and for a run that has a continuum, as that. With
        `needed`, its planes need only reach the channels that this selects. `gains` names a run
        whose errors the visibilities are given, as the inverse of its correction, or an H5parm.

        A predict is of one Stokes parameter: the observation's, or else `stokes`. A source list
        that has Q, U or V is refused for an observation of Stokes I, unless `stokes` is given.
        """
        from skyfacet.client.models import SourceList  # which loads NumPy

        options = options or RunOptions()
        if stokes is not None:
            name = self.find(name, one_stokes(stokes))[0].name
        elif isinstance(model, SourceList) and self.observation(name).pointing.stokes == "I":
            model.require_unpolarised()
        with (
            self.gains_uploader([name], gains, needed or EVERYTHING, divides=False) as applied,
            self.model_uploader(
                [name],
                options,
                progress,
                None,
                Selection(centre=centre),
                flagged=True,
                may_sum=True,
                prefers_sum=is_h5parm(gains),
            ) as stored,
        ):
            new = NewPredict(
                owner=self.owner,
                observation=name,
                model=stored(model),
                centre=centre,
                as_subtracted=as_subtracted,
                needed=needed,
                gains=applied,
                options=options,
            )
            return self._queue(new)

    @refusing_empty
    def solve(
        self,
        name: str,
        model: AnyModel,
        calibration: Calibration | None = None,
        options: RunOptions | None = None,
        *,
        selection: Selection = EVERYTHING,
        residual: bool = False,
        gains: str | None = None,
        refinements: Sequence[Refinement] = (),
        outliers: float = 0.0,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that finds the antennas' gains, taking the model for the true sky.

        With `residual`, the same pass images the data minus the model, after correcting them by
        the `gains` of an earlier run, if one is named. Each of `refinements` is one more pass,
        which improves a whole chain of gains; they begin from `gains`, if those are named.
        `outliers` is the threshold for rejecting residuals: 3.6 medians is usual, and 0 keeps all.
        """
        options = options or RunOptions()
        needs_pixels = residual or gains or any(each.needs_pixels for each in refinements)
        with self.model_uploader(
            [name], options, progress, None, selection, may_sum=not needs_pixels
        ) as stored:
            new = NewSolve(
                owner=self.owner,
                observation=name,
                model=stored(model),
                calibration=calibration or Calibration(),
                selection=selection,
                residual=residual,
                refinements=tuple(refinements),
                outliers=outliers,
                gains=gains,
                options=options,
            )
            return self._queue(new)

    def mosaic(
        self,
        runs: str | Sequence[str],
        options: RunOptions | None = None,
        *,
        size: int | None = None,
        height: int | None = None,
        pixel: float | None = None,
        centre: Direction | None = None,
        primary_beam: str = "auto",
        cube: bool | None = None,
        rest_frequency: float | None = None,
    ) -> RunStatus:
        """Queue a run that joins images or cubes into the products `image` and `weight`.

        Args:
            runs: that are complete, and have restoring beams.
            size: in pixels. By default the mosaic is the least rectangle that holds every image.
            height: if it is not the same as `size`.
            pixel: in radians. By default it is the finest of the runs'.
            centre: in J2000 radians. By default it is the mean of the runs'.
            primary_beam: "meerkat", "airy", "airy:13.5m" or "none", if not each run's own.
            cube: whether the planes are meant for one file. By default, as the first run's.
            rest_frequency: in Hz, for that file. Likewise.
        """
        runs = [runs] if isinstance(runs, str) else list(runs)
        first = self.status(runs[0]).description if runs else None
        new = NewMosaic(
            owner=self.owner,
            runs=runs,
            size=size,
            height=height,
            pixel=pixel,
            centre=centre,
            primary_beam=primary_beam,
            cube=bool(first and first.is_one_file) if cube is None else cube,
            rest_frequency=rest_frequency or (first.rest_frequency if first else None),
            options=options or RunOptions(),
        )
        return self._queue(new)

    def regroup(
        self, name: str, copy: str, shuffle: bool = True, options: RunOptions | None = None
    ) -> RunStatus:
        """Queue a run that copies an observation into chunks that are compact on the uv plane.

        Only chunks that an archive has pushed need this: `ingest` sorts them itself.

        Args:
            name: of a sealed observation, which is left as it is.
            copy: the name of the new observation, which is sealed when the run is complete.
            shuffle: sort up to a terabyte together, for which the store needs room for a second,
                temporary copy. Otherwise only what one gridder can hold is sorted together.
        """
        options = options or RunOptions()
        new = NewRegroup(
            owner=self.owner, observation=name, name=copy, shuffle=shuffle, options=options
        )
        return self._queue(new)

    def _stokes_observations(
        self, name: str, parameters: Sequence[Stokes]
    ) -> list[ObservationInfo]:
        """Find the observation of each Stokes parameter of `name`, checking they share owner and
        source.
        """
        holders = [self._stokes_observation(name, each) for each in parameters]
        first = holders[0]
        with suppress(NotFoundError):
            first = self.observation(name)
        for other in holders:
            if other.id != first.id and self._origin(other) != self._origin(first):
                raise ConflictError(
                    f"{other.name} has another owner or source than {first.name}: "
                    "ingest all the Stokes parameters together under a new name."
                )
        return holders

    def _origin(self, observation: ObservationInfo) -> tuple[str, ...]:
        """Return an observation's owner and fingerprint, and those of its senders if several."""
        senders = self.ingest_progress(observation).deliveries if observation.senders > 1 else []
        declared = sorted(each.fingerprint for each in senders)
        return observation.owner, observation.fingerprint, *declared

    def _stokes_observation(self, name: str, stokes: Stokes) -> ObservationInfo:
        for candidate in (stokes_name(name, stokes), name):
            with suppress(NotFoundError):
                if (found := self.observation(candidate)).pointing.stokes == stokes:
                    return found
        raise NotFoundError(f"There is no Stokes {stokes} of {name}: ingest it with --stokes.")

    def nights(
        self,
        names: str | Sequence[str],
        gains: str | Path | Sequence[str | None] | None,
        add_to: str | None = None,
        stokes: str | None = None,
    ) -> tuple[list[str], dict[str, str]]:
        """Return the names that an `invert` with these arguments reads, and its `nightly_gains`."""
        names = [names] if isinstance(names, str) else names
        listed = [gains] * len(names) if isinstance(gains, str | Path | None) else gains
        if any(map(is_h5parm, listed)):
            raise BadInputError(
                "Among several gains, an H5parm is applied as its data are ingested: name the "
                "Measurement Set itself, or give --gains to `ingest`."
            )
        nights = paired(names, [str(each) if each else None for each in listed])
        nights = added_to(self, add_to, nights) if add_to else nights
        holders = ((self.find(name, stokes), own) for name, own in nights.items())
        return [*nights], {each.name: own for found, own in holders for each in found if own}

    def gains_uploader(
        self,
        names: Sequence[str],
        gains: str | Path | None,
        selection: Selection,
        keep: bool = True,
        divides: bool = True,
    ) -> AbstractContextManager[str | None]:
        """Give the id of one value of a job's `gains`, first uploading it if it is an H5parm."""
        if not (gains and is_h5parm(gains)):
            return nullcontext(str(gains) if gains else None)
        from skyfacet.client.uploaded_gains import uploaded_gains  # which loads h5py

        return uploaded_gains(self, gains, self.find(names), selection, keep, divides)

    @contextmanager
    def model_uploader(
        self,
        names: Sequence[str],
        options: RunOptions,
        progress: Progress | None,
        image: ImageGeometry | None,
        selection: Selection,
        weighting: Weighting = NATURAL,
        flagged: bool = False,
        may_sum: bool = False,
        follow: bool = False,
        keep: bool = True,
        prefers_sum: bool = False,
    ) -> Iterator[Callable[..., str]]:
        """Yield a function that uploads a model and returns its id.

        The model must have the pixels of `image`, if that is given, and the data's centre, unless
        the function is told that it may have `any_pixels`. A source list is drawn for the samples
        that the `selection` and the `weighting` keep at least, and for `flagged` ones if asked.
        If the run `may_sum`, a short list is summed where drawing is dearer or is refused, and
        always if it `prefers_sum`.

        What it uploads is deleted again if the run is refused, or if it is not to `keep` that.
        """
        sent = []

        def stored(model: AnyModel, any_pixels: bool = False) -> str:
            if isinstance(model, str):
                return model
            from skyfacet.client.models import SourceList  # which loads NumPy

            found = self.find(names)
            pointing = found[0].pointing.at(selection.centre)
            if isinstance(model, SourceList) or (model.terms and model.check_pointing):
                probed = selection if isinstance(model, SourceList) else None
                extents = [self.extent(each.name, flagged, True, probed) for each in found]
                pointing = _with_whole_band(pointing, extents)
            if not isinstance(model, SourceList):
                if (
                    any_pixels
                    and model.centre
                    and not is_rounding_of(model.centre, pointing.direction)
                ):
                    pointing = pointing.at(model.centre)
                return upload(model, pointing, any_pixels)
            baselines = _baselines(found, extents, pointing.direction, flagged).weighted(weighting)
            if not may_sum:
                return upload(model.drawn(pointing, image, baselines, weighting.max_uv), pointing)
            count = sum(each.accepted.visibilities for each in found)
            data = pointing, image, baselines, weighting.max_uv, count
            *better, last = model.models(*data, prefers_sum)
            for make in better:
                with suppress(BadInputError):
                    return upload(make(), pointing, must_fit=True)
            return upload(last(), pointing)

        def upload(
            model: Model, pointing: Pointing, any_pixels: bool = False, must_fit: bool = False
        ) -> str:
            if image and not any_pixels:
                image.require_pixels_of(model.geometry)
            sent.append(
                self._upload(names[0], model, options, progress, pointing, follow, must_fit)
            )
            return sent[-1]

        try:
            yield stored
        except UnavailableError:
            raise  # the run may have been queued
        except (SkyfacetError, ValidationError):
            keep = False
            raise
        finally:
            for id in () if keep else sent:
                with suppress(SkyfacetError):
                    self.delete_model(id)

    def _upload(
        self,
        name: str,
        model: Model,
        options: RunOptions,
        progress: Progress | None,
        pointing: Pointing,
        follow: bool = False,
        must_fit: bool = False,
    ) -> str:
        """Upload a model, once a plain pass of its size has been checked.

        Only its run knows all the memory that it needs, so a lack of that is left to the run. But
        not if the model `must_fit` such a pass, or would take long to upload in vain.
        """
        from skyfacet.client.models import upload_model

        if model.check_pointing:
            model.check_pointing(pointing)
        request = PlanRequest(observation=name, image=model.geometry, options=options)
        found = self.observation(name)
        if found.state == "sealed" or not follow:  # to be refused before anything is stored
            must_fit |= model.geometry.size > _WIDEST_QUICK_UPLOAD
            self.estimate(request, found.accepted.chunks, check=True, memory=must_fit)
        self.nodes()
        if model.centre and not is_rounding_of(model.centre, pointing.direction):
            pointing = pointing.at(model.centre)
        return upload_model(self, model, pointing, progress)

    def _queue(self, new: NewRun) -> RunStatus:
        id, imaging = new_id(), new if isinstance(new, PlanRequest) else None
        found = []
        if not isinstance(new, NewMosaic):
            found = self.find(imaging.observations if imaging else new.observation)
        # Each sub-band may be planned by itself, from a sweep of the whole chunk table.
        chunks = sum(each.accepted.chunks for each in found)
        chunks *= min(imaging.channels_out, MAX_PORTIONS) if imaging else 1
        try:
            return self.submit(id, new, chunks)
        except UnavailableError as error:
            sentence = f"{str(error).rstrip('.')} (if the run was queued after all, it is {id})."
            raise type(error)(sentence, error.retry_after) from error


def _with_whole_band(pointing: Pointing, extents: Sequence[ImagingLimits]) -> Pointing:
    """Give a pointing the band of some observations' channels, whatever they declare."""
    middle, width = band_centre_and_width((end, 0) for each in extents for end in each.band or ())
    return replace(pointing, frequency=middle, bandwidth=width)


def _baselines(
    found: Sequence[ObservationInfo],
    extents: Sequence[ImagingLimits],
    centre: Direction,
    flagged: bool,
) -> Baselines:
    """Bound some observations' baselines, about a phase centre."""
    import numpy as np

    from skyfacet.data.directions import PhaseShift
    from skyfacet.formats.rendering import Baselines

    bounds = []
    for each, extent in zip(found, extents, strict=True):
        sides = (extent.longest,) * 2 if flagged else (1.01 * extent.reach, extent.depth)
        shift = PhaseShift(each.pointing.direction, centre)
        own = np.reshape(extent.probes, (-1, 5))
        bounds.append(Baselines(*sides, extent.longest, own).shifted(shift))
    reach, depth, longest, probes = zip(*bounds, strict=True)
    return Baselines(max(reach), max(depth), max(longest), np.concatenate(probes))
