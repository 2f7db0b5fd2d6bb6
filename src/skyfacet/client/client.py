"""What users do with the service: whole jobs, each made of many requests."""

from __future__ import annotations

import getpass
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Self

import httpx

from skyfacet.client.address import Locator, locator
from skyfacet.client.api import Api, new_id
from skyfacet.client.connection import Connection
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.schemas import (
    DrainInfo,
    NewInvert,
    NewObservation,
    NewPredict,
    NewRun,
    NewSelfcal,
    NewSolve,
    NewStreamedObservation,
    ObservationInfo,
    Parent,
    PlanRequest,
    RunOptions,
    RunStatus,
    SimulationRecipe,
)
from skyfacet.science.calibration import Calibration
from skyfacet.science.cleaning import Cleaning
from skyfacet.science.selfcal import FINAL_CLEANING, Cycle, default_cycles
from skyfacet.science.suggestion import Suggestion, suggest
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.selection import EVERYTHING, Selection
from skyfacet.sky import ImageGeometry, Stokes, stokes_in, stokes_name
from skyfacet.storage.store import checksum

if TYPE_CHECKING:
    import numpy as np
    import xarray
    from astropy.table import QTable
    from numpy.typing import NDArray

    from skyfacet.chunks import Chunk
    from skyfacet.client.models import Model
    from skyfacet.client.parallel import Progress
    from skyfacet.formats.sorting import Recording


class RunEndedError(SkyfacetError):
    """The run failed or was cancelled."""

    def __init__(self, status: RunStatus) -> None:
        ending = f"failed: {status.error}" if status.state == "failed" else "was cancelled."
        super().__init__(f"Run {status.id} {ending}")
        self.status = status


