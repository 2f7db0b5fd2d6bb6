"""Skyfacet in an astronomer's terms: quantities go in, and astropy and xarray objects come out.

Begin with `skyfacet.connect()`. All the work is done by `skyfacet.client`.
"""

from skyfacet.client.notebook.cluster import Cluster
from skyfacet.client.notebook.images import Image
from skyfacet.client.notebook.runs import Run

__all__ = ["Cluster", "Image", "Run"]
