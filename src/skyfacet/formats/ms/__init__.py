"""Measurement Sets: read as chunks, given model or corrected data, or made from a simulation."""

from skyfacet.formats.ms.corrected import check_correction, write_corrected_column
from skyfacet.formats.ms.corrected_copy import check_copy, write_corrected_copy
from skyfacet.formats.ms.correcting import Correction, CorrectionReport
from skyfacet.formats.ms.model import (
    Origin,
    check_model_target,
    field_of,
    identify,
    may_share_rows,
    write_model_column,
)
from skyfacet.formats.ms.reading import MeasurementSet
from skyfacet.formats.ms.restoring import restore_originals
from skyfacet.formats.ms.simulated import write_simulation

__all__ = [
    "Correction",
    "CorrectionReport",
    "MeasurementSet",
    "Origin",
    "check_copy",
    "check_correction",
    "check_model_target",
    "field_of",
    "identify",
    "may_share_rows",
    "restore_originals",
    "write_corrected_column",
    "write_corrected_copy",
    "write_model_column",
    "write_simulation",
]
