"""Estimated core-seconds and bytes of exchange, for choosing a layout and cutting units.

A unit's seconds are a sum of terms, whose factors `python -m benchmarks.unit_costs` fits to real
units. Only their ratios shape a plan.
"""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from skyfacet.planning import shapes
from skyfacet.planning.boxes import Floats, UvBoundingBoxes
from skyfacet.transform._native import BLOCK, GROUP
from skyfacet.transform.layout import Layout
from skyfacet.transform.units import VOLUME_SHARE


class WorkAmounts(NamedTuple):
    """The amounts of each kind of work in units, or the seconds that one of each kind takes."""

    chunks: Any
    rows: Any
    visibilities: Any  # weighted and resampled
    points: Any  # gridded one by one
    point_taps: Any  # the cells of u and v that those touch
    steps: Any  # of rays that go to towers
    step_taps: Any  # the cells across that those touch
    merged_steps: Any  # of rays that go to a lattice
    lattice_points: Any
    fft_points: Any  # of a layer along one axis, with the copies on either side
    fft_traffic: Any  # the same, times the megapixels of the tower, as it outgrows the caches
    layer_points: Any  # of a subgrid's image, once for each layer
    reached_cells: Any  # of layers
    image_points: Any  # once for each batch that reaches the tower
    exchanged_bins: Any
    contributions: Any


TRANSFORM_SECONDS = WorkAmounts(
    chunks=125e-6,
    rows=290e-9,
    visibilities=1.4e-9,
    points=52e-9,
    point_taps=0.58e-9,
    steps=14e-9,
    step_taps=1.1e-9,
    merged_steps=7e-9,
    lattice_points=6e-9,
    fft_points=0.9e-9,
    fft_traffic=0.3e-9,
    layer_points=0.24e-9,
    reached_cells=5.2e-9,
    image_points=7.3e-9,
    exchanged_bins=8.8e-9,
    contributions=20e-6,
)

_SERVICE_SECONDS = WorkAmounts(*[0.0] * len(WorkAmounts._fields))._replace(
    chunks=150e-6,
    visibilities=1.5e-9,  # read from the page cache, and checked
    exchanged_bins=40e-9,  # the wire, and the facet's sum
    contributions=50e-6,
)

SECONDS_FOR_EACH = WorkAmounts(*np.add(TRANSFORM_SECONDS, _SERVICE_SECONDS).tolist())

UNIT = 10e-3  # for handing it out, and for the calls that fetch its contributions
PULL = 2.5e-3  # for each of those calls, if they are many
FOLD_POINT = 6e-9  # of a facet along one axis
SCREEN_POINT = 8e-9
CHAIN_VISIBILITY = 1.4e-7  # to apply and refine a chain of gains in small chunks
SUMMED_VISIBILITY = 0.4e-9  # for each listed point
LINK_BYTE = 6.4e-9  # of the 8 cores that share a link of 10 Gbit/s
FRESH_BYTE = 1.5e-9  # of scratch and samples, which each gridder faults in once in a pass

STEP_BYTES = 8 / (1 - VOLUME_SHARE)  # with its share of the room for the cells of lattices
POINT_BYTES = 24

# The cells of layers for which one sample accounts, in a tower that is nearly empty.
_CELLS_REACHED = 20
_CELLS_TRANSFORMED = 3000
_BATCH_RAGGEDNESS = 0.3  # a run of chunks along a space-filling curve is not a box


