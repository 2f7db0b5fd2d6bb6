"""Giving each observation of a job its own gains, and adding observations to a deep image."""

from collections.abc import Mapping, Sequence

from skyfacet.client.api import Api
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError, NotFoundError

Nights = dict[str, str | None]
"""The id of the run with each observation's gains, by its name. With None, it needs none."""

NO_GAINS = "none"


def paired(names: Sequence[str], gains: Sequence[str | None]) -> Nights:
    """Match gains with observations, in order."""
    if len(gains) != len(names):
        raise BadInputError(
            f"There are {len(gains)} gains for {len(names)} observations: give one for all, or "
            f"one for each in the same order, with `{NO_GAINS}` for any that needs none."
        )
    if len(set(names)) < len(names):
        raise BadInputError("An observation would count twice: name each only once.")
    return {name: None if own == NO_GAINS else own for name, own in zip(names, gains, strict=True)}


def aim_of(api: Api, run: str | None) -> Direction | None:
    """Return where a deep image was told that its antennas pointed, if it was."""
    return api.status(run).description.aim if run else None


def added_to(api: Api, run: str, new: Mapping[str, str | None]) -> Nights:
    """Return the observations of a deep image with their gains, followed by some new ones."""
    status = api.status(run)
    made = status.description
    if not status.quality or made.model.is_subtracted or made.has_uploaded_gains:
        raise BadInputError(
            f"Run {run} cannot be added to: name a complete run that has cleaned one whole image, "
            "with the gains of runs or with none."
        )
    if made.stokes != ("I",):
        raise BadInputError("Only Stokes I can be added to: name every night, with --continue.")
    earlier = Nights()
    for each in status.observations:
        if each.name in new:
            raise BadInputError(f"Run {run} has {each.name} already: name only the new nights.")
        if api.observation(each.name).id != each.id:
            raise NotFoundError(
                f"The {each.name} of run {run} has been deleted: name every night, with --continue."
            )
        earlier[each.name] = made.nightly_gains.get(each.name, made.gains)
    return earlier | dict(new)
