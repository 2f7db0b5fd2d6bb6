"""The facet-subgrid transform: arrays in, arrays out. docs/transform.md has the mathematics.

invert    Unit.invert   ->  cut_contributions   ->  FacetAccumulator.add, .finish
predict   Unit.predict  <-  join_contributions  <-  FacetModel.extract
"""

from skyfacet.transform.contributions import cut_contributions, join_contributions
from skyfacet.transform.facets import FacetAccumulator, FacetModel
from skyfacet.transform.layout import Layout, Subgrid
from skyfacet.transform.towers import Workspace
from skyfacet.transform.units import Unit

__all__ = [
    "FacetAccumulator",
    "FacetModel",
    "Layout",
    "Subgrid",
    "Unit",
    "Workspace",
    "cut_contributions",
    "join_contributions",
]
