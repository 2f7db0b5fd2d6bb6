"""Seeded random observations of known skies, by direct sum, and how near an image is to the truth.

They have what the product's simulator lacks: east-west and Y-shaped arrays, few antennas, sources
on the edge and far outside, lines and flares, and crowded fields on large arrays.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.ordering import channel_blocks, group_rows
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, Beam, ImageGeometry, Pointing
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.inline_runs import Finished, InlineService

PIXEL = math.radians(10 / 3600)
NOISE = 1e-3
"""In Jy/beam, with natural weights."""

NEAR_IDEAL = 1.5
"""An image with more than this many times the error that the true gains give needs better gains."""

EXTRAS = "edge", "far", "line", "flare", "diffuse", "interference", "max-uv", "min-uv", "taper"
_DIVERGED = 1.3  # times the lowest rms that a run's cycles have had
_LATITUDE = math.radians(-30.7)


class Source(NamedTuple):
    """A point or a round Gaussian, with a flat spectrum unless it is a line."""

    x: float  # pixels from the image's middle
    y: float
    flux: float  # Jy: the mean over the band and the track
    width: float = 0.0  # at half maximum, in pixels
    channel: int | None = None  # the only one in which it shines
    dump: int | None = None  # likewise


class Errors(NamedTuple):
    """How far a restored image is from the true sky."""

    image: float  # the rms of the difference, in units of `NOISE`
    flux: float  # the sum of the errors of the sources' peaks, over the sum of those peaks
    position: float  # of the whole sky, in beams


class Trial(NamedTuple):
    """A self-calibration beside two cleans that have the settings of its own final clean."""

    cleaned: Errors  # of the data as they are
    calibrated: Errors
    ideal: Errors  # of the same data without their errors of gain
    has_gains: bool
    reads: float
    scale: float = 1.0  # see `Case.flux_scale`
    ideal_scale: float = 1.0

    @property
    def harms(self) -> list[str]:
        return harms(self.calibrated, self.cleaned)

    @property
    def own_harms(self) -> list[str]:
        """Its harms, but for those that the true gains do too, and about as much."""
        excused = set(harms(self.ideal, self.cleaned)) - set(harms(self.calibrated, self.ideal))
        return [each for each in self.harms if each not in excused]

    @property
    def needs_gains(self) -> bool:
        return self.cleaned.image > NEAR_IDEAL * self.ideal.image

    @property
    def is_near(self) -> bool:
        return self.calibrated.image <= NEAR_IDEAL * self.ideal.image

    def __str__(self) -> str:
        image, flux, position = zip(self.cleaned, self.calibrated, self.ideal, strict=True)
        return (
            "error {:.2f} > {:.2f} ({:.2f}), ".format(*image)
            + "flux {:.1%} > {:.1%} ({:.1%}), ".format(*flux)
            + "position {:.2f} > {:.2f} ({:.2f}), ".format(*position)
            + f"scale {self.scale:.3f} ({self.ideal_scale:.3f}), "
            + f"{self.reads:.1f} reads, {'gains' if self.has_gains else 'no gains'}"
            + f" HARMS {' '.join(self.harms)}" * bool(self.harms)
            + " (as the true gains do)" * bool(self.harms and not self.own_harms)
            + " GIVES UP" * (self.needs_gains and not self.has_gains)
            + " FAR" * (not self.is_near)
        )


@dataclass(frozen=True)
class Case:
    """An array, a sky and the faults of an observation."""

    seed: int
    sources: tuple[Source, ...]
    layout: str = "compact"  # or "east-west", "Y" or "cored"
    antennas: int = 20
    dumps: int = 16
    channels: int = 8
    band: tuple[float, float] = (1.35e9, 1.45e9)
    hours: float = 8.0
    size: int = 128
    degrees: float = 0.0  # of each antenna's phase errors
    amplitude: float = 0.0  # of its errors in amplitude
    steady: float = 0.0  # the share of their variance that never changes
    interference: float = 0.0  # in sigmas of one sample
    weighting: Weighting = NATURAL
    draw: int = 0  # of the noise: any other has the same array, sky and gains
    missing: float = 0.0  # the share of the rows that are left out, at random
    extras: tuple[str, ...] = ()  # only to describe it
    ionosphere: float = 0.0  # degrees rms, of phases that differ between antennas and sources
    max_reads: float | None = None  # for its self-calibration in a trial

    @classmethod
    def random(cls, seed: int) -> "Case":
        dice = np.random.default_rng([seed, 0])
        antennas, thinned = round(5 * 12.8 ** dice.random()), dice.random() < 0.25
        channels = 128 if thinned else int(dice.choice([4, 8, 16, 32]))
        rows = 440_000 // channels if thinned else dice.uniform(800, 4000)
        dumps = max(math.ceil(rows / math.comb(antennas, 2)), 4 if thinned else 8)
        width = 0.4 if thinned else dice.choice([0.01, 0.07, 0.15, 0.3])
        count, brightest = dice.integers(3, 12), 10 ** dice.uniform(-1.2, 0.5)
        fluxes = np.geomspace(brightest, max(brightest / 50, 0.015), count)
        sources = [Source(*dice.uniform(-54, 54, 2), flux) for flux in fluxes]
        extras = tuple(map(str, dice.choice(EXTRAS, dice.choice([0, 1, 1, 2]), replace=False)))
        weighting = Weighting("briggs", 0) if dice.random() < 0.3 else NATURAL
        longest = 0.25 / PIXEL
        for extra in extras:
            x, y = dice.uniform(-50, 50, 2)
            bright, faint = brightest * 10 ** dice.uniform([0, -1], [1.5, 0.3])
            if extra == "edge":
                sources.append(Source(*dice.permutation([63 + dice.uniform(-1, 10), y]), bright))
            elif extra == "far":
                place = dice.uniform(100, 500) * np.exp(2j * np.pi * dice.random())
                sources.append(Source(place.real, place.imag, bright))
            elif extra == "line":
                sources.append(Source(x, y, faint, channel=int(dice.integers(channels))))
            elif extra == "flare":
                sources.append(Source(x, y, faint, dump=int(dice.integers(dumps))))
            elif extra == "diffuse":
                sources.append(Source(x / 2, y / 2, 5 * faint, dice.uniform(8, 30)))
            elif extra == "max-uv":
                weighting = replace(weighting, max_uv=dice.uniform(0.3, 0.7) * longest)
            elif extra == "min-uv":
                weighting = replace(weighting, min_uv=dice.uniform(0.05, 0.15) * longest)
            elif extra == "taper":
                weighting = replace(weighting, taper=dice.uniform(5, 9) * PIXEL)
        degrees = dice.choice([0, 0, 0, 1, 4, 15, 30])
        return cls(
            seed,
            tuple(sources),
            str(dice.choice(["compact", "east-west", "Y"])),
            antennas,
            dumps,
            channels,
            (1.45e9 * (1 - width), 1.45e9),
            dice.uniform(6, 12),
            degrees=float(degrees),
            amplitude=min(degrees / 100, 0.1) * dice.integers(2),
            steady=dice.choice([0, 0.5, 0.9]),
            interference=10 ** dice.uniform(1, 2.5) * ("interference" in extras),
            weighting=weighting,
            extras=extras + ("thinned",) * thinned,
        )

    @classmethod
    def crowded(cls, seed: int) -> "Case":
        """Draw 20 to 80 steady points on 128 to 520 antennas, with as few dumps as will do.

        A third of the skies have one source that outshines the rest, and a quarter have a halo.
        """
        dice = np.random.default_rng([seed, 4])
        antennas = round(128 * (520 / 128) ** dice.random() ** 2)
        size, count = int(dice.choice([128, 128, 256])), int(dice.integers(20, 81))
        fluxes = np.geomspace(10 ** dice.uniform(-0.3, 0.5), 0.04, count)
        extras = ("dominant",) * (dice.random() < 1 / 3) + ("halo",) * (dice.random() < 1 / 4)
        fluxes[0] *= 5 if "dominant" in extras else 1
        places = dice.uniform(-1, 1, (count + 1, 2)) * (size / 2 - 10)
        sources = [Source(*place, flux) for place, flux in zip(places, fluxes, strict=False)]
        sources += [Source(*places[-1] / 2, fluxes[1], dice.uniform(8, 20))] * ("halo" in extras)
        return cls(
            seed,
            tuple(sources),
            str(dice.choice(["compact", "Y", "cored"])),
            antennas,
            max(round(50_000 / math.comb(antennas, 2)), 2),
            4,
            (1.45e9 * (1 - dice.choice([0.01, 0.07, 0.3])), 1.45e9),
            dice.uniform(4, 10),
            size,
            degrees=float(dice.choice([4, 15, 15, 30])),
            amplitude=float(dice.choice([0, 0.05, 0.05])),
            steady=dice.choice([0, 0.5, 0.9]),
            weighting=Weighting("briggs", 0) if dice.random() < 0.3 else NATURAL,
            extras=(f"{count} points on {size} pixels", *extras),
        )

    @classmethod
    def on_large_array(
        cls, seed: int, antennas: int, degrees: float, sigmas: float, count: int = 12
    ) -> "Case":
        """Draw steady points, the brightest of so many `sigmas`, with as few samples as will do."""
        dice = np.random.default_rng([seed, 77])
        fluxes = sigmas * NOISE / np.arange(1, count + 1)
        return cls(
            seed,
            tuple(Source(*dice.uniform(-54, 54, 2), flux) for flux in fluxes),
            str(dice.choice(["compact", "cored"])),
            antennas,
            2 if antennas > 300 else 4,
            4,
            (1.12e9, 1.45e9),
            4.0,
            degrees=degrees,
            amplitude=0.08 * (degrees > 0),
            steady=0.5,
            extras=(f"{count} points of up to {sigmas:.0f} sigmas",),
        )

    @classmethod
    def large(cls, seed: int) -> "Case":
        """Draw one of those on 260 to 2,000 antennas, mostly few, with phases of up to 80 degrees.

        One antenna sees the brightest source at 4 to 100 sigmas in a dump. A third of the runs have
        the schedule of vast data, and a fifth of the skies have an ionosphere.
        """
        dice = np.random.default_rng([seed, 5])
        antennas = round(260 * (2000 / 260) ** dice.random() ** 4)
        sigmas = 4 * 25 ** dice.random() ** 1.5 * math.sqrt(max(antennas, 600))
        degrees = float(dice.choice([0, 0, 8, 15, 25, 40, 55, 70, 80]))
        case = cls.on_large_array(seed, antennas, degrees, sigmas, int(dice.choice([12, 12, 40])))
        is_limited, is_screened, is_briggs = dice.random(3) < [1 / 3, 1 / 5, 1 / 4]
        return replace(
            case,
            ionosphere=8.0 * is_screened,
            max_reads=8 if is_limited else None,
            weighting=Weighting("briggs", 0) if is_briggs else NATURAL,
            extras=case.extras + ("limited",) * int(is_limited) + ("screen",) * int(is_screened),
        )

    def __str__(self) -> str:
        shape = f"{self.layout} {self.antennas}x{self.dumps}x{self.channels}"
        faults = f"{self.degrees:g} deg {self.amplitude:.0%}"
        return " ".join([f"{self.seed}:", shape, faults, self.weighting.scheme, *self.extras])

    @property
    def request(self) -> dict:
        """The settings that both cleaning and self-calibration take."""
        return {"image": ImageGeometry(self.size, PIXEL), "weighting": self.weighting}

    @cached_property
    def service(self) -> InlineService:
        """A service that has ingested the observation."""
        return InlineService(*self.in_chunks())

    def in_chunks(self) -> tuple[Pointing, Contents, list[Chunk]]:
        pointing, contents, whole = self.observe()
        uvw, frequencies = whole.sampling.uvw, whole.sampling.frequencies
        bands = channel_blocks(frequencies)
        chunks = [whole.take(rows, band) for rows in group_rows(uvw, frequencies) for band in bands]
        return pointing, contents, chunks

    def send(self, client: Client, name: str) -> None:
        """Ingest the observation into a real service."""
        pointing, contents, chunks = self.in_chunks()
        new = NewObservation(
            owner=client.owner, pointing=pointing, fingerprint=name, contents=contents
        )
        observation = client.open(name, new)
        for index, chunk in enumerate(chunks):
            client.put_chunk(observation, index, chunk)
        client.seal(observation, len(chunks))

    def observe(self) -> tuple[Pointing, Contents, Chunk]:
        """Simulate the observation, as one chunk whose rows are in the order of their dumps."""
        dice = np.random.default_rng([self.seed, 1])
        frequencies, declination = np.linspace(*self.band, self.channels), -dice.uniform(0.7, 1.3)
        seconds = ((np.arange(self.dumps) + 0.5) / self.dumps - 0.5) * self.hours * 3600
        pairs = np.tile(np.transpose(np.triu_indices(self.antennas, 1)), (self.dumps, 1))
        dumps = np.arange(self.dumps).repeat(len(pairs) // self.dumps)
        places = self._places(dice)
        uvw = tracked_uvw(places[pairs[:, 1]] - places[pairs[:, 0]], seconds[dumps], declination)
        uvw *= 0.25 / PIXEL * SPEED_OF_LIGHT / self.band[1] / np.hypot(*uvw.T[:2]).max()
        skies = (self._visibilities(each, uvw, frequencies, dumps) for each in self.sources)
        if self.ionosphere:
            paths = (e[dumps, pairs[:, 0]] - e[dumps, pairs[:, 1]] for e in self._screen(places))
            turns = (np.exp(1j * np.outer(e, frequencies.mean() / frequencies)) for e in paths)
            skies = map(np.multiply, skies, turns)
        data = sum(skies)
        gains = self._gains(dice)
        data *= (gains[dumps, pairs[:, 0]] * gains[dumps, pairs[:, 1]].conj())[:, None]
        dice = np.random.default_rng([self.seed, 1, self.draw]) if self.draw else dice
        noise = dice.normal(size=(*data.shape, 2)) @ [1, 1j]
        bursts = dice.random(len(data))[:, None] < 0.01
        bursts = bursts | (dice.random((self.dumps, self.channels)) < 0.01)[dumps]
        noise += self.interference * bursts * np.exp(2j * np.pi * dice.random((len(data), 1)))
        data = (data + NOISE * math.sqrt(data.size) * noise).astype(np.complex64)
        times, widths = 5.2e9 + seconds, np.gradient(frequencies)
        window = Window(0, tuple(frequencies.tolist()), tuple(widths.tolist()))
        names, ends = tuple(f"A{n}" for n in range(self.antennas)), times[[0, -1]].tolist()
        contents = Contents((window,), tuple(ends), tuple(times.tolist()), names)
        sampling = Sampling(uvw, frequencies, np.arange(len(uvw)), 0, 0, times[dumps], pairs)
        whole = Chunk(sampling, data, np.float32(dice.random((len(data), 1)) >= self.missing))
        return Pointing(1.0, declination, *band_centre_and_width(window.channels)), contents, whole

    def trial(self, run: Finished) -> Trial:
        request = self.request | {"cleaning": run.history.outcomes[-1].operation.cleaning}
        cleaned = ideal = self.service.clean(**request)
        if self.degrees or self.amplitude:
            ideal = replace(self, degrees=0, amplitude=0).service.clean(**request)
        errors = map(self.errors, (cleaned, run, ideal))
        return Trial(*errors, run.has_gains, run.reads, *map(self.flux_scale, (run, ideal)))

    def errors(self, run: Finished) -> Errors:
        half = self.size / 2
        inside = [s for s in self.sources if max(abs(s.x + 0.5), abs(s.y + 0.5)) < half - 3]
        truth, own = self._image(self.sources, run.beam), self._image(inside, run.beam)
        peaks = tuple(np.rint([(s.y + half, s.x + half) for s in inside]).astype(int).T)
        # A source beyond the edge may rightly be subtracted, and with it its wing in the image.
        beyond = [s for s in self.sources if max(abs(s.x + 0.5), abs(s.y + 0.5)) > half + 0.5]
        difference = (run.image - truth) * (self._image(beyond, run.beam) < NOISE)
        shift = np.linalg.lstsq(np.reshape(np.gradient(own), (2, -1)).T, difference.ravel())[0]
        return Errors(
            math.sqrt(np.mean(difference**2)) / NOISE,
            float(np.abs(difference[peaks]).sum() / truth[peaks].sum()),
            math.hypot(*shift) * PIXEL / math.sqrt(run.beam.major * run.beam.minor),
        )

    def flux_scale(self, run: Finished) -> float:
        """Return the factor by which an image's sources are too bright, weighted by their power."""
        half = self.size / 2
        inside = [s for s in self.sources if max(abs(s.x + 0.5), abs(s.y + 0.5)) < half - 3]
        truth = self._image(inside, run.beam)
        return float(np.vdot(truth, run.image) / (np.vdot(truth, truth) or 1))

    def noise_over_thermal(self, run: Finished) -> float:
        """Return the `empty_rms` of a restored image, over that of a dirty image of the noise."""
        thermal = NOISE
        if self.weighting != NATURAL or self.missing:
            noise = replace(self, sources=(Source(0, 0, 0),), interference=0)
            thermal = math.sqrt(np.mean(noise._dirty_image() ** 2))
        return self.empty_rms(run) / thermal

    def empty_rms(self, run: Finished) -> float:
        """Return the error of the empty sky in Jy/beam, or if there is none, its faintest tenth."""
        truth = self._image(self.sources, run.beam)
        empty = truth <= max(NOISE / 3, np.quantile(truth, 0.1))
        return math.sqrt(np.mean((run.image - truth)[empty] ** 2))

    def _dirty_image(self) -> np.ndarray:
        request = self.request | {"cleaning": Cleaning(niter=1, threshold=1e3)}
        return self.service.clean(**request).image

    def _places(self, dice: np.random.Generator) -> np.ndarray:
        """Return the antennas' places, as east + i north."""
        numbers = np.arange(self.antennas)
        if self.layout == "east-west":
            return numbers + dice.choice([0.0, 0.4]) * dice.normal(size=self.antennas) + 0j
        if self.layout == "Y":
            return (1 + numbers // 3) ** 1.7 * np.exp(1j * (0.1 + math.tau * numbers / 3))
        if self.layout == "cored":
            return np.where(numbers % 3, 0.2, 1) * (dice.normal(size=(self.antennas, 2)) @ [1, 1j])
        radii = dice.uniform(0.02, 1, self.antennas) ** dice.uniform(0.5, 2)
        return radii * np.exp(2j * np.pi * dice.random(self.antennas))

    def _gains(self, dice: np.random.Generator) -> np.ndarray:
        """Return [dump, antenna] gains, whose logarithms average to 0 in each dump."""
        fixed, moving = (dice.normal(size=(n, self.antennas, 2)) for n in (1, self.dumps))
        draws = math.sqrt(self.steady) * fixed + math.sqrt(1 - self.steady) * moving
        logarithms = draws @ [self.amplitude, 1j * math.radians(self.degrees)]
        return np.exp(logarithms - logarithms.mean(axis=1, keepdims=True))

    def _screen(self, places: np.ndarray) -> np.ndarray:
        """Return an ionosphere's phases as [source, dump, antenna], less all that gains share."""
        dice, shape = np.random.default_rng([self.seed, 6]), (self.dumps, 1, 20)
        sky = np.array([each.x + 1j * each.y for each in self.sources]) / self.size
        pierced = sky[:, None, None, None] + places[:, None] / np.ptp(places.real)
        lengths = np.geomspace(1, 6, shape[-1])  # in widths of the field
        waves = np.exp(2j * np.pi * dice.random(shape)) / lengths
        turns = (pierced * waves).real + dice.random(shape)
        phases = np.cos(2 * np.pi * turns) @ lengths ** (5 / 6)
        for axis in 0, 2:
            phases -= phases.mean(axis, keepdims=True)
        return phases * math.radians(self.ionosphere) / phases.std()

    def _visibilities(
        self, source: Source, uvw: np.ndarray, frequencies: np.ndarray, dumps: np.ndarray
    ) -> np.ndarray:
        l, m, waves = -source.x * PIXEL, source.y * PIXEL, frequencies / SPEED_OF_LIGHT
        paths = uvw @ [l, m, math.sqrt(1 - l * l - m * m) - 1]
        lengths = np.outer(np.hypot(*uvw.T[:2]), waves) * (np.pi * source.width * PIXEL)
        values = source.flux * np.exp(2j * np.pi * np.outer(paths, waves) - lengths**2 / HALF_POWER)
        if source.channel is not None:
            values *= self.channels * (np.arange(self.channels) == source.channel)
        if source.dump is not None:
            values *= self.dumps * (dumps == source.dump)[:, None]
        return values

    def _image(self, sources, beam: Beam) -> np.ndarray:
        """Draw sources as this beam would restore them, in Jy/beam."""
        rows, columns = np.indices((self.size, self.size)) - self.size // 2
        major, minor, pixels = beam.major / PIXEL, beam.minor / PIXEL, np.zeros(rows.shape)
        for each in sources:
            turned = (rows - each.y + 1j * (each.x - columns)) * np.exp(-1j * beam.angle)
            a, b = math.hypot(major, each.width), math.hypot(minor, each.width)
            shape = np.exp(-HALF_POWER * ((turned.real / a) ** 2 + (turned.imag / b) ** 2))
            pixels += each.flux * major * minor / (a * b) * shape
        return pixels


def tracked_uvw(baselines: np.ndarray, seconds: np.ndarray, declination: float) -> np.ndarray:
    x, y = -baselines.imag * math.sin(_LATITUDE), baselines.real
    z, angles = baselines.imag * math.cos(_LATITUDE), seconds * math.tau / 86164
    along = x * np.cos(angles) - y * np.sin(angles)
    sine, cosine = math.sin(declination), math.cos(declination)
    u = x * np.sin(angles) + y * np.cos(angles)
    return np.stack([u, z * cosine - along * sine, z * sine + along * cosine], axis=-1)


def has_diverged(run: Finished) -> bool:
    """Return whether a run says that it diverged, or its cycles ended well above their best.

    A residual below the thermal noise counts as at it, since cleaning can take it there.
    """
    steps = run.history.outcomes
    cycles = [e for e in steps if e.name.startswith("model-") and e.series.isdigit()]
    levels = [each.statistics["rms"] for each in cycles if each.data == cycles[-1].data]
    thermal = [each.statistics.get("thermal_noise", 0) for each in steps if each.kind == "image"]
    has_risen = bool(levels) and levels[-1] > _DIVERGED * max(min(levels), thermal[-1], NOISE)
    return has_risen or any("diverged" in each for each in run.history.warnings)


def harms(calibrated: Errors, cleaned: Errors) -> list[str]:
    """Name the ways in which self-calibration is worse than cleaning alone.

    The allowances are 5% of the image's error, 5% of the fluxes, and a tenth of a beam.
    """
    limits = Errors(1.05 * cleaned.image, cleaned.flux + 0.05, cleaned.position + 0.1)
    return [
        name for name, x, most in zip(Errors._fields, calibrated, limits, strict=True) if x > most
    ]
