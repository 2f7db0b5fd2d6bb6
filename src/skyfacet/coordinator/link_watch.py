"""The calls by which the coordinator times a node's link. `scheduler.links` judges the results."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from typing import Protocol

from skyfacet.runtime import Method, P, T
from skyfacet.scheduler import links
from skyfacet.scheduler.links import LinkExamination, Probe
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.silence import CEILING
from skyfacet.workers.actor import TRAFFIC_SECONDS, WorkerActor

log = logging.getLogger(__name__)


class Caller(Protocol):
    """The fleet's way of calling a worker."""

    async def __call__(
        self,
        worker: Worker,
        seconds: float,
        method: Method[P, T],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T: ...


async def probe(call: Caller, host: Worker, peers: Sequence[Worker]) -> Probe:
    """Time small exchanges with a facet worker, from two of its peers in turn while they are slow.

    The second also times other peers, which shows whether it is only this link that is slow.
    """
    size, limit = links.PROBE_BYTES, links.SUSPECT_SECONDS
    for peer, others in (peers[0], [host]), (peers[1], [host, peers[0], *peers[2:3]]):
        names = [each.name for each in others]
        own, *controls = await call(peer, CEILING, WorkerActor.time_exchanges, names, size, limit)
        if own < limit:
            return Probe.QUICK
    return Probe.SLOW if min(controls) < limit else Probe.CROWDED


async def time_exchanges(call: Caller, peer: Worker, *others: Worker) -> list[float]:
    """Have `peer` time an exchange of the full payload with each of the `others` at once."""
    names, size = [each.name for each in others], links.PAYLOAD_BYTES
    return await call(peer, CEILING, WorkerActor.time_exchanges, names, size, links.LONGEST_SECONDS)


async def examine(
    call: Caller, workers: Sequence[Worker], peers: Sequence[Worker]
) -> LinkExamination:
    """Gather the evidence about one node's link, stopping as soon as it is shown to be sound.

    Args:
        call: Raises if a worker is lost, which ends the examination.
        workers: The node's facet worker, and then its gridders.
        peers: At least two facet workers on other machines.
    """
    found, reported = LinkExamination(), asyncio.Event()

    async def follow_traffic() -> None:
        with suppress(Exception):  # the node is lost, and without a rate it is not judged
            while True:
                found.rates.append(await call(workers[0], CEILING, WorkerActor.measure_traffic))
                reported.set()
        reported.set()

    following = asyncio.create_task(follow_traffic())
    try:
        # A busy link is spared the exchanges. A slow one takes seconds to report, so they go ahead.
        with suppress(TimeoutError):
            await asyncio.wait_for(reported.wait(), 1.5 * TRAFFIC_SECONDS)
        for turn in range(links.SAMPLES):
            if turn == links.SAMPLES - 1 and not found.is_cleared:
                await reported.wait()  # so a node that had only stalled is timed once it is back
            if found.is_cleared:
                return found
            peer, control = (peers[each % len(peers)] for each in (turn, turn + 1))
            own, other = await time_exchanges(call, peer, workers[turn % len(workers)], control)
            found.seconds.append(own)
            found.controls.append(other)
        if not found.is_cleared:
            log.info("The link of %s was examined: %s", workers[0].node, found)
        return found
    finally:
        following.cancel()
