"""The Python client. Importing it is cheap: NumPy and the file formats load when first used."""

from skyfacet.client.address import Address
from skyfacet.client.api import new_id
from skyfacet.client.client import Client
from skyfacet.schemas import Parent, RunOptions, RunStatus
from skyfacet.science.calibration import Calibration
from skyfacet.science.cleaning import Cleaning
from skyfacet.science.selfcal import Cycle
from skyfacet.science.weighting import Weighting
from skyfacet.selection import Selection
from skyfacet.sky import ImageGeometry, Pointing

__all__ = [
    "Address",
    "Calibration",
    "Cleaning",
    "Client",
    "Cycle",
    "ImageGeometry",
    "Parent",
    "Pointing",
    "RunOptions",
    "RunStatus",
    "Selection",
    "Weighting",
    "new_id",
]
