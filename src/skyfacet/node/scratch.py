"""A node's scratch folder, which may be purged, damaged or filled at any time."""

import logging
import os
import shutil
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from skyfacet.network.certificates import write_private
from skyfacet.node.engine import RAYLET_SOCKETS, RayFolders
from skyfacet.node.processes import lock_folder
from skyfacet.node.settings import ray_auth_token
from skyfacet.runtime.streams.addresses import WorkerDirectory, connect_locally

log = logging.getLogger(__name__)

_PROBE_BYTES = 4096


@contextmanager
def locked_scratch_folders(scratch: Path) -> Iterator[RayFolders]:
    """Lock the node's scratch folder, and yield its subfolders.

    What an earlier node left is deleted, except for its logs.
    """
    scratch = scratch.absolute()
    with lock_folder(scratch, f"Another node is using {scratch}: give this one its own folder."):
        run = scratch / "skyfacet-run"  # a name that no folder of the user's has
        shutil.rmtree(run, ignore_errors=True)
        run.mkdir(mode=0o700)
        handle = os.open(run, os.O_DIRECTORY)
        try:
            # A Unix socket's path may have 107 bytes; this one is short wherever the folder is.
            sockets = Path(f"/proc/{os.getpid()}/fd/{handle}")
            folders = RayFolders(run, sockets, scratch / "logs")
            folders.prepare()
            yield folders
        finally:
            os.close(handle)


class ScratchWatch:
    """The proof that a node's processes can still be started and called.

    Make it before any of them starts. It keeps the files that the folder then has, such as keys.
    """

    def __init__(self, folders: RayFolders) -> None:
        self._folders, run = folders, folders.run
        self._files = {path: path.read_bytes() for path in run.rglob("*") if path.is_file()}
        self._directory = WorkerDirectory(ray_auth_token().encode(), str(run))
        self._listening: int | None = None  # the raylet that was last seen with its sockets

    def mend(self) -> str:
        """Put back what is lost or damaged, and try a write. Return what is wrong, if anything."""
        try:
            for path, data in self._files.items():
                if _contents(path) != data:
                    write_private(path, data)
                    log.warning("%s was lost or damaged, and has been written again", path)
            (probe := self._folders.run / "probe").write_bytes(bytes(_PROBE_BYTES))
            probe.unlink(missing_ok=True)
        except FileNotFoundError:  # it is being emptied
            pass
        except OSError as error:
            return f"It cannot write to its scratch folder ({error.strerror})."
        return ""

    def has_lost_sockets(self, raylet: int | None) -> bool:
        """Return whether this raylet has had its sockets, which new processes need, and has not."""
        with suppress(OSError):
            if not all((self._folders.run / name).is_socket() for name in RAYLET_SOCKETS.values()):
                return raylet is not None and raylet == self._listening
            self._listening = raylet
        return False

    def unreachable(self, workers: Mapping[int, str]) -> list[int]:
        """Return the process ids of those of the named workers that take no new connection."""
        found = []
        for pid, name in workers.items():
            with suppress(OSError):  # it has many waiting, or this process lacks files
                if call := connect_locally(self._folders.run, self._directory.tokens(name).route):
                    call.close()
                else:
                    found.append(pid)
        return found


def _contents(path: Path) -> bytes | None:
    with suppress(OSError):
        return path.read_bytes()
    return None
