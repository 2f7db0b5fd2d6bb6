"""Measurement Sets: read as chunks, given a MODEL_DATA column, or made from a simulation."""

from skyfacet.formats.ms.model import check_model_target, identify, write_model_column
from skyfacet.formats.ms.reading import MeasurementSet
from skyfacet.formats.ms.simulated import write_simulation

__all__ = [
    "MeasurementSet",
    "check_model_target",
    "identify",
    "write_model_column",
    "write_simulation",
]
