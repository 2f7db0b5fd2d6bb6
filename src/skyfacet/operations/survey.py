"""The first step of minor cycles and of restoring: measuring the residual, box by box."""

import math
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import weighted_bands, weighted_span
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Dataset, Input, Job, PassResults
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.science.calibration.gains.directions import SubtractedTransient, Transient
from skyfacet.science.calibration.safeguards import ModelPeak, SourceSums
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.deconvolution import Cleaning, ResidualStatistics, median_noise
from skyfacet.science.deconvolution.edge_points import Edges
from skyfacet.science.deconvolution.filters import mix
from skyfacet.science.deconvolution.joined import BandModel, JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import (
    BoxImages,
    CleaningBox,
    Pixels,
    Region,
    boxes,
    drop_last_digits,
    relative_slices,
)
from skyfacet.science.deconvolution.restoring import add_far_wings, add_point, restore, restore_core
from skyfacet.science.transients.strips import strip_pixels
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.images import read_region
from skyfacet.store import Ref, Store
from skyfacet.system.threads import at_once

T = TypeVar("T")


@dataclass(frozen=True)
class CleaningInputs:
    """The residual, model, mask and beam that every facet is cleaned or restored from."""

    residual: StoredImage
    model: StoredImage | None
    mask: StoredImage | None
    beam: Beam
    spectra: BandModel | None = None  # if the model has a spectrum, or is to get one
    joined: tuple[int, ...] = ()  # the planes of the residual's sub-bands, if they are needed
    sidelobe: float = 0.0  # how wrong the PSF's middle may be, as a fraction of its peak
    highest_sidelobe: float = 0.0  # of that PSF
    baselines: tuple[tuple[float, ...], ...] = ()  # a sample of their uvw, in a wide field
    band_beams: tuple[Beam | None, ...] = ()  # for restoring each of the `joined`
    band_peaks: tuple[Beam, ...] = ()  # the Gaussians that curve as their PSFs' peaks do
    outside: tuple[tuple[float, ...], ...] = ()
    """What the gains subtracted: l, m, and Jy in each of the `joined` and the whole band."""
    transients: tuple[SubtractedTransient, ...] = ()  # that the residual lacks
    edges: Edges | None = None  # if bright points there are to be redrawn
    goes_on: bool = False  # see `ResidualOperation`


class FacetStatistics(NamedTuple):
    """The statistics of the residual in each box of one facet."""

    boxes: list[ResidualStatistics]
    tiles_read: int  # of the residual and model, because no worker had kept them
    compared: tuple[SourceSums, ...] = ()  # with another image, if there is one
    model_peaks: tuple[ModelPeak, ...] = ()  # of the user's model, if there is one
    model_squares: tuple[float, float] = (0.0, 0.0)  # see `FacetBoxes.model_squares`


