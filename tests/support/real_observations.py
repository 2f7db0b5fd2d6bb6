"""Four small, already calibrated observations from real telescopes.

They are other people's data, so they are not in this repository. Each is an archive,
`NAME.ms.tar.xz`, in the folder that the environment variable SKYFACET_REAL_DATA names.
"""

import os
import tarfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import table

VARIABLE = "SKYFACET_REAL_DATA"
PARALLEL_HANDS = 5, 8, 9, 12  # RR, LL, XX and YY, as CORR_TYPE numbers them


@dataclass(frozen=True)
class RealObservation:
    """An observation's name, and the image that suits it."""

    name: str
    size: int
    """Pixels along each side."""
    scale: str
    """The size of a pixel, as the command line takes it."""

    @property
    def image_options(self) -> list[str]:
        """The options that ask a command for this image."""
        return ["--size", str(self.size), "--scale", self.scale]

    def unpack(self, folder: Path) -> Path:
        """Unpack a writable copy into `folder`, and return the path of the Measurement Set.

        The calling test is skipped if SKYFACET_REAL_DATA is not set or is not a folder. It fails if
        the folder lacks this observation.
        """
        source = os.environ.get(VARIABLE, "")
        if not source or not Path(source).is_dir():
            pytest.skip(f"set {VARIABLE} to the folder that holds {self.name}.ms.tar.xz")
        with tarfile.open(Path(source) / f"{self.name}.ms.tar.xz") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)  # from Python 3.11.4
            archive.extractall(folder)
        return folder / f"{self.name}.ms"


M87 = RealObservation("m87", 1024, "0.0002asec")
"""VLBA at 8 GHz, in two spectral windows: a core and a jet."""
HD142B9 = RealObservation("hd142b9", 256, "0.08asec")
"""ALMA at 698 GHz, in three spectral windows: a ring."""
UVCETI = RealObservation("uvceti", 1024, "60asec")
"""A snapshot by the MWA at 154 MHz."""
LWA = RealObservation("lwa", 64, "4000asec")
"""The whole sky from OVRO-LWA at 27 MHz, with correlations in the order XX, YY, XY, YX."""

REAL_OBSERVATIONS = (M87, HD142B9, UVCETI, LWA)


def read_windows(path, column):
    """Yield (uvw, frequencies, values, weights) for each spectral window, by casacore alone.

    The values are [row, channel, parallel hand], and the weights are those of Stokes I.
    """

    def cell(subtable, name, row):
        with table(str(path / subtable), ack=False) as opened:
            return opened.getcell(name, int(row))

    with table(str(path), ack=False) as main:
        for number in np.unique(main.getcol("DATA_DESC_ID")):
            window = cell("DATA_DESCRIPTION", "SPECTRAL_WINDOW_ID", number)
            setup = cell("DATA_DESCRIPTION", "POLARIZATION_ID", number)
            hands = np.isin(cell("POLARIZATION", "CORR_TYPE", setup), PARALLEL_HANDS)
            assert hands.sum() == 2
            with main.query(f"DATA_DESC_ID == {number}") as rows:
                values, flags, weights = (
                    rows.getcol(name)[..., hands] for name in (column, "FLAG", "WEIGHT_SPECTRUM")
                )
                crossed = rows.getcol("ANTENNA1") != rows.getcol("ANTENNA2")
                good = (np.isfinite(values) & ~flags).all(axis=2)
                good &= (crossed & ~rows.getcol("FLAG_ROW"))[:, None]
                frequencies = cell("SPECTRAL_WINDOW", "CHAN_FREQ", window)
                yield rows.getcol("UVW"), frequencies, values, weights.min(axis=2) * good


@dataclass(frozen=True)
class Damage:
    """Changes that make another observation out of a real one."""

    phase_degrees: float = 0.0
    """The rms of each antenna's phase errors."""
    amplitude: float = 0.0
    """The rms of the logarithm of each antenna's amplitude errors."""
    seconds: float = 1.0
    """How long an error lasts before an independent one replaces it."""
    antennas: int | None = None
    """How many antennas are kept, chosen at random. The others are flagged."""
    noise: float = 0.0
    """Added to a sample of the median weight, in units of the data's median amplitude."""
    seed: int = 0

    def apply(self, path: Path) -> None:
        """Rewrite the Measurement Set at `path`, whose windows must all have the same shape."""
        random = np.random.default_rng(self.seed)
        with table(str(path), readonly=False, ack=False) as rows:
            names = "DATA", "FLAG", "WEIGHT_SPECTRUM", "ANTENNA1", "ANTENNA2", "TIME"
            data, flags, weights, first, second, times = map(rows.getcol, names)
            good = ~flags & (weights > 0) & (first != second)[:, None, None]
            if self.noise:
                relative = np.where(good, weights / np.median(weights[good]), 1)
                sigmas = self.noise * np.median(np.abs(data[good])) / np.sqrt(relative)
                data = data + sigmas * (random.normal(size=(*data.shape, 2)) @ [1, 1j])
            # A new interval begins only after a pause, so that no dump is cut in two.
            distinct, row_times = np.unique(times, return_inverse=True)
            dumps = np.maximum.accumulate(distinct * (np.diff(distinct, prepend=0) > 0.5))
            intervals = np.unique(dumps // self.seconds, return_inverse=True)[1][row_times]
            shape = intervals.max() + 1, max(first.max(), second.max()) + 1, 2
            errors = [self.amplitude, 1j * np.radians(self.phase_degrees)]
            gains = np.exp(random.normal(size=shape) @ errors)
            factors = gains[intervals, first] * gains[intervals, second].conj()
            rows.putcol("DATA", (data * factors[:, None, None]).astype(np.complex64))
            if self.antennas:
                kept = random.choice(np.union1d(first, second), self.antennas, replace=False)
                flags[~(np.isin(first, kept) & np.isin(second, kept))] = True
                rows.putcol("FLAG", flags)
