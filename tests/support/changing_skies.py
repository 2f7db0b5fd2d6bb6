"""Seeded skies that change with time or frequency, and transmitters that only seem to.

A self-calibration must keep the first out of its gains, and the second out of its image.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.signal import detrend

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy
from tests.support.inline_runs import Finished
from tests.support.random_skies import NOISE, Case, Source

LAYOUTS = "compact", "Y", "cored"
SIGNALS = "wandering", "steady", "ground", "satellite", "several", "nearby"
SHAPES = "sine", "ramp", "step", "eclipse", "flicker", "flare"
KINDS = "transmitter", "beside", "variable", "absorption", "limited", "steady"


class Transmitter(NamedTuple):
    """Interference that reaches all the antennas, each with a phase of its own.

    | signal    | its phases                                                        |
    |-----------|-------------------------------------------------------------------|
    | wandering | are new in each dump                                              |
    | steady    | never change                                                      |
    | ground    | follow a delay to each antenna, and the tracking of the field     |
    | satellite | are those of a far point that moves                               |
    | several   | are those of three wandering ones together                        |
    | nearby    | wander, and the antennas hear it with very unequal strength       |
    | local     | wander, and only six antennas hear it. No case is drawn with it   |
    """

    signal: str
    sigmas: float  # of one sample
    dumps: range
    channels: range


class Weather(NamedTuple):
    """A spell in which every antenna has a further error of phase."""

    dumps: range
    degrees: float


class Change(NamedTuple):
    """What one of a case's sources has beyond its steady flux, as a share of that."""

    source: int
    axis: str  # "time" or "frequency"
    shares: tuple[float, ...]  # [dump] or [channel]


