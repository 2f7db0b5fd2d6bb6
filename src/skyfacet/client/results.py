"""Reading what runs have made, a piece at a time, each piece checked against its checksum."""

import math
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import asdict
from functools import partial
from itertools import accumulate, chain, islice, pairwise, product
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.labels import image_label, lacks_data
from skyfacet.api.schemas import (
    MAX_PREDICTED_AT_ONCE,
    AbsentError,
    GainsInfo,
    ImageInfo,
    RunStatus,
)
from skyfacet.client.api import Api
from skyfacet.client.inputs import h5parms_of_run, protect_h5parms
from skyfacet.client.parallel import Progress, in_threads, reporting
from skyfacet.client.tile_writers import StoredTile, TileWriters
from skyfacet.data.chunks import Chunk
from skyfacet.data.merging import SourceFile
from skyfacet.data.planes import PlaneAxes
from skyfacet.errors import BadInputError, DamagedError, NotFoundError
from skyfacet.formats.output import ImageMetadata, Part, Piece, Place, Tiles, image_format
from skyfacet.formats.pixel_file import PlaneOfFile
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.gain_table import (
    SOLUTION,
    ChainTable,
    GainTable,
    chain_dtype,
)
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.state.images import Overlap, overlaps
from skyfacet.state.images.pyramids import SIDE, digest_of

if TYPE_CHECKING:
    import xarray
    from astropy.table import QTable

    from skyfacet.formats.ms import Origin

_BYTES_AT_ONCE = 2**29
_TRANSFERS_AT_ONCE = 4
_SAMPLES_AT_ONCE = 2**23  # asked for in one request. Packed, they take 16 to 24 MB
_BESIDE = 0.2  # seconds: within a usual dump, and far more than the times of real sets wander
_PATCH_COST = 8  # of a pixel in a patch, against one in a whole tile


