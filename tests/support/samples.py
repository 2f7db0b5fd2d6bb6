"""Awkward samplings and skies for the transform, and its errors on them against the reference."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet import imaging, reference
from skyfacet.data import chunks
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.transform import FacetAccumulator, Layout, Unit, cut_contributions

BOUND = 5e-7
"""The promised 1e-6, with a margin of 2."""

GIB = 2**30
DEFAULTS = PlanOptions()

Pixels = tuple[NDArray[np.int64], NDArray[np.int64]]  # (y, x)


def geometry(size: int, degrees: float) -> ImageGeometry:
    return ImageGeometry(size, math.radians(degrees) / size)


def band(channels: int, width: float = 0.3) -> NDArray[np.float64]:
    return 1.4e9 * np.linspace(1, 1 - width, channels)[::-1].copy()


def noise(*shape: int, seed: int = 0) -> NDArray[np.complex128]:
    return np.random.default_rng(seed).standard_normal((*shape, 2)) @ [1, 1j]


def steady_noise(*shape: int) -> NDArray[np.complex128]:
    """Noise whose sum is of the usual size. Were it to cancel by chance, then for samples that are
    all near the origin no relative error could be small."""
    values = noise(*shape)
    return values - values.mean() + 1 / math.sqrt(values.size)


def corners(size: int) -> Pixels:
    return np.array([0, 0, size - 1, size - 1]), np.array([0, size - 1, 0, size - 1])


@dataclass(frozen=True)
class Samples:
    image: ImageGeometry
    uvw: NDArray[np.float64]
    frequencies: NDArray[np.float64]

    @classmethod
    def scattered(
        cls,
        image: ImageGeometry,
        rows: int,
        frequencies: NDArray[np.float64],
        reach: float = 1.0,
        w_depth: float = 4.0,
        seed: int = 0,
    ) -> Self:
        """Evenly over `reach` of the grid, and over w up to max|w (n - 1)| = `w_depth`."""
        extent = [reach / 2 / image.pixel] * 2 + [w_depth / image.max_abs_n_minus_one]
        wavelengths = np.random.default_rng(seed).uniform(-1, 1, (rows, 3)) * extent
        return cls(image, wavelengths * SPEED_OF_LIGHT / frequencies.max(), frequencies)

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.uvw), len(self.frequencies)

    def chunk(self, seed: int = 0) -> Chunk:
        """All the samples, holding noise of weight 1."""
        return Chunk(
            Sampling(self.uvw, self.frequencies, np.arange(len(self.uvw))),
            noise(*self.shape, seed=seed).astype(np.complex64),
            np.ones((len(self.uvw), 1), np.float32),
        )

    def plan(self, options: PlanOptions = DEFAULTS, facet_workers: int = 1) -> Plan:
        """For `chunk`."""
        footprints = chunks.footprints(self.uvw, [self.frequencies])
        return make_plan(
            self.image, footprints, WorkerResources(1, facet_workers, 4 * GIB, 4 * GIB), options
        )

    def seams(self, options: PlanOptions = DEFAULTS) -> Pixels:
        """The four corner pixels of every facet."""
        layout = self.plan(options).layout
        regions = [layout.facet_region(facet)[1] for facet in range(layout.facets_per_axis)]
        ends = [end for region in regions for end in (region.start, region.stop - 1)]
        y, x = np.meshgrid(ends, ends)
        return y.ravel(), x.ravel()

    def visibilities_of(self, pixels: Pixels, fluxes: ArrayLike) -> NDArray[np.complex128]:
        size, pixel = self.image.size, self.image.pixel
        return reference.direct_predict(self.uvw, self.frequencies, size, pixel, *pixels, fluxes)

    def invert(
        self, visibilities: ArrayLike, weights: ArrayLike | None = None, **settings: object
    ) -> NDArray[np.float32]:
        data = self.uvw, self.frequencies, visibilities, weights
        return imaging.invert(*data, self.image, **settings)

    def predict(self, model: NDArray[np.floating], **settings: object) -> NDArray[np.complex64]:
        return imaging.predict(self.uvw, self.frequencies, model, self.image.pixel, **settings)

    def invert_error(
        self,
        visibilities: NDArray[np.complexfloating] | None = None,
        weights: NDArray[np.floating] | None = None,
        pixels: Pixels | None = None,
        **settings: object,
    ) -> float:
        """Of noise unless told otherwise; over the whole image, or by direct sum on `pixels`."""
        visibilities = steady_noise(*self.shape) if visibilities is None else visibilities
        visibilities = visibilities.astype(np.complex64)
        out = self.invert(visibilities, weights, **settings)
        weights = np.ones(1) if weights is None else weights
        data = self.uvw, self.frequencies, visibilities, weights, self.image.size, self.image.pixel
        if pixels is None:
            return reference.error(out, reference.invert(*data))
        return reference.error(out[pixels], reference.direct_invert(*data, *pixels))

    def sources_error(self, pixels: Pixels, **settings: object) -> float:
        """Of predicting point sources, against the direct sum."""
        model = np.zeros((self.image.size, self.image.size), np.float32)
        model[pixels] = np.linspace(1, 0.5, len(pixels[0]))
        wanted = self.visibilities_of(pixels, model[pixels])
        return reference.error(self.predict(model, **settings), wanted)

    def dense_error(self, **settings: object) -> float:
        """Of predicting a model of noise."""
        model = steady_noise(self.image.size, self.image.size).real
        wanted = reference.predict(self.uvw, self.frequencies, model, self.image.pixel)
        return reference.error(self.predict(model, **settings), wanted)

    def errors(self, options: PlanOptions = DEFAULTS, **settings: object) -> dict[str, float]:
        """Every kind of error that matters, for an image small enough for the whole reference."""
        settings["options"] = options
        corner = np.array([0]), np.array([0])
        return {
            "invert noise": self.invert_error(**settings),
            "invert corner": self.invert_error(self.visibilities_of(corner, [1.0]), **settings),
            "predict dense": self.dense_error(**settings),
            "predict corner": self.sources_error(corner, **settings),
        }

    def seam_errors(self, options: PlanOptions = DEFAULTS) -> dict[str, float]:
        """By direct sum on facets' corners, which are the worst pixels, at any size."""
        seams = self.seams(options)
        return {
            "invert noise": self.invert_error(pixels=seams, options=options),
            "predict corner": self.sources_error(seams, options=options),
        }


