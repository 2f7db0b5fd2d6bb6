"""Invert: the dirty image of weighted visibilities, or of a point source, which is the PSF."""

import math
import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import partial
from typing import Any, ClassVar, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally, with_single_weights
from skyfacet.data.rejection import Rejection
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import imaged_bands, piece_edges, weight_shares
from skyfacet.errors import BadInputError, SkyfacetError
from skyfacet.operations.base import CachedAs, Input, Job, PassResults, Pixels, Precision, Result
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.density import (
    NOTHING_TO_IMAGE,
    BandDensity,
    are_rounded,
    common_scale,
    gain_table,
    open_weigher,
)
from skyfacet.operations.shapes import SMALL_FACET, Accumulator, Facet, Reduce, TwoStageAccumulator
from skyfacet.operations.surveyed import surveyed_sky
from skyfacet.operations.unit import Unit
from skyfacet.planning.memory import MIB
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.amplitudes import (
    amplitudes_of,
    image_error,
    peak_and_squares,
    size_of_image,
    with_own_error,
)
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.directions import SubtractedTransient
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.screens.lookahead import Lookahead
from skyfacet.science.calibration.solving.antenna_sums import weights_beside
from skyfacet.science.calibration.sources.sky_survey import visibilities_of, weighted_fluxes
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.science.weighting.factors import SMALLEST_MEAN
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.gains import GAIN_CACHE_BYTES
from skyfacet.state.images import read_tile
from skyfacet.state.images.middles import read_middle
from skyfacet.store import Ref, Store
from skyfacet.transform import FacetAccumulator, Layout
from skyfacet.transform.facets import by_image_plane
from skyfacet.transform.sub_bands import band_sums_of

INTERVAL_AXES_BYTES = 32 * MIB
"""The memory for the axes of a table's solution intervals, if there are as many as may be."""

SAME_WEIGHT = 1e-10
"""Sums of the same units' weights, added in another order, differ by less than this share."""

_ROUNDINGS = 2  # of a factor, and of its product with a sample

Tiles = tuple[Ref | None, ...]
"""One facet's tile of each plane of an image."""


class ImagePart(NamedTuple):
    """One facet's part of an image that bounds its error."""

    tiles: Tiles
    peak: float  # the largest absolute value that the user sees of the whole band
    squares: float = math.inf  # the sum over those pixels, which format 4 did not save


class SubBandPart(NamedTuple):
    """What the shard of one facet's sub-band has made."""

    tile: Ref | None
    weight: float  # by which its pixels have been divided


