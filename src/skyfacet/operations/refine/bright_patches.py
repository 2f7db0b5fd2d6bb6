"""The bright patches of a model, which a facet fits as the sources of directions."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations.refine.chain import ChainRefinement
from skyfacet.operations.shapes import Facet
from skyfacet.science.calibration.gains.chain import Floats, flux_of
from skyfacet.science.calibration.sources.patches import (
    MARGIN,
    Candidates,
    Patch,
    PatchFitter,
    Place,
    squares_of,
)


class BrightPatches:
    """One facet's reader and fitter of the patches of a refinement's model."""

    def __init__(self, refinement: ChainRefinement, facet: Facet) -> None:
        self._refinement, self._facet, self._table = refinement, facet, refinement.table

    def for_directions(self) -> tuple[list[Patch], list[Patch], Candidates]:
        """Fit this facet's patches of the known directions again, and offer some for new ones."""
        refinement, facet, model = self._refinement, self._facet, self._refinement.model
        rows, columns = region = facet.job.layout.facet_region(facet.index)
        known, fitter, band = self.known, self.fitter(), self._table.band
        fluxes = [
            float(flux_of(each, band, np.array(band)).mean()) for each in self._table.directions
        ]
        narrow = [place for each in self._table.directions for place in each.cores]
        refitted = [
            fitter.fit((y, x), brightest=max(fluxes) / refinement.scale, is_core=(y, x) in narrow)
            for y, x in known
            if rows.start <= y < rows.stop and columns.start <= x < columns.stop
        ]
        regions, offered, layout = refinement.new_regions, [], facet.job.layout
        for each in regions[facet.index :: layout.facet_count]:
            squares = squares_of(each, model.geometry, layout.facet_size)
            parts = ((facet.read(model, (y, x), "model"), (y.start, x.start)) for y, x in squares)
            offered += fitter.in_region(parts, each)
        if not (refinement.lacking or refinement.seeks_variables):
            return refitted, offered, Candidates()
        pixels = self._read_padded(*(range(e.start - MARGIN, e.stop + MARGIN) for e in region))
        corner = rows.start, columns.start
        any_point = refinement.follows_any_point(len(self._table.intervals.antennas))
        cores = refinement.chain.rest_varies
        found = fitter.brightest(pixels, corner, refinement.lacking, regions, any_point, cores)
        return refitted, offered, found

    @property
    def known(self) -> list[Place]:
        return [place for each in self._table.directions for place in each.patches]

    def fitter(self) -> PatchFitter:
        image, band = self._refinement.model.geometry, self._table.band
        reference = self._ordinary_form().reference
        return PatchFitter(image, self.read_model, band, reference, self.known)

    def _ordinary_form(self) -> TaylorTerms:
        """Return the ordinary polynomial in which `read_model` gives the model's spectra."""
        terms = self._refinement.model.terms or TaylorTerms(1.0, 1)
        if terms.is_ordinary:
            return terms
        return TaylorTerms(sum(self._table.band) / 2, terms.ordinary_count)

    def read_model(self, place: Place, reach: int) -> Floats:
        model = self._refinement.model
        y, x = (range(each - reach, each + reach + 1) for each in place)
        planes = [self._read_padded(y, x, plane=each) for each in (0, *model.term_planes)]
        if model.terms and not model.terms.is_ordinary:
            conversion = model.terms.conversion_to(self._ordinary_form(), self._table.band)
            planes[1:] = np.tensordot(conversion, planes[1:], 1)
        return np.array(planes, float)

    def _read_padded(self, *sides: range, plane: int = 0) -> NDArray[np.floating]:
        """Return [y, x] pixels of the model, with zeros for those beyond its edges."""
        model, size = self._refinement.model, self._refinement.model.geometry.size
        y, x = (slice(max(each.start, 0), min(each.stop, size)) for each in sides)
        margins = [(max(-each.start, 0), max(each.stop - size, 0)) for each in sides]
        return np.pad(self._facet.read(model, (y, x), "model", plane), margins)
