from dataclasses import astuple, replace

import numpy as np
import pytest
from casacore.tables import table

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import MeasurementSet, check_model_target, write_simulation
from skyfacet.simulate import Simulation
from tests.support.measurement_sets import all_chunks, labels_by_row


def in_row_order(chunks, shape):
    visibilities, weights = np.full(shape, np.nan, np.complex64), np.full(shape, np.nan)
    for chunk in chunks:
        first = chunk.sampling.first_channel
        where = chunk.sampling.rows, slice(first, first + chunk.sampling.shape[1])
        visibilities[where], weights[where] = chunk.visibilities, chunk.weights
    return np.where(weights > 0, visibilities, 0), weights


@pytest.mark.parametrize("flagged", [0, 0.2])
def test_a_simulation_reads_back_as_itself(tmp_path, flagged):
    simulation = Simulation("demo", 1, antennas=12, dumps=3, channels=70, flagged=flagged)
    write_simulation(simulation, tmp_path / "a.ms")
    source = MeasurementSet(tmp_path / "a.ms")
    read = all_chunks(source)
    made = [simulation.chunk(index) for index in range(simulation.chunk_count)]
    np.testing.assert_array_equal(in_row_order(read, (198, 70)), in_row_order(made, (198, 70)))
    ours, theirs = astuple(source.pointing), astuple(simulation.pointing)
    assert ours[:5] == pytest.approx(theirs[:5], rel=1e-12) and ours[5:] == theirs[5:]
    assert source.contents == replace(simulation.contents, dish=13.5)
    assert labels_by_row(read) == labels_by_row(made)
    check_model_target(tmp_path / "a.ms", [chunk.sampling for chunk in made])
    with table(str(tmp_path / "a.ms"), ack=False) as main:
        assert main.info()["type"] == "Measurement Set"


def test_a_set_appears_whole_and_replaces_nothing(tmp_path):
    class Interrupted(Simulation):
        def dumps(self, _):
            yield next(super().dumps())
            assert not (tmp_path / "a.ms").exists()
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_simulation(Interrupted("demo", 1, antennas=12), tmp_path / "a.ms")
    assert not list(tmp_path.iterdir())
    with pytest.raises(BadInputError, match="already exists"):
        write_simulation(Simulation("demo", 1, antennas=12), tmp_path)


def test_a_set_that_cannot_fit_is_not_begun(tmp_path):
    with pytest.raises(BadInputError, match="fewer dumps"):
        write_simulation(Simulation("karoo", 1, dumps=2000), tmp_path / "a.ms")
    assert not list(tmp_path.iterdir())
