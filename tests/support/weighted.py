"""What the reference makes of a simulated observation, under any weighting."""

import numpy as np
import xarray

from skyfacet import reference
from skyfacet.data.sky import Beam
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from tests.support.gains import corrected


def blocks_of(simulation: Simulation, gains: xarray.Dataset | None = None) -> list[reference.Block]:
    chunks = map(simulation.chunk, range(simulation.chunk_count))
    if gains is not None:
        chunks = (corrected(chunk, gains) for chunk in chunks)
    return [(c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks]


def true_products(
    simulation: Simulation,
    weighting: Weighting,
    model: np.ndarray | None = None,
    gains: xarray.Dataset | None = None,
) -> dict[str, np.ndarray]:
    size, pixel = simulation.image.size, simulation.image.pixel
    blocks = list(reference.weighted(blocks_of(simulation, gains), size, pixel, **vars(weighting)))
    data = blocks if model is None else reference.minus_model(blocks, model, pixel, 2)
    return {
        "image": reference.invert_blocks(data, size, pixel, 2),
        "psf": reference.invert_blocks(reference.point_source_blocks(blocks), size, pixel, 2),
    }


def gaussian(beam: Beam, size: int) -> np.ndarray:
    """[y, x], for a beam in pixels. East is to the left."""
    north, west = np.indices((size, size)) - size // 2
    along = north * np.cos(beam.angle) - west * np.sin(beam.angle)
    across = north * np.sin(beam.angle) + west * np.cos(beam.angle)
    return 0.5 ** (4 * ((along / beam.major) ** 2 + (across / beam.minor) ** 2))