@dataclass(frozen=True, kw_only=True)
class Invert(Reduce):
    """The operation that makes the dirty image, I = sum W Re(V exp(-i phase)) / sum W,
    in Jy/beam.

    With `band_edges` each sub-band has a plane, divided by its own sum of weights. The first plane
    is their mean by those sums, and so is the same image of the whole band.
    """

    KIND = "image"
    CACHED_AS: ClassVar[CachedAs | None] = "residual"

    weighting: Weighting = NATURAL
    density: Input | None = None  # from which uniform and Briggs weights are made
    band_densities: tuple[BandDensity, ...] = ()  # instead, if each sub-band is weighted by itself
    gains: Input | None = None  # by which the data are corrected
    outliers: float = 0.0  # their threshold, in medians of a row; 0 keeps every sample
    survey: Input | None = None  # whose lines and flares are subtracted, as a part of the model
    spared: Input | None = None  # a `MeasureOutliers`, whose sky is not rejected
    lines: tuple[Span, ...] = ()  # Hz, which have no weight
    psf: Input | None = None  # whose beam the image is given
    may_be_empty: bool = False  # if so, data that are all flagged give zeros and not an error
    precision: Precision | None = None  # if given, it reports the `accuracy` that it has reached
    brightest: float = 0.0  # Jy/beam, of which a `tolerance` is a share, if that is known

    @property
    def rejection(self) -> Rejection | None:
        return Rejection(self.outliers) if self.outliers else None

    @property
    def sub_band_count(self) -> int:
        return max(len(self.band_edges) - 1, 1)

    @property
    def planes(self) -> int:
        return max(len(self.band_edges), 1)

    @property
    def regional(self) -> Input | None:
        return self.gains if self.READS_VISIBILITIES else None

    @property
    def _densities(self) -> tuple[BandDensity, ...]:
        return self.band_densities or (BandDensity(0.0, self.density),)

    def rounding(self, layout: Layout) -> float:
        """A mean of sub-bands is rounded twice, so this may double the pass's tolerance."""
        return layout.tolerance * self.brightest / 2 * (layout.facet_size > SMALL_FACET)

    def keeps_doubles(self, layout: Layout) -> bool:
        return layout.fine and self.READS_VISIBILITIES and "image" in self.makes

    def grid(self, unit: Unit) -> Gridding:
        prepare, ahead = unit.cached(self.chunk_preparer), Lookahead(unit.samplings)
        return unit.invert(prepare(each, ahead) for each in unit.chunks)

    def chunk_preparer(self, job: Job, store: Store) -> Callable[..., Chunk]:
        """Return a function that corrects a chunk by the gains and gives it imaging weights.

        The chunk keeps the tally that it was stored with.
        """
        subtraction, weigh = self.subtraction(job, store), self.chunk_weigher(job, store)
        sky = surveyed_sky(self.survey, store) if self.survey else None

        def prepare(stored: Chunk, ahead: Lookahead | None = None) -> Chunk:
            model = visibilities_of(sky, stored.sampling, steady=False) if sky else None
            if self.outliers and not sky:  # so that whole rows are judged too
                model = np.zeros(stored.sampling.shape, np.complex64)
            return weigh(replace(subtraction, ahead=ahead).residuals(stored, model).chunk)

        return prepare

    def subtraction(self, job: Job, store: Store) -> Subtraction:
        gains = gain_table(self.gains, job, store)
        spared = self.spared.read(store).spared if self.spared else ()
        settings = job.layout.image, gains, self.rejection, spared
        return Subtraction(*settings, doubles=job.keeps_doubles)

    def chunk_weigher(self, job: Job, store: Store) -> Callable[[Chunk], Chunk]:
        """Return a function that gives a chunk its imaging weights, and keeps its counts.

        Its tally gains the spread of those weights in frequency, unless sub-bands will record that.
        """
        edges, weights_of = piece_edges(job.observation.pointing), None
        if self.weighting != NATURAL:
            weights_of = open_weigher(self.weighting, self._densities, job, store)
        sky = surveyed_sky(self.survey, store) if self.survey else None

        def weigh(chunk: Chunk) -> Chunk:
            tally = chunk.tally
            if weights_of:
                values, weights = with_single_weights(chunk.visibilities, weights_of(chunk))
                chunk = replace(chunk, visibilities=values, weights=weights)
            if self.lines:
                weights = weights_beside(self.lines, chunk.weights, chunk.sampling)
                chunk = replace(chunk, weights=weights)
            if not self.band_edges:
                sums = band_sums_of(chunk, edges, job.layout.image.pixel)
                tally = replace(tally, band_sums=tuple(sums.ravel().tolist()))
            if sky:
                sums = weighted_fluxes(sky, chunk, self.band_edges or edges, job.layout.image.pixel)
                tally = replace(tally, transient_sums=tuple(sums.ravel().tolist()))
            if self.precision:
                total = job.observation.accepted.visibilities
                tally = replace(tally, amplitudes=amplitudes_of(chunk, job.layout.image, total))
            return chunk.counted_as(tally)

        return weigh

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return (_SumsWithPeak if self.precision else ImageSums)(facet, sums, self)

    def part_of(self, facet: Facet, sums: NDArray[np.float64], tally: Tally) -> Any:
        """Finish a facet of one band, given its [y, x] sums of W Re(V exp(-i phase))."""
        _require_weight(self, tally)
        pixels = _one_band(self, facet, tally, partial(_divided, sums))
        tiles = (facet.write_tile(pixels),)
        return ImagePart(tiles, *seen_size(facet, pixels)) if self.precision else tiles

    def sub_band_accumulator(
        self, facet: Facet, band: int, sums: NDArray[np.float64] | None
    ) -> Accumulator:
        return _SubBandSums(facet, sums, self, band)

    def completed(self, facet: Facet, plane: int, pixels: Pixels) -> Pixels:
        """Return a plane's [y, x] pixels, given a facet's image of the samples that were summed."""
        return pixels

    def sub_band_weights(self, tally: Tally) -> list[float]:
        if not self.band_edges:
            return [float(tally.gridded_weight)]
        return [each.weight for each in imaged_bands(self.band_edges, tally.band_sums)]

    def result(self, gathered: PassResults) -> Result:
        unscaled = self._unscaled(gathered)
        manifest = partial(unscaled.manifest, transients=tuple(self._transients(gathered)))
        if not self.precision:
            return Result(manifest(image=self.image_of(unscaled, gathered.parts)), {})
        parts = [ImagePart(*each) for each in gathered.parts]
        size = size_of_image(((e.peak, e.squares) for e in parts), gathered.job.layout.image)
        image = self.image_of(unscaled, [each.tiles for each in parts])
        errors = self._errors(gathered, *size)
        return Result(manifest(image=image, accuracy=errors.get("accuracy")), errors)

    def _transients(self, gathered: PassResults) -> Iterator[SubtractedTransient]:
        """Yield each line or flare with the peaks that its dirty image would have had."""
        sources = surveyed_sky(self.survey, gathered.store).transients if self.survey else ()
        tally = gathered.counted[0]
        if not (sources and tally.gridded_weight):
            return
        weights = np.array(self.sub_band_weights(tally))
        for source, sums in zip(
            sources, np.reshape(tally.transient_sums, (len(sources), -1)), strict=True
        ):
            in_bands = sums / np.where(weights, weights, 1) if self.band_edges else ()
            yield SubtractedTransient(
                source, tuple(map(float, (sums.sum() / weights.sum(), *in_bands)))
            )

    def _unscaled(self, gathered: PassResults) -> PassResults:
        """Return a pass's results with the true sums of its imaging weights, for its manifest."""
        scale = common_scale(self._densities, gathered.store)
        counted = (
            replace(
                tally,
                gridded_weight=tally.gridded_weight / Fraction(scale),
                band_sums=tuple(each / scale for each in tally.band_sums),
            )
            for tally in gathered.counted
        )
        return gathered if scale == 1 else replace(gathered, counted=tuple(counted))

    def _errors(self, gathered: PassResults, peak: float, rms: float) -> dict[str, float]:
        """Return the `accuracy`, and the parts of the error that a mean of sub-bands would inherit.

        The accuracy is the wanted one if the image is within that, and otherwise its own error.
        """
        tally = gathered.counted[0]
        if not (self.precision and tally.amplitudes and tally.gridded_weight):
            return {}
        roundings = max(
            self._roundings(gathered.job, gathered.store), _ROUNDINGS * self.precision.of_rounded
        )
        weight, kernel = float(tally.gridded_weight), self.precision.kernel
        error = image_error(tally.amplitudes, weight, gathered.job.layout.kernel, kernel, roundings)
        error = error._replace(steady=error.steady + self.precision.model_floor)
        accuracy = max(error.relative_to(peak, rms), self.precision.wanted, self.precision.of_model)
        own = with_own_error(error, peak, rms, kernel, not self.precision.keeps_remainder)
        return {"accuracy": accuracy} | own.statistics

    def _roundings(self, job: Job, store: Store) -> int:
        """Return by how many times the rounding of single precision its weighted samples err."""
        if job.keeps_doubles:
            return int(are_rounded(self._densities, store))
        data = job.observation
        is_changed = bool(self.gains or data.selection.centre or data.turnings)
        # The factor of an imaging weight is rounded too, and alike for all the samples of a cell.
        return _ROUNDINGS * (is_changed or self.weighting != NATURAL)

    def image_of(self, gathered: PassResults, tiles: Iterable[Tiles]) -> StoredImage:
        """Return the image of each facet's tiles, with its beam unless it is blank."""
        apart = gathered.sub_band_parts if self.band_edges else ()
        sub_bands = ([part.tile for part in band] for band in apart)
        image = gathered.image(*zip(*tiles, strict=True), *sub_bands)
        if image.tolerance and self.rounding(gathered.job.layout):
            image = replace(image, tolerance=2 * image.tolerance)
        tally = gathered.counted[0]
        bands = imaged_bands(self.band_edges or piece_edges(image.pointing), tally.band_sums)
        if self.band_edges:
            image = replace(image, sub_bands=bands)
        elif math.isclose(sum(each.weight for each in bands), tally.gridded_weight, rel_tol=0.01):
            image = replace(image, band_weights=bands)  # which an older checkpoint lacks
        blank = not tally.gridded_weight
        return image if blank else replace(image, beam=self._beam(image, gathered.store))

    def _beam(self, image: StoredImage, store: Store) -> Beam | None:
        return self.psf.image(store).beam if self.psf else None


