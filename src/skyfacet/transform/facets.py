"""Resident facets: contributions are summed in one spectrum for each w-plane, or cut from it.

Folding turns a plane's spectrum into pixels: an inverse FFT, cropped to the facet, divided by the
window and multiplied by the plane's w-screen. A facet keeps at most `slots` spectra, and makes
room by giving up the one that it used longest ago.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native, regions
from skyfacet.transform.layout import Layout, Subgrid

Array = NDArray[np.complex128]
_Key = tuple[int, int | None]  # a w-plane and a region


Spread = Callable[[Callable[[slice], None], Iterable[slice]], Iterable[None]]
"""A function like `map`, which may share the blocks of a facet's FFT among threads."""

BLOCK_POINTS = 150_000
"""The points in one block of a facet's FFT. Smaller blocks would leave threads queueing for the
GIL."""


class _Axis:
    """One axis of a facet: its pixels, its Fourier bins, and the transform between them."""

    def __init__(self, layout: Layout, pixels: slice, bins: range) -> None:
        self.pixels = np.arange(pixels.start, pixels.stop)
        self.bins = bins
        period = layout.padded_size
        margin = layout.margin_quanta * layout.quantum
        kept = slice(margin, margin + len(self.pixels))
        first_bin = bins.start * np.arange(kept.start, kept.stop) % period / period
        unwindow = _native.phasors(first_bin) / layout.facet_window(period)[kept]
        self.transform = _native.PrunedTransform(period, margin, unwindow)
        self.correction = layout.kernel.correction(
            (self.pixels - layout.centre_pixel) / layout.grid_cells_across
        )


class _Facet:
    def __init__(self, layout: Layout, facet: int, slots: int, spread: Spread) -> None:
        layout.check_format_version()
        self._layout, self._slots, self._spread = layout, slots, spread
        self._position = divmod(facet, layout.facets_per_axis)
        y, x = layout.facet_region(facet)
        self._y = _Axis(layout, y, layout.spectrum_bins(1))
        self._x = _Axis(layout, x, layout.spectrum_bins(0))
        self.shape = len(self._y.pixels), len(self._x.pixels)
        self._spectra: dict[_Key, Array] = {}  # the most recently used last
        self._regions = regions.regions_in(layout, facet) if layout.directions else []
        self._region_map = regions.region_map(layout, facet) if self._regions else np.zeros(0)
        self._slots *= max(len(self._regions), 1)

    def _exchange_with_spectra(
        self,
        step: Callable[..., None],
        spectrum_of: Callable[[int, int | None], Array],
        subgrids: Sequence[Subgrid],
        contributions: Sequence[Array],
    ) -> None:
        """Add contributions to the facet's spectra, or copy them out, one w-plane at a time.

        Planes already in memory go first. Each takes one native call, since many short calls would
        leave threads queueing for the GIL. A band is rounded up, and so may overhang the spectrum.
        """
        places: dict[_Key, list[int]] = {}
        for index, subgrid in enumerate(subgrids):
            if self._has(subgrid):
                places.setdefault((subgrid.plane, subgrid.region), []).append(index)
        y, x, (row, column) = self._y.bins, self._x.bins, self._position
        for key in sorted(places, key=lambda key: (key not in self._spectra, key)):
            own = places[key]
            bands = ((subgrids[index].y, subgrids[index].x) for index in own)
            firsts = [
                (a.first_bins[row] - y.start, b.first_bins[column] - x.start) for a, b in bands
            ]
            arrays = [contributions[index] for index in own]
            step(spectrum_of(*key)[:, : len(x)], self._layout.padded_size, arrays, firsts)

    def _has(self, subgrid: Subgrid) -> bool:
        return subgrid.region is None or subgrid.region in self._regions

    def _in_blocks(self, lines: int, step: Callable[[slice], None], coarser: int = 4) -> None:
        """Apply `step` to all the lines of an array, in blocks that are shared among threads.

        A step that needs no scratch memory can take blocks that are `coarser`.
        """
        size = max(1, coarser * BLOCK_POINTS // self._layout.facet_size // 8) * 8  # whole vectors
        blocks = (slice(first, min(first + size, lines)) for first in range(0, lines, size))
        list(self._spread(step, blocks) if lines > size else map(step, blocks))

    def _w_screen(self, plane: int, columns: slice) -> _native.Screen:
        height = self._layout.plane_height(plane)
        return self._layout.w_screen(self._y.pixels, self._x.pixels[columns], height)

    def _apply_grid_correction(
        self, pixels: NDArray[np.floating], out: NDArray[np.floating], gain: float
    ) -> None:
        """Divide a facet's pixels by the gridding kernel's taper, and scale them by `gain`."""
        terms = self._layout.w_kernel.correction_terms

        def correct(rows: slice) -> None:
            screen = self._layout.w_screen(self._y.pixels[rows], self._x.pixels)
            factors = screen.evaluate(terms, gain * self._y.correction[rows], self._x.correction)
            np.multiply(pixels[rows], factors, out=out[rows], casting="same_kind")

        self._in_blocks(self.shape[0], correct, coarser=1)

    def _checked(self, pixels: NDArray[np.floating]) -> NDArray[np.floating]:
        if pixels.shape != self.shape:
            raise ValueError(f"this facet has {self.shape} pixels, not {pixels.shape}")
        return pixels


class FacetAccumulator(_Facet):
    """The running sum of the contributions to one facet of a dirty image.

    `pixels` is the result of an earlier `current_pixels`.
    """

    def __init__(
        self,
        layout: Layout,
        facet: int,
        slots: int,
        pixels: NDArray[np.float64] | None = None,
        spread: Spread = map,
    ) -> None:
        super().__init__(layout, facet, slots, spread)
        self._pixels = (
            self._touched_zeros(self.shape, np.float64)
            if pixels is None
            else np.array(self._checked(pixels), np.float64)
        )

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Array]) -> None:
        self._exchange_with_spectra(_native.add_bins, self._spectrum, subgrids, contributions)

    def current_pixels(self) -> NDArray[np.float64]:
        """Transform all pending spectra into the facet's pixels, and return those, uncorrected, as
        [y, x]. Later calls change the same array.
        """
        while self._spectra:
            self._fold_oldest()
        return self._pixels

    def finish(self, gridded_weight: float, dtype: type = np.float32) -> NDArray[Any]:
        """Return the finished facet in Jy/beam, corrected for the kernel and divided by
        the weight.
        """
        out: NDArray[Any] = np.empty(self.shape, dtype)
        self._apply_grid_correction(self.current_pixels(), out, 1 / gridded_weight)
        return out

    def _touched_zeros(self, shape: tuple[int, int], dtype: type) -> NDArray[Any]:
        """Allocate an array of zeros, and touch all its pages at once.

        A page of `np.zeros` that is read first is faulted in twice, and the second time interrupts
        every thread.
        """
        array: NDArray[Any] = np.empty(shape, dtype)
        self._in_blocks(len(array), lambda rows: array[rows].fill(0))
        return array

    def _spectrum(self, plane: int, region: int | None) -> Array:
        spectrum = self._spectra.pop((plane, region), None)
        if spectrum is None:
            if len(self._spectra) == self._slots:
                self._fold_oldest()
            spectrum = self._touched_zeros(self._layout.spectrum_shape, np.complex128)
        self._spectra[plane, region] = spectrum
        return spectrum

    def _fold_oldest(self) -> None:
        plane, region = next(iter(self._spectra))
        spectrum = self._spectra.pop((plane, region))
        whole, half = spectrum[:, : len(self._x.bins)], spectrum[:, : self.shape[1]]

        def along_x(rows: slice) -> None:
            self._x.transform.to_image(whole[rows], half[rows])

        def along_y(columns: slice) -> None:
            screen, pixels = self._w_screen(plane, columns), self._pixels[:, columns]
            if region is None:
                self._y.transform.fold(half.T[columns], screen, pixels.T)
            elif (is_own := self._region_map[:, columns] == region).any():
                self._y.transform.fold(half.T[columns], screen, (new := np.zeros(pixels.shape)).T)
                np.add(pixels, new, out=pixels, where=is_own)

        self._in_blocks(len(spectrum), along_x)
        self._in_blocks(self.shape[1], along_y)


