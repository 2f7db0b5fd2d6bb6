"""Carrying out a round of minor cycles, or restoring. Neither reads visibilities.

Every facet is surveyed first, because one threshold must hold for them all.
"""

import asyncio
import math
from dataclasses import replace
from functools import cached_property, lru_cache
from typing import Any

from skyfacet.coordinator.passes.base import Context
from skyfacet.coordinator.passes.mean import FacetsOnlyPass
from skyfacet.errors import BadInputError
from skyfacet.planning import Plan
from skyfacet.runtime import Method
from skyfacet.scheduler.messages import Incarnation
from skyfacet.scheduler.placement import MAX_RUNS
from skyfacet.science.deconvolution import Orders, Survey, noise_of, orders_for
from skyfacet.science.deconvolution.minor_cycles import damping, far_sidelobe, widest_box
from skyfacet.state.commits import FencedRun
from skyfacet.state.finishing import has_nothing_to_gain
from skyfacet.state.images import read_region
from skyfacet.state.records import Manifest, Run, StoredImage, decode
from skyfacet.state.runs import Runs
from skyfacet.store import Ref, read
from skyfacet.workers.cleaner import Materials, Surveyed
from skyfacet.workers.facet_worker import FacetWorker


def gather(runs: Runs, run: Run, plan: Plan) -> tuple[Materials, Manifest, float]:
    """What the step works from, the manifest of its residual, and how wrong its PSF may be.

    That is by the far sidelobes that it lacks, or in a wide field by the shear that it ignores.
    """
    step, residual, size = run.step, run.latest("image"), plan.layout.image.size
    assert step.cleaning and step.psf and residual
    imaged, psf = runs.manifest(run, residual.name), runs.manifest(run, step.psf).image
    if not (imaged.image and psf and psf.beam):
        raise BadInputError("There is no beam to clean with: check the flags and the selection.")
    side = widest_box(plan.layout.facet_size, size)
    cut_out, sidelobe = _cut_out(runs, run.id, psf, side)
    mask = decode(StoredImage, read(runs.store, step.mask)) if step.mask else None
    materials = Materials(step.cleaning, imaged.image, runs.model(run), mask, cut_out, psf.beam)
    return materials, imaged, max(sidelobe, damping(plan.layout.image))


