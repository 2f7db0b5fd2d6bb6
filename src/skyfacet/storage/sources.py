"""A sealed observation's chunks, whether they are stored, generated, or chosen from others'."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from functools import cached_property
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling
from skyfacet.contents import Contents
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.storage.chunk_format import decode_chunk, decode_sampling
from skyfacet.storage.chunk_table import CACHED_PAGES, ChunkTable, chunk_ref, head_ref
from skyfacet.storage.records import Observation, Recipe, decode
from skyfacet.storage.store import Store, read

if TYPE_CHECKING:
    from skyfacet.simulate import Simulation

MAX_WEIGHTS_TO_SUM = 2 * 10**10
"""Of a streamed simulation with uneven weights or flags, all of which are summed on adding it."""


class ChunkSource(ABC):
    """Chunks 0 to n - 1, checksummed or generated. Safe to share between threads."""

    @abstractmethod
    def footprints(self) -> NDArray[np.void]: ...

    @abstractmethod
    def chunk(self, index: int) -> Chunk: ...

    @abstractmethod
    def most_bytes(self, index: int) -> int:
        """A bound on the chunk's memory, which is known without reading it."""

    @abstractmethod
    def sampling(self, index: int) -> Sampling:
        """Costs far less than the chunk, and may lack its times and antennas."""


class WholeSource(ChunkSource):
    """All of one observation."""

    @property
    @abstractmethod
    def contents(self) -> Contents:
        """Raises `ConflictError` if the observation does not say."""

    @abstractmethod
    def summaries(self) -> Iterator[NDArray[np.void]]:
        """At least the fields of `SUMMARY` for every chunk, some thousands at a time."""


def whole_source(store: Store, observation: Observation, among: int = 1) -> WholeSource:
    """If it is one `among` several that are read together, it takes that share of the cache."""
    if observation.state != "sealed":
        raise ConflictError(f"{observation.name} is not all here yet: finish its ingest first.")
    if observation.recipe and observation.streamed:
        return _Generated(simulation_of(observation.recipe))
    return _Stored(store, observation, max(2, CACHED_PAGES // among))


def simulation_of(recipe: Recipe) -> "Simulation":
    from skyfacet.simulate import Simulation  # slow to import, and only streaming needs it

    return Simulation(recipe.preset, recipe.seed, **recipe.options)


def require_cheap_to_add(recipe: Recipe) -> None:
    """Refuse at once a streamed simulation whose weights would take hours to add up."""
    from skyfacet.simulate.presets import configure

    preset = configure(recipe.preset, recipe.options)
    count = preset.antennas * (preset.antennas - 1) // 2 * preset.dumps * preset.channels
    uneven = preset.uneven_weights or preset.flagged
    if uneven and not preset.streams and count > MAX_WEIGHTS_TO_SUM:
        raise BadInputError(
            f"A streamed `{recipe.preset}` with flags or uneven weights may have "
            f"{MAX_WEIGHTS_TO_SUM:.0e} visibilities, not {count:.0e}: shrink it, or use `karoo`."
        )


class _Stored(WholeSource):
    def __init__(self, store: Store, observation: Observation, cached_pages: int) -> None:
        self._store, self._observation, self._cached_pages = store, observation, cached_pages

    @cached_property
    def contents(self) -> Contents:
        if self._observation.contents is None:
            raise ConflictError(
                f"{self._observation.name} was stored without its windows, times and antennas, "
                "which this needs: ingest it again under a new name."
            )
        return decode(Contents, read(self._store, self._observation.contents))

    def summaries(self) -> Iterator[NDArray[np.void]]:
        return self._table.pages()

    def footprints(self) -> NDArray[np.void]:
        return self._table.footprints()

    def chunk(self, index: int) -> Chunk:
        ref = chunk_ref(self._observation.id, index, self._table[index])
        return decode_chunk(read(self._store, ref))

    def most_bytes(self, index: int) -> int:
        row = self._table[index]
        return int(row["size"]) + 8 * int(row["footprint"]["rows"])  # times are unpacked

    def sampling(self, index: int) -> Sampling:
        ref = head_ref(self._observation.id, index, self._table[index])
        return decode_sampling(read(self._store, ref))

    @cached_property
    def _table(self) -> ChunkTable:
        assert self._observation.table is not None
        return ChunkTable(self._store, self._observation.table, self._cached_pages)


class _Generated(WholeSource):
    def __init__(self, simulation: "Simulation") -> None:
        self._simulation = simulation

    @property
    def contents(self) -> Contents:
        return self._simulation.contents

    def summaries(self) -> Iterator[NDArray[np.void]]:
        return self._simulation.summaries()

    def footprints(self) -> NDArray[np.void]:
        return self._simulation.footprints()

    def chunk(self, index: int) -> Chunk:
        return self._simulation.chunk(index)

    def most_bytes(self, index: int) -> int:
        return self._simulation.largest_chunk_bytes

    def sampling(self, index: int) -> Sampling:
        return self._simulation.sampling(index)
