"""UVFITS files, as AIPS Memo 117 defines them. Astropy reads the header and the tables.

The signs of uvw and of the phase are those of a Measurement Set.
"""

import math
import os
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from astropy.io import fits
from astropy.utils.exceptions import AstropyWarning
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.sky import SPEED_OF_LIGHT, Site
from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import LABEL, Field, Rows, VisibilityReader, choose_field, split
from skyfacet.formats.correlations import Samples, SpectralSetup, empty_samples
from skyfacet.formats.pointings import site_of
from skyfacet.formats.time_scales import seconds_ahead

_CORRELATIONS = dict(zip(range(1, 5), "IQUV", strict=True)) | dict(
    zip(range(-1, -9, -1), ["RR", "LL", "RL", "LR", "XX", "YY", "XY", "YX"], strict=True)
)
_TYPES = {16: ">i2", 32: ">i4", -32: ">f4", -64: ">f8"}
_CELL_AXES = "IF", "FREQ", "STOKES", "COMPLEX"
_MJD_ZERO = 2400000.5  # as a Julian date
_SEGMENT_ROWS = 2**21
_PIECE_SAMPLES = 2**16
_DAMAGE = (
    *(OSError, LookupError, TypeError, ValueError),
    *(fits.VerifyError, AttributeError, AssertionError),  # which astropy raises for a bad card
)
_SUBARRAY = 2**16  # more than any antenna's number


class _Band(NamedTuple):
    """The records and the IF that one spectral window is made of."""

    frequency_id: int
    place: int  # along the axis IF


