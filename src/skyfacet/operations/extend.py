"""Extend: a model with more terms, which follows power laws into a window of lines."""

from dataclasses import dataclass, replace
from itertools import chain, product

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import weighted_bands
from skyfacet.operations.base import Input, PassResults, Result
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.science.power_laws import MARGIN, extended, extended_count
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_region
from skyfacet.store import Ref

EXTENDED = "extended"
"""The name of the step, and so of its product."""

_BLOCK = 256  # pixels along a side that are worked on at once


@dataclass(frozen=True, kw_only=True)
class Extend(PerFacet):
    """Give a cleaned model the terms that its band was too narrow to fit."""

    KIND = EXTENDED

    model: Input
    given: Input | None = None  # a part of that model, whose spectra stay as they are
    terms: int  # that cleaning has fitted
    noise: float  # Jy/beam
    fitted_to: Input  # an image with its sub-bands
    span: tuple[float, float]  # Hz, across which it is to hold

    @property
    def planes(self) -> int:
        return 1 + extended_count(self.terms)

    def finish(self, facet: Facet, state: None, orders: None) -> list[Ref | None]:
        model, region = self.model.image(facet.store), facet.job.layout.facet_region(facet.index)
        assert model.terms
        bands = self.fitted_to.image(facet.store).sub_bands
        whole = read_region(facet.store, model, *region)
        wider = [slice(max(e.start - MARGIN, 0), e.stop + MARGIN) for e in region]
        size = model.geometry.size
        lacking = [(max(MARGIN - e.start, 0), max(e.stop + MARGIN - size, 0)) for e in region]

        def terms_of(image: StoredImage) -> list[NDArray[np.floating]]:
            planes = map(image.plane, image.term_planes)
            return [np.pad(read_region(facet.store, each, *wider), lacking) for each in planes]

        terms, given = terms_of(model), self.given and self.given.image(facet.store)
        known, conversion = terms[:1], np.zeros((len(terms), 1))
        if given and given.terms and given.terms.count > 1:
            used = weighted_bands(bands, model.pointing)
            conversion = given.terms.conversion_to(model.terms, (used[0].low, used[-1].high))
            known = terms_of(given)
        out = np.zeros((extended_count(len(terms)), *whole.shape), np.float32)
        side, inner = _BLOCK + 2 * MARGIN, slice(MARGIN, -MARGIN)
        for y, x in product(*(range(0, each, _BLOCK) for each in whole.shape)):
            box = slice(y, y + side), slice(x, x + side)
            kept = np.tensordot(conversion, [each[box] for each in known], 1)
            block = np.array([each[box] for each in terms]) - kept
            longer = extended(block, model.terms, bands, self.span, self.terms, self.noise)
            longer[: len(kept)] += kept
            out[:, y : y + _BLOCK, x : x + _BLOCK] = longer[:, inner, inner]
        planes = enumerate([whole, *out])
        return [facet.write_tile(each, plane) if each.any() else None for plane, each in planes]

    def result(self, gathered: PassResults) -> Result:
        model = self.model.image(gathered.store)
        assert model.terms
        image = replace(
            model,
            tile=gathered.job.layout.facet_size,
            tiles=tuple(chain.from_iterable(zip(*gathered.parts, strict=True))),
            terms=replace(model.terms, count=extended_count(model.terms.count)),
        )
        return Result(gathered.manifest_like(self.model, image=image), {})
