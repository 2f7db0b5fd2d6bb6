"""Writing chosen products of a run, whole or cut out, from only the tiles that they need."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from astropy.coordinates import SkyCoord
from astropy.nddata.utils import NoOverlapError, overlap_slices
from astropy.wcs import WCS

from skyfacet.api.labels import has_one_restored_image
from skyfacet.client.api import Api
from skyfacet.client.inputs import protect
from skyfacet.client.primary_beam import BeamCorrected
from skyfacet.client.results import RemoteImage, fetch_sources, spectral_products
from skyfacet.client.wording import beside
from skyfacet.data import quantities
from skyfacet.data.planes import PlaneProduct
from skyfacet.data.quantities import Written
from skyfacet.data.sky import Direction, check_direction
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.fits import sky_keywords
from skyfacet.formats.output import ImageMetadata, Part, Piece, check_destination, image_format
from skyfacet.formats.sources import write_catalogue
from skyfacet.science.deconvolution.minor_cycles import boxes
from skyfacet.science.noise_map import NoiseMap, least_noise_in

_DERIVED = ("noise", "beam", "pb", "alpha-pb", "catalogue")
"""The products that are worked out from what a cleaned run has stored."""


def part_around(image: RemoteImage, centre: SkyCoord | Direction | None, size: Written) -> Part:
    """Find the pixels of a square cut-out, clipped at the image's edge.

    Args:
        image: What is to be cut.
        centre: A place on the sky, or radians in the image's own frame, or None for its middle.
        size: A whole number of pixels, or an angle.
    """
    geometry, pointing = image.info.geometry, image.info.pointing
    if isinstance(size, int | np.integer | str) and str(size).isdecimal():
        pixels = float(size)
    else:
        pixels = (quantities.angle.read(size) or 0) / geometry.pixel
    if isinstance(centre, SkyCoord):
        sky = centre
    else:
        check_direction(centre)
        sky = SkyCoord(*centre or pointing.direction, unit="rad", frame=pointing.frame.lower())
    if not (0.5 < pixels < 2**53 and sky.isscalar):
        raise BadInputError(
            "Give one position, and a size of at least a pixel, like 512 or 10amin."
        )
    x, y = WCS(sky_keywords(geometry, pointing), fix=False).celestial.world_to_pixel(sky)
    beyond = BadInputError("That region lies outside the image: check its centre.")
    if not np.isfinite([x, y]).all():  # it is on the far side of the sky
        raise beyond
    place = np.round([y, x], 6)  # or rounding would choose between two cut-outs of an even size
    try:
        where, _ = overlap_slices(geometry.sides, (round(pixels),) * 2, place, mode="trim")
    except NoOverlapError:
        raise beyond from None
    rows, columns = (
        slice(window.start + own.start, window.start + own.stop)
        for window, own in zip(geometry.window, where, strict=True)
    )
    if rows.start == rows.stop or columns.start == columns.stop:
        raise beyond
    return rows, columns


def noise_pieces(
    image: RemoteImage, residual: RemoteImage, least: float, part: Part | None
) -> Iterator[Piece]:
    """Yield the map of a restored image's noise in Jy/beam, as measured in its residual."""
    geometry, tile, beam = image.info.geometry, residual.info.tile, image.info.beam
    assert beam
    part, width = part or geometry.window, math.sqrt(beam.major * beam.minor) / geometry.pixel
    noise = NoiseMap(geometry.window, part, tile, width, least)
    for top, left, pixels in residual.pieces(noise.extent):
        restored = image.read(range(top, top + len(pixels)), range(left, left + pixels.shape[1]))
        noise.measure(top, left, pixels, np.abs(restored - pixels))
    for y, x in (box.core for box in boxes(part, geometry.size, tile)):
        yield y.start, x.start, noise.of_region(y, x)


