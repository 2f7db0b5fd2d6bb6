"""Four small, already calibrated observations from real telescopes.

They are other people's data, so they are not in this repository. Each is an archive,
`NAME.ms.tar.xz`, in the folder that the environment variable SKYFACET_REAL_DATA names.
"""

import os
import tarfile
from dataclasses import dataclass
from pathlib import Path

import pytest

VARIABLE = "SKYFACET_REAL_DATA"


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
            archive.extractall(folder, filter="data")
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
