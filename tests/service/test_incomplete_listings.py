"""Every flow gives the same outcome on a store whose listings omit objects."""

import numpy as np
import pytest

from skyfacet.api.schemas import NewModel
from skyfacet.client.models import Model, upload_model
from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.state.artifacts import ChunkIndex, Manifest, Receipt, StoredImage
from skyfacet.state.images.models import Models
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.store import find_damage, write
from skyfacet.workflows import complete_step
from tests.support.plans import new_epoch
from tests.support.service import NEW, SIMULATION, running_service
from tests.support.stores import OmittingStore

IMAGE = SIMULATION.image


@pytest.fixture
def service(tmp_path):
    with running_service(tmp_path, wrap_store=OmittingStore) as running:
        running.add_node()
        yield running


def upload(service):
    return upload_model(service.client, Model(IMAGE, SIMULATION.model), SIMULATION.pointing, None)


def left_after_emptying_the_trash(service):
    deletion = Deletion(service.catalog, service.store)
    for place in deletion.list_deleted_folders():
        deletion.empty(place)
    return list(service.store.inner.keys(""))


def test_a_model_is_accepted_kept_and_deleted(service):
    model, models = upload(service), Models(service.catalog, service.store)
    models.collect(model, models.uploads()[model])
    assert not list(find_damage(service.store, filter(None, models.find(model).tiles)))
    service.client.delete_model(model)
    assert left_after_emptying_the_trash(service) == []


def test_a_tile_that_never_came_is_still_missed(service):
    new = NewModel(
        geometry=IMAGE, pointing=NEW.pointing, tile=IMAGE.size, dtype="float32", tiles=["0" * 32]
    )
    with pytest.raises(BadInputError, match="Tile 0"):
        service.client.commit_model("sky", new)


def test_an_observation_is_resumed_sealed_read_and_deleted(service):
    service.simulate(shard=(0, 2))
    sealed = service.simulate(shard=(1, 2))
    for index in range(sealed.accepted.chunks):
        found = service.client.chunk("obs", index)
        assert np.array_equal(found.visibilities, SIMULATION.chunk(index).visibilities)
    service.client.delete_observation(sealed)
    assert left_after_emptying_the_trash(service) == []


def test_an_ingest_is_abandoned(service):
    service.simulate(shard=(0, 2))
    service.client.abandon("obs")
    assert left_after_emptying_the_trash(service) == []
    assert not service.catalog.scan("chunks/")


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_a_run_is_swept_and_deleted(service, kind):
    service.simulate()
    client, runs = service.client, Runs(service.catalog, service.store)
    model = upload(service)
    inputs = sorted(service.store.inner.keys(""))
    id = (client.invert("obs", IMAGE) if kind == "invert" else client.predict("obs", model)).id
    fenced = FencedRun(runs, runs.get(id), new_epoch(service.catalog))
    accepted, image = fenced.run.observation.accepted, None
    result = write(service.store, f"runs/{id}/result", b"result")
    if kind == "predict":
        index = write(service.store, f"runs/{id}/index", encode(ChunkIndex((result,), ())))
        fenced.name_receipts({0: Receipt(Tally(), index)}, 0.5)
    else:
        image = StoredImage(IMAGE, NEW.pointing, IMAGE.size, "float32", (result,))
    complete_step(fenced, fenced.write_manifest(Manifest(accepted, (accepted,), image)), {})
    runs.sweep(id)
    assert service.store.get(result.key) == b"result"
    client.delete_run(id)
    assert sorted(left_after_emptying_the_trash(service)) == inputs
