"""ducc0's wgridder at its best: on data that are already in memory, in the type that it wants."""

import time
from dataclasses import dataclass
from typing import Any

import numpy as np
from ducc0.misc import thread_pool_size
from ducc0.wgridder import dirty2vis, vis2dirty

from benchmarks.checks import generated
from benchmarks.setting import confined
from skyfacet.simulate import Simulation


@dataclass(frozen=True)
class Tuning:
    """Written PRECISION:EPSILON[:LEAST_OVERSAMPLING]. Mixed is single, summed in double."""

    precision: str
    epsilon: float
    least_oversampling: float = 1.1

    @classmethod
    def parse(cls, text: str) -> "Tuning":
        precision, *numbers = text.split(":")
        if precision not in ("single", "mixed", "double"):
            raise ValueError(precision)
        return cls(precision, *map(float, numbers))

    @property
    def real(self) -> type:
        return np.float64 if self.precision == "double" else np.float32

    @property
    def complex(self) -> type:
        return np.complex128 if self.precision == "double" else np.complex64

    def __str__(self) -> str:
        return f"{self.precision}:{self.epsilon:g}:{self.least_oversampling:g}"


class Wgridder:
    """Only the call itself is timed: not converting, transposing, allocating or normalising.

    Its threads keep to the first cores, as a local cluster does.
    """

    def __init__(self, simulation: Simulation, threads: int) -> None:
        if thread_pool_size() < threads:
            raise SystemExit(
                f"ducc0 would use only {thread_pool_size()} of {threads} threads: "
                f"unset OMP_NUM_THREADS, or set DUCC0_NUM_THREADS={threads}."
            )
        self._simulation, self._threads = simulation, threads
        self._uvw = simulation.tracks.uvw(np.arange(simulation.tracks.rows))
        self._shape = len(self._uvw), len(simulation.frequencies)
        self._data: dict[type, tuple[np.ndarray, np.ndarray | None]] = {}

    def invert(self, tuning: Tuning) -> tuple[np.ndarray, float]:
        """The [y, x] image and the seconds."""
        size, (visibilities, weights) = self._simulation.image.size, self._in_memory(tuning)
        with confined(self._threads):
            began = time.monotonic()
            image = vis2dirty(
                vis=visibilities,
                wgt=weights,
                npix_x=size,
                npix_y=size,
                double_precision_accumulation=tuning.precision == "mixed",
                **self._settings(tuning),
            )
            seconds = time.monotonic() - began
        total = visibilities.size if weights is None else weights.sum(dtype=np.float64)
        return image.T / np.float64(total), seconds

    def predict(self, tuning: Tuning, model: np.ndarray) -> tuple[np.ndarray, float]:
        """The [row, channel] visibilities and the seconds."""
        transposed = np.ascontiguousarray(model.T, tuning.real)
        visibilities = np.ones(self._shape, tuning.complex)  # so that its pages exist
        with confined(self._threads):
            began = time.monotonic()
            dirty2vis(dirty=transposed, vis=visibilities, **self._settings(tuning))
            return visibilities, time.monotonic() - began

    def place(self, index: int) -> tuple[np.ndarray, slice]:
        """Of a chunk, among all the visibilities."""
        sampling = self._simulation.sampling(index)
        first = sampling.first_channel
        return sampling.rows, slice(first, first + len(sampling.frequencies))

    def _in_memory(self, tuning: Tuning) -> tuple[np.ndarray, np.ndarray | None]:
        """All the visibilities and weights, which are kept for the next call of this precision."""
        if tuning.real not in self._data:
            self._data.clear()
            preset = self._simulation.preset
            visibilities = np.empty(self._shape, tuning.complex)
            weighted = preset.flagged or preset.uneven_weights
            weights = np.empty(self._shape, tuning.real) if weighted else None
            for index, chunk in enumerate(generated(self._simulation)):
                visibilities[self.place(index)] = chunk.visibilities
                if weights is not None:
                    weights[self.place(index)] = chunk.weights
            self._data[tuning.real] = visibilities, weights
        return self._data[tuning.real]

    def _settings(self, tuning: Tuning) -> dict[str, Any]:
        return {
            "uvw": self._uvw,
            "freq": self._simulation.frequencies,
            "pixsize_x": self._simulation.image.pixel,
            "pixsize_y": self._simulation.image.pixel,
            "epsilon": tuning.epsilon,
            "sigma_min": tuning.least_oversampling,
            "do_wgridding": True,
            "flip_v": True,
            "divide_by_n": False,
            "nthreads": self._threads,
        }
