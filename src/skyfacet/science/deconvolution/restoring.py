"""Making the restored image and a list of sources, from a model and its residual."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache, partial
from itertools import compress, islice

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.sky import HALF_POWER, Beam, ImageGeometry
from skyfacet.science.common_beam import common_beam, smoothed
from skyfacet.science.deconvolution import _native
from skyfacet.science.deconvolution.deblending import (
    FAINTEST_SOURCE,
    SourcePixels,
    separate_sources,
)
from skyfacet.science.deconvolution.edge_points import (
    EdgePoint,
    Edges,
    point_at,
    redraw_edge_points,
)
from skyfacet.science.deconvolution.filters import highest_near, mix
from skyfacet.science.deconvolution.gaussian_fits import fit_gaussian
from skyfacet.science.deconvolution.joined import JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import (
    MARGIN,
    BoxImages,
    Pixels,
    Region,
    boxes,
    relative_slices,
)
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.deconvolution.spectral_index import FAINTEST_INDEX, spectral_indices
from skyfacet.science.deconvolution.subpixel import FAINTEST, bright_patches
from skyfacet.science.noise_map import CELL_BEAMS, local_noise
from skyfacet.system.threads import side_by_side

_REACH = 3  # widths of the beam, where it is 1e-11
_PRODUCTS_PER_PIXEL = 100  # of a direct convolution, which then takes as long as one by FFTs
_PRODUCTS_PER_WING = 500  # the same for what a block of the model adds to a box by a long beam
_NEGLIGIBLE = 1e-16  # of a beam's peak
_FITS_AT_ONCE = 8192  # pixels
_ODD_BEAM = 1.5  # times what its frequency suggests: a sub-band so flagged must not blur the rest
_PARTING = 0.5  # of the beam: so narrow a one parts close sources, but not one point's components
_MIXED = 0.002  # of a beam's peak: a neighbour that adds less hardly changes an index
_POINT_EXCESS = 0.3  # of a flux over its peak, below which a source is nearly a point
_UNALIASED_BEAM = 3.2  # pixels: a wider beam restores a point between pixels without ringing
_RINGING_POINT = 500.0  # sigmas: the ripples of a fainter point are below the noise
_RINGING_REACH = 24  # pixels
_SEEN_SCALES = 0.27, 0.37  # turns a pixel, between which the data give way to the Gaussian
_RINGING_STEPS, _DAMPING, _POINTS_AT_ONCE = 6, 1e-6, 32
_FITTED_REACH = 2.6  # widths of the beam, where it is 7e-9
_FIT_REACH = 1.5  # widths of a source, where a Gaussian is 0.002 of its peak
_FIT_SIDE = 48  # pixels, at most, across the patch to which a Gaussian is fitted
_POINT_LIKE = 0.005  # of its flux: a source that differs more from a point is left as it is


@lru_cache(maxsize=4)  # each source of a catalogue asks
def beam_pixels(beam: Beam, pixel: float) -> NDArray[np.float64]:
    """Sample the restoring beam on pixels of `pixel` radians, with a peak of 1 in the middle.

    It reaches no further than a box's margin. `add_far_wings` gives the rest.
    """
    reach = min(MARGIN, math.ceil(_REACH * beam.major / pixel))
    kernel = beam_at(beam, *np.mgrid[-reach : reach + 1, -reach : reach + 1] * pixel)
    kernel[kernel < _NEGLIGIBLE] = 0  # as most of a long beam's square is
    kernel.flags.writeable = False
    return kernel


def add_far_wings(
    restored: Pixels,
    region: Region,
    model: Callable[[Region], Pixels],
    beam: Beam,
    image: ImageGeometry,
) -> None:
    """Add what a box lacks of a very wide beam, in place.

    That is the beam's wings beyond `beam_pixels`, and the light of the model outside the box.

    Args:
        restored: [y, x], Jy/beam, of the box with its margin.
        region: Its place in the image.
        model: Reads any region of the model, in Jy/pixel.
        beam: The restoring beam.
        image: The whole image.
    """
    if (reach := math.ceil(_REACH * beam.major / image.pixel)) <= MARGIN:
        return
    y, x = (slice(max(0, s.start - reach), min(image.size, s.stop + reach)) for s in region)
    block = math.ceil(max(restored.shape) / 2)  # so that no FFT is larger than the box
    lit = min(math.pi * _REACH**2 * beam.major * beam.minor / image.pixel**2, restored.size)
    for source in boxes((y, x), image.size, block):
        if not (components := model(source.core)).any():
            continue
        if np.count_nonzero(components) * lit < _PRODUCTS_PER_WING * restored.size:
            places = np.array(components.nonzero())
            offset = [[own.start - box.start] for own, box in zip(source.core, region, strict=True)]
            shape = _quadratic_form(beam, image.pixel), HALF_POWER * _REACH**2, MARGIN
            _native.add_wings(
                sums := np.zeros(restored.shape), places + offset, components[*places], *shape
            )
            restored += sums
            del sums
            continue
        rows, columns = (
            (side.start <= own) & (own < side.stop)
            for side, own in zip(region, np.ogrid[source.core], strict=True)
        )
        for target in boxes(region, image.size, block):
            north, west = (
                np.arange(to.start - of.stop + 1, to.stop - of.start)
                for to, of in zip(target.core, source.core, strict=True)
            )
            if max(np.abs(north).min(), np.abs(west).min()) <= reach:
                place = relative_slices(target.core, region)
                kernel = beam_at(beam, north[:, None] * image.pixel, west * image.pixel)
                if (outside := components * ~(rows & columns)).any():
                    restored[place] += _convolved_within(kernel, outside)
                kernel[np.ix_(np.abs(north) <= MARGIN, np.abs(west) <= MARGIN)] = 0
                if (inside := components * (rows & columns)).any():
                    restored[place] += _convolved_within(kernel, inside)


def convolved_region(
    model: Callable[[slice, slice], Pixels], region: Region, beam: Beam, image: ImageGeometry
) -> Pixels:
    """Return a region of a model convolved with the whole of a beam, given the model's reader."""
    reach = min(math.ceil(_REACH * beam.major / image.pixel), image.size)
    y, x = (slice(max(0, s.start - reach), min(image.size, s.stop + reach)) for s in region)
    kernel = beam_at(beam, *np.mgrid[-reach : reach + 1, -reach : reach + 1] * image.pixel)
    components = model(y, x)
    restored = _add_convolved(np.zeros_like(components), components, kernel)
    return restored[relative_slices(region, (y, x))]


