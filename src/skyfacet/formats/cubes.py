"""A model that has planes at several frequencies, as a spectrum at each pixel."""

import math
import re
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Pointing, same_centre
from skyfacet.data.spectra import MAX_STEPS, ModelPlanes, TaylorTerms, fit_terms
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import FitsModel

_EXACT = 5e-7  # the misfit that is put down to the rounding of single precision
_MAX_EXACT_TERMS = 10
_MAX_INTERPOLATED_PLANES = 4  # a polynomial through more would swing between them
_MAX_CANCELLATION = 30  # how many times larger than the planes a polynomial's terms may be
_MAX_TERM = 1e30  # in Jy/pixel: cleaning keeps the terms in single precision
_PIXELS_AT_ONCE = 2**24


class SpectralModel:
    """The planes of a cube, or of several FITS files, as a spectrum that passes through them all.

    Planes that lie on a polynomial, as those of WSClean's -fit-spectral-pol do, give it back, and
    so do up to four of any kind, unless Skyfacet cleaned each with a flat spectrum. Otherwise each
    holds throughout its sub-band, as in WSClean. The planes of sub-bands that had no data are left
    out.

    Attributes:
        terms: The form of the spectrum, with what the files say of their frequencies.
    """

    def __init__(self, files: Sequence[FitsModel]) -> None:
        self._files, self.geometry, self.centre = files, files[0].geometry, files[0].centre
        for each in files:
            same_scale = math.isclose(each.geometry.pixel, self.geometry.pixel, rel_tol=1e-12)
            if each.geometry.sides != self.geometry.sides or not same_scale:
                raise BadInputError(
                    f"{each.path} has other pixels than {files[0].path}: give one model's files."
                )
            if not same_centre(each.centre, self.centre, self.geometry):
                raise BadInputError(
                    f"{each.path} has another centre than {files[0].path}: give one model's files."
                )
        self._frequencies = np.array([own for each in files for own in each.frequencies or [0]])
        distinct = len(np.unique(self._frequencies))
        if not self._frequencies.min() > 0 or distinct < len(self._frequencies):
            raise BadInputError(
                f"The planes of {files[0].path} and its siblings do not each have a frequency of "
                "their own: give one model's sub-bands."
            )
        span = float(self._frequencies.min()), float(self._frequencies.max())
        widths = np.array([each.channel_width for each in files for _ in each.frequencies])
        _require_one_run(files)
        self._kept = ~np.concatenate([each.blank for each in files])
        if not self._kept.any():
            raise BadInputError(f"No plane of {files[0].path} has data: give a model that has.")
        self._frequencies, self._widths = self._frequencies[self._kept], widths[self._kept]
        self._borders = np.concatenate([each.borders for each in files])[self._kept]
        self.terms, frame = self._choose_terms(), _shared_frame(files)
        if self.terms.count > 1:
            step = float(np.diff(np.sort(self._frequencies)).min())
            self.terms = replace(self.terms, planes=ModelPlanes(span, step, frame))

    def check_pointing(self, pointing: Pointing) -> None:
        for each in self._files:
            each.check_pointing(pointing)

    def read(self, y: slice, x: slice) -> NDArray[np.float64]:
        """Read a region as [term, y, x], in Jy/pixel."""
        rows = range(self.geometry.size)[y]
        step = max(1, _PIXELS_AT_ONCE // (len(self._frequencies) * self.geometry.size))
        strips = (slice(top, min(top + step, rows.stop)) for top in rows[::step])
        fits = (fit_terms(self._planes(each, x), self._frequencies, self.terms) for each in strips)
        return np.concatenate(list(fits), axis=1)

    def _planes(self, y: slice, x: slice) -> NDArray[np.floating]:
        planes = np.concatenate([np.array(each.read(y, x), ndmin=3) for each in self._files])
        return planes[self._kept]

    def _choose_terms(self) -> TaylorTerms:
        count, size = len(self._frequencies), self.geometry.size
        step, products = max(1, _PIXELS_AT_ONCE // (count * size)), np.zeros((count, count))
        for top in range(0, size, step):
            spectra = self._planes(slice(top, top + step), slice(None)).reshape(count, -1)
            spectra = spectra[:, spectra.any(axis=0)].astype(float)
            products += spectra @ spectra.T

        def is_exact(form: TaylorTerms) -> bool:
            """Judge the very fit that `read` makes, and whether its terms survive rounding."""
            powers = form.powers(self._frequencies)
            fit = fit_terms(np.eye(count), self._frequencies, form)
            left = np.eye(count) - powers.T @ fit
            sizes = np.einsum("kp,pq,kq->k", fit, products, fit)
            return bool(
                np.trace(left @ products @ left.T) <= _EXACT**2 * products.trace()
                and sizes @ (powers**2).sum(axis=1) <= _MAX_CANCELLATION**2 * products.trace()
                and sizes.max() <= _MAX_TERM**2
            )

        # With as many terms as planes, any planes would seem to lie on a polynomial.
        are_flat = all(each.series and each.series.imager == "Skyfacet" for each in self._files)
        is_joined = count <= (1 if are_flat else _MAX_INTERPOLATED_PLANES)
        most = count if is_joined else min(count - 1, _MAX_EXACT_TERMS)
        forms = (TaylorTerms(float(self._frequencies.mean()), 1 + each) for each in range(most))
        return next(filter(is_exact, forms), None) or self._steps()

    def _steps(self) -> TaylorTerms:
        """Return the form in which each plane holds throughout its own sub-band."""
        if (count := len(self._frequencies)) > MAX_STEPS:
            raise BadInputError(
                f"The {count} planes of {self._files[0].path} lie on no polynomial in frequency: "
                f"give at most {MAX_STEPS}, or fit their spectra first."
            )
        order = np.argsort(self._frequencies)
        middles, widths = self._frequencies[order], self._widths[order]
        gaps = np.diff(middles)
        # Halfway between the sub-bands' edges, unless their widths are plainly not meant.
        shifts = -np.diff(widths) / 4
        inner = middles[:-1] + gaps / 2 + np.where(np.abs(shifts) < gaps / 2, shifts, 0)
        ends, starts = self._borders[order[:-1], 1], self._borders[order[1:], 0]
        is_stated = (ends == starts) & (middles[:-1] < ends) & (ends < middles[1:])
        inner = np.where(is_stated, ends, inner)
        edges = np.r_[middles[0], inner, middles[-1]]
        return TaylorTerms(float(middles.mean()), count, edges=tuple(edges.tolist()))


def _shared_frame(files: Sequence[FitsModel]) -> str:
    """Return the frame of frequencies that the files state, or "" if none does."""
    stated = {each.spectral_frame: each.path for each in files if each.spectral_frame}
    if len(stated) > 1:
        (frame, one), (other_frame, other), *_ = stated.items()
        raise BadInputError(
            f"The frequencies of {one} are in {frame}, and those of {other} in {other_frame}: "
            "give one model's files."
        )
    return next(iter(stated), "")


def _require_one_run(files: Sequence[FitsModel]) -> None:
    """Raise if an imager has left the last sub-bands of an earlier run, which had more of them."""
    first_of_name: dict[tuple[Path, str], FitsModel] = {}
    for each in files:
        if each.series and (numbered := re.fullmatch(r"(.*)-\d{4}(-.*)", each.path.name)):
            first = first_of_name.setdefault((each.path.parent, numbered.expand(r"\1\2")), each)
            # If it has no count, a user has numbered separate runs.
            if first.series != each.series and each.series.sub_bands:
                raise BadInputError(
                    f"{first.path} and {each.path} are from different runs of "
                    f"{each.series.imager}: remove the older run's files."
                )
