"""Reading the metadata of an MSv4: its attributes and small arrays.

Nothing here reads a visibility.
"""

import heapq
import math
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, Self

import numpy as np
import zarr
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.sky import Site
from skyfacet.errors import BadInputError, SkyfacetError
from skyfacet.formats.archive import Aim
from skyfacet.formats.frames import to_j2000
from skyfacet.formats.pointings import (
    USED_DIRECTIONS,
    aims_away_from,
    is_zenith,
    site_of,
    usable_direction,
)

LARGEST_ZARR_CHUNK = 2**31
"""The most bytes in a Zarr chunk. Each is decompressed whole, so this bounds a reader's memory."""

_TRIED_CHUNKS = 64
_GROUPS = {"DATA": "base", "CORRECTED_DATA": "corrected", "MODEL_DATA": "model"}
_EPOCHS = {"unix": 40587 * 86400.0, "mjd": 0.0}  # seconds since MJD 0
_AXES = "time", "baseline_id", "frequency", "polarization"
_BLOSC_LENGTH = slice(12, 16)  # the bytes of a frame that give its own length
_NUMBERED = re.compile(r"(.*)_(\d{1,9})")


@contextmanager
def translating_zarr_errors(path: Path) -> Iterator[None]:
    """Turn the many errors that Zarr raises for a damaged file into one `BadInputError`."""
    try:
        yield
    except SkyfacetError:
        raise
    except MemoryError:
        raise
    except Exception as error:  # each codec has errors of its own
        detail = " ".join(f"{type(error).__name__}: {error}".split()).rstrip(".")[:200]
        raise BadInputError(
            f"{path} is not a whole MSv4, or is damaged ({detail}): "
            "check it with xradio, or copy it again from its source."
        ) from error


def _reader_of_length(array: zarr.Array) -> Callable[[BinaryIO], int] | None:
    """Return what reads the length that one of an array's files states at its start, if any does.

    Other codecs, and a shard whose index is at its end, notice a cut for themselves.
    """

    def of_frame(file: BinaryIO) -> int:
        stated = int.from_bytes(file.read(_BLOSC_LENGTH.stop)[_BLOSC_LENGTH], "little")
        return max(stated, _BLOSC_LENGTH.stop)

    if not array.shards:
        return (
            of_frame if any("Blosc" in type(e).__name__ for e in array.compressors[-1:]) else None
        )
    sharding: Any = array.metadata.to_dict()["codecs"]
    settings = sharding[0]["configuration"]
    order = settings["index_codecs"][0]["configuration"]["endian"]
    size = 16 * math.prod(array.shards) // math.prod(array.chunks)

    def of_index(file: BinaryIO) -> int:
        index = np.frombuffer(
            file.read(size).ljust(size, b"\0"), np.dtype("i8").newbyteorder(order)
        )
        return max(size, int(index.reshape(-1, 2).sum(axis=1).max()))  # an absent chunk has -1

    return of_index if settings["index_location"] == "start" else None


class Named(NamedTuple):
    """A field or a window: its name, and its direction or frequencies, since names may repeat."""

    name: str
    values: tuple[float, ...] = ()


