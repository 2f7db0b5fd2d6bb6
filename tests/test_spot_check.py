import numpy as np
import pytest

from benchmarks.checks import PROMISED_ERROR, SpotCheck, generated
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.ingest import simulation_of

SIZE, FACET = 1024, 512
OPTIONS = {"antennas": 100, "channels": 16, "dumps": 4, "size": SIZE}
RECIPE = SimulationRecipe(preset="cored", seed=1, options=OPTIONS)


@pytest.fixture(scope="module")
def truth() -> np.ndarray:
    simulation = simulation_of(RECIPE)
    chunks = generated(simulation)
    blocks = ((c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks)
    return reference.invert_blocks(blocks, SIZE, simulation.image.pixel)


@pytest.fixture(scope="module")
def check() -> SpotCheck:
    return SpotCheck(RECIPE, FACET)


@pytest.mark.parametrize("where", ["everywhere", "half the facets", "bright parts"])
def test_it_estimates_the_real_measure(check: SpotCheck, truth: np.ndarray, where: str) -> None:
    scales = {"everywhere": 1, "half the facets": np.arange(SIZE) < FACET, "bright parts": truth}
    image = truth + scales[where] * np.random.default_rng(0).normal(0, 1e-6, truth.shape)
    pieces = [(top, 0, image[top : top + FACET]) for top in range(0, SIZE, FACET)]
    assert 0.5 < check.error(pieces) / reference.error(image, truth) < 1.5


@pytest.mark.parametrize("value", [1e9, np.nan])
def test_one_wild_pixel_fails_it(check: SpotCheck, truth: np.ndarray, value: float) -> None:
    image = truth.copy()
    image[17, 33] = value
    assert check.error([(0, 0, image)]) > PROMISED_ERROR


def test_a_missing_piece_fails_it(check: SpotCheck, truth: np.ndarray) -> None:
    assert check.error([(0, 0, truth[:FACET])]) > PROMISED_ERROR
