"""A plan for work that needs no image, so that it is queued and shared out like any pass."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import footprints
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning.plan import Plan
from skyfacet.planning.planner import make_plan
from skyfacet.planning.request import PlanOptions, WorkerResources


def task_plan(sizes: NDArray[np.int64], seconds: NDArray[np.float64], gridder_bytes: int) -> Plan:
    """Plan work that needs no image as independent units, which are known only by their numbers.

    The layout is that of the smallest image. Its one facet is never loaded: it only holds the
    run's place among those that are active.

    Args:
        sizes: [unit], visibilities.
        seconds: [unit], of one core.
        gridder_bytes: the peak memory of a gridder that does one.
    """
    one_sample = footprints(np.zeros((1, 3)), [np.ones(1)])
    resources = WorkerResources(1, 1, 2**32, 2**32)
    smallest = make_plan(ImageGeometry(32, 1e-6), one_sample, resources, PlanOptions(facets=1))
    return replace(
        smallest,
        visibilities=int(sizes.sum()),
        unit_image_bytes=0,
        outbox_bytes=0,
        sample_bytes=0,
        overhead_bytes=0,
        gridder_bytes=gridder_bytes,
        chunks=np.arange(len(sizes), dtype=np.uint32),
        edges=np.arange(len(sizes) + 1),
        costs=seconds,
        sizes=sizes,
    )
