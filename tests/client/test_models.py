import numpy as np
import pytest

from skyfacet.client import ImageGeometry
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.operations import operation_of
from skyfacet.state.images import read_region
from skyfacet.state.runs import Runs
from tests.support.service import SIMULATION

FIELD = SIMULATION.image.size * SIMULATION.image.pixel


@pytest.fixture
def predict(service):
    """Submit a predict, and give the run's id with its model as stored."""
    service.add_node(memory=2**40)
    service.simulate()
    runs = Runs(service.catalog, service.store)

    def submit(model):
        id = service.client.predict("obs", model).id
        return id, operation_of(runs.get(id).step).model.image(runs.store)

    return submit


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_pixels_arrive_exactly_and_empty_tiles_not_at_all(service, predict, dtype):
    size = 4100  # three tiles a side, the last of them padded
    pixels = np.zeros((size, size), dtype)
    pixels[0, -1], pixels[-1, 2000] = np.pi, -1 / 3
    _, stored = predict(Model.from_array(pixels, FIELD / size))
    assert stored.dtype == dtype
    assert [index for index, ref in enumerate(stored.tiles) if ref] == [2, 7]
    whole = slice(0, size)
    assert np.array_equal(read_region(service.store, stored, whole, whole), pixels)


def test_a_vast_sparse_model_is_a_few_tiles(predict):
    def read(y, x):
        return np.ones((2048, 2048), np.float32) if (y.start, x.stop) == (0, 65536) else None

    _, stored = predict(Model(ImageGeometry(65536, FIELD / 65536), read))
    assert [index for index, ref in enumerate(stored.tiles) if ref] == [31]


def test_a_chunk_that_is_not_yet_predicted_is_absent(service, predict):
    run, _ = predict(Model(SIMULATION.image, SIMULATION.model))
    assert service.client.predicted(run) == []
    assert service.client.predicted_chunk(run, 0) is None
    for wrong in ((run, SIMULATION.chunk_count), ("nothing", 0)):
        with pytest.raises(NotFoundError):
            service.client.predicted_chunk(*wrong)


@pytest.mark.parametrize(
    "model",
    [
        Model(SIMULATION.image, lambda y, x: SIMULATION.model(y, x) * np.nan),
        Model(SIMULATION.image, lambda y, x: np.ones((3, 3))),
        Model(ImageGeometry(2**21, 1e-8), lambda y, x: np.ones((2048, 2048))),
    ],
    ids=["NaN", "wrong shape", "too large"],
)
def test_a_bad_model_stores_nothing(service, predict, model):
    before = service.contents()
    with pytest.raises(BadInputError):
        predict(model)
    assert service.contents() == before
