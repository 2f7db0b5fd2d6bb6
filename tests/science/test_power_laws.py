"""Extending a model's spectrum must not magnify its noise."""

import numpy as np

from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.power_laws import extended

MIDDLE, LINE = 1.41e9, 0.96e9
BANDS = [ImagedBand.even(each, 0.11e9) for each in (1.355e9, 1.465e9)]


def at_the_line(terms):
    return np.tensordot(TaylorTerms(MIDDLE, len(terms)).powers([LINE])[:, 0], terms, 1)


def extend(terms, noise):
    return extended(terms, TaylorTerms(MIDDLE, len(terms)), BANDS, (LINE, 1.52e9), 2, noise)


def test_the_noise_of_faint_sources_slopes_is_not_magnified():
    terms, noise = np.zeros((2, 400, 400)), 0.1
    terms[0, ::20, ::20] = 1
    terms[1, ::20, ::20] = np.random.default_rng(1).normal(-0.7, noise / 0.039, (20, 20))

    plain, longer = (
        at_the_line(each)[::20, ::20] - (LINE / MIDDLE) ** -0.7
        for each in (terms, extend(terms, noise))
    )

    assert np.linalg.norm(longer) < 1.03 * np.linalg.norm(plain)
