"""Reading what commit 748e812 stored, wherever that differs from the present format.

Only `conversion` uses this. Manifests, tiles, contents and models have only gained fields since.
"""

import io
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec
import numpy as np

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.planning import Plan
from skyfacet.planning.arrays import load_arrays
from skyfacet.state import records
from skyfacet.state.artifacts import ArtifactKind
from skyfacet.state.chunks.format import ArrayReader
from skyfacet.state.chunks.table import PAGE_ROWS
from skyfacet.state.records import Agenda, Forecast, Observation
from skyfacet.store import Bytes, Ref, Store, read

_HEADER = struct.Struct("<8sIIIIii")
_FOOTPRINT_BYTES = 40
_ROW_BYTES = {1: 84, 2: 108}  # by the table's version
_ARTIFACTS: dict[str, tuple[ArtifactKind, ...]] = {
    "density": ("density",),
    "predict": ("visibilities",),
    "solve": ("gains",),
    "restored": ("image", "sources"),
}


def chunk_refs(store: Store, observation: Observation, page: int) -> Iterator[Ref]:
    """Yield the reference to each chunk in one page of a sealed observation's table."""
    assert observation.table
    version, pages = records.decode(tuple[int, list[Ref]], read(store, observation.table))
    row = np.dtype(
        {
            "names": ["size", "checksum"],
            "formats": ["<u4", "V16"],
            "offsets": [_FOOTPRINT_BYTES, _FOOTPRINT_BYTES + 12],
            "itemsize": _ROW_BYTES[version],
        }
    )
    rows = np.frombuffer(read(store, pages[page]), row).tolist()
    for index, (size, digest) in enumerate(rows, page * PAGE_ROWS):
        key = f"observations/{observation.id}/chunks/{page}/{index}-{digest.hex()}"
        yield Ref(key, size, digest.hex())


def decode_chunk(data: Bytes) -> Chunk:
    _, rows, channels, weight_columns, dumps, first_channel, window = _HEADER.unpack_from(data)
    arrays = ArrayReader(data, _HEADER.size)
    uvw, frequencies = arrays.next("<f8", rows, 3), arrays.next("<f8", channels)
    sampling = Sampling(uvw, frequencies, arrays.next("<i8", rows), first_channel, window)
    samples = arrays.next("<c8", rows, channels), arrays.next("<f4", rows, weight_columns)
    if dumps:
        times, antennas = arrays.next("<f8", dumps), arrays.next("<u2", rows, 2)
        sampling = replace(sampling, times=times[arrays.next("<u2", rows)], antennas=antennas)
    return Chunk(sampling, *samples)


def decode_plan(data: Bytes) -> Plan:
    """Decode a plan, to show it and to find predicted chunks. Its version keeps it from running."""
    arrays = load_arrays(data)
    values = msgspec.json.decode(arrays["header"].tobytes()) | {"sample_bytes": 0}
    values["layout"]["format_version"] = values["layout"]["edition"]
    arrays["header"] = np.frombuffer(msgspec.json.encode(values), np.uint8)
    np.savez(out := io.BytesIO(), **arrays)
    return Plan.decode(out.getvalue())


@dataclass(frozen=True)
class Quotas:
    """The fields of a user's record that have been renamed."""

    most_runs: int | None
    most_bytes: int | None


@dataclass(frozen=True)
class Receipt:
    """The predicted chunks of one unit, in the unit's order, each an object of its own."""

    refs: tuple[Ref, ...]
    tally: Tally


@dataclass(frozen=True)
class Step:
    """A step of a run, which was listed from the run's start. Only some fields are read."""

    name: str
    kind: str
    observation: Observation
    plan: Ref
    share: float = 1.0
    psf: str | None = None
    gains: str | Ref | None = None
    solve: Ref | None = None
    averages: tuple[str, ...] = ()
    may_be_empty: bool = False
    cleaning: dict[str, Any] | None = None
    series: str = ""
    thin: bool = False
    inherits: Ref | None = None
    discarded: bool = False
    expired: bool = False
    manifest: Ref | None = None
    statistics: dict[str, float] = field(default_factory=dict)

    def converted(self) -> records.Step:
        makes = _ARTIFACTS.get(self.kind, ("image",))
        reads_data = not (self.averages or self.cleaning or self.inherits)
        inputs = {"psf": self.psf} if self.psf else {}
        return records.Step(
            self.name,
            self.kind,
            self.observation,
            self.plan,
            operation={"type": "Converted"},
            makes=(*makes, "gains") if self.solve and "gains" not in makes else makes,
            inputs=inputs | ({"residual": ""} if self.cleaning else {}),
            share=self.share,
            series=self.series,
            thin=self.thin,
            reads_data=reads_data,
            reads_visibilities=reads_data and self.kind not in ("density", "psf", "predict"),
            manifest=self.manifest,
            statistics=self.statistics,
        )


@dataclass(frozen=True)
class Run:
    """The fields of a run's record from which its agenda is made. The others are unchanged."""

    kind: str
    observation: Observation
    steps: tuple[Step, ...]
    stored_bytes: int = 0

    def agenda(self) -> Agenda:
        done = sum(each.manifest is not None for each in self.steps)
        begun, later = self.steps[: done + 1], self.steps[done + 1 :]
        return Agenda(
            steps=tuple(each.converted() for each in begun),
            done=done,
            forecast=tuple(Forecast(s.name, s.kind, s.share, s.series, s.thin) for s in later),
            discarded=tuple(each.name for each in begun if each.discarded),
            expired=tuple(each.name for each in begun if each.expired),
            aliases=self._aliases(),
            held_bytes=self.stored_bytes,
        )

    def _aliases(self) -> dict[str, str]:
        """Return the steps that the general names stood for."""
        over_the_band = (each for each in reversed(self.steps) if not each.may_be_empty)
        aliases = {each.kind: each.name for each in over_the_band if each.kind in ("image", "psf")}
        for each in self.steps:
            aliases.pop(each.name, None)
        latest = {each.kind: each for each in self.steps if each.manifest and not each.discarded}
        if any(each.cleaning for each in self.steps):
            roles = {"model": "model", "image": "residual"}
            aliases |= {role: latest[kind].name for kind, role in roles.items() if kind in latest}
        if self.kind == "solve" and "solve" in latest:
            aliases["gains"] = latest["solve"].name
        elif "image" in latest and isinstance(gains := latest["image"].gains, str):
            aliases["gains"] = gains
        return aliases
