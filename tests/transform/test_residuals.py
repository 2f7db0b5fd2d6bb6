"""Degridding, subtracting and gridding on one set of tracks, against the reference."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Unit,
    cut_contributions,
    join_contributions,
)
from tests.support.samples import BOUND, Samples, band, geometry, noise

CASES = {
    "along rays": Samples.scattered(geometry(128, 2), 300, band(60, 0.05), reach=0.5),
    "wide": Samples.scattered(geometry(128, 40), 2000, band(3), w_depth=30),
    "descending, partly off the grid": Samples.scattered(geometry(64, 5), 99, band(300)[::-1], 1.5),
}


def residual(samples: Samples, chunk: Chunk, model: np.ndarray) -> np.ndarray:
    plan = samples.plan()
    layout, everyone = plan.layout, range(plan.layout.facet_count)
    models = [FacetModel(layout, i, model[layout.facet_region(i)], plan.slots) for i in everyone]
    facets = [FacetAccumulator(layout, i, plan.slots) for i in everyone]
    sampling = replace(chunk.sampling, weighted_rows=chunk.weighted_rows)
    unit = Unit(layout, [sampling], "both")
    model_images = (
        join_contributions(layout, subgrid, [each.extract([subgrid])[0] for each in models])
        for subgrid in unit.subgrids
    )
    images = unit.invert(
        replace(chunk, visibilities=chunk.visibilities - predicted)
        for predicted in unit.predict(model_images)
    )
    for subgrid, image in zip(unit.subgrids, images, strict=True):
        for facet, cut in zip(
            facets, cut_contributions(layout, subgrid, image, everyone), strict=True
        ):
            facet.add([subgrid], [cut])
    out = np.empty(model.shape)
    for index, facet in enumerate(facets):
        out[layout.facet_region(index)] = facet.finish(float(unit.tally.gridded_weight))
    return out


def true_image(samples: Samples, chunk: Chunk, model: np.ndarray) -> np.ndarray:
    block = samples.uvw, samples.frequencies, chunk.visibilities, chunk.weights
    image = samples.image
    blocks = reference.minus_model([block], model, image.pixel)
    return reference.invert_blocks(blocks, image.size, image.pixel)


def sky(kind: str, size: int) -> np.ndarray:
    if kind == "dense":
        return noise(size, size).real
    return np.pad([[30.0]], (0, size - 1))


@pytest.mark.parametrize("kind", ["dense", "corner"])
@pytest.mark.parametrize("case", CASES)
def test_noise_minus_a_model_with_flags(case: str, kind: str) -> None:
    samples = CASES[case]
    chunk, model = samples.chunk(), sky(kind, samples.image.size)
    weights = noise(*samples.shape, seed=1).real.clip(0).astype(np.float32)
    weights[::7] = 0
    chunk = replace(
        chunk, visibilities=np.where(weights, chunk.visibilities, np.nan), weights=weights
    )
    error = reference.error(residual(samples, chunk, model), true_image(samples, chunk, model))
    assert error <= BOUND


@pytest.mark.parametrize("kind", ["dense", "corner"])
def test_a_perfect_model_leaves_a_millionth_of_its_own_image(kind: str) -> None:
    samples = CASES["wide"]
    model = sky(kind, samples.image.size)
    data = reference.predict(samples.uvw, samples.frequencies, model, samples.image.pixel)
    chunk = replace(samples.chunk(), visibilities=data.astype(np.complex64))
    dirty = true_image(samples, chunk, 0 * model)
    assert reference.error(dirty - residual(samples, chunk, model), dirty) <= BOUND