def by_image_plane(subgrids: Sequence[Subgrid]) -> dict[int, list[int]]:
    """Return the indices of the subgrids that belong to each sub-band, or each term of a model."""
    places: dict[int, list[int]] = {}
    for index, subgrid in enumerate(subgrids):
        places.setdefault(subgrid.image_plane, []).append(index)
    return places


class FacetModel(_Facet):
    """One facet of a model in Jy/pixel, from which subgrids' contributions are cut for degridding.

    It is the adjoint of `FacetAccumulator`.
    """

    def __init__(
        self,
        layout: Layout,
        facet: int,
        pixels: NDArray[np.floating],
        slots: int,
        spread: Spread = map,
    ) -> None:
        super().__init__(layout, facet, slots, spread)
        self._pixels = np.empty(self.shape)
        self._apply_grid_correction(self._checked(pixels), self._pixels, 1.0)

    def extract(
        self, subgrids: Sequence[Subgrid], out: Sequence[Array] | None = None
    ) -> Sequence[Array]:
        """Cut the model's contribution to each subgrid, into `out` if that is given."""
        out = out or [np.empty((s.y.bins, s.x.bins), np.complex128) for s in subgrids]
        for subgrid, each in zip(subgrids, out, strict=True):
            if not self._has(subgrid):
                each.fill(0)
        self._exchange_with_spectra(_native.copy_bins, self.prepare, subgrids, out)
        return out

    def prepare(self, plane: int, region: int | None = None) -> Array:
        """Compute and cache the model's spectrum on one w-plane, so that `extract` need
        not wait.
        """
        spectrum = self._spectra.pop((plane, region), None)
        if spectrum is None:
            if len(self._spectra) == self._slots:
                del self._spectra[next(iter(self._spectra))]
            spectrum = self._pixels_to_spectrum(plane, region)
        self._spectra[plane, region] = spectrum
        return spectrum

    def _pixels_to_spectrum(self, plane: int, region: int | None) -> Array:
        spectrum = np.empty(self._layout.spectrum_shape, np.complex128)
        whole, half = spectrum[:, : len(self._x.bins)], spectrum[:, : self.shape[1]]

        def along_y(columns: slice) -> None:
            screen, pixels = self._w_screen(plane, columns), self._pixels[:, columns]
            if region is not None:
                pixels = pixels * (self._region_map[:, columns] == region)
            self._y.transform.unfold(pixels.T, screen, half.T[columns])

        def along_x(rows: slice) -> None:
            self._x.transform.to_grid(half[rows], whole[rows])

        self._in_blocks(self.shape[1], along_y)
        self._in_blocks(len(spectrum), along_x)
        return spectrum
