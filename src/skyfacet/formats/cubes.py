"""A model that has planes at several frequencies, as a polynomial in frequency at each pixel."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Pointing
from skyfacet.data.spectra import TaylorTerms, fit_terms
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import FitsModel

EXACT = 1e-6
"""The misfit that is put down to the rounding of single precision."""

_MAX_EXACT_TERMS = 10
_SMOOTHING_TERMS = 4
_PIXELS_AT_ONCE = 2**24


class SpectralModel:
    """The planes of a cube, or of several FITS files, fitted by a polynomial in frequency.

    Planes that lie on a polynomial, as those of WSClean's -fit-spectral-pol do, give it back. Any
    others are smoothed by one of at most four terms, because more would swing between the planes.

    Attributes:
        terms: The form of the polynomial.
        misfit: The root of the planes' power that it leaves out, as a share of theirs.
    """

    def __init__(self, files: Sequence[FitsModel]) -> None:
        self._files, self.geometry = files, files[0].geometry
        for each in files:
            same_scale = math.isclose(each.geometry.pixel, self.geometry.pixel, rel_tol=1e-12)
            if each.geometry.sides != self.geometry.sides or not same_scale:
                raise BadInputError(
                    f"{each.path} has other pixels than {files[0].path}: give one model's files."
                )
        self._frequencies = np.array([own for each in files for own in each.frequencies or [0]])
        distinct = len(np.unique(self._frequencies))
        if not self._frequencies.min() > 0 or distinct < len(self._frequencies):
            raise BadInputError(
                f"The planes of {files[0].path} and its siblings do not each have a frequency of "
                "their own: give one model's sub-bands."
            )
        self.terms, self.misfit = self._choose_terms()

    def check_pointing(self, pointing: Pointing) -> None:
        """Raise unless the model suits the data, which must not reach far beyond its planes."""
        for each in self._files:
            each.check_pointing(pointing)
        low, high = self._frequencies.min(), self._frequencies.max()
        beyond = pointing.bandwidth / 2 + abs(pointing.frequency - (low + high) / 2)
        if self.terms.count > 1 and beyond > 1.5 * (high - low):
            raise BadInputError(
                f"The model's planes span {low / 1e6:.6g} to {high / 1e6:.6g} MHz, too little of "
                "the data's band for its spectra to hold: give one plane, or planes that cover it."
            )

    def read(self, y: slice, x: slice) -> NDArray[np.float64]:
        """Read a region as [term, y, x], in Jy/pixel."""
        rows = range(self.geometry.size)[y]
        step = max(1, _PIXELS_AT_ONCE // (len(self._frequencies) * self.geometry.size))
        strips = (slice(top, min(top + step, rows.stop)) for top in rows[::step])
        fits = (fit_terms(self._planes(each, x), self._frequencies, self.terms) for each in strips)
        return np.concatenate(list(fits), axis=1)

    def _planes(self, y: slice, x: slice) -> NDArray[np.floating]:
        return np.concatenate([np.array(each.read(y, x), ndmin=3) for each in self._files])

    def _choose_terms(self) -> tuple[TaylorTerms, float]:
        count, size = len(self._frequencies), self.geometry.size
        step, products = max(1, _PIXELS_AT_ONCE // (count * size)), np.zeros((count, count))
        for top in range(0, size, step):
            spectra = self._planes(slice(top, top + step), slice(None)).reshape(count, -1)
            spectra = spectra[:, spectra.any(axis=0)].astype(float)
            products += spectra @ spectra.T

        def fitted(terms: int) -> tuple[TaylorTerms, float]:
            form = TaylorTerms(float(self._frequencies.mean()), terms)
            basis = np.linalg.qr(form.powers(self._frequencies).T)[0]
            left = np.eye(count) - basis @ basis.T
            return form, math.sqrt(abs(np.trace(left @ products @ left)) / (products.trace() or 1))

        # With as many terms as planes, any planes would seem to lie on a polynomial.
        for terms in range(1, min(count - 1, _MAX_EXACT_TERMS) + 1):
            if (found := fitted(terms))[1] <= EXACT:
                return found
        return fitted(min(count, _SMOOTHING_TERMS))
