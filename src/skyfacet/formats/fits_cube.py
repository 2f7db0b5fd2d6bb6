"""All the planes of a cube as one FITS file, which is written as they come.

It has a header, the planes in order, and then tables. Each plane's beam is in CASA's `BEAMS`.
Times that are unevenly spaced are in `WCS-TAB` (Greisen et al. 2006, A&A 446, 747).
"""

import io
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.time import Time

from skyfacet.data.planes import PlaneAxes, even_step
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.formats.fits import borders_of, history_cards, image_header
from skyfacet.formats.output import MODEL, ImageMetadata, Piece
from skyfacet.formats.pixel_file import RECORD_BYTES, PixelLayout, writing_pixels

_PIXEL = np.dtype(">f4")
_AXIS_KEYWORDS = "CTYPE", "CRPIX", "CRVAL", "CDELT", "CUNIT"
_ARCSECONDS = 3600 * 180 / math.pi

PlaneWriter = Callable[[int, Iterable[Piece], Beam | None], None]
"""A function that takes a plane's number, its pieces and its beam. Threads may share it."""


@dataclass(frozen=True)
class FitsCube:
    """The description of a cube along one axis, from which all but its pixels can be written.

    Attributes:
        pointing: That of any plane.
        label: Without a beam. An image in Jy/beam lists one for each plane.
        rest_frequency: Hz. Without it, the middle of the band is given, as in CASA.
    """

    geometry: ImageGeometry
    pointing: Pointing
    axes: PlaneAxes
    label: ImageMetadata
    rest_frequency: float | None = None

    @property
    def lists_beams(self) -> bool:
        return self.label.unit == "Jy/beam"

    def header(self) -> fits.Header:
        header = image_header(
            self.geometry, self.axes.pointing_of(0, self.pointing), "float32", self.label
        )
        header.set("EXTEND", True, after="NAXIS4")
        header.update(NAXIS3=self.axes.count, BUNIT=self.label.unit)  # astropy knows no JY/PIXEL
        if self.axes.intervals:
            self._insert_time_axis(header)
        elif cells := self.axes.bands:
            header.update(CRVAL3=cells[0].middle, CDELT3=even_step(cells))
        middles = [each.middle for each in self.axes.bands] or [self.pointing.frequency]
        header["RESTFRQ"] = self.rest_frequency or (middles[0] + middles[-1]) / 2
        if self.lists_beams:
            header["CASAMBM"] = True
        if self.label.unit == MODEL.unit:
            borders = borders_of(self.axes, range(self.axes.band_count))
            header.extend(history_cards(ImageMetadata(provenance=borders)), end=True)
        return header

    def tables(self, beams: Sequence[Beam | None]) -> bytes:
        """Return what follows the last pixel: the padding and the tables."""
        tables = [_beam_table(beams)] if self.lists_beams else []
        if (cells := self.axes.intervals) and not even_step(cells):
            seconds = np.array([each.middle for each in cells]) - cells[0].middle
            column = fits.Column(
                "TIME", f"{len(cells)}D", "s", dim=f"(1,{len(cells)})", array=seconds[None, :, None]
            )
            tables.append(fits.BinTableHDU.from_columns([column], name="WCS-TAB"))
        fits.HDUList([fits.PrimaryHDU(), *tables]).writeto(file := io.BytesIO())
        padding = -self.axes.count * self._plane_bytes % RECORD_BYTES
        return bytes(padding) + file.getvalue()[RECORD_BYTES:]

    def pieces_of_plane(self, pieces: Iterable[Piece], beam: Beam | None) -> Iterable[Piece]:
        """Return the pieces of a plane's square as the cube holds them.

        A plane that lacks a beam had no data. In an image in Jy/beam it is NaN.
        """
        if beam is None and self.lists_beams:
            return ((y, x, np.full_like(pixels, np.nan)) for y, x, pixels in pieces)
        return pieces

    @contextmanager
    def writing(self, path: str | Path) -> Iterator[PlaneWriter]:
        """Yield a function that writes each plane, in any order. The file appears once whole."""
        head, beams = self.header().tostring().encode("ascii"), dict[int, Beam | None]()
        layout = PixelLayout(head, self.geometry, "float32", planes=self.axes.count)

        def write_plane(plane: int, pieces: Iterable[Piece], beam: Beam | None) -> None:
            file.fill(plane, self.pieces_of_plane(pieces, beam))
            beams[plane] = beam

        with writing_pixels(path, layout, of_tiles=True) as file:
            yield write_plane
            file.end_with(self.tables([beams[plane] for plane in range(layout.planes)]))

    @property
    def _plane_bytes(self) -> int:
        return math.prod(self.geometry.sides) * _PIXEL.itemsize

    def _insert_time_axis(self, header: fits.Header) -> None:
        """Make time the third axis, in seconds from the middle of the first interval."""
        header["NAXIS"], cells = 5, self.axes.intervals
        header.set("NAXIS5", 1, after="NAXIS4")
        for keyword in _AXIS_KEYWORDS:
            header[f"{keyword}5"], header[f"{keyword}4"] = (header[f"{keyword}{n}"] for n in (4, 3))
        days, seconds = divmod(cells[0].middle, 86400)
        header["DATEREF"] = Time(days, seconds / 86400, format="mjd", precision=6).isot
        header.update(TIMESYS="UTC", MJDREFI=int(days), MJDREFF=seconds / 86400, CUNIT3="s")
        if step := even_step(cells):
            header.update(CTYPE3="TIME", CRVAL3=0.0, CDELT3=step)
        else:
            header.update(CTYPE3="TIME-TAB", CRVAL3=1.0, CDELT3=1.0, PS3_0="WCS-TAB", PS3_1="TIME")


def _beam_table(beams: Sequence[Beam | None]) -> fits.BinTableHDU:
    """Make CASA's table. A blank plane takes the beam before it, or else the first that there is.

    Given one beam of 0, spectral-cube cannot so much as turn a cube's frequencies into velocities.
    """
    first = next(filter(None, beams), Beam(0.0, 0.0, 0.0))
    _, *filled = accumulate(beams, lambda before, own: own or before, initial=first)
    major, minor, angle = np.transpose([(each.major, each.minor, each.angle) for each in filled])
    columns = [
        fits.Column("BMAJ", "1E", "arcsec", array=major * _ARCSECONDS),
        fits.Column("BMIN", "1E", "arcsec", array=minor * _ARCSECONDS),
        fits.Column("BPA", "1E", "deg", array=np.degrees(angle)),
        fits.Column("CHAN", "1J", array=np.arange(len(beams))),
        fits.Column("POL", "1J", array=np.zeros(len(beams), int)),
    ]
    table = fits.BinTableHDU.from_columns(columns, name="BEAMS", ver=1)
    table.header.update(NCHAN=len(beams), NPOL=1)
    return table
