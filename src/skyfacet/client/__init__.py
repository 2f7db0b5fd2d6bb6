"""The Python client. Importing it is cheap: NumPy and the file formats load when first used."""

from skyfacet.api.schemas import Parent, RunOptions, RunStatus
from skyfacet.client.address import Address
from skyfacet.client.api import new_id
from skyfacet.client.client import Client
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting

__all__ = [
    "Address",
    "Calibration",
    "Cleaning",
    "Client",
    "Cycle",
    "ImageGeometry",
    "Parent",
    "Pointing",
    "Refinement",
    "RunOptions",
    "RunStatus",
    "Selection",
    "Weighting",
    "new_id",
]
