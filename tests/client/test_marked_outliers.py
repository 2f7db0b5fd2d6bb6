"""Which samples an export marks as its run's outliers."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.api.last_pass import LastPass
from skyfacet.client.corrected import with_outliers_marked
from skyfacet.data.rejection import OutlierRule, Rejection
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.reporting.description import describe
from skyfacet.science.calibration.gains.directions import Spared, Transient
from skyfacet.simulate import Simulation
from skyfacet.state.records import Agenda, Observation, Provenance, Run, Step


def marked_model(simulation, data, model, last, **settings):
    api = SimpleNamespace(
        last_pass=lambda *_: last,
        contents=lambda _: simulation.contents,
        observation=lambda _: simulation,
        chunk=lambda *_: data,
    )
    data_read = Observation("obs", "", "", simulation.pointing, "")
    agenda, asked = Agenda((Step("gains", "solve", data_read, None, {}),)), Provenance("", settings)
    record = Run("", "", "solve", data_read, 1.0, None, agenda, provenance=asked)
    run = SimpleNamespace(id="", description=describe(record))
    target = SimpleNamespace(observation="", chunks=range(1))
    [chunk] = with_outliers_marked(api, run, target, [model], None)
    return chunk.visibilities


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
    last = LastPass(image=simulation.image, has_model=True, rejection=Rejection(3.6), parts=[])

    def marked(**settings):
        return np.isnan(marked_model(simulation, data, model, last, **settings))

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


@pytest.mark.parametrize("rule", [OutlierRule.SHARES, OutlierRule.ROUGHNESS])
@pytest.mark.parametrize("is_shifted", [False, True])
def test_the_data_minus_the_marked_model_are_the_residuals_that_were_imaged(is_shifted, rule):
    simulation = Simulation("demo", 5, antennas=16, dumps=7, channels=40, size=128, flagged=0)
    model, rng = simulation.observe(simulation.sampling(0)), np.random.default_rng(0)
    shape, sizes = model.sampling.shape, np.ones(40)
    sizes[[2, 10, 11, 12, 13]] = 4 * np.array([2, 0.7, 0.9, 1.1, 1.3])  # the first is not selected
    errors = sizes * np.exp(2j * np.pi * rng.random(shape))
    data = replace(
        model, visibilities=(model.visibilities + errors).astype("c8"), weights=np.ones(shape, "f4")
    )
    last = LastPass(
        image=simulation.image, has_model=True, rejection=Rejection(4, rule=rule), parts=[]
    )
    centre = np.add(simulation.pointing.direction, 9 * simulation.image.pixel).tolist()
    selection = {"channels": (5, 40), "centre": centre if is_shifted else None}
    shares = np.ones(40)
    shares[11:14] = [1, np.nan, np.nan] if rule < OutlierRule.SHARES else [0.75, 0.25, np.nan]
    left = data.visibilities - marked_model(simulation, data, model, last, selection=selection)
    np.testing.assert_allclose(left, errors * shares, atol=1e-4)


def test_the_sky_that_a_run_spared_is_not_marked():
    simulation = Simulation("demo", 5, antennas=16, dumps=7, channels=40, size=128, flagged=0)
    model, rng = simulation.observe(simulation.sampling(0)), np.random.default_rng(0)
    sizes = np.full(model.sampling.shape, 0.1)
    sizes[:, [3, 9]], sizes[5, 9] = 2, 30
    errors = sizes * np.exp(2j * np.pi * rng.random(sizes.shape))
    data = replace(model, visibilities=(model.visibilities + errors).astype(np.complex64))
    line = Spared("frequency", tuple(model.sampling.frequencies[9] + [-1, 1]), (3.0,))
    last = LastPass(
        image=simulation.image, has_model=True, rejection=Rejection(3.6), parts=[], spared=(line,)
    )
    marked = np.isnan(marked_model(simulation, data, model, last))
    assert marked[:, 3].all() and np.flatnonzero(marked[:, 9]).tolist() == [5]


def test_a_line_that_a_run_subtracted_is_not_marked_and_not_predicted():
    simulation = Simulation("demo", 5, antennas=16, dumps=7, channels=40, size=128, flagged=0)
    model, rng = simulation.observe(simulation.sampling(0)), np.random.default_rng(0)
    errors = 0.1 * np.exp(2j * np.pi * rng.random(model.sampling.shape))
    errors[:, [3, 9]] += 2
    data = replace(model, visibilities=(model.visibilities + errors).astype(np.complex64))
    line = Transient(0, 0, "frequency", tuple(model.sampling.frequencies[9] + [-1, 1]), (2.0,))
    last = LastPass(
        image=simulation.image,
        has_model=True,
        rejection=Rejection(3.6),
        parts=[],
        transients=(line,),
    )
    marked = marked_model(simulation, data, model, last)
    assert np.isnan(marked[:, 3]).all()
    np.testing.assert_array_equal(marked[:, 9], model.visibilities[:, 9])
