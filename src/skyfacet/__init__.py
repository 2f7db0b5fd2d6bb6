"""Distributed wide-field radio imaging: facets stay resident, subgrids stream past."""

from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from skyfacet.client.notebook import Cluster

__version__ = "0.1.0"


def connect(
    url: str | None = None, token: str | None = None, *, home: str | Path | None = None
) -> "Cluster":
    """Connect to a running cluster from a notebook or script, by default the one the command uses.

    `url` may list several nodes, with commas. `home` is the folder of a local cluster.
    """
    from skyfacet.client import Client  # here, since every process imports this module
    from skyfacet.client.notebook import Cluster

    return Cluster(Client(url, token, home=home))
