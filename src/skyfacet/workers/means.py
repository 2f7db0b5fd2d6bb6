"""Tiles that are made from finished results: a mean of images, or a copy."""

import secrets
from collections.abc import Sequence

import numpy as np

from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.scheduler.messages import Job
from skyfacet.state.images import read_region
from skyfacet.state.records import Manifest, decode
from skyfacet.state.runs import folder
from skyfacet.store import Ref, Store, read, write
from skyfacet.workers.resident import NOTHING_TO_IMAGE, write_facet_tile


def mean_tile(store: Store, job: Job, facet: int, manifests: Sequence[Ref]) -> tuple[Ref, Tally]:
    """A facet of the image of all their samples, read back. It has counted whatever they had."""
    y, x = job.layout.facet_region(facet)
    total, tally = np.zeros((y.stop - y.start, x.stop - x.start)), Tally()
    for ref in manifests:
        manifest = decode(Manifest, read(store, ref))
        assert manifest.image is not None
        tally += manifest.counted[0]
        weight = np.float64(manifest.counted[0].gridded_weight)
        for sums, pixels in zip(total, read_region(store, manifest.image, y, x), strict=True):
            sums += weight * pixels
    if not tally.gridded_weight:
        raise BadInputError(NOTHING_TO_IMAGE)
    total /= float(tally.gridded_weight)
    tile = write_facet_tile(store, job, total)
    read(store, tile)
    return tile, tally


def copy_tile(store: Store, job: Job, tile: Ref) -> Ref:
    """Into the run's own folder. Returns once it has been read back intact."""
    copy = write(store, f"{folder(job.run)}copies/{secrets.token_hex(12)}", read(store, tile))
    read(store, copy)
    return copy
