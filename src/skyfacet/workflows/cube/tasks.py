"""The operations whose units are whole planes: making, smoothing and averaging them."""

import secrets
from abc import abstractmethod
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import astuple, dataclass, replace
from functools import partial
from typing import ClassVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.amplitudes import ImageError
from skyfacet.data.chunks import Tally
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import Beam, Stokes
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, ConflictError, DamagedError, SuspectObjectError
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Job, PassResults, Result
from skyfacet.operations.density import NOTHING_TO_IMAGE
from skyfacet.operations.in_process import InProcess, OverlayStore
from skyfacet.operations.invert import fitted_beam
from skyfacet.operations.shapes import Rewrite
from skyfacet.operations.unit import RewriteUnit
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.science.amplitudes import error_of_mean, peak_and_squares, size_of_image
from skyfacet.science.common_beam import common_beam, smoothed, smoothed_peak
from skyfacet.state.artifacts import ArtifactKind, Manifest, Receipt, StoredImage, StoredPlanes
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.cubes.pieces import PieceReader
from skyfacet.state.cubes.planes import (
    MEANS,
    PLANES,
    PlaneList,
    PlaneRecord,
    read_plane,
    read_records,
    sample_mismatches,
    tiles_of_plane,
)
from skyfacet.state.cubes.scratch import LostPieceError, SampleSums, Scratch
from skyfacet.state.images import read_region
from skyfacet.state.images.pixels import block_checksums
from skyfacet.state.records import decode, encode
from skyfacet.state.runs.keys import folder, pieces_folder, unfinished_folder, write_document
from skyfacet.store import Bytes, Ref, Store, checksum, find_damage, read, write_new
from skyfacet.transform import Workspace
from skyfacet.workflows.cube.memory import FINENESSES
from skyfacet.workflows.cube.plane import REMAINDER, PlaneRecipe, early_density, make_plane
from skyfacet.workflows.cube.samples import PlaneSamples
from skyfacet.workflows.cube.work import PlaneWork

REMEDIES = ("niter", "nmiter", "mgain")
"""The options that cleaning's warnings name. A step counts the planes that need each changed."""

_COUNTED = *REMEDIES, "blank", "resumed", "rounded"
_BEAM = "beam_major", "beam_minor", "beam_angle"
_BEGINNINGS = 3  # of a plane whose work the store keeps losing, before it is left for the next try
LARGEST_JOINED = 2048  # pixels a side
_WHOLE = slice(None), slice(None)

NEEDS_DOUBLES = Receipt(Tally(), report=encode({"rounded": 1.0}).decode(), outcome="lacks scratch")
"""The receipt of a plane that cancels below its pieces' rounding, and awaits the next try."""


@dataclass(frozen=True, kw_only=True)
class PlaneTasks(Rewrite):
    """An operation in which each unit makes one plane, and names its record in a receipt."""

    KIND = PLANES
    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ("planes",)

    axes: Ref  # the encoded `PlaneAxes`
    is_draft: bool = False  # a later step changes its images, so they are not the run's products

    @property
    def kind(self) -> str:
        return "drafts" if self.is_draft else self.KIND

    @property
    @abstractmethod
    def count(self) -> int:
        """How many planes it makes."""

    def objects_of(self, receipt: Receipt, store: Store) -> list[Ref]:
        return [receipt.index, *tiles_of_plane(store, receipt.index)] if receipt.index else []

    def _read_axes(self, job: Job, store: Store) -> PlaneAxes:
        return decode(PlaneAxes, read(store, self.axes))

    def _written(self, unit: RewriteUnit, *parts: Bytes) -> Ref:
        key = f"{folder(unit.job.run)}planes/{unit.index // 1000}/{secrets.token_hex(12)}"
        return write_new(unit.store, [key], *parts)[0]

    def _result(
        self,
        gathered: PassResults,
        counted: Tally,
        earlier: list[Ref | None] | None = None,
        scattered: tuple[Ref, ...] = (),
    ) -> Result:
        """List the planes' records, with any from an `earlier` try, and sum up their reports."""
        receipts: list[Receipt] = gathered.materials.receipts()
        pairs = zip(receipts, earlier or [None] * self.count, strict=True)
        records = [receipt.index or before for receipt, before in pairs]
        reports = list(map(figures_of, receipts))
        counts = Counter(name for each in reports for name in each if name in _COUNTED)
        if counts["blank"] == self.count:
            raise BadInputError(NOTHING_TO_IMAGE)
        statistics = {f"{name}_planes": float(count) for name, count in counts.items()}
        statistics["missing_planes"] = records.count(None)
        if beams := list(filter(None, map(beam_in, reports))):
            statistics |= dict(zip(_BEAM, astuple(common_beam(beams)), strict=True))
        statistics["missed_accuracy"] = max([0, *(each.get("accuracy", 0) for each in reports)])
        listing = write_document(
            gathered.store, gathered.job.run, "planes", encode(PlaneList(records))
        )
        planes = StoredPlanes(listing, scattered)
        return Result(replace(gathered, counted=(counted,)).manifest(planes=planes), statistics)


