"""When a residual can be made from the last one, without reading the data again."""

import math
from collections.abc import Sequence
from dataclasses import fields

from skyfacet.operations import Delta, Residual, ResidualWithShares
from skyfacet.operations.base import Dataset, Input
from skyfacet.transform.coarse import COARSE_KERNELS, STEERING
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import Candidate

MIN_VISIBILITIES = 2**22
"""With fewer, a pass is mostly its fixed costs, and a delta saves nothing."""

OUTLIERS_MODEL = "outliers-model"
"""The name of the model by which a run's last read found the outliers that its deltas keep."""

_SHARE_OF_ACCURACY = 0.8  # for coarse kernels. The plan's own errs by a tenth on such images
_MARGIN = 1.5  # for both estimates, besides which a tolerance holds for a source in a corner
_MAY_DIFFER = "model", "levels_hold", "psf", "tolerance"
_OF_A_READ = "thermal_noise", "scatter", "rejected_fraction"


def as_delta(
    candidate: Candidate, wanted: Residual, data: Dataset, given: Input | None = None
) -> Delta | None:
    """Return the delta that gives the `wanted` residual of these data, if there is one.

    It starts from the model of a round, or from a `given` one that has the same form.
    """
    base = candidate.residual
    made = base.operation
    if not isinstance(made, Residual) or base.expired or base.data != data or data.thin:
        return None
    settings = {each.name: getattr(wanted, each.name) for each in fields(Residual)}
    is_first = bool(given) and made.model == given  # which alone has bounded its error
    same = settings.keys() - _MAY_DIFFER - ({"precision"} if is_first else set())
    if any(getattr(made, name) != settings[name] for name in same):
        return None
    shares = shares_of(base)
    if wanted.survey or (wanted.outliers and not shares):
        return None
    if not (_has_grown_from(candidate, made.model, given) and _knows_the_noise(candidate)):
        return None
    inherited = tuple(
        (name, base.statistics[name]) for name in _OF_A_READ if name in base.statistics
    )
    settings["tolerance"], error = _coarsest_kernel(candidate, data)
    return Delta(
        **settings,
        error_so_far=error,
        base=base.result,
        base_model=made.model,
        shares=shares,
        inherited=inherited,
    )


def shares_of(residual: StepOutcome) -> Input | None:
    """Return the read whose stored shares of outliers a residual has, if any."""
    made = residual.operation
    if isinstance(made, Delta):
        return made.shares
    return residual.result if isinstance(made, ResidualWithShares) else None


def model_of_shares(steps: Sequence[StepOutcome]) -> Input | None:
    """Return the model that judged the stored outliers of these steps' last residual, if any."""
    images = [each for each in steps if each.kind == "image"]
    read = shares_of(images[-1]) if images else None
    made = next((each.operation for each in images if each.result == read), None)
    return made.model if isinstance(made, Residual) else None


def _coarsest_kernel(candidate: Candidate, data: Dataset) -> tuple[float, float]:
    """Choose a delta's tolerance, and return it with the error that all the deltas then add.

    The change's image is about as large as the residual that was cleaned. The accuracy is relative
    to the model's dirty image, which is about as large as the restored image, but for any sky that
    the baselines miss. Each delta takes at most half of what the others have left.
    """
    made, rounds = candidate.residual.operation, [each.statistics for each in candidate.rounds]
    spent = made.error_so_far if isinstance(made, Delta) else 0.0
    cleaned = round_of(candidate, candidate.residual)
    if not (cleaned and data.precision and "restored_rms" in cleaned.statistics):
        return 0.0, spent
    found, ratio = cleaned.statistics, 0.0
    restored = {"peak": found["dynamic_range"] * found["noise"], "rms": found["restored_rms"]}
    for norm, size in restored.items():
        dirty = min(size, max(each[norm] for each in rounds)) - found[norm]
        ratio = max(ratio, _MARGIN * found[norm] / dirty if dirty > 0 else math.inf)
    allowed = (_SHARE_OF_ACCURACY * data.precision.wanted - spent) / 2
    kernels = (each for each in COARSE_KERNELS if each < STEERING and each * ratio <= allowed)
    tolerance = max(kernels, default=0.0)
    return tolerance, spent + (tolerance and tolerance * ratio)


def round_of(candidate: Candidate, residual: StepOutcome) -> StepOutcome | None:
    """Return the round of minor cycles that has measured a residual, if any has."""
    name = residual.name
    return next((e for e in candidate.rounds if e.operation.inputs["residual"] == name), None)


def _has_grown_from(candidate: Candidate, earlier: Input | None, given: Input | None) -> bool:
    """Return whether rounds alone lead from a stored model to the present one."""
    rounds, model = {each.result: each for each in candidate.rounds}, candidate.model
    while model != earlier and model in rounds:
        model = candidate.before(rounds[model]).model
    is_stored = not rounds[model].expired if model in rounds else bool(given) and model == given
    return model == earlier and is_stored


def _knows_the_noise(candidate: Candidate) -> bool:
    """Return whether the last read left too little sky in its samples to pass for their noise.

    Deltas keep that read's thermal noise. Over the image, the residual's power is about ten times
    what its sky adds to a sample.
    """
    residual = candidate.residual
    thermal = residual.statistics.get("thermal_noise")
    if not (thermal and (round := round_of(candidate, residual))) or shares_of(residual):
        return True
    visibilities = residual.data.observation.accepted.visibilities
    return round.statistics["rms"] ** 2 * residual.data.pixels < thermal**2 * visibilities