@dataclass(frozen=True, kw_only=True)
class Psf(Invert):
    """The operation that makes the PSF with the data's weights, and fits a beam to it."""

    KIND = "psf"
    CACHED_AS = None
    LEAVES_MIDDLE = True
    READS_VISIBILITIES = False

    def grid(self, unit: Unit) -> Gridding:
        return unit.invert(
            map(_as_point_source, map(unit.cached(self.chunk_preparer), unit.chunks))
        )

    def chunk_preparer(self, job: Job, store: Store) -> Callable[..., Chunk]:
        table, weigh = gain_table(self.gains, job, store), self.chunk_weigher(job, store)
        return lambda stored: weigh(table.flag(stored) if table else stored)

    def _beam(self, image: StoredImage, store: Store) -> Beam | None:
        return fitted_beam(image, store)


@dataclass(frozen=True)
class CorrectingMemory(OperationMemory):
    """The memory for correcting the data by a table of gains."""

    SHARE_OF_ROOM = 0.1

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        rows = min(chunk.rows, chunk.samples)
        return 24 * chunk.samples + 96 * rows + GAIN_CACHE_BYTES + INTERVAL_AXES_BYTES


class ImageSums:
    """The running sums of one facet's pixels during an invert, in each sub-band.

    A checkpoint holds the sub-bands one below the other. If they are shards of their own, it has
    none, and only makes their mean.
    """

    def __init__(self, facet: Facet, sums: NDArray[np.float64] | None, invert: Invert) -> None:
        self._facet, self._invert, job = facet, invert, facet.job
        self._shape = shape = [e.stop - e.start for e in job.layout.facet_region(facet.index)]
        count = invert.sub_band_count - job.shards.sub_bands
        self._bands = [
            FacetAccumulator(job.layout, facet.index, job.slots, own, facet.spread)
            for own in ([None] * count if sums is None else sums.reshape(count, *shape))
        ]

    def add(self, share: FacetShare) -> None:
        subgrids, contributions = share.subgrids, share.contributions
        for band, own in by_image_plane(subgrids).items():
            self._bands[band].add([subgrids[i] for i in own], [contributions[i] for i in own])

    def snapshot(self) -> NDArray[np.float64]:
        none = np.zeros((0, self._shape[1]))
        return np.concatenate([none, *(band.current_pixels() for band in self._bands)])

    def finish(self, tally: Tally) -> Any:
        return self._write(tally)[0]

    def _write(self, tally: Tally) -> tuple[Tiles, Pixels]:
        """Write each plane's tile, and return them with the whole band's pixels."""
        _require_weight(self._invert, tally)
        write = self._facet.write_tile
        if not self._bands:
            mean, [first, *_] = self._mean_of_shards(tally), self._shards_parts()
            is_written = first.tile and not self._invert.band_edges
            return (first.tile if is_written else write(mean),), mean
        if not self._invert.band_edges:
            pixels = _one_band(self._invert, self._facet, tally, self._bands[0].finish)
            return (write(pixels),), pixels
        bands = imaged_bands(self._invert.band_edges, tally.band_sums)
        whole, tiles = np.zeros(self._bands[0].shape), list[Ref | None]()

        def written(band: int) -> tuple[Ref | None, Pixels]:
            if not (weight := bands[band].weight):
                return None, np.empty(0)
            pixels = self._invert.completed(self._facet, 1 + band, self._bands[band].finish(weight))
            return write(pixels, 1 + band), pixels

        planes = self._facet.each_plane(written, range(len(bands)))
        for share, (tile, pixels) in zip(weight_shares(bands), planes, strict=True):
            tiles.append(tile)
            for rows in (slice(first, first + 32) for first in range(0, len(pixels), 32)):
                whole[rows] += share * pixels[rows]
        return (write(whole), *tiles), whole

    def _shards_parts(self) -> list[SubBandPart]:
        facet = self._facet
        return [facet.awaited[shard] for shard in facet.job.shards.sub_bands_of(facet.index)]

    def _mean_of_shards(self, tally: Tally) -> Pixels:
        """Average the tiles of the sub-bands, which must have all the weight that was counted."""
        facet, weights = self._facet, self._invert.sub_band_weights(tally)
        mean = np.zeros(self._shape)
        for part, weight in zip(self._shards_parts(), weights, strict=True):
            if not math.isclose(part.weight, weight, rel_tol=SAME_WEIGHT):
                raise SkyfacetError(f"A sub-band has a weight of {part.weight}, and not {weight}.")
            if part.tile:
                tile = read_tile(facet.store, part.tile, facet.job.layout.facet_size, "float32")
                share = np.float64(weight / sum(weights))
                for total, row in zip(mean, tile.pixels, strict=False):  # a tile may be padded
                    total += share * row[: len(total)]
                del tile, row
        return mean


