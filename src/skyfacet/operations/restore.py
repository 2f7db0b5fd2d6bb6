"""Restore: the residual plus the model convolved with the beam, and a list of its sources."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import weight_shares, weighted_bands
from skyfacet.operations.base import Input, Job, PassResults, Result
from skyfacet.operations.minor_cycle import in_child
from skyfacet.operations.shapes import Facet, is_small
from skyfacet.operations.survey import (
    CleaningInputs,
    FacetBoxes,
    FacetStatistics,
    ResidualOperation,
    box_statistics,
    residual_statistics,
)
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.gains.gain_table import Floats, GainTable
from skyfacet.science.calibration.safeguards import ModelPeak, SourceSums
from skyfacet.science.calibration.sources.outside import on_pixels
from skyfacet.science.deconvolution import reported_noise, restored_noise
from skyfacet.science.deconvolution.edge_points import PSF_SIDE, Edges
from skyfacet.science.deconvolution.joined import JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import (
    LARGEST_CORE,
    BoxImages,
    Pixels,
    Region,
    relative_slices,
)
from skyfacet.science.deconvolution.restoring import (
    find_sources,
    index_map,
    restore_sub_band,
    restore_with_edge_points,
    with_points,
)
from skyfacet.science.image_checks import ImageChecks
from skyfacet.science.noise_map import LEAST_NOISE, CleaningDepth, least_noise
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.gains import open_gains
from skyfacet.state.images.middles import read_middle
from skyfacet.state.records import Observation
from skyfacet.store import Ref, Store
from skyfacet.system.threads import side_by_side

_MOST_TIMES = 512  # at which a subtracted source's gains are read


@dataclass(frozen=True, kw_only=True)
class Restore(ResidualOperation):
    """The operation that makes the restored image, in Jy/beam, and lists its sources.

    If the residual has sub-bands, each is restored too, with its own beam, and a last plane has the
    spectral indices. Any lines and flares that the residual lacks are drawn with their mean fluxes.

    It is given the mask, so that its peak can be compared with a round of cleaning's.
    """

    KIND = "restored"
    MAKES = ("image", "sources")

    gains: Input | None = None
    """Those of the residual. The sources that they subtract are restored and listed too."""
    rival_model: Input | None = None
    """The model of an image without gains, whose sources this one is compared with."""
    rival_residual: Input | None = None  # of that model, if it is to be restored too
    rival_rms: float = 0.0  # Jy/beam, which a source of that image must stand clear of
    rival_ghosts: float = 0.0  # Jy/beam, below which one may have been made by errors of gain
    given_model: Input | None = None
    """The user's model, with whose peaks both images are compared."""
    rounds: tuple[CleaningDepth, ...] = ()  # that have made the model

    @property
    def planes(self) -> int:
        return 1 + len(self.band_edges)

    def prepare(self, job: Job, store: Store) -> CleaningInputs:
        materials, psf = super().prepare(job, store), self.psf.image(store)
        fits = [_beam_and_peak(store, psf.plane(each)) for each in materials.joined]
        beams, peaks = tuple(beam for beam, _ in fits), tuple(peak for _, peak in fits)
        edges = Edges(job.layout.image.window, read_middle(store, psf, PSF_SIDE))
        materials = replace(materials, band_beams=beams, band_peaks=peaks, edges=edges)
        outside = _outside_sources(store, self.gains, job, materials) if self.gains else ()
        transients = self.residual.read(store).transients
        return replace(materials, outside=tuple(outside), transients=transients)

    def survey(self, facet: Facet, materials: CleaningInputs) -> tuple[FacetBoxes, FacetStatistics]:
        own, found = super().survey(facet, materials)
        found = found._replace(model_squares=own.model_squares)
        if not (self.rival_model or self.rival_residual or self.given_model):
            return own, found
        images = (
            each.image(facet.store) if each else None
            for each in (self.rival_model, self.rival_residual, self.given_model)
        )
        model, residual, given = map(own.read_with_margin, images)
        # A flare that the solves have found is in the rival's model, and not in ours.
        lacked = self.rival_residual.read(facet.store).transients if self.rival_residual else ()
        flares = [(e.source, e.means[0]) for e in materials.transients if e.source.has_host]
        flares += [(e.source, -e.means[0]) for e in lacked if e.source.has_host]

        def compare(scene: BoxImages) -> tuple[SourceSums, list[ModelPeak]]:
            place, inner, peaks = own.place_of(scene), _seen_part(scene, facet.job.layout.image), []
            rival = BoxImages(scene.box, residual[place], model[place], None, scene.beam)
            ours, theirs = own.restored(scene), own.restored(rival)
            for flare in flares:
                own.add_transient(scene, materials.beam, ours, *flare)
            if self.given_model:
                users = BoxImages(scene.box, np.zeros_like(ours), given[place], None, scene.beam)
                peaks = ModelPeak.brightest(own.restored(users), ours, theirs, inner)
            sums = SourceSums.of(theirs[inner], ours[inner], self.rival_rms, self.rival_ghosts)
            return sums, peaks

        sums, peaks = zip(*(each for _, each in own.map_boxes(compare)), strict=True)
        return own, found._replace(compared=sums, model_peaks=tuple(chain(*peaks)))

    def decide(
        self, job: Job, materials: CleaningInputs, reports: list[FacetStatistics]
    ) -> tuple[float, float]:
        """Return the image's noise, and the least that it has anywhere."""
        noise = self._noise(job, reports)
        least = least_noise(self.rounds, noise, self.thermal_noise, self.goes_on)
        return max(noise, least), least

    def _noise(self, job: Job, reports: list[FacetStatistics]) -> float:
        stokes = job.observation.pointing.stokes
        return reported_noise(box_statistics(reports), self.thermal_noise, stokes)

    def finish(
        self, facet: Facet, state: FacetBoxes, orders: tuple[float, float]
    ) -> tuple[list[Ref | None], Ref, ImageChecks]:
        materials, pixel = state.materials, facet.job.layout.image.pixel
        (noise, least), image, checks, rows = orders, facet.job.layout.image, [], []
        in_processes = facet.job.slots > 1 and facet.job.layout.image.size > LARGEST_CORE
        points = list(_points_to_list(materials, facet.job.layout.image))

        def restore(scene: BoxImages) -> tuple[list[Pixels], bytes, ImageChecks]:
            pixels, drawn = restore_with_edge_points(scene, materials.beam, pixel, materials.edges)
            indices = None
            add_wings = partial(state.add_far_wings, scene)
            add_wings(materials.beam, pixels)
            if isinstance(scene, JoinedBoxImages):
                beams = materials.beam, materials.band_peaks
                indices = index_map(scene, pixels, *beams, pixel, noise, add_wings)
            cores = [x[scene.box.inner].copy() for x in (pixels, indices) if x is not None]
            model = with_points(scene.model, scene.box.whole, points, facet.job.layout.image)
            flat = BoxImages(
                scene.box, scene.residual, model, None, scene.beam, goes_on=self.goes_on
            )
            measures = noise, indices, materials.beam, pixel, least
            find = partial(find_sources, flat, pixels, *measures, drawn)
            # It is mostly Python, so threads would take turns.
            found = in_child(facet, find, math.inf) if in_processes else find()
            found, seen = _seen_sources(found, image), _seen_part(scene, image)
            return cores, found.tobytes(), ImageChecks.of(pixels, seen, found, noise, scene.beam**2)

        made = [np.empty(state.model.shape, np.float32) for _ in range(1 + bool(materials.joined))]
        for place, (cores, found, checked) in state.map_boxes(restore):
            for number, core in enumerate(cores):
                made[number][place] = core
            rows.append(found)
            checks.append(checked)
        tiles = _write_planes(facet, state, made)
        return tiles, facet.write("sources", *rows), ImageChecks.total(checks)

    def result(self, gathered: PassResults) -> Result:
        tiles, sources, checks = zip(*gathered.parts, strict=True)
        materials = gathered.materials
        beams = dict(zip(materials.joined, materials.band_beams, strict=True))
        bands = enumerate(materials.residual.sub_bands, 1)
        manifest = self.manifest_of(
            gathered,
            chain.from_iterable(zip(*tiles, strict=True)),
            beam=materials.beam,
            sub_bands=tuple(replace(band, beam=beams.get(plane)) for plane, band in bands if beams),
            has_index=bool(beams),
            index_curve="beam",
        )
        noise = self._noise(gathered.job, gathered.reports)
        statistics = residual_statistics(gathered.job, gathered.reports, noise)
        statistics |= ImageChecks.total(checks).statistics | _model_sizes(gathered.reports)
        statistics[LEAST_NOISE] = self.decide(gathered.job, materials, gathered.reports)[1]
        if self.gains and restored_noise(box_statistics(gathered.reports)) == math.inf:
            statistics["is_filled"] = 1.0
        if self.rival_model or self.rival_residual:
            sums = (sums for each in gathered.reports for sums in each.compared)
            statistics |= SourceSums.shares(sums)
        if self.given_model:
            peaks = (peak for each in gathered.reports for peak in each.model_peaks)
            statistics |= ModelPeak.figures(peaks, statistics["rms"], self.rival_rms)
        manifest = replace(manifest, sources_have_indices=True, sources_have_islands=True)
        manifest = replace(manifest, sources=sources, sources_have_fits=True)
        return Result(replace(manifest, transients=materials.transients), statistics)


