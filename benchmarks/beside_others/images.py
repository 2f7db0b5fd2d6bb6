"""Single images beside WSClean's: dirty ones, and deep cleans of crowded fields."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
import scipy
from casacore.tables import table

from benchmarks.beside_others.row import ACCURACY, DEEP_CLEANING, Row, require
from benchmarks.checks import WholeCheck
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe

_SOURCES_PER_PIXEL = 8000 / 2048**2
_FAINTEST, _BRIGHTEST, _COUNTS_SLOPE = 3.0, 1000.0, 0.9  # in sigmas of natural weights
_JUDGED = 100.0  # sigmas, from which the peaks of the two images are compared


@dataclass(frozen=True)
class Dirty(Row):
    """A dirty image of many channels. WSClean is asked for 1e-6 too."""

    PRESET = "cored"

    def options(self) -> dict[str, float]:
        return {"size": 2 * self.about(1024), "dumps": self.scaled(3), "channels": self.about(600)}

    def ours(self) -> str:
        return self.our_imaging()

    def theirs(self) -> list[str]:
        exactly = "wgridder-accuracy 1e-6", "no-small-inversion", "weight natural"
        return [self.their_imaging(self.bench.cores, *exactly)]

    def judge(self) -> str:
        images = map(self.pixels, ["ours/out.fits", "theirs/0/out-dirty.fits"])
        ours, theirs = (self._truth.error([(0, 0, each)]) for each in images)
        return require(ours <= ACCURACY, f"errors {ours:.0e} and {theirs:.0e}")

    @cached_property
    def _truth(self) -> WholeCheck:
        options = {name: getattr(self.sky.preset, name) for name in self.options()}
        options |= self.bench.changes
        return WholeCheck(
            SimulationRecipe(preset=self.PRESET, seed=self.bench.seed, options=options)
        )


@dataclass(frozen=True)
class WideField(Dirty):
    """A dirty image of 24 degrees, at a low elevation."""

    PRESET = "wide"

    def options(self) -> dict[str, float]:
        data = {"antennas": self.about(100), "dumps": self.scaled(12), "channels": self.about(64)}
        return data | {"size": 2 * self.about(768), "field": 24}


@dataclass(frozen=True)
class Crowded(Row):
    """A deep clean of thousands of sources, to one sigma within an automatic mask."""

    size: int = 2048
    sub_bands: int = 1
    multiscale: bool = False

    def options(self) -> dict[str, float]:
        data = {"antennas": self.about(200), "dumps": self.scaled(12), "channels": 8}
        sky = {"sources": 0, "extended": 0, "field": 2, "reach": 0.7, "density_ratio": 30}
        return data | sky | {"size": self.size}

    def prepare(self) -> None:
        """Add the sources to a set of noise, by ducc0. They have spectra if those are fitted."""
        super().prepare()
        sky, model = self.sky, self._model()
        with table(str(self.bench.folder / "data.ms"), readonly=False, ack=False) as main:
            where, data = [(main.getcol("UVW"), sky.frequencies)], main.getcol("DATA")
            how = sky.pointing.frequency, sky.image.pixel, self.bench.cores
            [predicted] = reference.predict_spectral_blocks(where, model, *how)
            data[..., [0, -1]] += predicted[..., None]
            main.putcol("DATA", data)

    def ours(self) -> str:
        spectra = f"sub-bands {self.sub_bands}", f"spectral-terms {self._terms}"
        return self.our_imaging(*self._cleaning, *spectra)

    def theirs(self) -> list[str]:
        joining = f"channels-out {self.sub_bands}", "join-channels"
        spectra = (*joining, f"fit-spectral-pol {self._terms}") if self.sub_bands > 1 else ()
        return [self.their_imaging(self.bench.cores, *self._cleaning, *spectra)]

    def judge(self) -> str:
        name = "theirs/0/out" + "-MFS" * (self.sub_bands > 1)
        ours, theirs = self.pixels("ours/out.fits"), self.pixels(f"{name}-image.fits")
        rms = [self.pixels(f"{each}-residual.fits").std() for each in ("ours/out", name)]
        peaks = theirs == scipy.ndimage.maximum_filter(theirs, 3).clip(_JUDGED * self._noise)
        flux, depth = np.median(ours[peaks] / theirs[peaks]), rms[0] / rms[1]
        found = f"our peaks are {flux:.3f} of theirs, and our residual's rms {depth:.2f}"
        return require(abs(flux - 1) < 0.03 and depth < 1.05, found)

    @property
    def _cleaning(self) -> tuple[str, ...]:
        return *DEEP_CLEANING, "niter 10000000", *["multiscale"] * self.multiscale

    @property
    def _terms(self) -> int:
        return max(self.sub_bands // 2, 1)

    @property
    def _noise(self) -> float:
        return self.sky.preset.noise / np.sqrt(self.sky.visibilities)

    def _model(self) -> np.ndarray:
        """Draw [term, y, x] in Jy/pixel. With `multiscale`, one source in 30 is a Gaussian."""
        size, dice = self.sky.image.size, self.dice
        count = self.about(_SOURCES_PER_PIXEL * size**2)
        sigmas = np.minimum(_FAINTEST * (1 + dice.pareto(_COUNTS_SLOPE, count)), _BRIGHTEST)
        fluxes = self._noise * sigmas * np.array([np.ones(count), dice.normal(-0.7, 0.3, count)])
        places = dice.integers(16, size - 16, (2, count))
        widths = dice.choice([3, 8], count) * (dice.random(count) < self.multiscale / 30)
        model = np.zeros((min(self._terms, 2), size, size))
        for width in np.unique(widths):
            points, own = np.zeros_like(model), widths == width
            points[:, *places[:, own]] = fluxes[: len(model), own] * (1 + width**2)
            model += scipy.ndimage.gaussian_filter(points, width, axes=(1, 2))
        return model


@dataclass(frozen=True)
class Sparse(Crowded):
    """The same on ten antennas, whose PSF has high sidelobes everywhere."""

    size: int = 512

    def options(self) -> dict[str, float]:
        array = {"antennas": self.about(10), "dumps": self.scaled(600), "hours": 8}
        return super().options() | array | {"field": 0.01}
