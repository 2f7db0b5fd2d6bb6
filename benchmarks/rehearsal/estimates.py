"""From the rehearsal of a sample of a step's units to an estimate for the whole step."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.workload import Workload
from skyfacet.workers.errands import CHECKING_THREADS

_PREDICTED_OBJECT_BYTES = 16e6


class Reading(NamedTuple):
    """The seconds that have passed, and for which each part of the cluster has been busy."""

    seconds: float
    coordinator: float
    calls: float  # the number that it has made
    computing: float  # by all the gridders together
    held: float  # likewise, with their waits for gains and the cores that facet workers took
    disks: NDArray[np.float64]  # [machine], like the rest
    links_in: NDArray[np.float64]
    links_out: NDArray[np.float64]
    uplinks_in: NDArray[np.float64]  # of its rack
    uplinks_out: NDArray[np.float64]
    facet_workers: NDArray[np.float64]

    def needs(self, hardware: Hardware) -> dict[str, float]:
        """Return the seconds that each resource alone needs, as in `StepEstimate`."""
        links = np.maximum(self.links_in, self.links_out)
        needs = {
            "cores": self.computing / hardware.gridders,
            "disks": self.disks.mean(),
            "links": links.mean(),
            "gridders": self.held / hardware.gridders,
            "uplink": max(self.uplinks_in.max(), self.uplinks_out.max()),
            "host": max(self.facet_workers.max(), links.max()),
            "coordinator": self.coordinator,
        }
        return {name: float(each) for name, each in needs.items()}

    def without(self, idle: "Reading") -> "Reading":
        """Leave out what a coordinator would have done anyway, as it did while it was `idle`."""
        share, calls = idle.coordinator / idle.seconds, idle.calls / idle.seconds
        return self._replace(
            coordinator=max(self.coordinator - share * self.seconds, 0) / (1 - share),
            calls=max(self.calls - calls * self.seconds, 0),
        )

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
            the limit, and were evenly used; or only the `gridders`, which also wait for gains and
            share their cores with facet workers; or only the busiest rack's `uplink`, the busiest
            `host` of facets, or the `coordinator`.
        receiving: For how long each machine's link brings it data.
        is_taken: If not, its work was left to another process, and these figures mean nothing.
    """

    name: str
    stage: str
    seconds: float
    rehearsed: float
    coordinator_busy: float
    coordinator_cpu: float
    needs: dict[str, float]
    receiving: NDArray[np.float64]
    is_taken: bool = True

    @property
    def roofline(self) -> float:
        """The least time that the hardware allows, at today's cost of each unit."""
        return max(self.needs[each] for each in ("cores", "disks", "links"))


def extrapolate(
    workload: Workload, used: Reading, for_units: Reading, idle: Reading
) -> StepEstimate:
    """Add the units that were left out, at the pace of whatever the sample's kept busiest.

    Args:
        used: What rehearsing the sample took.
        for_units: The part of that which would grow with their number. It leaves out loading and
            finishing the facets, and repeating late units.
        idle: What some time with nothing to do took.
    """
    step, scale, hardware = workload.step, workload.scale, workload.hardware
    used, for_units = (
        Reading(*(workload.hastened * each for each in own)).without(idle)
        for own in (used, for_units)
    )
    whole = Reading(*(a + (scale - 1) * b for a, b in zip(used, for_units, strict=True)))
    more = (scale - 1) * max(for_units.needs(hardware).values())
    # A predict ends by asking for every object, of which each stand-in has named only one.
    objects = max(workload.costs.written_bytes / _PREDICTED_OBJECT_BYTES - len(workload.units), 0)
    asking = max(hardware.store_latency / CHECKING_THREADS, hardware.backend_call_seconds)
    more += objects * asking / hardware.nodes
    seconds = used.seconds + more
    idle_share = idle.coordinator / idle.seconds
    busy = whole.coordinator * (1 - idle_share) + idle_share * seconds
    calls = whole.calls + idle.calls / idle.seconds * seconds
    return StepEstimate(
        name=step.name,
        stage=workload.stage,
        seconds=seconds,
        rehearsed=1 / scale,
        coordinator_busy=busy,
        coordinator_cpu=busy + calls * hardware.call_thread_seconds,
        needs=whole.needs(hardware),
        receiving=whole.links_in,
    )
