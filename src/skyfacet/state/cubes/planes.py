"""The finished planes of a cube, and the check that they hold every sample once.

Planes are too many for a manifest. Each has a receipt in the catalog, which names its record in
the store, which names its tiles. So a plane is whole or absent, and can be read once it is whole.
"""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

from skyfacet.errors import DamagedError
from skyfacet.state.artifacts import Manifest, Receipt, StoredPlanes, refs_in
from skyfacet.state.cubes.scratch import SampleSums, Scratch
from skyfacet.state.predictions import indexed_objects
from skyfacet.state.records import decode
from skyfacet.store import Ref, Store, read

PLANES, MEANS = "planes", "means"
"""The kinds of step whose receipts name a cube's planes, and its means over sub-bands."""

TILES = "tiles"
"""The kind of step whose receipts name the tiles of a mosaic."""


@dataclass(frozen=True)
class PlaneRecord:
    """The images of one plane, with the sums of the samples that they were made from."""

    images: dict[str, Manifest]  # by product, such as `image` or `psf`
    sums: tuple[SampleSums, ...] = ()  # for each Stokes parameter
    statistics: dict[str, dict[str, float]] = field(default_factory=dict)  # by product
    arrays: tuple[Ref, ...] = ()  # in place of images, from a step that works towards others
    blocks: dict[str, bytes] = field(default_factory=dict)
    """The checksums of the blocks of each tile, by the tile's own: see `state.images.pixels`."""


def read_plane(store: Store, record: Ref) -> PlaneRecord:
    return decode(PlaneRecord, read(store, record))


def read_records(store: Store, planes: StoredPlanes) -> list[Ref | None]:
    """Return where each plane's record is, or None for one that has yet to be made."""
    return decode(PlaneList, read(store, planes.records)).records


@dataclass(frozen=True)
class PlaneList:
    """The stored list of every plane's record."""

    records: list[Ref | None]


def tiles_of_plane(store: Store, record: Ref) -> tuple[Ref, ...]:
    return tuple(dict.fromkeys(refs_in(read_plane(store, record))))


def plane_objects(store: Store, records: Iterable[Ref], skip_damaged: bool) -> Iterator[Ref]:
    """Yield the tiles that these planes' records name."""
    return indexed_objects(store, records, skip_damaged, tiles_of_plane)


def plane_problems(
    store: Store, planes: StoredPlanes, receipts: Mapping[int, Receipt]
) -> Iterator[str]:
    """Yield a sentence for each plane that lacks a receipt, or has other samples than its own.

    Damage to the objects themselves is left to whoever reads them all.
    """
    try:
        scattered = [decode(Scratch, read(store, each)) for each in planes.scattered]
        records = read_records(store, planes)
    except DamagedError:
        return
    for plane, record in enumerate(records):
        index = receipts[plane].index if plane in receipts else None
        if index and scattered:
            with suppress(DamagedError):
                sent = [each.sums[plane] for each in scattered]
                yield from sample_mismatches(plane, read_plane(store, index).sums, sent)
        if plane not in receipts or index not in (None, record):
            yield f"Plane {plane} lacks its receipt."


def sample_mismatches(
    plane: int, found: Iterable[SampleSums], scattered: Iterable[SampleSums]
) -> Iterator[str]:
    for own, sent in zip(found, scattered, strict=True):
        if own != sent:
            yield (
                f"Plane {plane} counted {own.samples} samples with the digest {own.digest:016x}, "
                f"but was sent {sent.samples} with {sent.digest:016x}."
            )