class FacetBoxes:
    """One facet's residual and model with their margins, cut into boxes that are cleaned apart.

    Attributes:
        model: The whole band's model in the facet itself, [y, x].
        terms: The same as [term, y, x], in the form of `CleaningInputs.spectra`. A flat model is
            its own only term.
        beam: The restoring beam's width, in pixels.
    """

    def __init__(self, facet: Facet, materials: CleaningInputs) -> None:
        self.materials, self._facet = materials, facet
        self._adding_wings = threading.Lock()  # one box at a time, for the memory that it takes
        image, beam = facet.job.layout.image, materials.beam
        self._box = whole = CleaningBox.around(
            facet.job.layout.facet_region(facet.index), image.size
        )
        self.beam = math.sqrt(beam.major * beam.minor) / image.pixel
        mask = None
        if materials.mask:
            mask = read_region(facet.store, materials.mask, *whole.whole) != 0
        if image.shape:
            seen = is_seen(image, whole.whole)
            mask = seen if mask is None else seen & mask
        planes, spectra = (0, *materials.joined), materials.spectra
        self._residuals = np.zeros((len(planes), *self._shape), np.float32)

        def read(place: int) -> None:
            out = self._residuals[place]
            facet.read(materials.residual, whole.whole, "residual", planes[place], out)

        list(facet.each_plane(read, range(len(planes))))
        residual, residuals = self._residuals[0], self._residuals[1:]
        terms = self._read_terms(whole.whole, partial(self._read_model, materials.model))
        model = mix(spectra.in_whole_band, terms) if spectra else terms[0]
        self.model, self.terms = model[whole.inner], terms[:, *whole.inner]
        self._scenes: list[BoxImages] = []  # views, which remember what the survey has worked out
        for box in boxes(whole.core, image.size):
            place = relative_slices(box.whole, whole.whole)
            allowed = None if mask is None else mask[place]
            flat = box, residual[place], model[place], allowed, self.beam
            self._scenes.append(
                JoinedBoxImages(
                    *flat,
                    residuals[:, *place],
                    terms[:, *place],
                    spectra,
                    goes_on=materials.goes_on,
                )
                if spectra and materials.joined
                else BoxImages(*flat, goes_on=materials.goes_on)
            )

    @property
    def widest_box(self) -> int:
        """The longest side of any box with its margin, in pixels."""
        return max(max(scene.residual.shape) for scene in self._scenes)

    @property
    def model_peak(self) -> float:
        """The model's highest pixel in any box or its margin, in Jy."""
        return max(float(scene.model.max()) for scene in self._scenes)

    @property
    def model_squares(self) -> tuple[float, float]:
        """The sums of squares in Jy^2 of the model's pixels, and of its terms taken one by one.

        Each is a mean over the band, by the weights.
        """
        spectra = self.materials.spectra or BandModel.flat()
        used = self.terms[:, self.terms.any(axis=0)].astype(float)
        products = (used @ used.T) * (spectra.in_bands.T * spectra.shares @ spectra.in_bands)
        return max(float(products.sum()), 0.0), float(products.trace())

    def map_boxes(self, work: Callable[[BoxImages], T]) -> Iterator[tuple[Region, T]]:
        """Apply `work` to every box. Yield each result with the box's place in the facet."""
        places = (relative_slices(scene.box.core, self._box.core) for scene in self._scenes)
        return zip(places, self._facet.map(work, self._scenes), strict=True)

    def round_residuals(self, step: float) -> None:
        """Make every box's residuals the same in any run: see `drop_last_digits`."""
        round_plane = partial(drop_last_digits, step=step)
        list(self._facet.each_plane(round_plane, self._residuals))

    def restored(self, scene: BoxImages) -> Pixels:
        """Return a box's residual plus its model convolved with the beam, in Jy/beam."""
        pixel = self._facet.job.layout.image.pixel
        return restore(scene, self.materials.beam, pixel, self.materials.edges)

    def add_transient(
        self, scene: BoxImages, beam: Beam, restored: Pixels, source: Transient, flux: float
    ) -> None:
        """Add a line or a flare to a box's restored image, with a mean `flux` in Jy."""
        image = self._facet.job.layout.image
        if source.strip:
            rows, columns = np.ogrid[scene.box.whole]
            for row, pixels in zip(rows, restored, strict=True):  # which takes little memory
                pixels += flux * strip_pixels(source, *cosines_of(image, row, columns[0]), beam)
        else:
            add_point(restored, scene.box.whole, (source.l, source.m, flux), beam, image)

    def add_far_wings(
        self, scene: BoxImages, beam: Beam, restored: Pixels, band: int | None = None
    ) -> None:
        """Complete a box's restored image, of the whole band or of one, with what its model lacks.

        That is light from afar, and any lines and flares.
        """
        image = self._facet.job.layout.image
        for each in self.materials.transients:
            flux = each.means[0 if band is None else self.materials.joined[band]]
            self.add_transient(scene, beam, restored, each.source, flux)
        for l, m, *fluxes in self.materials.outside:
            point = l, m, fluxes[-1 if band is None else band]
            add_point(restored, scene.box.whole, point, beam, image)
        if (model := self.materials.model) is None:
            return
        spectra, store = self.materials.spectra, self._facet.store

        def read(region: Region) -> Pixels:
            terms = self._read_terms(
                region, lambda plane, out: read_region(store, model.plane(plane), *region, out=out)
            )
            if spectra is None:
                return terms[0]
            return mix(spectra.in_whole_band if band is None else spectra.in_bands[band], terms)

        with self._adding_wings:
            add_far_wings(restored, scene.box.whole, read, beam, image)

    def read_with_margin(self, image: StoredImage | None) -> Pixels:
        """Read the whole band of another image in this facet and its margin, without caching it."""
        if image is None:
            return np.zeros(self._shape, np.float32)
        return read_region(self._facet.store, image, *self._box.whole).astype(
            np.float32, copy=False
        )

    def place_of(self, scene: BoxImages) -> Region:
        """Return where a box with its margin lies in what `read_with_margin` gives."""
        return relative_slices(scene.box.whole, self._box.whole)

    @property
    def _shape(self) -> list[int]:
        return [side.stop - side.start for side in self._box.whole]

    def _read_model(self, image: StoredImage | None, plane: int, out: Pixels) -> None:
        if image:
            self._facet.read(image, self._box.whole, "model", plane, out)

    def _read_terms(self, region: Region, read: Callable[[int, Pixels], object]) -> Pixels:
        """Return a region of the model as [term, y, x]. `read` puts a plane over zeros."""
        model, spectra = self.materials.model, self.materials.spectra
        planes = model.term_planes if model and spectra else range(1)
        given = np.zeros((len(planes), *(side.stop - side.start for side in region)), np.float32)
        list(self._facet.each_plane(lambda k: read(planes[k], given[k]), range(len(planes))))
        if spectra is None:
            return given
        form = (model and model.terms) or replace(spectra.terms, count=1)
        if form == spectra.terms:
            return given
        band = min(each.low for each in spectra.bands), max(each.high for each in spectra.bands)
        return mix(form.conversion_to(spectra.terms, band), given)


