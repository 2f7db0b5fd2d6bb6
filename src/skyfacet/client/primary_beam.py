"""A cleaned run's image, spectral indices and catalogue, corrected for the primary beam."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.beams import beam_for
from skyfacet.api.schemas import RunObservation
from skyfacet.client.api import Api
from skyfacet.client.results import RemoteImage
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.output import ImageMetadata, Part, Piece
from skyfacet.science.deconvolution.minor_cycles import Pixels
from skyfacet.science.noise_map import noise_in
from skyfacet.science.pixel_spectra import PixelSpectra, needs_spectra
from skyfacet.science.primary_beam import (
    BeamCorrection,
    PrimaryBeam,
    SampledBeam,
)

if TYPE_CHECKING:
    from astropy.table import QTable


def beam_named(
    api: Api, observations: Sequence[RunObservation], text: str, aim: Direction | None = None
) -> tuple[str, PrimaryBeam] | None:
    """Return the primary beam that a user has asked for, perhaps in a file: see `beam_for`."""
    return beam_for(observations, text, aim, partial(_dish, api), _read_cube)


def _read_cube(path: str) -> PrimaryBeam:
    if not Path(path).is_file():
        raise BadInputError(
            f"There is no beam {path}: give meerkat, airy, airy:13.5m, none or a FITS cube."
        )
    from skyfacet.formats.beam_cube import read_beam_cube

    return read_beam_cube(path)


def _dish(api: Api, observation: RunObservation) -> float:
    """Return the dishes' diameter in metres, or 0. Older runs did not note it."""
    if observation.dish is not None:
        return observation.dish
    try:
        return api.pinned([observation]).contents(observation.name).dish
    except (NotFoundError, ConflictError):  # deleted, or stored with no description
        return 0.0


def _read_plane(api: Api, run: str, product: str, plane: int, y: slice, x: slice) -> Pixels:
    image = RemoteImage(api, run, f"{product}:{plane}" if plane else product)
    return image.read(range(y.start, y.stop), range(x.start, x.stop))


class BeamCorrected:
    """The products of one cleaned run with a primary beam divided out, a tile at a time."""

    def __init__(
        self, api: Api, run: str, name: str, beam: PrimaryBeam, aim: Direction | None = None
    ) -> None:
        self.image, self._name = RemoteImage(api, run), name
        info, alpha = self.image.info, self.image.further_planes().get("alpha")
        self.indices = RemoteImage(api, run, alpha) if alpha else None
        terms = RemoteImage(api, run, "model").info.terms if info.sub_bands else None
        status = api.status(run)
        observed = status.observations[0].pointing
        aim = aim or observed.aim
        if isinstance(beam, SampledBeam):
            beam = beam.about(aim, [observed.direction, info.pointing.direction])
        self._correction = BeamCorrection.of_image(
            beam,
            info.geometry,
            info.pointing,
            aim,
            info.sub_bands or info.band_weights,
            by_sub_band=bool(info.sub_bands),
            noise=noise_in(status.steps[-1].statistics),
            curve=info.index_curve,
        )
        self._spectra = None
        if info.beam and needs_spectra(info.pointing.stokes, info.sub_bands):
            readers = (partial(_read_plane, api, run, each) for each in ("residual", "model"))
            self._spectra = PixelSpectra(info.geometry, info.beam, info.sub_bands, terms, *readers)

    def label(self, indices: bool = False) -> ImageMetadata:
        label = self._apparent(indices).label()
        return replace(label, provenance=label.provenance | {"primary_beam": self._name})

    def pieces(self, indices: bool = False, part: Part | None = None) -> Iterator[Piece]:
        """Yield each tile of the corrected image in Jy/beam, or of its spectral indices."""
        for y, x, pixels, power, true in self._corrections(part):
            yield y, x, true if indices else pixels / power + self._departures(y, x, true)

    def beam_pieces(self, part: Part | None = None) -> Iterator[Piece]:
        """Yield each tile of the beam that the image is divided by."""
        for y, x, _, power, _ in self._corrections(part):
            yield y, x, power

    def _corrections(self, part: Part | None) -> Iterator[tuple[int, int, Pixels, Pixels, Pixels]]:
        """Yield each tile's place and pixels, with their beam and their true spectral indices."""
        indices = self.indices.pieces(part) if self.indices else None
        for y, x, pixels in self.image.pieces(part):
            known = next(indices)[2] if indices else np.full_like(pixels, np.nan)
            yield y, x, pixels, *self._correction.of_region(y, x, known, pixels)

    def _departures(self, y: int, x: int, true: Pixels) -> Pixels:
        """Return what a tile lacks after its division by the beam, given its true indices."""
        if not self._spectra:
            return np.broadcast_to(np.float32(0), true.shape)
        spectra = self._spectra(slice(y, y + len(true)), slice(x, x + true.shape[1]))
        return self._correction.departures(y, x, true, spectra)

    def _departures_at(self, places: NDArray[np.floating]) -> Pixels:
        """Return the same at the nearest pixels to [(y, x), source] places."""
        found = np.zeros(places.shape[1], np.float32)
        nearest = np.rint(places).clip(0, self.image.info.geometry.size - 1).astype(int)
        for y, x, _, _, true in self._corrections(None) if self._spectra else ():
            own = nearest - [[y], [x]]
            if (inside := ((own >= 0) & (own < np.c_[list(true.shape)])).all(axis=0)).any():
                found[inside] = self._departures(y, x, true)[*own[:, inside]]
        return found

    def _apparent(self, indices: bool) -> RemoteImage:
        image = self.indices if indices else self.image
        if image is None:
            raise BadInputError("This run has no spectral indices: clean a wider band.")
        return image

    def add_columns(self, sources: "QTable") -> None:
        """Add `beam`, `flux_pb` and `spectral_index_pb` to a run's catalogue."""
        rows, columns = self.image.info.geometry.window
        y, x, *seen = (np.asarray(sources[name]) for name in ("y", "x", "spectral_index", "peak"))
        y, x = y + rows.start, x + columns.start
        power, true = self._correction.of_points(y, x, *seen)
        lacked = self._departures_at(np.array([y, x])) / seen[1]  # as a share of each one's peak
        sources["beam"], sources["flux_pb"] = power, sources["flux"] * (1 + lacked * power) / power
        sources["spectral_index_pb"] = true