def add_point(
    restored: Pixels, region: Region, point: tuple[float, ...], beam: Beam, image: ImageGeometry
) -> None:
    """Add a point of (l, m, Jy) to the [y, x] pixels of a region, if its beam reaches them."""
    (l, m, flux), (rows, columns) = point, np.ogrid[region]
    north, west = ((each - image.size / 2) * image.pixel for each in (rows, columns))
    if max(np.abs(north - m).min(), np.abs(west + l).min()) < _REACH * beam.major:
        restored += flux * beam_at(beam, north - m, west + l)


def with_points(
    model: Pixels, region: Region, points: Iterable[tuple[float, ...]], image: ImageGeometry
) -> Pixels:
    """Return a region's model with some points of (l, m, Jy), each shared among four pixels."""
    rows, columns = (each - image.size / 2 for each in np.ogrid[region])
    for l, m, flux in points:
        north, west = np.abs(rows - m / image.pixel), np.abs(columns + l / image.pixel)
        model = model + np.float32(flux * (1 - north).clip(0)) * np.float32((1 - west).clip(0))
    return model


def _convolved_within(kernel: NDArray[np.float64], components: Pixels) -> NDArray[np.float64]:
    """Return their convolution at those offsets where the kernel covers all the components."""
    shape = [scipy.fft.next_fast_len(side) for side in kernel.shape]
    spectrum = scipy.fft.rfft2(kernel, shape)
    spectrum *= scipy.fft.rfft2(components.astype(np.float64), shape)
    covered = map(slice, np.subtract(components.shape, 1), kernel.shape)
    return scipy.fft.irfft2(spectrum, shape)[*covered]


