"""The true run's cube: cleaned planes of the data less a self-calibration's model, with its gains.

The planes have an eighth of the pixels across, and just under four channels each.
"""

import math
import multiprocessing
import os
from dataclasses import dataclass, replace
from functools import cached_property
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal import results
from benchmarks.rehearsal.cube_planes import PlaneCosts, PlaneSampler
from benchmarks.rehearsal.director import Director
from benchmarks.rehearsal.hardware import GIB, Hardware
from benchmarks.rehearsal.observation import BRIGGS, AdmittedRun, Api, SimulatedTable, admit_to
from benchmarks.rehearsal.timing import PassCosts
from benchmarks.rehearsal.workload import UnitWork, Workload, only_units
from skyfacet.admission.workflows import given_gains, subtracted_sources
from skyfacet.admission.workflows.cube_costs import reach_grid
from skyfacet.api.schemas import NewInvert, NewSelfcal
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations import ScatterPlanes, operation_of, shards_of
from skyfacet.operations.base import Job
from skyfacet.planning import Plan
from skyfacet.planning.boxes import chunk_boxes
from skyfacet.planning.costs import CostModel
from skyfacet.science.calibration import GainSolveSetup
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.mosaic import SkyGrid
from skyfacet.state.artifacts import StoredGains, refs_in
from skyfacet.state.chunks.sources import simulation_of
from skyfacet.state.records import SimulationSpec, Step, decode, encode
from skyfacet.store import read
from skyfacet.workers.gridder import READ_THREADS

PLANES_PER_CHANNEL, FEWER_PIXELS = 4096 / 16_000, 8
CLEANING = Cleaning(niter=1_000_000, auto_mask=5, auto_threshold=1)
LONGEST_PLANE = 150.0
"""Planes are shortened to so many seconds, since hours of pings would take long to rehearse."""

_WEIGHED_UNITS = 200  # from which the bytes of the model that all of them pull are found
_SAMPLE_BYTES, _ROW_BYTES = 12, 24  # in the scratch