@dataclass(frozen=True, kw_only=True)
class _ImageTasks(PlaneTasks):
    """An operation whose planes are images."""

    recipe: PlaneRecipe
    reports_beams: bool = False  # and then its statistics have one that encloses them all

    def result_bytes(self, data: Dataset) -> int:
        return PIXEL_BYTES * self.recipe.image.size**2 * self.recipe.stored_images * self.count

    def _store_plane(
        self, unit: RewriteUnit, held: OverlayStore, record: PlaneRecord, *counts_as: str
    ) -> Receipt:
        """Write a plane's new tiles, and then its record, and return its receipt."""
        written = partial(self._written, unit)
        images = [_in_few_tiles(held, each.image) for each in record.images.values() if each.image]
        tiles = list(dict.fromkeys(tile for image in images for tile in image.tiles if tile))
        blocks = {t.checksum: own for t in tiles if (own := record.blocks.get(t.checksum))}

        def copied(tile: Ref) -> Ref:
            if not held.owns(tile.key):
                return tile
            pixels = held.get(tile.key) if tile.key in held.objects else read(held, tile)
            blocks[tile.checksum] = block_checksums(pixels)
            return written(pixels)

        # Those that had no room in memory are read one at a time.
        apply = unit.threads.map if all(t.key in held.objects for t in tiles) else map
        stored, manifests = dict[Ref | None, Ref](zip(tiles, apply(copied, tiles), strict=True)), {}
        for (name, manifest), image in zip(record.images.items(), images, strict=True):
            moved = replace(image, tiles=tuple(map(stored.get, image.tiles)))
            manifests[name] = replace(manifest, image=moved, counted=manifest.counted[:1])
        counted = manifests[self.recipe.images[0]].counted[0]
        figures = dict.fromkeys(counts_as, 1.0)
        worst = max(each.accuracy or 0 for each in manifests.values())
        figures |= {"accuracy": worst} if worst > self.recipe.precision.wanted else {}
        figures |= {} if counted.gridded_weight else {"blank": 1.0}
        beams = list(dict.fromkeys(each.beam for each in images if each.beam))
        if self.reports_beams and beams:
            beam = common_beam(beams) if self.recipe.cleans > 1 else beams[0]
            figures |= dict(zip(_BEAM, astuple(beam), strict=True))
        return Receipt(
            Tally(visibilities=counted.visibilities, off_grid=counted.off_grid),
            written(encode(replace(record, images=manifests, blocks=dict(sorted(blocks.items()))))),
            encode(figures).decode() if figures else "",
        )


@dataclass(frozen=True, kw_only=True)
class FromPieces(PlaneTasks):
    """An operation that makes each plane from its pieces."""

    plane_count: int
    scattered: tuple[Input, ...] = ()  # for each Stokes parameter
    earlier: Input | None = None  # a try that lacked some pieces. Its planes are not made again.
    is_last_try: bool = False  # otherwise a plane that lacks a piece is left for the next

    @property
    def count(self) -> int:
        return self.plane_count

    @abstractmethod
    def make(self, unit: RewriteUnit) -> Receipt:
        """Make and store one plane, and call `_require_all_samples` before storing it."""

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        if self.earlier and unit.cached(self._earlier_records)[unit.index]:
            return Receipt(Tally(), outcome="made before")
        try:
            return self.make(unit)
        except LostPieceError:
            if self.is_last_try:
                raise
            return Receipt(Tally(), outcome="lacks scratch")

    def result(self, gathered: PassResults) -> Result:
        store = gathered.store
        manifests = [each.read(store) for each in self.scattered]
        earlier = self._earlier_records(gathered.job, store) if self.earlier else None
        counted = sum((each.counted[0] for each in manifests), Tally())
        result = self._result(gathered, counted, earlier, tuple(e.scattered[0] for e in manifests))
        if _is_rounded(self._scratch(gathered.job, store)):
            result.statistics["of_rounded_pieces"] = 1.0
        return result

    def _has_rounded_pieces(self, unit: RewriteUnit) -> bool:
        return _is_rounded(unit.cached(self._scratch))

    def _require_all_samples(self, unit: RewriteUnit, found: list[SampleSums]) -> None:
        sent = (each.sums[unit.index] for each in unit.cached(self._scratch))
        for problem in sample_mismatches(unit.index, found, sent):
            raise ConflictError(problem)

    def _readers(self, unit: RewriteUnit) -> list[PieceReader]:
        where = unit.store, pieces_folder(unit.job.run)
        return [PieceReader(*where, each, unit.threads) for each in unit.cached(self._scratch)]

    def _scratch(self, job: Job, store: Store) -> list[Scratch]:
        lists = (each.read(store).scattered[0] for each in self.scattered)
        return [decode(Scratch, read(store, each)) for each in lists]

    def _earlier_records(self, job: Job, store: Store) -> list[Ref | None]:
        assert self.earlier
        return _records_or_gaps(self.earlier, store)


