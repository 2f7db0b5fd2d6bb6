"""Simulated users who ask only for cubes, and check every plane.

    python -m tests.simulation.cubes --seed 1 --faults 300

The store also loses the first two scratch objects of each run that does not clean.
"""

import runpy
from collections import Counter

import numpy as np

from skyfacet import reference
from skyfacet.api.schemas import NewRun, RunStatus
from skyfacet.science.weighting import Weighting
from skyfacet.state.cubes.pieces import PieceWriter
from skyfacet.state.cubes.scratch import ScratchObject
from skyfacet.workflows.cube import TRIES
from tests.faults.data import FREQUENCIES
from tests.simulation import users
from tests.simulation.judge import require

KINDS = {"cube": 3, "residual-cube": 2, "cleaned-cube": 1}
SUB_BANDS = {"cube": 8, "residual-cube": 8, "cleaned-cube": 2}


class CubeUser(users.User):
    def _request(self, kind: str) -> NewRun:
        extras = {
            "cube": {"weighting": Weighting("briggs"), "psf": True},
            "residual-cube": {"subtract": self._model},
            "cleaned-cube": {"cleaning": users.CLEANING},
        }
        request = super()._request("invert")
        return request.model_copy(update={"channels_out": SUB_BANDS[kind], **extras[kind]})

    def _check_image(self, run: RunStatus, kind: str) -> None:
        require(run.planes is not None, 0, f"Run {run.id} was not made as a cube.")
        size, pixel = self._data.image.size, self._data.image.pixel
        for number, band in enumerate(np.split(FREQUENCIES, SUB_BANDS[kind])):
            blocks = [
                (
                    c.sampling.uvw,
                    c.sampling.frequencies,
                    c.visibilities,
                    c.weights * np.isin(c.sampling.frequencies, band),
                )
                for c in self._chunks
            ]
            blocks = list(
                reference.weighted(blocks, size, pixel, "briggs" if kind == "cube" else "natural")
            )
            right = scale = reference.invert_blocks(blocks, size, pixel)
            product, model = f"{number:04}-image", self._data.model if "residual" in kind else None
            if kind == "cleaned-cube":
                product, model = (
                    f"{number:04}-residual",
                    self._read_image(run.id, f"{number:04}-model"),
                )
                users.require_cleaned(run.id, self._read_image(run.id, product), right)
            if model is not None:
                right = reference.invert_blocks(
                    reference.minus_model(blocks, model, pixel), size, pixel
                )
                scale = max(right, scale - right, key=np.linalg.norm)
            error = reference.error(scale + (self._read_image(run.id, product) - right), scale)
            require(
                error <= users.TOLERANCE, 1, f"{product} of run {run.id} is wrong by {error:.1e}."
            )
            self._counts["planes checked"] += 1
        self._counts["cubes scattered again"] += any(step.name == "pieces-2" for step in run.steps)


def lose_some_scratch() -> None:
    finish, robbed = PieceWriter.finish, Counter[str]()

    def finish_and_lose(writer: PieceWriter):
        scratch, folder = finish(writer), writer._folder
        if scratch.objects and robbed[folder] < TRIES - 1 and "cleaned" not in folder:
            robbed[folder] += 1
            first = scratch.as_array()[len(scratch.sums)].astype(int).tolist()
            writer._store.delete(folder + ScratchObject(*first).name)
        return scratch

    PieceWriter.finish = finish_and_lose


if __name__ == "__main__":
    users.KINDS, users.User = KINDS, CubeUser
    lose_some_scratch()
    runpy.run_module("tests.simulation", run_name="__main__")
