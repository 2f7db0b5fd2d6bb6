"""Invert and predict on one grid, for samples that are all in memory and too few to pay for towers.

Each sample's own kernel applies its w term, so a narrow field needs one FFT or a few, where towers
need one for each of many layers. A sample costs more than it does there. See journal/one-grid.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.one_grid import _native
from skyfacet.transform.one_grid.kernels import TAPERS, ChirpKernels, cells_across, kernels_for
from skyfacet.transform.one_grid.nodes import Nodes, nodes_of
from skyfacet.transform.rows import channels_on_grid
from skyfacet.transform.towers import Workspace
from skyfacet.transform.units import MODEL_OVERFLOWS

ACCURACY = 1e-6
"""It is as accurate as the towers that are planned for this."""

_MOST_PLANES = 255

# Seconds, as journal/one-grid.md has measured them.
_CHANNEL, _SAMPLE, _TAP, _PLANE_PIXEL = 25e-9, 40e-9, 0.35e-9, 9e-9


@dataclass(frozen=True)
class OneGrid:
    """The transform of some samples, whose w-planes are twice `reach` pieces of the kernels apart.

    Attributes:
        seconds: An estimate, for one direction.
    """

    image: ImageGeometry
    taper: Kernel
    reach: int
    seconds: float

    @classmethod
    def fastest(
        cls, image: ImageGeometry, samplings: Sequence[Sampling], alias: float = 1.0
    ) -> "OneGrid | None":
        """Choose the w-planes for some chunks, unless the field is too wide or w is too large.

        Its kernels err by no more than `alias`, if any do.
        """
        taper = next((each for each in TAPERS if each.worst_relative_error <= alias), TAPERS[-1])
        kernels = kernels_for(image, taper)
        supports = np.array([support for support, _ in kernels.pieces])
        counts = np.zeros(1)  # of samples, by their piece of |w|
        for each, nodes in ((e, nodes) for e in samplings for nodes in nodes_of(e, image)):
            rate = each.frequencies.max() / SPEED_OF_LIGHT / kernels.piece_width
            pieces = np.abs(each.uvw[nodes.rows, 2]) * rate
            if (highest := pieces.max(initial=0)) >= _MOST_PLANES * len(supports):
                return None
            counts = np.pad(counts, (0, max(int(highest) + 1 - len(counts), 0)))
            rows = np.bincount(pieces.astype(np.intp), minlength=len(counts))
            counts += nodes.count * rows
        pieces = np.flatnonzero(counts)
        weighing = _CHANNEL * sum(math.prod(each.shape) for each in samplings)

        def with_reach(reach: int) -> "OneGrid":
            planes, offsets = np.divmod(pieces + reach, 2 * reach)
            own = supports[np.abs(offsets + 0.5 - reach).astype(np.intp)]
            seconds = weighing + counts[pieces] @ (_SAMPLE + _TAP * own * (own + _native.WIDEST))
            count = 2 * len(np.unique(planes)) - (0 in planes)
            return cls(image, taper, reach, float(seconds + _PLANE_PIXEL * count * image.size**2))

        reaches = {math.ceil(len(supports) / 1.3**k) for k in range(8)}
        grids = [with_reach(each) for each in sorted(reaches) if each * _MOST_PLANES >= len(counts)]
        return min(grids, key=lambda each: each.seconds, default=None)

    @staticmethod
    def scratch_bytes(image: ImageGeometry, samples: int) -> int:
        """Return what it takes of a workspace."""
        rows = cells_across(image.size) // 2 + 2 * _native.MARGIN + _native.WIDEST
        return 16 * rows * (image.size + _native.WIDEST) + _native.SAMPLE_BYTES * samples

    def invert(
        self, chunks: Sequence[Chunk], workspace: Workspace
    ) -> tuple[NDArray[np.float64], Tally]:
        """Return the [y, x] sums of W Re(V exp(-i phase)), and the tally of the chunks."""
        pixels, blocks, tally = self._new_pixels(), [], Tally()
        for chunk in chunks:
            corrected = chunk.with_gain_factors_applied()
            for nodes in nodes_of(chunk.sampling, self.image):
                blocks.append((*_where(chunk.sampling, nodes), *nodes.from_channels(corrected)))
            waves = np.sort(chunk.sampling.frequencies) / SPEED_OF_LIGHT
            counts = channels_on_grid(chunk.sampling.uvw, waves, self.image.pixel)
            off_grid = chunk.visibilities.size - int(counts.sum())
            is_all = not (off_grid or chunk.whole)
            weight = chunk.weight_sum if is_all else float(chunk.channel_weights(counts).sum())
            tally += replace(chunk.tally, off_grid=off_grid, gridded_weight=Fraction(weight))
        self._run(False, blocks, pixels, workspace)
        return pixels[:, : self.image.size], tally

    def predict(
        self, model: NDArray[np.floating], samplings: Sequence[Sampling], workspace: Workspace
    ) -> list[NDArray[np.complex64]]:
        """Return each chunk's [row, channel] visibilities in Jy, of a [y, x] model in Jy/pixel.

        Samples off the grid are 0.
        """
        pixels, found = self._new_pixels(), [np.empty(e.shape, np.complex64) for e in samplings]
        pixels[:, : self.image.size] = model
        parts = [(k, e) for k, own in enumerate(samplings) for e in nodes_of(own, self.image)]
        places = (_where(samplings[chunk], nodes) for chunk, nodes in parts)
        blocks = [(uvw, k, np.zeros((len(uvw), len(k)), np.complex64), None) for uvw, k in places]
        self._run(True, blocks, pixels, workspace)
        with np.errstate(over="ignore", invalid="ignore"):
            for (chunk, nodes), (*_, values, _) in zip(parts, blocks, strict=True):
                found[chunk][nodes.rows] = nodes.to_channels(values)
        if not all(np.isfinite(each.view(np.float32)).all() for each in found):
            raise BadInputError(MODEL_OVERFLOWS)
        return found

    @property
    def _kernels(self) -> ChirpKernels:
        return kernels_for(self.image, self.taper)

    def _new_pixels(self) -> NDArray[np.float64]:
        return np.zeros((self.image.size, len(self._kernels.correction)))

    def _run(
        self,
        predicts: bool,
        blocks: Sequence[tuple[Any, ...]],
        pixels: NDArray[np.float64],
        workspace: Workspace,
    ) -> None:
        kernels, samples = self._kernels, sum(each[2].size for each in blocks)
        _native.run(
            predicts,
            blocks,
            kernels.pieces[: self.reach],
            kernels.piece_width,
            kernels.middle_drop,
            self.image.pixel,
            kernels.cells,
            kernels.correction,
            pixels,
            workspace.scratch(self.scratch_bytes(self.image, samples)),
        )


def _where(sampling: Sampling, nodes: Nodes) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    return np.ascontiguousarray(sampling.uvw[nodes.rows]), nodes.frequencies / SPEED_OF_LIGHT
