"""Draws transform.png from the arrays of a real invert: python docs/figures/transform.py"""

import math
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import LogNorm, Normalize, PowerNorm
from matplotlib.patches import Rectangle

from skyfacet.data.chunks import fold_signs
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.simulate import Simulation
from skyfacet.transform import FacetAccumulator, Subgrid, Unit, cut_contributions

FACET = 5
SUBGRID_CORNER = 25, -60  # roughly, in bins
SUBGRID_COLOUR, FACET_COLOUR = "#3d8bff", "#3cf08c"

simulation = Simulation("demo", 1, dumps=12)
size, resources = simulation.image.size, WorkerResources(1, 1, 2**32, 2**32)
options = PlanOptions(facets=16, subgrids=100)
layout = make_plan(simulation.image, simulation.footprints(), resources, options).layout
indices = range(simulation.chunk_count)
unit = Unit(layout, map(simulation.sampling, indices), "invert")
images = unit.invert(map(simulation.chunk, indices))
everyone = range(layout.facet_count)


def bins_of(subgrid: Subgrid) -> tuple[float, float, float, float]:
    """Left, right, bottom and top."""
    x, y = subgrid.x, subgrid.y
    left, bottom = x.first_bins[FACET % len(x.first_bins)], y.first_bins[FACET // len(y.first_bins)]
    return left, left + x.bins, bottom, bottom + y.bins


def outline(axes: Axes, box: tuple[float, ...], colour: str, width: float = 2, **style) -> None:
    left, right, bottom, top = box
    shape = (left, bottom), right - left, top - bottom
    axes.add_patch(Rectangle(*shape, fill=False, edgecolor=colour, linewidth=width, **style))


def pixels_of(facet: int, margin: int = 0) -> tuple[float, ...]:
    y, x = layout.facet_region(facet)
    return x.start - margin, x.stop + margin, y.start - margin, y.stop + margin


def show(axes: Axes, title: str, values: np.ndarray, box: tuple, norm: Normalize) -> None:
    axes.imshow(values, origin="lower", extent=box, norm=norm, cmap="magma")
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_facecolor("black")


def decades(values: np.ndarray, count: int) -> LogNorm:
    return LogNorm(values.max() / 10**count, values.max())


def invert() -> tuple[np.ndarray, np.ndarray, tuple[float, ...]]:
    """The image, and one facet's spectrum with its box of bins."""
    boxes = np.array([bins_of(subgrid) for subgrid in unit.subgrids])
    (left, _, bottom, _), (_, right, _, top) = boxes.min(axis=0), boxes.max(axis=0)
    spectrum = np.zeros((top - bottom, right - left), complex)
    facets = [FacetAccumulator(layout, facet, 1) for facet in everyone]
    for i, (subgrid, (x0, x1, y0, y1)) in enumerate(zip(unit.subgrids, boxes, strict=True)):
        contributions = cut_contributions(layout, subgrid, images[i], everyone)
        spectrum[y0 - bottom : y1 - bottom, x0 - left : x1 - left] += contributions[FACET]
        for facet, contribution in zip(facets, contributions, strict=True):
            facet.add([subgrid], [contribution])
    image = np.empty((size, size))
    for i, facet in enumerate(facets):
        image[layout.facet_region(i)] = facet.finish(float(unit.tally.gridded_weight))
    return image, np.abs(spectrum), (left, right, bottom, top)


def draw() -> None:
    figure, panels = plt.subplot_mosaic("abc;ddf", figsize=(13, 9), layout="constrained")
    image, spectrum, all_bins = invert()
    index = int(np.argmin([math.dist(bins_of(s)[::2], SUBGRID_CORNER) for s in unit.subgrids]))
    subgrid, subgrid_image = unit.subgrids[index], images[index]
    margin = layout.margin_quanta * layout.quantum

    samplings = map(simulation.sampling, range(simulation.chunk_count))
    to_bins = (
        layout.cells_per_wavelength[:2]
        * layout.padded_size
        / layout.grid_cells_across
        / SPEED_OF_LIGHT
    )
    u, v = np.hstack(
        [
            np.kron((s.uvw[:, :2] * fold_signs(s.uvw)[:, None] * to_bins).T, s.frequencies)
            for s in samplings
        ]
    )
    middle_u, middle_v = np.reshape(bins_of(subgrid), (2, 2)).mean(axis=1)
    near = middle_u - 70, middle_u + 70, middle_v - 70, middle_v + 70
    counts = np.histogram2d(v, u, 400, [near[2:], near[:2]])[0]
    show(panels["a"], "1  Samples, and the subgrids that hold them", counts, near, LogNorm())
    for other in unit.subgrids:
        outline(panels["a"], bins_of(other), "white", 0.5, alpha=0.6)

    covered = (-margin, 2 * layout.centre_pixel + margin) * 2
    title = f"2  One subgrid's image: {subgrid_image.shape[1]} x {len(subgrid_image)} points"
    show(panels["b"], title, np.abs(subgrid_image), covered, PowerNorm(0.6))
    outline(panels["b"], pixels_of(FACET, margin), FACET_COLOUR, linestyle="--")

    contribution = np.abs(cut_contributions(layout, subgrid, subgrid_image, [FACET])[0])
    title = "3  Its contribution to one facet (9 decades)"
    show(panels["c"], title, contribution, bins_of(subgrid), decades(contribution, 9))

    title = f"4  That facet's spectrum: the sum of {len(unit.subgrids)} contributions (7 decades)"
    show(panels["d"], title, spectrum, all_bins, decades(spectrum, 7))

    stretch = PowerNorm(0.5, 0, np.percentile(image, 99.9))
    show(panels["f"], "5  Sixteen facets, each folded alone", image, (0, size) * 2, stretch)
    for facet in everyone:
        outline(panels["f"], pixels_of(facet), "white", 0.5, alpha=0.6)

    for name in "ad":
        outline(panels[name], bins_of(subgrid), SUBGRID_COLOUR)
    for name in "bf":
        outline(panels[name], pixels_of(FACET), FACET_COLOUR)
        panels[name].set(xlabel="x, pixels", ylabel="y")
    for name in "acd":
        panels[name].set(xlabel="u, bins", ylabel="-v")
    figure.savefig(Path(__file__).with_suffix(".png"), dpi=90)


if __name__ == "__main__":
    draw()
