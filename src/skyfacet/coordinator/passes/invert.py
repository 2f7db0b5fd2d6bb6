"""Carrying out the passes that sum into facets: an invert, with or without a model to subtract."""

import asyncio
import pickle
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import count
from typing import Any

from skyfacet.coordinator.fleet import WorkerLostError
from skyfacet.coordinator.passes.base import (
    CONTROL_SECONDS,
    Context,
    FacetError,
    Pass,
    retry_until_available,
)
from skyfacet.data.chunks import Tally
from skyfacet.data.sky import Beam
from skyfacet.errors import DamagedError
from skyfacet.planning import Plan
from skyfacet.scheduler.invert import Collect, Finish, InvertSchedule, Save
from skyfacet.scheduler.messages import Delivery, Incarnation, Offer, Worker
from skyfacet.scheduler.residual import ResidualSchedule
from skyfacet.scheduler.schedule import Attempt
from skyfacet.science.thermal_noise import NoiseSums
from skyfacet.state.commits import FencedRun
from skyfacet.state.images import read_region
from skyfacet.state.records import Manifest, StoredImage, decode
from skyfacet.store import Ref, read
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

UNPACED_HOSTS = 16
PERIOD_PER_HOST = 0.04
"""Seconds between calls to a facet worker, for each host beyond those, so that calls stay few.
Nothing is held back while no unit is being gridded, as at the end of a pass."""


class SummingPass(Pass[InvertSchedule]):
    SCHEDULE: type[InvertSchedule] = InvertSchedule

    def __init__(self, context: Context, fenced: FencedRun, plan: Plan) -> None:
        run = fenced.run
        now = context.clock.now()
        schedule = self.SCHEDULE(plan, run.checkpoints, run.checkpoint_seconds, now)
        super().__init__(context, fenced, schedule)
        self._collecting: set[Worker] = set()
        self._gridders_idle = asyncio.Event()

    def tick(self) -> None:
        self.schedule.tick(self._now())
        super().tick()

    async def _perform(self, action: object) -> None:
        match action:
            case Collect(host):
                await self._collect(host)
            case Save(incarnation):
                await self._tend(incarnation, self._save)
                self.schedule.saved(incarnation, self._now())
            case Finish(incarnation):
                await self._tend(incarnation, self._finish)
            case _:
                await super()._perform(action)

    async def _compute(self, attempt: Attempt) -> None:
        self._gridders_idle.clear()
        result = await self._call_gridder(attempt, Gridder.grid)
        self.schedule.gridded(attempt, result, self._now())
        if not self.schedule.running:
            self._gridders_idle.set()

    async def _collect(self, host: Worker) -> None:
        """One call at a time, with all the offers so far: the busier we are, the fewer calls."""
        if host in self._collecting:
            return
        self._collecting.add(host)
        tickets, unanswered = count(), dict[int, Offer]()
        with suppress(WorkerLostError):
            while self.schedule.backlog[host]:
                period = max(0, len(self._collecting) - UNPACED_HOSTS) * PERIOD_PER_HOST
                due = asyncio.get_running_loop().time() + period
                offers = {next(tickets): offer for offer in self.schedule.take_offers(host)}
                unanswered |= offers
                arguments = self.job.id, pickle.dumps(offers), period / 2
                call = self._fleet.call(host, CONTROL_SECONDS, FacetWorker.collect, *arguments)
                answers, now = await call, self._now()
                for ticket, flawed in answers.items():
                    offer = unanswered.pop(ticket)
                    self.schedule.delivered(host, flawed or Delivery(offer, [*offer.facets]), now)
                self.act()
                with suppress(TimeoutError):
                    if period:
                        async with asyncio.timeout_at(due):
                            await self._gridders_idle.wait()
        self._collecting.remove(host)

    async def _load(self, incarnation: Incarnation) -> None:
        # Once a commit under way has ended, nothing but this incarnation can replace the
        # checkpoint, so it will not be deleted while it is read.
        async with self._committing:
            checkpoint = self._fenced.run.checkpoints.get(incarnation.facet)
        facets = self.job.layout.facet_count
        for copy in checkpoint.copies if checkpoint else ():
            try:
                return await self._restore(incarnation, copy)
            except FacetError as error:
                if not isinstance(error.__cause__, DamagedError):
                    raise
            async with self._committing:
                await retry_until_available(
                    self._fenced.discard_copy, incarnation.facet, copy, facets
                )
        return await self._restore(incarnation, None)

    async def _restore(self, incarnation: Incarnation, checkpoint: Ref | None) -> None:
        ledger = await self._call_host(
            incarnation, FacetWorker.restore, self.job, incarnation, checkpoint
        )
        self.schedule.loaded(incarnation, ledger)

    async def _save(self, incarnation: Incarnation) -> None:
        """Write the copies, name them, and only then delete those that they replace."""
        copies, ledger = await self._call_host(
            incarnation, FacetWorker.save, self.job.id, incarnation
        )
        garbage: Sequence[Ref] = copies
        async with self._committing:
            if checkpoint := self.schedule.checkpoint(incarnation, copies, ledger):
                facet, facets = incarnation.facet, self.job.layout.facet_count
                garbage = await retry_until_available(
                    self._fenced.name_checkpoint, facet, checkpoint, facets
                )
                self.schedule.counts["checkpoints"] += 1
        await self._discard(garbage)

    async def _finish(self, incarnation: Incarnation) -> None:
        tile, tally = await self._call_host(
            incarnation, FacetWorker.finish, self.job.id, incarnation
        )
        self.schedule.finished(incarnation, tile, tally)

    def _finished(self) -> tuple[tuple[Any, ...], tuple[Tally, ...]]:
        """What each facet has written, and what it counted."""
        facets = (self.schedule.tiles[facet] for facet in range(self.job.layout.facet_count))
        results, tallies = zip(*facets, strict=True)
        return results, tallies


