"""Small, uneven observations in which every chunk matters.

The visibilities are noise, so no chunk resembles another. Sizes and weights vary widely, but the
slightest chunk still changes the image by far more than the tolerance.
"""

from bisect import bisect_left
from dataclasses import dataclass

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.planning import PlanOptions, WorkerResources, make_plan

FIELD = 0.2  # radians
FREQUENCIES = np.linspace(1.0e9, 1.05e9, 16)
POINTING = Pointing(1.0, -0.5, float(FREQUENCIES.mean()), float(np.ptp(FREQUENCIES)))


@dataclass(frozen=True)
class Shape:
    """The size of a user's jobs."""

    pixels: int = 512
    chunks: int = 60
    rows: int = 60  # of a typical chunk
    facets: tuple[int, ...] = (4, 9)
    subgrids: int = 256
    checkpoint_seconds: tuple[float, ...] = (0.2, 0.5, 1.5)
    depth: float = (
        0.3  # the spread of the chunks in w, as a share of their distance from the centre
    )
    parcel: int = 1  # chunks in a request
    room: tuple[int, int] | None = None  # nodes, and bytes for each facet worker, if those are few

    @property
    def image(self) -> ImageGeometry:
        return ImageGeometry(self.pixels, FIELD / self.pixels)


CROWDED = Shape(depth=5.0, parcel=7)
"""Some ten w-planes, sent as the real client sends them. Its cluster gets the `tight_cap`."""


def tight_cap(shape: Shape, nodes: int) -> int:
    """The least bytes in which a facet worker holds its share of any one run, with three slots.

    The planner is asked at each cap, because what it sets aside depends on the cap.
    """
    chunks = observe(shape, np.random.default_rng(0))

    def suffices(mebibytes: int) -> bool:
        return _fewest_slots(shape, chunks, nodes, mebibytes * 2**20) >= 3

    assert suffices(1024), "These runs have too few w-planes to be crowded."
    return bisect_left(range(1024), True, key=suffices) * 2**20


def _fewest_slots(shape: Shape, chunks: list[Chunk], nodes: int, facet_bytes: int) -> int:
    """The fewest slots for w-planes that any run of these chunks gets, or 0 if one is refused."""
    samplings = [chunk.sampling for chunk in chunks]
    boxes = np.concatenate([footprints(each.uvw, [each.frequencies]) for each in samplings])
    options = [PlanOptions(facets=facets, subgrids=shape.subgrids) for facets in shape.facets]
    resources = WorkerResources(nodes, nodes, 2**30, facet_bytes)
    try:
        return min(make_plan(shape.image, boxes, resources, each).slots for each in options)
    except BadInputError:
        return 0


def observe(shape: Shape, random: np.random.Generator) -> list[Chunk]:
    """Draw an observation. Where room is short, draw again until its runs would be accepted."""
    while True:
        chunks = _draw_chunks(shape, random)
        if shape.room is None or _fewest_slots(shape, chunks, *shape.room):
            return chunks


def _draw_chunks(shape: Shape, random: np.random.Generator) -> list[Chunk]:
    """Chunks crowd the centre of the grid, and the outermost reach beyond its edge."""
    edge = SPEED_OF_LIGHT / FREQUENCIES[-1] / (2 * shape.image.pixel)
    chunks, first_row = [], 0
    for radius in random.permutation(np.linspace(0.1, 1, shape.chunks) ** 2):
        rows = round(shape.rows * 4 ** random.uniform(-1, 1))
        angle = random.uniform(0, np.pi)
        centre = radius * np.array([np.cos(angle), np.sin(angle), random.normal(0, shape.depth)])
        uvw = edge * (centre + random.uniform(-0.08, 0.08, (rows, 3)))
        samples = rows, len(FREQUENCIES)
        noise = random.normal(size=samples) + 1j * random.normal(size=samples)
        # Whole numbers, so that their sum is exact in any order. 0 is a flag.
        weights = random.integers(0, 8, samples) * random.integers(1, 5)
        sampling = Sampling(uvw, FREQUENCIES, first_row + np.arange(rows))
        chunks.append(Chunk(sampling, noise.astype(np.complex64), weights.astype(np.float32)))
        first_row += rows
    return chunks
