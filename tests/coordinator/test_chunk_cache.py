"""The nodes' caches of chunks, on a real cluster whose store is Ceph."""

import shutil
from pathlib import Path

import pytest

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.store import cache
from tests.support.ceph import Ceph
from tests.support.clusters import local_cluster
from tests.support.passes import LONG, true_image
from tests.support.plans import simulation_of


def test_later_passes_read_from_the_cache_and_survive_its_ruin(ceph: Ceph, tmp_path: Path) -> None:
    _, used, free = shutil.disk_usage(tmp_path)
    if free < 2 * cache.MIN_FREE_BYTES + cache.MIN_FREE_SHARE * (used + free):
        pytest.skip("This disk is too full for a cache.")
    with (
        local_cluster(tmp_path, 1, 2, store=ceph.url_of("chunk-cache")) as cluster,
        Client(cluster.urls[0], cluster.token) as client,
    ):
        client.simulate(LONG.preset, "obs", seed=LONG.seed, options=LONG.options)

        def hits() -> float:
            run = client.wait(client.invert("obs", simulation_of(LONG).image).id)
            assert reference.error(client.image(run.id), true_image(LONG.seed)) <= 1e-6
            cached, stored = (run.statistics[f"{each}_read_bytes"] for each in ("cache", "store"))
            return cached / (cached + stored)

        def fills() -> bool:
            """On a busy machine the disk may be passed over as slow, and so fill in stages."""
            return any(hits() == 1 for _ in range(4))

        assert hits() < 0.5
        assert fills()
        [folder] = tmp_path.glob("**/cache/chunks")
        for path in folder.glob("*/*"):
            path.write_bytes(b"rot" + path.read_bytes()[3:])
        assert hits() < 0.5
        assert fills()
        shutil.rmtree(folder)
        assert hits() < 0.5