@dataclass(frozen=True, kw_only=True)
class ImagePlanes(FromPieces, _ImageTasks):
    """The operation that images each plane from its pieces, and cleans it if that is asked for."""

    stokes: tuple[Stokes, ...]

    def make(self, unit: RewriteUnit) -> Receipt:
        """Go on from any saved work, and begin again if the store has lost some of that."""
        rules = own_rules(), self._has_rounded_pieces(unit)
        recipe, inputs = self.recipe, checksum(encode((self.recipe, self.axes, self.stokes, rules)))
        own = f"{unfinished_folder(unit.job.run)}{inputs}/{unit.index}/"
        era = unit.job.id.rpartition("/")[0]  # which changes when the run's orphans are freed
        for _ in range(_BEGINNINGS):
            work = PlaneWork(
                unit.store, own, recipe.memory.for_images, recipe.checkpoint_seconds, era
            )
            try:
                work.finish(receipt := self._go_on(unit, work))
                return receipt
            except (DamagedError, SuspectObjectError) as error:
                if not work.owns(lost := _key_in(error)):
                    raise
                work.give_up(lost)
            finally:
                work.close()
        raise LostPieceError.of(lost)

    def _go_on(self, unit: RewriteUnit, work: PlaneWork) -> Receipt:
        if (receipt := work.resume()) and receipt.index:
            with suppress(DamagedError, SuspectObjectError):
                if not any(find_damage(unit.store, self.objects_of(receipt, unit.store))):
                    # By what it writes, the coordinator checks that a gridder has the true store.
                    copy = self._written(unit, read(unit.store, receipt.index))
                    report = encode(figures_of(receipt) | {"resumed": 1.0}).decode()
                    return Receipt(receipt.tally, copy, report)
        record, warnings = self._make(unit, work)
        precision, worst = (
            self.recipe.precision,
            max(e.accuracy or 0 for e in record.images.values()),
        )
        if worst > max(precision.wanted, precision.of_model) and self._has_rounded_pieces(unit):
            return NEEDS_DOUBLES
        remedies = (name for name in REMEDIES if any(f"--{name}" in each for each in warnings))
        return self._store_plane(unit, work, record, *remedies, *["resumed"] * work.is_resumed)

    def _make(self, unit: RewriteUnit, work: PlaneWork) -> tuple[PlaneRecord, list[RunWarning]]:
        """Make the plane, from smaller chunks if need be.

        The run has room for the smallest, unless the very list of them outgrows its share.
        """
        for fineness in FINENESSES:
            with suppress(TooLittleMemoryError):
                return self._make_from_chunks(unit, work, fineness)
        raise BadInputError(
            f"Plane {unit.index} has too many pieces for one gridder: raise the nodes' "
            "--gridder-memory, or select less data."
        )

    def _make_from_chunks(
        self, unit: RewriteUnit, work: PlaneWork, fineness: float
    ) -> tuple[PlaneRecord, list[RunWarning]]:
        precision = replace(self.recipe.precision, of_rounded=self._has_rounded_pieces(unit))
        recipe, plane = replace(self.recipe, precision=precision), unit.index
        remainders = work.remainders if recipe.precision.keeps_remainder else None
        means = InProcess(work, unit.cached(self._workspace), unit.check, remainders)
        samples = list[PlaneSamples]()
        for each in self._readers(unit):
            how = recipe.memory, recipe.load_bytes, fineness, recipe.may_use_one_grid
            samples.append(PlaneSamples(each, plane, *how, early_density(recipe, unit.job, means)))
            recipe = replace(recipe, list_bytes=recipe.list_bytes + samples[-1].list_bytes)
        if recipe.list_bytes > self.recipe.memory.for_lists:
            recipe.require_room()
        self._require_all_samples(unit, [each.sums for each in samples])
        axes, data = unit.cached(self._read_axes), unit.job.observation
        where = axes.pointing_of(plane, data.pointing)
        if times := axes.times_of(plane):
            data = replace(data, selection=replace(data.selection, times=times))
        job = replace(unit.job, observation=data)
        pointings = [replace(where, stokes=each) for each in self.stokes]
        record, warnings = make_plane(recipe, samples, pointings, job, means, work)
        left_out = [each.left_out_of(plane) for each in unit.cached(self._scratch)]
        own = dict[str, Tally](zip(self.stokes, left_out, strict=True))
        images = {k: _counting(v, own.get(k[0], left_out[0])) for k, v in record.images.items()}
        return replace(record, images=images), warnings

    def _workspace(self, job: Job, store: Store) -> Workspace:
        return Workspace()


