"""What faults add to a step. Halfway through it, a copy of the rehearsal is made for each fault.

Each copy is a forked process, which suffers its fault, and says when the step has ended for it.
"""

import asyncio
import os
import pickle
from typing import BinaryIO, NamedTuple

from benchmarks.rehearsal.workers import StandInRuntime
from benchmarks.rehearsal.workload import Workload

SAMPLE_SECONDS = 400.0
"""Of a pass that suffers faults, so much is rehearsed, so that its checkpoints have their pace."""

MACHINE, MAIN_MACHINE, LEADER, RACK = FAULTS = "machine", "main shard's", "leader", "rack"


class FaultCost(NamedTuple):
    """The seconds that one fault adds to a step, beyond the lost machines' share of its rest."""

    stage: str
    fault: str
    seconds: float


class Faults:
    """The faults of one step."""

    def __init__(self, runtime: StandInRuntime, run: str) -> None:
        self._runtime, self._run = runtime, run
        self._copies: dict[str, tuple[int, BinaryIO, int]] = {}  # the pid, pipe and nodes lost
        self._to_parent: int | None = None
        self._struck = 0.0

    async def strike_halfway(self, workload: Workload) -> None:
        runtime, loop = self._runtime, asyncio.get_running_loop()
        if not workload.step.reads_data:
            await asyncio.sleep(1 + workload.finishing_seconds / 2)
        while runtime.units_done[self._run] < workload.step.reads_data * len(workload.units) / 2:
            await asyncio.sleep(0.5)
        with runtime.clock.stopped():
            self._struck = runtime.clock.now()
            for fault in FAULTS if runtime.unsaved_units(self._run) else ():
                (reading, writing), nodes = os.pipe(), self._victims(fault, workload)
                if not (pid := os.fork()):
                    asyncio._set_running_loop(loop)  # which a forked process forgets
                    self._to_parent = writing
                    runtime.leader_lost_at = self._struck if fault == LEADER else None
                    runtime.lose(nodes)
                    return
                os.close(writing)
                self._copies[fault] = pid, os.fdopen(reading, "rb"), len(nodes)

    def _victims(self, fault: str, workload: Workload) -> list[str]:
        """Choose the host of the shard with the median of the unsaved work, or its whole rack."""
        unsaved, hardware = self._runtime.unsaved_units(self._run), workload.hardware
        main = [each for each in unsaved if each.facet < workload.shards.facets]
        others = [each for each in unsaved.keys() - main if each.facet < workload.shards.summing]
        shards = (main if fault == MAIN_MACHINE else others) or unsaved
        node = sorted(shards, key=lambda each: (unsaved[each], each))[len(shards) // 2].host.node
        rack = [e for e in hardware.node_names if hardware.rack_of(e) == hardware.rack_of(node)]
        return {LEADER: [], RACK: rack}.get(fault, [node])

    def costs(self, workload: Workload) -> list[FaultCost]:
        """Call this as the step ends. A copy exits here, and the original waits for them all."""
        now, found = self._runtime.clock.now(), []
        if self._to_parent is not None:
            os.write(self._to_parent, pickle.dumps(now))
            os._exit(0)
        for fault, (pid, pipe, lost) in self._copies.items():
            with pipe:
                added = pickle.load(pipe) - now
            os.waitpid(pid, 0)
            share = workload.step.reads_data * lost / (workload.hardware.nodes - lost)
            found.append(FaultCost(workload.stage, fault, added - share * (now - self._struck)))
        return found
