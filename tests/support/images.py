"""Stored images, and complete runs that name them, without the work of imaging."""

import time
from dataclasses import asdict
from fractions import Fraction
from itertools import cycle

from skyfacet.data.chunks import Tally
from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.state.artifacts import Manifest, Receipt, StoredImage
from skyfacet.state.cubes.planes import PLANES, PlaneRecord
from skyfacet.state.images import write_tile
from skyfacet.state.images.pixels import block_checksums
from skyfacet.state.records import Agenda, Observation, Run, Step, encode
from skyfacet.state.runs import (
    Runs,
    catalog_changes_for,
    folder,
    receipt_key,
    with_final_state,
    write_document,
)
from skyfacet.store import read

POINTING = Pointing(0.01, -0.9, 1.2e9, 3e8)  # a wide field straddles 0 hours


def store_image(store, run_id, size, tile, pixels_at, pixel=1e-5, dtype="float32") -> StoredImage:
    """`pixels_at(y, x)` gives the pixels under two slices, or None for a tile of zeros."""
    spans = [slice(start, min(start + tile, size)) for start in range(0, size, tile)]
    tiles = (pixels_at(y, x) for y in spans for x in spans)
    refs = tuple(
        None if pixels is None else write_tile(store, f"{folder(run_id)}tiles", pixels, tile, dtype)
        for pixels in tiles
    )
    return StoredImage(ImageGeometry(size, pixel), POINTING, tile, dtype, refs)


def name_as_cube(runs: Runs, run_id: str, images: list[StoredImage], count: int) -> None:
    """Make a cube of `count` channels, which take these images in turn."""
    records, counted = [], Tally(gridded_weight=Fraction(1))
    for image in images:
        blocks = {each.checksum: block_checksums(read(runs.store, each)) for each in image.tiles}
        record = PlaneRecord({"image": Manifest(counted, (counted,), image)}, blocks=blocks)
        records.append(write_document(runs.store, run_id, "plane", encode(record)))
    receipts = [
        (receipt_key(run_id, PLANES, plane), encode(Receipt(Tally(), record)))
        for plane, record in zip(range(count), cycle(records))
    ]
    for first in range(0, count, 64):
        runs.catalog.commit({}, dict(receipts[first : first + 64]))
    bands = (AxisCell(hertz, hertz, 1e4) for hertz in (1e9 + 1e4 * each for each in range(count)))
    axes = write_document(runs.store, run_id, "axes", encode(PlaneAxes(tuple(bands))))
    names = PlaneNames(1, count, ("image",))
    name_as_result(runs, run_id, images[0], PLANES, {"axes": asdict(axes)}, names)


def name_as_result(
    runs: Runs, run_id: str, image: StoredImage, kind="image", operation=None, planes=None
) -> None:
    manifest = write_document(runs.store, run_id, "manifest", encode(Manifest(Tally(), (), image)))
    observation = Observation("obs", "obs", "tester", image.pointing, "source", "sealed")
    now = time.time()
    step = Step(kind, kind, observation, manifest, operation or {}, ("image",), manifest=manifest)
    aliases = {"image": "0000-image"} if planes else {}
    agenda = Agenda((step,), done=1, aliases=aliases, planes=planes)
    run = Run(run_id, "tester", "invert", observation, 300.0, manifest, agenda, now, progress=1.0)
    runs.catalog.commit({}, *catalog_changes_for(with_final_state(run, "complete")))
