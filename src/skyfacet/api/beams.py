"""The choice of a run's primary beam, which clients and the service make alike."""

from collections.abc import Callable, Sequence
from typing import Any

from skyfacet.api.schemas import RunObservation
from skyfacet.data import quantities
from skyfacet.data.sky import SAME_POINTING, Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.science.primary_beam import AiryBeam, MeerkatBeam, PrimaryBeam, has_stations


def beam_for(
    observations: Sequence[RunObservation],
    text: str,
    aim: Direction | None,
    dish: Callable[[RunObservation], float] = lambda each: each.dish or 0.0,
    read_cube: Callable[[str], PrimaryBeam] | None = None,
) -> tuple[str, PrimaryBeam] | None:
    """Return the primary beam that a user has asked for, with its full name, or None for none.

    Args:
        observations: Those that are imaged together. One beam must hold for them all.
        text: `meerkat`, `meerkat:L`, `meerkat:UHF`, `airy:13.5m`, a FITS cube, or `none`. `airy`
            alone takes the diameter from the data. `auto` is `meerkat` for that telescope, none for
            stations of dipoles, and else `airy`; but none if the data leave the beam in doubt.
        aim: Where the antennas pointed, if the user has said so.
        dish: Gives an observation's diameter in metres, or 0.
        read_cube: Reads a FITS cube. The service has none, since it opens no user's path.
    """
    kind, _, detail = text.lower().partition(":")
    if kind == "none":
        return None
    first, *others = observations
    for each in () if aim else observations:
        if each.pointing.mixed_pointings:
            return _in_doubt(
                kind,
                f"The antennas of {each.name} did not all point at one place on the sky, or that "
                "is not recorded, so no one beam corrects its image: give --primary-beam none, "
                "or --pointing if you know the place.",
            )
        if separation(first.pointing.aim, each.pointing.aim) > SAME_POINTING:
            return _no_common_beam(kind, first, each)
    if kind not in ("auto", "meerkat", "airy"):
        if read_cube is None:
            raise BadInputError("Give the beam as auto, meerkat, airy, airy:13.5m or none.")
        return text, read_cube(text)
    found, *rest = (_beam_of(each, dish(each), kind, detail) for each in observations)
    for other, own in zip(others, rest, strict=True):
        if (own and own[0]) != (found and found[0]):
            return _no_common_beam(kind, first, other)
    return found


def _in_doubt(kind: str, refusal: str) -> Any:
    """Return None if the beam was left to Skyfacet to choose, and otherwise refuse it."""
    if kind != "auto":
        raise BadInputError(refusal)


def _no_common_beam(kind: str, one: RunObservation, other: RunObservation) -> Any:
    return _in_doubt(
        kind,
        f"{one.name} and {other.name} have different pointings, dishes or receivers, so no one "
        "beam corrects their image: give --primary-beam none, or image them apart.",
    )


def _beam_of(
    observation: RunObservation, metres: float, kind: str, detail: str
) -> tuple[str, PrimaryBeam] | None:
    pointing = observation.pointing
    if pointing.mixed_dishes and kind != "meerkat" and not detail:
        return _in_doubt(
            kind,
            f"The dishes of {observation.name} differ in size, so their beam is not known: give a "
            "FITS cube of its mean, or one diameter as in --primary-beam airy:13.5m.",
        )
    if kind == "meerkat" or (kind == "auto" and MeerkatBeam.suits(pointing)):
        try:
            beam = MeerkatBeam(pointing.frequency, pointing.bandwidth, detail.upper())
        except BadInputError as error:
            return _in_doubt(kind, str(error))
        return f"meerkat:{beam.receiver}", beam
    if kind == "auto" and has_stations(pointing, metres):
        return None
    metres = quantities.length(detail) if detail else metres
    if not metres > 0 and kind == "airy":
        raise BadInputError("Give the diameter of the dishes, as in --primary-beam airy:13.5m.")
    return (f"airy:{metres:g}m", AiryBeam(metres)) if metres else None