def _require_weight(invert: Invert, tally: Tally) -> None:
    if not (tally.gridded_weight or invert.may_be_empty):
        raise BadInputError(NOTHING_TO_IMAGE)
    is_tiny = 0 < tally.gridded_weight < SMALLEST_MEAN * tally.visibilities
    if is_tiny and invert.weighting.needs_grid:
        raise BadInputError(
            "The imaging weights are too small to be accurate: use a narrower taper or a "
            "higher robustness, or rescale the data's weights."
        )


def _one_band(
    invert: Invert, facet: Facet, tally: Tally, divided: Callable[[float, type], Pixels]
) -> Pixels:
    """Return a facet's pixels, given a function that divides its sums by a weight, in some type."""
    real = np.float64 if invert.precision and invert.precision.keeps_remainder else np.float32
    return invert.completed(facet, 0, divided(float(tally.gridded_weight or 1), real))


def _divided(sums: NDArray[np.float64], weight: float, real: type) -> Pixels:
    with np.errstate(over="ignore"):  # which is refused when it is written
        return np.multiply(sums, 1 / weight, out=np.empty(sums.shape, real), casting="same_kind")


class _SubBandSums:
    """The running sums of one sub-band of one facet."""

    def __init__(
        self, facet: Facet, sums: NDArray[np.float64] | None, invert: Invert, band: int
    ) -> None:
        self._facet, self._invert, self._band, job = facet, invert, band, facet.job
        self._sums = FacetAccumulator(job.layout, facet.index, job.slots, sums, facet.spread)

    def add(self, share: FacetShare) -> None:
        self._sums.add(share.subgrids, share.contributions)

    def snapshot(self) -> NDArray[np.float64]:
        return self._sums.current_pixels().copy()

    def finish(self, tally: Tally) -> SubBandPart:
        weight = self._invert.sub_band_weights(tally)[self._band]
        if not weight:
            return SubBandPart(None, weight)
        plane = self._band + bool(self._invert.band_edges)
        pixels = self._invert.completed(self._facet, plane, self._sums.finish(weight))
        return SubBandPart(self._facet.write_tile(pixels, plane), weight)


