"""A small version of the benchmark of a hostile user. The benchmark gives the seconds."""

from pathlib import Path

from benchmarks.hostile import measure
from tests.support.clusters import local_cluster


def test_a_user_ingests_and_inverts_during_every_attack_and_cancelling_works(tmp_path: Path):
    with local_cluster(tmp_path / "home") as cluster:
        _, attacked, _ = measure(cluster, tmp_path, repeats=2)
    assert len(attacked.invert) == len(attacked.ingest) == 2
