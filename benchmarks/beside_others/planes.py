"""Cubes and snapshots beside WSClean's.

WSClean runs as one process for each core, each with its share of the planes and its own default
accuracy, which is the fastest way that we know.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from benchmarks.beside_others.row import ACCURACY, DEEP_CLEANING, Row, require
from skyfacet import reference


@dataclass(frozen=True)
class Planes(Row):
    """A plane for each channel, or with `snapshots` for each dump."""

    snapshots: bool = False
    cleaned: bool = False

    def options(self) -> dict[str, float]:
        if self.snapshots:
            data = {"channels": self.about(512), "dumps": self.scaled(32)}
        else:
            data = {"channels": self.scaled(24 if self.cleaned else 96), "dumps": self.about(120)}
        return data | {"antennas": self.about(64), "size": 1024, "field": 2, "noise": 5}

    def ours(self) -> str:
        return self.our_imaging(*self._settings(self._planes))

    def theirs(self) -> list[str]:
        selection = "interval" if self.snapshots else "channel-range"
        others = () if self.cleaned else ("weight natural", "no-dirty")
        return [
            self.their_imaging(1, *self._settings(own), *others, f"{selection} {own[0]} {own.stop}")
            for own in self._shares
        ]

    def judge(self) -> str:
        """Compare one plane, which is drawn at random."""
        plane, image = int(self.dice.choice(self._planes)), self.sky.image
        scheme, sizes = "briggs" if self.cleaned else "natural", (image.size, image.pixel)
        blocks = list(reference.weighted(list(self._blocks(plane)), *sizes, scheme))
        true = reference.invert_blocks(blocks, *sizes)
        dirty = self._both(plane, "dirty" if self.cleaned else "image")
        ours, theirs = (reference.error(each, true) for each in dirty)
        if not self.cleaned:
            return require(ours <= ACCURACY, f"errors {ours:.0e} and {theirs:.0e}")
        models, residuals = self._both(plane, "model"), self._both(plane, "residual")
        left = reference.minus_model(blocks, models[0], image.pixel)
        wrong = np.abs(residuals[0] - reference.invert_blocks(left, *sizes)).max()
        ours, depth = max(ours, wrong / true.max()), residuals[0].std() / residuals[1].std()
        found = f"errors {ours:.0e} and {theirs:.0e}, our residual's rms is {depth:.2f} of theirs"
        return require(ours <= ACCURACY and depth < 1.05, found)

    @property
    def _planes(self) -> range:
        return range(self.sky.tracks.dumps if self.snapshots else len(self.sky.frequencies))

    @property
    def _shares(self) -> list[range]:
        cores = self.bench.cores
        edges = {len(self._planes) * each // cores for each in range(cores + 1)}
        return [range(*ends) for ends in pairwise(sorted(edges))]

    def _settings(self, planes: range) -> tuple[str, ...]:
        cleaning = (*DEEP_CLEANING, "niter 100000") if self.cleaned else ()
        return f"{'intervals' if self.snapshots else 'channels'}-out {len(planes)}", *cleaning

    def _both(self, plane: int, product: str) -> list[np.ndarray]:
        place, share = next(each for each in enumerate(self._shares) if plane in each[1])
        images = []
        for folder, own in ("ours", self._planes), (f"theirs/{place}", share):
            label = f"{'t' * self.snapshots}{own.index(plane):04}-" * (len(own) > 1)
            images.append(self.pixels(f"{folder}/out-{label}{product}.fits"))
        return images

    def _blocks(self, plane: int) -> Iterator[reference.Block]:
        one, every = slice(plane, plane + 1), slice(None)
        dumps, band = (one, every) if self.snapshots else (every, one)
        for each in self.sky.dumps(dumps):
            weights = np.broadcast_to(each.weights, each.visibilities.shape)
            samples = (array[:, band].copy() for array in (each.visibilities, weights))
            yield each.uvw, self.sky.frequencies[band], *samples
