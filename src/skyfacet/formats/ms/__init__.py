"""Measurement Sets: read as chunks, given model or corrected data, or made from a simulation."""

from skyfacet.formats.ms.corrected import (
    Correction,
    CorrectionReport,
    check_correction,
    gains_of_one,
    write_corrected_column,
)
from skyfacet.formats.ms.model import Origin, check_model_target, identify, write_model_column
from skyfacet.formats.ms.reading import MeasurementSet
from skyfacet.formats.ms.simulated import write_simulation

__all__ = [
    "Correction",
    "CorrectionReport",
    "MeasurementSet",
    "Origin",
    "check_correction",
    "check_model_target",
    "gains_of_one",
    "identify",
    "write_corrected_column",
    "write_model_column",
    "write_simulation",
]
