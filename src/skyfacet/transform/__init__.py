"""The facet-subgrid transform: arrays in, arrays out. docs/transform.md has the mathematics.

invert    InvertUnit.grid  ->  cut_contributions   ->  FacetAccumulator.add, .finish
predict   PredictUnit.degrid  <-  join_contributions  <-  FacetModel.extract
"""

from skyfacet.transform.contributions import cut_contributions, join_contributions
from skyfacet.transform.facets import FacetAccumulator, FacetModel
from skyfacet.transform.layout import Layout, Subgrid
from skyfacet.transform.towers import Workspace
from skyfacet.transform.units import InvertUnit, PredictUnit, ResidualUnit

__all__ = [
    "FacetAccumulator",
    "FacetModel",
    "InvertUnit",
    "Layout",
    "PredictUnit",
    "ResidualUnit",
    "Subgrid",
    "Workspace",
    "cut_contributions",
    "join_contributions",
]
