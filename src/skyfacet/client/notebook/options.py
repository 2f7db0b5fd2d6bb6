"""The keywords that jobs take. Each is an option of the command, with `_` in place of `-`."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from typing import Any, Literal, TypedDict

from astropy.time import Time

from skyfacet.api.schemas import Priority
from skyfacet.client import Calibration, Cleaning, wording
from skyfacet.data import quantities
from skyfacet.data.quantities import Written
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.selfcal import FINAL_CLEANING


class Running(TypedDict, total=False):
    """How any run is queued and laid out."""

    priority: Priority
    checkpoint_seconds: Written
    accuracy: float
    facets: int
    subgrids: int


class Selecting(TypedDict, total=False):
    """Which samples are imaged."""

    spw: str | int | Sequence[int]
    channel_range: tuple[int, int]
    freq_range: tuple[Written, Written]
    interval: tuple[int, int]
    time_range: tuple[str | datetime | Time, str | datetime | Time]


class Weighing(TypedDict, total=False):
    """How they are weighted: `weight` is `"natural"`, `"uniform"` or such as `"briggs:0.5"`."""

    weight: str
    taper: Written
    min_uv: Written
    max_uv: Written


class Deconvolving(TypedDict, total=False):
    """How the image is cleaned. The names are WSClean's."""

    niter: int
    nmiter: int
    gain: float
    mgain: float
    threshold: Written
    auto_threshold: float
    auto_mask: float
    multiscale: bool
    negative: bool


class Calibrating(TypedDict, total=False):
    """How gains are solved for."""

    seconds: Written
    bands: int
    reference: str
    min_snr: float
    min_baselines: int


class Fitting(Calibrating, total=False):
    """And what only a single solve is told."""

    mode: Literal["phase", "amplitude"]
    min_uv: Written
    normalise: bool
    balanced: bool


class Imaging(Selecting, Weighing, Deconvolving, Running, total=False):
    """What `Cluster.invert` takes."""


class SelfCalibrating(Imaging, Calibrating, total=False):
    """What `Cluster.selfcal` takes."""


class Solving(Selecting, Fitting, Running, total=False):
    """What `Cluster.solve` takes."""


def grouped(given: Mapping[str, Any], *groups: type) -> list[dict[str, Any]]:
    """The keywords of each group. Python itself does not check those of a `TypedDict`."""
    known = [key for group in groups for key in group.__annotations__]
    if unknown := sorted(given.keys() - set(known)):
        raise BadInputError(f"There is no option {unknown[0]}: choose from {', '.join(known)}.")
    return [{key: given[key] for key in group.__annotations__ if key in given} for group in groups]


def calibration(given: Mapping[str, Any]) -> Calibration:
    return Calibration(**_numbers(given))


def cleaning(given: Mapping[str, Any]) -> Cleaning | None:
    numbers = _numbers(given)
    niter = numbers.pop("niter", None)
    return wording.cleaning(Cleaning(**numbers), niter)


def final_cleaning(given: Mapping[str, Any]) -> Cleaning:
    return replace(FINAL_CLEANING, **_numbers(given))


def _numbers(given: Mapping[str, Any]) -> dict[str, Any]:
    return {
        key: quantities.OF_SETTINGS[key](value) if key in quantities.OF_SETTINGS else value
        for key, value in given.items()
    }