@dataclass(frozen=True)
class Partition:
    """A partition of an MSv4: one window's data, as [time, baseline, frequency, polarization]."""

    path: Path
    variables: dict[str, str]  # its data group: the name of the array or group in each role
    has_ids: bool = True  # at the ends of its fields' and windows' names, as xradio writes them

    @classmethod
    def find_all(cls, path: Path, column: str) -> list[Self]:
        root = _open(path)
        members = dict(root.groups())
        if root.attrs.get("type") != "visibility":
            _require_every_partition(path, members)
        groups = [(path, root), *((path / name, members[name]) for name in sorted(members))]
        found = [
            cls(place, _data_group(place, group.attrs["data_groups"], column), _is_xradios(group))
            for place, group in groups
            if group.attrs.get("type") == "visibility"
        ]
        if not found:
            raise BadInputError(
                f"{path} holds no MSv4 visibilities: give a processing set or a partition."
            )
        _require_finished(path, root, members.values())
        return found

    def has_column(self, column: str) -> bool:
        """Return whether it has the data group that stands for a Measurement Set's column."""
        groups: Any = _open(self.path).attrs["data_groups"]
        return _GROUPS[column] in groups or (self.path / column).exists()

    def array(self, name: str) -> zarr.Array:
        """Open a Zarr array by its role in the data group, or else by its path."""
        array = zarr.open_array(self._folder(name), mode="r")
        if (array.attrs.get("scale_factor", 1), array.attrs.get("add_offset", 0)) != (1, 0):
            raise BadInputError(
                f"{self._folder(name)} is packed by a scale or an offset, which no MSv4 is: "
                "save it again without that encoding."
            )
        return array

    def require_unit(self, name: str, unit: str) -> None:
        """Raise if an array says that it is in another unit than the schema's."""
        stated: Any = self.array(name).attrs.get("units") or unit
        if set(np.ravel(stated).tolist()) != {unit}:
            raise BadInputError(f"{self._folder(name)} is not in {unit}: convert it to that.")

    def require_whole_files(self, name: str) -> None:
        """Raise if a file is shorter than it says, since Blosc would then read beyond it."""
        if not (stated_length := _reader_of_length(self.array(name))):
            return
        for key, _ in self._chunks(name, stored=True):
            with (self._folder(name) / key).open("rb") as file:
                is_cut = stated_length(file) > file.seek(0, os.SEEK_END)
            if is_cut:
                raise BadInputError(
                    f"{file.name} is damaged, or cut short: copy it again from its source."
                )

    def values(self, name: str) -> NDArray[Any]:
        """Read a small array whole, or raise if it has lost a chunk.

        Zarr would read that as the fill value. A number may be that value, and so may the name of a
        field that has no id after it.
        """
        self.require_whole_files(name)
        values = np.asarray(self.array(name)[...])
        for key, _ in self._chunks(name, stored=False):
            may_be_blank = name.endswith("field_name") and not self.has_ids
            if not (values.dtype.kind in "biufc" or may_be_blank) or self._emptied_folder(
                name, key
            ):
                raise BadInputError(
                    f"{self.path} lacks the file {name}/{key}: copy it again from its source."
                )
        return values

    def attributes(self, name: str) -> dict[str, Any]:
        return dict(zarr.open(self.path / name, mode="r").attrs)

    def times(self, name: str = "time") -> NDArray[np.float64]:
        attributes = self.attributes(name)
        if attributes["format"] not in _EPOCHS or attributes["units"] not in ("s", ["s"]):
            raise BadInputError(f"{self.path} does not count time in seconds from 1970 or MJD 0.")
        return self.values(name) + _EPOCHS[attributes["format"]]

    def diameters(self) -> dict[str, float]:
        """Return the dishes' diameters by their names, unless the file leaves them out."""
        name = "antenna_xds/ANTENNA_DISH_DIAMETER"
        if not (self.path / name).exists():
            return {}
        antennas = self.values("antenna_xds/antenna_name").tolist()
        return dict(zip(antennas, self.values(name).tolist(), strict=True))

    def site(self) -> Site | None:
        name = "antenna_xds/ANTENNA_POSITION"
        return site_of(self.values(name)) if (self.path / name).exists() else None

    def interval(self) -> float:
        return float(self.attributes("time").get("integration_time", {}).get("data", 0))

    def window_name(self) -> str:
        return self.attributes("frequency")["spectral_window_name"]

    def window(self, number: int) -> Window:
        self.require_unit("frequency", "Hz")
        frequencies = self.values("frequency").astype(float).tolist()
        width = abs(float(self.attributes("frequency")["channel_width"]["data"]))
        widths = self.values("CHANNEL_WIDTH") if math.isnan(width) else [width] * len(frequencies)
        return Window(number, tuple(frequencies), tuple(np.abs(widths).tolist()))

    def fields(self) -> list[Named]:
        """List the fields that have dumps here. Those of one name are told apart by direction."""
        group, used = self.variables["field_and_source"], self.values("field_name").tolist()
        if self.has_ids or self.attributes(group)["type"] != "field_and_source":
            return [Named(name) for name in dict.fromkeys(used)]
        names = self.values(f"{group}/field_name").tolist()
        if unlisted := set(used).difference(names):
            raise KeyError(f"the field {min(unlisted)!r}")
        centres = map(tuple, self.values(f"{group}/FIELD_PHASE_CENTER_DIRECTION").tolist())
        return [each for each in dict.fromkeys(map(Named, names, centres)) if each.name in used]

    def phase_centre(self, field: str) -> tuple[tuple[float, float], str]:
        """Return a field's phase centre (right ascension, declination) and its coordinate frame."""
        if self.attributes(self.variables["field_and_source"])["type"] != "field_and_source":
            raise BadInputError(f"The phase centre of {self.path} moves: give one that is fixed.")
        return self._direction(field, "FIELD_PHASE_CENTER_DIRECTION")

    def aim(self, field: str) -> tuple[tuple[float, float], str]:
        """Return where the antennas pointed, and the frame. Most sets give only a phase centre."""
        name = "FIELD_REFERENCE_CENTER_DIRECTION"
        given = (self.path / self.variables["field_and_source"] / name).exists()
        return self._direction(field, name) if given else self.phase_centre(field)

    def recorded_aims(self, field: str) -> tuple[Aim, ...]:
        """Return the directions that the antennas recorded, unless they are the phase centre."""
        beam, centre = "pointing_xds/POINTING_BEAM", to_j2000(*self.phase_centre(field)).direction
        try:
            with translating_zarr_errors(self.path):
                self.require_whole_files(beam)
                array, axis = self.array(beam), "pointing_xds/time_pointing"
                # Directions that were interpolated to the dumps share the partition's axis.
                times = self.times(axis if (self.path / axis).exists() else "time")
                if len(times) != array.shape[0]:
                    return ()
                dumps = np.sort(self.times()[self.values("field_name") == field])
                nearest = dumps[np.searchsorted((dumps[1:] + dumps[:-1]) / 2, times)]
                used = np.flatnonzero(np.abs(times - nearest) <= self.interval() / 2)
                used = used[:: len(used) // USED_DIRECTIONS + 1]
                cells = np.asarray(array.oindex[used])
                if cells.ndim == 4:  # polynomials in time, whose first terms are the directions
                    cells = cells[..., 0]
                frame = self.attributes(beam)["frame"]
                positions = self.values("antenna_xds/ANTENNA_POSITION")
        except BadInputError:  # most sets have no such table
            return ()
        found = {}
        for place, (time, antennas) in enumerate(zip(times[used], cells.tolist(), strict=True)):
            if own := [each for angles in antennas if (each := usable_direction(*angles))]:
                found[time] = own[place % len(own)]
        frame = "AZEL" if frame == "altaz" or is_zenith(found.values()) else frame
        aims = tuple((each, frame) for each in found.values())
        return aims_away_from(centre, np.array([*found]), aims, positions) or ()

    def _direction(self, field: str, name: str) -> tuple[tuple[float, float], str]:
        group = self.variables["field_and_source"]
        index = self.values(f"{group}/field_name").tolist().index(field)
        self.require_unit(f"{group}/{name}", "rad")
        right_ascension, declination = self.values(f"{group}/{name}")[index].tolist()
        return (right_ascension, declination), self.attributes(f"{group}/{name}")["frame"]

    def check_shapes(self) -> None:
        shape = tuple(self.array(axis).shape[0] for axis in _AXES)
        self.require_unit("uvw", "m")
        for role in ("correlated_data", "weight", "flag", "uvw"):
            array, wanted = self.array(role), (*shape[:2], 3) if role == "uvw" else shape
            if array.shape != wanted:
                raise BadInputError(
                    f"{self.variables[role]} in {self.path} has the shape {array.shape} "
                    f"instead of {wanted}: repair it."
                )
            names = getattr(array.metadata, "dimension_names", None)
            names = list(names or array.attrs.get("_ARRAY_DIMENSIONS") or ())  # type: ignore[arg-type]
            if any(name in _AXES and name != own for name, own in zip(names, _AXES, strict=False)):
                raise BadInputError(
                    f"{self.variables[role]} in {self.path} has the axes {', '.join(names)}: "
                    f"transpose it to the order {', '.join(_AXES)}."
                )
            if chunk_bytes(array) > LARGEST_ZARR_CHUNK:
                raise BadInputError(
                    f"{self.variables[role]} in {self.path} has chunks too large to read: "
                    "write it again in chunks of about 128 MB, cut along time."
                )

    def check_antennas(self) -> None:
        """Raise if two antennas of one name have a baseline, which would be an autocorrelation."""
        names, counts = np.unique(self.values("antenna_xds/antenna_name"), return_counts=True)
        first, second = (self.values(f"baseline_antenna{end}_name") for end in (1, 2))
        for place in np.flatnonzero((first == second) & np.isin(first, names[counts > 1])).tolist():
            if np.nan_to_num(self.array("uvw")[:, place]).any():
                raise BadInputError(
                    f"{self.path} has two antennas named {first[place]}, which its baselines do "
                    "not tell apart: rename one before you convert it, or ingest the original."
                )

    def has_visibilities(self) -> bool:
        return self.array("correlated_data").nchunks_initialized > 0

    def check_complete(self, roles: Iterable[str]) -> None:
        """Raise if one of these arrays lacks a chunk in which there are samples to be used.

        Zarr leaves out a chunk that holds only the fill value, so absence alone proves nothing.
        Absent flags are known to be lost only if their writer stored such chunks too. They may be
        if they have left an empty folder, since Zarr makes one only to put a file in it.
        """
        roles = [*roles, "flag"]
        for role in roles:
            self.require_whole_files(role)
        stores_all = self._stores_empty_flags()
        for role in roles:
            for key, region in self._chunks(role, stored=False):
                advice = "flag them"
                if role == "flag" and not stores_all:
                    if not (folder := self._emptied_folder(role, key)):
                        continue
                    advice = f"delete the empty folders in {folder} if you cleared those flags"
                place = region[:2] if role == "uvw" else region
                uvw = np.asarray(self.array("uvw")[region[:2]])[..., None, None, :]
                used = ~np.asarray(self.array("flag")[place], bool) | (role == "flag")
                # A missing baseline is padded with NaN. Beside a visibility, that is a loss too.
                is_there = used.any() and role in ("uvw", "weight") and self._has_values(place)
                if role != "uvw":
                    used &= np.nan_to_num(uvw).any(axis=-1) | (np.isnan(uvw[..., 0]) & is_there)
                if role != "weight":
                    weights = np.asarray(self.array("weight")[place])
                    used &= (weights > 0) | (np.isnan(weights) & is_there)
                if used.any():
                    raise BadInputError(
                        f"{self.path} lacks the file {self.variables[role]}/{key}, whose samples "
                        f"may be needed: copy it again from its source, or {advice}."
                    )

    def _has_values(self, place: tuple[slice, ...]) -> NDArray[np.bool_]:
        return np.nan_to_num(self.array("correlated_data")[place]) != 0

    def _emptied_folder(self, name: str, key: str) -> Path | None:
        """Return an array's folder, if the way to this absent chunk ends in an empty one."""
        folder = self._folder(name)
        last = next(each for each in (folder / key).parents if each.exists())
        with os.scandir(last) as entries:
            return None if any(entries) else folder

    def _folder(self, name: str) -> Path:
        return self.path / self.variables.get(name, name)

    def _stores_empty_flags(self) -> bool:
        """Return whether flags are absent although a chunk of nothing but the fill value is not."""
        if next(self._chunks("flag", stored=False), None) is None:
            return False
        flags, folder = self.array("flag"), self.path / self.variables["flag"]
        # Such a chunk compresses best. Many that are wholly flagged may be as small.
        stored = self._chunks("flag", stored=True)
        smallest = heapq.nsmallest(
            _TRIED_CHUNKS, stored, lambda each: (folder / each[0]).stat().st_size
        )
        return any(np.all(flags[region] == (flags.fill_value or 0)) for _, region in smallest)

    def _chunks(self, role: str, stored: bool) -> Iterator[tuple[str, tuple[slice, ...]]]:
        """Yield the name and the region of each of an array's files that is there, or is not."""
        array = self.array(role)
        sides = array.shards or array.chunks
        counts = (math.ceil(whole / side) for whole, side in zip(array.shape, sides, strict=True))
        for index in np.ndindex(*counts):
            key = array.metadata.encode_chunk_key(index)
            if (self._folder(role) / key).exists() == stored:
                yield (
                    key,
                    tuple(slice(i * n, (i + 1) * n) for i, n in zip(index, sides, strict=True)),
                )


def chunk_bytes(array: zarr.Array) -> int:
    return math.prod(array.chunks) * array.dtype.itemsize


def numbered(things: Iterable[Named], has_ids: bool) -> dict[Named, tuple[int, str]]:
    """Give each distinct field or window a number, and its name without that number.

    Xradio appends an MSv2's ids of fields and windows to their names, and users go on using those.
    Other writers' are numbered in the order that they come.
    """
    matches = {each: has_ids and _NUMBERED.fullmatch(each.name) for each in things}
    found = {each: (int(match[2]), match[1]) for each, match in matches.items() if match}
    if len({number for number, _ in found.values()}) == len(matches):
        return found
    return {each: (number, each.name) for number, each in enumerate(matches)}


def _is_xradios(partition: zarr.Group) -> bool:
    return "xradio_version" in partition.attrs or "xradio" in str(partition.attrs.get("creator"))


def _open(path: Path) -> zarr.Group:
    """Open a Zarr group without its consolidated metadata, which goes stale as
    partitions change.
    """
    return zarr.open_group(path, mode="r", use_consolidated=False)


def _require_every_partition(path: Path, found: Collection[str]) -> None:
    """Raise if a partition cannot be opened, although its arrays or the set's index show it."""
    listed = (name for name, _ in zarr.open_group(path, mode="r").groups())
    begun = (each.parent.name for each in path.glob("*/baseline_id"))
    if lost := {*listed, *begun}.difference(found):
        raise BadInputError(
            f"{path} lacks its partition {min(lost)}, or a part of it: copy it again from its "
            "source, or run zarr.consolidate_metadata on it if you removed that yourself."
        )


def _require_finished(path: Path, root: zarr.Group, partitions: Iterable[zarr.Group]) -> None:
    """Raise if xradio began a processing set, and did not name and index it, as it does last."""
    is_xradios = any("xradio" in str(each.attrs.get("creator")) for each in partitions)
    if is_xradios and not (
        "type" in root.attrs or zarr.open_group(path, mode="r").metadata.consolidated_metadata
    ):
        raise BadInputError(
            f"The conversion to {path} did not finish, so it may lack partitions: convert it "
            "again, or run zarr.consolidate_metadata on it if you put it together yourself."
        )


def _data_group(path: Path, groups: Any, column: str) -> dict[str, str]:
    """Return the name within its partition of the array or group in each role.

    Xarray-ms keeps other columns under their own names, with no data group.
    """
    name = _GROUPS.get(column, column)
    if name in groups:
        roles = dict(groups[name])
    elif "base" in groups and column.endswith("DATA") and (path / column).exists():
        roles = groups["base"] | {"correlated_data": column}
    else:
        raise BadInputError(
            f"{path} has no data group {name}: choose one of {', '.join(groups)} with --column."
        )
    # Xarray-ms gives this one's path from the root of the set.
    return roles | {"field_and_source": Path(roles["field_and_source"]).name}
