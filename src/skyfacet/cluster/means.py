"""A facet of the weighted mean of finished images, which is the image of all their samples."""

from collections.abc import Sequence

import numpy as np

from skyfacet.chunks import Tally
from skyfacet.cluster.messages import Job
from skyfacet.cluster.resident import NOTHING_TO_IMAGE, write_facet_tile
from skyfacet.errors import BadInputError
from skyfacet.storage.images import read_region
from skyfacet.storage.records import Manifest, decode
from skyfacet.storage.store import Ref, Store, read


def mean_tile(store: Store, job: Job, facet: int, manifests: Sequence[Ref]) -> tuple[Ref, Tally]:
    """Write it and read it back. It has counted whatever the images had."""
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
