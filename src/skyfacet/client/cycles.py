"""The settings of self-calibration's cycles, as people write them: `2:seconds=5min,bands=4`."""

import re
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import asdict, fields
from typing import Any

from pydantic import TypeAdapter, ValidationError

from skyfacet.api.schemas import Parent, explain
from skyfacet.client.api import Api
from skyfacet.data.options import option_in, options_of
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Cycle, default_cycles
from skyfacet.science.deconvolution import Cleaning

_OPTIONS = options_of(Cleaning) | options_of(Calibration)
_METHOD = "niter", "gain", "mgain", "threshold", "multiscale", "spectral_terms", "sub_bands"
_GROUPS = {
    field.name: group
    for group, kind in (("cleaning", Cleaning), ("calibration", Calibration), (None, Cycle))
    for field in fields(kind)
    if field.name not in ("cleaning", "calibration")
}


def cycles(
    count: int | None,
    final: Cleaning,
    solving: Mapping[str, Any],
    texts: Iterable[str] = (),
    done: int = 0,
    saved: Iterable[str] = (),
    insisted: Collection[str] = (),
) -> list[Cycle]:
    """Build the settings of each cycle of self-calibration from the user's options.

    The defaults are changed by `final`'s method of cleaning and by `solving`, and then by each
    text. Those that were `saved` in a file come first, and yield to the options named `insisted`.

    A branch has `done` cycles behind it, and goes on counting from there.
    """
    shared = {name: value for name, value in solving.items() if value is not None}
    if count == 0 and (unused := [k for k, v in shared.items() if v != getattr(Calibration, k)]):
        flag = unused[0].replace("min_uv", "solve_min_uv").replace("_", "-")
        raise BadInputError(f"A run with no cycles solves for nothing: leave out --{flag}.")
    method = {name: getattr(final, name) for name in _METHOD}
    firm = {name: value for name, value in (shared | method).items() if name in insisted}
    shared |= {name: own for name, own in method.items() if own != getattr(FINAL_CLEANING, name)}
    defaults = enumerate(default_cycles(count, done), done + 1)
    chosen = {number: _with_settings(cycle, shared) for number, cycle in defaults}
    changes = list(map(_parse_cycle_option, saved))
    changes += [(number, firm) for number, _ in changes]
    for number, settings in (*changes, *map(_parse_cycle_option, texts)):
        if number not in chosen:
            raise BadInputError(f"The run has no cycle {number} of its own: see --cycles.")
        chosen[number] = _with_settings(chosen[number], settings)
    return list(chosen.values())


def parent_named(api: Api, text: str) -> Parent:
    """Parse RUN:CYCLE as the point that a new run branches from.

    RUN alone means its last good cycle.
    """
    run, _, cycle = text.partition(":")
    found = api.status(run).cycles
    good = [each.name for each in found if each.name.isdigit() and each.ended and not each.diverged]
    if not good:
        raise BadInputError(f"Run {run} has no good cycle to go on from: name a selfcal run's.")
    if cycle and not cycle.isdigit():
        raise BadInputError(f"Give the cycle to go on from by its number, as in {run}:{good[-1]}.")
    return Parent.model_validate({"run": run, "cycle": cycle or good[-1]})


def run_of(api: Api, model: object) -> str | None:
    """Return a model if it is the id of a run that has one image, whose pixels a job then takes."""
    if isinstance(model, str):
        with suppress(NotFoundError):  # it is an upload
            return model if api.status(model).description.image else None
    return None


def image_of(
    api: Api, run: str, size: int | None, pixel: float | None, height: int | None = None
) -> ImageGeometry:
    """Return the image of a run that goes on from another, which gives a missing size or pixel."""
    if (own := api.status(run).description.image) is None:
        raise BadInputError(f"Run {run} has no image to go on from: name one that has cleaned.")
    if size is None:
        height, size = height or own.sides[0], own.sides[1]
    return ImageGeometry.rectangle(size, height or size, own.pixel if pixel is None else pixel)


def _with_settings(cycle: Cycle, settings: Mapping[str, Any]) -> Cycle:
    """Return a cycle with these settings applied.

    A solution interval that is asked for is kept, unless `adaptive` is asked for too. So is a
    choice of `negative`, which a model that is made afresh by default would overrule.
    """
    values = asdict(cycle)
    values["adaptive"] &= "seconds" not in settings
    if "negative" in settings:
        values["cleaning"]["afresh"] = bool(values["cleaning"]["afresh"])
    for name, value in settings.items():
        if name not in _GROUPS:
            raise BadInputError(f"A cycle has no setting {name}: choose from {', '.join(_GROUPS)}.")
        group, option = _GROUPS[name], name in _OPTIONS and option_in(_OPTIONS[name])
        number = (
            option.read(value) if option and option.unit else None if value == "none" else value
        )
        (values[group] if group else values)[name] = number
    try:
        return TypeAdapter(Cycle).validate_python(values)
    except ValidationError as error:
        raise explain(error.errors()) from None


def cycle_text(number: int, cycle: Mapping[str, Any]) -> str:
    """Format all the settings of a cycle, given as JSON, in the form that `--cycle` takes."""
    cycle = asdict(TypeAdapter(Cycle).validate_python(cycle))  # an older run's lacks some
    values = {name: (cycle[group] if group else cycle)[name] for name, group in _GROUPS.items()}
    pairs = (f"{name}={'none' if value is None else value}" for name, value in values.items())
    return f"{number}:{','.join(pairs)}"


def _parse_cycle_option(text: str) -> tuple[int, dict[str, Any]]:
    match = re.fullmatch(r"(\d{1,3}):([^=,]+=[^=,]+(?:,[^=,]+=[^=,]+)*)", text.strip())
    if not match:
        raise BadInputError(f"{text!r} is not a cycle: write it like 2:seconds=5min,bands=4.")
    pairs = (pair.split("=") for pair in match[2].split(","))
    return int(match[1]), {name.strip().replace("-", "_"): value.strip() for name, value in pairs}
