"""A small Measurement Set that is whole enough for WSClean and xradio, and awkward in every way.

It has two windows, noise in all four correlations, and flags and weights that differ between them.
"""

from dataclasses import dataclass

import numpy as np

from skyfacet import reference
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from tests.support.measurement_sets import CODES, TERMS, edit

SIZE = 64
CHANNELS = 7
LINEAR, CIRCULAR = "XX XY YX YY", "RR RL LR LL"


@dataclass(frozen=True)
class Polarised:
    """What is in the set, as [row, ...]."""

    pixel: float
    correlations: str
    uvw: np.ndarray
    times: np.ndarray
    windows: np.ndarray
    frequencies: np.ndarray  # [row, channel]
    data: np.ndarray  # [row, channel, correlation]
    weights: np.ndarray  # likewise, and 0 where flagged

    @property
    def dumps(self):
        return np.unique(self.times, return_inverse=True)[1]

    def samples(self, stokes="I", wanted=True):
        """For the reference, with a row for each sample that is `wanted` [row, channel]."""
        factors = np.array([TERMS[stokes].get(name, 0) for name in self.correlations.split()])
        weights = self.weights[..., factors != 0].min(axis=-1)
        chosen = np.broadcast_to(wanted, weights.shape)
        uvw = self.uvw[:, None] * self.frequencies[..., None] / 1e9
        return uvw[chosen], (self.data @ factors)[chosen, None], weights[chosen, None]

    def image(self, stokes="I", wanted=True):
        return image_of([self.samples(stokes, wanted)], self.pixel)


def image_of(all_samples, pixel):
    uvw, visibilities, weights = map(np.concatenate, zip(*all_samples, strict=True))
    return reference.invert(uvw, np.array([1e9]), visibilities, weights, SIZE, pixel)


def build_polarised(path, correlations=LINEAR, seed=1, shift=0.0):
    """The second window lies below the first, and takes the odd baselines. All move by `shift`."""
    simulation = Simulation("demo", seed, antennas=14, dumps=6, channels=CHANNELS, size=SIZE)
    write_simulation(simulation, path)
    rng = np.random.default_rng(seed)
    bands = (simulation.frequencies + shift) * np.array([[1.0], [0.7]])
    _repeat_row(path, "SPECTRAL_WINDOW", CHAN_FREQ=bands)
    _repeat_row(path, "DATA_DESCRIPTION", SPECTRAL_WINDOW_ID=np.arange(2))
    with edit(path, "POLARIZATION") as table:
        table.putcell("CORR_TYPE", 0, np.array([CODES[name] for name in correlations.split()]))
    with edit(path) as main:
        shape = main.getcol("DATA").shape
        noise = rng.standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]
        cells = {
            "DATA": main.getcol("DATA") + noise,
            "FLAG": rng.random(shape) < 0.1,
            "WEIGHT_SPECTRUM": rng.uniform(1, 3, shape).astype(np.float32),
            "DATA_DESC_ID": np.arange(shape[0]) % simulation.tracks.baselines % 2,
        }
        for name, values in cells.items():
            main.putcol(name, values)
        uvw, times, windows = main.getcol("UVW"), main.getcol("TIME"), cells["DATA_DESC_ID"]
    weights = cells["WEIGHT_SPECTRUM"] * ~cells["FLAG"]
    pixel = simulation.image.pixel
    return Polarised(
        pixel, correlations, uvw, times, windows, bands[windows], cells["DATA"], weights
    )


def _repeat_row(path, name, **columns):
    with edit(path, name) as table:
        table.copyrows(table, nrow=1)
        for column, values in columns.items():
            table.putcol(column, values)
