"""A job's options from a TOML file, and a past run's options as such a file."""

import difflib
import json
import re
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any

import typer

from skyfacet.api.schemas import RunOptions
from skyfacet.cli.runs import RunId
from skyfacet.cli.service import connect
from skyfacet.client import wording
from skyfacet.client.cycles import cycle_text
from skyfacet.client.nights import NO_GAINS
from skyfacet.data import quantities
from skyfacet.errors import BadInputError

_NOT_OPTIONS = ("kind", "owner", "observation", "combined", "runs", "nightly_gains")
_SEVERAL_GAINS = "invert", "selfcal", "plan"
_RENAMED = {
    "psf": "make-psf",
    "continue_from": "continue",
    "windows": "spw",
    "channels": "channel-range",
    "frequencies": "freq-range",
    "dumps": "interval",
    "times": "time-range",
}


def _load_settings_file(context: typer.Context, path: Path | None) -> Path | None:
    """Load a TOML file of settings as the command's defaults, so that flags override them."""
    if path is None:
        return None
    try:
        table = tomllib.loads(path.read_text("utf-8-sig"))
    except ValueError as error:
        raise BadInputError(f"{path} is not TOML: correct it ({error}).") from None
    options = _options(context.command)
    context.default_map = {}
    for key, value in table.items():
        if key not in options:
            near = difflib.get_close_matches(key, options, 1)
            remedy = f"write {near[0]}" if near else "remove it"
            raise BadInputError(
                f"{path} sets {key!r}, which is no option of {context.info_name}: {remedy}."
            )
        if isinstance(value, dict):
            raise BadInputError(f"{path} makes {key} a table: write it as {key} = VALUE.")
        is_one = key == "gains" and context.info_name in _SEVERAL_GAINS and isinstance(value, str)
        context.default_map[options[key]] = _as_command_text([value] if is_one else value)
    return path


File = Annotated[
    Path | None,
    typer.Option(
        "--settings",
        metavar="FILE.toml",
        callback=_load_settings_file,
        is_eager=True,
        help="Take options from this file. Flags overrule it.",
    ),
]


def given_as_flags(context: typer.Context) -> set[str]:
    """Return the names of a command's parameters that come from neither a file nor a default."""
    sources = {name: context.get_parameter_source(name) for name in context.params}
    return {name for name, source in sources.items() if source and source.name == "COMMANDLINE"}


def settings(run: RunId) -> None:
    """Print the options of a run as TOML, to be changed and given to --settings."""
    import tomli_w

    with connect() as client:
        status = client.status(run)
    request = status.provenance.settings
    stokes = "".join(request.get("stokes", ""))
    names = request.get("runs") or [request["observation"], *request.get("combined", ())]
    if stokes:  # which finds NAME.Q and the others from NAME
        names = [*dict.fromkeys(re.sub(r"\.[QUV]$", "", name) for name in names)]
    options = as_options(request | {"stokes": stokes or None})
    if nightly := request.get("nightly_gains"):
        if not names[1:]:
            raise BadInputError("A list of one night's gains has no option: give it in Python.")
        by_name = {re.sub(r"\.[QUV]$", "", k) if stokes else k: v for k, v in nightly.items()}
        options["gains"] = [by_name.get(name, NO_GAINS) for name in names]
    if "regions" in options:
        centre = status.description.selection.centre or status.observations[0].pointing.direction
        options["regions"] = json.dumps([each | {"centre": centre} for each in options["regions"]])
    print(f"# Run {run}, by Skyfacet {status.provenance.version}. To repeat it:")
    print(f"# skyfacet {status.kind} {' '.join(names)} --settings THIS-FILE")
    print(tomli_w.dumps(options), end="")


def as_options(request: Mapping[str, Any]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for name, value in _request_options(request):
        key = _RENAMED.get(name, name.replace("_", "-"))
        if key in found:
            raise BadInputError(f"The run set {key} twice, which only the Python client can do.")
        found[key] = value
    return found


def _options(command: Any) -> dict[str, str]:
    """Map each key of a settings file to the command's parameter that it sets."""
    return {
        flag[2:]: parameter.name
        for parameter in command.params
        for flag in parameter.opts
        if flag.startswith("--") and not parameter.is_eager
    }


def _as_command_text(value: object) -> str | list[str]:
    return list(map(str, value)) if isinstance(value, list) else str(value)


def _format_angle(radians: float) -> str:
    """Format an angle in arcseconds, or in radians if arcseconds would lose the last digit."""
    text = quantities.angle.text(radians, "asec")
    return text if quantities.angle(text) == radians else f"{radians!r}rad"


def _request_options(group: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Yield the name and value of the command's option for each field of a stored request."""
    for name, value in group.items():
        if value is None or name in _NOT_OPTIONS or (name == "residual" and not value):
            continue
        match name:
            case "pixel":
                yield "scale", _format_angle(value)
            case "size" if group.get("shape"):
                yield from zip(("height", "size"), group["shape"], strict=True)
            case "shape":
                pass
            case "centre" | "pointing":
                yield name, [f"{each!r}rad" for each in value]
            case "places":
                yield "sources", json.dumps(value)
            case "options" if group["kind"] == "regroup":  # whose command has none
                if RunOptions.model_validate(value) != RunOptions():
                    raise BadInputError("Only the Python client can ask for this run's options.")
            case "rest_frequency":
                yield name, f"{value!r}Hz"
            case "taper":
                yield name, _format_angle(value)
            case "scheme":
                yield "weight", f"briggs:{group['robust']}" if value == "briggs" else value
            case "cycles":
                done = group["parent"]["cycle"] if group["parent"] else 0
                yield name, len(value)
                yield "cycle", [cycle_text(*each) for each in enumerate(value, done + 1)]
            case "cleaning" if group.get("kind") == "selfcal":  # whose command has other defaults
                off = {each: 0 for each in ("auto_threshold", "auto_mask") if not value[each]}
                yield from _request_options(value | off)
            case "parent":
                yield "from", f"{value['run']}:{value['cycle']}"
            case "psf" | "channels_out" | "intervals_out" | "parang" if group["kind"] == "selfcal":
                pass
            case "afresh" | "cautious" | "holds_sky" | "sky_has_moved" | "first_model" if not value:
                pass  # only cycles set them
            case "least_screens" | "screens_follow_model" | "may_refract" if not value:
                pass  # and these
            case "screens" if "bandpass" in group:  # of a refinement, and not of a strategy
                pass
            case "refinements" if value:
                is_special = not value[0]["bandpass"] or value[0].get("screens")
                if is_special or any(each != value[0] for each in value):
                    raise BadInputError("Only the Python client can ask for this run's passes.")
                yield "refine", len(value)
                yield from _request_options(value[0])
            case "regions" if value:
                yield name, value
            case "as_subtracted" | "needed" if value:
                raise BadInputError("Only the Python client can ask for this run's model.")
            case "is_late" | "as_subtracted" if not value:
                pass
            case "robust" | "refinements" | "regions" | "bandpass" | "step" | "model_moves":
                pass
            case "min_uvw_metres" | "max_uvw_metres":
                yield f"{name[:3]}_uv", quantities.length.text(value, "m")
            case "windows":
                yield name, ",".join(map(str, value))
            case "frequencies":  # in hertz, since a channel may lie exactly at an end
                yield name, [f"{each!r}Hz" for each in value]
            case "times":
                ends = value[0] + wording.TIME_SLACK, value[1] - wording.TIME_SLACK
                yield name, list(map(wording.date_text, ends))
            case _ if isinstance(value, dict):
                yield from _request_options(value)
            case _:
                yield name, value
