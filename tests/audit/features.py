"""The features that a run uses, by which a campaign shows what its faults have met."""

from tests.audit.users import Line

_KINDS = {
    "invert": "inverts",
    "predict": "predicts",
    "solve": "solves",
    "selfcal": "self-calibrations",
    "regroup": "regroupings",
    "dynspec": "dynamic spectra",
    "mosaic": "mosaics",
}
_OPTIONS = {
    "follow": "following runs",
    "parang": "polarised runs",
    "continue_from": "continued cleans",
}


def features_of(request: Line) -> list[str]:
    is_cube = request.get("channels_out", 1) * request.get("intervals_out", 1) > 1
    options = [name for option, name in _OPTIONS.items() if request.get(option)]
    return ["cubes" if is_cube else _KINDS[request["kind"]], *options]


def outlasted(feature: str) -> str:
    """Name the evidence that runs with a feature were running during a fault, and completed."""
    return f"{feature} that outlasted a fault"
