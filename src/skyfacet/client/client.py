"""What users do with the service, apart from `jobs`: send data, wait, and fetch the results."""

from __future__ import annotations

import getpass
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import cache
from itertools import chain, islice
from operator import call
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import httpx

from skyfacet.api.schemas import (
    DrainInfo,
    NewObservation,
    NewStreamedObservation,
    ObservationInfo,
    RunStatus,
    SimulationRecipe,
)
from skyfacet.api.schemas.quality import Quality
from skyfacet.api.verdict import judged, require_comparable
from skyfacet.client.address import Locator, locator
from skyfacet.client.connection import Connection
from skyfacet.client.inputs import protect
from skyfacet.client.jobs import Jobs
from skyfacet.data.selection import Selection
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    SkyfacetError,
    UnavailableError,
    require_zarr_extra,
)
from skyfacet.store import checksum

if TYPE_CHECKING:
    import numpy as np
    import xarray
    from astropy.coordinates import SkyCoord
    from astropy.table import QTable
    from numpy.typing import NDArray

    from skyfacet.client.parallel import Progress
    from skyfacet.client.primary_beam import BeamCorrected
    from skyfacet.data.chunks import Chunk
    from skyfacet.data.quantities import Written
    from skyfacet.data.sky import Direction
    from skyfacet.formats.ms import CorrectionReport
    from skyfacet.formats.references import Reference
    from skyfacet.formats.sorting import ChunkedFile
    from skyfacet.science.calibration.gains.gain_table import GainTable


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
        sources: str | Path | ChunkedFile | Sequence[str | Path | ChunkedFile],
        name: str,
        *,
        sender: tuple[int, int] = (0, 1),
        shard: tuple[int, int] = (0, 1),
        independent: bool = False,
        bits: int = 0,
        processes: int | None = None,
        progress: Progress | None = None,
    ) -> ObservationInfo:
        """Send files as one observation, or what is left of them after an interruption.

        Args:
            sources: Measurement Sets or MSv4s, which may be sub-bands or stretches of time.
                `skyfacet.client.ingest.open_files` chooses a column, a field and Stokes
                parameters. Those other than I become NAME.Q, NAME.U and NAME.V.
            name: of the observation.
            sender: (i, n) if the observation's files are spread over n machines, and these are
                the files of machine i, counted from 0.
            shard: (i, n) to send only share i of these files, where n machines all see them.
            independent: files that overlap in time, baseline and band were measured separately.
            bits: from 8 to 16, to round the visibilities to so many, and store fewer bytes.
            processes: that read and send. By default, as many as suit the data and the machine.
            progress: is told how much of the whole observation has arrived, from all senders.

        Returns:
            The observation of the first Stokes parameter. It is sealed unless other senders or
            shards have yet to finish; the last of them seals it.
        """
        from skyfacet.client import ingest

        own, share = ingest.SenderShare(*sender), ingest.SenderShare(*shard)
        own.check("senders")
        share.check("shards")
        recordings = ingest.open_files(
            _as_list(sources),
            processes=processes,
            wanted=Selection(independent=independent),
            template=own.of > 1,
        )
        source, parameters = (
            ingest.Source.from_recordings(recordings, own, share, independent).rounded(bits),
            recordings[0].stokes,
        )
        wanted = ingest.observations_of(source, parameters, name, self.owner)
        visibilities = sum(each.visibilities for each in recordings) * len(wanted) // share.of
        processes = processes or ingest.suitable_processes(visibilities)
        return ingest.ingest(self, wanted, source, processes, progress)[0]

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

        Shard (i, n) sends share i of n, counted from 0; the last shard to finish seals.
        """
        from skyfacet.client import ingest

        recipe = SimulationRecipe(
            preset=preset, seed=seed, options=dict(sorted((options or {}).items()))
        )
        if streamed:
            ingest.require_unused(self, name)
            return self.add_streamed(name, NewStreamedObservation(owner=self.owner, recipe=recipe))
        share = ingest.SenderShare(*shard)
        share.check("shards")
        simulation = ingest.simulation_of(recipe)
        new = NewObservation(
            owner=self.owner,
            pointing=simulation.pointing,
            fingerprint=f"simulated-{checksum(recipe.model_dump_json().encode())}",
            recipe=recipe,
            contents=simulation.contents,
        )
        source = ingest.Source.from_recipe(recipe, share)
        processes = processes or ingest.suitable_processes(simulation.visibilities // share.of)
        return ingest.ingest(self, {name: new}, source, processes, progress)[0]

    def wait(
        self,
        run: str,
        timeout: float | None = None,
        watch: Callable[[RunStatus | None], None] | None = None,
    ) -> RunStatus:
        """Wait until a run is complete, through any outage of the cluster, and return its status.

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
            time.sleep(min(max(waited / 100, 0.015), 2.0))  # at most 1% is added to a long run

    def image(self, run: str, product: str = "image") -> NDArray[np.floating]:
        """Download the whole [y, x] image of a complete invert run, in Jy/beam."""
        from skyfacet.client.results import RemoteImage

        return RemoteImage(self, run, product).region(slice(None), slice(None))

    def open_image(self, run: str, product: str = "image") -> xarray.Dataset:
        """Open a run's image as a lazy xarray dataset, of which only the parts that are used are
        fetched.
        """
        require_zarr_extra()
        from skyfacet.client.lazy import lazy_dataset
        from skyfacet.client.results import RemoteImage

        return lazy_dataset(RemoteImage(self, run, product))

    def gains(self, run: str, product: str | None = None) -> xarray.Dataset:
        """Download one of a run's tables of gains, by default the last, as [time, frequency,
        antenna].
        """
        require_zarr_extra()
        from skyfacet.client.results import fetch_gains

        return fetch_gains(self, run, product)

    def gain_table(self, run: str, product: str | None = None) -> GainTable:
        """Download one of a run's tables of gains, to evaluate it at any times and frequencies."""
        from skyfacet.client.results import fetch_gain_table

        return fetch_gain_table(self, run, self.gains_info(run, product))

    def visibilities(self, run: str) -> Iterator[Chunk]:
        """Download every chunk of a complete predict run, in order."""
        from skyfacet.client.results import all_predicted, require_visibilities

        return all_predicted(self, run, range(require_visibilities(self, run)))

    def sources(
        self, run: str, primary_beam: str = "none", pointing: Direction | None = None
    ) -> QTable:
        """Download the catalogue of sources of a run that has cleaned, brightest first.

        With a `primary_beam`, such as "auto", it has corrected fluxes and indices too. For
        `pointing`, see `export_beam_corrected`.
        """
        from skyfacet.client.results import fetch_sources

        table = fetch_sources(self, run)
        if corrected := self._beam_corrected(run, primary_beam, pointing):
            corrected.add_columns(table)
        return table

    def quality(
        self,
        run: str,
        compare_with: str | Path | Reference | None = None,
        primary_beam: str = "auto",
        pointing: Direction | None = None,
    ) -> Quality:
        """Return the verdict on a complete run that has cleaned one image, with its figures.

        Args:
            run: Its id.
            compare_with: A catalogue or a source list, by which fluxes and positions are judged.
            primary_beam: What to correct the image's fluxes for, as for `export_beam_corrected`.
            pointing: Likewise.
        """
        status = self.status(run)
        if (found := status.quality) is None:
            raise BadInputError(
                f"Run {run} has no verdict: name a complete run that has cleaned a single image, "
                "without --subtract."
            )
        if compare_with is None:
            return found
        from skyfacet.client.quality import compare
        from skyfacet.formats.references import Reference, read_reference

        require_comparable("".join(status.description.stokes))
        if not isinstance(compare_with, Reference):
            compare_with = read_reference(compare_with)
        image, sources = self.manifest(run).image, self.sources(run, primary_beam, pointing)
        assert image and image.beam
        bands = image.sub_bands or image.band_weights
        matched = compare(sources, found.noise or 0, image.beam, compare_with, bands)
        return judged(found.model_copy(update={"reference": matched}))

    def export_image(
        self, run: str, path: str | Path, progress: Progress | None = None, product: str = "image"
    ) -> None:
        """Write a run's image as a FITS file, or as a Zarr group if the path ends in .zarr.

        It appears only whole.
        """
        from skyfacet.client.results import RemoteImage
        from skyfacet.client.tile_writers import TileWriters

        image = RemoteImage(self, run, product)
        with TileWriters(self) as writers:
            image.write(path, image.tiles(progress, writers=writers), image.label())

    def export(
        self,
        run: str,
        path: str | Path,
        products: str | Sequence[str] = "image",
        *,
        centre: SkyCoord | Direction | None = None,
        size: Written | None = None,
        primary_beam: str = "auto",
        pointing: Direction | None = None,
    ) -> list[Path]:
        """Write some products of a complete run, whole or cut out, and list the files.

        Args:
            run: One that made an image.
            path: The file for `image`. The others go beside it, such as OUT-noise.fits.
            products: A list, or text with commas. Beside its stored images, a run that has cleaned
                has `noise`, the primary `beam`, `pb`, `alpha-pb` and `catalogue`.
            centre: That of a square cut-out, in J2000 radians. By default it is the image's.
            size: Its side, in pixels or as an angle such as "10amin". It ends at the image's edge.
            primary_beam: As for `export_beam_corrected`.
            pointing: Likewise.
        """
        from skyfacet.client.products import Products

        names = products.split(",") if isinstance(products, str) else products
        corrected = cache(lambda: self._beam_corrected(run, primary_beam, pointing))
        names = [each.strip() for each in names]
        inputs = [Path(primary_beam)]
        return Products(self, run, corrected).write(Path(path), names, centre, size, inputs)

    def export_planes(
        self,
        run: str,
        path: str | Path,
        kinds: Sequence[str] = ("image",),
        progress: Progress | None = None,
    ) -> list[Path]:
        """Write a file for each plane of a cube, such as OUT-0003-image.fits, and list them.

        `kinds` may also have psf, dirty, model and residual. If the run is still going, each plane
        is written as soon as it is finished, and this waits for the last.
        """
        from skyfacet.client.planes import export_planes

        return export_planes(self, run, Path(path), kinds, progress)

    def spectrum(self, run: str, x: int, y: int, product: str = "image") -> NDArray[np.floating]:
        """Download a pixel's spectrum or light curve, without the rest of the run's planes.

        Args:
            run: One that was given `channels_out` or `intervals_out`.
            x: The pixel's column in `image`, from 0.
            y: Its row.
            product: Such as "psf" or "Q-image". "MFS-image" gives each interval's mean.

        Returns:
            Its value in each plane, or [interval, sub-band] if the run has both. It is NaN where a
            plane is unfinished or has no data. `planes` gives the frequencies and the times.
        """
        from skyfacet.client.planes import pixel_spectrum

        return pixel_spectrum(self, run, x, y, product)

    def dynamic_spectra(self, run: str) -> NDArray[np.floating]:
        """Download a complete run's spectra, as [place, dump, channel] in Jy/beam.

        They are NaN where there are no data. `planes` gives the times and the frequencies.
        """
        import numpy as np

        from skyfacet.client.planes import spectra_by_dump

        return np.stack([each[:-1] for each in spectra_by_dump(self, run)], axis=1)

    def export_dynamic_spectra(self, run: str, path: str | Path) -> None:
        """Write them as a FITS file, a few dumps at a time, with their weights and their axes."""
        from skyfacet.client.planes import export_dynamic_spectra

        export_dynamic_spectra(self, run, Path(path))

    def plane_exporter(self, status: RunStatus) -> Callable[..., list[Path]]:
        """Return `export_cube` if a run was asked for as one file, and else `export_planes`."""
        return self.export_cube if status.description.is_one_file else self.export_planes

    def export_cube(
        self,
        run: str,
        path: str | Path,
        kinds: Sequence[str] = ("image",),
        progress: Progress | None = None,
    ) -> list[Path]:
        """Write all of a run's planes as one cube of each kind, such as OUT-cube-image.fits.

        A `path` that ends in .zarr gives Zarr groups, and any other FITS files.
        It takes planes as `export_planes` does, holds only a few at once, and lists the files.
        """
        from skyfacet.client.planes import export_cube

        return export_cube(self, run, Path(path), kinds, progress)

    def export_beam_corrected(
        self,
        run: str,
        path: str | Path,
        primary_beam: str = "auto",
        indices: bool = False,
        pointing: Direction | None = None,
    ) -> None:
        """Write a cleaned run's image, or its spectral indices, corrected for the primary beam.

        The beam may be "meerkat", "airy", "airy:13.5m" or a FITS cube. `pointing` is its centre
        in J2000 radians, in place of what the data record.
        """
        corrected = self._beam_corrected(run, primary_beam, pointing)
        if corrected is None:
            raise BadInputError("The data do not say what the beam is: give one like airy:13.5m.")
        protect([Path(primary_beam)], [Path(path)])
        corrected.image.write(path, corrected.pieces(indices), corrected.label(indices))

    def _beam_corrected(
        self, run: str, text: str, pointing: Direction | None
    ) -> BeamCorrected | None:
        if text == "none":  # so that nothing slow is imported
            return None
        from skyfacet.client.primary_beam import BeamCorrected, beam_named

        status = self.status(run)
        pointing = pointing or status.description.aim
        found = beam_named(self, status.observations, text, pointing)
        return BeamCorrected(self, run, *found, pointing) if found else None

    def export_components(self, run: str, path: str | Path) -> None:
        """Write the model of a run that has cleaned as a source list in WSClean's format."""
        from skyfacet.client.results import RemoteImage
        from skyfacet.formats.sources import write_components

        model = RemoteImage(self, run, "model")
        info, reference = model.info, model.info.terms.reference if model.info.terms else None
        pieces = model.pieces_of_terms() if reference else model.pieces()
        write_components(path, info.geometry, info.pointing, pieces, reference)

    def export_to_ms(
        self,
        run: str,
        paths: str | Path | Sequence[str | Path],
        progress: Progress | None = None,
        column: str = "MODEL_DATA",
    ) -> dict[Path, str | None]:
        """Write a complete predict run to MODEL_DATA of Measurement Sets that were ingested.

        Give any of the observation's files, in any order: each takes only its own chunks.
        Returns, for each, the name under which another program's column was kept, if one was.
        """
        from skyfacet.client.apart import apart
        from skyfacet.client.parallel import reporting
        from skyfacet.client.results import all_predicted, model_targets, require_visibilities
        from skyfacet.formats.ms import write_model_column

        require_visibilities(self, run)
        [observation] = self.status(run).observations
        api, kept = self.pinned([observation]), {}
        api.require_stokes_i(observation.name)
        targets = model_targets(api, observation.name, _as_list(paths), column)
        indices = chain.from_iterable(own for _, own, _ in targets)
        total = sum(len(own) for _, own, _ in targets)
        chunks = reporting(all_predicted(self, run, indices), total, progress)
        for path, own, origin in targets:
            predicted = ((each.sampling, each.visibilities) for each in islice(chunks, len(own)))
            kept[path] = apart(write_model_column, path, predicted, column, origin)
        return kept

    def export_corrected(
        self,
        run: str,
        paths: str | Path | Sequence[str | Path],
        column: str = "CORRECTED_DATA",
        *,
        residual: bool = False,
        write_flags: bool = False,
        copy_to: str | Path | None = None,
        scale_weights: bool | None = None,
        peel: bool = True,
        flag_outliers: bool = True,
        product: str | None = None,
        ensure_workers: Callable[[], None] = lambda: None,
    ) -> dict[Path, CorrectionReport]:
        """Write a complete run's corrected visibilities to Measurement Sets that it read.

        Each set gets one data column, whole or not at all, with NaN for the samples that have no
        gain or are outliers. Its weights never change. See docs/exports.md.

        Args:
            run: that solved for gains or applied them, or with `residual`, that has a model.
            paths: any of the files of its observations.
            column: to write.
            residual: subtract the run's whole model too, by predicts that are run and then deleted.
            write_flags: flag those samples too, after saving the flags for CASA's flagmanager.
            copy_to: only read the one set, and write a new one here, with flags and weights.
            scale_weights: False if that new set's weights are not to follow the gains' amplitudes.
            peel: remove the errors of sources that have gains of their own, as imaging does.
            flag_outliers: blank the samples that the run rejected, which also takes a predict.
            product: which of the run's tables of gains, if not its last.
            ensure_workers: is called before that predict and while it runs, to start a cluster.
        """
        from skyfacet.client import corrected
        from skyfacet.client.apart import apart
        from skyfacet.formats.ms import write_corrected_column, write_corrected_copy
        from skyfacet.formats.ms.corrected import check_every_sample
        from skyfacet.formats.ms.swap import is_open_here

        if scale_weights and not copy_to:
            raise BadInputError("Weights are scaled only in a new set: add --copy-to NEW.ms.")
        status = self.status(run)
        if status.state != "complete":
            raise ConflictError(f"Run {run} is {status.state}: name one that is complete.")
        corrected.check_kind(status, residual, write_flags or bool(copy_to))
        made = status.description
        if made.has_uploaded_gains:
            raise BadInputError(
                f"Run {run} corrected each direction of an H5parm by itself, so it has no one set "
                f"of corrected data: for its model's, use `predict --model {run} --gains FILE.h5`."
            )
        if made.nightly_gains:
            raise BadInputError(
                f"Run {run} took each observation's gains from another run: export that one, or "
                f"for a residual, an invert of one night with its gains and --subtract {run}."
            )
        solved, calibrated = made.gains, made.is_calibrated
        if not (calibrated or residual):
            raise BadInputError(
                f"Run {run} has no gains to correct the data by: give -o IMAGE.fits for its "
                "image, or --residual for the data minus its model."
            )
        if product and not solved:
            raise BadInputError(f"Run {run} has no gains named {product}: leave out --product.")
        table = None
        if solved:
            info = self.gains_info(solved, product)
            table = corrected.applied_gains(self, status, info)
        api, names = self.pinned(status.observations), [each.name for each in status.observations]
        flag_outliers = flag_outliers and calibrated and made.outliers > 0
        if residual:
            corrected.check_residual(status)
        reports: dict[Path, CorrectionReport] = {}
        for name in names if residual else ():
            api.require_stokes_i(name)
        with ExitStack() as stack:

            @cache
            def prediction(
                name: str, model: str, as_subtracted: bool, needed: Selection | None
            ) -> str:
                ensure_workers()
                centre = None if as_subtracted else made.selection.centre
                id = api.predict(
                    name, model, centre=centre, as_subtracted=as_subtracted, needed=needed
                ).id
                stack.callback(self._discard, id)
                api.observation(name)  # which fails if the name has passed to other data meanwhile
                return self.wait(id, watch=lambda _: ensure_workers()).id

            sets = corrected.destinations(
                api, names, _as_list(paths), column, calibrated, write_flags, copy_to
            )
            for path, fields in list(sets.items())[1:]:  # so that a refusal finds none written
                check_every_sample(path, [each.correction for each in fields])
            for path, fields in sets.items():
                corrections, models = [], []
                for target in fields:
                    own = target.correction
                    if table:
                        own = corrected.with_gains(api, target, table, info, peel)
                    corrections.append(replace(own, subtract=residual))
                    if residual or flag_outliers:
                        choices = table, residual, flag_outliers
                        models.append(
                            corrected.sky_chunks(api, status, target, prediction, *choices)
                        )
                pairs = ((each.sampling, each.visibilities) for each in chain(*models))
                given = corrections, pairs if models else None
                if copy_to:
                    scale = scale_weights is not False
                    write = call if is_open_here(path) else apart  # no child shares the lock
                    reports[path] = write(write_corrected_copy, path, copy_to, *given, scale)
                else:
                    reports[path] = apart(write_corrected_column, path, *given, write_flags)
        return reports

    def export_gains(self, run: str, path: str | Path, product: str | None = None) -> list[Path]:
        """Write a run's gains as an H5parm if the path ends in .h5, and otherwise as Zarr.

        An H5parm that has directions gets a file of DS9 regions beside it. Returns what it wrote.
        """
        from skyfacet.formats.output import gains_format

        self.check_gains(run, product)
        path = Path(path)
        if gains_format(path) == "zarr":
            from skyfacet.formats.gains import write_gains

            write_gains(path, self.gains(run, product))
            return [path]
        from skyfacet.client.results import export_h5parm

        return export_h5parm(self, run, product, path)

    def check_gains(self, run: str, product: str | None = None) -> None:
        """Raise unless a run has this table of gains, or if none is named, its final one."""
        status = self.status(run)
        self.gains_info(run, product)
        if not product and status.state != "complete":
            raise ConflictError(
                f"Run {run} is {status.state}, so it has no final gains: name one that is "
                "complete, or one of its tables with --product."
            )

    def _discard(self, run: str) -> None:
        """Cancel and delete a run that was only a means to an end, if the service allows."""
        with suppress(SkyfacetError):
            self.cancel(run)
        with suppress(SkyfacetError):
            self.delete_run(run)

    def require_stokes_i(self, name: str) -> None:
        """Refuse an observation whose prediction cannot be written to a Measurement Set."""
        if (stokes := self.observation(name).pointing.stokes) != "I":
            raise BadInputError(
                f"{name} holds Stokes {stokes}, and only Stokes I can be written to MODEL_DATA: "
                "predict without --to-ms, and read the visibilities with the Python client."
            )


def _as_list(given: Any) -> list[Any]:
    is_many = isinstance(given, Sequence) and not isinstance(given, str)
    return list(given) if is_many else [given]


def _user_name() -> str:
    try:
        return os.environ.get("SKYFACET_USER") or getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        return f"uid{os.getuid()}"
