"""Logs of processes that run for months, kept within bounds."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

LARGEST_LOG = 4 * 2**20
MAX_LOGS = 400


def trim_logs(logs: Iterable[Path], folder: Path | None = None) -> None:
    """Cut each large log to its last part, and delete all but the newest files of a folder.

    Writers append to files that they keep open, so a file is cut in place. Nothing else is
    touched, since a user's own files may lie beside the logs.

    Args:
        logs: Those of the managed processes, which are few, and stay open however quiet.
        folder: One that holds only Ray's logs, of which each worker leaves some.
    """
    with suppress(OSError):  # whatever went wrong with a log, the node must carry on
        found = [path for path in folder.rglob("*") if path.is_file()] if folder else []
        found.sort(key=lambda path: -path.stat().st_mtime)
        for path in found[MAX_LOGS:]:
            path.unlink()
        for path in (*logs, *found[:MAX_LOGS]):
            if path.is_file() and path.stat().st_size > LARGEST_LOG:
                _keep_tail(path, LARGEST_LOG // 2)


def _keep_tail(path: Path, size: int) -> None:
    with path.open("r+b") as file:
        file.seek(-size, os.SEEK_END)
        tail = file.read(size)
        file.seek(0)
        file.write(tail[tail.find(b"\n") + 1 :])  # whole lines
        file.truncate()