class Products:
    """The products of a complete run, by the ends of their files' names."""

    def __init__(self, api: Api, run: str, corrected: Callable[[], BeamCorrected | None]) -> None:
        """`corrected` gives the run's correction for the primary beam, if that is known."""
        self._api, self._run, self._corrected = api, run, corrected
        status = api.status(run)
        if status.state != "complete":
            raise ConflictError(f"Run {run} is {status.state}: name one that is complete.")
        self._stored, self._planes = dict[str, str](), status.planes
        self._is_cleaned = has_one_restored_image(status)
        if self._is_cleaned:
            self._stored = spectral_products(api, run) | {"psf": status.description.psf}
        self._least_noise = least_noise_in(each.statistics for each in status.steps)
        usual = ["image", *["dirty"] * ("dirty" in status.products), "model", "residual"]
        self._offered, self._steps = [*usual, *self._stored, *_DERIVED], status.products

    def write(
        self,
        path: Path,
        names: Sequence[str],
        centre: SkyCoord | Direction | None,
        size: Written | None,
        inputs: Sequence[Path],
    ) -> list[Path]:
        """Check every product and its place, and only then write them: see `Client.export`."""
        if not (names and all(names)):
            raise BadInputError("Name each product to write, as in image,noise,beam.")
        if centre is not None and size is None:
            raise BadInputError(
                "A cut-out needs a size as well as a centre, such as 512 or 10amin."
            )
        is_zarr = image_format(path) == "zarr"
        if is_zarr and size is not None:
            raise BadInputError("A cut-out is written as FITS: name a .fits.")
        writers = {}
        for name in names:
            image = self._source_of(name)
            place = beside(path, name, ".ecsv" if name == "catalogue" else None)
            place = path if name == "image" else place
            part = None if size is None else part_around(image, centre, size)
            writers[place] = self._writer(name, image, part)
            check_destination(place, replace=name == "catalogue" or not is_zarr)
        protect(inputs, writers)
        for place, write in writers.items():
            write(place)
        return list(writers)

    def _source_of(self, name: str) -> RemoteImage:
        """Open the stored image that has a product's coordinates."""
        if self._is_cleaned and name not in (*self._offered, *self._steps):
            raise BadInputError(
                f"Run {self._run} has no {name}: choose from {', '.join(self._offered)}."
            )
        if name in _DERIVED and not self._is_cleaned:
            raise BadInputError(
                f"Run {self._run} has no {name}: name one that has cleaned a single image."
            )
        if self._planes and not self._planes.has_one_image and (own := self._planes.called(name)):
            first = self._planes.name(PlaneProduct(0, own[0]))
            raise BadInputError(
                f"Run {self._run} has one {name} for each of its planes: name those that you "
                f"want, as in --products {first}."
            )
        stored = "image" if name in _DERIVED else self._stored.get(name, name)
        return RemoteImage(self._api, self._run, stored)

    def _writer(self, name: str, image: RemoteImage, part: Part | None) -> Callable[[Path], None]:
        if name == "catalogue":
            return partial(self._write_catalogue, image, part, self._corrected())
        pieces, label = self._pixels(name, image, part)
        if name in ("noise", "beam"):
            label = replace(label, provenance=label.provenance | {"product": name})
        return lambda path: image.write(path, pieces(), label, part)

    def _pixels(
        self, name: str, image: RemoteImage, part: Part | None
    ) -> tuple[Callable[[], Iterable[Piece]], ImageMetadata]:
        if name not in _DERIVED:
            return partial(image.pieces, part) if part else image.tiles, image.label()
        if name == "noise":
            residual = RemoteImage(self._api, self._run, "residual")
            return partial(noise_pieces, image, residual, self._least_noise, part), image.label()
        corrected = self._corrected()
        if corrected is None:
            raise BadInputError(
                f"The product {name} needs a primary beam: give one like --primary-beam airy:13.5m."
            )
        if name == "beam":
            return partial(corrected.beam_pieces, part), replace(corrected.label(), unit="")
        indices = name == "alpha-pb"
        return partial(corrected.pieces, indices, part), corrected.label(indices)

    def _write_catalogue(
        self, image: RemoteImage, part: Part | None, corrected: BeamCorrected | None, path: Path
    ) -> None:
        table = fetch_sources(self._api, self._run)
        if corrected:
            corrected.add_columns(table)
        for axis, own, window in zip("yx", part or (), image.info.geometry.window, strict=False):
            table[axis] -= own.start - window.start
            table = table[(table[axis] >= -0.5) & (table[axis] < own.stop - own.start - 0.5)]
        write_catalogue(path, table)
