"""What users do with the service, apart from `jobs`: send data, wait, and fetch the results."""

from __future__ import annotations

import getpass
import os
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Self

import httpx

from skyfacet.api.schemas import (
    DrainInfo,
    NewObservation,
    NewStreamedObservation,
    ObservationInfo,
    RunStatus,
    SimulationRecipe,
)
from skyfacet.client.address import Locator, locator
from skyfacet.client.connection import Connection
from skyfacet.client.jobs import Jobs
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.store import checksum

if TYPE_CHECKING:
    import numpy as np
    import xarray
    from astropy.table import QTable
    from numpy.typing import NDArray

    from skyfacet.client.parallel import Progress
    from skyfacet.data.chunks import Chunk
    from skyfacet.formats.sorting import Recording


class RunEndedError(SkyfacetError):
    """The run failed or was cancelled."""

    def __init__(self, status: RunStatus) -> None:
        ending = f"failed: {status.error}" if status.state == "failed" else "was cancelled."
        super().__init__(f"Run {status.id} {ending}")
        self.status = status


class Client(Jobs):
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
        """The catalogue of sources of a run that has cleaned, brightest first."""
        from skyfacet.client.results import fetch_sources

        return fetch_sources(self, run)

    def export_image(
        self, run: str, path: str | Path, progress: Progress | None = None, product: str = "image"
    ) -> None:
        """Write a FITS file, or a Zarr group if the path ends in .zarr. It appears only whole."""
        from skyfacet.client.parallel import reporting
        from skyfacet.client.results import RemoteImage
        from skyfacet.formats import fits
        from skyfacet.formats.output import image_format

        image = RemoteImage(self, run, product)
        info, label = image.info, image.label()
        pieces = reporting(image.pieces(), len(info.tiles), progress)
        if image_format(path) == "zarr":
            from skyfacet.formats import zarr

            zarr.write_image(
                path, info.geometry, info.pointing, pieces, info.dtype, info.tile, label
            )
        else:
            fits.write_image(path, info.geometry, info.pointing, pieces, info.dtype, label)

    def export_components(self, run: str, path: str | Path) -> None:
        """Write the model of a run that has cleaned as a source list in WSClean's format."""
        from skyfacet.client.results import RemoteImage
        from skyfacet.formats.sources import write_components

        model = RemoteImage(self, run, "model")
        write_components(path, model.info.geometry, model.info.pointing, model.pieces())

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


def _user_name() -> str:
    try:
        return os.environ.get("SKYFACET_USER") or getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        return f"uid{os.getuid()}"
