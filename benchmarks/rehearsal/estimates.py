"""From the rehearsal of a sample of a step's units to an estimate for the whole step."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.workload import Workload
from skyfacet.workers.errands import CHECKING_THREADS

_PREDICTED_OBJECT_BYTES = 16e6


class Reading(NamedTuple):
    """The seconds that have passed, and for which each part of the cluster has been busy."""

    seconds: float
    coordinator: float
    calls: float  # the number that it has made
    gridders: float  # all together
    disks: NDArray[np.float64]  # [machine], like the rest
    links_in: NDArray[np.float64]
    links_out: NDArray[np.float64]
    uplinks_in: NDArray[np.float64]  # of its rack
    uplinks_out: NDArray[np.float64]
    facet_workers: NDArray[np.float64]

    def since(self, earlier: "Reading") -> "Reading":
        return Reading(*(now - then for now, then in zip(self, earlier, strict=True)))


@dataclass(frozen=True)
class StepEstimate:
    """The estimated time of one step. All its figures but `rehearsed` are in seconds.

    Attributes:
        stage: What it has in common with others, such as "thin ResidualAndSolve".
        rehearsed: The share of its units that were. It is 0 if an earlier step stands for it.
        coordinator_busy: Its event loop. `coordinator_cpu` has its other threads too.
        needs: How long its work would take if only the `cores`, the `disks` or the `links` were
            the limit, and were evenly used; or only the busiest rack's `uplink`, the busiest `host`
            of facets, or the `coordinator`.
        receiving: For how long each machine's link brings it data.
    """

    name: str
    stage: str
    seconds: float
    rehearsed: float
    coordinator_busy: float
    coordinator_cpu: float
    needs: dict[str, float]
    receiving: NDArray[np.float64]

    @property
    def roofline(self) -> float:
        """The least time that the hardware allows, at today's cost of each unit."""
        return max(self.needs[each] for each in ("cores", "disks", "links"))


def extrapolate(workload: Workload, used: Reading, idle: Reading) -> StepEstimate:
    """Add the units that were left out, at the pace of whatever the sample kept busiest.

    Args:
        used: What rehearsing the sample took.
        idle: What some time with nothing to do took.
    """
    used = Reading(*(workload.hastened * each for each in used))
    step, scale, hardware = workload.step, workload.scale, workload.hardware
    idle_share, idle_calls = idle.coordinator / idle.seconds, idle.calls / idle.seconds
    for_units = max(used.coordinator - idle_share * used.seconds, 0)
    links = np.maximum(used.links_in, used.links_out)
    needs = {
        "cores": used.gridders / hardware.gridders,
        "disks": used.disks.mean(),
        "links": links.mean(),
        "uplink": max(used.uplinks_in.max(), used.uplinks_out.max()),
        "host": max(used.facet_workers.max(), links.max()),
        "coordinator": for_units / (1 - idle_share),
    }
    more = (scale - 1) * max(needs.values())
    # A predict ends by asking for every object, of which each stand-in has named only one.
    objects = max(workload.costs.written_bytes / _PREDICTED_OBJECT_BYTES - len(workload.units), 0)
    asking = max(hardware.store_latency / CHECKING_THREADS, hardware.backend_call_seconds)
    more += objects * asking / hardware.nodes
    seconds = used.seconds + more
    busy = scale * for_units + idle_share * seconds
    calls = scale * max(used.calls - idle_calls * used.seconds, 0) + idle_calls * seconds
    return StepEstimate(
        name=step.name,
        stage=workload.stage,
        seconds=seconds,
        rehearsed=1 / scale,
        coordinator_busy=busy,
        coordinator_cpu=busy + calls * hardware.call_thread_seconds,
        needs={name: scale * float(each) for name, each in needs.items()},
        receiving=scale * used.links_in,
    )