def beam_at(
    beam: Beam, north: NDArray[np.float64], west: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return a beam's height at some radians from its peak."""
    along = north * math.cos(beam.angle) - west * math.sin(beam.angle)
    across = north * math.sin(beam.angle) + west * math.cos(beam.angle)
    return np.exp(-HALF_POWER * ((along / beam.major) ** 2 + (across / beam.minor) ** 2))


def _quadratic_form(beam: Beam, pixel: float) -> tuple[float, float, float]:
    """Return (a, b, c), such that `beam_at` is exp(-(a dy^2 + 2 b dy dx + c dx^2)) in pixels."""
    cos, sin = math.cos(beam.angle), math.sin(beam.angle)
    along, across = (HALF_POWER * (pixel / each) ** 2 for each in (beam.major, beam.minor))
    return (
        along * cos**2 + across * sin**2,
        (across - along) * sin * cos,
        along * sin**2 + across * cos**2,
    )


def restore(scene: BoxImages, beam: Beam, pixel: float, edges: Edges | None = None) -> Pixels:
    """Return a box's restored image in Jy/beam: the residual plus the model convolved with the
    beam. Bright points at the image's `edges` are redrawn only if those are given.
    """
    return restore_with_edge_points(scene, beam, pixel, edges)[0]


def restore_with_edge_points(
    scene: BoxImages, beam: Beam, pixel: float, edges: Edges | None
) -> tuple[Pixels, list[EdgePoint]]:
    """Return that image, and the points at the edges that were redrawn in it."""
    edges = edges and edges.within(scene.box.whole)
    return _restored(scene.residual, scene.model, scene.noise, beam, pixel, edges)


def restore_core(scene: BoxImages, beam: Beam, pixel: float, edges: Edges | None = None) -> Pixels:
    """Return the core of that image, for which most of the margin is not needed."""
    reach = max(len(beam_pixels(beam, pixel)) // 2, 2 * _RINGING_REACH)
    y, x = (slice(max(side.start - reach, 0), side.stop + reach) for side in scene.box.inner)
    edges = edges and edges.within(scene.box.whole).within((y, x))
    restored, _ = _restored(
        scene.residual[y, x], scene.model[y, x], scene.noise, beam, pixel, edges
    )
    return restored[relative_slices(scene.box.inner, (y, x))]


def _restored(
    residual: Pixels, model: Pixels, noise: float, beam: Beam, pixel: float, edges: Edges | None
) -> tuple[Pixels, list[EdgePoint]]:
    restored = _add_convolved(residual.copy(), model, beam_pixels(beam, pixel))
    if beam.minor >= _UNALIASED_BEAM * pixel:
        return restored, []
    level = _RINGING_POINT * noise
    return restored, _redraw_points(restored, residual, model, level, beam, pixel, edges)


def _redraw_points(
    restored: Pixels,
    residual: Pixels,
    model: Pixels,
    level: float,
    beam: Beam,
    pixel: float,
    edges: Edges | None,
) -> list[EdgePoint]:
    """Draw the points above `level` as true Gaussians, in place. Return those at the edges."""
    done = []
    if edges:
        height = partial(beam_at, Beam(beam.major / pixel, beam.minor / pixel, beam.angle))
        done = redraw_edge_points(restored, residual, model, edges, height, level, _RINGING_REACH)
    patches = (
        e for e in bright_patches(model, level) if not any(_peaks_in(e, p.patch) for p in done)
    )
    while some := list(islice(patches, _POINTS_AT_ONCE)):
        _remove_ringing(restored, model, some, beam, pixel)
    return done


def _peaks_in(patch: Region, region: Region) -> bool:
    """Return whether a patch's middle lies in a region."""
    return all(
        b.start <= (a.start + a.stop) // 2 < b.stop for a, b in zip(patch, region, strict=True)
    )


def _remove_ringing(
    restored: Pixels, model: Pixels, patches: Sequence[Region], beam: Beam, pixel: float
) -> None:
    """Give some bright points the finest scales of a true Gaussian, in place.

    Pixels cannot hold a point between them on those scales, which no baseline sees. A narrow beam
    does see them, and would restore the point with a cross of ripples.
    """
    patches = [e for e in patches if model[e].sum(dtype=np.float64) > model[e].max() / 2]
    for cut in model.__getitem__, partial(_with_border, model):  # a border may hold a neighbour
        if not patches:
            return
        ripples, are_points = _ripples(np.array(list(map(cut, patches))), beam, pixel)
        for patch, own in compress(zip(patches, ripples, strict=True), are_points):
            window = _ripples_window(patch)
            y, x = (
                slice(max(e.start, 0), min(e.stop, end))
                for e, end in zip(window, model.shape, strict=True)
            )
            restored[y, x] += own[relative_slices((y, x), window)]
        patches = list(compress(patches, ~are_points))


def _ripples_window(patch: Region) -> Region:
    """Return the square that a point's ripples fill, which may pass the edge of its box."""
    y, x = ((side.start + side.stop) // 2 - _RINGING_REACH for side in patch)
    return slice(y, y + 2 * _RINGING_REACH + 1), slice(x, x + 2 * _RINGING_REACH + 1)


def _ripples(
    components: Pixels, beam: Beam, pixel: float
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return what [point, y, x] patches lack on the finest scales, and which of them are points."""
    offsets = np.arange(-_RINGING_REACH, _RINGING_REACH + 1)
    fluxes = components.sum(axis=(1, 2), keepdims=True, dtype=np.float64)
    padded = np.pad(components, [(0, 0), *[((len(offsets) - components.shape[1]) // 2,) * 2] * 2])
    drawn = np.array([_convolved(each, beam, pixel) for each in padded]) / fluxes
    passed = np.interp(np.abs(np.fft.fftfreq(len(offsets))), _SEEN_SCALES, [1, 0])
    smoothing = np.fft.ifft(passed).real[np.subtract.outer(offsets, offsets)]  # along either axis
    errors = _gaussians_like(drawn, smoothing, beam, pixel) - drawn
    seen = smoothing @ errors @ smoothing
    return fluxes * (errors - seen), np.abs(seen).max(axis=(1, 2)) < _POINT_LIKE


def _with_border(model: Pixels, patch: Region) -> Pixels:
    """Return a patch with one more pixel all round, which is 0 beyond the model's edge.

    A point near the middle of two pixels may have been spread about one, and peak on the other.
    """
    sides = list(zip(patch, model.shape, strict=True))
    wider = (slice(max(side.start - 1, 0), side.stop + 1) for side, _ in sides)
    missing = [(int(side.start == 0), int(side.stop == size)) for side, size in sides]
    return np.pad(model[*wider], missing) if any(map(any, missing)) else model[*wider]


def _gaussians_like(
    images: NDArray[np.float64], smoothing: NDArray[np.float64], beam: Beam, pixel: float
) -> NDArray[np.float64]:
    """Fit a beam's height and place to each of [point, y, x] images, once both are smoothed.

    All are fitted at once, by Gauss and Newton's method, since threads would take turns at each.
    The product of two smoothed images is that of one as it is with the other smoothed twice. So the
    steps need only the few pixels that a beam covers.
    """
    (a, b, c), offsets = (
        _quadratic_form(beam, pixel),
        np.arange(len(smoothing)) - len(smoothing) // 2,
    )
    fits = np.tile([1.0, 0, 0], (len(images), 1))

    def shapes_and_slopes(along: NDArray[np.int64]) -> tuple[NDArray[np.float64], ...]:
        y, x = along[:, None] - fits[:, 1, None, None], along - fits[:, 2, None, None]
        down, across = a * y + b * x, b * y + c * x
        return np.exp(-np.minimum(y * down + x * across, -math.log(_NEGLIGIBLE))), down, across

    near = np.abs(offsets) <= _FITTED_REACH * beam.major / pixel + 1
    twice = (smoothing @ smoothing)[near]
    wanted, twice = twice @ images @ twice.T, twice[:, near]
    for _ in range(_RINGING_STEPS):
        (shapes, down, across), heights = shapes_and_slopes(offsets[near]), fits[:, :1, None]
        slopes = np.stack([shapes, 2 * heights * shapes * down, 2 * heights * shapes * across], 1)
        seen = twice @ slopes @ twice
        seen = np.concatenate([seen, (wanted - heights * seen[:, 0])[:, None]], 1)
        sums = slopes.reshape(len(fits), 3, -1) @ seen.reshape(len(fits), 4, -1).transpose(0, 2, 1)
        steps = np.linalg.solve(sums[..., :3] + _DAMPING * np.eye(3), sums[..., 3:])
        fits += steps[..., 0].clip(-0.5, 0.5)
    return fits[:, :1, None] * shapes_and_slopes(offsets)[0]


def restore_sub_band(scene: JoinedBoxImages, band: int, beam: Beam, pixel: float) -> Pixels:
    """Return one sub-band's restored image of a box, in Jy/beam."""
    model = mix(scene.spectra.in_bands[band], scene.terms)
    return _add_convolved(scene.residuals[band].copy(), model, beam_pixels(beam, pixel))


def index_map(
    scene: JoinedBoxImages,
    restored: Pixels,
    restoring: Beam,
    peaks: Sequence[Beam],
    pixel: float,
    noise: float,
    add_wings: Callable[[Beam, Pixels, int], None],
) -> Pixels:
    """Return a box's spectral indices at the model's reference frequency, or NaN where too faint.

    The sub-bands are first given one resolution, their residuals too. Cleaning makes a point a
    little too wide, and then gives it too flat a spectrum, since higher frequencies resolve more of
    it. Only residuals of one resolution undo that. But that resolution is coarser than the image's,
    and would mix the spectra of close sources, so their model keeps the restoring beam. See
    journal/bugs/spectral-indices-too-flat.md.

    Args:
        scene: The box.
        restored: [y, x], its image of the whole band, in Jy/beam.
        restoring: The beam of that image.
        peaks: The Gaussian that curves as each sub-band's PSF does at its peak.
        pixel: In radians.
        noise: Of `restored`, in Jy/beam.
        add_wings: Does for a beam, an image and its sub-band's number what `add_far_wings` does.
    """
    spectra, bright = scene.spectra, np.abs(restored) > FAINTEST_INDEX * noise
    out = np.full(restored.shape, np.nan, np.float32)
    if len(spectra.bands) < 2 or not bright.any():
        return out
    frequencies = np.array([band.frequency for band in spectra.bands])
    widths = frequencies * [each.major for each in peaks]
    is_usual = widths <= _ODD_BEAM * np.median(widths)
    beam = common_beam(compress(peaks, is_usual))
    is_close = _near_several_sources(scene.model, restoring, beam, pixel, noise)[bright]
    terms = np.array(side_by_side(lambda each: _convolved(each, beam, pixel)[bright], scene.terms))
    if is_close.any():
        sharper = side_by_side(lambda each: _convolved(each, restoring, pixel)[bright], scene.terms)
        terms = np.where(is_close, sharper, terms)

    def left_in(band: int) -> Pixels:
        residual, own = scene.residuals[band], peaks[band]
        rest = smoothed(residual, own, beam, pixel) if is_usual[band] else residual.copy()
        add_wings(beam, rest, band)
        return np.asarray(rest[bright])

    brightness = spectra.in_bands @ terms + side_by_side(left_in, range(len(peaks)))
    # The primary beam's correction repeats this fit, with the restored pixel's signal to noise.
    noises = noise * (spectra.shares @ brightness) / restored[bright]
    count = math.ceil(len(noises) / _FITS_AT_ONCE)
    fit = spectra.shares, spectra.middle or spectra.terms.reference
    blocks = zip(np.array_split(brightness, count, 1), np.array_split(noises, count), strict=True)
    out[bright] = np.concatenate([spectral_indices(own, frequencies, *fit, e) for own, e in blocks])
    return out


def _near_several_sources(
    model: Pixels, restoring: Beam, beam: Beam, pixel: float, noise: float
) -> NDArray[np.bool_]:
    """Return the pixels where `beam` mixes two or more of a model's peaks that get an index."""
    narrow = Beam(_PARTING * restoring.major, _PARTING * restoring.minor, restoring.angle)
    heights = np.abs(_convolved(model, narrow, pixel))
    are_peaks = heights >= highest_near(heights, 1).clip(FAINTEST_INDEX * noise)
    within = (beam_pixels(beam, pixel) > _MIXED).astype(np.float64)
    return _add_convolved(np.zeros_like(model), are_peaks.astype(np.float32), within) > 1.5


def _convolved(model: Pixels, beam: Beam, pixel: float) -> Pixels:
    return _add_convolved(np.zeros_like(model), model, beam_pixels(beam, pixel))


def _add_convolved(restored: Pixels, model: Pixels, kernel: NDArray[np.float64]) -> Pixels:
    reach = len(kernel) // 2
    if np.count_nonzero(model != 0) * np.count_nonzero(kernel) < _PRODUCTS_PER_PIXEL * model.size:
        _native.add_stamps(restored, model, kernel)
        return restored
    for patch in _regions_with_components(model, reach):
        height, width = model[patch].shape
        shape = [scipy.fft.next_fast_len(side + 2 * reach) for side in (height, width)]
        spectrum = scipy.fft.rfft2(model[patch].astype(np.float64), shape)
        spectrum *= scipy.fft.rfft2(kernel, shape)
        restored[patch] += scipy.fft.irfft2(spectrum, shape)[reach:, reach:][:height, :width]
    return restored


def _regions_with_components(model: Pixels, reach: int) -> Iterator[Region]:
    """Yield disjoint regions that hold every pixel within `reach` of a model's components.

    Most of a model is empty.
    """

    def runs(pixels: Pixels) -> list[slice]:
        labels, _ = scipy.ndimage.label(
            scipy.ndimage.maximum_filter1d(pixels.any(axis=1), 2 * reach + 1)
        )
        return [run for (run,) in scipy.ndimage.find_objects(labels)]

    for rows in runs(model):
        yield from ((rows, columns) for columns in runs(model[rows].T))


def find_sources(
    scene: BoxImages,
    restored: Pixels,
    noise: float,
    indices: Pixels | None = None,
    beam: Beam | None = None,
    pixel: float = 1.0,
    least_noise: float = 0.0,
    edge_points: Sequence[EdgePoint] = (),
) -> NDArray[np.void]:
    """Find the sources in a box, by joining components within about a beam of each other.

    Those that stand out from wider emission are listed apart from it. A source belongs to the box
    whose core has its peak. Its flux is that of its components, and what cleaning has left at that
    peak. Its spectral index is that of `indices` there. Each is also fitted with a Gaussian, for
    which `beam` is the restoring one, on pixels of `pixel` radians. By default it is round.
    Its errors follow from the noise around it, or from the image's `least_noise`.
    One of the `edge_points` is listed as it was drawn, since its components ring.
    """
    beam = beam or Beam(scene.beam * pixel, scene.beam * pixel, 0)
    beam = Beam(beam.major / pixel, beam.minor / pixel, beam.angle)
    inner, corner = scene.box.inner, [side.start for side in scene.box.whole]
    found = []
    for island in separate_sources(scene, restored, noise):
        listed, island_flux = [], 0.0
        for source in island:
            top = np.abs(source.heights).argmax()
            flux = source.components.sum() + scene.residual[*source.places[top]]
            if (drawn := point_at(source.places[top], edge_points)) and drawn.is_whole:
                flux = drawn.flux
            is_listed = min(abs(source.heights[top]), abs(flux)) > FAINTEST_SOURCE * noise
            listed += [(source, top, flux)] if is_listed else []
            island_flux += flux if is_listed else source.components.sum()
        for source, top, flux in listed:
            place, peak = source.places[top], source.heights[top]
            if all(side.start <= at < side.stop for side, at in zip(inner, place, strict=True)):
                middle, width = _middle_and_width(
                    source, int(top), flux, restored, noise, scene.beam
                )
                if drawn := point_at(place, edge_points):
                    middle = np.clip([drawn.y, drawn.x], place - 0.5, place + 0.5)
                index = np.nan if indices is None else indices[*place]
                summary = *(middle + corner), flux, peak, width, index, island_flux, len(listed)
                fit = _noise_and_fit(scene, restored, source, middle, width, beam, least_noise)
                found.append((*summary, *fit))
    return np.array(found, SOURCE)


def _noise_and_fit(
    scene: BoxImages,
    restored: Pixels,
    source: SourcePixels,
    middle: NDArray[np.float64],
    width: float,
    beam: Beam,
    least_noise: float,
) -> tuple[float, ...]:
    """Return the columns of `SOURCE` from `noise` on, given a beam in pixels.

    The source is restored without its neighbours. A wide one is fitted on every few pixels.
    """

    def around(reach: float) -> Region:
        y, x = (
            slice(max(0, math.floor(at - reach)), min(side, math.ceil(at + reach) + 1))
            for at, side in zip(middle, scene.residual.shape, strict=True)
        )
        return y, x

    middle = middle.clip(0, np.subtract(scene.residual.shape, 1))
    area, extent = beam.major * beam.minor, math.hypot(width, beam.major)
    cell = around(CELL_BEAMS / 2 * math.sqrt(area))
    residual = scene.residual[cell]
    noise = local_noise(residual, np.abs(restored[cell] - residual), least_noise)
    region = around(max(_FIT_REACH * extent, 3))
    corner = np.array([side.start for side in region])
    places, values = source.places, source.components
    if source.profile is not None:
        places = np.indices(source.profile.shape).reshape(2, -1).T + source.corner
        values = source.profile.ravel()
    own, places = np.zeros_like(scene.residual[region]), places - corner
    inside = ((places >= 0) & (places < own.shape)).all(axis=1)
    own[*places[inside].T] = values[inside]
    if source.profile is None:
        pixels = _add_convolved(scene.residual[region].copy(), own, beam_pixels(beam, 1))
    else:
        pixels = scene.residual[region] + own
    step = math.ceil(min(own.shape) / _FIT_SIDE)
    guess = (middle - corner) / step, math.sqrt(width**2 + area) / step
    both = fit_gaussian(pixels[::step, ::step], *guess, beam_pixels(beam, step), noise)
    fit, errors = np.multiply(both, [step, step, step**2 / area, step, step, 1])
    fit[:2] += corner + [side.start for side in scene.box.whole]
    return noise, *fit, *errors


def _middle_and_width(
    source: SourcePixels, top: int, flux: float, restored: Pixels, noise: float, beam: float
) -> tuple[NDArray[np.float64], float]:
    """Measure a source in pixels. `top` is the number of its highest pixel."""
    places, components, heights, has_background, fitted, *_ = source
    weights = _centroid_weights(components * np.sign(heights[top]), noise)
    weights[top] += 1e-30
    weights /= weights.sum()
    middle = weights @ places
    variance = (weights @ (places - middle) ** 2).sum() / 2
    width = math.sqrt(2 * HALF_POWER * max(variance, 0))
    # A bright point between pixels is spread widely, and its centroid is poor. So is that of a
    # source on a slope.
    excess = max(flux / heights[top] - 1, 0)
    if has_background or (abs(heights[top]) > FAINTEST * noise and excess < _POINT_EXCESS):
        middle = _peak_between_pixels(restored, places[top], middle)
        width = min(width, beam * math.sqrt(excess))
    return middle if fitted is None else fitted, width


def _peak_between_pixels(
    restored: Pixels, top: NDArray[np.intp], otherwise: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the centre of the Gaussian that passes through a peak and its neighbours, if any."""
    y, x = top
    patch = restored[max(y - 1, 0) : y + 2, max(x - 1, 0) : x + 2] / restored[y, x]
    if patch.shape != (3, 3) or patch.min() <= 0:
        return otherwise
    logs = np.log(patch, dtype=float)
    slopes = np.array([logs[2, 1] - logs[0, 1], logs[1, 2] - logs[1, 0]]) / 2
    twist = (logs[2, 2] - logs[2, 0] - logs[0, 2] + logs[0, 0]) / 4
    curvature = [[logs[2, 1] + logs[0, 1], twist], [twist, logs[1, 2] + logs[1, 0]]]
    step = linear.lstsq(curvature, slopes)
    return top - step if np.abs(step).max() < 1 else otherwise


def _centroid_weights(components: NDArray[np.float64], noise: float) -> NDArray[np.float64]:
    """Return the weights with which a source's components set its position.

    Negative components are mostly noise, and count only for a bright point between pixels.
    """
    placed = components.max() > FAINTEST * noise and 4 * components.sum() > np.abs(components).sum()
    return components.copy() if placed else np.maximum(components, 0)
