"""Reading the request that a run was submitted with, which an earlier version may have stored."""

from contextlib import suppress
from typing import Any

from pydantic import TypeAdapter, ValidationError

from skyfacet.api.schemas import NewRun
from skyfacet.errors import ConflictError
from skyfacet.state.records import Run

_DEFAULT_OF_FORMAT_4 = "min_baselines", 4
"""It bound no refinement then, which is what leaving it out now means."""


def request_of(run: Run) -> NewRun:
    """Return a run's request in this version's terms, or raise `ValidationError`."""
    settings = run.provenance.settings
    return TypeAdapter(NewRun).validate_python(_renewed(settings) if run.format <= 4 else settings)


def require_same_request(run: Run, new: NewRun) -> Run:
    """Return the run, or raise `ConflictError` unless this request repeats its own."""
    with suppress(ValidationError):  # parsed, since an upgrade may have added options
        parsed = type(new).model_validate(run.provenance.settings)
        stored = run.provenance.settings, parsed.model_dump(mode="json")
        if _renewed(new.model_dump(mode="json")) in map(_renewed, stored):
            return run
    raise ConflictError(f"There is already another run {run.id}: choose a new id.")


def _renewed(settings: Any) -> Any:
    if isinstance(settings, dict):
        items = settings.items()
        return {k: None if (k, v) == _DEFAULT_OF_FORMAT_4 else _renewed(v) for k, v in items}
    return list(map(_renewed, settings)) if isinstance(settings, list) else settings