class InvertPass(SummingPass):
    def _manifest(self) -> Manifest:
        tiles, tallies = self._finished()
        return Manifest(self.job.observation.accepted, tallies, self._image(tiles))

    def _image(self, tiles: tuple[Ref, ...]) -> StoredImage:
        layout, observation = self.job.layout, self.job.observation
        image = StoredImage(layout.image, observation.pointing, layout.facet_size, "float32", tiles)
        blank = not self.schedule.tiles[0][1].gridded_weight
        return image if blank else replace(image, beam=self._beam(image))

    def _beam(self, image: StoredImage) -> Beam | None:
        run = self._fenced.run
        if run.step.kind == "psf":
            from skyfacet.science.deconvolution.beam import (  # slow, and would delay a failover
                CUT_OUT,
                fit_beam,
            )

            size = image.geometry.size
            middle = slice(max(size - CUT_OUT, 0) // 2, (size + CUT_OUT) // 2)
            return fit_beam(read_region(self._store, image, middle, middle), image.geometry.pixel)
        ref = run.result_of(run.step.psf)
        psf = decode(Manifest, read(self._store, ref)).image if ref else None
        return psf.beam if psf else None


class ResidualPass(InvertPass):
    SCHEDULE = ResidualSchedule

    def __init__(self, context: Context, fenced: FencedRun, plan: Plan, model: StoredImage) -> None:
        super().__init__(context, fenced, plan)
        self._model = model
        self._noise = NoiseSums()

    def _findings(self) -> dict[str, float]:
        """There is no estimate of the noise if an earlier coordinator saw every unit gridded."""
        weight_sum = float(self.schedule.tiles[0][1].gridded_weight)
        thermal = self._noise.image_noise(weight_sum) if weight_sum else None
        return {"thermal_noise": thermal} if thermal else {}

    async def _compute(self, attempt: Attempt) -> None:
        if self.schedule.facets.away:  # since the attempt was chosen
            return self.schedule.abandoned(attempt)
        result = await self._call_gridder(attempt, Gridder.grid, self.schedule.facets.by_host())
        if result.noise:
            self._noise = NoiseSums.total([self._noise, result.noise])
        return self.schedule.gridded(attempt, result, self._now())

    async def _load(self, incarnation: Incarnation) -> None:
        await self._call_host(incarnation, FacetWorker.load, self.job, incarnation, self._model)
        await super()._load(incarnation)
