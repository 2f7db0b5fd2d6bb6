"""Seeded steady skies behind an ionosphere, which gives each source phases of its own."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from tests.support.inline_runs import Finished
from tests.support.random_skies import Case, Source

KINDS = "screen", "storm", "shifts", "jumps"
_WAVES = 64


@dataclass(frozen=True)
class ScreenedCase(Case):
    """A case in which the phases differ from source to source, and from dump to dump.

    | kind   | each dump has                                                               |
    |--------|-----------------------------------------------------------------------------|
    | screen | a new layer with Kolmogorov's spectrum                                      |
    | storm  | likewise, but three dumps have one that is six times as strong as the rest  |
    | shifts | a new shift of each source                                                  |
    | jumps  | likewise, with three such dumps                                             |
    """

    kind: str = "screen"
    screen: float = 0.0  # rms degrees that differ both between antennas and between sources
    footprint: float = 0.3  # of the image on the layer, in widths of the array

    @classmethod
    def of(cls, seed: int, screen: float, extended: float = 0.0) -> "ScreenedCase":
        """Draw 10 to 40 sources, of which the brightest has 60 to 3,000 sigmas.

        A share of them is `extended` by up to three beams. Four seeds in a row have every kind.
        """
        dice = np.random.default_rng([seed, 5])
        antennas, count = int(dice.choice([32, 32, 64, 128])), int(dice.integers(10, 41))
        fluxes = np.geomspace(brightest := 0.06 * 50 ** dice.random(), brightest**0.5 / 15, count)
        cells = dice.permutation(np.indices((7, 7)).reshape(2, -1).T - 3.0)[:count]
        places = 16 * (cells + dice.uniform(-0.2, 0.2, cells.shape))
        widths = dice.uniform(2, 12, count) * (dice.random(count) < extended)
        return cls(
            seed,
            tuple(map(Source, *places.T, fluxes, widths)),
            str(dice.choice(["compact", "Y", "cored"])),
            antennas,
            {32: 24, 64: 16, 128: 10}[antennas],
            8,
            (1.45e9 * (1 - dice.choice([0.02, 0.1, 0.3])), 1.45e9),
            degrees=15,
            amplitude=float(dice.choice([0, 0.05])),
            extras=(f"{count} from {brightest:.2f} Jy", kind := KINDS[seed % 4], f"{screen:g}"),
            kind=kind,
            screen=screen,
            footprint=dice.choice([0.15, 0.5, 2]),
        )

    def peaks_lost(self, run: Finished) -> float:
        """Return the median share of their peaks that all but the eight brightest sources lack."""
        truth, half = self._image(self.sources, run.beam), self.size // 2
        places = np.rint([(e.y + half, e.x + half) for e in self.sources[8:]]).astype(int).T
        return float(1 - np.median(run.image[*places] / truth[*places]))

    def _visibilities(
        self, source: Source, uvw: np.ndarray, frequencies: np.ndarray, dumps: np.ndarray
    ) -> np.ndarray:
        values = super()._visibilities(source, uvw, frequencies, dumps)
        if source not in self._phases:  # there is no ionosphere
            return values
        first, second = np.triu_indices(self.antennas, 1)
        phases = self._phases[source]
        errors = (phases[:, first] - phases[:, second]).reshape(-1, 1)
        return values * np.exp(1j * errors * frequencies.mean() / frequencies)

    @cached_property
    def _phases(self) -> dict[Source, np.ndarray]:
        """Each source's [dump, antenna] phases, in the middle of the band."""
        if not (self.screen and len(self.sources) > 1):
            return {}
        same = np.random.default_rng([self.seed, 1])
        same.uniform()  # the declination, which `observe` draws before the places
        ground, dice = self._places(same), np.random.default_rng([self.seed, 6])
        ground /= 2 * np.abs(ground).max()
        if self.kind in ("shifts", "jumps"):
            slopes = dice.normal(size=(len(self.sources), self.dumps, 1, 2)) @ [1, 1j]
            phases = (slopes * ground.conj()).real
        else:
            sights = np.array([complex(each.x, each.y) for each in self.sources]) / self.size
            phases = np.stack([self._layer(dice, ground, sights) for _ in range(self.dumps)], 1)
        phases -= phases.mean(axis=0)
        phases -= phases.mean(axis=2, keepdims=True)
        if self.kind in ("storm", "jumps"):
            phases[:, self.dumps // 3 :][:, :3] *= 6
        phases *= math.radians(self.screen) / phases.std()
        return dict(zip(self.sources, phases, strict=True))

    def _layer(self, dice: np.random.Generator, ground: np.ndarray, sights: np.ndarray):
        lengths = self.footprint * np.geomspace(0.5, 6, _WAVES)
        waves = math.tau / lengths * np.exp(2j * np.pi * dice.random(_WAVES))
        heights = lengths ** (5 / 6) * np.exp(2j * np.pi * dice.random(_WAVES))
        below, aside = (
            np.exp(1j * np.outer(each, waves).real) for each in (ground, self.footprint * sights)
        )
        return ((aside * heights) @ below.T).real