def _model_sizes(reports: list[FacetStatistics]) -> dict[str, float]:
    """Return the rms in Jy of the model's visibilities: as seen, and if nothing cancelled.

    `model_rms` is over the whole uv plane, and `terms_rms` the same with each term by itself.
    """
    pixels, terms = np.sum([each.model_squares for each in reports], axis=0)
    seen = max(sum(each.seen_squares for each in box_statistics(reports)), 0.0)
    squares = {"model_seen": seen, "model_rms": pixels, "terms_rms": terms}
    return {name: math.sqrt(each) for name, each in squares.items()}


def _beam_and_peak(store: Store, psf: StoredImage) -> tuple[Beam, Beam]:
    """Fit a Gaussian to the main lobe of one plane of a PSF, and another to its very peak."""
    # Importing this is slow, and would delay every new coordinator.
    from skyfacet.science.deconvolution.beam import CUT_OUT, fit_beam

    middle, pixel = read_middle(store, psf, CUT_OUT), psf.geometry.pixel
    return fit_beam(middle, pixel), fit_beam(middle, pixel, only_peak=True)


def _seen_part(scene: BoxImages, image: ImageGeometry) -> Region:
    """Return the part of a box's images that is both its own and within the user's rectangle."""
    y, x = (
        slice(*np.clip([seen.start, seen.stop], own.start, own.stop).tolist())
        for seen, own in zip(image.window, scene.box.core, strict=True)
    )
    return relative_slices((y, x), scene.box.whole)


