"""A run's warnings, each of which has a code that programs can rely on. See docs/quality.md."""

from typing import Literal, Self, cast

Spoiling = Literal["diverged", "confused"]
"""The codes that make an image poor, whatever its figures."""

Doubting = Literal[
    "above_noise",
    "accuracy_missed",
    "burst_kept",
    "burst_left_out",
    "cycles_stopped",
    "errors_uncorrected",
    "filled",
    "flare_dimmed",
    "flare_unplaced",
    "flat_spectrum",
    "gains_flagged",
    "out_of_iterations",
    "out_of_major_cycles",
    "out_of_reads",
    "sky_among_outliers",
    "smeared",
    "uncoded",  # an earlier release stored it
]
"""Those that make it doubtful."""

Informing = Literal[
    "antennas_dead",
    "antennas_lacking",
    "antennas_weak",
    "begun_again",
    "beam_undersampled",
    "catalog_full",
    "channels_left_out",
    "common_gains_only",
    "dirty_model",
    "faint_lines",
    "feed_frame",
    "feeds_averaged",
    "flux_scales_differ",
    "input_lost",
    "line_in_model",
    "list_drawn",
    "model_left_out",
    "no_gains",
    "no_screens",
    "no_starter",
    "outliers_left_out",
    "rescaled",
    "restored",
    "screens_approximate",
    "slow",
    "source_subtracted",
    "store_full",
    "thinning_stopped",
    "transient",
    "waits_for_seal",
    "work_redone",
]
"""And those that leave the verdict to the figures."""

Code = Spoiling | Doubting | Informing


class RunWarning(str):
    """A sentence for the user, with a code. The wording may change, but never a code's meaning."""

    def __new__(cls, code: Code, sentence: str) -> Self:
        return super().__new__(cls, sentence)

    def __init__(self, code: Code, sentence: str) -> None:
        self.code = code

    def __reduce__(self) -> tuple[type[Self], tuple[str, str]]:
        return type(self), self.stored

    @property
    def stored(self) -> tuple[str, str]:
        return self.code, str(self)

    @classmethod
    def from_stored(cls, stored: str | list[str]) -> Self:
        """Read one from a record. Up to format 5, that has the sentence alone."""
        code, sentence = ("uncoded", stored) if isinstance(stored, str) else stored
        return cls(cast(Code, code), sentence)
