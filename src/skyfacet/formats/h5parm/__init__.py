"""Gains as an H5parm, the format of DP3, WSClean and losoto, and their directions as DS9 regions.

In both directions, data = g_p conj(g_q) sky. A reader takes the solution that is nearest in time
and in frequency, and a solution of weight 0 is flagged.
"""

from skyfacet.formats.h5parm.facets import Facets
from skyfacet.formats.h5parm.reading import H5parm
from skyfacet.formats.h5parm.writing import write_h5parm

__all__ = ["Facets", "H5parm", "write_h5parm"]