def admit_cube(table: SimulatedTable, hardware: Hardware, field: float) -> AdmittedRun:
    """Ask for the cube, of this share of the self-calibration's `field` across."""
    api, whole, band = Api(table, hardware), table.simulation.image, table.simulation.frequencies
    flat, terms = api.models.find("sky"), CLEANING.terms_for(band)
    spectrum = TaylorTerms(flat.pointing.frequency, terms)
    model = replace(flat, tiles=flat.tiles * (1 + terms), terms=spectrum) if terms > 1 else flat
    api.catalog.commit({}, {"models/sky": encode(model)})
    request = NewInvert(
        **api.common,
        image=ImageGeometry(whole.size // FEWER_PIXELS, whole.pixel * FEWER_PIXELS * field),
        channels_out=round(PLANES_PER_CHANNEL * len(band)),
        weighting=BRIGGS,
        cleaning=CLEANING,
        gains="selfcal",
        subtract="sky",
    )
    gains = _gains_of_selfcal(api, table)
    solved = SkyGrid(whole, flat.pointing.direction)
    with (
        patch.object(given_gains, "suited_to_data", return_value=gains),
        patch.object(subtracted_sources, "grid_of_solve", return_value=solved),
    ):
        run = admit_to(api, "cube", request)
    inputs = {*refs_in(gains), *refs_in(model)}
    run.submission.documents.update({each: bytes(read(api.store, each)) for each in inputs})
    return run


def _gains_of_selfcal(api: Api, table: SimulatedTable) -> StoredGains:
    selfcal = NewSelfcal(**api.common, image=table.simulation.image)
    solving = GainSolveSetup.of(selfcal.cycles[-1].calibration, [table.contents], selfcal.selection)
    found = (each["statistics"] for each in reversed(results.recording()["steps"]))
    last = next(each for each in found if "directions" in each)
    return results.chain_of_gains(solving, selfcal.image, api.store, last)


@dataclass(frozen=True, kw_only=True)
class ScatterWorkload(Workload):
    """The step `pieces`. Its `costs` are those of the units that reach the planes' grid.

    Of the others, only the weights and coordinates are read.
    """

    wanted: NDArray[np.bool_]  # [unit] of the whole plan
    of_wanted: Plan

    @cached_property
    def units(self) -> list[UnitWork]:
        own = replace(self, whole=self.of_wanted)
        shares = self.plan.transform_costs / own.whole.transform_costs.sum()
        counting = replace(self.step, reads_visibilities=False)
        only_read = replace(
            own, step=counting, costs=PassCosts(fold_seconds=own.costs.fold_seconds)
        )
        return [
            (own if self.wanted[unit] else only_read)._unit(float(share), int(size), 0)
            for unit, share, size in zip(self.sampled, shares, self.plan.sizes, strict=True)
        ]


@dataclass(frozen=True, kw_only=True)
class PlanesWorkload(Workload):
    """The step `planes`, all of whose units are rehearsed."""

    plane: PlaneCosts
    channels: float  # in each
    piece_rows: float

    @cached_property
    def units(self) -> list[UnitWork]:
        return list(map(self._plane, self.plane.rows.tolist()))

    def _plane(self, rows: float) -> UnitWork:
        costs, hardware, pieces = self.plane, self.hardware, rows / self.piece_rows
        read = costs.reads * rows * (_ROW_BYTES + _SAMPLE_BYTES * self.channels)
        read += 3 * costs.written_bytes  # images that wait in the store
        overhead = read * hardware.fetch_cost + costs.written_bytes * hardware.write_cost
        overhead += pieces * (1 + 2 * costs.reads) * hardware.call_seconds
        overhead += pieces * hardware.store_latency / READ_THREADS  # entries are not read ahead
        seconds = costs.fixed_seconds + rows * costs.row_seconds
        work = seconds, overhead, read, read, 0, 0, 0, 0, 0, costs.written_bytes
        return UnitWork(*(each / self.hastened for each in work))


class CubeDirector(Director):
    """The rehearsal of a cube."""

    def _new_workload(self, step: Step) -> Workload:
        plan, operation = self._whole_plan(step.plan), operation_of(step)
        means = self._hardware, shards_of(step, plan, self._store)
        if isinstance(operation, ScatterPlanes):
            wanted, scratch = self._survey_scratch(plan, operation)
            own = self._plan_of(plan, np.flatnonzero(wanted))
            costs = self._settings.measure(step, own, self._table, self._store)
            units = self._settings.units_each * self._hardware.gridders
            costs = replace(costs, written_bytes=scratch)
            return ScatterWorkload(step, plan, units, costs, *means, wanted=wanted, of_wanted=own)
        axes = decode(PlaneAxes, read(self._store, operation.axes))
        job = Job("job", "run", step.observation, plan.layout, 1, axes.count, 0, 0, operation)
        with multiprocessing.get_context("spawn").Pool(1) as process:
            plane = process.apply(_measure_plane, (job, axes, self._table.recipe))
        channels = len(self._table.simulation.frequencies) / axes.count
        # A chunk that reaches the grid brings its other rows too.
        plane = replace(plane, rows=plane.rows * self._samples / channels / plane.rows.sum())
        print(
            f"A sampled plane took {plane.fixed_seconds:.0f} s, {plane.row_seconds * 1e6:.1f} us "
            f"more for each row, {plane.reads} reads and {plane.peak_bytes / GIB:.2f} GiB. "
            f"The mean has {plane.rows.mean():.2g} rows, in pieces of {self._piece_rows:,.0f}."
        )
        sizes = {"plane": plane, "channels": channels, "piece_rows": self._piece_rows}
        sizes["saved_parts"] = plane.reads
        true = PlanesWorkload(step, plan, axes.count, PassCosts(), *means, **sizes)
        hastened = max(max(each.seconds for each in true.units) / LONGEST_PLANE, 1)
        return replace(true, whole=replace(plan, costs=plan.costs / hastened), hastened=hastened)

    def _survey_scratch(self, plan: Plan, scatter: ScatterPlanes) -> tuple[NDArray, float]:
        """Return which units reach the planes' grid, and the bytes that they write."""
        pages = self._table.footprint_pages()
        rows = np.concatenate([each["rows"] * reach_grid(each, scatter.pixel) for each in pages])
        channels = float(self._table.footprint(0)["channels"])
        of_units = np.add.reduceat(rows[plan.chunks], plan.edges[:-1], dtype=float)
        objects = np.ceil(of_units * channels * _SAMPLE_BYTES / scatter.object_bytes).sum()
        total = float(rows.sum(dtype=float))
        self._samples, self._piece_rows = total * channels, total / float(objects)
        return of_units > 0, _SAMPLE_BYTES * self._samples

    def _plan_of(self, whole: Plan, units: NDArray[np.int64]) -> Plan:
        """Return the plan of a pass over these units alone, with its own totals."""
        own, some = only_units(whole, units), units[:: math.ceil(len(units) / _WEIGHED_UNITS)]
        few = only_units(whole, some)
        found = np.array(list(map(self._table.footprint, few.chunks.tolist())))
        boxes = chunk_boxes(whole.layout, found).merged(np.arange(len(found)), few.edges[:-1])
        each = CostModel(whole.layout, whole.sample_bytes).exchange_bytes(boxes).mean()
        totals = {"visibilities": own.sizes.sum(), "exchange_bytes": each * len(units)}
        return replace(own, **{name: int(total) for name, total in totals.items()})

    def _statistics(self, workload: Workload) -> dict[str, float]:
        return {"missing_planes": 0, "missed_accuracy": 0}


def _measure_plane(job: Job, axes: PlaneAxes, recipe: SimulationSpec) -> PlaneCosts:
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # radler prints its progress
    return PlaneSampler(job, axes, simulation_of(recipe)).measure()
