"""Which samples an export marks as its run's outliers."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.api.last_pass import LastPass
from skyfacet.client.corrected import with_outliers_marked
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.simulate import Simulation


@pytest.mark.parametrize("unit", ["uv", "uvw_metres"])
def test_none_is_marked_beyond_the_uv_limits_of_the_run(unit):
    """The model was not fitted to those samples, so what stands out of them may well be sky."""
    simulation = Simulation("demo", 5, antennas=16, dumps=7, channels=40, size=128, flagged=0)
    model, rng = simulation.observe(simulation.sampling(0)), np.random.default_rng(0)
    uvw, frequencies = model.sampling.uvw, model.sampling.frequencies
    lengths = np.linalg.norm(uvw, axis=1, keepdims=True) * np.ones_like(frequencies)
    if unit == "uv":
        lengths = np.hypot(uvw[:, :1], uvw[:, 1:2]) * frequencies / SPEED_OF_LIGHT
    least, most = (np.quantile(lengths, [0.2, 0.8]) * 1.000001).tolist()
    hit = rng.random(lengths.shape) < 0.02
    errors = np.exp(2j * np.pi * rng.random(hit.shape)) * np.where(hit, 30, 0.1)
    data = replace(model, visibilities=(model.visibilities + errors).astype(np.complex64))
    last = LastPass(image=simulation.image, has_model=True, outliers=3.6, parts=[])
    api = SimpleNamespace(
        last_pass=lambda *_: last,
        contents=lambda _: simulation.contents,
        observation=lambda _: simulation,
        chunk=lambda *_: data,
    )

    def marked(**settings):
        provenance = SimpleNamespace(settings={"selection": {}, **settings})
        run, target = (
            SimpleNamespace(id="", provenance=provenance),
            SimpleNamespace(observation="", chunks=range(1)),
        )
        [chunk] = with_outliers_marked(api, run, target, [model], None)
        return np.isnan(chunk.visibilities)

    within = (least <= lengths) & (lengths <= most)
    assert hit[lengths < least].any() and hit[lengths > most].any()
    np.testing.assert_array_equal(marked(), hit)
    limits = {f"min_{unit}": least, f"max_{unit}": most}
    if unit == "uv":
        solved = marked(calibration={"min_uv": least})
        np.testing.assert_array_equal(solved, hit & (least <= lengths))
        # An image takes whole cells, of which there are 156 across.
        diagonal = 2**0.5 / (156 * simulation.image.pixel)
        exactly, within = within, (least - diagonal <= lengths) & (lengths <= most + diagonal)
        assert (hit & within & ~exactly).any() and (hit & ~within).any()
    np.testing.assert_array_equal(marked(weighting=limits), hit & within)
