from pathlib import Path

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.errors import ConflictError, SuspectObjectError
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.images import read_region
from skyfacet.state.images.models import Models
from skyfacet.store import checksum

SIZE = 32
PIXELS = np.ones((SIZE, SIZE), "<f4")


class Upload:
    def __init__(self, catalog_url: str, folder: Path) -> None:
        self.catalog, self.store = open_catalog(catalog_url), open_store(str(folder / "store"))
        self.models = Models(self.catalog, self.store)

    def send(self, pixels: np.ndarray = PIXELS) -> None:
        self.models.accept("sky", SIZE, "float32", pixels.tobytes())

    def commit(self) -> None:
        geometry, pointing = ImageGeometry(SIZE, 1e-4), Pointing(1.0, -0.5, 1e9, 1e6)
        self.models.commit("sky", geometry, pointing, SIZE, "float32", [checksum(PIXELS.tobytes())])

    def collect(self) -> None:
        self.models.collect("sky", self.models.uploads()["sky"])

    def tiles(self) -> int:
        return len(list(self.store.keys("models/")))

    def assert_whole(self) -> None:
        model, whole = self.models.find("sky"), slice(0, SIZE)
        assert np.array_equal(read_region(self.store, model, whole, whole), PIXELS)


@pytest.fixture
def upload(catalog_url: str, tmp_path: Path) -> Upload:
    upload = Upload(catalog_url, tmp_path)
    upload.send()
    return upload


def test_an_interrupted_upload_is_collected_and_so_are_its_late_tiles(upload: Upload) -> None:
    for _ in range(2):
        upload.collect()
        assert (upload.tiles(), upload.models.uploads(), upload.models.find("sky")) == (0, {}, None)
        upload.send()
        with pytest.raises(ConflictError, match="new id"):
            upload.commit()


def test_a_model_keeps_the_tiles_that_it_names_and_no_others(upload: Upload) -> None:
    upload.send(2 * PIXELS)
    upload.commit()
    upload.collect()
    assert (upload.tiles(), upload.models.uploads()) == (1, {})
    upload.commit()
    upload.assert_whole()


def test_an_upload_that_has_gone_on_is_left_alone(upload: Upload) -> None:
    seen = upload.models.uploads()["sky"]
    upload.send(2 * PIXELS)
    upload.models.collect("sky", seen)
    assert upload.tiles() == 2
    upload.commit()
    upload.assert_whole()


def test_a_commit_that_saw_its_tiles_before_they_went_is_refused(upload, monkeypatch) -> None:
    def find_then_lose(*arguments) -> memoryview:
        monkeypatch.undo()
        data = upload.store.get(*arguments)
        upload.collect()
        return data

    monkeypatch.setattr(upload.store, "get", find_then_lose)
    with pytest.raises(ConflictError, match="new id"):
        upload.commit()
    assert upload.models.find("sky") is None


def test_a_tile_whose_servers_may_be_away_is_an_outage_and_no_bad_input(upload, monkeypatch):
    def fail(key: str, *_: object) -> None:
        raise SuspectObjectError(key)

    upload.send()
    with monkeypatch.context() as outage, pytest.raises(SuspectObjectError):
        outage.setattr(upload.store, "get", fail)
        upload.commit()
    upload.commit()
    upload.assert_whole()


def test_only_uploads_that_stay_idle_are_collected(upload: Upload) -> None:
    seen = upload.models.collect_idle({})
    upload.send(2 * PIXELS)
    seen = upload.models.collect_idle(seen)
    assert upload.tiles() == 2
    upload.models.collect_idle(seen)
    assert upload.tiles() == 0
