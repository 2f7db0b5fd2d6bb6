"""A large array's one read and its deltas on a real cluster, with faults, and then its exports."""

import numpy as np
from casacore.tables import table

from skyfacet import reference
from skyfacet.client import Client, RunOptions
from skyfacet.data.shares import LostShares
from skyfacet.formats.ms.simulated import write_simulation
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from tests.support.clusters import (
    LocalCluster,
    kill_coordinator_and_facet_workers,
    local_cluster,
    wait_for,
)

OPTIONS = {"antennas": 260, "channels": 128, "dumps": 1, "size": 128, "bandwidth": 0.1}
OPTIONS |= {"sources": 12, "extended": 0, "diffuse": 0, "dynamic_range": 3000, "interference": 0.03}
SKY = Simulation("dishes", 7410, **OPTIONS)


def kept_shares(client: Client, run: str, shape: tuple[int, int]) -> np.ndarray:
    """Return the share that each sample has kept, as the set's [row, channel]."""
    kept, last = np.ones(shape), client.last_pass(run, "sky")
    assert not last.parts
    for chunk, unit, place in last.shares:
        own = client.chunk("sky", chunk).sampling
        places, lost = LostShares.decode(client.shares(run, unit)[place])
        rows, channels = np.divmod(places, own.shape[1])
        kept[own.rows[rows], own.first_channel + channels] -= lost
    return kept


def come_to(cluster: LocalCluster, runs: Runs, id: str, step: str, is_saved: bool = False) -> None:
    """Let a gated run go on until a step waits at its start, or until it has a checkpoint."""

    def is_there() -> bool:
        jobs, run = cluster.holds.at_gate(id), runs.get(id)
        assert run.result_of(step) is None and not run.finished, "The step ended before the fault."
        if run.step.name == step and (run.checkpoints if is_saved else jobs):
            return True
        if is_saved or run.step.name != step:
            cluster.holds.let_through(id, jobs)
        return False

    wait_for(is_there, step, 600)


def test_the_final_residual_is_that_of_the_exported_data_whatever_is_killed(tmp_path) -> None:
    path, home = tmp_path / "sky.ms", tmp_path / "home"
    write_simulation(SKY, path, cross_hands=False)
    home.mkdir()
    with local_cluster(home) as cluster, Client(home=home) as client:
        runs = Runs(cluster.catalog, open_store(str(home / "store")))
        cluster.await_engine(cluster.nodes())
        client.ingest(path, "sky")
        options = RunOptions(facets=4, subgrids=16, checkpoint_seconds=0.05)
        id = client.selfcal("sky", SKY.image, options=options, strategy=Strategy(max_reads=30)).id
        with cluster.holds.gated(id):
            for step in "residual-4-1", "residual-4-2":  # the read, and a delta
                come_to(cluster, runs, id, step)
                cluster.holds.hold(id)
                come_to(cluster, runs, id, step, is_saved=True)
                cluster.process(cluster.leader().node, "gridder").kill()
                kill_coordinator_and_facet_workers(cluster)
                cluster.holds.release(id)
            come_to(cluster, runs, id, "residual-4-3")
            kill_coordinator_and_facet_workers(cluster)
        client.wait(id, timeout=600)
        wait_for(lambda: id not in runs.unswept(), "the sweep")
        assert client.verify(id) == []

        whole = [e for e in runs.get(id).accepted_steps if e.kind == "image" and e.series == "4"]
        kinds = [each.operation["type"] for each in whole]
        assert kinds[:3] == ["ResidualWithShares", "Delta", "Delta"]
        read = [each for each in whole if each.reads_visibilities][-1]
        judge = client.image(id, "outliers-model")
        np.testing.assert_array_equal(judge, client.image(id, read.inputs["model"]))
        form, residual = client.manifest(id, "model").image.terms, client.image(id, "residual")
        terms = np.array([client.image(id, f"model:{1 + k}") for k in range(form.count)])
        client.export_corrected(id, path, flag_outliers=False)
        client.export_corrected(id, path, "LEFT", residual=True)
        with table(str(path), ack=False) as main:
            uvw, flags = main.getcol("UVW"), main.getcol("FLAG").any(axis=2)
            data, left = (main.getcol(e).mean(axis=2) for e in ("CORRECTED_DATA", "LEFT"))
            weights = main.getcol("WEIGHT_SPECTRUM").min(axis=2) * ~flags * np.isfinite(data)
        kept = kept_shares(client, id, data.shape)

    assert 0.01 < 1 - kept.mean() < 0.1
    size, pixel, band = SKY.image.size, SKY.image.pixel, SKY.frequencies
    [sky] = reference.predict_spectral_blocks([(uvw, band)], terms, form.reference, pixel)
    dirty = reference.invert(uvw, band, sky, weights, size, pixel)
    for values in kept * (data - sky), left:
        misses = residual - reference.invert(uvw, band, np.nan_to_num(values), weights, size, pixel)
        assert np.linalg.norm(misses) <= 1e-6 * np.linalg.norm(dirty)
        assert np.abs(misses).max() <= 1e-6 * np.abs(dirty).max()