class Client(Api):
    """A connection to a cluster, through any of its nodes. Safe to share between threads.

    With no arguments it finds the service as the `skyfacet` command does, but never starts one.
    `url` may list several nodes, with commas. An ordinary call gives up after `patience` seconds
    without an answer; a submit tries for 4 times as long, and a transfer for 120 times.
    Every try of every request passes through `transport`, except those of an ingest that is
    spread over several processes.
    """

    def __init__(
        self,
        url: str | None = None,
        token: str | None = None,
        *,
        home: str | Path | None = None,
        locate: Locator | None = None,
        owner: str | None = None,
        patience: float = 30.0,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        locate = locate or locator(url, token, Path(home) if home else None)
        super().__init__(Connection(locate, patience, transport))
        self.owner = owner or _user_name()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.connection.close()

    def await_drain(self, node: str) -> DrainInfo:
        """Wait until the node can be stopped at no cost."""
        while (found := self.drain_status(node)).state == "draining":
            time.sleep(0.25)
        if found.state == "active":
            raise ConflictError(f"Node {node} is not being drained: `skyfacet drain` it again.")
        return found

    def ingest(
        self,
        source: str | Path | Recording,
        name: str,
        *,
        processes: int | None = None,
        progress: Progress | None = None,
    ) -> ObservationInfo:
        """Send a Measurement Set or an MSv4, or what is left of it after an interruption.

        `skyfacet.formats.recordings.open_recording` chooses a column, a field and Stokes
        parameters. Those other than I become NAME.Q, NAME.U and NAME.V; the first is returned.
        """
        from skyfacet.client.ingest import Source, ingest, observations_of, suitable_processes
        from skyfacet.formats.recordings import open_recording

        recording = open_recording(source) if isinstance(source, str | Path) else source
        wanted = observations_of(recording, name, self.owner)
        processes = processes or suitable_processes(recording.visibilities * len(wanted))
        return ingest(self, wanted, Source.from_recording(recording), processes, progress)[0]

    def simulate(
        self,
        preset: str,
        name: str,
        *,
        seed: int = 0,
        options: Mapping[str, float] | None = None,
        streamed: bool = False,
        shard: tuple[int, int] = (0, 1),
        processes: int | None = None,
        progress: Progress | None = None,
    ) -> ObservationInfo:
        """Ingest a simulated observation, or with `streamed` only the recipe for it.

        Shard (i, n) sends every n-th chunk from chunk i on; the last shard to finish seals.
        """
        from skyfacet.client import ingest

        recipe = SimulationRecipe(
            preset=preset, seed=seed, options=dict(sorted((options or {}).items()))
        )
        if streamed:
            ingest.require_unused(self, name)
            return self.add_streamed(name, NewStreamedObservation(owner=self.owner, recipe=recipe))
        index, shards = shard
        if not 0 <= index < shards:
            raise BadInputError(f"Number {shards} shards from 0/{shards} to {shards - 1}/{shards}.")
        simulation = ingest.simulation_of(recipe)
        new = NewObservation(
            owner=self.owner,
            pointing=simulation.pointing,
            fingerprint=f"simulated-{checksum(recipe.model_dump_json().encode())}",
            recipe=recipe,
            contents=simulation.contents,
        )
        source = ingest.Source.from_recipe(recipe, index, shards)
        processes = processes or ingest.suitable_processes(simulation.visibilities // shards)
        return ingest.ingest(self, {name: new}, source, processes, progress)[0]

    def suggest(
        self,
        names: str | Sequence[str],
        size: int | None = None,
        pixel: float | None = None,
        stokes: str | None = None,
    ) -> Suggestion:
        """An image that suits the observations, with whichever of `size` and `pixel` is given."""
        if size is not None and pixel is not None:
            return Suggestion(ImageGeometry(size, pixel), ())
        return suggest([self.extent(each.name) for each in self.find(names, stokes)], size, pixel)

    def plan(
        self,
        name: str,
        image: ImageGeometry,
        options: RunOptions | None = None,
        *,
        weighting: Weighting = NATURAL,
        subtracting: bool = False,
    ) -> dict[str, float]:
        """What the last pass of such an invert would need, without running it."""
        request = PlanRequest(
            observation=name,
            image=image,
            options=options or RunOptions(),
            weighting=weighting,
            subtract="any" if subtracting else None,
        )
        return self.estimate(request, self.observation(name).accepted.chunks)

    def invert(
        self,
        names: str | Sequence[str],
        image: ImageGeometry,
        options: RunOptions | None = None,
        *,
        selection: Selection = EVERYTHING,
        channels_out: int = 1,
        stokes: str | None = None,
        weighting: Weighting = NATURAL,
        psf: bool = False,
        subtract: Model | str | None = None,
        gains: str | None = None,
        cleaning: Cleaning | None = None,
        mask: Model | str | None = None,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that makes the dirty image, and return without waiting for it.

        With `psf` it makes that product too. `subtract` is a model, or the id of a complete invert
        run, to take from the data first; `progress` follows its upload. `gains` is a run whose
        gains correct the data. Several observations are imaged together. `channels_out`, or
        `stokes` such as "IQUV", gives a product for each. With `cleaning`, `image` is the restored
        image, and there are `dirty`, `psf`, `model` and `residual` too.
        """
        options = options or RunOptions()
        name, *combined = (each.name for each in self.find(names, stokes))
        stored = partial(self._overlay_id, name, image, options, progress)
        new = NewInvert(
            owner=self.owner,
            observation=name,
            image=image,
            options=options,
            weighting=weighting,
            psf=psf,
            subtract=stored(subtract),
            cleaning=cleaning,
            mask=stored(mask),
            gains=gains,
            combined=combined,
            selection=selection,
            channels_out=channels_out,
            stokes=list(stokes_in(stokes)) if stokes is not None else [],
        )
        return self._queue(new)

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
        mask: Model | str | None = None,
        parent: Parent | None = None,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that cleans and solves for gains in `cycles`, and ends with `cleaning`.

        With a `parent`, it goes on from the end of one of that run's cycles.
        """
        options = options or RunOptions()
        name, *combined = (each.name for each in self.find(names))
        defaults = default_cycles(done=parent.cycle if parent else 0)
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
            mask=self._overlay_id(name, image, options, progress, mask),
            parent=parent,
        )
        return self._queue(new)

    def find(self, names: str | Sequence[str], stokes: str | None = None) -> list[ObservationInfo]:
        """The observations of these names, or else those that hold these parameters of them."""
        if not names:
            raise BadInputError("Name at least one observation.")
        names = [names] if isinstance(names, str) else names
        if stokes is None:
            return list(map(self.observation, names))
        return [self._holder(name, each) for each in stokes_in(stokes) for name in names]

    def predict(
        self,
        name: str,
        model: Model | str,
        options: RunOptions | None = None,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that predicts a model, which may be the id of a complete invert run."""
        options = options or RunOptions()
        model = self._model_id(name, model, options, progress)
        return self._queue(
            NewPredict(owner=self.owner, observation=name, model=model, options=options)
        )

    def solve(
        self,
        name: str,
        model: Model | str,
        calibration: Calibration | None = None,
        options: RunOptions | None = None,
        *,
        selection: Selection = EVERYTHING,
        residual: bool = False,
        gains: str | None = None,
        progress: Progress | None = None,
    ) -> RunStatus:
        """Queue a run that finds the antennas' gains, taking the model for the true sky.

        With `residual`, the same pass images the data minus the model, after correcting them by
        the `gains` of an earlier run, if one is named.
        """
        options = options or RunOptions()
        new = NewSolve(
            owner=self.owner,
            observation=name,
            model=self._model_id(name, model, options, progress),
            calibration=calibration or Calibration(),
            selection=selection,
            residual=residual,
            gains=gains,
            options=options,
        )
        return self._queue(new)

    def wait(
        self,
        run: str,
        timeout: float | None = None,
        watch: Callable[[RunStatus | None], None] | None = None,
    ) -> RunStatus:
        """Return once the run is complete, however long the cluster is away meanwhile.

        Raises `RunEndedError` if it ends otherwise. `watch` sees each status, or None in an outage.
        """
        began = time.monotonic()
        with suppress(UnavailableError):
            self.nodes()
        while True:
            status = None
            with suppress(UnavailableError):
                status = self.status(run)
            if watch:
                watch(status)
            if status and status.state == "complete":
                return status
            if status and status.ended:
                raise RunEndedError(status)
            waited = time.monotonic() - began
            if timeout is not None and waited > timeout:
                raise TimeoutError(f"Run {run} is not complete after {timeout:g} seconds.")
            time.sleep(min(max(waited / 100, 0.03), 2.0))  # at most 1% is added to a long run

    def image(self, run: str, product: str = "image") -> NDArray[np.floating]:
        """The whole [y, x] image of a complete invert run, in Jy/beam."""
        from skyfacet.client.results import RemoteImage

        return RemoteImage(self, run, product).region(slice(None), slice(None))

    def open_image(self, run: str, product: str = "image") -> xarray.Dataset:
        """The image, lazily: only the parts that are used are fetched."""
        from skyfacet.client.lazy import lazy_dataset
        from skyfacet.client.results import RemoteImage

        return lazy_dataset(RemoteImage(self, run, product))

    def gains(self, run: str, product: str | None = None) -> xarray.Dataset:
        """One of the run's `gain_tables`, by default the last, as [time, frequency, antenna]."""
        from skyfacet.client.results import fetch_gains

        return fetch_gains(self, run, product)

    def visibilities(self, run: str) -> Iterator[Chunk]:
        """Every chunk of a complete predict run, in order."""
        from skyfacet.client.results import all_predicted

        return all_predicted(self, run)

    def sources(self, run: str) -> QTable:
        """The source list of a run that has cleaned, brightest first."""
        from skyfacet.client.results import fetch_sources

        return fetch_sources(self, run)

    def export_image(
        self, run: str, path: str | Path, progress: Progress | None = None, product: str = "image"
    ) -> None:
        """Write a FITS file, or a Zarr group if the path ends in .zarr. It appears only whole."""
        from skyfacet.client.parallel import reporting
        from skyfacet.client.results import RemoteImage
        from skyfacet.formats import fits

        image = RemoteImage(self, run, product)
        info, label = image.info, image.label()
        pieces = reporting(image.pieces(), len(info.tiles), progress)
        if Path(path).suffix == ".zarr":
            from skyfacet.formats import zarr

            zarr.write_image(
                path, info.geometry, info.pointing, pieces, info.dtype, info.tile, label
            )
        else:
            fits.write_image(path, info.geometry, info.pointing, pieces, info.dtype, label)

    def export_to_ms(self, run: str, path: str | Path, progress: Progress | None = None) -> None:
        """Write a complete predict run to MODEL_DATA of the Measurement Set that was ingested."""
        from skyfacet.client.parallel import reporting
        from skyfacet.formats.ms import write_model_column

        status = self.status(run)
        if status.kind == "predict":
            self.require_stokes_i(status.observation)
        chunks = reporting(self.visibilities(run), status.chunks, progress)
        write_model_column(path, ((chunk.sampling, chunk.visibilities) for chunk in chunks))

    def require_stokes_i(self, name: str) -> None:
        """Refuse an observation whose prediction cannot be written to a Measurement Set."""
        if (stokes := self.observation(name).pointing.stokes) != "I":
            raise BadInputError(
                f"{name} holds Stokes {stokes}, and only Stokes I can be written to MODEL_DATA: "
                "predict without --to-ms, and read the visibilities with the Python client."
            )

    def _holder(self, name: str, stokes: Stokes) -> ObservationInfo:
        for candidate in (stokes_name(name, stokes), name):
            with suppress(NotFoundError):
                if (found := self.observation(candidate)).pointing.stokes == stokes:
                    return found
        raise NotFoundError(f"There is no Stokes {stokes} of {name}: ingest it with --stokes.")

    def _model_id(
        self, name: str, model: Model | str, options: RunOptions, progress: Progress | None
    ) -> str:
        """Upload the model, unless it is an id already."""
        if isinstance(model, str):
            return model
        from skyfacet.client.models import upload_model

        pointing = self.observation(name).pointing
        if model.check_pointing:
            model.check_pointing(pointing)
        self.plan(name, model.geometry, options)  # to be refused before anything is stored
        self.nodes()
        return upload_model(self, model, pointing, progress)

    def _overlay_id(
        self,
        name: str,
        image: ImageGeometry,
        options: RunOptions,
        progress: Progress | None,
        model: Model | str | None,
    ) -> str | None:
        """Of a model or a mask, which must have the image's pixels."""
        if model is not None and not isinstance(model, str):
            image.require_pixels_of(model.geometry)
        return None if model is None else self._model_id(name, model, options, progress)

    def _queue(self, new: NewRun) -> RunStatus:
        id, inverting = new_id(), new if isinstance(new, NewInvert) else None
        found = self.find(inverting.observations if inverting else new.observation)
        # Each sub-band is planned by itself, from a sweep of the whole chunk table.
        chunks = sum(each.accepted.chunks for each in found)
        chunks *= inverting.channels_out if inverting else 1
        try:
            return self.submit(id, new, chunks)
        except UnavailableError as error:
            sentence = f"{str(error).rstrip('.')} (if the run was queued after all, it is {id})."
            raise type(error)(sentence, error.retry_after) from error


def _user_name() -> str:
    try:
        return os.environ.get("SKYFACET_USER") or getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        return f"uid{os.getuid()}"