def inverted(layout: Layout, members: Iterable[Chunk], **settings: object) -> tuple[Unit, list]:
    """Grid chunks as one unit. Returns it, and the image of each of its subgrids."""
    members = list(members)
    samplings = [replace(each.sampling, weighted_rows=each.weighted_rows) for each in members]
    unit = Unit(layout, samplings, "invert", **settings)
    return unit, unit.invert(members)


def assert_within(errors: dict[str, float], bound: float = BOUND) -> None:
    assert max(errors.values()) <= bound, errors


def assert_adjoint(forward: complex, backward: complex, scale: float, tolerance: float) -> None:
    """<A x, y> = <x, A* y>, to a tolerance relative to `scale`, such as |A x| |y|."""
    assert scale > 0
    assert abs(forward - backward) <= tolerance * scale


def finished_image(layout: Layout, unit: Unit, images: list[np.ndarray]) -> np.ndarray:
    """Return the [y, x] image that the facets make of a unit's subgrid images."""
    out = np.empty((layout.image.size,) * 2)
    for index in range(layout.facet_count):
        facet, pairs = FacetAccumulator(layout, index, 99), zip(unit.subgrids, images, strict=True)
        facet.add(unit.subgrids, [cut_contributions(layout, *each, [index])[0] for each in pairs])
        out[layout.facet_region(index)] = facet.finish(float(unit.tally.gridded_weight), float)
    return out