@dataclass(frozen=True, kw_only=True)
class DerivedPlanes(_ImageTasks):
    """An operation that works on the planes of an earlier step, and counts what that counted."""

    source: Input

    def _source_records(self, job: Job, store: Store) -> list[Ref]:
        return records_of(self.source, store)


@dataclass(frozen=True, kw_only=True)
class AveragePlanes(DerivedPlanes):
    """The operation that averages runs of planes by their sums of weights.

    In each interval, it turns `given` planes into `made`. A long band takes two such steps, so that
    many gridders share the reading.
    """

    intervals: int
    given: int
    made: int

    @property
    def kind(self) -> str:
        return MEANS if self.made == 1 else "sums"

    @property
    def count(self) -> int:
        return self.intervals * self.made

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        interval, part = divmod(unit.index, self.made)
        start, stop = (
            interval * self.given + self.given * k // self.made for k in (part, part + 1)
        )
        refs = unit.cached(self._source_records)[start:stop]
        records = list(unit.threads.map(lambda ref: read_plane(unit.store, ref), refs))
        where = unit.cached(self._read_axes).pointing_of(
            interval, unit.job.observation.pointing, True
        )
        held, images, statistics, beam = OverlayStore(unit.store), {}, {}, None
        for name in self.recipe.products:
            mean, rest, statistics[name] = self._mean(unit, held, records, name)
            assert mean.image
            if name == "psf" and self.made == 1 and mean.counted[0].gridded_weight:
                beam = fitted_beam(mean.image, held)
            pointing = replace(where, stokes=mean.image.pointing.stokes)
            images[name] = replace(mean, image=replace(mean.image, pointing=pointing, beam=beam))
            if rest:
                images[name + REMAINDER] = replace(mean, image=replace(mean.image, tiles=(rest,)))
        return self._store_plane(unit, held, PlaneRecord(images, (), statistics))

    def result(self, gathered: PassResults) -> Result:
        return self._result(gathered, self.source.read(gathered.store).counted[0])

    def _mean(
        self, unit: RewriteUnit, held: OverlayStore, records: list[PlaneRecord], name: str
    ) -> tuple[Manifest, Ref | None, dict[str, float]]:
        """Return a mean, its remainder if a later step wants that, and its errors."""
        manifests, image = [each.images[name] for each in records], self.recipe.image
        counted = sum((each.counted[0] for each in manifests), Tally())
        whole, total = float(counted.gridded_weight) or 1.0, np.zeros((image.size, image.size))
        weights = [float(each.counted[0].gridded_weight) for each in manifests]
        rests = [each.images.get(name + REMAINDER) for each in records]
        for manifest, weight in zip([*manifests, *rests], 2 * weights, strict=True):
            unit.check()
            if manifest and manifest.image and weight:
                pixels = read_region(unit.store, manifest.image, *_WHOLE)
                for rows in (slice(y, y + 32) for y in range(0, image.size, 32)):
                    total[rows] += np.float64(weight / whole) * pixels[rows]
        tile = held.keep(total.astype("<f4").data.cast("B")) if any(weights) else None
        rest = None
        if any(rests) and self.made > 1:
            rest = held.keep((total - total.astype("<f4")).astype("<f4").data.cast("B"))
        assert manifests[0].image
        mean = replace(manifests[0].image, tile=image.size, tiles=(tile,), band_weights=())
        result = Manifest(sum((each.accepted for each in manifests), Tally()), (counted,), mean)
        if name == "psf" or not tile:
            return result, rest, {}
        errors = [ImageError.of(each.statistics.get(name, {})) for each in records]
        error, precision = error_of_mean(errors, weights), self.recipe.precision
        reached = error.relative_to(*size_of_image([peak_and_squares(total[image.window])], image))
        accuracy = max(reached, precision.wanted, precision.of_model)
        return replace(result, accuracy=accuracy), rest, error.statistics


