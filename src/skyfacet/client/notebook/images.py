"""An image that stays on the cluster, and the parts of it that come to a notebook."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING

from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io.fits import Header
from astropy.nddata import CCDData
from astropy.wcs import WCS

from skyfacet.client import Client, display
from skyfacet.client.products import part_around
from skyfacet.client.results import RemoteImage
from skyfacet.data import quantities
from skyfacet.data.quantities import Written
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import image_header
from skyfacet.science.deconvolution.minor_cycles import relative_slices

if TYPE_CHECKING:
    import xarray

_ALONE = ("BTYPE", "TELESCOP", "DATE-OBS", "BMAJ", "BMIN", "BPA")
"""The FITS keywords that a cut-out must copy itself, because a WCS does not carry them."""


class Image:
    """An image that a run has made, which stays on the cluster until parts are asked for.

    `image[y0:y1, x0:x1]` cuts out by pixels, and `cutout` on the sky.

    A cut-out is astropy's `CCDData`, with its own `wcs` and `unit`. If the run fitted a beam,
    its `meta` has BMAJ, BMIN and BPA, in degrees. FREQ is in Hz. Its `write` makes a FITS file.
    """

    def __init__(self, client: Client, run: str, product: str) -> None:
        self._remote = RemoteImage(client, run, product)
        self._client, self._run, self._product = client, run, self._remote.product
        info = self._remote.info
        self.shape: tuple[int, int] = info.geometry.sides
        """The whole image's size in pixels, as [y, x]."""
        self.header: Header = image_header(
            info.geometry, info.pointing, info.dtype, self._remote.label()
        )
        """The FITS header of the whole image."""
        self.wcs: WCS = WCS(self.header, fix=False).celestial
        """The mapping between right ascension and declination, and pixels of the whole image."""
        self.unit: units.UnitBase = units.Unit(info.unit)

    def __repr__(self) -> str:
        scale = quantities.angle.text(self._remote.info.geometry.pixel, "asec", digits=6)
        size = f"{self.shape[1]} x {self.shape[0]}"
        return f"<{self._product} of run {self._run}: {size} pixels of {scale}, {self.unit}>"

    def __getitem__(self, where: tuple[slice, slice]) -> CCDData:
        """Download the cut-out under two slices of pixels, y first."""
        if not (isinstance(where, tuple) and [type(each) for each in where] == [slice, slice]):
            raise BadInputError("Give two slices, y first, as in image[100:200, 300:400].")
        y, x = (range(side)[each] for side, each in zip(self.shape, where, strict=True))
        if not (y and x and y.step == x.step == 1):
            raise BadInputError("Give slices that hold some pixels, and have no step.")
        where = slice(y.start, y.stop), slice(x.start, x.stop)
        meta = Header([card for card in self.header.cards if card.keyword in _ALONE])
        # It has no axis of frequency, and these are where source finders then look.
        meta["FREQ"] = meta["RESTFREQ"] = self._remote.info.pointing.frequency
        return CCDData(self._remote.region(*where), unit=self.unit, wcs=self.wcs[where], meta=meta)

    def cutout(self, centre: SkyCoord, width: Written) -> CCDData:
        """Download a square cut-out of this angular width around a position, clipped at the image's
        edge.
        """
        part = part_around(self._remote, centre, width)
        return self[relative_slices(part, self._remote.info.geometry.window)]

    def open(self) -> xarray.DataArray:
        """Open the whole image lazily, as an xarray array over the direction cosines `m` and `l`.

        Only what is used is fetched.
        """
        return self._client.open_image(self._run, self._product)["image"]

    def write(self, path: str | Path) -> None:
        """Write the whole image as FITS, or as Zarr if the path ends in .zarr, a tile at a time."""
        with display.progress_bar(f"Writing the {self._product}") as update:
            self._client.export_image(self._run, path, update, self._product)