@dataclass(frozen=True)
class ChangingCase(Case):
    """A case whose sky, weather or interference changes."""

    transmitters: tuple[Transmitter, ...] = ()
    change: Change | None = None
    ripple: float = 0.0  # of each antenna's bandpass
    drift: float = 0.0  # the rms log amplitude that all the antennas share in a dump
    weather: Weather | None = None
    idle: int = 0  # antennas that are listed, and have no data
    max_reads: float | None = None

    @classmethod
    def of(cls, kind: str, seed: int) -> "ChangingCase":
        """Draw a case of one of the `KINDS`. Six seeds in a row have every signal and shape."""
        dice = np.random.default_rng([seed, 2, KINDS.index(kind)])
        sizes = [12, 20, 27, 40, 64] if kind in ("transmitter", "beside") else [32, 40, 64]
        antennas = int(dice.choice(sizes))
        channels = {"absorption": 64, "limited": 128, "variable": 8}.get(kind, 16)
        dumps = 8 if channels > 16 else 16 if antennas == 64 else 24
        fluxes = np.geomspace(10 ** dice.uniform(0, 0.7), 0.05, dice.integers(4, 9))
        cells = dice.permutation(np.indices((4, 4)).reshape(2, -1).T - 1.5)
        places = 27 * (cells + dice.uniform(-0.2, 0.2, cells.shape))
        sources = [Source(*place, flux) for place, flux in zip(places, fluxes, strict=False)]
        if dice.random() < 0.4 or kind == "limited":
            sources.append(Source(*places[-1] / 2, 0.3 * fluxes[0], dice.uniform(6, 16)))
        case = cls(
            seed,
            tuple(sources),
            str(dice.choice(LAYOUTS)),
            antennas,
            dumps,
            channels,
            (1.45e9 * (1 - (0.4 if kind == "limited" else dice.choice([0.01, 0.07]))), 1.45e9),
            dice.choice([0.3, 2, 6, 8]) if kind == "transmitter" else dice.uniform(2, 8),
            degrees=float(dice.choice([4, 15, 15, 25])),
            amplitude=float(dice.choice([0, 0.05])),
            steady=dice.choice([0, 0.5, 0.9]),
            extras=(kind,),
        )
        if kind in ("transmitter", "beside"):
            case = case._with_transmitter(dice)
        if kind == "beside":  # a line or a flare
            when = {"dump": int(dice.integers(dumps))} if seed % 2 else {"channel": 2}
            own = Source(*places[-2], dice.uniform(0.1, 0.5), dice.choice([0, 0, 5]), **when)
            return replace(case, sources=(*sources, own), extras=(*case.extras, *when))
        if kind == "variable" or (kind == "limited" and seed % 2):
            case = case._with_variable(dice)
        if kind == "absorption":
            across = (np.arange(channels) - dice.uniform(12, 52)) / dice.uniform(0.7, 3)
            dip = -dice.choice([0.05, 0.15, 0.5]) * np.exp(-(across**2) / 2)
            change = Change(int(dice.choice([0, 0, 1])), "frequency", tuple(dip))
            case = replace(case, change=change, ripple=dice.choice([0, 0.02, 0.02]))
        if kind == "steady":  # whose gains truly share a change
            return replace(case, drift=0.05, ripple=0.02, amplitude=0.05)
        return replace(case, max_reads=dice.choice([6.3, 10])) if kind == "limited" else case

    @classmethod
    def cored(cls, seed: int) -> "ChangingCase":
        """Draw a variable core in a halo, on an array that has a dense core too."""
        dice, turns = np.random.default_rng(seed), np.linspace(-1, 1, 12)
        x, y = dice.uniform(-30, 30, 2)
        core = Source(x, y, dice.uniform(1, 4))
        halo = Source(x - 1, y + 2, 5, dice.uniform(12, 22))
        others = (Source(*dice.uniform(-54, 54, 2), flux) for flux in (0.8, 0.1, 0.06, 0.03))
        change = Change(0, "time", tuple(0.2 * turns if seed % 2 else 0.3 * np.sin(4 * turns)))
        sky = core, halo, *others
        return cls(seed, sky, "cored", 32, 12, hours=5, degrees=15, amplitude=0.05, change=change)

    def _with_transmitter(self, dice: np.random.Generator) -> "ChangingCase":
        dumps, channels = [(8, 1), (self.dumps, 1), (1, self.channels), (3, 8)][dice.integers(4)]
        first, low = dice.integers([self.dumps - dumps + 1, self.channels - channels + 1])
        signal, sigmas = SIGNALS[self.seed % len(SIGNALS)], 10 ** dice.uniform(1, 2.3)
        own = Transmitter(signal, sigmas, range(first, first + dumps), range(low, low + channels))
        named = f"{signal} {dumps}x{channels} at {sigmas:.0f}"
        return replace(self, transmitters=(own,), extras=(*self.extras, named))

    def _with_variable(self, dice: np.random.Generator) -> "ChangingCase":
        x, shape = np.linspace(0, 1, self.dumps), SHAPES[self.seed % len(SHAPES)]
        curve = {
            "sine": np.sin(dice.uniform(5, 15) * x),
            "ramp": 2 * x - 1,
            "step": np.sign(x - dice.uniform(0.3, 0.7)),
            "eclipse": -1.5 * (np.abs(x - dice.uniform(0.3, 0.7)) < 0.15),
            "flicker": dice.uniform(-1, 1, self.dumps),
            "flare": 3 * np.exp(-(((x - dice.uniform(0.2, 0.8)) / 0.1) ** 2)),
        }[shape] * dice.choice([0.2, 0.5])
        change = Change(int(dice.choice([0, 1, 2])), "time", tuple(curve))
        named = f"{shape} of {np.ptp(curve):.1f} on {change.source}"
        return replace(self, change=change, extras=(*self.extras, named))

    def selfcal(self) -> Finished:
        return self.service.selfcal(**self.request, strategy=Strategy(max_reads=self.max_reads))

    def observe(self) -> tuple[Pointing, Contents, Chunk]:
        pointing, contents, whole = super().observe()
        sampling, dice = whole.sampling, np.random.default_rng([self.seed, 3])
        bandpass = self._bandpass(dice)
        shared = np.exp(2 * self.drift * dice.normal(size=self.dumps))
        noise = self._noise if self.ripple or self.drift else 0
        first, second = sampling.antennas.T
        data = (whole.visibilities - noise) * bandpass[first] * bandpass[second].conj()
        data = data * (shared / shared.mean())[self._dumps, None] + noise
        if spell := self.weather:
            phases = np.radians(spell.degrees) * dice.normal(size=(self.dumps, self.antennas))
            errors = phases[self._dumps, first] - phases[self._dumps, second]
            data *= np.exp(1j * errors * np.isin(self._dumps, spell.dumps))[:, None]
        for each in self.transmitters:
            is_on = np.outer(*map(np.isin, (self._dumps, range(self.channels)), each[2:]))
            loudness = each.sigmas * NOISE * math.sqrt(data.size)
            data += loudness * is_on * self._heard(each.signal, sampling, dice)
        names = *contents.antennas, *(f"idle-{each}" for each in range(self.idle))
        contents = replace(contents, antennas=names)
        return pointing, contents, replace(whole, visibilities=data.astype(np.complex64))

    def noise_and_flux(self, run: Finished) -> tuple[float, float]:
        """Return the rms of an image's empty sky in sigmas, and the error of its sources' peaks.

        A changing source should have its mean flux.
        """
        sources = list(self.sources)
        if change := self.change:
            own = sources[change.source]
            sources[change.source] = own._replace(flux=own.flux * (1 + np.mean(change.shares)))
        empty = run.image[self._image(sources, run.beam) < NOISE / 3]
        flux = replace(self, sources=tuple(sources)).errors(run).flux
        return math.sqrt(np.mean(empty**2)) / NOISE, flux

    def share_kept(self, run: Finished) -> float:
        """Return the share of its change that a source has after `--gains` and `--subtract`.

        The very noise that was added is taken out.
        """
        assert self.change
        sampling = self.observe()[2].sampling
        source, shares = self.sources[self.change.source], self._shares()
        wave = super()._visibilities(source, sampling.uvw, sampling.frequencies, self._dumps)
        seen, weights = np.zeros((2, *wave.shape))
        for each in self.service.residuals(run):
            at = each.sampling
            own = at.rows, slice(at.first_channel, at.first_channel + at.shape[1])
            seen[own] = ((each.visibilities - self._noise[own]) * wave[own].conj()).real
            weights[own] = each.weights
        powers = weights * np.abs(wave) ** 2
        swing = shares - np.average(np.broadcast_to(shares, wave.shape), weights=powers)
        return float(np.sum(weights * seen * swing) / np.sum(powers * swing**2))

    def share_kept_by_true_gains(self) -> float:
        """Return `share_kept` after only cleaning, of the same data without their errors."""
        flawless = replace(self, degrees=0, amplitude=0, ripple=0, drift=0)
        return flawless.share_kept(flawless.service.clean(**self.request, cleaning=FINAL_CLEANING))

    def share_of_ripple(self) -> float:
        """Return what the mean of the antennas' ripples adds to a line's `share_kept`, if it stays.

        The model takes the ripple's slope.
        """
        assert self.change
        bandpass = self._bandpass(np.random.default_rng([self.seed, 3]))
        shared = detrend(2 * np.log(np.abs(bandpass)).mean(axis=0))
        swing = self.change.shares - np.mean(self.change.shares)
        return float(shared @ swing / (swing @ swing))

    def _bandpass(self, dice: np.random.Generator) -> np.ndarray:
        """Draw the [antenna, channel] gains that never change."""
        turns = np.arange(self.channels) / 30 + dice.random((self.antennas, 1))
        return 1 + self.ripple * np.exp(2j * np.pi * turns)

    @cached_property
    def _noise(self) -> np.ndarray:
        empty = replace(self, sources=(Source(0, 0, 0),), change=None)
        return Case.observe(empty)[2].visibilities

    @property
    def _dumps(self) -> np.ndarray:
        return np.arange(self.dumps).repeat(math.comb(self.antennas, 2))

    def _shares(self) -> np.ndarray:
        assert self.change
        shares = np.array(self.change.shares)
        return shares[self._dumps, None] if self.change.axis == "time" else shares[None]

    def _visibilities(self, source: Source, *sampling: np.ndarray) -> np.ndarray:
        values = super()._visibilities(source, *sampling)
        changes = self.change and source == self.sources[self.change.source]
        return values * (1 + self._shares()) if changes else values

    def _heard(self, signal: str, sampling: Sampling, dice: np.random.Generator) -> np.ndarray:
        """Return a transmitter's [row, channel] visibilities, of about unit size."""
        waves, (first, second) = sampling.frequencies / SPEED_OF_LIGHT, sampling.antennas.T
        if signal == "several":
            return sum(self._heard("wandering", sampling, dice) for _ in range(3)) / math.sqrt(3)
        if signal == "satellite":
            angles = dice.uniform(0, math.tau) + 0.05 * self._dumps
            paths = 0.3 * (sampling.uvw[:, :2] * np.c_[np.cos(angles), np.sin(angles)]).sum(axis=1)
            return np.exp(2j * np.pi * np.outer(paths, waves))
        if signal == "ground":
            metres = np.abs(sampling.uvw).max() * dice.random(self.antennas)
            paths = metres[first] - metres[second] - sampling.uvw[:, 2]
            return np.exp(2j * np.pi * np.outer(paths, waves))
        voltages = np.exp(2j * np.pi * dice.random((self.dumps, self.antennas)))
        voltages *= np.exp(0.6 * dice.normal(size=self.antennas)) if signal == "nearby" else 1
        voltages[:, 6:] *= signal != "local"
        dumps = self._dumps * (signal != "steady")
        return (voltages[dumps, first] * voltages[dumps, second].conj())[:, None]