@dataclass(frozen=True, kw_only=True)
class ChangePlanes(DerivedPlanes):
    """An operation that changes the image of each plane that has data. Its other products stay."""

    plane_count: int

    @property
    def count(self) -> int:
        return self.plane_count

    @abstractmethod
    def changed(
        self, unit: RewriteUnit, plane: dict[str, StoredImage], name: str
    ) -> tuple[StoredImage, NDArray[np.floating]]:
        """Return the new description and [y, x] pixels of one of a plane's images."""

    def result_bytes(self, data: Dataset) -> int:
        return super().result_bytes(data) * len(self.recipe.images) // len(self.recipe.products)

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        record = read_plane(unit.store, unit.cached(self._source_records)[unit.index])
        held, images = OverlayStore(unit.store), dict(record.images)
        plane = {name: each.image for name, each in images.items() if each.image}
        for name in self.recipe.images:
            if images[name].counted[0].gridded_weight:
                image, pixels = self.changed(unit, plane, name)
                tile = held.keep(np.ascontiguousarray(pixels, "<f4").data.cast("B"))
                image = replace(image, tile=len(pixels), tiles=(tile,))
                images[name] = replace(images[name], image=image, accuracy=None)
        return self._store_plane(unit, held, replace(record, images=images))

    def result(self, gathered: PassResults) -> Result:
        source = self.source.read(gathered.store)
        assert source.planes
        return self._result(gathered, source.counted[0], None, source.planes.scattered)


@dataclass(frozen=True, kw_only=True)
class SmoothPlanes(ChangePlanes):
    """The operation that smooths each plane's images to one beam.

    A point keeps its height, whether cleaning has restored it or left it with the PSF's shape.
    """

    beam: Beam

    def changed(
        self, unit: RewriteUnit, plane: dict[str, StoredImage], name: str
    ) -> tuple[StoredImage, NDArray[np.floating]]:
        image, stokes = plane[name], name.removesuffix("image")
        psf, residual = plane.get(f"{stokes}psf") or plane["psf"], plane.get(f"{stokes}residual")
        assert image.beam
        beams = image.beam, self.beam
        peak = smoothed_peak(partial(read_region, unit.store, psf), psf.geometry, *beams)
        pixels = (1 / peak - 1) * read_region(unit.store, residual or image, *_WHOLE)
        pixels += read_region(unit.store, image, *_WHOLE)
        return replace(image, beam=self.beam), smoothed(pixels, *beams, image.geometry.pixel)


def _is_rounded(scratches: list[Scratch]) -> bool:
    return any(each.values == "rounded" for each in scratches)


def figures_of(receipt: Receipt) -> dict[str, float]:
    return decode(dict[str, float], receipt.report.encode()) if receipt.report else {}


def _key_in(error: DamagedError | SuspectObjectError) -> str:
    if isinstance(error, SuspectObjectError):
        return str(error.args[0])
    return error.ref.key if error.ref else ""


def _counting(manifest: Manifest, more: Tally) -> Manifest:
    counted = tuple(each + more for each in manifest.counted)
    return replace(manifest, accepted=manifest.accepted + more, counted=counted)


def _in_few_tiles(held: OverlayStore, image: StoredImage) -> StoredImage:
    """Join a small image's new tiles, since each costs a synced write and a request to read it."""
    size, is_new = image.geometry.size, any(t and t.key in held.objects for t in image.tiles)
    if not (is_new and image.tiles[1:] and size <= LARGEST_JOINED):
        return image
    whole = held.keep(read_region(held, image, *_WHOLE).data.cast("B"))
    return replace(image, tile=size, tiles=(whole,))


def beam_in(figures: Mapping[str, float]) -> Beam | None:
    return Beam(*(figures[each] for each in _BEAM)) if _BEAM[0] in figures else None


def records_of(step: Input, store: Store) -> list[Ref]:
    """List the records of a step that has made all its planes."""
    return list(filter(None, _records_or_gaps(step, store)))


def _records_or_gaps(step: Input, store: Store) -> list[Ref | None]:
    planes = step.read(store).planes
    assert planes, f"{step.manifest.key} names no planes."
    return read_records(store, planes)
