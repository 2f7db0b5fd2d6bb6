"""Cleaning on from a list, whose points between pixels are drawn with wide ripples."""

import numpy as np
import pytest

from skyfacet.operations import restore
from skyfacet.science.deconvolution import Cleaning
from tests.support.inline_runs import Finished
from tests.support.random_skies import NOISE, Case, Source


def cleaned_from_a_list(terms: int) -> Finished:
    """The sky is a grid of points, 36 pixels apart."""
    places = np.mgrid[-104:105:36, -104:105:36].reshape(2, -1).T + np.array([0.4, 0.5])
    case = Case(1, tuple(Source(x, y, 0.5) for x, y in places), antennas=30, size=256)
    offsets = np.arange(256) - 128 - places[..., None]
    across, up = (np.sinc(offsets) * np.exp(-((offsets / 18) ** 4))).swapaxes(0, 1)
    model = case.service.upload(case.request["image"], np.float32(0.5 * up.T @ across))
    cleaning = Cleaning(niter=50_000, auto_mask=5, auto_threshold=1, spectral_terms=terms)
    return case.service.clean(**case.request, cleaning=cleaning, continue_from=model)


@pytest.mark.parametrize("terms", [1, 2])
def test_the_ripples_do_not_open_the_automatic_mask(terms):
    run = cleaned_from_a_list(terms)

    # With no model it is 0.65 and 0.92. With the ripples in the mask it was 0.25 and 0.38.
    assert 0.55 * NOISE < run.history.outcomes[-1].statistics["rms"] < 1.2 * NOISE


def test_the_ripples_do_not_blend_the_catalogues_sources(monkeypatch):
    find, found = restore.find_sources, []
    monkeypatch.setattr(restore, "find_sources", lambda *x: found.append(rows := find(*x)) or rows)

    cleaned_from_a_list(1)

    sources = np.concatenate(found)
    assert sources["island_sources"][sources["flux"] > 0.25].max() == 1
