"""The planner's bound on a unit's subgrid images, against the towers that the transform makes."""

import math

import numpy as np
from hypothesis import example, given
from hypothesis import strategies as st

from skyfacet.data.chunks import Sampling, footprints
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.planning import PlanOptions, WorkerResources, make_plan, memory
from skyfacet.planning.boxes import chunk_boxes
from skyfacet.planning.faceting import SUPPORTS, WIDER_SUPPORTS
from skyfacet.transform import Unit
from tests.support.geometries import examples
from tests.support.samples import GIB, geometry


@examples(150)
@example(  # one tower, whose size is rounded far up
    seed=4042720674, rows=300, channels=1, degrees=30, facets=4, subgrids=400, support=(10, 8)
)
@given(
    seed=st.integers(0, 2**32),
    rows=st.sampled_from([1, 3, 30, 300, 3000]),
    channels=st.sampled_from([1, 16, 256]),
    degrees=st.sampled_from([1, 30]),
    facets=st.sampled_from([4, 64]),
    subgrids=st.sampled_from([None, 400, 4096]),
    support=st.sampled_from(SUPPORTS + WIDER_SUPPORTS),
)
def test_images_are_bounded_for_any_sector_of_the_plane(
    seed, rows, channels, degrees, facets, subgrids, support
):
    rng, image = np.random.default_rng(seed), geometry(4096, degrees)
    frequencies = 1e9 * np.linspace(1, 1 + 10 ** rng.uniform(-3, -0.5), channels)
    outer = rng.uniform(0.01, 0.6) / image.pixel * SPEED_OF_LIGHT / frequencies[-1]
    radii = outer * (1 - rng.random(rows) * 10 ** rng.uniform(-2, 0))
    angles = rng.uniform(0, 2 * np.pi) + rng.random(rows) * 10 ** rng.uniform(-2.5, 0.6)
    slopes = rng.normal() * np.cos(angles) + rng.normal(size=rows) * 10 ** rng.uniform(-3, 0)
    uvw = (radii * np.array([np.cos(angles), np.sin(angles), slopes / 2])).T
    chunks = np.array_split(np.argsort(angles), min(rows, rng.integers(1, 5)))
    samplings = [Sampling(uvw[own], frequencies, own) for own in chunks]

    found = np.concatenate([footprints(each.uvw, [frequencies]) for each in samplings])
    options = PlanOptions(facets=facets, subgrids=subgrids, supports=support)
    layout = make_plan(image, found, WorkerResources(1, 1, 500 * GIB, 500 * GIB), options).layout
    unit = chunk_boxes(layout, found).merged(np.arange(len(found)), np.array([0]))
    towers = Unit(layout, samplings, "predict").subgrids
    real = sum(16 * math.prod(layout.image_shape(subgrid)) for subgrid in towers)
    assert real <= memory.image_bytes(layout, unit)[0]