@dataclass(frozen=True)
class CostModel:
    """A model of the time and memory that work units take in one pass.

    Attributes:
        layout: The grid.
        sample_bytes: What a unit may hold in waiting samples and their cells, or what each may.
        hosts: The facet workers that pull each unit.
        gain_seconds: What gains and listed sources add to a visibility, for each set of subgrids.
        sets: How many of those a unit has. All the seconds here are for one.
    """

    layout: Layout
    sample_bytes: Floats | float
    hosts: int = 1
    gain_seconds: float = 0.0
    sets: int = 1

    def seconds(self, units: UvBoundingBoxes) -> Floats:
        """Estimate each unit's core-seconds, those of the facets that it feeds included."""
        work = self.work(units)
        terms = (amount * each for amount, each in zip(work, SECONDS_FOR_EACH, strict=True))
        return sum(terms, max(UNIT, self.hosts * PULL) + self.gain_seconds * units.visibilities)

    def exchange_bytes(self, units: UvBoundingBoxes) -> Floats:
        return 16 * self.work(units).exchanged_bins

    def wanted_bytes(self, units: UvBoundingBoxes) -> Floats:
        """Estimate the memory with which each unit would need only one batch."""
        return _ray_bytes(units) + POINT_BYTES * units.points

    def batches(self, units: UvBoundingBoxes) -> Floats:
        """Estimate how many batches each unit is gridded in, for want of memory."""
        return np.maximum(1, self.wanted_bytes(units) / self.sample_bytes)

    def work(self, units: UvBoundingBoxes) -> WorkAmounts:
        layout = self.layout
        towers = shapes.estimate_towers(layout, units)
        orders = towers.orders + 0.5
        lengths, image_sides = orders * layout.period, orders * layout.covered_quanta
        cells, image = towers.cells.prod(axis=0), image_sides.prod(axis=0)

        # Each batch is a compact part of the unit, but no smaller than a chunk or the kernel in w.
        area_share = np.minimum(1, units.chunk_area / np.maximum(towers.area, 1))
        depth_share = np.minimum(1, 1.5 * GROUP / (towers.layers * towers.planes))
        least = np.cbrt(area_share * depth_share)
        least += _BATCH_RAGGEDNESS * (1 - least)
        batches = self.batches(units)
        repeats = batches * (least + (1 - least) / np.cbrt(batches)) ** 3
        lattice_points, each = shapes.lattice_points(layout, units) * repeats, TRANSFORM_SECONDS
        saving = each.steps + each.step_taps * layout.support - each.merged_steps
        merged = units.steps * saving > lattice_points * each.lattice_points
        layers = towers.count * towers.layers * repeats

        density = (units.points + units.steps / 4) / np.maximum(layers * cells, 1)
        reached, transformed = (
            np.where(merged, 1, -np.expm1(-density * each))
            for each in (_CELLS_REACHED, _CELLS_TRANSFORMED)
        )
        fft_points = towers.cells[0] * lengths[1] + image_sides[1] * lengths[0]
        contributions = towers.count * layout.facet_count
        sheets = 1 + (layout.w_support - GROUP) / 6  # a ninth layer always takes one more vector
        return WorkAmounts(
            chunks=units.chunks,
            rows=units.rows,
            visibilities=units.visibilities,
            points=units.points,
            point_taps=units.points * layout.support**2 * sheets,
            steps=units.steps * ~merged,
            step_taps=units.steps * ~merged * layout.support * sheets,
            merged_steps=units.steps * merged,
            lattice_points=lattice_points * merged,
            fft_points=layers * transformed * fft_points,
            fft_traffic=layers * transformed * fft_points * image / 1e6,
            layer_points=layers * image,
            reached_cells=layers * reached * cells * ~merged,
            image_points=towers.count * repeats * image,
            exchanged_bins=contributions * layout.padded_quanta**2 * orders.prod(axis=0),
            contributions=contributions,
        )


def chain_seconds(chunk_visibilities: float) -> float:
    """Estimate what a chain of gains adds to each visibility, in chunks that have so many.

    Units are cut as if it were the most, which keeps dense ones short. See journal/carrier.md.
    """
    return min(3.5e-8 + 5e-3 / chunk_visibilities, CHAIN_VISIBILITY)


def least_seconds(chunks: UvBoundingBoxes) -> float:
    """Estimate a lower bound on a pass's core-seconds: its gridding alone, without the FFTs."""
    each = SECONDS_FOR_EACH
    return float(
        chunks.visibilities.sum(dtype=float) * each.visibilities
        + chunks.steps.sum(dtype=float) * each.steps
        + chunks.points.sum(dtype=float) * each.points
    )


def fold_seconds(layout: Layout) -> float:
    """Estimate the core-seconds to transform one w-plane's spectrum into pixels, on all
    the facets.
    """
    rows, _ = layout.spectrum_shape
    points = (rows + layout.facet_size) * layout.padded_size
    return layout.facet_count * (points * FOLD_POINT + layout.facet_size**2 * SCREEN_POINT)


def _ray_bytes(units: UvBoundingBoxes) -> Floats:
    return STEP_BYTES * (units.steps + BLOCK * units.rows * (units.steps > 0))
