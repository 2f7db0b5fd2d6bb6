"""A predict that is too large for the disks: gridders drop its chunks instead of storing them.

Start each node with this folder on its PYTHONPATH, and with SKYFACET_DROPPED naming a folder. Every
chunk is still made and checksummed, and every unit's index and receipt are still stored. One random
sample of each chunk is noted in the folder, for `benchmarks.at_scale dropped` to check.

Such a node's predicts are reported as complete, and cannot be read. Never use it for real work.
"""

import os
import random
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

NOTE = np.dtype([("uvw", "<f8", 3), ("frequency", "<f8"), ("value", "<c8")])


def install(folder: Path) -> None:
    from skyfacet.data.chunks import Sampling
    from skyfacet.store import Bytes, Ref, checksum
    from skyfacet.transform import Layout, Unit
    from skyfacet.workers import gridder, write_behind

    class NotingUnit(Unit):
        def __init__(self, layout: Layout, samplings: Iterable[Sampling], *rest: Any) -> None:
            self._chosen: deque[tuple[int, int, np.ndarray, float]] = deque()
            super().__init__(layout, map(self._choose, samplings), *rest)

        def _choose(self, sampling: Sampling) -> Sampling:
            row, channel = map(random.randrange, sampling.shape)
            where = sampling.uvw[row].copy(), sampling.frequencies[channel]
            self._chosen.append((row, channel, *where))
            return sampling

        def predict(self, *arguments: Any) -> Iterator[np.ndarray]:
            with (folder / str(os.getpid())).open("ab", buffering=0) as notes:
                for values in super().predict(*arguments):
                    row, channel, *where = self._chosen.popleft()
                    notes.write(np.array((*where, values[row, channel]), NOTE).tobytes())
                    yield values

    def drop(_: object, key: str, data: Bytes) -> Ref:
        return Ref(key, len(data), checksum(data))

    folder.mkdir(parents=True, exist_ok=True)
    gridder.Unit, write_behind.write = NotingUnit, drop
