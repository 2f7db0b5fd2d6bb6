"""Stored images, and complete runs that name them, without the work of imaging."""

import time

from skyfacet.data.chunks import Tally
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.images import write_tile
from skyfacet.state.records import Agenda, Observation, Run, Step, encode
from skyfacet.state.runs import Runs, catalog_changes_for, folder, with_final_state, write_document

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


def name_as_result(runs: Runs, run_id: str, image: StoredImage) -> None:
    manifest = write_document(runs.store, run_id, "manifest", encode(Manifest(Tally(), (), image)))
    observation = Observation("obs", "obs", "tester", image.pointing, "source", "sealed")
    now = time.time()
    step = Step("image", "image", observation, manifest, {}, ("image",), manifest=manifest)
    agenda = Agenda((step,), done=1)
    run = Run(run_id, "tester", "invert", observation, 300.0, manifest, agenda, now, progress=1.0)
    runs.catalog.commit({}, *catalog_changes_for(with_final_state(run, "complete")))
