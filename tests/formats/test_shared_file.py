"""A writer owns its open file, and publishes nothing but what it wrote itself."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats.output import atomic_file, atomic_output
from skyfacet.formats.pixel_file import PixelLayout, writing_pixels
from skyfacet.formats.shared_file import SharedFile
from skyfacet.network.certificates import write_private


def test_a_thread_that_outlives_its_export_writes_to_no_other_file(tmp_path):
    layout = PixelLayout(b"head", ImageGeometry(32, 1e-5), "float32")
    with (
        pytest.raises(KeyboardInterrupt),
        writing_pixels(tmp_path / "a.fits", layout, True) as file,
    ):
        raise KeyboardInterrupt
    mine = [(tmp_path / f"mine{number}").open("w+b") for number in range(40)]
    with pytest.raises(OSError, match="closed"):
        file.fill(0, [(0, 0, np.ones((32, 32), np.float32))])
    for each in mine:
        with each:
            assert each.read() == b""


def test_a_descriptor_stays_the_files_until_its_last_user_is_done(tmp_path):
    file = SharedFile(opened := (tmp_path / "a").open("w+b", buffering=0))
    with file.descriptor() as lent:
        file.close()
        os.pwrite(lent, b"late", 0)
    assert opened.closed and (tmp_path / "a").read_bytes() == b"late"


@pytest.mark.parametrize("deleted", ["", ".a.fits.partial", ".a.fits.partial/draft"])
@pytest.mark.parametrize("error", [None, OSError(28, "No space left on device")])
def test_an_export_whose_draft_was_deleted_leaves_the_next_ones_alone(tmp_path, deleted, error):
    (folder := tmp_path / "out").mkdir()
    path, second = folder / "a.fits", atomic_file(folder / "a.fits", resumable=True)
    with pytest.raises(BadInputError), atomic_file(path, resumable=True) as first:
        first.write(memoryview(b"first"), 0)
        (os.unlink if deleted.endswith("draft") else shutil.rmtree)(folder / deleted)
        folder.mkdir(exist_ok=True)
        (file := second.__enter__()).write(memoryview(b"sec"), 0)
        if error:
            raise error
    assert not path.exists()
    file.write(memoryview(b"ond"), 3)
    second.__exit__(None, None, None)
    assert path.read_bytes() == b"second" and list(folder.iterdir()) == [path]


def test_a_folder_that_was_deleted_and_half_made_again_is_not_published(tmp_path):
    with (
        pytest.raises(BadInputError, match="deleted"),
        atomic_output(tmp_path / "a", False) as draft,
    ):
        shutil.rmtree(draft.parent)
        (draft / "last-chunk").mkdir(parents=True)
    assert not (tmp_path / "a").exists()


def test_a_secret_that_is_written_twice_at_once_is_one_of_the_two(tmp_path, monkeypatch):
    sync, path = os.fsync, tmp_path / "token"

    def write_another_meanwhile(descriptor: int) -> None:
        monkeypatch.setattr(os, "fsync", sync)
        with ThreadPoolExecutor(1) as thread:
            thread.submit(write_private, path, b"second").result()

    monkeypatch.setattr(os, "fsync", write_another_meanwhile)
    write_private(path, b"first")
    assert path.read_bytes() == b"first" and list(tmp_path.iterdir()) == [path]
    assert path.stat().st_mode & 0o777 == 0o600
