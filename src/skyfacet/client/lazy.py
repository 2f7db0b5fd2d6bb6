"""A run's image in xarray, with pixels that are fetched when they are used."""

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from skyfacet.client.results import RemoteImage
from skyfacet.formats.zarr import blank_dataset


def lazy_dataset(image: RemoteImage) -> xarray.Dataset:
    """Build a lazy xarray dataset of a run's image, the same as if it had been exported as Zarr."""
    info = image.info
    dataset = blank_dataset(info.geometry, info.pointing, info.tile, info.dtype, image.label())
    blank = dataset["image"]
    pixels = indexing.LazilyIndexedArray(_LazyPixels(image))
    return dataset.assign(image=xarray.Variable(blank.dims, pixels, blank.attrs))


class _LazyPixels(BackendArray):
    def __init__(self, image: RemoteImage) -> None:
        self._image = image
        self.shape = image.info.geometry.sides
        self.dtype = np.dtype(image.info.dtype)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[np.floating]:
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key: tuple[int | slice, ...]) -> NDArray[np.floating]:
        """Fetch the pixels that xarray asks for, by indices of 0 or more and ascending slices."""
        spans = (each if isinstance(each, slice) else slice(each, each + 1) for each in key)
        kept = tuple(slice(None) if isinstance(each, slice) else 0 for each in key)
        return np.asarray(self._image.region(*spans)[kept])
