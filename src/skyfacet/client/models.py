"""Uploading a model a tile at a time, so that neither end holds it, and empty sky costs nothing."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import chain, product
from numbers import Real
from pathlib import Path
from typing import TYPE_CHECKING, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.schemas import LARGEST_TILE, NewModel, PixelType
from skyfacet.client.api import Api, new_id
from skyfacet.client.parallel import Progress, in_threads, reporting
from skyfacet.data.quantities import Written, angle, frequency
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError
from skyfacet.formats.output import read_padded
from skyfacet.store import checksum

if TYPE_CHECKING:
    from skyfacet.formats.fits import Role

_TILES_AT_ONCE = 4


@dataclass(frozen=True)
class Model:
    """A model image in Jy/pixel, to be uploaded.

    `read(y, x)` gives the pixels of two slices, or None if all are zero. They are [y, x], or
    [term, y, x] if the model has `terms`, which give it a spectrum.
    """

    geometry: ImageGeometry
    read: Callable[[slice, slice], NDArray[np.floating] | None]
    dtype: PixelType = "float32"
    check_pointing: Callable[[Pointing], None] | None = None  # if it knows where it is centred
    terms: TaylorTerms | None = None

    @classmethod
    def from_array(
        cls, pixels: NDArray[np.floating], pixel: Written, reference: Written | None = None
    ) -> Self:
        """Make a model from an array.

        Args:
            pixels: [y, x] in Jy/pixel. With `reference`, [term, y, x]: the model at a frequency f
                is then the sum over k of pixels[k] (f / reference - 1)^k.
            pixel: A pixel's width, with a unit or in radians.
            reference: The reference frequency, with a unit or in Hz.
        """
        if pixels.ndim != 2 + (reference is not None) or np.iscomplexobj(pixels):
            raise BadInputError(
                "Give the model as a real [y, x] array, or as [term, y, x] with a "
                "reference frequency."
            )
        _require_finite(pixels)
        dtype: PixelType = "float32" if np.can_cast(pixels.dtype, np.float32) else "float64"
        radians = float(pixel) if isinstance(pixel, Real) else angle(pixel)
        terms = None
        if reference is not None:
            hertz = float(reference) if isinstance(reference, Real) else frequency(reference)
            terms = TaylorTerms(hertz, len(pixels))
        geometry = ImageGeometry.rectangle(pixels.shape[-1], pixels.shape[-2], radians)
        read = partial(read_padded, geometry, lambda y, x: pixels[..., y, x])
        return cls(geometry, read, dtype, terms=terms)

    @classmethod
    def from_fits(cls, path: str | Path, role: "Role" = "model") -> Self:
        from skyfacet.formats.fits import FitsModel

        fits = FitsModel(path, role)
        return cls(fits.geometry, fits.read, fits.dtype, fits.check_pointing)


def model_named(name: str | Path, role: "Role" = "model") -> Model | str:
    """Open the model in a FITS file, or return the name itself if it can be a run's or
    model's id.
    """
    if isinstance(name, str) and name.replace("-", "").isalnum() and not Path(name).exists():
        return name
    return Model.from_fits(name, role)


def upload_model(api: Api, model: Model, pointing: Pointing, progress: Progress | None) -> str:
    """Upload a model a tile at a time, and return the id under which the service keeps it."""
    id, size = new_id(), model.geometry.size
    tile = math.ceil(size / math.ceil(size / LARGEST_TILE))
    spans = [slice(start, min(start + tile, size)) for start in range(0, size, tile)]

    def send(pixels: NDArray[np.floating] | None) -> str | None:
        if pixels is None or not pixels.any():
            return None
        _require_finite(pixels)
        padded = np.zeros((tile, tile), np.dtype(model.dtype).newbyteorder("<"))
        padded[: pixels.shape[0], : pixels.shape[1]] = pixels
        api.add_tile(id, tile, model.dtype, [padded.data])
        return checksum(padded.data)

    regions = chain.from_iterable(_read_terms(model, y, x) for y, x in product(spans, spans))
    terms = model.terms.count if model.terms else 1
    sending = in_threads(send, regions, _TILES_AT_ONCE)
    sent = list(reporting(sending, terms * len(spans) ** 2, progress))
    new = NewModel(
        geometry=model.geometry,
        pointing=pointing,
        tile=tile,
        dtype=model.dtype,
        tiles=[each for term in range(terms) for each in sent[term::terms]],
        terms=model.terms,
    )
    api.commit_model(id, new)
    return id


def _read_terms(model: Model, y: slice, x: slice) -> list[NDArray[np.floating] | None]:
    """Read one region of each of a model's terms. A flat model has one."""
    pixels, count = model.read(y, x), model.terms.count if model.terms else 1
    if pixels is None:
        return [None] * count
    shape = (*([count] if model.terms else []), y.stop - y.start, x.stop - x.start)
    if pixels.shape != shape:
        raise BadInputError(f"The model gave {pixels.shape} pixels for a region of {shape}.")
    return list(pixels) if model.terms else [pixels]


def _require_finite(pixels: NDArray[np.floating]) -> None:
    if not np.isfinite(pixels).all():
        raise BadInputError("The model has NaN or infinite pixels: set them to 0.")
