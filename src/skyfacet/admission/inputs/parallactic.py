"""Checking that Q and U can be turned to the sky's frame, and pairing their chunks."""

import math
from collections.abc import Mapping
from dataclasses import replace
from itertools import groupby

import numpy as np

from skyfacet.admission.context import AdmissionContext
from skyfacet.api.schemas import PlanRequest
from skyfacet.data.parallactic import FeedRotation, change_of_north
from skyfacet.data.sky import Direction, direction_text, partner_name
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.state.records import Observation, Turning

_SAME_NORTH = 1e-3  # radians: less than taking one angle for a whole array may cost


def turnings(
    context: AdmissionContext, found: Mapping[str, Observation], request: PlanRequest
) -> dict[str, Turning]:
    """Say how each observation of Q or U is turned, by its name, or raise if one cannot be.

    Args:
        found: All that a run reads, by name.
        request: That of the run. Its angles run from the north at its image's centre.
    """
    linear = {name: each for name, each in found.items() if each.pointing.stokes in "QU"}
    if not linear:
        raise BadInputError("--parang turns only Q and U: give --stokes with either of them.")
    north = request.selection.centre or found[request.observation].pointing.direction
    if model := request.subtract or getattr(request, "continue_from", None):
        _require_same_north(context, model, north)
    partners = {name: found.get(partner_name(name) or "", each) for name, each in linear.items()}
    return {
        name: replace(_turning(context, each, partners[name], request.pointing), north=north)
        for name, each in linear.items()
    }


def _require_same_north(context: AdmissionContext, model: str, north: Direction) -> None:
    """Raise if a run made this model of Q or U for another north. One alone cannot be turned."""
    try:
        theirs = context.runs.get(model).observation.turnings.values()
    except NotFoundError:  # it is an uploaded model
        return
    for own in (each.north or each.aim for each in theirs):
        if (apart := abs(change_of_north(own, north))) > _SAME_NORTH:
            raise BadInputError(
                f"The angles of run {model} are from a north that is {math.degrees(apart):.2g} "
                f"degrees from this image's: give --centre {direction_text(own)}, or clean a "
                "model about this centre."
            )


def _turning(
    context: AdmissionContext, own: Observation, partner: Observation, aim: Direction | None
) -> Turning:
    def identity(each: Observation) -> tuple[object, ...]:
        size = each.accepted.chunks, each.accepted.visibilities
        return each.owner, context.observations.origin(each), each.pointing.direction, size

    parameters = {own.pointing.stokes, partner.pointing.stokes}
    if parameters != {"Q", "U"} or identity(own) != identity(partner):
        raise BadInputError(
            f"--parang needs Q and U from one ingest, and {own.name} has no such partner: "
            "ingest both together under a new name, with --stokes IQUV."
        )
    contents = context.source(own).contents
    if contents.feed_angle is None or not contents.site:
        raise BadInputError(
            "--parang needs alt-azimuth dishes at one site with feeds at one angle and positions "
            f"that fit the UVW, and data that CASA has not turned already, which {own.name} is not "
            "recorded to have: if it has them, ingest its Measurement Set again under a new name, "
            "and otherwise correct it elsewhere, or leave out --parang."
        )
    if own.pointing.mixed_pointings and not aim:
        raise BadInputError(
            f"--parang needs the one direction in which the antennas of {own.name} pointed, and "
            "the data do not give it: add --pointing."
        )
    aim = aim or own.pointing.aim
    heights = FeedRotation(contents, aim).zenith(np.array(contents.dumps or contents.times))[2]
    if np.median(heights) < 0:
        raise BadInputError(
            f"The times and the site of {own.name} put its field below the horizon, so its "
            "parallactic angles would be wrong: repair them, and ingest it under a new name."
        )
    return Turning(partner.name, aim, _offsets(context, own, partner) if own.senders > 1 else ())


def _offsets(
    context: AdmissionContext, own: Observation, partner: Observation
) -> tuple[tuple[int, int], ...]:
    """Find `Turning.offsets`, since senders may have reached the two in different orders."""
    ours, theirs = (context.observations.deliveries(each).each for each in (own, partner))
    starts = {each.sender: each.first_chunk for each in theirs}
    offsets = ((each.first_chunk, starts[each.sender] - each.first_chunk) for each in ours)
    return tuple(next(alike) for _, alike in groupby(offsets, lambda each: each[1]))
