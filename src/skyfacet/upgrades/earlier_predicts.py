"""Checking a predict that an earlier version began, whose receipts do not measure its chunks."""

from typing import NoReturn

import numpy as np

from skyfacet.admission.cancelling import kernel_for
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs import ImageData
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.predict import data_and_model
from skyfacet.api.schemas import NewPredict
from skyfacet.data.amplitudes import PredictedSums
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    SuspectObjectError,
)
from skyfacet.science.amplitudes import sums_of_prediction
from skyfacet.state.artifacts import Manifest
from skyfacet.state.chunks.views import open_source
from skyfacet.state.records import Run, decode
from skyfacet.state.runs import Runs
from skyfacet.store import read
from skyfacet.workflows import Prediction, workflow_of

_MEASURED_CHUNKS = 256
_FINE_ACCURACIES = {2.5: 1e-8, 3.0: 2.5e-9, 4.0: 1e-9}
"""What the fine kernels of format 4 really reach, by their oversampling."""


def is_sound(context: AdmissionContext, run: Run, new: NewPredict) -> bool:
    """Tell whether a predict that has written all its chunks had the right model and kernel."""
    workflow = workflow_of(context.store, run)
    assert isinstance(workflow, Prediction)
    try:
        _, model = data_and_model(WorkflowBuilder(context, run.id, _no_planner), new)
    except (BadInputError, ConflictError, DamagedError, NotFoundError):
        return False  # planning it again will say why
    used = workflow.model.image(context.store)
    is_same = (used.tiles, used.terms) == (model.tiles, model.terms)
    return is_same and _has_met_its_accuracy(context.runs, run, workflow)


def _no_planner(*_: object) -> NoReturn:
    raise AssertionError("Finding a model needs no plan.")


def _has_met_its_accuracy(runs: Runs, run: Run, workflow: Prediction) -> bool:
    """As for any predict, hold its estimated error in Jy against the size of its visibilities."""
    assert run.held
    store, observation, layout = runs.store, run.step.observation, runs.plan_header(run).layout
    data = ImageData(observation, open_source(store, observation))
    choice = kernel_for(store, workflow.model.image(store), data, workflow.accuracy)
    if not choice.error:
        return False
    try:
        sums = _sums_of_sample(runs, run, choice.brightest_chunk)
    except (DamagedError, SuspectObjectError):
        return False
    kernel = _FINE_ACCURACIES.get(layout.w_oversampling, 1e-8) if layout.fine else workflow.accuracy
    counted = decode(Manifest, read(store, run.held.manifest)).counted[0]
    error = choice.error.times(kernel).relative_to(sums, counted.visibilities - counted.off_grid)
    return error <= workflow.accuracy


def _sums_of_sample(runs: Runs, run: Run, brightest: int | None) -> PredictedSums:
    """Estimate the sums of all the chunks from some of them. The peak is one that was found."""

    def values_of(index: int) -> np.ndarray:
        return np.frombuffer(runs.predicted_chunk(run, index) or bytes(8), "<c8")

    accepted, sums, count = run.step.observation.accepted, PredictedSums(), 0
    size = min(accepted.chunks, _MEASURED_CHUNKS)
    for index in np.random.default_rng(0).choice(accepted.chunks, size, replace=False).tolist():
        sums, count = sums + sums_of_prediction(own := values_of(index)), count + own.size
    peak = 0.0 if brightest is None else sums_of_prediction(values_of(brightest)).peak
    return PredictedSums(max(sums.peak, peak), sums.power * accepted.visibilities / count)
