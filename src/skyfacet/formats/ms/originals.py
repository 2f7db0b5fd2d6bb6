"""Where a Measurement Set keeps its original weights and flags once gains have been applied."""

from typing import NamedTuple

from skyfacet.formats.ms.tables import Table

ORIGINAL_WEIGHTS = "SKYFACET_ORIGINAL_WEIGHT_SPECTRUM"
ORIGINAL_FLAG = "SKYFACET_ORIGINAL_FLAG"

GAIN_FLAG = "SKYFACET_GAIN_FLAG"
"""The column of the flags that were added for lack of a gain, or on outliers. Flags that another
program adds later are not among them, and so are never taken back."""

CORRECTED_FROM = "SKYFACET_CORRECTED_FROM"
"""The keyword of a data column that holds corrected data. It names the column of the originals."""


class WeightColumns(NamedTuple):
    """The columns that give the weights and flags of one data column."""

    spectrum: str = "WEIGHT_SPECTRUM"  # WEIGHT serves for the rows that have no value here
    unflag: str | None = None  # the samples whose FLAG does not count


def is_corrected(main: Table, column: str) -> bool:
    return CORRECTED_FROM in main.getcolkeywords(column)


def weight_columns(main: Table, column: str) -> WeightColumns:
    """Choose the original weights and flags for uncorrected data, and otherwise the usual ones."""
    if GAIN_FLAG in main.colnames() and not is_corrected(main, column):
        return WeightColumns(ORIGINAL_WEIGHTS, GAIN_FLAG)
    return WeightColumns()
