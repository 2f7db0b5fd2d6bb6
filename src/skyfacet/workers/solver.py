"""A facet that also holds a shard of the sums for gains, and solves its intervals where they lie.

One ledger covers the image and the sums, and one checkpoint holds both, so they never disagree.
"""

import math
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.science.calibration import Solving
from skyfacet.science.calibration.gain_sums import GainShard
from skyfacet.science.calibration.stefcal import Fit, solve
from skyfacet.state.gains import intervals_per_tile, write_gain_tile
from skyfacet.state.records import decode
from skyfacet.store import Ref, read
from skyfacet.transform import FacetAccumulator, Subgrid
from skyfacet.workers.resident import ResidentFacet

_ONE_SOLVE = threading.Lock()
"""The plan leaves a worker room for the scratch of one interval."""


class Solved(NamedTuple):
    image: Ref | None  # the facet's tile, if the step makes an image too
    gains: list[Ref]
    fit: Fit


class ResidentSolver(ResidentFacet):
    """A step that only solves never touches the image's memory."""

    @property
    def _imaging(self) -> bool:
        return self._job.kind == "image"

    def _new_accumulator(self, sums: NDArray[np.float64] | None) -> FacetAccumulator:
        layout, pixels = self._job.layout, None
        assert self._job.solve
        self._solving = solving = decode(Solving, read(self._store, self._job.solve))
        if sums is not None and self._imaging:
            shape = [each.stop - each.start for each in layout.facet_region(self._facet)]
            pixels, sums = np.split(sums.ravel(), [math.prod(shape)])
            pixels = pixels.reshape(shape)
        own = solving.intervals.dealt(layout.facet_count)[self._facet]
        self._shard = GainShard(solving, len(own), sums)
        return super()._new_accumulator(pixels)

    def _add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None:
        super()._add(subgrids, contributions[:-1])
        self._shard.add(contributions[-1])

    def _copy_sums(self) -> NDArray[np.float64]:
        pixels = [self._accumulator.fold().ravel()] if self._imaging else []
        return np.concatenate([*pixels, self._shard.fold()])[None]

    def finish(self) -> tuple[Solved, Tally]:
        image = super().finish()[0] if self._imaging else None
        with self._changing():
            shard = self._shard  # it has every unit, so it changes no more
        tiles, fits, step = [], [], intervals_per_tile(self._solving)
        calibration, reference = self._solving.calibration, self._solving.reference
        for first in range(0, shard.intervals, step):
            with _ONE_SOLVE:
                solved = [
                    solve(shard.interval(index), calibration, reference)
                    for index in range(shard.intervals)[first : first + step]
                ]
            tiles.append(write_gain_tile(self._store, self._job.run, (row for row, _ in solved)))
            fits += [fit for _, fit in solved]
        return Solved(image, tiles, Fit.total(fits)), self.ledger.tally
