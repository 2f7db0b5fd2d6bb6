"""A supervisor proves that its processes can be started and called."""

import errno
import socket
from collections.abc import Iterator
from contextlib import chdir
from pathlib import Path

import pytest

from skyfacet.node.engine import RAYLET_SOCKETS, RayFolders
from skyfacet.node.scratch import ScratchWatch, locked_scratch_folders
from skyfacet.node.settings import API_TOKEN, ray_auth_token
from skyfacet.runtime.streams.addresses import WorkerDirectory


@pytest.fixture
def folders(tmp_path, monkeypatch) -> Iterator[RayFolders]:
    monkeypatch.setenv(API_TOKEN, "a secret that is long enough")
    with locked_scratch_folders(tmp_path / "scratch") as made:
        yield made


@pytest.mark.parametrize("harm", [Path.unlink, lambda path: path.write_text("old")])
def test_a_lost_or_damaged_key_is_written_again_for_its_owner_alone(folders, harm):
    (key := folders.run / "key").write_text("right")
    watch = ScratchWatch(folders)
    harm(key)
    assert watch.mend() == ""
    assert (key.read_text(), key.stat().st_mode & 0o777) == ("right", 0o600)


def test_a_full_disk_is_reported_for_as_long_as_it_is_full(folders, monkeypatch):
    def refuse(*_: object) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    watch = ScratchWatch(folders)
    with monkeypatch.context() as full:
        full.setattr(Path, "write_bytes", refuse)
        assert "No space left" in watch.mend()
    assert watch.mend() == ""


def test_only_a_worker_that_has_lost_its_socket_is_unreachable(folders):
    watch, names = ScratchWatch(folders), {1: "a/Gridder/1", 2: "a/Gridder/2"}
    directory = WorkerDirectory(ray_auth_token().encode(), str(folders.run))
    with directory.listen(names[1]), directory.listen(names[2]):
        assert watch.unreachable(names) == []
        (folders.run / directory.tokens(names[2]).route.hex()).unlink()
        assert watch.unreachable(names) == [2]


def test_a_raylet_has_lost_its_sockets_only_if_it_has_had_them(folders):
    watch = ScratchWatch(folders)
    for name in RAYLET_SOCKETS.values():
        assert not watch.has_lost_sockets(7)
        with socket.socket(socket.AF_UNIX) as listener, chdir(folders.run):
            listener.bind(name)
    assert not watch.has_lost_sockets(7)
    (folders.run / name).unlink()
    assert watch.has_lost_sockets(7) and not watch.has_lost_sockets(8)
