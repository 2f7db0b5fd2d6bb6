"""How near a cleaned run has come to a simulation's true sky, from its images alone."""

import math
from dataclasses import dataclass

import numpy as np

from skyfacet.client import Client
from skyfacet.science.restoring import beam_pixels
from skyfacet.simulate import Simulation

GAIN_ERRORS = {"gain_phase": 30.0, "gain_amplitude": 0.1}
BRIGHT = 0.25  # of the brightest point source


@dataclass(frozen=True)
class Quality:
    thermal: float  # Jy/beam, with natural weights
    rms: float  # of the whole residual, so also where the sources are
    dynamic_range: float  # the restored image's peak over that
    flux_error: float  # the worst among bright point sources, once their common scale is taken out

    def __str__(self) -> str:
        return (
            f"dynamic range {self.dynamic_range:,.0f}, residual {self.rms / self.thermal:.2f} "
            f"times the thermal noise, relative fluxes within {self.flux_error:.2%}"
        )


def quality(client: Client, run: str, simulation: Simulation) -> Quality:
    """A source's flux is read from the restored image, at its true pixel."""
    restored, rms = client.image(run), float(client.image(run, "residual").std(dtype=np.float64))
    beam = beam_pixels(client.manifest(run).image.beam, simulation.image.pixel)
    ys, xs, fluxes = simulation.sky.points
    ratios = [
        restored[y, x] / _true_brightness(simulation, beam, y, x)
        for y, x, flux in zip(ys, xs, fluxes, strict=True)
        if flux >= BRIGHT * fluxes.max()
    ]
    thermal = simulation.preset.noise / math.sqrt(simulation.tally().weight_sum)
    flux_error = float(np.abs(ratios / np.median(ratios) - 1).max())
    return Quality(thermal, rms, float(restored.max()) / rms, flux_error)


def _true_brightness(simulation: Simulation, beam: np.ndarray, y: int, x: int) -> float:
    reach = len(beam) // 2
    top, left = max(y - reach, 0), max(x - reach, 0)
    sky = simulation.model(slice(top, y + reach + 1), slice(left, x + reach + 1))
    weights = beam[top - y + reach :, left - x + reach :][: sky.shape[0], : sky.shape[1]]
    return float(np.vdot(sky, weights))