class RemoteImage:
    """A reader of one image of a run, which fetches tiles from the service as they are needed.

    `residual` and `model` mean those that are the latest when it is opened, and go on doing so.
    """

    def __init__(self, api: Api, run: str, product: str = "image") -> None:
        manifest = api.manifest(run, product)
        if (info := manifest.image) is None:
            raise BadInputError(
                f"Run {run} made no image: use --to-ms for visibilities, or --gains."
            )
        self._api = api
        self._run, self.product = run, manifest.product
        self.info, self._digest = info, digest_of(info.tiles)
        self.tiles_per_side = math.ceil(info.geometry.size / info.tile)
        self._dtype = np.dtype(info.dtype).newbyteorder("<")

    def label(
        self, status: RunStatus | None = None, axes: PlaneAxes | None = None
    ) -> ImageMetadata:
        """Return what a file of this image says of it. The run's status and axes save requests."""
        status = status or self._api.status(self._run)
        planes = (lambda: axes) if axes else lambda: self._api.planes(self._run).axes
        return image_label(status, self.product, self.info, self._image_named, planes)

    def lacks_data(self) -> bool:
        """Tell whether this is an image of a cube's plane that had no data."""
        return lacks_data(self.product, self.info, self._image_named)

    def _image_named(self, product: str) -> ImageInfo:
        return RemoteImage(self._api, self._run, product).info

    def tile(self, row: int, column: int) -> NDArray[np.floating]:
        """Download and check one tile of the image, padded with zeros beyond the image's edge."""
        return self._stored_tile(row, column).fetch(self._api)

    def _stored_tile(self, row: int, column: int) -> StoredTile:
        info, index = self.info, row * self.tiles_per_side + column
        return StoredTile(self._run, self.product, index, info.tiles[index], info.tile, info.dtype)

    def pieces(self, part: Part | None = None) -> Iterator[tuple[int, int, NDArray[np.floating]]]:
        """Download every tile of the image's square, and yield each as (y, x, pixels).

        Given a `part` of the square, it yields only what each tile has of that.
        """
        if part is None:
            return iter(self.tiles())
        side = self.info.tile
        rows, columns = (range(self.info.geometry.size)[each] for each in part)

        def piece(place: tuple[Overlap, Overlap]) -> tuple[int, int, NDArray[np.floating]]:
            (*_, to_y), (*_, to_x) = place
            y, x = rows[to_y], columns[to_x]
            return y.start, x.start, self.read(y, x)

        places = product(overlaps(rows, side), overlaps(columns, side))
        return in_threads(piece, places, self._parallel_transfers(side))

    def tiles(
        self, progress: Progress | None = None, files: int = 1, writers: TileWriters | None = None
    ) -> Tiles:
        """Describe the tiles of the image's square, for a writer that may need only some.

        The `writers` are used if the export, which has so many `files` or planes, is large.
        """
        side, starts = self.info.tile, range(0, self.info.geometry.size, self.info.tile)

        def piece(place: Place) -> Piece:
            y, x = place
            size = self.info.geometry.size
            return y, x, self.tile(y // side, x // side)[: size - y, : size - x]

        def fetch(places: Sequence[Place]) -> Iterator[Piece]:
            pieces = in_threads(piece, places, self._parallel_transfers(side))
            return reporting(pieces, len(places), progress)

        def write(places: Sequence[Place], target: PlaneOfFile) -> Generator[Place, None, None]:
            assert writers
            tiles = (((y, x), self._stored_tile(y // side, x // side)) for y, x in places)
            with closing(writers.write(tiles, target, count)) as written:
                yield from reporting(written, len(places), progress)

        checksums = dict(zip(product(starts, starts), self.info.tiles, strict=True))
        tile_bytes = side**2 * self._dtype.itemsize
        count = writers.count_for(files * len(checksums) * tile_bytes, tile_bytes) if writers else 0
        return Tiles(side, checksums, fetch, files, write if count else None)

    def pieces_of_terms(self) -> Iterator[tuple[int, int, NDArray[np.floating]]]:
        """Download every tile of a model with a spectrum, as (y, x, pixels[term, y, x])."""
        terms = [RemoteImage(self._api, self._run, name) for name in self.further_planes().values()]
        for pieces in zip(*(term.pieces() for term in terms), strict=True):
            y, x, _ = pieces[0]
            yield y, x, np.array([pixels for *_, pixels in pieces])

    def write(
        self,
        path: str | Path,
        pieces: Iterable[Piece],
        label: ImageMetadata,
        part: Part | None = None,
    ) -> None:
        """Write pixels with this image's coordinates as FITS, or as Zarr if the path says so.

        Only FITS can hold a `part`.
        """
        from skyfacet.formats import fits

        info = self.info
        if image_format(path) == "zarr":
            from skyfacet.formats import zarr

            zarr.write_image(
                path, info.geometry, info.pointing, pieces, info.dtype, info.tile, label
            )
        else:
            fits.write_image(path, info.geometry, info.pointing, pieces, info.dtype, label, part)

    def further_planes(self) -> dict[str, str]:
        """Return the products that follow the whole band's image, by the names of their files.

        Those are `0000` and so on for sub-bands, `term0` and so on, and `alpha` for the index.
        """
        info = self.info
        names = [f"{number:04}" for number in range(len(info.sub_bands))]
        names += [f"term{power}" for power in range(info.terms.count if info.terms else 0)]
        names += ["alpha"] * info.has_index
        return {name: f"{self.product}:{plane}" for plane, name in enumerate(names, 1)}

    def region(self, y: slice, x: slice) -> NDArray[np.floating]:
        """Download the region [y, x] of the image, given ascending slices.

        A stored tile may have 256 MB, so a small region is made of the viewer's patches instead.
        Those are float32, and so are exact for all that runs make.
        """
        geometry = self.info.geometry
        rows, columns = (
            range(geometry.size)[window][each]
            for window, each in zip(geometry.window, (y, x), strict=True)
        )
        return self.read(rows, columns)

    def read(self, rows: range, columns: range) -> NDArray[np.floating]:
        """Download a region as `region` does, given its pixels in the image's square."""

        def pixels_fetched(side: int) -> int:
            return math.prod(side * len([*overlaps(each, side)]) for each in (rows, columns))

        side, fetch = self.info.tile, self.tile
        is_small = _PATCH_COST * pixels_fetched(SIDE) < pixels_fetched(side)
        if is_small and self.info.dtype == "float32":
            side, fetch = SIDE, self._patch
        region = np.empty((len(rows), len(columns)), self._dtype)

        def fill(place: tuple[Overlap, Overlap]) -> None:
            (row, from_y, to_y), (column, from_x, to_x) = place
            region[to_y, to_x] = fetch(row, column)[from_y, from_x]

        places = product(overlaps(rows, side), overlaps(columns, side))
        deque(in_threads(fill, places, self._parallel_transfers(side)), maxlen=0)
        return region

    def _patch(self, row: int, column: int) -> NDArray[np.floating]:
        """Download one small tile of the viewer, asking again until the service has built it."""
        while (data := self._api.patch(self._run, row, column, self.product, self._digest)) is None:
            pass
        return np.frombuffer(data, "<f4").reshape(SIDE, SIDE)

    def _parallel_transfers(self, side: int) -> int:
        return min(_TRANSFERS_AT_ONCE, 1 + _BYTES_AT_ONCE // (side**2 * self._dtype.itemsize))


def spectral_products(api: Api, run: str) -> dict[str, str]:
    """Return a run's restored sub-bands, spectral indices and model terms, by their files' ends."""
    restored, model = (RemoteImage(api, run, x).further_planes() for x in ("image", "model"))
    ends = {x if x == "alpha" else f"{x}-image": product for x, product in restored.items()}
    return ends | {f"model-{name}": product for name, product in model.items()}


def fetch_gain_table(api: Api, run: str, info: GainsInfo) -> GainTable:
    table = _fetch_solutions(api, run, info)
    table.solved_spans = info.solving.solved_spans
    table.limits, table.coverage = info.solving.limits, info.solving.coverage
    table.known_channels = info.solving.bin_ends if info.solving.unchecked else ()
    return table


def _fetch_solutions(api: Api, run: str, info: GainsInfo) -> GainTable:
    fetch, intervals = partial(api.gain_tile, run, product=info.product), info.solving.intervals
    tiles = list(in_threads(fetch, range(info.tiles), _TRANSFERS_AT_ONCE))
    antennas = len(intervals.antennas)
    if not (chain := info.chain):
        rows = np.frombuffer(bytearray().join(tiles), SOLUTION).reshape(-1, antennas)
        return GainTable(intervals, rows.__getitem__)
    bandpass, bins = np.frombuffer(tiles.pop(), "<c8").reshape(antennas, -1), info.solving.bins
    rows = np.frombuffer(bytearray().join(tiles), chain_dtype(chain.solved)).reshape(-1, antennas)
    parts = BandpassBins(bins), bandpass, chain.directions, chain.levels
    screens = None
    if chain.screen and chain.screen.is_solved:
        from skyfacet.science.calibration.screens.table import ScreenTable

        stop = info.tiles + chain.screen.sky_tiles + chain.screen.solved_tiles
        own = list(in_threads(fetch, range(info.tiles, stop), _TRANSFERS_AT_ONCE))
        screens = ScreenTable(chain, intervals, own.__getitem__, list(map(len, own)))
    return ChainTable(intervals, rows.__getitem__, *parts, screens)


def fetch_gains(api: Api, run: str, product: str | None) -> "xarray.Dataset":
    from skyfacet.formats.gains import gain_dataset  # xarray is slow to import

    info = api.gains_info(run, product)
    attributes: dict[str, Any] = {
        "run": run,
        "product": info.product,
        "summary": asdict(info.summary),
    }
    attributes |= {
        "calibration": asdict(info.solving.calibration),
        "amplitudes_applied": info.amplitudes_applied,
        "direction": list(info.direction),
    }
    attributes |= api.status(run).provenance.model_dump()
    return gain_dataset(*fetch_gain_table(api, run, info).sampled(), attributes)


def export_h5parm(
    api: Api, run: str, product: str | None, path: Path, most_bytes: float = math.inf
) -> list[Path]:
    """Write a run's gains as an H5parm, and their directions as regions. Return the files.

    `most_bytes` is as for `write_h5parm`.
    """
    from skyfacet.formats.h5parm import write_h5parm
    from skyfacet.formats.regions import regions_beside, write_regions

    info, status = api.gains_info(run, product), api.status(run)
    if path.exists():
        protect_h5parms(h5parms_of_run(api, status), [path])
    table, channels = fetch_gain_table(api, run, info), list(map(np.array, info.solving.channels))
    dumps = list(info.solving.unsolved_dumps)
    if not channels:
        channels, dumps = _axes_of_earlier_gains(api, status, table)
    regions = regions_beside(path) if table.directions or table.screens else None
    offsets = [each.pointing.clock_offset for each in status.observations]
    if max(offsets) > min(offsets):
        raise BadInputError(
            f"The sets of run {run} count time on different clocks, and an H5parm has only one: "
            "write the gains as Zarr, or solve for each set by itself."
        )
    image = status.description.image
    facets = write_h5parm(
        path, table, info.direction, channels, run, dumps, offsets[0], image, most_bytes
    )
    if not regions:
        return [path]
    write_regions(regions, facets, run, info.frame)
    return [path, regions]


def _axes_of_earlier_gains(
    api: Api, run: RunStatus, table: GainTable
) -> tuple[list[NDArray[np.float64]], list[float]]:
    """Find the channels of each window, and the dumps, for gains of format 4 or earlier.

    If the observation has gone, only plain gains of all its channels can be placed.
    """
    selection, pinned = run.description.selection, api.pinned(run.observations)
    channels, dumps = list[NDArray[np.float64]](), list[float]()
    for observation in run.observations:
        try:
            contents = pinned.contents(observation.name)
        except NotFoundError:
            is_cut = selection.windows is not None or selection.channels or selection.frequencies
            if is_cut or isinstance(table, ChainTable):
                raise NotFoundError(
                    f"An earlier version made run {run.id}, whose H5parm needs the channels of the "
                    f"deleted {observation.name}: ingest that again under its name, or write Zarr."
                ) from None
            if selection.dumps or selection.times:
                dumps += _times_beside(table.intervals.times, len(run.observations) > 1)
        else:
            channels += [np.array(own.frequencies) for own in contents.windows]
            dumps += contents.dumps
    known = np.union1d(table.frequencies, np.ravel(table.solved_spans))
    return channels or [known[table.was_solved(known)]], dumps


def _times_beside(intervals: Sequence[Span], between: bool) -> list[float]:
    """Stand in for dumps that were left out before and after the intervals, or `between` them."""
    spans = intervals if between else [(intervals[0][0], intervals[-1][1])]
    gaps = (later[0] - one[1] for one, later in pairwise(intervals))
    beside = min([_BESIDE, *(max(gap / 2, 1e-3) for gap in gaps)])
    return [time for first, last in spans for time in (first - beside, last + beside)]


def fetch_sources(api: Api, run: str) -> "QTable":
    from skyfacet.formats.sources import source_table

    info = RemoteImage(api, run).info
    fetch = partial(api.source_rows, run, columns=len(SOURCE.descr))
    rows = in_threads(fetch, range(len(info.tiles)), _TRANSFERS_AT_ONCE)
    sources = np.frombuffer(b"".join(rows), SOURCE)
    assert info.beam
    bands = info.sub_bands or info.band_weights
    return source_table(sources, info.geometry, info.pointing, info.beam, bands)


def require_visibilities(api: Api, run: str) -> int:
    """Return the number of chunks of a complete predict run, or raise if it is another
    kind of run.
    """
    manifest = api.manifest(run)
    if manifest.image:
        raise BadInputError(f"Run {run} made an image, not visibilities: use -o IMAGE.fits.")
    return manifest.accepted.chunks


def chunks_of_files(
    api: Api, name: str, paths: Sequence[str | Path], chunk_count: int
) -> dict[Path, range]:
    """Find which of an observation's chunks came from each of these Measurement Sets."""
    from skyfacet.formats.ms import identify

    files = {file.identity: chunks for chunks, file in source_files(api, name).items()}
    if len(files) < 2:  # writing will say how a wrong set differs
        return {Path(path): range(chunk_count) for path in paths}
    found = {Path(path): files.get(identify(path)) for path in paths}
    if strangers := [path for path, chunks in found.items() if chunks is None]:
        raise BadInputError(
            f"{strangers[0]} is none of the {len(files)} files of {name}: "
            "give Measurement Sets that it was ingested from."
        )
    return {path: chunks for path, chunks in found.items() if chunks}


def origin_of(api: Api, name: str, chunks: range) -> "Origin":
    """Return what an observation records of the file that these chunks came from."""
    from skyfacet.formats.ms import Origin

    pointing, file = api.observation(name).pointing, source_files(api, name).get(chunks)
    if not file:
        return Origin(pointing.direction, clock_offset=pointing.clock_offset)
    how_read = file.column, file.from_sigma, file.left_out, file.gains
    of_gains = file.gains_digest, file.scaled_weights, file.dead_antennas
    return Origin(pointing.direction, *how_read, pointing.clock_offset, *of_gains)


def model_targets(
    api: Api, name: str, paths: Sequence[str | Path], column: str
) -> list[tuple[Path, range, "Origin"]]:
    """Check that each of these Measurement Sets can take a prediction, and find its chunks."""
    from skyfacet.formats.ms import check_model_target

    count, targets = api.observation(name).accepted.chunks, []
    for path, chunks in chunks_of_files(api, name, paths, count).items():
        origin = origin_of(api, name, chunks)
        check_model_target(path, [api.chunk(name, chunks.start).sampling], column, origin)
        targets.append((path, chunks, origin))
    return targets


def source_files(api: Api, name: str) -> dict[range, SourceFile]:
    """Return the files that an observation was ingested from, by the indices of their chunks."""
    files = api.source_files(name)
    edges = pairwise(accumulate((file.chunks for file in files), initial=0))
    return {range(*own): file for own, file in zip(edges, files, strict=True)}


def all_predicted(api: Api, run: str, indices: Iterable[int]) -> Iterator[Chunk]:
    """Fetch these chunks of a complete predict run, in order."""
    from skyfacet.state.predictions.parcels import ParcelledChunk, split_parcel

    api.nodes()  # so that all share the work
    accepted, unasked = api.manifest(run).accepted, iter(indices)
    count = _SAMPLES_AT_ONCE * accepted.chunks // max(accepted.visibilities, 1)
    count = min(max(count, 1), MAX_PREDICTED_AT_ONCE)

    def fetch(wanted: list[int]) -> list[ParcelledChunk]:
        found = list[ParcelledChunk]()
        while rest := wanted[len(found) :]:
            try:
                found += split_parcel(api.predicted_parcel(run, rest))
            except AbsentError:
                sentence = f"Run {run} is complete but lacks chunk {rest[0]}: predict again."
                raise DamagedError(sentence) from None
        return found

    requests = iter(lambda: list(islice(unasked, count)), [])
    parcels = in_threads(fetch, requests, _TRANSFERS_AT_ONCE)
    return in_threads(ParcelledChunk.decoded, chain.from_iterable(parcels), _TRANSFERS_AT_ONCE)
