"""Timing a step's real operation on whole units, stage by stage."""

import math
import multiprocessing
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
from numpy.typing import NDArray

from benchmarks import stages
from benchmarks.rehearsal.timing import job_of
from benchmarks.true_pass.steps import DrawnUnit
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.operations import residual
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import Gridding
from skyfacet.operations.shapes import Reduce
from skyfacet.operations.unit import Unit
from skyfacet.planning import Plan
from skyfacet.planning.shards import WHOLE_FACET
from skyfacet.science.calibration import _native as gain_loops
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.state.records import Step
from skyfacet.store import Store
from skyfacet.system import allocator
from skyfacet.transform import Layout, Subgrid, Workspace, join_contributions
from skyfacet.transform.sub_bands import SubBandUnit
from skyfacet.transform.towers import scratch_bytes
from skyfacet.workers.peers import MESSAGE_BYTES
from skyfacet.workers.reserve import HEAP_BYTES

STAGES = stages.STAGES | {
    "native sweep": [(gain_loops, "sweep")],
    "gains in NumPy": [(Subtraction, "residuals")],
    "noise": [(residual, "noise_sums")],
    "contributions": [(Gridding, "cut")],
}
REST = "the rest"
_NOISE_SAMPLES = 2**24  # which no cache of the processor holds
_UNTIMED = "making up data"


@dataclass(frozen=True)
class PassCost:
    """The nanoseconds that a pass takes for each of its visibilities, by stage."""

    spent: Counter[str]
    roofline: Counter[str]  # of the transform's stages alone


@cache
def _noise() -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
    """Return visibilities, and uneven weights of which a tenth are flagged."""
    random = np.random.default_rng(0)
    values = random.standard_normal(2 * _NOISE_SAMPLES, np.float32).view(np.complex64)
    weights = 0.75 + random.random(_NOISE_SAMPLES, np.float32) / 2
    return values, weights * (random.random(_NOISE_SAMPLES) > 0.1)


def _chunk(sampling: Sampling, place: int) -> Chunk:
    size = math.prod(sampling.shape)
    first = place % (_NOISE_SAMPLES // size) * size
    chunk = Chunk(sampling, *(e[first : first + size].reshape(sampling.shape) for e in _noise()))
    chunk.weight_sum  # noqa: B018 (a stored chunk comes with it)
    return chunk


def _model_images(layout: Layout, subgrids: list[Subgrid]) -> Iterator[NDArray[np.complex128]]:
    """Stand in for the facets with noise. A constant would give slow, denormal numbers."""
    join = stages.timed("contributions", join_contributions)
    for each in subgrids:
        bins = _noise()[0][: each.y.bins * each.x.bins].reshape(each.y.bins, -1).astype(complex)
        yield join(layout, each, [1e-9 * bins] * layout.facet_count)


class _Gridder:
    """Does units of one step as a gridder would, with no store to read and no facets to call."""

    def __init__(self, step: Step, plan: Plan, store: Store, units: list[DrawnUnit]) -> None:
        self._plan, self._store, self._units = plan, store, units
        self._job, self._solves = job_of(step, plan, store), "gains" in step.makes
        self.layout = self._job.layout
        self._workspace, self._cache = Workspace(), dict[str, object]()

    def time(self, place: int) -> tuple[Counter[str], Counter[str]]:
        """Return the seconds of a drawn unit's stages, and the counts of its work."""
        drawn, plan = self._units[place], self._plan
        job = replace(self._job, sample_bytes=plan.unit_sample_bytes(drawn.number, self._solves))
        job = replace(job, model_bytes=plan.unit_model_bytes(drawn.number))
        allocator.reuse_buffers(HEAP_BYTES)
        self._workspace.store(job.sample_bytes + job.model_bytes)[: job.sample_bytes].fill(0)
        self._workspace.scratch(scratch_bytes(job.layout)).fill(0)
        self._grid(job, drawn.samplings[:1], ())  # so that what is done once in a pass is done
        stages.spent.clear()
        grid = stages.timed(REST, self._grid)
        unit = grid(job, drawn.samplings, plan.unit_bundles(drawn.number))
        del stages.spent[_UNTIMED]
        visibilities = sum(math.prod(each.shape) for each in drawn.samplings)
        return stages.spent.copy(), _work_of(unit, visibilities)

    def _grid(self, job: Job, samplings: list[Sampling], bundles: tuple[int, ...]) -> Unit:
        operation = job.operation
        assert isinstance(operation, Reduce)
        unit = Unit(
            job=job,
            store=self._store,
            check=lambda: None,
            cache=self._cache,
            chunks=map(stages.timed(_UNTIMED, _chunk), samplings, range(len(samplings))),
            samplings=samplings,
            workspace=self._workspace,
            model_images=(lambda own: _model_images(job.layout, own)) if operation.model else None,
            band_edges=operation.band_edges,
            bundles=bundles,
        )
        gridding, facets, start = operation.grid(unit), range(job.layout.facet_count), 0
        assert gridding.tally.chunks == len(samplings), "The unit has lost some chunks."
        while start < len(gridding.subgrids):  # as the facets would pull it
            start += len(gridding.cut(facets, start, WHOLE_FACET, MESSAGE_BYTES).subgrids)
        return unit


def _work_of(unit: Unit, visibilities: int) -> Counter[str]:
    """Count a unit's transforms: one to grid, and one to degrid each term of any model."""
    if (whole := vars(unit).get("_transform")) is None:
        return Counter(visibilities=visibilities)
    job, work = unit.job, Counter[str]()
    for part in whole._units.values() if isinstance(whole, SubBandUnit) else [whole]:
        work += stages.work_of(part, job.layout)
    degridder = whole.model if isinstance(whole, SubBandUnit) else whole
    terms = degridder.degridded_terms if unit.model_images else 0
    once = {"steps gridded", "steps merged", "points"}  # whose terms could be summed first
    counts = {name: (1 + (bool(terms) if name in once else terms)) * n for name, n in work.items()}
    resampled = (1 + bool(terms)) * visibilities
    return Counter(counts | {"visibilities": visibilities, "resampled": resampled})


_gridder: list[_Gridder] = []
"""That of the forked processes, which is too large to be sent to them."""


def _time(place: int) -> tuple[Counter[str], Counter[str]]:
    stages.time_stages(STAGES)
    return _gridder[0].time(place)


def cost_of_pass(
    step: Step, plan: Plan, store: Store, units: list[DrawnUnit], cores: int, rate: float
) -> PassCost:
    """Time these units side by side, each in a new process, and scale them to the whole pass.

    Args:
        rate: The multiply-adds that a core can do in a second, for the roofline.
    """
    _gridder[:], _ = [_Gridder(step, plan, store, units)], _noise()
    with multiprocessing.get_context("fork").Pool(cores, maxtasksperchild=1) as pool:
        timings = pool.map(_time, range(len(units)), chunksize=1)
    seconds, work = Counter[str](), Counter[str]()
    for unit, (own_seconds, own_work) in zip(units, timings, strict=True):
        seconds.update({name: unit.stands_for * each for name, each in own_seconds.items()})
        work.update({name: unit.stands_for * each for name, each in own_work.items()})
    least, to_ns = stages.multiply_adds(work, _gridder[0].layout), 1e9 / work["visibilities"]
    return PassCost(
        Counter({name: to_ns * each for name, each in seconds.items()}),
        Counter({name: to_ns * each / rate for name, each in least.items()}),
    )
