"""Estimating a cube's time, for `plan`, for progress, and to choose how its planes are made.

The seconds are those of one core of a Xeon. journal/cubes.md says how they were fitted.
"""

import math
from contextlib import suppress
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.inputs import InvertInputs
from skyfacet.api.schemas import NewInvert
from skyfacet.data.ordering import MAX_CHUNK_ROWS
from skyfacet.errors import BadInputError
from skyfacet.operations import ScatterPlanes
from skyfacet.planning import WorkerResources
from skyfacet.workflows.base import RunDocuments, Workflow
from skyfacet.workflows.cube.plane import PlaneRecipe

STEP_SECONDS = 0.5  # that a step takes however little it does
TASK_SECONDS, PIXEL_SECONDS = 0.05, 5e-9  # for any plane, and to read or write a pixel of it

FETCH_SECONDS, WRITE_SECONDS = 7.6e-9, 17.4e-9
"""What a byte from or to Ceph costs the cores of a worker and of the store together."""

_DISK_SECONDS, _DISK_USES = 1e-9, 4  # of a node for a byte; and three copies, of which one is read
_TRIAL_CHUNKS, _AMPLE_BYTES = 512, 2**40  # of a plane, from which its transform is estimated
_ROW_SECONDS, _SAMPLE_SECONDS = 4e-7, 1e-7  # of a transform over more than those
_SORTING_SECONDS = 1.7e-8  # for a byte, each time that it is read
_ROUND_SECONDS = 1e-6  # for a pixel, in each round of minor cycles
_USUAL_CYCLES = 6
_SPREAD = 0.2  # of the logarithms of units' times. A step waits for its slowest.


def plane_seconds(
    recipe: PlaneRecipe, new: NewInvert, inputs: InvertInputs, channels: float, is_remote: bool
) -> float:
    """Estimate the time of a plane of so many channels, from its grid and its samples."""
    source = inputs.data_for_stokes(inputs.stokes[0], inputs.selection).source
    pages, samples = [], 0.0
    for page in (each[reach_grid(each, new.image.pixel)] for each in source.footprint_pages()):
        samples += source.stands_for * (page["rows"] @ page["channels"].astype(float))
        pages.append(_some_of(page))
    if not len(some := _some_of(np.concatenate(pages))):
        return TASK_SECONDS
    channels = min(channels, float(some["channels"].mean()))
    rows, pixels = samples / new.plane_count / channels, recipe.image.size**2
    cycles = min(recipe.cleaning.nmiter, _USUAL_CYCLES) * recipe.cleans if recipe.cleaning else 0
    inverts = len(recipe.images) + (recipe.cleans or recipe.psf)
    size, reads = rows * (24 + 12 * channels), len(recipe.images)
    if size > recipe.load_bytes:
        reads += recipe.weighting.needs_density + inverts + cycles
    return (
        TASK_SECONDS
        + reads * size * (_SORTING_SECONDS + is_remote * FETCH_SECONDS)
        + (inverts + 2 * cycles) * _transform_seconds(recipe, some, rows, channels)
        + pixels * (cycles * _ROUND_SECONDS + len(recipe.products) * PIXEL_SECONDS)
    )


def cube_figures(
    workflow: Workflow, documents: RunDocuments, cluster: WorkerResources, is_remote: bool
) -> dict[str, float]:
    """Estimate the size and the time of a run of many planes."""
    steps, scratch = workflow.replay(()).forecast, getattr(workflow, "scratch_bytes", 0)
    scatters = [each for each in steps if isinstance(each.operation, ScatterPlanes)]
    core_seconds = seconds = 0.0
    for step in steps:
        effort, disks, units = step.effort, 0.0, documents.unit_counts[step.data.plan]
        if step in scatters:
            read, written = (
                12 * step.data.observation.accepted.visibilities,
                scratch / len(scatters),
            )
            effort += is_remote * (read * FETCH_SECONDS + written * WRITE_SECONDS)
            disks = is_remote * _DISK_SECONDS * (read + _DISK_USES * written)
        slowest = math.exp(_SPREAD * math.sqrt(2 * math.log(min(units, cluster.gridders))))
        cores = effort / units * (math.ceil(units / cluster.gridders) - 1 + slowest)
        core_seconds += effort
        seconds += STEP_SECONDS + max(cores, disks / cluster.facet_workers)
    return {
        "steps": len(steps),
        "result_bytes": sum(each.stored_bytes for each in steps),
        "scratch_bytes": scratch,
        "core_seconds": core_seconds,
        "seconds": seconds,
    }


def reach_grid(footprints: NDArray[np.void], pixel: float) -> NDArray[np.bool_]:
    """Return which chunks may have samples on the grid of an image with this pixel."""
    nearest = np.maximum(footprints["low"], -footprints["high"])
    return np.less(np.maximum(nearest[:, 0], nearest[:, 1]) * pixel, 0.5)


def _transform_seconds(
    recipe: PlaneRecipe, some: NDArray[np.void], rows: float, channels: float
) -> float:
    """Estimate one invert or predict of so many rows, which lie where `some` chunks do."""
    some["rows"] = np.clip(rows / len(some), 1, MAX_CHUNK_ROWS)
    some["channels"], some["track"] = 1, 0
    seconds = rows * (_ROW_SECONDS + _SAMPLE_SECONDS * math.sqrt(channels * min(channels, 16)))
    # Stored chunks may be broader than a plane's, which are cut to fit.
    roomy = replace(recipe, gridder_bytes=_AMPLE_BYTES)
    with suppress(BadInputError):  # a flagged row may have a wild w, which no plane will see
        plan = roomy.plan(some, recipe.precision.kernel)
        seconds += float(plan.costs.sum()) + plan.fold_seconds
    return seconds


def _some_of(footprints: NDArray[np.void]) -> NDArray[np.void]:
    count = len(footprints)
    return footprints[np.random.default_rng(0).choice(count, min(count, _TRIAL_CHUNKS), False)]