def _seen_sources(sources: NDArray[np.void], image: ImageGeometry) -> NDArray[np.void]:
    """Leave out the sources that a given model has beyond the user's rectangle."""
    for axis, seen in zip("yx", image.window, strict=True):
        if seen.start:
            sources = sources[(seen.start - 1 <= sources[axis]) & (sources[axis] <= seen.stop)]
    return sources


def _outside_sources(
    store: Store, named: Input, job: Job, materials: CleaningInputs
) -> Iterator[tuple[float, ...]]:
    """Yield what some gains took out of these data, in the form of `CleaningInputs.outside`."""
    residual, spectra = materials.residual, materials.spectra
    bands = spectra.bands if spectra else weighted_bands(residual.band_weights, residual.pointing)
    frequencies = np.array([band.frequency for band in bands])
    found = named.read(store)
    if found.nights and (sky := found.nights.outside):
        for each in sky.outside:
            fluxes = flux_of(each, sky.band, frequencies)
            yield *each.true_place, *fluxes.tolist(), float(weight_shares(bands) @ fluxes)
    if not (gains := found.gains):
        return
    data, are_anothers = job.observation, bool(gains.chain and gains.chain.centre)
    for each in gains.chain.outside_for(data.pointing) if gains.chain else ():
        fluxes = flux_of(each, gains.solving.intervals.bands[0], frequencies)
        if are_anothers and on_pixels(job.layout.image, each.l, each.m):
            table = open_gains(store, gains, data.pointing)
            where = _times_of(store, data), frequencies, table.directions.index(each)
            fluxes = fluxes * _mean_brightening(table, *where)
        yield *each.true_place, *fluxes.tolist(), float(weight_shares(bands) @ fluxes)


