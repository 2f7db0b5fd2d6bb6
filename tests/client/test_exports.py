"""An export means what its run and its ingest meant. Each is compared with the set's own values."""

from dataclasses import replace
from itertools import count

import numpy as np
import pytest
from casacore.tables import makecoldesc

from skyfacet.client import Client
from skyfacet.client.ingest import open_files
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from skyfacet.state.records import Observation, decode, encode
from tests.support.clusters import local_cluster
from tests.support.measurement_sets import edit

SIZES = {"antennas": 12, "channels": 8, "dumps": 6, "size": 64, "extended": 0, "noise": 0.05}
SIMULATION = Simulation("standin", 1, **SIZES)
IMAGE = SIMULATION.image
_NUMBERS = count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=1, cores_per_node=1) as running:
        yield running


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as connected:
        yield connected


@pytest.fixture
def path(tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    return tmp_path / "obs.ms"


def new_name():
    return f"obs{next(_NUMBERS)}"


def ingested(client, *paths, **choices):
    return client.ingest(open_files(paths, **choices), new_name()).name


def done(client, run):
    return client.wait(run.id).id


def column(path, name):
    with edit(path) as main:
        return main.getcol(name)


def sky(simulation=SIMULATION, factor=1.0):
    whole = slice(0, simulation.image.size)
    return Model.from_array(factor * simulation.model(whole, whole), simulation.image.pixel)


def regrouped(client, name):
    done(client, client.regroup(name, copy := new_name()))
    return copy


def as_format_4_stored_it(cluster, name):
    key = f"observations/{name}"
    record = replace(decode(Observation, cluster.catalog.get(key).value), copied_files=None)
    cluster.catalog.commit({}, {key: encode(record).replace(b'"copied_files":null,', b"")})


@pytest.mark.parametrize("history", ["original deleted", "copy of a copy", "format 4"])
def test_a_regrouped_copy_remembers_how_its_file_was_read(cluster, client, path, history):
    with edit(path) as main:
        manager = {"TYPE": "StandardStMan", "NAME": "Model", "SPEC": {}}
        main.addcols(makecoldesc("MODEL_DATA", main.getcoldesc("DATA")), manager)
        main.putcol("MODEL_DATA", before := 7 * main.getcol("DATA"))
        main.putcol("SIGMA", np.full_like(main.getcol("SIGMA"), 0.1))
    first = ingested(client, path, column="MODEL_DATA", weights="SIGMA")
    copy = regrouped(client, first)
    if history == "format 4":
        as_format_4_stored_it(cluster, copy)
    else:
        client.delete_observation(client.observation(first))
        copy = regrouped(client, copy) if history == "copy of a copy" else copy
    with pytest.raises(BadInputError, match="the column that was ingested"):
        client.export_to_ms(done(client, client.predict(copy, sky())), path)
    np.testing.assert_array_equal(column(path, "MODEL_DATA"), before)
    new = path.with_name("new.ms")
    client.export_corrected(done(client, client.solve(copy, sky())), path, copy_to=new)
    assert np.median(column(new, "WEIGHT_SPECTRUM")) == pytest.approx(100, rel=1e-3)


def test_a_copy_that_cannot_name_its_file_is_not_exported(cluster, client, path):
    first = ingested(client, path)
    as_format_4_stored_it(cluster, copy := regrouped(client, first))
    client.delete_observation(client.observation(first))
    with pytest.raises(ConflictError, match="original has been deleted"):
        client.export_to_ms(done(client, client.predict(copy, sky())), path)
    halves = [path.with_name(f"{each}.ms") for each in range(2)]
    for half, channels in zip(halves, (slice(4), slice(4, 8)), strict=True):
        write_simulation(SIMULATION, half, channels=channels)
    mixed = regrouped(client, ingested(client, *halves))
    with pytest.raises(ConflictError, match="mixes the rows of 2 files"):
        client.export_to_ms(done(client, client.predict(mixed, sky())), halves)
