"""Several nights on one field, which each have their own gains, noise and length of track."""

from dataclasses import dataclass, fields, replace

import numpy as np

from skyfacet.data.chunks import Chunk
from skyfacet.data.contents import Contents
from skyfacet.data.sky import Pointing
from tests.support.random_skies import Case, Source


@dataclass(frozen=True)
class Night(Case):
    """A case that is observed `draw` days later."""

    tilt: float = 0.0  # radians for each pixel: the rms of each antenna's slope of phase

    @classmethod
    def of(cls, case: Case, count: int) -> list["Night"]:
        own = cls(**{each.name: getattr(case, each.name) for each in fields(Case)})
        return [replace(own, draw=1 + n, hours=case.hours * (1 - n / 10)) for n in range(count)]

    def observe(self) -> tuple[Pointing, Contents, Chunk]:
        pointing, contents, whole = super().observe()
        later = 86164.0 * self.draw
        times, dumps = (tuple(later + e for e in each) for each in (contents.times, contents.dumps))
        sampling = replace(whole.sampling, times=later + whole.sampling.times)
        return (
            pointing,
            replace(contents, times=times, dumps=dumps),
            replace(whole, sampling=sampling),
        )

    def _gains(self, dice: np.random.Generator) -> np.ndarray:
        return super()._gains(np.random.default_rng([self.seed, 2, self.draw]))

    def _visibilities(
        self, source: Source, uvw: np.ndarray, frequencies: np.ndarray, dumps: np.ndarray
    ) -> np.ndarray:
        slopes = np.random.default_rng([self.seed, 3]).normal(size=(self.dumps, self.antennas, 2))
        phases = self.tilt * slopes @ [source.x, source.y]
        first, second = np.tile(np.triu_indices(self.antennas, 1), self.dumps)
        turns = np.exp(1j * (phases[dumps, first] - phases[dumps, second]))
        return super()._visibilities(source, uvw, frequencies, dumps) * turns[:, None]
