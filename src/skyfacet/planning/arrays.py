"""Reading NumPy's files from any thread.

NumPy parses an array's header with `ast`. In Python 3.11.7, that raises `SystemError` if
another thread parses anything meanwhile: see journal/bugs/decoding-a-plan-can-fail.md.
"""

import io
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

T = TypeVar("T")

_RETRIES = 20


def load_arrays(data: bytes | bytearray | memoryview) -> dict[str, Any]:
    """Return the arrays of an .npz file, by name."""
    return _until_parsed(lambda: dict(np.load(io.BytesIO(data), allow_pickle=False)))


def load_array(data: bytes) -> tuple[NDArray[Any], int]:
    """Return the array of the .npy file with which `data` begin, and that file's length."""

    def load() -> tuple[NDArray[Any], int]:
        file = io.BytesIO(data)
        return np.lib.format.read_array(file, allow_pickle=False), file.tell()

    return _until_parsed(load)


def _until_parsed(load: Callable[[], T]) -> T:
    for _ in range(_RETRIES):
        try:
            return load()
        except SystemError as error:
            if "recursion depth mismatch" not in str(error):
                raise
    return load()
