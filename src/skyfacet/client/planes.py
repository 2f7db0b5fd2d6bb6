"""Writing the planes of a cube to files, each as soon as the cluster has finished it."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, suppress
from functools import cache, wraps
from pathlib import Path
from typing import ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.labels import described_cube, require_cube
from skyfacet.api.schemas import SPECTRUM_PLANES, RunStatus
from skyfacet.client.api import Api
from skyfacet.client.parallel import Progress, in_threads
from skyfacet.client.results import RemoteImage
from skyfacet.client.tile_writers import TileWriters
from skyfacet.client.wording import split_name
from skyfacet.data.planes import PlaneNames, PlaneProduct
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.formats.output import ImageMetadata, Piece, check_destination, image_format

P = ParamSpec("P")
R = TypeVar("R")

_FILES_AT_ONCE, _SMALL_FILES_AT_ONCE = 4, 16  # each waits for two requests and two syncs
_SMALL_FILE = 2048  # pixels a side
_OUTAGES = 5  # that one plane's download outlasts. More suggest that it can never be read
_POLL_SECONDS = 0.1, 5.0  # the least and the most. Between them it is a fiftieth of the wait.


class _BegunAgainError(Exception):
    """The run has begun again, so the planes that were fetched are no longer its own."""


def _afresh_if_begun_again(export: Callable[P, R]) -> Callable[P, R]:
    @wraps(export)
    def repeated(*arguments: P.args, **keywords: P.kwargs) -> R:
        while True:
            with suppress(_BegunAgainError):
                return export(*arguments, **keywords)

    return repeated


def _status_of_same_beginning(api: Api, earlier: RunStatus) -> RunStatus:
    if (status := api.status(earlier.id)).beginnings != earlier.beginnings:
        raise _BegunAgainError
    return status


def names_of(status: RunStatus) -> PlaneNames:
    if status.planes is None:
        raise BadInputError(
            f"Run {status.id} made its sub-bands one by one: invert again with --cube."
            if status.description.sub_bands > 1
            else f"Run {status.id} made no cube: give --channels-out or --intervals-out."
        )
    return status.planes


def finished_images(
    api: Api, status: RunStatus, products: Sequence[str], means: bool, idle: Callable[[], None]
) -> Iterator[PlaneProduct]:
    """Yield these products of every plane, as each is finished, and last those of any means.

    It waits through outages, calling `idle`, and raises if the run ends without them all.
    """
    names, began, given = names_of(status), time.monotonic(), set[int]()
    while True:
        try:
            status = _status_of_same_beginning(api, status)  # first, so no plane follows unseen
            new = [each for each in api.planes(status.id).finished if each not in given]
        except UnavailableError:
            new = []
        else:
            yield from (PlaneProduct(plane, each) for plane in new for each in products)
            given.update(new)
            if status.state == "complete" or (len(given) == names.count and not means):
                break
            if status.ended:
                raise ConflictError(
                    f"Run {status.id} is {status.state}, and finished only {len(given)} of its "
                    f"{names.count} planes: submit it again."
                )
        if not new:
            idle()
            least, most = _POLL_SECONDS
            time.sleep(min(max((time.monotonic() - began) / 50, least), most))
    for interval in range(names.intervals * means):
        yield from (PlaneProduct(interval, each, is_mean=True) for each in products)


def _write_as_finished(
    api: Api,
    status: RunStatus,
    products: Sequence[str],
    means: bool,
    write: Callable[[PlaneProduct], R],
    progress: Progress | None,
) -> list[R]:
    """Write each of the `finished_images`, a few at once. No thread outlives this, however it ends.

    `progress` is called during waits too, so that another thread can end this by making it raise.
    """
    names, results, ended = names_of(status), list[R](), threading.Event()
    total = len(products) * (names.count + names.intervals * means)

    def report() -> None:
        if progress:
            progress(len(results), total)

    def through_outages(which: PlaneProduct) -> R:
        for _ in range(_OUTAGES):
            with suppress(UnavailableError):
                return write(which)
            while not (ended.wait(_POLL_SECONDS[0]) or _answers(api, status.id)):
                report()
            if ended.is_set():
                raise UnavailableError(f"The export of run {status.id} was given up.")
        return write(which)

    def written(which: PlaneProduct) -> R:
        return threads.submit(through_outages, which).result()

    image = status.description.image
    width = _SMALL_FILES_AT_ONCE if image and image.size <= _SMALL_FILE else _FILES_AT_ONCE
    with ThreadPoolExecutor(width) as threads, ExitStack() as first:
        first.callback(ended.set)
        images = finished_images(api, status, products, means, report)
        try:
            for each in in_threads(written, images, width):
                results.append(each)
                report()
        except (ConflictError, DamagedError, NotFoundError):  # as for a plane that was dropped
            _status_of_same_beginning(api, status)
            raise
    if not status.ended:
        while not _answers(api, status.id):
            report()
        _status_of_same_beginning(api, status)
    return results


def _answers(api: Api, run: str) -> bool:
    with suppress(UnavailableError):
        return bool(api.status(run))
    return False


@_afresh_if_begun_again
def export_planes(
    api: Api, run: str, path: Path, kinds: Sequence[str], progress: Progress | None = None
) -> list[Path]:
    """Write a file for each plane's images of these kinds, and return them: see `Client`."""
    status = api.status(run)
    names = names_of(status)
    products = _products(status, kinds)
    stem, suffix = split_name(path)
    is_alone = names.count == 1 and len(names.called(kinds[0])) == 1
    stem = stem.removesuffix("-image") if is_alone else stem
    axes = cache(lambda: api.planes(run).axes)

    def write(which: PlaneProduct) -> Path:
        image = RemoteImage(api, run, name := names.name(which))
        place = (
            path if is_alone and name == products[0] else path.with_name(f"{stem}-{name}{suffix}")
        )
        tiles = image.tiles(files=names.count * len(products), writers=processes)
        image.write(place, tiles, image.label(status, axes()))
        return place

    with TileWriters(api) as processes:
        return sorted(_write_as_finished(api, status, products, names.has_means, write, progress))


