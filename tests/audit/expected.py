"""The data that a request names, and the images that the documents make of them."""

from collections.abc import Iterator
from fractions import Fraction
from functools import partial
from typing import NamedTuple

import numpy as np

from skyfacet.data.chunks import Sampling
from skyfacet.data.levels import row_levels
from skyfacet.data.neighbourhoods import neighbourhoods
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.science.calibration.residuals.outliers import find_limits
from skyfacet.science.calibration.residuals.sweep import Rows
from skyfacet.science.deconvolution import restoring
from skyfacet.science.deconvolution.edge_points import PSF_SIDE, Edges
from tests.audit import long_nights, nights, polarised_nights
from tests.audit.chains import Chain
from tests.audit.sky import REFERENCE
from tests.audit.users import Line


class Table(NamedTuple):
    solving: Line
    gains: np.ndarray  # [band, time, antenna], NaN where flagged; of a chain, only the first term
    chain: Chain | None
    tiles: list[bytes]


class Model(NamedTuple):
    sources: nights.Sources
    reference: float = REFERENCE
    surveyed: Line | None = None  # whose lines and flares are a part of the model
    steady: bool = False  # and so are its steady points

    def predicted(self, samples: nights.Samples, size: int) -> np.ndarray:
        values = nights.predicted(samples, self.sources, size, self.reference)
        points = self._surveyed_fluxes(samples, self.surveyed) if self.surveyed else ()
        return values + sum(flux * nights.towards(samples, e["l"], e["m"]) for e, flux in points)

    def _surveyed_fluxes(
        self, samples: nights.Samples, found: Line
    ) -> Iterator[tuple[Line, np.ndarray]]:
        yield from _transient_fluxes(samples, found)
        if self.steady:
            x = (2 * samples["frequency"] - sum(found["band"])) / np.ptp(found["band"])
            for each in (*found["inside"], *(far["points"][0] for far in found["outside"])):
                yield each, np.polyval(each["spectrum"][::-1], x)


def _transient_fluxes(samples: nights.Samples, found: Line) -> Iterator[tuple[Line, np.ndarray]]:
    for each in found["transients"]:
        at = nights.DUMPS[samples["dump"]] if each["axis"] == "time" else samples["frequency"]
        yield each, np.pad(each["fluxes"], 1)[np.searchsorted(each["edges"], at)]


class Outliers(NamedTuple):
    """The share that each sample keeps."""

    of_gains: np.ndarray
    of_images: np.ndarray


