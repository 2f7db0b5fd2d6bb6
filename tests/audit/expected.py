"""The data that a request names, and the images that the documents make of them."""

from fractions import Fraction

import numpy as np

from tests.audit import long_nights, nights
from tests.audit.users import Line

Table = tuple[Line, np.ndarray]
"""What was solved for, and [band, time, antenna] gains that are NaN where flagged."""


class Data:
    def __init__(self, request: Line, thinned: Line | None) -> None:
        """`thinned` is the manifest of the thinned PSF, if the run has made one."""
        seeds = [int(name[1:]) for name in (request["observation"], *request.get("combined", ()))]
        self.seed, self.size = seeds[0], request.get("image", {"size": nights.SIZE})["size"]
        self.long = self.size == long_nights.SIZE
        self.parent = f"/runs/{request['parent']['run']}" if "parent" in request else None
        night = long_nights.night if self.long else nights.night
        self.everything = np.concatenate([chunk.ravel() for seed in seeds for chunk in night(seed)])
        self.samples = nights.selected(self.everything, request.get("selection", {}))
        self.bands = nights.sub_bands(self.samples, request.get("channels_out", 1))
        self._weighting = request.get("weighting", {})
        weight = float(Fraction(thinned["accepted"]["exact_weight_sum"])) if thinned else 0
        self._thinned = long_nights.thinned_chunks(self.seed, weight) if thinned else []

    def is_read(self, samples: nights.Samples, step: Line) -> np.ndarray:
        return np.isin(samples["chunk"], self._thinned) | (not step["thin"])

    def image(
        self,
        bands: list[nights.Samples],
        step: Line,
        model: nights.Sources,
        table: Table | None,
        y: np.ndarray,
        x: np.ndarray,
    ) -> tuple[np.ndarray, np.ndarray]:
        """The right pixels, and those that the error is relative to: the model's, if larger.

        Thinned data keep the weights that they have among all the data.
        """
        weights = np.concatenate([nights.weights(b, self._weighting, self.size) for b in bands])
        read = self.is_read(samples := np.concatenate(bands), step)
        samples, weights = samples[read], weights[read]
        values, subtracted = samples["value"], nights.predicted(samples, model, self.size)
        if table:
            places, gains = nights.intervals(samples, table[0]["intervals"]), table[1]
            values = values / (gains[*places, samples["p"]] * gains[*places, samples["q"]].conj())
        terms = [values - subtracted, subtracted]
        terms = np.array([np.ones(len(samples))] if step["kind"] == "psf" else terms)
        images = nights.image_sums(samples, terms * weights, self.size, y, x) / weights.sum()
        return images[0], max(images, key=np.linalg.norm)
