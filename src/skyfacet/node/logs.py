"""Logs of processes that run for months, kept within bounds."""

import os
from contextlib import suppress
from pathlib import Path

LARGEST_LOG = 4 * 2**20
MAX_LOGS = 400


def trim_logs(folder: Path) -> None:
    """Delete all but the newest files, and cut each large one to its last part.

    Writers append to files that they keep open, so a file is cut in place.
    """
    with suppress(OSError):  # whatever went wrong with a log, the node must carry on
        files = {path: path.stat() for path in folder.rglob("*") if path.is_file()}
        newest_first = sorted(files, key=lambda path: -files[path].st_mtime)
        for path in newest_first[MAX_LOGS:]:
            if path.parent != folder:  # those at the top are few, and stay open however quiet
                path.unlink()
        for path in newest_first[:MAX_LOGS]:
            if files[path].st_size > LARGEST_LOG:
                _keep_tail(path, LARGEST_LOG // 2)


def _keep_tail(path: Path, size: int) -> None:
    with path.open("r+b") as file:
        file.seek(-size, os.SEEK_END)
        tail = file.read(size)
        file.seek(0)
        file.write(tail[tail.find(b"\n") + 1 :])  # whole lines
        file.truncate()