class Pixels(NamedTuple):
    right: np.ndarray
    scale: np.ndarray  # what the error is relative to: the model's image, if that is larger
    doubt: float | np.ndarray  # the most that a choice on a threshold could change a pixel

    def beside(self, out: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Two arrays whose relative difference is the error of `out`."""
        misses = out - self.right
        return self.scale + misses - misses.clip(-self.doubt, self.doubt), self.scale


def without_ripples(
    model: np.ndarray, residual: np.ndarray, psf: np.ndarray | None, beam: Line
) -> Iterator[np.ndarray]:
    """What restoring adds around points above 500 sigma, if the beam is under 3.2 pixels wide.

    The fit is the product's own. Each box measures its own sigma, so there are two answers, for the
    least and the most that this may be.
    """
    noise = 1.4826 * np.median(abs(residual - np.median(residual)))
    size, drawing = len(model), (Beam(**beam), nights.PIXEL)
    middle = slice(max(size - PSF_SIDE, 0) // 2, (size + PSF_SIDE) // 2)
    edges = None if psf is None else Edges(np.s_[0:size, 0:size], psf[middle, middle])
    plain = np.float64(residual + restoring._convolved(np.float32(model), *drawing))
    for sigmas in (350, 700):
        redrawn = plain.copy()
        if beam["minor"] < 3.2 * nights.PIXEL:
            restoring._redraw_points(redrawn, residual, model, sigmas * noise, *drawing, edges)
        yield redrawn - plain


class Data:
    def __init__(self, request: Line, thinned: Line | None) -> None:
        """`thinned` is the manifest of the thinned PSF, if the run has made one."""
        observation, _, stokes = request["observation"].partition(".")
        seeds = [int(name[1:]) for name in (observation, *request.get("combined", ()))]
        self.seed, self.size = seeds[0], request.get("image", {"size": nights.SIZE})["size"]
        self.long = self.size == long_nights.SIZE
        self.parent = f"/runs/{request['parent']['run']}" if "parent" in request else None
        night = long_nights.night if self.long else nights.night
        if stokes:
            frame = polarised_nights.on_sky if request["parang"] else polarised_nights.stored
            night = partial(frame, stokes=stokes)
        self.everything = np.concatenate([chunk.ravel() for seed in seeds for chunk in night(seed)])
        self.samples = nights.selected(self.everything, request.get("selection", {}))
        self.bands = nights.sub_bands(self.samples, request.get("channels_out", 1))
        self._weighting = request.get("weighting", {})
        self.shifted = "centre" in request.get("selection", {})
        selfcal = request["kind"] == "selfcal"
        self.outliers = request.get("strategy", {}).get("outliers", 3.6) if selfcal else 0
        self.spared: list[Line] = []
        self.weighting_of_solves = self._weighting if selfcal else {}
        weight = float(Fraction(thinned["accepted"]["exact_weight_sum"])) if thinned else 0
        self._thinned = long_nights.thinned_chunks(self.seed, weight) if thinned else []

    def is_read(self, samples: nights.Samples, step: Line) -> np.ndarray:
        return np.isin(samples["chunk"], self._thinned) | (not step["thin"])

    def images(
        self,
        bands: list[nights.Samples],
        step: Line,
        model: Model,
        table: Table | None,
        y: np.ndarray,
        x: np.ndarray,
        spans: list[tuple[float, float]],
        levels_hold: bool = False,
    ) -> list[Pixels]:
        """The image of each span of frequencies.

        Thinned data and sub-bands keep the weights that they have among all the data.
        """
        weights = np.concatenate([nights.weights(b, self._weighting, self.size) for b in bands])
        read = self.is_read(samples := np.concatenate(bands), step)
        samples, weights = samples[read], weights[read]
        values, subtracted = samples["value"], model.predicted(samples, self.size)
        if table:
            places, gains = nights.intervals(samples, table.solving["intervals"]), table.gains
            errors = gains[*places, samples["p"]] * gains[*places, samples["q"]].conj()
            weights *= ~np.isnan(errors)
            values = (
                table.chain.corrected(samples)
                if table.chain
                else values / np.nan_to_num(errors, nan=1)
            )
        residuals = values - subtracted
        if self.outliers and step["kind"] != "psf" and "uncalibrated" not in step["name"]:
            chain = table.chain if table else None
            outliers = self.find_outliers(samples, residuals, subtracted, chain, levels_hold)
            residuals *= 1 - (1 - outliers.of_images) * (1 - self._as_sky(samples, residuals))
        terms = np.array([residuals**0] if step["kind"] == "psf" else [residuals, subtracted])
        fringes, found = nights.fringes(samples, self.size, y, x).conj(), []
        for low, high in spans:
            own = weights * (low <= samples["frequency"]) * (samples["frequency"] <= high)
            own /= own.sum() or 1
            images = (terms * own @ fringes).real
            found.append(Pixels(images[0], max(images, key=np.linalg.norm), 0.0))
        return found

    def mean_transients(self, step: Line, surveyed: Line, table: Table | None) -> np.ndarray:
        """The rows, columns and weighted mean fluxes of a survey's lines and flares."""
        samples, middle = self.samples, self.size / 2
        weights = nights.weights(samples, self._weighting, self.size) * self.is_read(samples, step)
        if table:
            places = nights.intervals(samples, table.solving["intervals"])
            weights *= ~np.isnan(sum(table.gains[*places, samples[end]] for end in "pq"))
        found = _transient_fluxes(samples, surveyed)
        m, l, means = np.transpose([(e["m"], e["l"], np.average(f, 0, weights)) for e, f in found])
        return np.array([middle + m / nights.PIXEL, middle - l / nights.PIXEL, means])

    def _as_sky(self, samples: nights.Samples, residuals: np.ndarray) -> np.ndarray:
        """The shares that the limits in a manifest's `spared` keep, as docs/selfcal.md says."""
        places = {"time": nights.DUMPS[samples["dump"]], "frequency": samples["frequency"]}
        limits = np.full(len(samples), 1e-100)
        for each in self.spared:
            bins = np.searchsorted(each["edges"], places[each["axis"]])
            limits = np.maximum(limits, np.array([0, *each["limits"], 0])[bins])
        return np.interp(np.abs(residuals) / limits, [0.8, 1.2], [1, 0])

    def find_outliers(
        self,
        samples: nights.Samples,
        residuals: np.ndarray,
        model: np.ndarray | None,
        chain: Chain | None = None,
        levels_hold: bool = False,
    ) -> Outliers:
        """By the product's own rule, applied to the audit's residuals in each neighbourhood."""
        found, weights = (
            np.zeros((2, len(samples))),
            samples["weight"] * nights.on_grid(samples),
        )
        for own, levels in self._neighbourhoods(samples):
            sky = 0 * residuals[own] if model is None else model[own]
            rows = Rows(residuals[own] + sky, weights[own], sky)
            data = rows, model is not None, samples["metres"][own[:, 0]]
            times = nights.DUMPS[samples["dump"][own[:, 0]]]
            pairs = np.column_stack([samples[each][own[:, 0]] for each in "pq"])
            expected = chain.expected(samples[own[:, 0]]) if chain else None
            labels = times, pairs, levels.copy, expected, levels_hold
            limits, _ = find_limits(*data, self.outliers, *labels)
            excess = np.abs(residuals[own]) * np.sqrt(weights[own]) * limits.scales[:, None]
            shares = np.minimum(np.interp(excess, [0.8, 1.2], [1, 0]), limits.caps[:, None])
            shares *= limits.factors[:, None]
            found[:, own] = shares, np.minimum(shares, limits.images[:, None])
        return Outliers(*found)

    def _neighbourhoods(self, samples: nights.Samples) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield each neighbourhood's [row, channel] places among the samples, and its levels."""
        for own in np.split(np.arange(len(samples)), np.flatnonzero(np.diff(samples["chunk"])) + 1):
            own = own.reshape(-1, len(np.unique(samples["channel"][own])))
            uvw, frequencies = samples["metres"][own[:, 0]], samples["frequency"][own[0]]
            sampling = Sampling(uvw, frequencies, np.arange(len(own)))
            levels = row_levels(uvw, samples["value"][own], samples["weight"][own])
            for region in neighbourhoods(sampling, ImageGeometry(self.size, nights.PIXEL)):
                yield own[region], levels[region[0]]