class UvFits(VisibilityReader):
    """The reader of one source in a UVFITS file, with one setup for each IF.

    The file has one record for all the IFs of a baseline and time. Here each IF has a row of its
    own, as in a Measurement Set: row = setup * records + record.
    """

    probe_runs = 64

    def __init__(self, path: Path, column: str, wanted_field: int | str | None) -> None:
        if column != "DATA":
            raise BadInputError(f"{path} is UVFITS, which has no columns: leave out --column.")
        self.path, self.column, self._stamp = path, column, self._file_stamp(path)
        quietly = warnings.catch_warnings(action="ignore", category=AstropyWarning)
        try:
            with quietly, fits.open(path) as hdus:
                self._read_layout(hdus[0])
                _require_whole(path, hdus)
                self._read_tables(hdus, wanted_field)
        except BadInputError:
            raise
        except _DAMAGE as error:
            detail = " ".join(str(error).split())[:200]
            raise BadInputError(
                f"{path} is truncated, or is not the UVFITS that AIPS and CASA write ({detail}): "
                "copy it again from its source, or convert it to a Measurement Set."
            ) from error
        self._frame = frames.to_j2000(self._field.direction, self._field.frame)

    def field(self) -> Field:
        return self._field

    def segments(self, setup: int) -> list[range]:
        rows = range(setup * self._count, (setup + 1) * self._count)
        return split(rows, math.ceil(len(rows) / _SEGMENT_ROWS))

    def rows(self, setup: int, span: range) -> Rows:
        rows = np.arange(span.start, span.stop)
        ours = self._identifiers("SOURCE", rows) == self._source
        return rows[ours & (self._identifiers("FREQSEL", rows) == self._bands[setup].frequency_id)]

    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        seconds = np.column_stack([self._parameter(name, rows) for name in ("UU", "VV", "WW")])
        return self._frame.uvw(seconds * SPEED_OF_LIGHT)

    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        return self._parameter("DATE", rows, -_MJD_ZERO) * 86400 - self.clock_offset

    def lengths(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        is_given = "INTTIM" in self._parameters
        return self._parameter("INTTIM", rows) if is_given else np.zeros(len(rows))

    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        labels, numbers = np.empty(len(rows), LABEL), self._antennas_of(rows)
        if not np.isin(numbers, self._antenna_numbers).all():
            raise BadInputError(f"{self.path} has antennas that its AN table lacks: repair that.")
        labels["time"] = self.times(setup, rows)
        labels["antennas"] = self._antenna_numbers.searchsorted(numbers)
        labels["excluded"] = np.equal(*numbers.T)
        return labels

    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[str],
        channels: slice,
    ) -> list[Samples]:
        stored = self._records()["cells"].transpose(self._axis_order)
        stored = stored.reshape(self._count, *self._cell_shape)[
            :, self._bands[setup].place, channels
        ]
        out = [empty_samples(len(rows), stored.shape[1]) for _ in stokes]
        step = max(1, _PIECE_SAMPLES // stored.shape[1])
        for piece in (slice(first, first + step) for first in range(0, len(rows), step)):
            cells = stored[rows[piece] % self._count].astype(np.float32) * self._scale + self._zero
            data = np.ascontiguousarray(cells[..., :2]).view(np.complex64)[..., 0]
            weights = cells[..., 2] if cells.shape[-1] > 2 else np.ones(data.shape, np.float32)
            given = data, weights, weights <= 0, excluded[piece]
            for each, (values, own) in zip(stokes, out, strict=True):
                self.setups[setup].hands(each).reduce(*given, (values[piece], own[piece]))
        return out

    def check_unchanged(self, setup: int | None = None) -> None:
        if self._file_stamp(self.path) != self._stamp:
            raise self.modified_error()

    def _read_layout(self, primary: Any) -> None:
        """Find where each parameter and each sample lies within a record."""
        header = primary.header
        if not isinstance(primary, fits.GroupsHDU) or not header["GCOUNT"]:
            raise BadInputError(f"{self.path} is FITS, but holds no visibilities: give UVFITS.")
        numbers = range(header["NAXIS"], 1, -1)  # slowest first, as NumPy has them
        names = (str(header.get(f"CTYPE{n}") or "").strip().split("-")[0] for n in numbers)
        self._axes = {name or str(n): n for name, n in zip(names, numbers, strict=True)}
        lengths = {name: header[f"NAXIS{n}"] for name, n in self._axes.items()}
        for name, length in lengths.items():
            if length > 1 and name not in _CELL_AXES:
                raise BadInputError(
                    f"Axis {name} of {self.path} has {length} places, and is none of "
                    f"{', '.join(_CELL_AXES)}: correct its CTYPE{self._axes[name]}."
                )
        order = sorted(lengths, key=lambda name: (*_CELL_AXES, name).index(name))
        self._axis_order = [0, *(1 + list(lengths).index(name) for name in order)]
        self._cell_shape = [lengths.get(name, 1) for name in _CELL_AXES]
        kind, count = _TYPES[header["BITPIX"]], header["PCOUNT"]
        self._dtype = np.dtype([("head", kind, (count,)), ("cells", kind, (*lengths.values(),))])
        self._count, self._offset = header["GCOUNT"], primary.fileinfo()["datLoc"]
        self._scale, self._zero = float(header.get("BSCALE", 1)), float(header.get("BZERO", 0))
        self._parameters: dict[str, list[tuple[int, float, float]]] = {}
        for n in range(1, count + 1):
            name, _, projection = header[f"PTYPE{n}"].strip().partition("-")
            if projection.endswith("NCP"):
                raise BadInputError(f"{self.path} has NCP baselines: convert them to SIN.")
            scaling = header.get(f"PSCAL{n}", 1.0), header.get(f"PZERO{n}", 0.0)
            self._parameters.setdefault(name.lstrip("_"), []).append((n - 1, *scaling))
        first = np.zeros(1, np.int64)
        for name in ("UU", "VV", "WW", "DATE"):
            self._parameter(name, first)  # so that one that is missing is reported now
        self._antennas_of(first)

    def _read_tables(self, hdus: fits.HDUList, wanted_field: int | str | None) -> None:
        """Choose the source, and read its position, the antennas and the frequencies."""
        if any(hdu.name == "AIPS FG" and hdu.header["NAXIS2"] for hdu in hdus):
            raise BadInputError(
                f"{self.path} has a table of flags (FG), which Skyfacet cannot apply: apply it "
                "with SPLIT or UVCOP in AIPS, and write the file without it."
            )
        header, found = hdus[0].header, dict[tuple[int, int], int]()
        for span in self.segments(0):
            rows = np.arange(span.start, span.stop)
            pairs = np.column_stack([self._identifiers(n, rows) for n in ("SOURCE", "FREQSEL")])
            for pair, count in zip(*np.unique(pairs, axis=0, return_counts=True), strict=True):
                key = int(pair[0]), int(pair[1])
                found[key] = found.get(key, 0) + int(count)
        listed = hdus["AIPS SU"].data if "SOURCE" in self._parameters and "AIPS SU" in hdus else ()
        sources = {int(row["ID. NO."]): row for row in listed}
        only = str(header.get("OBJECT", "")).strip()
        names = {n: sources[n]["SOURCE"].strip() if sources else only for n, _ in found}
        self._source = choose_field(self.path, names, wanted_field)
        if any(header.get(f"CROTA{self._axes.get(name)}") for name in ("RA", "DEC")):
            raise BadInputError(f"The uv plane of {self.path} is rotated: undo that with UVSRT.")
        if (source := sources.get(self._source)) is None:
            degrees = [header[f"CRVAL{self._axes[name]}"] for name in ("RA", "DEC")]
            if "SOURCE" in self._parameters and (len(names) > 1 or not any(degrees)):
                raise LookupError("its records name sources, but it has no table SU")
            equinox = header.get("EQUINOX", header.get("EPOCH", 2000))
            aim = header.get("OBSRA", 0), header.get("OBSDEC", 0)
        else:
            degrees, equinox = [source["RAEPO"], source["DECEPO"]], source["EPOCH"]
            aim = (source["RAOBS"], source["DECOBS"]) if "RAOBS" in source.array.names else (0, 0)
        direction = math.radians(degrees[0]), math.radians(degrees[1])
        telescope, frame = str(header.get("TELESCOP", "")).strip(), _frame_name(equinox)
        system = str(header.get("RADESYS") or "").strip().upper()
        is_equatorial = not system or frames.is_supported(system) or system.startswith("FK4")
        # ICRS has no equinox, but may give an epoch in its place.
        if not is_equatorial or (system == "ICRS" and frame != "B1950"):
            frame = system
        antennas, stated = self._read_antennas(hdus), hdus["AIPS AN"].header
        scale = stated.get("TIMSYS") or stated.get("TIMESYS")
        self.clock_offset = seconds_ahead(scale, self.times(0, np.zeros(1, int))[0], self.path)
        aims = (((math.radians(aim[0]), math.radians(aim[1])), frame),)
        first = np.arange(min(self._count, _PIECE_SAMPLES))
        is_timed = "INTTIM" in self._parameters
        interval = float(np.median(self._parameter("INTTIM", first))) if is_timed else 0.0
        self._field = Field(
            names[self._source], direction, frame, telescope, *antennas, aims, interval, _site(hdus)
        )

        ids = sorted(id for number, id in found if number == self._source)
        self._bands = [_Band(id, index) for id in ids for index in range(self._cell_shape[0])]
        codes = np.rint(self._axis_values(header, "STOKES")).astype(int).tolist()
        hands = tuple(_CORRELATIONS.get(code, str(code)) for code in codes)
        spectral_frame = frames.spectral_frame(str(header.get("SPECSYS")))
        self.setups, self.row_counts = {}, {}
        for number, band in enumerate(self._bands):
            frequencies, width = self._channels(hdus, band, source)
            window = Window(number, tuple(frequencies.tolist()), (width,) * len(frequencies))
            self.setups[number] = SpectralSetup(window, hands, spectral_frame)
            self.row_counts[number] = found[self._source, band.frequency_id]

    def _read_antennas(self, hdus: fits.HDUList) -> tuple[tuple[str, ...], tuple[float, ...]]:
        """Read the antennas' names and diameters. Each subarray has antennas of its own."""
        tables = [hdu for hdu in hdus if hdu.name == "AIPS AN"] or [hdus["AIPS AN"]]
        names, diameters = {}, dict[int, float]()
        for table in tables:
            subarray = int(table.header.get("EXTVER", 1))
            for name, number in zip(table.data["ANNAME"], table.data["NOSTA"], strict=True):
                text = name.decode("ascii", "ignore") if isinstance(name, bytes) else name
                text = text.split("\0")[0].strip() or str(number)
                suffix = f"/{subarray}" if tables[1:] else ""
                names[subarray * _SUBARRAY + int(number)] = text + suffix
            if "DIAMETER" in table.columns.names:
                keys = (subarray * _SUBARRAY + int(number) for number in table.data["NOSTA"])
                diameters.update(zip(keys, table.data["DIAMETER"].tolist(), strict=True))
        self._antenna_numbers = np.array(sorted(names))
        sizes = tuple(diameters.get(number, 0.0) for number in sorted(names))
        return tuple(names[number] for number in sorted(names)), sizes

    def _channels(
        self, hdus: fits.HDUList, band: _Band, source: Any
    ) -> tuple[NDArray[np.float64], float]:
        """Return the frequencies of one spectral window's channels, and their width, in Hz."""
        header, offset = hdus[0].header, 0.0
        width = header.get(f"CDELT{self._axes['FREQ']}", 1.0)
        if "AIPS FQ" in hdus or self._cell_shape[0] > 1:
            rows = {int(row["FRQSEL"]): row for row in hdus["AIPS FQ"].data}
            row = rows[band.frequency_id if "FREQSEL" in self._parameters else min(rows)]
            offset, width = (float(np.ravel(row[n])[band.place]) for n in ("IF FREQ", "CH WIDTH"))
            width *= self._sense(header, row, band.place)
        if source is not None and "FREQOFF" in source.array.names:
            offset += float(np.resize(source["FREQOFF"], self._cell_shape[0])[band.place])
        return self._axis_values(header, "FREQ", width) + offset, abs(width)

    def _sense(self, header: fits.Header, row: Any, place: int) -> int:
        """Return -1 if an IF's channels descend although its width in the FQ table is positive.

        AIPS gives widths a sign. Casacore may not, and then says it by SIDEBAND and the header.
        """
        axis, widths = self._axes["FREQ"], np.ravel(row["CH WIDTH"])
        is_one_channel = header[f"NAXIS{axis}"] == header.get(f"CRPIX{axis}", 1) == 1
        if is_one_channel or widths.min() <= 0 <= widths.max():
            return 1
        descends = header.get(f"CDELT{axis}", 1.0) < 0
        unstated = np.full(len(widths), -1 if descends else 1)
        sidebands = np.ravel(row["SIDEBAND"]) if "SIDEBAND" in row.array.names else unstated
        lower = sidebands < 0
        is_doubtful = {sidebands[0], sidebands[place]} == {1, 2}  # ALMA's codes, which CASA copies
        if widths[0] > 0 and descends:
            if lower[0]:
                return -1 if lower[place] else 1
            is_doubtful = True
        if is_doubtful or lower[place] != lower[0]:
            raise BadInputError(
                f"The sideband and the channel width of IF {place + 1} in {self.path} leave the "
                "order of its channels in doubt: give CH WIDTH, SIDEBAND and CDELT the same sign."
            )
        return 1

    def _axis_values(
        self, header: fits.Header, name: str, step: float | None = None
    ) -> NDArray[np.float64]:
        n = self._axes[name]
        pixels = np.arange(1, header[f"NAXIS{n}"] + 1) - header.get(f"CRPIX{n}", 1.0)
        return header[f"CRVAL{n}"] + pixels * (step or header.get(f"CDELT{n}", 1.0))

    def _parameter(self, name: str, rows: Rows, offset: float = 0.0) -> NDArray[np.float64]:
        """Read one of the records' parameters. Several that have one name are added together."""
        head, parts = self._records()["head"], self._parameters[name]
        total = np.full(len(rows), offset + sum(zero for *_, zero in parts))
        for place, scale, _ in parts:
            total += head[rows % self._count, place].astype(np.float64) * scale
        return total

    def _identifiers(self, name: str, rows: Rows) -> NDArray[np.int64]:
        """Read a whole-numbered parameter, which is 1 if the file does not have it."""
        if name not in self._parameters:
            return np.ones(len(rows), np.int64)
        return np.rint(self._parameter(name, rows)).astype(np.int64)

    def _antennas_of(self, rows: Rows) -> NDArray[np.int64]:
        """Return each row's two antennas, as numbers that include their subarray's."""
        if "ANTENNA1" in self._parameters:
            pair = [self._identifiers(name, rows) for name in ("ANTENNA1", "ANTENNA2")]
            subarray = self._identifiers("SUBARRAY", rows)
        else:
            code = np.rint(100 * self._parameter("BASELINE", rows)).astype(np.int64)
            baseline, subarray = code // 100, code % 100 + 1
            is_large = baseline > 65536  # MIRIAD's code for more than 255 antennas
            pair = [*np.divmod(baseline - 65536 * is_large, np.where(is_large, 2048, 256))]
        return np.column_stack(pair) + _SUBARRAY * subarray[:, None]

    def _records(self) -> NDArray[np.void]:
        self.check_unchanged()
        return np.memmap(self.path, self._dtype, "r", self._offset, self._count)

    @staticmethod
    def _file_stamp(path: Path) -> tuple[int, int]:
        status = path.stat()
        return status.st_size, status.st_mtime_ns


def _require_whole(path: Path, hdus: fits.HDUList) -> None:
    """Raise `OSError` if a file ends within a table. Astropy would drop that, with a warning."""
    last = hdus.fileinfo(len(hdus) - 1)
    with path.open("rb") as file:
        is_short = file.seek(0, os.SEEK_END) < last["datLoc"] + hdus[-1].size
        file.seek(last["datLoc"] + last["datSpan"])
        rest = file.read(8)
    if is_short or (rest and b"XTENSION".startswith(rest)):
        raise OSError("it ends within a table")


def _site(hdus: fits.HDUList) -> Site | None:
    """Return the array's centre. If that is 0, the antennas' positions are from the Earth's."""
    table = hdus["AIPS AN"]
    centre = [table.header.get(f"ARRAY{axis}") for axis in "XYZ"]
    if all(isinstance(each, int | float) for each in centre) and any(centre):
        return site_of(np.array([centre], float))
    positions = table.data["STABXYZ"] if "STABXYZ" in table.columns.names else np.empty(0)
    return site_of(positions) if positions.size and positions.shape[1:] == (3,) else None


def _frame_name(equinox: object) -> str:
    """Name the frame of an equinox such as 1950.0 or "J2000". AIPS writes -1 for "of date"."""
    year = float(str(equinox).strip().lstrip("JB"))
    return {2000.0: "J2000", 1950.0: "B1950"}.get(year, f"equinox {year:g}")