class _SumsWithPeak(ImageSums):
    def finish(self, tally: Tally) -> ImagePart:
        tiles, pixels = self._write(tally)
        return ImagePart(tiles, *seen_size(self._facet, pixels))


@dataclass(frozen=True)
class ImageAndOtherSums:
    """One facet's running sums of both pixels and something else, such as the terms of a solve.

    One ledger and one checkpoint cover the two, so they never disagree.
    """

    facet: Facet
    image: Accumulator
    other: Accumulator

    @staticmethod
    def split(facet: Facet, saved: NDArray[np.float64] | None, sub_bands: int) -> tuple[Any, Any]:
        """Return the two parts of a checkpoint, if there is one."""
        if saved is None:
            return None, None
        rows, columns = (e.stop - e.start for e in facet.job.layout.facet_region(facet.index))
        own = sub_bands - facet.job.shards.sub_bands
        pixels, other = np.split(saved.ravel(), [own * rows * columns])
        return pixels.reshape(-1, columns), other

    def add(self, share: FacetShare) -> None:
        self.image.add(share)
        self.other.add(share)

    def snapshot(self) -> NDArray[np.float64]:
        return np.concatenate([self.image.snapshot().ravel(), self.other.snapshot().ravel()])[None]

    def finish(self, tally: Tally) -> tuple[Any, Any]:
        return self.begin_finishing(tally)()

    @property
    def awaits_others(self) -> bool:
        return isinstance(self.other, TwoStageAccumulator) and self.other.awaits_others

    def begin_finishing(self, tally: Tally) -> Callable[[], tuple[Any, Any]]:
        """Write the image while the other sums are being fitted."""

        def begin(sums: Accumulator) -> Callable[[], Any]:
            if isinstance(sums, TwoStageAccumulator):
                return sums.begin_finishing(tally)
            if sums is self.image and self.facet.job.shards.sub_bands:  # whose tiles it awaits
                return partial(sums.finish, tally)
            result = sums.finish(tally)
            return lambda: result

        other, image = self.facet.each_plane(begin, [self.other, self.image])

        def end() -> tuple[Any, Any]:
            others, pixels = self.facet.each_plane(operator.call, [other, image])
            return pixels, others

        return end


def seen_size(facet: Facet, pixels: Pixels) -> tuple[float, float]:
    """Return the `peak_and_squares` of those of a facet's pixels that the user sees."""
    layout = facet.job.layout
    sides = zip(layout.image.window, layout.facet_region(facet.index), strict=True)
    y, x = (slice(max(a.start - b.start, 0), max(a.stop - b.start, 0)) for a, b in sides)
    return peak_and_squares(pixels[y, x])


def fitted_beam(psf: StoredImage, store: Store) -> Beam | None:
    """Fit an elliptical Gaussian to the main lobe of a stored PSF."""
    # Importing this is slow, and would delay every new coordinator.
    from skyfacet.science.deconvolution.beam import CUT_OUT, fit_beam

    return fit_beam(read_middle(store, psf, CUT_OUT), psf.geometry.pixel)


def _as_point_source(chunk: Chunk) -> Chunk:
    ones = np.ones(chunk.sampling.shape[1], np.complex64)
    return replace(chunk, visibilities=np.broadcast_to(ones, chunk.sampling.shape), factors=None)
