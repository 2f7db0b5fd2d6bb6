"""A chain of gains as it comes over HTTP, and the correction of data by it, in float64.

V_pq = g_p conj(g_q) [M_pq + sum_d (E_pd conj(E_qd) - inside_d) S_d,pq]
"""

from typing import Any

import numpy as np

from skyfacet.science.calibration.residuals.loudness import Expected
from tests.audit import nights


class Chain:
    def __init__(self, info: dict[str, Any], tiles: list[bytes]) -> None:
        """The audit's data have so few channels that each bin of the bandpass holds only one."""
        self._axes, self.directions = info["solving"]["intervals"], info["chain"]["directions"]
        shape = len(self._axes["times"]), len(self._axes["antennas"])
        self._solved = len(info["chain"]["columns"])
        fields = [("gain", "<c8"), ("snr", "<f4"), ("flag", "u1"), ("slopes", "<c8", 2)]
        fields += [("directions", "<c8", (self._solved, 3)), ("levels", "<f4", 2)]
        self._levels = info["chain"]["levels"]
        self.rows = np.frombuffer(b"".join(tiles[:-1]), np.dtype(fields)).reshape(shape)
        self._bandpass = np.frombuffer(tiles[-1], "<c8").reshape(shape[1], -1).astype(complex)
        self._channels = [low for window in info["solving"]["bins"] for low, _ in window]

    def expected(self, rows: nights.Samples) -> Expected | None:
        """The levels that the solve measured, for one sample of each row. A survey has none."""
        if not self._levels:
            return None
        usual, metres = self._levels, np.hypot(*rows["metres"][:, :2].T)
        time = nights.intervals(rows, self._axes)[1]
        own = np.array([self.rows["levels"][time, rows[each]] for each in "pq"]) / usual["overall"]
        levels = [np.interp(metres, usual["metres"], each) for each in usual["by_length"]]
        return Expected(np.transpose(levels), own.min(axis=2).max(axis=0), usual["inflation"])

    def outside(self, bands: list[dict[str, Any]], size: int) -> tuple[np.ndarray, ...]:
        """The y, x and flux of each point that is in no model, by the weights of these bands."""
        [(low, high)] = self._axes["bands"]
        hertz = np.array([(e["low"] + e["high"]) / 2 * (1 + e["moments"][1]) for e in bands])
        x, weights = (2 * hertz - low - high) / (high - low), [each["weight"] for each in bands]
        points = [point for e in self.directions if not e["patches"] for point in e["points"]]
        fluxes = [np.average(np.polyval(e["spectrum"][::-1], x), weights=weights) for e in points]
        l, m = (np.array([point[each] for point in points]) / nights.PIXEL for each in "lm")
        return size / 2 + m, size / 2 - l, np.array(fluxes)

    def corrected(self, samples: nights.Samples) -> np.ndarray:
        """The data over the gains, less what the directions add to the model."""
        frequencies, [(low, high)] = samples["frequency"], self._axes["bands"]
        x = (2 * frequencies - low - high) / (high - low)
        basis = np.stack([x**0, x, x * x * (low + high) / 2 / frequencies], axis=-1)
        time, bins = (
            nights.intervals(samples, self._axes)[1],
            np.searchsorted(self._channels, frequencies),
        )
        p, q = samples["p"], samples["q"]

        def of_baselines(logarithms: np.ndarray) -> np.ndarray:
            terms = logarithms[time, p].astype(complex) + logarithms[time, q].conj()
            return np.exp((terms * basis).sum(axis=-1))

        fast = np.dstack([np.log(self.rows["gain"].astype(complex)), self.rows["slopes"]])
        slow = np.exp(self._bandpass[p, bins] + self._bandpass[q, bins].conj())
        values = samples["value"] / (of_baselines(fast) * slow)
        for number, direction in enumerate(self.directions):
            own = (
                of_baselines(self.rows["directions"][:, :, number]) if number < self._solved else 1
            )
            for point in direction["points"]:
                source = np.polyval(point["spectrum"][::-1], x)
                source = source * nights.towards(samples, point["l"], point["m"])
                values -= (own - bool(direction["patches"])) * source
        return values
