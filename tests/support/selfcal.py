"""How near a cleaned run has come to a simulation's true sky, from its images alone."""

import math
from dataclasses import dataclass

import numpy as np

from skyfacet.client import Client
from skyfacet.data.sky import Beam
from skyfacet.simulate import Simulation

GAIN_ERRORS = {"gain_phase": 30.0, "gain_amplitude": 0.1}
BRIGHT = 0.25  # of the brightest point source


@dataclass(frozen=True)
class Quality:
    thermal: float  # Jy/beam
    rms: float  # of the whole residual, so also where the sources are
    dynamic_range: float  # the restored image's peak over that
    flux_error: float  # the worst among bright point sources, once their common scale is taken out

    def __str__(self) -> str:
        return (
            f"dynamic range {self.dynamic_range:,.0f}, residual {self.rms / self.thermal:.2f} "
            f"times the thermal noise, relative fluxes within {self.flux_error:.2%}"
        )


def quality(client: Client, run: str, simulation: Simulation, thermal: float = 0.0) -> Quality:
    """A source's flux is read from the restored image, at the pixel nearest to its true place.

    `thermal` is needed unless the weights are natural.
    """
    restored, rms = client.image(run), float(client.image(run, "residual").std(dtype=np.float64))
    stored, middle = client.manifest(run).image, simulation.image.size // 2
    pixel, sky = stored.geometry.pixel, simulation.model(slice(None), slice(None))
    places = (np.argwhere(sky) - middle) * simulation.image.pixel
    ys, xs, fluxes = simulation.sky.points
    bright = np.stack([ys, xs], axis=1)[fluxes >= BRIGHT * fluxes.max()] - middle
    ratios = [
        restored[*(each + middle)] / (_beam_at(stored.beam, places - each * pixel) @ sky[sky != 0])
        for each in np.rint(bright * simulation.image.pixel / pixel).astype(int)
    ]
    thermal = thermal or simulation.preset.noise / math.sqrt(simulation.tally().weight_sum)
    flux_error = float(np.abs(ratios / np.median(ratios) - 1).max())
    return Quality(thermal, rms, float(restored.max()) / rms, flux_error)


def _beam_at(beam: Beam, offsets: np.ndarray) -> np.ndarray:
    """`offsets` are [place, (north, west)], in radians."""
    turned = offsets @ [1, 1j] * np.exp(1j * beam.angle)
    return 0.5 ** (4 * ((turned.real / beam.major) ** 2 + (turned.imag / beam.minor) ** 2))
