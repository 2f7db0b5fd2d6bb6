"""How near a cleaned run has come to a simulation's true sky, from its images alone."""

import math
from dataclasses import dataclass

import numpy as np

from skyfacet.client import Client
from skyfacet.data.sky import Beam
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation

GAIN_ERRORS = {"gain_phase": 30.0, "gain_amplitude": 0.1}
BRIGHT = 0.25  # of the brightest point source
PLAIN_CLEANING = Cleaning(niter=50_000, auto_mask=5, auto_threshold=1)
"""What self-calibration must not do worse than."""

STEP_FIGURES = {"noise": 1, "rms": 1, "peak": 1, "deepest_negative": -1, "model_flux": 1}
STEP_FIGURES |= {"iterations": 10, "converged": 0, "times": 60, "flagged_fraction": 0, "snr": 100}
STEP_FIGURES |= {"phase_rms": 30, "phase_significance": 99, "amplitude_rms": 0}
STEP_FIGURES |= {"amplitudes_applied": 0, "outliers_sky": 0, "outliers_noise": 0}
STEP_FIGURES |= {"flux_lost": 0, "flux_invented": 0}
"""The statistics of any step of a run whose data have clear phase errors, for tests of policy."""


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


def residual_and_flux(client: Client, run: str) -> tuple[float, float]:
    """Return the rms of a cleaned run's residual in Jy/beam, and its model's flux in Jy."""
    residual, model = client.image(run, "residual"), client.image(run, "model")
    return float(residual.std(dtype=np.float64)), float(model.sum(dtype=np.float64))


def _beam_at(beam: Beam, offsets: np.ndarray) -> np.ndarray:
    """`offsets` are [place, (north, west)], in radians."""
    turned = offsets @ [1, 1j] * np.exp(1j * beam.angle)
    return 0.5 ** (4 * ((turned.real / beam.major) ** 2 + (turned.imag / beam.minor) ** 2))
