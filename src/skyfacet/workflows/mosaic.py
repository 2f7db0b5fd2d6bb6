"""The workflow of a mosaic: choose each plane's beam, make every tile, and list each plane's tiles.

A mosaic of single images is a cube of one plane. The mathematics is in `science.mosaic`.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cache, lru_cache, partial
from itertools import product
from typing import Any, Self

import numpy as np

from skyfacet.data.chunks import Tally
from skyfacet.data.planes import PlaneNames, PlaneProduct
from skyfacet.data.sky import Beam, Direction, ImageGeometry, Pointing
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, MissingObjectError
from skyfacet.operations import OPERATIONS
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Job, PassResults, Result
from skyfacet.operations.unit import RewriteUnit
from skyfacet.science.common_beam import common_beam, smoothed_peak, transformed
from skyfacet.science.mosaic import MosaicTile, Pixels, PointingImages, SkyGrid
from skyfacet.science.noise_map import least_noise_in
from skyfacet.science.pixel_spectra import PixelSpectra
from skyfacet.science.primary_beam import BeamCorrection, beam_called
from skyfacet.state.artifacts import Manifest, Receipt, StoredImage
from skyfacet.state.cubes.planes import TILES, PlaneRecord, read_plane
from skyfacet.state.images import Region, overlaps, read_region
from skyfacet.state.images.pixels import block_checksums
from skyfacet.state.records import decode, encode
from skyfacet.store import Ref, Store, find_missing, read
from skyfacet.workflows.base import StepHistory, Workflow
from skyfacet.workflows.cube.tasks import PlaneTasks, records_of

PRODUCTS = "image", "weight"

KEPT_BEAMS = 4
"""How many pointings' primary beams a gridder keeps from one tile to the next."""

_SAMPLED = 2.5  # pixels across a beam, below which a peak between pixels is over 1% too low


@dataclass(frozen=True)
class JoinedRun:
    """One run that a mosaic joins."""

    result: Input  # its restored or dirty image, or its planes
    residual: Input | None  # if it cleaned a single image
    noise: float  # Jy/beam, with which those were fitted
    primary_beam: str  # as `beam_called` takes it
    aim: Direction
    bounds: list[list[float]]  # in the mosaic: see `SkyGrid.bounds_in`
    psf: Input | None = None  # of a single image
    is_fitted: bool = False  # its images lack a continuum that any residuals still have
    least_noise: float = 0.0  # Jy/beam, of a single image
    model: Input | None = None  # of a single image that `needs_spectra`


@dataclass(frozen=True)
class JoinedRuns:
    """The stored list of a mosaic's runs."""

    runs: list[JoinedRun]


@dataclass(frozen=True)
class _Field:
    """One run's images of one plane."""

    run: int
    image: StoredImage
    residual: StoredImage
    residual_gains: tuple[float, float] = (1.0, 1.0)  # see `PointingImages`
    least_noise: float = 0.0  # likewise
    model: StoredImage | None = None  # see `JoinedRun`


@dataclass(frozen=True)
class _Plane:
    """The runs that have data in one plane, and the beam to which they are all smoothed."""

    fields: list[_Field]
    beam: Beam | None
    weight: Fraction  # of their visibilities

    @classmethod
    def read(cls, store: Store, record: Ref) -> Self:
        return decode(cls, read(store, read_plane(store, record).arrays[0]))


def grid_of(image: StoredImage) -> SkyGrid:
    return SkyGrid(image.geometry, image.pointing.direction)


