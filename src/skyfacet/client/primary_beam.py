"""A cleaned run's image, spectral indices and catalogue, corrected for the primary beam."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from skyfacet.api.schemas import RunObservation
from skyfacet.client.api import Api
from skyfacet.client.results import RemoteImage
from skyfacet.data import quantities
from skyfacet.data.sky import separation
from skyfacet.data.spectra import weight_shares
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.output import ImageMetadata, Piece
from skyfacet.science.primary_beam import (
    AiryBeam,
    BeamCorrection,
    MeerkatBeam,
    PrimaryBeam,
    has_stations,
)

if TYPE_CHECKING:
    from astropy.table import QTable

_SAME_POINTING = 1e-7  # radians, or 0.02 arcseconds


def beam_named(
    api: Api, observations: Sequence[RunObservation], text: str
) -> tuple[str, PrimaryBeam] | None:
    """Return the primary beam that a user has asked for, with its full name, or None for none.

    Args:
        api: The service.
        observations: Those that are imaged together. One beam must hold for them all.
        text: `meerkat`, `airy:13.5m`, a FITS cube, or `none`. `airy` alone takes the diameter from
            the data. `auto` is `meerkat` for that telescope, none for stations of dipoles, and
            else `airy` if that is possible.
    """
    kind, _, diameter = text.lower().partition(":")
    if kind == "none":
        return None
    first, *others = observations
    for other in others:
        if separation(first.pointing.direction, other.pointing.direction) > _SAME_POINTING:
            return _no_common_beam(kind, first, other)
    if kind not in ("auto", "meerkat", "airy"):
        if not Path(text).is_file():
            raise BadInputError(
                f"There is no beam {text}: give meerkat, airy, airy:13.5m, none or a FITS cube."
            )
        from skyfacet.formats.beam_cube import read_beam_cube

        return text, read_beam_cube(text)
    found, *rest = (_beam_of(api, each, kind, diameter) for each in observations)
    for other, own in zip(others, rest, strict=True):
        if own != found:
            return _no_common_beam(kind, first, other)
    return found


def _no_common_beam(kind: str, one: RunObservation, other: RunObservation) -> Any:
    """Return None if the beam was left to Skyfacet to choose, and otherwise refuse it."""
    if kind != "auto":
        raise BadInputError(
            f"{one.name} and {other.name} have different pointings or dishes, so no one beam "
            "corrects their image: give --primary-beam none, or image them apart."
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
    api: Api, observation: RunObservation, kind: str, diameter: str
) -> tuple[str, PrimaryBeam] | None:
    pointing, metres = observation.pointing, _dish(api, observation)
    if kind == "meerkat" or (kind == "auto" and MeerkatBeam.suits(pointing)):
        return "meerkat", MeerkatBeam(pointing.frequency)
    if kind == "auto" and has_stations(pointing, metres):
        return None
    metres = quantities.length(diameter) if diameter else metres
    if not metres > 0 and kind == "airy":
        raise BadInputError("Give the diameter of the dishes, as in --primary-beam airy:13.5m.")
    return (f"airy:{metres:g}m", AiryBeam(metres)) if metres else None


class BeamCorrected:
    """The products of one cleaned run with a primary beam divided out, a tile at a time."""

    def __init__(self, api: Api, run: str, name: str, beam: PrimaryBeam) -> None:
        self.image, self._name = RemoteImage(api, run), name
        info, alpha = self.image.info, self.image.further_planes().get("alpha")
        self.indices = RemoteImage(api, run, alpha) if alpha else None
        bands, reference = [band for band in info.sub_bands if band.weight], info.pointing.frequency
        terms = RemoteImage(api, run, "model").info.terms if bands else None
        self._correction = BeamCorrection(
            beam,
            info.geometry,
            info.pointing.direction,
            api.status(run).observations[0].pointing.direction,
            np.array([band.frequency for band in bands] or [reference]),
            weight_shares(bands) if bands else np.ones(1),
            terms.reference if terms else reference,
        )

    def label(self, indices: bool = False) -> ImageMetadata:
        label = (self.indices if indices and self.indices else self.image).label()
        return replace(label, provenance=label.provenance | {"primary_beam": self._name})

    def pieces(self, indices: bool = False) -> Iterator[Piece]:
        """Yield every tile of the corrected image in Jy/beam, or of its spectral indices."""
        if indices and not self.indices:
            raise BadInputError("This run has no spectral indices: clean a wider band.")
        apparent = self.indices.pieces() if self.indices else None
        for y, x, pixels in self.image.pieces():
            known = next(apparent)[2] if apparent else np.full_like(pixels, np.nan)
            power, true = self._correction.of_region(y, x, known)
            yield y, x, true if indices else pixels / power

    def add_columns(self, sources: "QTable") -> None:
        """Add `beam`, `flux_pb` and `spectral_index_pb` to a run's catalogue."""
        rows, columns = self.image.info.geometry.window
        y, x, indices = (np.asarray(sources[name]) for name in ("y", "x", "spectral_index"))
        power, true = self._correction.of_points(y + rows.start, x + columns.start, indices)
        sources["beam"], sources["flux_pb"] = power, sources["flux"] / power
        sources["spectral_index_pb"] = true
