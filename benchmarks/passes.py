"""One pass, repeated under different conditions, and checked every time."""

import time
from collections.abc import Callable
from functools import partial

import numpy as np

from benchmarks.checks import PROMISED_ERROR, PredictCheck, SpotCheck, dense_model
from benchmarks.cycle import Cycle
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.client.models import Model, upload_model

KINDS = ("invert", "predict")
MISHAPS = (
    "facets_moved",
    "facets_restored",
    "facets_adopted",
    "units_adopted",
    "units_from_logs",
    "units_replayed",
    "units_speculated",
    "checkpoints",
)


class RepeatedPass:
    """Unless it is `stored`, its input is generated as it streams, so that it can be long without
    filling a disk."""

    def __init__(
        self,
        client: Client,
        recipe: SimulationRecipe,
        kind: str,
        against_first: bool = False,
        stored: bool = False,
    ) -> None:
        """With `against_first`, each image is compared with the first, which is far quicker."""
        self._client, self._kind = client, kind
        self._cycle = cycle = Cycle(client, recipe, RunOptions())
        client.simulate(
            recipe.preset, cycle.name, seed=recipe.seed, options=recipe.options, streamed=not stored
        )
        self.plan = cycle.plan()
        self._error: Callable[[RunStatus], float]
        self._first: np.ndarray | None = None
        if kind == "invert" and against_first:
            self._error = self._difference_from_first
        elif kind == "invert":
            spots = SpotCheck(recipe, int(self.plan["facet_pixels"]))
            self._error = lambda run: spots.error(cycle.image(run))
        else:
            pixels = dense_model(recipe)
            model = Model.from_array(pixels, cycle.simulation.image.pixel)
            self._model = upload_model(client, model, cycle.simulation.pointing, None)
            rows = PredictCheck(recipe, pixels, every_chunk=False)
            self._error = lambda run: rows.error(partial(cycle.predicted, run))

    def _difference_from_first(self, run: RunStatus) -> float:
        image = self._client.image(run.id)
        self._first = image if self._first is None else self._first
        return reference.error(image, self._first)

    def submit(self, checkpoint_seconds: float) -> str:
        cycle = self._cycle
        options = RunOptions(checkpoint_seconds=checkpoint_seconds)
        if self._kind == "invert":
            return self._client.invert(cycle.name, cycle.simulation.image, options).id
        return self._client.predict(cycle.name, self._model, options).id

    def timed(self, checkpoint_seconds: float) -> tuple[RunStatus, float]:
        """The complete run, and the seconds from sending it to hearing so."""
        began = time.monotonic()
        run = self._client.wait(self.submit(checkpoint_seconds))
        return run, time.monotonic() - began

    def verdict(self, run: RunStatus) -> str:
        """Its error and what befell it. Exits if the answer is wrong."""
        self._cycle.require_exact_counts(run, int(self.plan["facets"]))
        if not (error := self._error(run)) <= PROMISED_ERROR:
            raise SystemExit(f"WRONG: run {run.id} has an error of {error:.1e}.")
        found = run.statistics
        counts = [f"{found[name]:g} {name.replace('_', ' ')}" for name in MISHAPS if found[name]]
        return ", ".join([f"error {error:.0e}", f"finish {found['finish_seconds']:.1f} s", *counts])
