"""Simulated users who ask for cleaned cubes in the LSRK frame, whose planes are made as if vast.

    python -m tests.simulation.long_planes --seed 1 --faults 200

Each step of a plane takes a second, so faults land inside planes, and the store loses some of their
saved objects. The second dump is shifted by a third of a channel, so planes share samples.
"""

import runpy
import time
from collections import Counter
from dataclasses import replace

import numpy as np

from skyfacet import reference
from skyfacet.api.schemas import NewRun, RunStatus
from skyfacet.data import doppler
from skyfacet.science.weighting import Weighting
from skyfacet.workflows.cube.memory import Strips
from skyfacet.workflows.cube.plane import _PlaneSteps
from skyfacet.workflows.cube.work import PlaneWork
from tests.faults.data import FREQUENCIES
from tests.faults.inside.hooks import make_planes_as_if_vast
from tests.simulation import users
from tests.simulation.data import DUMPS
from tests.simulation.judge import require

PLANES, LOSE_ONE_IN = 2, 60
CLEANING = replace(users.CLEANING, nmiter=5, mgain=0.1)
SPACING = FREQUENCIES[1] - FREQUENCIES[0]
SEEN = Counter[str]()


def factors(times):
    return 1 + (times - DUMPS[0]) / np.ptp(DUMPS) * SPACING / FREQUENCIES[0] / 3


class LineUser(users.User):
    def _request(self, kind: str) -> NewRun:
        extras = {"channels_out": PLANES, "spectral_frame": "lsrk", "cleaning": CLEANING}
        return (
            super()
            ._request("invert")
            .model_copy(update=extras | {"weighting": Weighting("briggs")})
        )

    def _check_image(self, run: RunStatus, kind: str) -> None:
        size, pixel = self._data.image.size, self._data.image.pixel
        for prefix in (f"{each:04}-" for each in range(PLANES)):
            blocks = list(reference.weighted(self._blocks(run.id, prefix), size, pixel, "briggs"))
            dirty, model, residual = (
                self._read_image(run.id, prefix + each) for each in ("dirty", "model", "residual")
            )
            right = reference.invert_blocks(blocks, size, pixel)
            left = reference.invert_blocks(reference.minus_model(blocks, model, pixel), size, pixel)
            scale = max(left, right - left, key=np.linalg.norm)
            error = max(
                reference.error(dirty, right), reference.error(scale + (residual - left), scale)
            )
            require(error <= users.TOLERANCE, 1, f"{prefix} of {run.id} is wrong by {error:.1e}.")
            require(model.any(), 1, f"{prefix} of {run.id} was not cleaned.")
            SEEN["planes checked"] += 1
        SEEN["planes resumed"] += int(sum(e.statistics.get("resumed_planes", 0) for e in run.steps))
        self._counts.update(SEEN)
        SEEN.clear()

    def _blocks(self, run: str, prefix: str) -> list[reference.Block]:
        band, blocks = self._stored(run, f"{prefix}dirty").pointing, []
        for chunk in self._chunks:
            below, within = (
                np.clip(
                    edge / factors(chunk.sampling.times)[:, None] - FREQUENCIES,
                    -SPACING / 2,
                    SPACING / 2,
                )
                for edge in band.frequency + np.array([-0.5, 0.5]) * band.bandwidth
            )
            weights = chunk.weights * (within - below) / SPACING
            blocks.append((chunk.sampling.uvw, FREQUENCIES, chunk.visibilities, weights))
        return blocks


def slow_down_and_lose_work() -> None:
    carry_out, write, give_up, over = (
        _PlaneSteps._carry_out,
        PlaneWork._write,
        PlaneWork.give_up,
        Strips.over,
    )
    written = Counter[str]()

    def carry_out_slowly(*arguments):
        time.sleep(1)
        return carry_out(*arguments)

    def write_and_lose(work, key, *parts):
        ref, written["objects"] = write(work, key, *parts), written["objects"] + 1
        if written["objects"] % LOSE_ONE_IN == 0 and not written[work._folder]:
            written[work._folder] += 1
            work._below.delete(key)
        return ref

    def note_loss(*arguments):
        SEEN["losses noticed"] += 1
        give_up(*arguments)

    def note_strips(strips, chunks):
        for layout, inside in over(strips, chunks):
            SEEN["strips"] += layout.low != strips.whole.low
            yield layout, inside

    _PlaneSteps._carry_out, Strips.over = carry_out_slowly, note_strips
    PlaneWork._write, PlaneWork.give_up = write_and_lose, note_loss


if __name__ == "__main__":
    users.KINDS, users.User = {"line-cube": 1}, LineUser
    users.POINTING = replace(users.POINTING, spectral_frame="GEOCENTR")
    doppler.factors = lambda track, frame, direction, times: factors(times)
    make_planes_as_if_vast()
    slow_down_and_lose_work()
    runpy.run_module("tests.simulation", run_name="__main__")
