"""What an ingest sends: numbered chunks, from files or from a simulation, a batch at a time."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from typing import TYPE_CHECKING, NamedTuple

from skyfacet.api.schemas import (
    NewDelivery,
    NewObservation,
    SimulationRecipe,
)
from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import Stokes, stokes_name
from skyfacet.errors import (
    BadInputError,
)
from skyfacet.store import checksum

if TYPE_CHECKING:  # each sending process would pay for importing both
    from skyfacet.formats.archive import Spread
    from skyfacet.formats.sorting import ChunkedFile
    from skyfacet.simulate import Simulation

SEVERAL_SENDERS = "files-of-several-senders"
"""The fingerprint of an observation whose files no one sender knows. Each declares its own."""

_CHUNKS_PER_BATCH = 32


class SenderShare(NamedTuple):
    """One sender's place among several, as number i of n, counted from 0."""

    number: int = 0
    of: int = 1

    def check(self, word: str) -> None:
        if not 0 <= self.number < self.of:
            last = f"{self.of - 1}/{self.of}"
            raise BadInputError(f"Number {self.of} {word} from 0/{self.of} to {last}.")

    def take(self, count: int) -> range:
        """Return this sender's range of chunk indices, out of `count` chunks.

        Only runs let pages of the chunk table leave the catalog.
        """
        return range(count * self.number // self.of, count * (self.number + 1) // self.of)


@dataclass(frozen=True)
class ChunkNumbering:
    """A mapping from a file's own chunk and window numbers to those of the whole observation."""

    first_chunk: int = 0
    windows: Mapping[int, int] = field(default_factory=dict)  # those not listed stay as they are

    def apply(self, index: int, chunk: Chunk) -> tuple[int, Chunk]:
        window = self.windows.get(chunk.sampling.window, chunk.sampling.window)
        sampling = replace(chunk.sampling, window=window)
        return self.first_chunk + index, replace(chunk, sampling=sampling)


@dataclass(frozen=True)
class Batch:
    """Some chunks that are read together. Picklable, so that any process may send them."""

    indices: Sequence[int]
    read: Callable[[], Iterable[tuple[int, Chunk]]]
    stokes: Stokes = "I"

    def renumbered(self, numbering: ChunkNumbering) -> Batch:
        indices = [numbering.first_chunk + index for index in self.indices]
        return Batch(indices, partial(_read_renumbered, self.read, numbering), self.stokes)


def _read_renumbered(
    read: Callable[[], Iterable[tuple[int, Chunk]]], numbering: ChunkNumbering
) -> Iterator[tuple[int, Chunk]]:
    return (numbering.apply(*each) for each in read())


@dataclass(frozen=True)
class Source:
    """The chunks that one ingest sends, from files or from a simulation.

    `batches` prepares them a few at a time, using the `map` function that it is given.

    Its chunks are numbered from 0. If it is of files, the service says where they belong.
    """

    chunk_count: int  # in all of it, or in each observation if there is one for each parameter
    indices: range  # those that are ours to send
    batches: Callable[[Spread], Iterable[list[Batch]]]
    files: NewDelivery | None = None  # which may have been edited since a first try
    sender: SenderShare = field(default_factory=SenderShare)

    @classmethod
    def from_recordings(
        cls,
        recordings: Sequence[ChunkedFile],
        sender: SenderShare,
        shard: SenderShare,
        independent: bool = False,
    ) -> Source:
        """Put files together, or raise `BadInputError` if they are not of one observation."""
        # A file that is described as if it were alone lists no samples for others to overlap.
        version, count = version_of(recordings), 1 if independent else len(recordings) * sender.of
        if shard.of > 1 and version is None:
            raise BadInputError(
                "Shards could not notice a change to a set whose columns are kept in other tables: "
                "give the sets that it joins, or leave out --shard."
            )
        whole, numberings = recordings[0].description_among(count), [ChunkNumbering()]
        for recording in recordings[1:]:
            first_chunk = whole.chunks
            whole, windows = whole.merged(recording.description_among(count))
            numberings.append(ChunkNumbering(first_chunk, windows))
        ours = shard.take(whole.chunks)

        def batches(spread: Spread) -> Iterator[list[Batch]]:
            for recording, numbering in zip(recordings, numberings, strict=True):
                wanted = shifted(ours, -numbering.first_chunk)
                for lot in recording.stage(spread, wanted):
                    yield [
                        Batch(bundle.indices, bundle.read, stokes).renumbered(numbering)
                        for stokes in lot
                        for bundle in lot[stokes]
                    ]

        files = NewDelivery(
            fingerprint=fingerprint_of(recordings), description=whole, version=version or ""
        )
        return cls(whole.chunks, ours, batches, files, sender)

    @classmethod
    def from_recipe(cls, recipe: SimulationRecipe, shard: SenderShare) -> Source:
        count = simulation_of(recipe).chunk_count
        indices = shard.take(count)
        starts = range(0, len(indices), _CHUNKS_PER_BATCH)
        parts = [indices[start : start + _CHUNKS_PER_BATCH] for start in starts]
        return cls(
            count,
            indices,
            lambda _: ([Batch(p, partial(_generate_chunks, recipe, p))] for p in parts),
        )

    def rounded(self, bits: int) -> Source:
        """Describe these files as rounded to so many bits, unless that is 0."""
        if not (bits and self.files):
            return self
        whole = self.files.description
        whole = replace(whole, pointing=replace(whole.pointing, bits=bits))
        changes = {"description": whole, "fingerprint": _with_bits(self.files.fingerprint, bits)}
        return replace(self, files=self.files.model_copy(update=changes))

    @property
    def machines(self) -> int:
        """The approximate number of machines that send to this observation, senders and shards
        alike.
        """
        return self.sender.of * round(self.chunk_count / max(1, len(self.indices)))

    @property
    def is_whole(self) -> bool:
        """Whether this source holds the whole observation, so that no other sender is needed."""
        return self.sender.of == 1 and len(self.indices) == self.chunk_count


def observations_of(
    source: Source, parameters: Sequence[Stokes], name: str, owner: str
) -> dict[str, NewObservation]:
    """Make one observation of a source's files for each Stokes parameter, by name."""
    assert source.files
    senders = source.sender.of
    of_several = _with_bits(SEVERAL_SENDERS, source.files.description.pointing.bits)
    return {
        stokes_name(name, stokes): NewObservation(
            owner=owner,
            pointing=replace(source.files.description.pointing, stokes=stokes),
            fingerprint=source.files.fingerprint if senders == 1 else of_several,
            senders=senders,
        )
        for stokes in parameters
    }


def fingerprint_of(recordings: Sequence[ChunkedFile]) -> str:
    return f"files-{checksum(*(each.fingerprint.encode() for each in recordings))}"


def _with_bits(fingerprint: str, bits: int) -> str:
    """Mark a fingerprint, so that rounded data are never resumed or reused as any others."""
    return f"{fingerprint}-rounded-to-{bits}-bits" if bits else fingerprint


def version_of(recordings: Sequence[ChunkedFile]) -> str | None:
    """Return a digest that any write to these files' data changes, or None if there is none."""
    versions = [each.version() for each in recordings]
    return None if None in versions else checksum(repr(versions).encode())


def _generate_chunks(recipe: SimulationRecipe, indices: range) -> Iterator[tuple[int, Chunk]]:
    simulation = simulation_of(recipe)
    return ((index, simulation.chunk(index)) for index in indices)


def simulation_of(recipe: SimulationRecipe) -> Simulation:
    """Return the simulation for a recipe. The last is cached, because setting it up is slow."""
    return _simulation(recipe.preset, recipe.seed, tuple(sorted(recipe.options.items())))


@lru_cache(maxsize=1)
def _simulation(preset: str, seed: int, options: tuple[tuple[str, float], ...]) -> Simulation:
    from skyfacet.simulate import Simulation

    return Simulation(preset, seed, **dict(options))


def shifted(indices: range, by: int) -> range:
    return range(indices.start + by, indices.stop + by)
