"""Seeded skies with spectral lines or a flare, and what a self-calibration and a cube make of them.

The visibilities are direct sums. A dirty plane is held against the reference image of the true
lines, and a cleaned one is measured as an astronomer would: by the sum about each source.
The image of the very noise that was added is taken out of every flux, and is the measure of each
plane's noise, since so small an image would otherwise miss by chance.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.directions import direction_at
from skyfacet.data.ordering import channel_blocks, group_rows
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, Beam, Direction, ImageGeometry, Pointing
from tests.support.inline_runs import InlineService
from tests.support.random_skies import PIXEL, tracked_uvw

CENTRE = 1.0, -0.9
NOISE = 1e-4
"""In Jy/beam, of an image of all the data with natural weights."""

LIMITS = {"noise": 0.1, "point": 0.04, "galaxy": 0.04, "absorption": 0.05, "flare": 0.07}
"""How far above the thermal noise a plane may be, and how wrong each flux, as shares."""


class Blob(NamedTuple):
    """A point or a round Gaussian, whose place and flux are numbers or [dump, channel] arrays."""

    x: np.ndarray | float  # pixels from the image's middle
    y: np.ndarray | float
    flux: np.ndarray  # Jy
    width: float = 0.0  # at half maximum, in pixels


@dataclass(frozen=True)
class LineSky:
    """Ten continuum sources, and either three lines or a flare, seen through wrong gains.

    The brightest source has the absorption line, and the galaxy has a continuum of its own.
    """

    seed: int
    flare: bool = False
    directions: bool = False  # whether a source inside and one outside have gains of their own
    antennas: int = 32
    dumps: int = 24
    channels: int = 64
    size: int = 128
    host: int | None = None  # the continuum source that flares, from 0 for the brightest
    east_west: bool = False
    perfect: bool = False  # whether the data are what the true gains and continuum would leave

    @property
    def name(self) -> str:
        name = f"{'flare' if self.flare else 'lines'}-{self.seed}" + "-directions" * self.directions
        name += "-perfect" * self.perfect
        return name + f"-on-{self.host}" * (self.host is not None) + "-east-west" * self.east_west

    @property
    def image(self) -> ImageGeometry:
        return ImageGeometry(self.size, PIXEL)

    @property
    def planes(self) -> int:
        return self.dumps if self.flare else self.channels

    @property
    def times(self) -> np.ndarray:
        return 5.2e9 + self._seconds

    @cached_property
    def frequencies(self) -> np.ndarray:
        width = self._dice(0).choice([0.005, 0.02, 0.08])
        return np.linspace(1.42e9 * (1 - width), 1.42e9, self.channels)

    @cached_property
    def continuum(self) -> list[Blob]:
        dice, count = self._dice(1), 10
        fluxes = np.geomspace(10 ** dice.uniform(-1, 0), 0.003, count)
        spectra = (self.frequencies / 1.4e9) ** dice.normal(-0.7, 0.4, (count, 1))
        blobs = [
            Blob(*self._places[n], fluxes[n] * spectra[n], 6.0 * (n == 7)) for n in range(count)
        ]
        outside = 0.9 * self.size * np.exp(2j * np.pi * dice.random())
        return blobs + [Blob(outside.real, outside.imag, blobs[0].flux)] * self.directions

    @cached_property
    def targets(self) -> dict[str, Blob]:
        """What the planes should show. Each peaks at 40 to 200 sigmas of a plane."""
        dice, sigma = self._dice(2), NOISE * math.sqrt(self.planes)
        peaks = sigma * 40 * 5 ** dice.random(3)
        if self.flare:
            since = np.arange(self.dumps)[:, None] - dice.integers(2, self.dumps - 4)
            place = self._places[10 if self.host is None else self.host]
            return {"flare": Blob(*place, peaks[0] * _hump(since / 1.5))}
        across = np.linspace(0, 1, self.channels)
        middles = dice.permutation([0.25, 0.5, 0.75]) + dice.uniform(-0.03, 0.03, 3)
        point, speeds, dip = (across - middles[:, None]) / [[0.035], [0.07], [0.025]]
        turning = complex(*self._places[7]) + 6 * speeds * np.exp(2j * np.pi * dice.random())
        horns = 2 * peaks[1] * (1 + speeds**2) * (np.abs(speeds) < 1)
        depth = min(peaks[2], 0.8 * self.continuum[0].flux.min())
        return {
            "point": Blob(*self._places[10], peaks[0] * _hump(point)),
            "galaxy": Blob(turning.real, turning.imag, horns, 8.0),
            "absorption": Blob(*self._places[0], -depth * _hump(dip)),
        }

    @property
    def line_channels(self) -> str:
        lit = np.flatnonzero(sum(np.abs(each.flux) for each in self.targets.values()))
        return "0:" + ";".join(map(str, lit))

    @property
    def places(self) -> list[Direction]:
        """Those of the targets that are points."""
        points = [each for each in self.targets.values() if not each.width]
        return [direction_at(-each.x * PIXEL, each.y * PIXEL, CENTRE) for each in points]

    def ingest(self, client: Client) -> None:
        new, chunks = self._observation
        observation = client.open(self.name, new.model_copy(update={"owner": client.owner}))
        for index, chunk in enumerate(chunks):
            client.put_chunks(observation, {index: chunk})
        client.seal(observation, len(chunks))

    @cached_property
    def service(self) -> InlineService:
        """A service in this process that has ingested it."""
        new, chunks = self._observation
        return InlineService(new.pointing, new.contents, chunks)

    @cached_property
    def _observation(self) -> tuple[NewObservation, list[Chunk]]:
        dice, band = self._dice(3), self.frequencies
        pairs = np.transpose(np.triu_indices(self.antennas, 1))

        def through(degrees: float, amplitude: float) -> np.ndarray:
            draws = sum(dice.normal(size=(n, self.antennas, 2)) for n in (1, self.dumps)) / 2**0.5
            logarithms = draws @ [amplitude, 1j * math.radians(degrees)]
            gains = np.exp(logarithms - logarithms.mean(axis=1, keepdims=True))
            return (gains[:, pairs[:, 0]] * gains[:, pairs[:, 1]].conj())[..., None]

        data = alone = sum(map(self._visibilities, self.targets.values()))
        for number, each in enumerate(self.continuum):
            has_own = self.directions and number in (1, 10)
            data = data + self._visibilities(each) * (through(5, 0.05) if has_own else 1)
        data *= through(dice.uniform(8, 25), dice.uniform(0.03, 0.1))
        data = (alone if self.perfect else data) + self._noise
        uvw, times = self._uvw.reshape(-1, 3), self.times
        labels = times.repeat(len(pairs)), np.tile(pairs, (self.dumps, 1))
        whole = Chunk(
            Sampling(uvw, band, np.arange(len(uvw)), 0, 0, *labels),
            data.reshape(len(uvw), -1).astype(np.complex64),
            np.ones((len(uvw), 1), np.float32),
        )
        window = Window(0, tuple(band.tolist()), tuple(np.gradient(band).tolist()))
        names = tuple(f"A{n}" for n in range(self.antennas))
        new = NewObservation(
            owner="tester",
            pointing=Pointing(*CENTRE, *band_centre_and_width(window.channels)),
            fingerprint=repr(self),
            contents=Contents(
                (window,), tuple(times[[0, -1]].tolist()), tuple(times.tolist()), names
            ),
        )
        return new, [whole.take(r, b) for r in group_rows(uvw, band) for b in channel_blocks(band)]

    def errors_of_dirty(self, planes: np.ndarray) -> dict[str, float]:
        """Fit each target's true dirty cube to [plane, y, x], with a shift of each.

        Self-calibration cannot know the sky's position, so that is not held against it.
        """
        shapes = [[each, *np.gradient(each, axis=(1, 2))] for each in self._dirty_targets]
        design = np.reshape(shapes, (-1, planes.size)).T
        fitted = np.linalg.lstsq(design, (planes - self._dirty_noise).ravel())[0]
        left = planes - (design @ fitted).reshape(planes.shape)
        return self._excess(left) | dict(zip(self.targets, fitted[::3] - 1, strict=True))

    def errors_of_restored(self, planes: np.ndarray, beams: list[Beam]) -> dict[str, float]:
        """Sum the pixels about each target. The noise is that of all the other pixels."""
        errors, empty = {}, np.ones(planes.shape, bool)
        truths = [np.array(list(self._restored(blob, beams))) for blob in self.targets.values()]
        for name, truth in zip(self.targets, truths, strict=True):
            near = np.abs(truth) > 0.01 * np.abs(truth).max()
            errors[name] = (planes - self._dirty_noise)[near].sum() / truth[near].sum() - 1
            empty &= ~near
        return self._excess(planes, empty) | errors

    def errors_of_spectra(self, spectra: np.ndarray) -> dict[str, float]:
        """Fit the truth to the [place, dump, channel] spectra at `places`."""
        points = {name: each for name, each in self.targets.items() if not each.width}
        errors = {}
        for (name, blob), own in zip(points.items(), spectra, strict=True):
            truth = np.broadcast_to(blob.flux, own.shape)
            fringes = self._visibilities(blob._replace(flux=np.ones(1)))
            noise = (self._noise * fringes.conj()).real.mean(axis=1)
            seen = own - noise
            errors[name] = np.sum(seen * truth) / np.sum(truth**2) - 1
        return errors

    def error_of(self, target: str, residuals: list[Chunk]) -> float:
        """Fit a target to some visibilities, with a shift as in `errors_of_dirty`."""
        truth = self._visibilities(self.targets[target])
        seen, roots = np.zeros((2, truth.size // self.channels, self.channels), np.complex64)
        for each in residuals:
            at = each.sampling
            own = at.rows, slice(at.first_channel, at.first_channel + at.shape[1])
            seen[own], roots[own] = each.visibilities, np.sqrt(each.weights)
        lit = truth.any(axis=(1, 2))
        seen, roots = (each.reshape(truth.shape)[lit] for each in (seen, roots))
        slopes = 1j * np.moveaxis(self._uvw[lit, :, :2, None], 2, 0)
        shapes = [roots * truth[lit] * each for each in (1, *slopes)]
        return _factors(shapes, roots * (seen - self._noise[lit]))[0] - 1

    @property
    def error_by_unknown_gains(self) -> float:
        """What the very noise does to the flare's flux if each dump's gains are fitted with it.

        That fit is linear least squares about the truth, and knows all the rest of the sky.
        """
        truth, pairs = self._visibilities(self.targets["flare"]), np.triu_indices(self.antennas, 1)
        whole, free = truth + sum(map(self._visibilities, self.continuum)), np.zeros_like(truth)
        first, second = (np.eye(self.antennas)[:, each, None] for each in pairs)
        for dump in np.flatnonzero(truth.any(axis=(1, 2))):
            changes = np.concatenate([first + second, 1j * (first - second)]) * whole[dump]
            free[dump] = truth[dump] - np.tensordot(_factors(changes, truth[dump]), changes, 1)
        return _factors([free], self._noise)[0] - _factors([truth], self._noise)[0]

    def _excess(self, planes: np.ndarray, where: np.ndarray | bool = True) -> dict[str, float]:
        own, least = (np.sum(x**2, axis=(1, 2), where=where) for x in (planes, self._dirty_noise))
        return {"noise": math.sqrt(max(own / least)) - 1}

    def _dice(self, purpose: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, purpose])

    @cached_property
    def _places(self) -> np.ndarray:
        """Sixteen places, as [place, (x, y)], of which no two are close."""
        dice, cells = self._dice(4), np.indices((4, 4)).reshape(2, -1).T - 1.5
        return self.size / 5 * (dice.permutation(cells) + dice.uniform(-0.15, 0.15, (16, 2)))

    @property
    def _seconds(self) -> np.ndarray:
        return ((np.arange(self.dumps) + 0.5) / self.dumps - 0.5) * 8 * 3600

    @cached_property
    def _uvw(self) -> np.ndarray:
        """[dump, baseline, 3], in metres."""
        places = self._dice(5).normal(size=(self.antennas, 2)) @ [1, 1j * (not self.east_west)]
        first, second = np.triu_indices(self.antennas, 1)
        uvw = tracked_uvw(places[second] - places[first], self._seconds[:, None], CENTRE[1])
        return uvw * 0.3 / PIXEL * SPEED_OF_LIGHT / 1.42e9 / np.hypot(*uvw.T[:2]).max()

    def _visibilities(self, blob: Blob) -> np.ndarray:
        """Return them as [dump, baseline, channel]."""
        u, v, w = np.moveaxis(self._uvw, 2, 0)[..., None] * (self.frequencies / SPEED_OF_LIGHT)
        l, m = -blob.x * PIXEL, blob.y * PIXEL
        turns = u * l + v * m + w * (np.sqrt(1 - l * l - m * m) - 1)
        fading = (np.pi * blob.width * PIXEL) ** 2 * (u * u + v * v) / HALF_POWER
        return np.atleast_2d(blob.flux)[:, None] * np.exp(2j * np.pi * turns - fading)

    @cached_property
    def _noise(self) -> np.ndarray:
        shape = *self._uvw.shape[:2], self.channels
        sigma = NOISE * math.sqrt(math.prod(shape))
        return sigma * self._dice(6).normal(size=(*shape, 2)) @ [1, 1j]

    @cached_property
    def _dirty_noise(self) -> np.ndarray:
        return self._dirty(self._noise)

    @cached_property
    def _dirty_targets(self) -> list[np.ndarray]:
        return [self._dirty(self._visibilities(each)) for each in self.targets.values()]

    def _dirty(self, visibilities: np.ndarray) -> np.ndarray:
        """Image them as [plane, y, x]."""

        def plane(number: int) -> np.ndarray:
            own, whole = slice(number, number + 1), slice(None)
            dumps, channels = (own, whole) if self.flare else (whole, own)
            uvw = self._uvw[dumps].reshape(-1, 3)
            values = visibilities[dumps, :, channels].reshape(len(uvw), -1)
            if not values.any():
                return np.zeros((self.size, self.size))
            block = uvw, self.frequencies[channels], values, np.ones(values.shape)
            return reference.invert_blocks([block], self.size, PIXEL)

        return np.array(list(map(plane, range(self.planes))))

    def _restored(self, blob: Blob, beams: list[Beam]) -> Iterator[np.ndarray]:
        rows, columns = np.indices((self.size, self.size)) - self.size // 2
        each = np.broadcast_arrays(blob.x, blob.y, blob.flux.ravel())
        for x, y, flux, beam in zip(*each, beams, strict=True):
            major, minor = beam.major / PIXEL, beam.minor / PIXEL
            turned = (rows - y + 1j * (x - columns)) * np.exp(-1j * beam.angle)
            a, b = math.hypot(major, blob.width), math.hypot(minor, blob.width)
            shape = np.exp(-HALF_POWER * ((turned.real / a) ** 2 + (turned.imag / b) ** 2))
            yield flux * major * minor / (a * b) * shape


def _factors(shapes: Iterable[np.ndarray], values: np.ndarray) -> list[float]:
    """Return the real factors by which some complex shapes fit these values."""
    design = np.transpose([each.ravel().view(float) for each in shapes])
    return np.linalg.lstsq(design, values.ravel().view(float))[0].tolist()


def _hump(across: np.ndarray) -> np.ndarray:
    """Return a raised cosine that is 1 at 0, and nothing beyond -1 and 1."""
    return np.cos(np.pi / 2 * across) ** 2 * (np.abs(across) < 1)
