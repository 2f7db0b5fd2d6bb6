"""Whether uploaded gains suit a job, and what its passes must do for them."""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.data.solutions import UPLOADED, SolutionAxes
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.regions import RegionalMemory
from skyfacet.planning import ExtraPassWork
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.records import encode
from skyfacet.store import checksum
from skyfacet.transform.regions import regions_near

_BEHIND = 9.0, 9.0  # the place of a direction over 90 degrees away, which no pixel is nearest to
_BEAMS_AWAY = 2.0  # wavelengths over the dish's diameter, within which a direction is in the field
_USUAL_FIELD = math.radians(5)  # likewise, if the dish is not known
_MOST_NAMED = 20
_TWO_FEEDS = RunWarning(
    "feeds_averaged",
    "Each feed has its own gains, and Stokes I is given their mean. An image leaves out antennas "
    "whose feeds differ by over 60 degrees: apply what all directions share by `ingest --gains`.",
)
_DRAWN = RunWarning(
    "list_drawn",
    "The list was drawn as pixels, so a source near the border between two directions gets some "
    "of the gains of each.",
)


def with_uploaded_gains(
    builder: WorkflowBuilder,
    upload: StoredImage,
    duties: ExtraPassWork,
    model: str | None,
    image: ImageGeometry | None,
) -> tuple[Input, ExtraPassWork]:
    """Register an upload as a run's gains, and return it with the passes' work.

    Args:
        builder: With the run's observation.
        upload: Which has `solutions`.
        duties: The passes' work without them.
        model: The id of any model that is predicted through them.
        image: That for which data are divided by them. A predict has none.
    """
    axes, data = upload.solutions, builder.observation
    assert axes
    for each in builder.contents():
        if not each or each.antennas != axes.antennas:
            raise BadInputError(
                f"These gains are not for the antennas of {data.name}: upload them for it."
            )
        channels = [hertz for window in each.windows for hertz in window.frequencies]
        for edges, own in (axes.time_edges, each.times), (axes.band_edges, channels):
            if not edges[0] <= min(own) <= max(own) < edges[-1]:
                raise BadInputError(
                    f"These gains do not span the times and channels of {data.name}: "
                    "upload them for it, with amplitudes of 0 where there are none."
                )
    is_for_ingest = image and len(axes.directions) == 1
    if axes.feeds == 2 and (is_for_ingest or data.pointing.stokes != "I"):
        raise BadInputError(
            f"Each feed has its own gains, but {data.name} holds Stokes {data.pointing.stokes}: "
            "apply one direction with `ingest --gains`."
        )
    if axes.directions[1:]:
        _require_in_field(builder, axes, builder.stored_image(model) if model else None, image)
    if axes.feeds == 2:
        builder.warnings.append(_TWO_FEEDS)
    if axes.lacking:
        lack = f"The gains lack {axes.lacking} of the antennas, which are taken as flagged."
        builder.warnings.append(RunWarning("antennas_lacking", lack))
    if model and axes.directions[1:] and builder.stored_image(model).drawing:
        builder.warnings.append(_DRAWN)
    tiles = [each and each.checksum for each in upload.tiles]
    builder.fingerprints[f"{UPLOADED} {axes.label}".strip()] = checksum(encode((axes, tiles)))
    cosines = (
        direction_cosines(*each, data.pointing.direction).tolist() for each in axes.directions
    )
    places = tuple((l, m) if n_less_one > -1 else _BEHIND for l, m, n_less_one in cosines)
    if image:
        builder.warnings += _of_small_gains(axes, regions_near(image, places))
    duties = duties.needing(CorrectingMemory(), RegionalMemory(axes))
    return builder.documents.image("gains", upload), replace(duties, directions=places)


def _of_small_gains(axes: SolutionAxes, divisors: list[int]) -> Iterator[RunWarning]:
    """Name the antennas that have small gains in the directions by which data are divided."""
    small, dead = (
        {antenna for n, own in enumerate(each) if n in divisors for antenna in own}
        for each in (axes.small, axes.dead)
    )

    def named(antennas: set[int]) -> str:
        names = ", ".join(axes.antennas[each] for each in sorted(antennas)[:_MOST_NAMED])
        return names + f" and {len(antennas) - _MOST_NAMED} more" * (len(antennas) > _MOST_NAMED)

    noisy = small.intersection(axes.noisy)
    reasons = (
        (dead, "under a hundredth of the usual amplitude in any of its directions"),
        (noisy, "small, since their data are then only amplified noise"),
    )
    if said := [f"{named(own)} wherever their gains are {why}" for own, why in reasons if own]:
        yield RunWarning("antennas_dead", f"The image leaves out {', and '.join(said)}.")
    if kept := small - dead - noisy:
        yield RunWarning(
            "antennas_weak",
            f"The image keeps {named(kept)}, with gains under a tenth of the usual "
            "amplitude. If they are dead, flag them, since their noise is amplified.",
        )


def _require_in_field(
    builder: WorkflowBuilder,
    axes: SolutionAxes,
    model: StoredImage | None,
    image: ImageGeometry | None,
) -> None:
    """Raise unless some direction is near the sky that the job images or predicts.

    Each part of it takes the nearest direction however far that is, so nothing else would notice
    the gains of another field, or places that are in degrees.
    """
    pointing, dish = builder.observation.pointing, min(each.dish for each in builder.contents())
    lowest = max(pointing.frequency - pointing.bandwidth / 2, pointing.frequency / 2)
    beam = _BEAMS_AWAY * SPEED_OF_LIGHT / lowest / dish if dish else _USUAL_FIELD
    squares = [each for each in (image, model and model.geometry) if each]
    corner = max(math.asin(each.size * each.pixel / math.sqrt(2)) for each in squares)
    sky = [
        pointing.direction,
        pointing.aim,
        *(e.direction for e in (model.listed if model else ())),
    ]
    east, north = np.transpose(sky)
    depths = [direction_cosines(east, north, each)[2] for each in axes.directions]
    apart = np.arccos(np.clip(1 + np.max(depths, axis=0), -1, 1))
    if apart[0] > corner + beam and apart.min() > beam:
        raise BadInputError(
            f"The nearest direction of these gains is {math.degrees(apart[0]):.3g} degrees from "
            "the field: give this field's own, with their places in radians, or name one direction."
        )
