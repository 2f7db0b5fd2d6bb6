import numpy as np
import pytest

from skyfacet.client.results import RemoteImage
from skyfacet.errors import ConflictError
from skyfacet.service import viewer
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs, folder
from skyfacet.state.upkeep.deletion import Deletion
from tests.support import images
from tests.support.images import name_as_result, store_image

PIXELS = np.random.default_rng(0).standard_normal((300, 300), np.float32)


@pytest.fixture(autouse=True)
def made(service):
    image = store_image(service.store, "made", 300, 300, lambda y, x: PIXELS[y, x])
    name_as_result(Runs(service.catalog, service.store), "made", image)


def test_a_tile_is_put_off_until_there_has_been_time_to_make_it(service, monkeypatch):
    with monkeypatch.context() as hurried:
        hurried.setattr(viewer, "BUILDING_SECONDS", 0.0)
        answer = service.http.get("/runs/made/pyramid/0/0/1")
    assert (answer.status_code, answer.json()) == (202, {"share": 0.0})
    cells = np.frombuffer(service.http.get("/runs/made/pyramid/0/0/1").content, "<f4")
    np.testing.assert_array_equal(cells.reshape(256, 256)[:, :44], PIXELS[:256, 256:])


@pytest.mark.parametrize("rest", ["?product=psf", "/2/0/0", "/1/1/0", "/31/2147483647/0"])
def test_what_the_run_lacks_is_not_found(service, rest):
    assert service.http.get(f"/runs/made/pyramid{rest}").status_code == 404


def test_an_open_image_takes_no_pixels_of_one_that_is_made_anew(service):
    def make(name, sign):
        image = store_image(service.store, name, 1024, 1024, lambda y, x: sign * pixels[y, x])
        name_as_result(Runs(service.catalog, service.store), name, image)

    pixels = np.pad(PIXELS, (0, 724))
    make("first", 1), make("second", -1)
    opened, corner = RemoteImage(service.client, "first"), (slice(9), slice(9))
    np.testing.assert_array_equal(opened.region(*corner), pixels[corner])
    tile = (
        "/runs/first/pyramid/0/0/0?digest="
        + service.http.get("/runs/first/pyramid").json()["digest"]
    )
    assert service.http.get(tile).status_code == 200
    service.catalog.commit({}, {"runs/first": service.catalog.get("runs/second").value})
    with pytest.raises(ConflictError, match="anew"):
        opened.region(*corner)
    assert service.http.get(tile).status_code == 409


def test_a_run_that_is_deleted_while_its_pyramid_is_made_leaves_nothing(service, monkeypatch):
    put = service.store.put

    def delete_then_put(key, *parts):
        service.client.delete_run("made")
        Deletion(service.catalog, service.store).empty(folder("made"))
        monkeypatch.undo()
        put(key, *parts)

    monkeypatch.setattr(service.store, "put", delete_then_put)
    service.http.get("/runs/made/pyramid/1/0/0")
    assert service.client.runs() == []
    assert list(service.store.keys(folder("made"))) == []


def test_an_image_that_was_stored_before_there_were_beams_can_be_viewed(service, monkeypatch):
    monkeypatch.setattr(images, "encode", lambda it: encode(it).replace(b',"beam":null', b""))
    image = store_image(service.store, "old", 300, 300, lambda y, x: PIXELS[y, x])
    name_as_result(Runs(service.catalog, service.store), "old", image)
    assert service.http.get("/runs/old/pyramid").json()["beam"] is None
