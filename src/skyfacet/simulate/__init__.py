"""Simulated observations, any chunk of which can be generated alone from a seed."""

from skyfacet.simulate.presets import PRESETS
from skyfacet.simulate.simulation import Dump, Simulation

__all__ = ["PRESETS", "Dump", "Simulation"]
