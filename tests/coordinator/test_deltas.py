"""A large array's one read and its deltas on a real cluster, with faults, and then its exports."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import table

from skyfacet import reference
from skyfacet.admission.workflows import build_workflow
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewSelfcal
from skyfacet.client import Client, Parent
from skyfacet.data.shares import LostShares
from skyfacet.formats.ms.simulated import write_simulation
from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.reporting.description import last_pass_of
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy, default_cycles
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.records import Provenance, Step
from skyfacet.state.runs import Runs
from skyfacet.workflows import new_submission
from tests.support.clusters import (
    LocalCluster,
    kill_coordinator_and_facet_workers,
    local_cluster,
    wait_for,
)
from tests.support.plans import GIB

OPTIONS = {"antennas": 260, "channels": 128, "dumps": 1, "size": 128, "bandwidth": 0.1}
OPTIONS |= {"sources": 12, "extended": 0, "diffuse": 0, "dynamic_range": 3000, "interference": 0.03}
SKY = Simulation("dishes", 7410, **OPTIONS)
ON_A_SAMPLE = Strategy(max_reads=30)  # so its gains are judged as those of vast data are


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


def come_to(cluster: LocalCluster, runs: Runs, id: str, place: int, is_saved: bool = False) -> None:
    """Let a gated run go on until a residual of all the data waits at its start, or until it has a
    checkpoint. `place` counts those residuals from 0.
    """

    def is_there() -> bool:
        jobs, run = cluster.holds.at_gate(id), runs.get(id)
        done = sum(map(is_whole_residual, run.steps[: run.steps_done]))
        assert done <= place and not run.finished, "The step ended before the fault."
        is_due = done == place and is_whole_residual(run.step)
        if is_due and (run.checkpoints if is_saved else jobs):
            return True
        if is_saved or not is_due:
            cluster.holds.let_through(id, jobs)
        return False

    wait_for(is_there, f"residual {place}", 600)


def is_whole_residual(step: Step) -> bool:
    return bool(step.series) and step.kind == "image" and not step.thin


@pytest.fixture(scope="module")
def path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    write_simulation(SKY, path := tmp_path_factory.mktemp("set") / "sky.ms", cross_hands=False)
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, path: Path) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("deltas")) as up:
        up.await_engine(up.nodes())
        with Client(home=up.home) as client:
            client.ingest(path, "sky")
        yield up


def require_exact_residual(client: Client, id: str, path: Path) -> None:
    """Hold it against the corrected data, the model and the shares, and against `--residual`."""
    form, residual = client.manifest(id, "model").image.terms, client.image(id, "residual")
    terms = np.array([client.image(id, f"model:{1 + k}") for k in range(form.count)])
    client.export_corrected(id, path, flag_outliers=False)
    client.export_corrected(id, path, "LEFT", residual=True)
    with table(str(path), ack=False) as main:
        uvw, flags = main.getcol("UVW"), main.getcol("FLAG").any(axis=2)
        data, left = (main.getcol(each).mean(axis=2) for each in ("CORRECTED_DATA", "LEFT"))
        weights = main.getcol("WEIGHT_SPECTRUM").min(axis=2) * ~flags * np.isfinite(data)
    kept = kept_shares(client, id, data.shape)
    assert 0.01 < 1 - kept.mean() < 0.1
    size, pixel, band = SKY.image.size, SKY.image.pixel, SKY.frequencies
    [sky] = reference.predict_spectral_blocks([(uvw, band)], terms, form.reference, pixel)
    dirty = reference.invert(uvw, band, sky, weights, size, pixel)  # which is the larger
    for values in kept * (data - sky), left:
        exact = reference.invert(uvw, band, np.nan_to_num(values), weights, size, pixel)
        assert reference.error(dirty + residual - exact, dirty) <= 1e-6


def submit_in_many_units(runs: Runs, id: str) -> None:
    """Submit a run whose passes have a unit for each chunk, and so can be held for long."""

    def planner(source, image, duties, facets):
        options, resources = (
            PlanOptions(facets=4, duties=duties),
            WorkerResources(2, 2, GIB, 2 * GIB),
        )
        plan = make_plan(image, source.footprints(), resources, options)
        counts = np.diff(plan.edges)
        by_unit = {
            name: values.repeat(counts, axis=0)
            for name in ("costs", "sizes", "sub_bands", "more_sample_bytes", "model_bytes")
            if len(values := getattr(plan, name))
        }
        return replace(plan, edges=np.arange(len(plan.chunks) + 1), **by_unit), resources

    deeper = replace(FINAL_CLEANING, auto_threshold=0.7)  # so that a delta follows a delta
    wishes = {"image": SKY.image, "strategy": ON_A_SAMPLE, "cleaning": deeper}
    new = NewSelfcal(owner="me", observation="sky", **wishes)
    builder = WorkflowBuilder(Context(runs.catalog, runs.store, Limits()), id, planner)
    workflow, settings = build_workflow(builder, new), new.model_dump(mode="json")
    fields = {"owner": "me", "kind": "selfcal", "observation": builder.observation}
    fields |= {"checkpoint_seconds": 0.05, "provenance": Provenance(settings=settings)}
    runs.submit(new_submission(workflow, builder.documents, **fields))


def kinds_of_residuals(runs: Runs, id: str) -> list[str]:
    return [e.operation["type"] for e in runs.get(id).accepted_steps if is_whole_residual(e)]


@pytest.mark.timeout(1800)
def test_a_run_that_is_killed_and_its_branch_end_with_exact_residuals(cluster, client, runs, path):
    with cluster.holds.gated(id := "killed"):
        submit_in_many_units(runs, id)
        for place in 0, 1:  # the read, and a delta
            come_to(cluster, runs, id, place)
            cluster.holds.hold(id)
            come_to(cluster, runs, id, place, is_saved=True)
            cluster.process(cluster.leader().node, "gridder").kill()
            kill_coordinator_and_facet_workers(cluster)
            cluster.holds.release(id)
        come_to(cluster, runs, id, 2)
        kill_coordinator_and_facet_workers(cluster)
    client.wait(id, timeout=600)
    wait_for(lambda: id not in runs.unswept(), "the sweep")
    assert client.verify(id) == []
    assert kinds_of_residuals(runs, id)[:3] == ["ResidualWithShares", "Delta", "Delta"]
    read = last_pass_of(runs.get(id))
    judge = client.image(id, "outliers-model")
    np.testing.assert_array_equal(judge, client.image(id, read.inputs["model"]))
    assert client.manifest(id, "residual").image.tolerance is None
    assert any(each.statistics.get("tolerance") for each in runs.get(id).steps if each.thin)
    require_exact_residual(client, id, path)

    deep = default_cycles()[-1]
    brief = replace(deep, cleaning=replace(deep.cleaning, nmiter=4))
    settings = {"cycles": [brief], "cleaning": replace(FINAL_CLEANING, nmiter=1)}
    parent = Parent(run=id, cycle=2)
    branch = client.selfcal("sky", SKY.image, parent=parent, strategy=ON_A_SAMPLE, **settings).id
    steps = {each.name: each for each in client.wait(branch, timeout=600).steps}
    assert "tolerance" not in steps["residual-2"].statistics
    assert "Delta" in kinds_of_residuals(runs, branch) and client.verify(branch) == []
    require_exact_residual(client, branch, path)
