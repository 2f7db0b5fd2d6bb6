"""Runs of sub-bands on a real cluster: residuals, unlike facets, and faults."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.admission.workflows import build_workflow
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert
from skyfacet.client import Client, Selection
from skyfacet.client.models import Model
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.workflows import new_submission
from tests.support.clusters import local_cluster

OPTIONS = {"antennas": 20, "channels": 100, "dumps": 8, "size": 256, "flagged": 0.1}
SKY = Simulation("standin", 3, **OPTIONS)
SIZE, PIXEL = SKY.image.size, SKY.image.pixel


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("bands")) as up:
        with Client(home=up.home) as client:
            client.simulate("standin", "sky", seed=3, options=OPTIONS)
        yield up


def assert_right(client, id, edges, dumps=slice(None), model=None):
    """Sub-bands begin at these channels, and the last ends there."""
    status = client.wait(id, timeout=400)
    assert client.verify(id) == []
    assert status.statistics["facets_restored"] == 0  # the mean has no checkpoints
    spans = [*map(slice, edges, edges[1:]), slice(edges[0], edges[-1])]
    for product, span in zip(status.products, spans, strict=True):
        blocks = [
            (each.uvw, SKY.frequencies[span], each.visibilities[:, span], each.weights[:, span])
            for each in list(SKY.dumps())[dumps]
        ]
        blocks = blocks if model is None else reference.minus_model(blocks, model, PIXEL, 1)
        true = reference.invert_blocks(blocks, SIZE, PIXEL, 1)
        assert reference.error(client.image(id, product), true) <= 1e-6


def test_a_model_is_subtracted_from_each_sub_band_of_a_selection(cluster):
    pixels = np.random.default_rng(0).normal(size=(SIZE, SIZE)).astype(np.float32) / SIZE
    model = Model(SKY.image, lambda y, x: pixels[y, x])
    selection = Selection(channels=(7, 90), dumps=(2, 5))
    with Client(home=cluster.home) as client:
        run = client.invert("sky", SKY.image, selection=selection, channels_out=2, subtract=model)
        assert_right(client, run.id, [7, 48, 90], slice(2, 5), pixels)


def test_sub_bands_with_unlike_facets_are_averaged_whatever_is_killed(cluster):
    context = Context(cluster.catalog, open_store(str(cluster.home / "store")), Limits())
    new = NewInvert(owner="me", observation="sky", image=SKY.image, channels_out=3)
    facets = iter([9, 4, 16])

    def plan_for(source, image, duties, _):
        resources, options = WorkerResources(2, 2, 2**30, 2**30), PlanOptions(facets=next(facets))
        options = replace(options, duties=duties)
        return make_plan(image, source.footprints(), resources, options), resources

    builder, runs = WorkflowBuilder(context, "unlike", plan_for), context.runs
    workflow, documents = build_workflow(builder, new), builder.documents
    plans = [documents.contents[each.data.plan] for each in workflow.replay(()).forecast]
    assert [Plan.decode(plan).layout.facet_count for plan in plans] == [9, 4, 16, 4]
    fields = {"owner": "me", "kind": "invert", "observation": builder.observation}
    runs.submit(new_submission(workflow, documents, checkpoint_seconds=0.05, **fields))
    seen = []
    for done, role in [(0, "gridder"), (1, "coordinator"), (3, "facet_worker")]:
        victim = cluster.process(cluster.leader().node, role)
        while (run := runs.get("unlike")).steps_done < done:  # without a pause: steps are short
            assert run.error is None
            victim = cluster.process(cluster.leader().node, role)  # a failover replaces workers
        victim.kill()
        seen.append(runs.get("unlike").progress)
    with Client(home=cluster.home) as client:
        assert_right(client, "unlike", [0, 33, 66, 100])
    assert seen == sorted(seen) and seen[1] < 1

    run = runs.get("unlike")
    *bands, mean = (runs.manifest(run, step.name) for step in run.steps)
    assert set(mean.counted) == {bands[0].counted[0] + bands[1].counted[0] + bands[2].counted[0]}
    assert run.step.statistics["gridded_visibilities"] == 0
    assert run.step.statistics["facet_worker_peak_bytes"] <= runs.plan(run).facet_worker_bytes