def cube_paths(path: Path, products: Sequence[str]) -> dict[str, Path]:
    """Name each product's cube after `path`, or raise if one cannot be written there."""
    stem, suffix = split_name(path)
    paths = {each: path.with_name(f"{stem}-cube-{each}{suffix}") for each in products}
    for each in paths.values():
        check_destination(each, replace=image_format(path) != "zarr")
    return paths


@_afresh_if_begun_again
def export_cube(
    api: Api, run: str, path: Path, kinds: Sequence[str], progress: Progress | None = None
) -> list[Path]:
    """Write one cube for each product of these kinds, and return their paths: see `Client`."""
    from skyfacet.formats.fits_cube import FitsCube, PlaneWriter  # astropy is slow to load

    status = api.status(run)
    names, products = names_of(status), _products(status, kinds)
    require_cube(status, axes := api.planes(run).axes)
    paths = cube_paths(path, products)
    writing: Callable[[FitsCube, Path], AbstractContextManager[PlaneWriter]] = FitsCube.writing
    if image_format(path) == "zarr":
        from skyfacet.formats import zarr

        writing = zarr.writing_cube
    writers, opening = dict[str, PlaneWriter](), threading.Lock()

    def write(which: PlaneProduct) -> None:
        image = RemoteImage(api, run, names.name(which))
        with opening:
            if which.product not in writers:
                cube = described_cube(status, which.product, image.info, axes)
                writers[which.product] = files.enter_context(writing(cube, paths[which.product]))
        pieces: Iterable[Piece] = image.tiles(files=names.count * len(products), writers=processes)
        if image.lacks_data():
            pieces = ((y, x, np.full_like(pixels, np.nan)) for y, x, pixels in pieces)
        writers[which.product](which.plane, pieces, image.info.beam)

    with ExitStack() as files, TileWriters(api) as processes:
        _write_as_finished(api, status, products, False, write, progress)
    return list(paths.values())


def pixel_spectrum(api: Api, run: str, x: int, y: int, product: str) -> NDArray[np.float64]:
    """Download one pixel of every plane: see `Client.spectrum`."""
    names = api.planes(run).names
    shape = names.intervals, 1 if product.startswith("MFS-") else names.channels
    values = np.empty(math.prod(shape))

    def fetch(first: int) -> None:
        rest = range(len(values))[first : first + SPECTRUM_PLANES]
        while rest:
            found = np.array(api.spectrum_part(run, x, y, product, rest).values, float)
            values[rest.start : rest.start + len(found)] = found
            rest = rest[len(found) :]

    deque(in_threads(fetch, range(0, len(values), SPECTRUM_PLANES), _FILES_AT_ONCE), maxlen=0)
    return values.reshape(shape) if min(shape) > 1 else values


def spectra_by_dump(api: Api, run: str) -> Iterator[NDArray[np.float32]]:
    """Download each dump of a complete run's spectra in turn, as [place + 1, channel]."""
    status = api.status(run)
    if status.kind != "dynspec" or status.state != "complete":
        raise BadInputError(f"Run {run} has no dynamic spectra: name a complete run of `dynspec`.")
    rows = status.description.places + 1

    def fetch(dump: int) -> NDArray[np.float32]:
        return np.frombuffer(api.spectra_of_dump(run, dump), "<f4").reshape(rows, -1)

    return in_threads(fetch, range(names_of(status).count), _FILES_AT_ONCE)


def export_dynamic_spectra(api: Api, run: str, path: Path) -> None:
    from skyfacet.formats.dynspec import write_dynamic_spectra  # astropy is slow to load

    require_fits(path)
    dumps, provenance = spectra_by_dump(api, run), api.status(run).provenance.model_dump()
    places = provenance["settings"].pop("places")  # which have a table of their own
    label = ImageMetadata(None, {"run": run, "product": "spectra"} | provenance, "Jy/beam")
    write_dynamic_spectra(path, places, api.planes(run).axes, dumps, label)


def require_fits(path: Path) -> None:
    if split_name(path)[1].lower() != ".fits":
        raise BadInputError("A set of spectra is one FITS file: give -o NAME.fits.")


def _products(status: RunStatus, kinds: Sequence[str]) -> list[str]:
    names = names_of(status)
    products = [product for kind in kinds for product in names.called(kind)]
    if not products:
        raise BadInputError(
            f"Run {status.id} has no {kinds[0]}: choose from {', '.join(names.products)}."
        )
    return products
