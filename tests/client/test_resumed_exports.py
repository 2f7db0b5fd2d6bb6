"""A large export goes on after a cut, and trusts nothing in its draft that it has not checked."""

import fcntl
from dataclasses import replace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.client import Client
from skyfacet.client.results import RemoteImage
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.formats import pixel_file
from skyfacet.formats.fits_cube import FitsCube
from skyfacet.formats.output import MODEL
from skyfacet.state.runs import Runs
from tests.support.images import name_as_result, store_image
from tests.support.service import TOKEN, running_service

SIZE, TILE, TILES, PIXEL = 250, 100, 9, 2e-5
PIXELS = np.random.default_rng(0).standard_normal((SIZE, SIZE), np.float32)
SQUARE, OBLONG = ImageGeometry(SIZE, PIXEL), ImageGeometry.rectangle(SIZE, 204, PIXEL)


class Cut(Client):
    """Notes which tiles are fetched, and fails at those from `cut` on."""

    def tile(self, run, index, product):
        if index >= self.cut:
            raise UnavailableError("The link is cut.")
        self.fetched.add(index)
        return super().tile(run, index, product)

    def attempt(self, run, path, cut=TILES) -> set[int]:
        self.fetched, self.cut = set(), cut
        if cut < TILES:
            with pytest.raises(UnavailableError):
                self.export_image(run, path)
        else:
            self.export_image(run, path)
        return self.fetched


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with running_service(tmp_path_factory.mktemp("resumed")) as service:
        runs = Runs(service.catalog, service.store)
        for run, sign, geometry in (
            ("made", 1, SQUARE),
            ("other", -1, SQUARE),
            ("oblong", 1, OBLONG),
        ):
            pixels = (sign * PIXELS).__getitem__
            made = store_image(service.store, run, SIZE, TILE, lambda *at, p=pixels: p(at), PIXEL)
            name_as_result(runs, run, replace(made, geometry=geometry))
        with Cut(service.url, TOKEN) as connected:
            yield connected


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(pixel_file, "RESUMABLE_BYTES", 1)
    monkeypatch.setattr(pixel_file, "_BLOCK_BYTES", 7 * 4 * TILE)
    return tmp_path / "image.fits"


def draft_of(path):
    return path.with_name(f".{path.name}.partial") / "draft"


def assert_whole(path, pixels=PIXELS):
    with fits.open(path) as file:
        file.verify("exception")
        np.testing.assert_array_equal(file[0].data[0, 0], pixels)
    assert list(path.parent.iterdir()) == [path] and path.stat().st_size % 2880 == 0


def test_only_the_missing_tiles_are_fetched_and_the_file_is_the_same(client, path, caplog):
    client.attempt("made", path, cut=5)
    assert not path.exists() and "again to go on" in caplog.text
    assert client.attempt("made", path) == {5, 6, 7, 8}
    assert_whole(path)
    client.attempt("made", fresh := path.with_name("fresh.fits"))
    assert path.read_bytes() == fresh.read_bytes()


def test_what_a_power_cut_has_spoilt_or_lost_is_fetched_again(client, path):
    client.attempt("made", path, cut=8)
    with draft_of(path).open("r+b") as draft:
        head = draft.seek(0, 2) - 4 * (SIZE * SIZE - 50)
        draft.seek(head + 4 * (SIZE * 99 + 199))  # the last pixel of tile 1
        draft.write(b"\1")
        draft.truncate(head + 4 * SIZE * 240)
    assert client.attempt("made", path) == {1, 6, 7, 8}
    assert_whole(path)


def test_an_image_that_is_not_square_is_resumed_too(client, path):
    client.attempt("oblong", path, cut=7)
    assert client.attempt("oblong", path) == {0, 1, 2, 6, 7, 8}  # those that the window cuts
    assert_whole(path, PIXELS[OBLONG.window])


def test_another_runs_draft_is_begun_afresh(client, path):
    client.attempt("made", path, cut=8)
    assert len(client.attempt("other", path)) == TILES
    assert_whole(path, -PIXELS)


def test_a_file_that_is_there_is_kept_only_if_every_byte_is_right(client, path):
    client.attempt("made", path)
    right = path.read_bytes()
    assert not client.attempt("made", path)
    for wrong in (right + b"\0", right[:-1] + b"\1", right[:-9000] + b"\1" + right[-8999:]):
        path.write_bytes(wrong)
        client.attempt("made", path)
        assert path.read_bytes() == right


@pytest.mark.parametrize("reason", ["in use", "open to others", "a link"])
def test_a_draft_that_is_not_ours_alone_is_left_as_it_is(client, path, reason):
    client.attempt("made", path, cut=5)
    draft, before = draft_of(path), draft_of(path).read_bytes()
    with draft.open("ab") as held:
        if reason == "in use":
            fcntl.flock(held, fcntl.LOCK_EX)
        elif reason == "a link":
            draft.parent.symlink_to(draft.parent.rename(path.with_name("elsewhere")))
        else:
            draft.parent.chmod(0o777)
        assert len(client.attempt("made", path)) == TILES
    assert draft.read_bytes() == before and (fits.getdata(path) == PIXELS).all()


def test_a_full_disk_keeps_no_draft_and_nor_does_a_small_file(client, path, monkeypatch):
    def fail(*_):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(BadInputError, match="No space"):
        patch.setattr(pixel_file.PixelFile, "end_with", fail)
        client.attempt("made", path)
    monkeypatch.undo()
    client.attempt("made", path, cut=5)
    assert not list(path.parent.iterdir())


def test_a_cube_goes_on_with_the_tiles_that_each_plane_lacks(client, path):
    images = [RemoteImage(client, run, "image") for run in ("made", "other")]
    axes = PlaneAxes(bands=tuple(AxisCell(f, f, 1e6) for f in (1e9, 1.001e9)))
    cube = FitsCube(SQUARE, images[0].info.pointing, axes, MODEL)
    with pytest.raises(UnavailableError), cube.writing(path) as write:
        client.fetched, client.cut = set(), TILES
        write(1, images[1].tiles(), None)
        client.cut = 4
        write(0, images[0].tiles(), None)
    client.fetched, client.cut = set(), TILES
    with cube.writing(path) as write:
        for plane, image in enumerate(images):
            write(plane, image.tiles(), None)
    assert client.fetched == {4, 5, 6, 7, 8}
    np.testing.assert_array_equal(fits.getdata(path)[0], [PIXELS, -PIXELS])
