"""A cleaned run's image, spectral indices and catalogue, corrected for the primary beam."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from skyfacet.api.schemas import RunObservation, RunStatus
from skyfacet.client.api import Api
from skyfacet.client.results import RemoteImage
from skyfacet.data import quantities
from skyfacet.data.sky import SAME_POINTING, Direction, separation
from skyfacet.data.spectra import weight_shares, weighted_bands
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.output import ImageMetadata, Part, Piece
from skyfacet.science.primary_beam import (
    AiryBeam,
    BeamCorrection,
    MeerkatBeam,
    PrimaryBeam,
    SampledBeam,
    has_stations,
)
from skyfacet.state.images import overlaps

if TYPE_CHECKING:
    from astropy.table import QTable


def stated_aim(run: RunStatus) -> Direction | None:
    """Return where a run's request said that the antennas pointed, if it did."""
    stated = run.provenance.settings.get("pointing")
    return (stated[0], stated[1]) if stated else None


def beam_named(
    api: Api, observations: Sequence[RunObservation], text: str, aim: Direction | None = None
) -> tuple[str, PrimaryBeam] | None:
    """Return the primary beam that a user has asked for, with its full name, or None for none.

    Args:
        api: The service.
        observations: Those that are imaged together. One beam must hold for them all.
        text: `meerkat`, `meerkat:L`, `meerkat:UHF`, `airy:13.5m`, a FITS cube, or `none`. `airy`
            alone takes the diameter from the data. `auto` is `meerkat` for that telescope, none for
            stations of dipoles, and else `airy`; but none if the data leave the beam in doubt.
        aim: Where the antennas pointed, if the user has said so.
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
        if not Path(text).is_file():
            raise BadInputError(
                f"There is no beam {text}: give meerkat, airy, airy:13.5m, none or a FITS cube."
            )
        from skyfacet.formats.beam_cube import read_beam_cube

        return text, read_beam_cube(text)
    found, *rest = (_beam_of(api, each, kind, detail) for each in observations)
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


def _dish(api: Api, observation: RunObservation) -> float:
    """Return the dishes' diameter in metres, or 0. Older runs did not note it."""
    if observation.dish is not None:
        return observation.dish
    try:
        return api.pinned([observation]).contents(observation.name).dish
    except (NotFoundError, ConflictError):  # deleted, or stored with no description
        return 0.0


def _beam_of(
    api: Api, observation: RunObservation, kind: str, detail: str
) -> tuple[str, PrimaryBeam] | None:
    pointing, metres = observation.pointing, _dish(api, observation)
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


class BeamCorrected:
    """The products of one cleaned run with a primary beam divided out, a tile at a time."""

    def __init__(
        self, api: Api, run: str, name: str, beam: PrimaryBeam, aim: Direction | None = None
    ) -> None:
        self.image, self._name = RemoteImage(api, run), name
        info, alpha = self.image.info, self.image.further_planes().get("alpha")
        self.indices = RemoteImage(api, run, alpha) if alpha else None
        bands = weighted_bands(info.sub_bands or info.band_weights, info.pointing)
        frequencies, shares = zip(*(band.quadrature() for band in bands), strict=True)
        counts = list(map(len, shares))
        terms = RemoteImage(api, run, "model").info.terms if info.sub_bands else None
        observed = api.status(run).observations[0].pointing
        aim = aim or observed.aim
        if isinstance(beam, SampledBeam):
            beam = beam.about(aim, [observed.direction, info.pointing.direction])
        self._correction = BeamCorrection(
            beam,
            info.geometry,
            info.pointing.direction,
            aim,
            np.concatenate(frequencies),
            np.concatenate(shares) * np.repeat(weight_shares(bands), counts),
            terms.reference if terms else info.pointing.frequency,
            np.repeat(range(len(bands)), counts).tolist() if info.sub_bands else [0] * sum(counts),
        )

    def label(self, indices: bool = False) -> ImageMetadata:
        label = self._apparent(indices).label()
        return replace(label, provenance=label.provenance | {"primary_beam": self._name})

    def pieces(self, indices: bool = False, part: Part | None = None) -> Iterator[Piece]:
        """Yield each tile of the corrected image in Jy/beam, or of its spectral indices."""
        if indices:
            for y, x, known in self._apparent(indices).pieces(part):
                yield y, x, self._correction.of_region(y, x, known)[1]
            return
        for (y, x, pixels), beam in zip(
            self.image.pieces(part), self.beam_pieces(part), strict=True
        ):
            yield y, x, pixels / beam[2]

    def beam_pieces(self, part: Part | None = None) -> Iterator[Piece]:
        """Yield each tile of the beam that the image is divided by."""
        for y, x, known in self.indices.pieces(part) if self.indices else self._no_indices(part):
            yield y, x, self._correction.of_region(y, x, known)[0]

    def _no_indices(self, part: Part | None) -> Iterator[Piece]:
        size, tile = self.image.info.geometry.size, self.image.info.tile
        sides = (range(size)[each] for each in part or (slice(None),) * 2)
        for y, x in product(*([side[to] for *_, to in overlaps(side, tile)] for side in sides)):
            yield y.start, x.start, np.full((len(y), len(x)), np.nan, np.float32)

    def _apparent(self, indices: bool) -> RemoteImage:
        image = self.indices if indices else self.image
        if image is None:
            raise BadInputError("This run has no spectral indices: clean a wider band.")
        return image

    def add_columns(self, sources: "QTable") -> None:
        """Add `beam`, `flux_pb` and `spectral_index_pb` to a run's catalogue."""
        rows, columns = self.image.info.geometry.window
        y, x, indices = (np.asarray(sources[name]) for name in ("y", "x", "spectral_index"))
        power, true = self._correction.of_points(y + rows.start, x + columns.start, indices)
        sources["beam"], sources["flux_pb"] = power, sources["flux"] / power
        sources["spectral_index_pb"] = true