def _times_of(store: Store, data: Observation) -> Floats:
    """Return the selected dumps, or an even sample of them."""
    found = list[float]()
    for contents in (whole_source(store, each).contents for each in data.originals):
        first, last = data.selection.times_of(contents)
        first, last = max(first, contents.times[0]), min(last, contents.times[1])
        dumps = contents.dumps or np.linspace(first, last, _MOST_TIMES).tolist()
        found += [each for each in dumps if first <= each <= last]
    return np.array(found[:: 1 + len(found) // _MOST_TIMES])


def _mean_brightening(
    table: GainTable, times: Floats, frequencies: Floats, direction: int
) -> Floats | float:
    """Return the mean factor by which a direction's own gains scale its flux, as [frequency]."""
    factors = []
    for time in times[:, None]:
        own, common = (np.abs(table.evaluate(time, frequencies, k)[0]) for k in (direction, None))
        if (good := common.all(axis=0)).any():
            factors.append((own[:, good] / common[:, good]).mean(axis=1, dtype=float) ** 2)
    return np.mean(factors, axis=0) if factors else 1.0


def _points_to_list(materials: CleaningInputs, image: ImageGeometry) -> Iterator[tuple[float, ...]]:
    """Yield the l, m and Jy of each point that an image shows although its model lacks it."""
    varying = (
        (e.source.l, e.source.m, e.means[0]) for e in materials.transients if not e.source.strip
    )
    for l, m, *fluxes in (*varying, *materials.outside):
        if place := on_pixels(image, l, m):
            yield *place, fluxes[-1]


def _write_planes(facet: Facet, state: FacetBoxes, made: list[Pixels]) -> list[Ref | None]:
    """Write a facet's tile of each plane, and restore its sub-bands while others are written.

    `made` has the whole band and any spectral indices. It is emptied, so that they can be freed.
    """
    joined, pixel = state.materials.joined, facet.job.layout.image.pixel
    last = (len(state.materials.residual.sub_bands) + 1) * bool(joined)
    ready = {plane: made.pop(0) for plane in sorted({0, last})}
    if joined and is_small(facet):
        ready |= zip(joined, _restored_sub_bands(state, range(len(joined)), pixel), strict=True)

    def write(plane: int) -> Ref:
        if plane not in ready:
            band = joined.index(plane)
            [ready[plane]] = _restored_sub_bands(state, range(band, band + 1), pixel)
        return facet.write_tile(ready.pop(plane), plane, 0 < plane == last)

    planes = [*sorted({0, last}), *joined]
    written = dict(zip(planes, facet.each_plane(write, planes), strict=True))
    return [written.get(plane) for plane in range(last + 1)]


def _restored_sub_bands(state: FacetBoxes, bands: range, pixel: float) -> Pixels:
    """Return some of a facet's restored sub-bands, as [band, y, x]."""

    def restore(scene: BoxImages, band: int) -> Pixels:
        assert isinstance(scene, JoinedBoxImages)
        beam = state.materials.band_beams[band] or state.materials.beam
        pixels = restore_sub_band(scene, band, beam, pixel)
        state.add_far_wings(scene, beam, pixels, band)
        return pixels[scene.box.inner].copy()

    images = np.empty((len(bands), *state.model.shape), np.float32)
    for place, cores in state.map_boxes(lambda scene: side_by_side(partial(restore, scene), bands)):
        images[:, *place] = cores
    return images
