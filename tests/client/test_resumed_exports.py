"""A large export goes on after a cut, and trusts nothing in its draft that it has not checked."""

import fcntl
import signal
import subprocess
import sys
from dataclasses import replace

import numpy as np
import psutil
import pytest
from astropy.io import fits

from skyfacet.client import Client, tile_writers
from skyfacet.client.results import RemoteImage
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, DamagedError, UnavailableError
from skyfacet.formats import pixel_file
from skyfacet.formats.fits_cube import FitsCube
from skyfacet.formats.output import MODEL
from skyfacet.state.runs import Runs
from tests.support.clusters import await_end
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


@pytest.fixture
def in_processes(monkeypatch):
    """Have two other processes write any export. They fetch past `Cut`, which so sees the rest."""
    monkeypatch.setattr(tile_writers.TileWriters, "count_for", lambda *_: 2)


def writers_of(parent: int | None = None) -> list[psutil.Process]:
    children = psutil.Process(parent).children()
    living = (each for each in children if each.status() != psutil.STATUS_ZOMBIE)
    return [each for each in living if tile_writers.__name__ in each.cmdline()]


@pytest.mark.parametrize("run", ["made", "oblong"])
def test_other_processes_write_the_same_file_and_end_with_it(client, path, run, request):
    client.attempt(run, alone := path.with_name("alone.fits"))
    request.getfixturevalue("in_processes")
    assert not client.attempt(run, path) and not writers_of()
    assert path.read_bytes() == alone.read_bytes()


def test_the_caller_writes_what_killed_processes_have_left(client, path, in_processes):
    def kill_all(done: int, total: int) -> None:
        for each in writers_of():
            each.kill()

    client.fetched, client.cut = set(), TILES
    client.export_image("made", path, kill_all)
    assert client.fetched and len(client.fetched) < TILES
    np.testing.assert_array_equal(fits.getdata(path)[0, 0], PIXELS)


def test_an_interrupted_export_stops_its_processes_and_goes_on(client, path, in_processes):
    def interrupt(done: int, total: int) -> None:
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        client.export_image("made", path, interrupt)
    assert not writers_of() and not path.exists()
    totals = set()
    client.export_image("made", path, lambda _, total: totals.add(total))
    assert all(total < TILES for total in totals)
    np.testing.assert_array_equal(fits.getdata(path)[0, 0], PIXELS)


def test_a_tile_that_another_process_finds_wrong_fails_the_export(client, path, in_processes):
    image = RemoteImage(client, "made")
    image.info.tiles[5] = image.info.tiles[4]
    with tile_writers.TileWriters(client) as writers, pytest.raises(DamagedError, match="Tile 5"):
        image.write(path, image.tiles(writers=writers), image.label())
    assert not path.exists()


def test_a_disk_that_refuses_another_process_fails_the_export(client, path, in_processes):
    def limit_files(done: int, total: int) -> None:
        for each in writers_of():
            each.rlimit(psutil.RLIMIT_FSIZE, (1, 1))

    with pytest.raises(BadInputError, match="free space"):
        client.export_image("made", path, limit_files)
    assert not list(path.parent.iterdir()) and not writers_of()


def test_the_processes_of_a_killed_export_die_even_if_they_are_paused(client, path):
    script = f"""
import time
from skyfacet.client import Client, tile_writers
tile_writers.TileWriters.count_for = lambda *_: 2
wait = lambda *_: print(flush=True) or time.sleep(600)
Client({client.connection.locate().urls[0]!r}, {TOKEN!r}).export_image("made", {str(path)!r}, wait)
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as export:
        export.stdout.readline()
        writers = writers_of(export.pid)
        for each in writers:
            each.send_signal(signal.SIGSTOP)
        export.kill()
    assert writers and not path.exists()
    await_end(writers)