@lru_cache(maxsize=4 * MAX_RUNS)
def _cut_out(runs: Runs, run: str, psf: StoredImage, side: int) -> tuple[Ref, float]:
    """Store the PSF's middle, and find its far sidelobe. Every round of a run wants the same."""
    size = psf.geometry.size
    middle = slice((size - side) // 2, (size + side) // 2)
    pixels = read_region(runs.store, psf, middle, middle)
    return runs.write_document(run, "psf", pixels.astype("<f4").tobytes()), far_sidelobe(pixels)


class _SurveyingPass(FacetsOnlyPass):
    def __init__(
        self,
        context: Context,
        fenced: FencedRun,
        plan: Plan,
        materials: Materials,
        imaged: Manifest,
        sidelobe: float,
    ) -> None:
        super().__init__(context, fenced, plan)
        self._materials, self._imaged, self._sidelobe = materials, imaged, sidelobe
        self._by_facet: dict[int, Surveyed] = {}
        self._surveyed = asyncio.Event()

    def tick(self) -> None:
        """Facets that waited for a homeless one could keep it, or a drain, waiting for ever."""
        facets = self.schedule.facets
        if facets.homeless and not self._surveyed.is_set():
            for incarnation in list(facets.current.values()):
                self.schedule.evict(incarnation)
        super().tick()

    async def _load(self, incarnation: Incarnation) -> None:
        hosts = {facet: each.host for facet, each in self.schedule.facets.current.items()}
        arguments = self.job, incarnation, self._materials, hosts
        self._by_facet[incarnation.facet] = await self._poll(
            incarnation, FacetWorker.survey, *arguments
        )
        if len(self._by_facet) == self.job.layout.facet_count:
            self._surveyed.set()
        await super()._load(incarnation)

    @property
    def _surveys(self) -> list[Survey]:
        return [each for facet in sorted(self._by_facet) for each in self._by_facet[facet].boxes]

    async def _have(
        self, incarnation: Incarnation, method: Method[..., Any], argument: object
    ) -> None:
        result = await self._poll(incarnation, method, self.job.id, incarnation, argument)
        self.schedule.finished(incarnation, result, self._imaged.counted[0])

    async def _poll(
        self, incarnation: Incarnation, method: Method[..., Any], *arguments: object
    ) -> Any:
        """Have the host start on a facet, and ask until it has the result.

        No call lasts long. A long one would hold one of the few threads that all runs share, and
        at its deadline the worker would be killed, with other users' facets.
        """
        result = await self._call_host(incarnation, method, *arguments)
        while result is None:
            result = await self._call_host(
                incarnation, FacetWorker.outcome, self.job.id, incarnation
            )
        return result

    def _stored(self, results: tuple[Any, ...]) -> StoredImage:
        tiles, side = tuple(each.tile for each in results), self.job.layout.facet_size
        return replace(self._materials.residual, tile=side, tiles=tiles, beam=self._materials.beam)

    def _findings(self) -> dict[str, float]:
        """Of the residual and the model that the step began with."""
        noise, brightest = noise_of(self._surveys), max(each.brightest for each in self._surveys)
        squares = sum(each.squares for each in self._surveys)
        return {
            "noise": noise,
            "rms": math.sqrt(squares) / self.job.layout.image.size,
            "deepest_negative": min(0.0, *(each.faintest for each in self._surveys)),
            "dynamic_range": brightest / noise if noise else 0.0,
            "peak": max(each.peak for each in self._surveys),
            "model_flux": sum(each.model_flux for each in self._surveys),
            "tiles_read": sum(each.tiles_read for each in self._by_facet.values()),
        }


class MinorCyclesPass(_SurveyingPass):
    @cached_property
    def _orders(self) -> Orders:
        run, afresh = self._fenced.run, self._materials.cleaning.afresh
        earlier = [each for each in run.sound_steps if each.kind == "model" and each.cleaning]
        own = (each for each in earlier if each.series == run.step.series)
        done = int(sum(each.statistics["iterations"] for each in own))
        # A model that is made afresh is shallow, so its noise settles at a level of its own.
        alike = [each for each in earlier if each.cleaning and each.cleaning.afresh == afresh]
        following = run.steps[run.steps_done + 1]
        lag = 2 if following.solve and following.kind == "image" else 1  # until gains show
        before = alike[-lag].statistics["noise"] if len(alike) >= lag else math.inf
        orders = orders_for(self._materials.cleaning, self._surveys, self._sidelobe, done, before)
        return replace(orders, iterations=0) if self._nothing_to_gain else orders

    @cached_property
    def _nothing_to_gain(self) -> bool:
        """The model then stays as it is, so that its residual needs no further pass."""
        found, pixels = super()._findings(), self.job.layout.image.size**2
        return has_nothing_to_gain(self._fenced.run, found["noise"], found["peak"], pixels)

    def tick(self) -> None:
        facets, done = self.schedule.facets.current, self.schedule.tiles
        busy = {each.host for facet, each in facets.items() if facet not in done}
        self.schedule.cleaning_cores = self.job.slots * len(busy)
        super().tick()

    async def _finish(self, incarnation: Incarnation) -> None:
        await self._surveyed.wait()
        await self._have(incarnation, FacetWorker.clean, self._orders)

    def _manifest(self) -> Manifest:
        results, tallies = self._finished()
        model = replace(self._stored(results), beam=None, unit="Jy/pixel")
        return Manifest(self._imaged.accepted, tallies, model)

    def _findings(self) -> dict[str, float]:
        results, orders = self._finished()[0], self._orders
        reached = all(each.reached for each in results)
        return super()._findings() | {
            "threshold": orders.threshold,
            "iterations": sum(each.iterations for each in results),
            "converged": float(orders.last and reached),
            "nothing_to_gain": float(self._nothing_to_gain),
        }


class RestoringPass(_SurveyingPass):
    async def _finish(self, incarnation: Incarnation) -> None:
        await self._surveyed.wait()
        await self._have(incarnation, FacetWorker.restore_image, noise_of(self._surveys))

    def _manifest(self) -> Manifest:
        results, tallies = self._finished()
        sources = tuple(each.sources for each in results)
        return Manifest(self._imaged.accepted, tallies, self._stored(results), sources=sources)
