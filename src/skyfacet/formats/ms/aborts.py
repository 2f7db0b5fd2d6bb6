"""Ending with a sentence where casacore would abort.

Casacore writes its headers in destructors. If one cannot, C++ calls its handler for termination,
which may not return. So no exception can be raised, but that handler can say what happened.
"""

import ctypes
import os
import shutil
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_set_terminate = ctypes.CDLL("libstdc++.so.6")["_ZSt13set_terminatePFvvE"]
_set_terminate.argtypes, _set_terminate.restype = [ctypes.c_void_p], ctypes.c_void_p

_SCRATCH: list[tuple[int, Path]] = []  # each with the thread that is writing there
_REPLACED: list[int] = []  # the usual handler, while there is any
_CHANGING = threading.Lock()


@contextmanager
def explaining_aborts(scratch: Path) -> Iterator[None]:
    """If casacore gives up in this block, delete `scratch`, say so, and exit with status 1."""
    with _CHANGING:
        if not _SCRATCH:
            _REPLACED.append(_set_terminate(_terminate))
        _SCRATCH.append(own := (threading.get_ident(), scratch))
    try:
        yield
    finally:
        with _CHANGING:
            _SCRATCH.remove(own)
            if not _SCRATCH:
                _set_terminate(_REPLACED.pop())


@ctypes.CFUNCTYPE(None)
def _terminate() -> None:
    if not (own := [folder for thread, folder in _SCRATCH if thread == threading.get_ident()]):
        return ctypes.CFUNCTYPE(None)(_REPLACED[0])()
    try:
        for scratch in own:
            shutil.rmtree(scratch, ignore_errors=True)
        sentence = f"Cannot write in {own[-1].parent}, and nothing there is harmed"
        print(f"{sentence}: check the disk's free space.", file=sys.stderr, flush=True)
    finally:
        os._exit(1)
