"""A plan: everything about a pass that is fixed before it starts."""

import io
import struct
import zlib
from contextlib import suppress
from dataclasses import dataclass, field, fields
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyfacet.data.parts import PART, ChunkOrPart, ChunkPart
from skyfacet.planning.arrays import load_array, load_arrays
from skyfacet.planning.bundles import NO_BUNDLES, bundles_of
from skyfacet.planning.costs import CHAIN_VISIBILITY, chain_seconds
from skyfacet.transform import Layout

SAMPLED_CHUNKS = 4096
HEADER_BYTES = 16384


@dataclass(frozen=True, eq=False)
class Plan:
    """How a pass is cut into work units and facets, with the memory and time that each needs."""

    layout: Layout
    slots: int  # spectra that a facet may hold at once
    visibilities: int
    fold_seconds: float  # estimated core-seconds on facets, checkpoints aside
    exchange_bytes: int  # estimated

    # Bounds on memory, in bytes.
    sample_bytes: int  # the waiting samples of a unit, and their cells: see `unit_sample_bytes`
    unit_image_bytes: int  # the subgrid images of any one unit, with its sums for gains
    outbox_bytes: int  # the subgrid images that one gridder holds
    credit_bytes: int  # contributions in flight at a gridder
    facet_credit_bytes: int  # and at a facet worker
    facet_bytes: int  # one resident facet, or one of its shards
    overhead_bytes: int  # a facet worker's messages and scratch
    gridder_bytes: int  # whole processes, on the resources that the plan was made for
    facet_worker_bytes: int  # with facets spread evenly; each one more adds `facet_bytes`

    chunks: NDArray[np.uint32]  # unit after unit
    edges: NDArray[np.int64]  # unit i is chunks[edges[i] : edges[i + 1]]
    costs: NDArray[np.float64]  # estimated core-seconds of each unit, for one set of subgrids
    sizes: NDArray[np.int64]  # visibilities of each unit

    # A chunk that is cut is in `chunks` once for each of its parts. These say which part is where.
    parts: NDArray[np.void] = field(default_factory=lambda: np.empty(0, PART))
    part_places: NDArray[np.int64] = field(default_factory=lambda: np.empty(0, np.int64))

    bundles: NDArray[np.uint32] = field(default_factory=NO_BUNDLES.copy)
    """The first chunk of each chunk's bundle, as in `planning.bundles`, if the plan has any."""

    more_sample_bytes: NDArray[np.int64] = field(default_factory=lambda: np.empty((0, 2), np.int64))
    """What each unit has beyond `sample_bytes`, if any has more, as [unit, whether it solves]."""

    model_bytes: NDArray[np.int64] = field(default_factory=lambda: np.empty(0, np.int64))
    """What each unit has for keeping a model's images, if any has. Samples may take the rest."""

    gain_seconds: float = 0.0  # of `costs`, for each visibility, if its passes refine gains
    pass_seconds: float = 0.0  # estimated core-seconds of its heaviest pass, with all its planes
    refold_seconds: float = 0.0  # of those, for w-planes that facets could not keep

    band_edges: tuple[float, ...] = ()  # Hz, of the sub-bands that it was made for
    sub_bands: NDArray[np.uint8] = field(default_factory=lambda: np.empty((0, 2), np.uint8))
    """The first and the last of those that each unit can reach, as [unit, 2], if that is known."""

    shards_per_facet: int = 1
    """The most that any of the plan's passes has, as in `planning.shards`."""
    term_copies: int = 1  # of each shard that serves a model, which those include

    @property
    def checkpoint_count(self) -> int:
        """The most shards that have sums: the main ones, and those of any sub-bands."""
        layers = min(self.shards_per_facet, max(len(self.band_edges), 2))
        return self.layout.facet_count * layers

    @property
    def shard_count(self) -> int:
        return self.layout.facet_count * self.shards_per_facet

    @property
    def unit_count(self) -> int:
        return len(self.costs)

    @property
    def transform_costs(self) -> NDArray[np.float64]:
        """The `costs` of a pass that has no gains."""
        return self.costs - self.gain_seconds * self.sizes

    @property
    def likely_pass_seconds(self) -> float:
        """Its `pass_seconds`, with gains at what they cost in chunks of its size."""
        saving = CHAIN_VISIBILITY - chain_seconds(max(self.visibilities / len(self.chunks), 1))
        return self.pass_seconds - bool(self.gain_seconds) * saving * self.visibilities

    def unit(self, index: int) -> NDArray[np.uint32]:
        """Return the indices of one work unit's chunks.

        Units are numbered in the order that they are best done in.
        """
        return self.chunks[self.edges[index] : self.edges[index + 1]]

    def unit_chunks_and_parts(self, index: int) -> list[ChunkOrPart]:
        """List a unit's chunks, with a part in the place of each chunk that it has only part of."""
        members, start = self.unit(index).tolist(), self.edges[index]
        own = slice(*self.part_places.searchsorted(self.edges[index : index + 2]))
        for place, part in zip(self.part_places[own], self.parts[own], strict=True):
            members[place - start] = ChunkPart.from_row(part)
        return members

    def workspace_bytes(self, reserved: int) -> int:
        """Return a working gridder's memory besides its outbox, where each unit has `reserved`.

        If the outbox cannot hold two results, samples take what a unit's result does not need.
        """
        lent = 2 * self.unit_image_bytes - self.outbox_bytes
        return self.gridder_bytes - self.outbox_bytes + (0 if reserved else max(lent, 0))

    def unit_sample_bytes(self, index: int, solving: bool) -> int:
        """Return a unit's memory for samples, which is less in a pass that solves for gains."""
        more = self.more_sample_bytes[index, int(solving)] if len(self.more_sample_bytes) else 0
        return self.sample_bytes + int(more)

    def unit_model_bytes(self, index: int) -> int:
        return int(self.model_bytes[index]) if len(self.model_bytes) else 0

    def unit_sub_bands(self, index: int) -> range:
        """Return the sub-bands, between `band_edges`, outside which a unit has no samples."""
        if not len(self.sub_bands):
            return range(max(len(self.band_edges) - 1, 1))
        first, last = self.sub_bands[index].tolist()
        return range(first, last + 1)

    def unit_bundles(self, index: int) -> list[int]:
        """List the bundle of each of a unit's chunks."""
        return bundles_of(self.unit(index), self.bundles).tolist()

    def sample(self) -> tuple[NDArray[np.uint32], NDArray[np.intp]]:
        """Choose a few chunks, evenly spread over the pass, to draw.

        Return them and each one's unit.
        """
        count = len(self.chunks)
        places = np.linspace(0, count - 1, min(count, SAMPLED_CHUNKS)).round().astype(int)
        return self.chunks[places], np.searchsorted(self.edges, places, side="right") - 1

    def summary(self) -> dict[str, float]:
        layout, cut = self.layout, int(self.parts["leading"].sum())
        return {
            "visibilities": self.visibilities,
            "chunks": len(self.chunks) - len(self.parts) + cut,
            "cut_chunks": cut,
            "chunk_parts": len(self.parts),
            "units": self.unit_count,
            "facets": layout.facet_count,
            "shards": self.shard_count,
            "facet_pixels": layout.facet_size,
            "padded_facet_pixels": layout.padded_size,
            "window_bins": layout.window_bins,
            "oversampling": layout.kernel.oversampling,
            "subgrid_cells": layout.subgrid_cells,
            "w_layers": layout.high[2] - layout.low[2] + 1,
            "w_planes": layout.plane_count,
            "resident_w_planes": self.slots,
            "core_seconds": float(self.transform_costs.sum()) + self.fold_seconds,
            "exchange_bytes": self.exchange_bytes,
            "gridder_bytes": self.gridder_bytes,
            "facet_worker_bytes": self.facet_worker_bytes,
            "facet_bytes": self.facet_bytes,
        }

    def encode(self) -> bytes:
        values = {each.name: getattr(self, each.name) for each in fields(self)}
        arrays = {
            name: values.pop(name) for name in list(values) if isinstance(values[name], np.ndarray)
        }
        out = io.BytesIO()
        np.savez(out, header=np.frombuffer(msgspec.json.encode(values), np.uint8), **arrays)
        return out.getvalue()

    @classmethod
    def decode(cls, data: bytes | memoryview) -> Self:
        return cls._of_arrays(load_arrays(data))

    @classmethod
    def decode_header(cls, start: bytes) -> Self | None:
        """Decode the layout and the figures of memory from a plan's first `HEADER_BYTES`.

        The result has no units. It is None if those bytes are not a whole and sound header.
        """
        with suppress(struct.error, ValueError, EOFError):
            crc, name, extra = struct.unpack_from("<14xI8xHH", start)  # as in any zip file
            member = start[30 + name + extra :]
            header, length = load_array(member)
            if zlib.crc32(member[:length]) == crc:
                none = dict.fromkeys(("chunks", "edges", "costs"), np.empty(0))
                return cls._of_arrays({"header": header} | none)
        return None

    @classmethod
    def _of_arrays(cls, arrays: dict[str, Any]) -> Self:
        values = msgspec.json.decode(arrays.pop("header").tobytes())
        # A run outlives an upgrade, and earlier plans lack these.
        arrays.setdefault("sizes", np.diff(arrays["edges"]))
        values.setdefault("facet_credit_bytes", values["credit_bytes"])
        values["band_edges"] = tuple(values.get("band_edges", ()))
        values["layout"].setdefault("w_support", 8)
        return cls(msgspec.convert(values.pop("layout"), Layout), **values, **arrays)