def tile_regions(geometry: ImageGeometry, tile: int) -> dict[int, Region]:
    """Return the part of an image's window that each tile holds, by the tile's index."""
    across = -(-geometry.size // tile)
    spans = (
        [(n, slice(n * tile + own.start, n * tile + own.stop)) for n, own, _ in overlaps(s, tile)]
        for s in (range(geometry.size)[each] for each in geometry.window)
    )
    return {row * across + column: (y, x) for (row, y), (column, x) in product(*spans)}


@dataclass(frozen=True, kw_only=True)
class _MosaicTasks(PlaneTasks):
    """A step of a mosaic. It counts no visibilities, and sums the figures of its receipts."""

    geometry: ImageGeometry
    pointing: Pointing
    tile: int
    runs: Ref  # the encoded `JoinedRuns`
    units: int

    @property
    def count(self) -> int:
        return self.units

    @property
    def grid(self) -> SkyGrid:
        return SkyGrid(self.geometry, self.pointing.direction)

    def result(self, gathered: PassResults) -> Result:
        reports = (each.report.encode() for each in gathered.materials.receipts())
        counts = Counter(name for each in reports for name in decode(dict[str, float], each))
        return Result(self._result(gathered, Tally()).manifest, dict(counts))

    def _read_runs(self, job: Job, store: Store) -> list[JoinedRun]:
        return decode(JoinedRuns, read(store, self.runs)).runs

    def _regions(self, job: Job, store: Store) -> list[tuple[int, Region]]:
        return list(tile_regions(self.geometry, self.tile).items())

    def _receipt(self, unit: RewriteUnit, record: PlaneRecord, **counts: bool) -> Receipt:
        report = encode({name: 1.0 for name, holds in counts.items() if holds}).decode()
        return Receipt(Tally(), self._written(unit, encode(record)), report)


@dataclass(frozen=True, kw_only=True)
class ChooseBeams(_MosaicTasks):
    """The operation that finds each plane's images, and a beam that encloses all of theirs."""

    KIND = "beams"

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        runs, fields, beams, weight, narrowest = (
            unit.cached(self._read_runs),
            [],
            [],
            Fraction(),
            [],
        )
        find = partial(_images_of, unit.store, unit.index)
        found = unit.threads.map(find, runs, unit.cached(self._records))
        psfs = []
        for number, (manifest, residual, psf, least) in enumerate(found):
            if (image := manifest.image) and image.beam:  # which a plane without data lacks
                model = given.image(unit.store) if (given := runs[number].model) else None
                fields.append(
                    _Field(number, image, residual or image, least_noise=least, model=model)
                )
                psfs.append(psf)
                beams.append(transformed(image.beam, grid_of(image).distortion_in(self.grid)))
                weight += manifest.counted[0].gridded_weight
                narrowest.append(image.beam.minor / image.geometry.pixel)
        beam = common_beam(beams) if beams else None
        is_coarse = (
            beam is not None and min(beam.minor / self.geometry.pixel, *narrowest) < _SAMPLED
        )
        for place, (field, psf) in enumerate(zip(fields, psfs, strict=True)):
            unit.check()
            if beam and psf:
                own = grid_of(field.image).beam_from(self.grid, beam)
                fields[place] = _with_gains(unit.store, field, runs[field.run], psf, own)
        # Whatever a record names is deleted with its run, so other runs' tiles are named apart.
        plane = self._written(unit, encode(_Plane(fields, beam, weight)))
        return self._receipt(unit, PlaneRecord({}, arrays=(plane,)), coarse_planes=is_coarse)

    def _records(self, job: Job, store: Store) -> list[list[Ref]]:
        results = (each.result for each in self._read_runs(job, store))
        return [records_of(each, store) if each.read(store).planes else [] for each in results]


def _images_of(
    store: Store, plane: int, run: JoinedRun, records: list[Ref]
) -> tuple[Manifest, StoredImage | None, StoredImage | None, float]:
    """Return the manifest of a run's image of one plane, any residual at its beam, its PSF, and the
    least noise that it has.
    """
    if not records:
        residual, psf = (x.image(store) if x else None for x in (run.residual, run.psf))
        residual = residual if run.model else residual and residual.plane(0)
        return run.result.read(store), residual, psf and psf.plane(0), run.least_noise
    images = (record := read_plane(store, records[plane])).images
    residual, psf = (images[x].image if x in images else None for x in ("residual", "psf"))
    residual = replace(residual, beam=psf.beam) if residual and psf else None
    return (
        images["image"],
        residual,
        psf,
        least_noise_in(record.statistics.values()) if residual else 0.0,
    )


def _with_gains(
    store: Store, field: _Field, run: JoinedRun, psf: StoredImage, beam: Beam
) -> _Field:
    """Find what keeps the height of any point that was not cleaned, at the mosaic's `beam`."""
    assert psf.beam and field.image.beam
    peak = cache(partial(smoothed_peak, partial(read_region, store, psf), psf.geometry, psf.beam))
    # Scaling the residual of a fitted cube would put some of its continuum back.
    wanted = field.image.beam if run.is_fitted and field.residual != field.image else beam
    stored = peak(field.residual.beam or field.image.beam)
    return replace(field, residual_gains=(stored / peak(field.image.beam), stored / peak(wanted)))


@dataclass(frozen=True, kw_only=True)
class MakeTiles(_MosaicTasks):
    """The operation that makes one tile of one plane, and of its weights, in each unit."""

    KIND = TILES

    beams: Input
    stored_bytes: int
    is_cube: bool  # whose pixels' spectra are read by blocks

    def result_bytes(self, data: Dataset) -> int:
        return self.stored_bytes

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        regions, runs = unit.cached(self._regions), unit.cached(self._read_runs)
        number, place = divmod(unit.index, len(regions))
        planes, corrections = unit.cached(self._caches)
        plane, (_, region) = planes(number), regions[place]
        sums = MosaicTile(self.grid, region)
        for field in plane.fields:
            unit.check()
            if plane.beam and _may_overlap(region, runs[field.run].bounds):
                correction = partial(corrections, number, field.run)
                sums.add(_opened(unit.store, field, correction), plane.beam)
        sky, weights = sums.result()
        within = tuple(slice(s.start % self.tile, (s.stop - 1) % self.tile + 1) for s in region)
        refs, blocks = [], {}
        for pixels in sky, weights:
            padded = np.zeros((self.tile, self.tile), "<f4")
            padded[within] = pixels
            refs.append(self._written(unit, data := padded.data.cast("B")))
            blocks[refs[-1].checksum] = block_checksums(data)
        record = PlaneRecord({}, arrays=tuple(refs), blocks=blocks if self.is_cube else {})
        return self._receipt(unit, record, covered_tiles=bool(weights.any()))

    def result(self, gathered: PassResults) -> Result:
        if not (result := super().result(gathered)).statistics.get("covered_tiles"):
            raise BadInputError(
                "No pointing's primary beam covers any of this mosaic: check --centre and "
                "--primary-beam."
            )
        return result

    def _caches(
        self, job: Job, store: Store
    ) -> tuple[Callable[[int], _Plane], Callable[[int, int], BeamCorrection]]:
        """Return functions that give a plane, and a run's primary beam in a plane."""
        records, runs = records_of(self.beams, store), self._read_runs(job, store)

        @lru_cache(1)
        def planes(number: int) -> _Plane:
            return _Plane.read(store, records[number])

        @lru_cache(KEPT_BEAMS)
        def corrections(number: int, run: int) -> BeamCorrection:
            image, own = next(e.image for e in planes(number).fields if e.run == run), runs[run]
            return BeamCorrection.of_image(
                beam_called(own.primary_beam),
                image.geometry,
                image.pointing,
                own.aim,
                image.sub_bands or image.band_weights,
                by_sub_band=bool(image.sub_bands),
                noise=own.noise,
                curve=image.index_curve,
            )

        return planes, corrections


def _may_overlap(region: Region, bounds: list[list[float]]) -> bool:
    sides = zip(region, *bounds, strict=True)  # an outline may bulge a little between its points
    return all(a - (b - a) / 100 < s.stop and b + (b - a) / 100 >= s.start for s, a, b in sides)


def _opened(
    store: Store, field: _Field, correction: Callable[[], BeamCorrection]
) -> PointingImages:
    image, residual = field.image, field.residual
    assert image.beam
    spectra = None
    if model := field.model:
        readers = (partial(_region_of_plane, store, each) for each in (residual, model))
        spectra = PixelSpectra(image.geometry, image.beam, image.sub_bands, model.terms, *readers)
    return PointingImages(
        grid_of(image),
        partial(read_region, store, image),
        image.beam,
        partial(read_region, store, residual),
        residual.beam or image.beam,
        partial(read_region, store, image.plane(image.planes - 1)) if image.has_index else None,
        correction,
        field.residual_gains,
        field.least_noise,
        spectra,
    )


def _region_of_plane(store: Store, image: StoredImage, plane: int, y: slice, x: slice) -> Pixels:
    return read_region(store, image.plane(plane), y, x)


@dataclass(frozen=True, kw_only=True)
class ListTiles(_MosaicTasks):
    """The operation that makes each plane readable, by naming its tiles in one record."""

    beams: Input
    tiles: Input

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        store, places = unit.store, [index for index, _ in unit.cached(self._regions)]
        planes, tiles = unit.cached(self._records)
        plane, first = _Plane.read(store, planes[unit.index]), unit.index * len(places)
        made = [*unit.threads.map(partial(read_plane, store), tiles[first : first + len(places)])]
        for key in find_missing(store, (ref.key for each in made for ref in each.arrays)):
            raise MissingObjectError(key)
        where = unit.cached(self._read_axes).pointing_of(unit.index, self.pointing)
        images, indices = {}, range((-(-self.geometry.size // self.tile)) ** 2)
        for number, label in enumerate(("Jy/beam", "beam2/Jy2")):
            refs = {place: each.arrays[number] for place, each in zip(places, made, strict=True)}
            pixels = self.geometry, where, self.tile
            image = StoredImage(
                *pixels, "float32", tuple(map(refs.get, indices)), plane.beam, label
            )
            images[PRODUCTS[number]] = Manifest(
                Tally(), (Tally(gridded_weight=plane.weight),), image
            )
        blocks = {key: value for each in made for key, value in each.blocks.items()}
        return self._receipt(unit, PlaneRecord(images, blocks=blocks))

    def _records(self, job: Job, store: Store) -> tuple[list[Ref], list[Ref]]:
        return records_of(self.beams, store), records_of(self.tiles, store)


OPERATIONS.extend([ChooseBeams, ListTiles, MakeTiles])


@dataclass(frozen=True, kw_only=True)
class Mosaic(Workflow):
    """Join the images or the cubes of several runs, weighted by their primary beams and noise."""

    names: PlaneNames
    axes: Ref  # the encoded `PlaneAxes`
    runs: Ref  # the encoded `JoinedRuns`
    geometry: ImageGeometry
    pointing: Pointing
    tile: int
    tile_count: int  # of all the planes
    planes: Dataset  # with a unit for each
    tiles: Dataset  # likewise

    @property
    def plane_names(self) -> PlaneNames:
        return self.names

    def steps(self, history: StepHistory) -> None:
        shared = "axes", "runs", "geometry", "pointing", "tile"
        common: dict[str, Any] = {name: getattr(self, name) for name in shared}
        beams = history.run("beams", ChooseBeams(units=self.names.count, **common), self.planes)
        common["beams"] = beams.result
        making = MakeTiles(
            units=self.tile_count,
            stored_bytes=len(PRODUCTS) * PIXEL_BYTES * self.tile**2 * self.tile_count,
            is_cube=self.names.count > 1,
            **common,
        )
        tiles = history.run("tiles", making, self.tiles).result
        history.run("planes", ListTiles(units=self.names.count, tiles=tiles, **common), self.planes)
        if beams.finished and beams.statistics.get("coarse_planes"):
            history.warnings.append(
                RunWarning(
                    "beam_undersampled",
                    f"A restoring beam is under {_SAMPLED:g} pixels wide, so peaks may be too low "
                    "by over 1%: give the runs and the mosaic a finer --scale.",
                )
            )

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return {each: self.names.name(PlaneProduct(0, each)) for each in PRODUCTS}
