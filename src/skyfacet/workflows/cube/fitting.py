"""The operations that take a polynomial out of each pixel's spectrum: see `science.continuum`.

The planes are averaged in bins, the bins are fitted in strips of pixels, and then each plane has
the fit subtracted. So no gridder holds more than one plane and a strip of every bin.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Job, PassResults, Result
from skyfacet.operations.unit import RewriteUnit
from skyfacet.science.continuum import REACH, fit_continuum, polynomials
from skyfacet.state.artifacts import Receipt, StoredImage
from skyfacet.state.cubes.planes import PlaneRecord, read_plane
from skyfacet.state.images import read_region
from skyfacet.state.records import decode, encode
from skyfacet.store import Ref, Store, read
from skyfacet.workflows.cube.tasks import ChangePlanes, DerivedPlanes, records_of

_WHOLE = slice(None), slice(None)
_COEFFICIENT = np.dtype("<f8")


@dataclass(frozen=True)
class Bins:
    """The planes that are free of known lines, in runs that are averaged together."""

    planes: list[list[int]]


@dataclass(frozen=True, kw_only=True)
class _ArrayTasks(DerivedPlanes):
    """An operation whose units each store bare arrays, which are not products."""

    parts: int

    @property
    def count(self) -> int:
        return self.parts

    def _store_arrays(self, unit: RewriteUnit, *arrays: bytes) -> Receipt:
        record = PlaneRecord({}, arrays=tuple(self._written(unit, each) for each in arrays))
        return Receipt(Tally(), self._written(unit, encode(record)))

    def result(self, gathered: PassResults) -> Result:
        return self._result(gathered, self.source.read(gathered.store).counted[0])


@dataclass(frozen=True, kw_only=True)
class BinPlanes(_ArrayTasks):
    """The operation that averages the images in each bin, leaving out planes that have no data.

    A bin's arrays are the numbers of the planes that it has, and their mean.
    """

    KIND = "bins"

    bins: Ref  # the encoded `Bins`

    def result_bytes(self, data: Dataset) -> int:
        return PIXEL_BYTES * self.recipe.image.size**2 * self.parts

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        records, size = unit.cached(self._source_records), self.recipe.image.size
        total, used = np.zeros((size, size)), []
        for plane in decode(Bins, read(unit.store, self.bins)).planes[unit.index]:
            unit.check()
            manifest = read_plane(unit.store, records[plane]).images["image"]
            if manifest.image and manifest.counted[0].gridded_weight:
                total += read_region(unit.store, manifest.image, *_WHOLE)
                used.append(plane)
        mean = (total / max(len(used), 1)).astype("<f4")
        return self._store_arrays(unit, np.array(used, "<u4").tobytes(), mean.tobytes())


@dataclass(frozen=True, kw_only=True)
class FitContinuum(_ArrayTasks):
    """The operation that fits a strip of rows in each unit, and stores [term, pixel]."""

    KIND = "continuum"

    order: int

    def result_bytes(self, data: Dataset) -> int:
        return _COEFFICIENT.itemsize * self.recipe.image.size**2 * (self.order + 1)

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        size, bases, counts = self.recipe.image.size, [], list[int]()
        first, stop = (size * each // self.parts for each in (unit.index, unit.index + 1))
        strip = slice(max(first - REACH, 0), min(stop + REACH, size))
        records = unit.cached(self._source_records)
        means = np.empty((len(records), strip.stop - strip.start, size), np.float32)
        bands = unit.cached(self._read_axes).bands
        basis = polynomials(np.array([each.middle for each in bands]), self.order)
        for record in records:
            unit.check()
            planes, mean = read_plane(unit.store, record).arrays
            if len(used := np.frombuffer(read(unit.store, planes), "<u4")):
                pixels = np.frombuffer(read(unit.store, mean), "<f4").reshape(size, size)
                means[len(counts)] = pixels[strip]
                bases.append(basis[used].mean(axis=0))
                counts.append(len(used))
        if len(counts) <= self.order:
            raise BadInputError(too_few_planes(self.order))
        found = fit_continuum(means[: len(counts)], np.array(bases), np.array(counts, float))
        found = found[:, first - strip.start : stop - strip.start]
        return self._store_arrays(unit, found.astype(_COEFFICIENT).tobytes())


@dataclass(frozen=True, kw_only=True)
class SubtractContinuum(ChangePlanes):
    """The operation that takes the fitted polynomials from each plane's image."""

    fitted: Input
    order: int

    def changed(
        self, unit: RewriteUnit, plane: dict[str, StoredImage], name: str
    ) -> tuple[StoredImage, NDArray[np.floating]]:
        pixels = read_region(unit.store, plane[name], *_WHOLE)
        factors, strips = unit.cached(self._polynomials)[unit.index], unit.cached(self._strips)
        continuum = np.concatenate([factors @ each for each in strips]).reshape(pixels.shape)
        return plane[name], pixels - continuum

    def _polynomials(self, job: Job, store: Store) -> NDArray[np.float64]:
        middles = [each.middle for each in self._read_axes(job, store).bands]
        return polynomials(np.array(middles), self.order)

    def _strips(self, job: Job, store: Store) -> list[NDArray[np.float64]]:
        arrays = (read_plane(store, each).arrays[0] for each in records_of(self.fitted, store))
        return [
            np.frombuffer(read(store, each), _COEFFICIENT).reshape(self.order + 1, -1)
            for each in arrays
        ]


def too_few_planes(order: int) -> str:
    return (
        f"A polynomial of order {order} needs {order + 1} planes that have data and no line: "
        "lower --fit-order, or ask for more with --channels-out."
    )
