"""Dynamic spectra as a FITS file, and the lists of places that they are made at."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
from astropy.io import fits
from numpy.typing import NDArray

from skyfacet.data import quantities
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import history_cards
from skyfacet.formats.output import ImageMetadata, atomic_output
from skyfacet.formats.source_lists import is_source_list, read_source_list

_RECORD_BYTES = 2880


def read_places(path: Path) -> list[Direction]:
    """Read the directions of a source list, or of a text file with `RA DEC` on each line."""
    if is_source_list(path):
        return [each.direction for each in read_source_list(path)]
    try:
        lines = [
            line.partition("#")[0].replace(",", " ").split()
            for line in path.read_text().splitlines()
        ]
    except (OSError, UnicodeError):
        raise BadInputError(f"Cannot read {path} as text: give a list of sources.") from None
    for number, words in enumerate(lines, 1):
        if len(words) not in (0, 2):
            raise BadInputError(f"Line {number} of {path} is not a place: write RA and DEC alone.")
    return [quantities.direction((words[0], words[1])) for words in lines if words]


def write_dynamic_spectra(
    path: str | Path,
    places: Sequence[Direction],
    axes: PlaneAxes,
    dumps: Iterable[NDArray[np.float32]],
    label: ImageMetadata,
) -> None:
    """Write [place, time, channel] as the dumps come, and then the weights and three tables.

    Each dump is [place + 1, channel], with the weights last. The file appears only when whole.
    """
    shape, weights = (len(places), len(axes.intervals), len(axes.bands)), []
    header = fits.PrimaryHDU(np.zeros((1, 1, 1), np.float32)).header
    header.update(NAXIS1=shape[2], NAXIS2=shape[1], NAXIS3=shape[0])
    header.update(BUNIT=label.unit, ORIGIN="Skyfacet")
    header.extend(history_cards(label), end=True)
    head, row_bytes = header.tostring().encode("ascii"), 4 * shape[2]
    with atomic_output(path, replace=True) as draft:
        with draft.open("wb") as file:
            file.write(head)
            file.truncate(
                len(head) - (-row_bytes * shape[0] * shape[1] // _RECORD_BYTES) * _RECORD_BYTES
            )
            for time, (*spectra, weight) in enumerate(dumps):
                weights.append(weight.copy())
                for place, spectrum in enumerate(spectra):
                    file.seek(len(head) + (place * shape[1] + time) * row_bytes)
                    file.write(spectrum.astype(">f4").data)
        (ra, dec), (_, times, lengths) = np.degrees(places).T, np.transpose(axes.intervals)
        _, hertz, widths = np.transpose(axes.bands)
        with fits.open(draft, "append") as whole:
            whole.append(fits.ImageHDU(np.array(weights), name="WEIGHTS"))
            whole.append(_table("PLACES", RA=(ra % 360, "deg"), DEC=(dec, "deg")))
            whole.append(_table("TIMES", MJD=(times / 86400, "d"), LENGTH=(lengths, "s")))
            whole.append(_table("CHANNELS", FREQUENCY=(hertz, "Hz"), WIDTH=(widths, "Hz")))


def _table(name: str, **columns: tuple[NDArray[np.float64], str]) -> fits.BinTableHDU:
    made = [fits.Column(key, "D", unit, array=values) for key, (values, unit) in columns.items()]
    return fits.BinTableHDU.from_columns(made, name=name)
