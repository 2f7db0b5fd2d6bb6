"""How a pass rejects outliers, as its step's record states it."""

from dataclasses import dataclass
from enum import IntEnum


class OutlierRule(IntEnum):
    """The rules by which outliers have been found, each with what it changed.

    Passes use the latest. An export finds a run's outliers again, by that run's own rule. So any
    change to which samples are rejected needs a new member here, and must keep the earlier ones.
    """

    WHOLE_PARTS = 1  # compares all the samples of a chunk, or of a plan's part of one
    NEIGHBOURHOODS = 2  # compares those of a neighbourhood, and follows a baseline through a burst
    ROUGHNESS = 3  # judges a row that has few neighbours by its roughness too, and by the gains
    SHARES = 4  # takes a share of a residual; has larger blocks, and neighbourhoods that grow


@dataclass(frozen=True)
class Rejection:
    """The settings that decide which samples a pass rejects, given its model and its gains."""

    threshold: float  # in medians of a row's |residual| sqrt(weight)
    min_uv: float = 0.0
    """Wavelengths. A shorter sample keeps its residual, which may be sky that the model lacks."""
    levels_hold: bool = False  # whether lone rows are judged by the levels that the gains record
    rule: OutlierRule = OutlierRule.SHARES