@dataclass(frozen=True, kw_only=True)
class ResidualOperation(PerFacet):
    """The base of operations that begin by measuring a residual and its model.

    Its statistics describe those two, as they came.
    """

    READS_CACHED_TILES = True

    cleaning: Cleaning
    residual: Input
    psf: Input
    model: Input | None = None
    mask: Input | None = None  # an image that is 0 where nothing may be cleaned
    band_edges: tuple[float, ...] = ()  # of the residual's sub-bands, in Hz
    goes_on: bool = False  # from a model that the run was given
    thermal_noise: float | None = None  # Jy/beam, of the residual
    dynamic_range: float = 0.0  # the brightest source over the noise, as earlier rounds have seen

    def effort(self, data: Dataset) -> float:
        return 1e-6 * data.pixels

    def prepare(self, job: Job, store: Store) -> CleaningInputs:
        psf = self.psf.image(store)
        if (beam := psf.beam) is None:
            raise BadInputError(
                "There is no beam to clean with: check the flags and the selection."
            )
        model, mask = (each.image(store) if each else None for each in (self.model, self.mask))
        residual = self.residual.image(store)
        pairs = enumerate(zip(residual.sub_bands, psf.sub_bands, strict=True), 1)
        weighted = {plane: band for plane, (band, other) in pairs if band.weight and other.weight}
        wanted = self.cleaning.terms_for(self.band_edges)
        count = max(wanted, model.terms.ordinary_count if model and model.terms else 1)
        if count == 1 and not weighted:
            return CleaningInputs(
                residual, model and model.term(0), mask, beam, goes_on=self.goes_on
            )
        pointing = residual.pointing
        bands = [*weighted.values()] or weighted_bands(residual.band_weights, pointing)
        form = model.terms if model else None
        spectra = BandModel.for_image(bands, wanted, pointing.frequency, form)
        if 0 < len(weighted) < len(residual.sub_bands):
            span = weighted_span(bands)
            wanted = self.cleaning.terms_within(self.band_edges, span, self.dynamic_range)
            spectra = replace(spectra, wanted=wanted)
        return CleaningInputs(
            residual, model, mask, beam, spectra, tuple(weighted), goes_on=self.goes_on
        )

    def survey(self, facet: Facet, materials: CleaningInputs) -> tuple[FacetBoxes, FacetStatistics]:
        pixel = facet.job.layout.image.pixel

        def measure(scene: BoxImages) -> ResidualStatistics:
            found, core = at_once(
                lambda: scene.survey(self.cleaning.negative),
                lambda: restore_core(scene, materials.beam, pixel, materials.edges),
            )
            return replace(
                found,
                brightest=float(core.max()),
                faintest=float(core.min()),
                restored_noise=scene.restored_noise(core),
                restored_squares=float(np.einsum("yx,yx", core, core, dtype=float)),
                seen_squares=_seen_squares(scene, core),
            )

        own = FacetBoxes(facet, materials)
        return own, FacetStatistics(
            [found for _, found in own.map_boxes(measure)], facet.tiles_read
        )

    def manifest_of(
        self, gathered: PassResults, tiles: Iterable[Ref | None], **labels: object
    ) -> Manifest:
        """Return the manifest of a new image made from the residual, with the residual's counts."""
        side = gathered.job.layout.facet_size
        image = replace(gathered.materials.residual, tile=side, tiles=tuple(tiles), **labels)
        return gathered.manifest_like(self.residual, image=image)


def _seen_squares(scene: BoxImages, restored: Pixels) -> float:
    """Return a box's share of the mean power of the model's visibilities, by the beam, in Jy^2."""
    model, residual = scene.model[scene.box.inner], scene.residual[scene.box.inner]
    used = model != 0
    return float(model[used].astype(float) @ (restored[used] - residual[used]))


def is_seen(image: ImageGeometry, region: Region) -> NDArray[np.bool_]:
    """Return which pixels of a region lie in the rectangle that the user sees."""
    y, x = (
        (inside.start <= pixels) & (pixels < inside.stop)
        for inside, pixels in zip(image.window, np.ogrid[region], strict=True)
    )
    return y & x


def box_statistics(reports: list[FacetStatistics]) -> list[ResidualStatistics]:
    """Return the measurements of every box of the image."""
    return [survey for report in reports for survey in report.boxes]


def residual_statistics(job: Job, reports: list[FacetStatistics], noise: float) -> dict[str, float]:
    """Return the whole residual's statistics, in Jy/beam, and the flux of its model in Jy.

    `noise` is the image's, of which the residual may have kept less.
    """
    surveys = box_statistics(reports)
    brightest = max(each.brightest for each in surveys)
    return {
        "noise": noise,
        "residual_noise": median_noise(surveys),
        "rms": math.sqrt(sum(each.squares for each in surveys)) / job.layout.image.size,
        "restored_rms": math.sqrt(sum(e.restored_squares for e in surveys)) / job.layout.image.size,
        "deepest_negative": min(0.0, *(each.faintest for each in surveys)),
        "dynamic_range": brightest / noise if noise else 0.0,
        "peak": max(each.peak for each in surveys),
        "model_flux": sum(each.model_flux for each in surveys),
        "tiles_read": sum(each.tiles_read for each in reports),
    }
