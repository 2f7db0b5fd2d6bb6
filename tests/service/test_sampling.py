"""A run of a vast observation is accepted by a sample of its chunks, and is planned later."""

import re
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.admission import sampling
from skyfacet.admission import submission as admission
from skyfacet.admission.inputs import repeats
from skyfacet.api.schemas import NewInvert, NewSelfcal
from skyfacet.client import Cleaning
from skyfacet.client.models import Model
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.planning import parts, planner
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.service.context import Context
from skyfacet.service.limits import MIB, Limits
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks import table_sample
from skyfacet.state.chunks.table_sample import TableSample
from skyfacet.state.records import Run, encode
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.extending import extend_grant
from skyfacet.state.space.grants import granted_bytes, kept_bytes, overhead_bytes
from tests.support.cancelling import BAND, push
from tests.support.planning import plan_once
from tests.support.plans import new_epoch
from tests.support.polarised_skies import PolarisedSky
from tests.support.samples import Samples
from tests.support.service import SIMULATION

IMAGE = SIMULATION.image
INVERT = NewInvert(owner="tester", observation="obs", image=IMAGE)
SAMPLE = 4


@pytest.fixture
def context(service, monkeypatch) -> Context:
    """With an observation that counts as vast, whose table has a page for every two chunks."""
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    monkeypatch.setattr(table_sample, "_ROWS_READ", SAMPLE)
    monkeypatch.setattr(sampling, "MANY_CHUNKS", SAMPLE)
    monkeypatch.setattr(sampling, "SAMPLE_CHUNKS", SAMPLE)
    service.add_node()
    service.simulate()
    new_epoch(service.catalog)
    return Context(service.catalog, service.store, Limits())


def planned(context: Context, id: str) -> Run:
    fence = context.catalog.get("leader").version
    plan_once(context, FencedRun(context.runs, context.runs.get(id), fence))
    return context.runs.get(id)


@pytest.mark.parametrize(
    "new",
    [
        INVERT,
        INVERT.model_copy(update={"cleaning": Cleaning(niter=10)}),
        INVERT.model_copy(update={"selection": Selection(frequencies=(1e6, 1e12))}),
        NewSelfcal(owner="tester", observation="obs", image=IMAGE),
        INVERT.model_copy(update={"intervals_out": 2}),
    ],
    ids=["invert", "clean", "selection", "selfcal", "cube"],
)
def test_it_ends_up_with_the_plans_that_the_request_would_have_made(service, context, new):
    new = type(new).model_validate(new.model_dump(mode="json"))  # as the API receives it
    status = service.client.submit("run", new)
    assert context.runs.get("run").provisional and (status.state, status.progress) == ("queued", 0)
    assert new.selection or status.chunks == SIMULATION.chunk_count
    assert service.client.submit("run", new) == status
    place, sampled = context.runs.tickets()["run"].accepted, context.runs.get("run")

    run, direct = planned(context, "run"), admission.build_submission(context, "run", new)

    assert run == replace(direct.run, submitted=run.submitted, room_bytes=run.room_bytes)
    assert kept_bytes(run) <= kept_bytes(sampled)
    if overhead_bytes(replace(direct.run, room_bytes=status.stored_bytes)) <= overhead_bytes(
        sampled
    ):
        assert granted_bytes(run) == min(status.stored_bytes, run.stored_bytes)
    assert context.runs.tickets()["run"] == replace(direct.ticket, accepted=place)
    assert all(context.store.get(ref.key) == data for ref, data in direct.documents.items())


def test_overhead_that_a_sample_missed_is_paid_from_the_grant_until_more_is_found(service, context):
    service.client.submit("run", INVERT.model_copy(update={"intervals_out": 2}))
    sampled = context.runs.get("run")
    direct = admission.build_submission(
        context, "run", NewInvert(**sampled.provenance.settings)
    ).run
    foreseen = {"stored_bytes": direct.stored_bytes, "padding": direct.padding}
    sampled = replace(sampled, receipts=direct.receipts - 2, **foreseen)
    context.catalog.commit({}, {"runs/run": encode(sampled)})

    run = planned(context, "run")

    assert granted_bytes(run) == direct.stored_bytes - 2 * 8192  # what is kept for a receipt
    assert kept_bytes(run) <= kept_bytes(sampled) < kept_bytes(direct)
    fenced = FencedRun(context.runs, run, context.catalog.get("leader").version)
    assert not extend_grant(context.runs, context.room, fenced)
    assert kept_bytes(fenced.run) == kept_bytes(direct)


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_accepting_reads_only_a_few_pages(service, context, monkeypatch, kind):
    real, pages = chunk_table.ChunkTable.summaries_in, []
    monkeypatch.setattr(
        chunk_table.ChunkTable, "summaries_in", lambda *each: pages.append(1) or real(*each)
    )
    model = Model.from_array(np.ones((IMAGE.size, IMAGE.size)), IMAGE.pixel)
    getattr(service.client, kind)("obs", IMAGE if kind == "invert" else model)
    assert 2 <= len(pages) <= 6 < SIMULATION.chunk_count // 2


@pytest.mark.parametrize("streamed", [False, True])
def test_a_samples_chunks_are_those_that_its_summaries_describe(service, context, streamed):
    service.simulate("other", streamed=streamed)
    sample = TableSample(context.source(context.observations.get("other")), 2.0, SAMPLE)
    [page] = sample.summaries()
    own = np.array([chunk_table.summarise(sample.chunk(index)) for index in range(SAMPLE)])
    np.testing.assert_allclose(own["footprint"]["high"], page["footprint"]["high"], rtol=1e-5)


def test_too_little_memory_is_refused_at_once_and_the_advice_is_enough(service, context):
    service.add_node(gridder_memory=100 * MIB)
    with pytest.raises(BadInputError, match="each gridder at least") as refusal:
        service.client.submit("run", INVERT)
    assert not context.runs.waiting()
    advised = re.search(r"at least ([\d,]+) MiB", str(refusal.value))[1].replace(",", "")
    service.add_node(gridder_memory=int(advised) * MIB)
    service.client.submit("run", INVERT)
    assert not planned(context, "run").lacks_plan


def test_an_overlap_that_the_sample_misses_is_found_before_any_work(service, context, monkeypatch):
    samples = Samples.scattered(IMAGE, 28, BAND, w_depth=0)
    for name in "one", "two":
        push(service.client, name, samples, np.ones(samples.shape), np.ones(samples.shape))
    with monkeypatch.context() as sampled:
        sampled.setattr(repeats._Member, "chunks_with", lambda *_: iter(()))
        id = service.client.invert(["one", "two"], IMAGE).id
    assert context.runs.get(id).provisional

    run = planned(context, id)

    assert (run.state, run.started) == ("failed", None) and "counted twice" in run.error


def test_a_selection_that_the_sample_misses_is_planned_in_the_request(
    service, context, monkeypatch
):
    def without_weights(sample: TableSample, number: int) -> tuple[int, np.ndarray]:
        page = sample._summaries.copy()
        page["weight_sum"] = 0
        return 0, page

    monkeypatch.setattr(TableSample, "page", without_weights)
    service.client.submit(
        "run", INVERT.model_copy(update={"selection": Selection(frequencies=(1e6, 1e12))})
    )
    assert not context.runs.get("run").provisional


@pytest.mark.parametrize(
    ("share", "error"), [(0.4, None), (0.9, BadInputError), (2.5, parts.TooManyPartsError)]
)
def test_a_sample_decides_on_the_number_of_parts_only_with_a_margin(share, error):
    try:
        parts._require_few_enough(100, 50, stands_for=share * parts.MAX_PARTS / 100)
    except BadInputError as refusal:
        assert type(refusal) is error
    else:
        assert error is None


def test_an_accepted_run_that_would_refold_is_planned_with_a_warning(service, context, monkeypatch):
    refusal = TooLittleMemoryError("It would refold.")
    monkeypatch.setattr(planner, "_mostly_refolds", lambda *_: True)
    monkeypatch.setattr(planner, "_refolding_error", lambda *_: refusal)
    service.client.submit("run", INVERT)
    run = planned(context, "run")
    assert not run.lacks_plan and "It would refold." in run.warnings


def test_it_is_planned_for_the_cluster_that_accepted_it_whichever_nodes_are_away(service, context):
    service.client.submit("run", INVERT)
    direct = admission.build_submission(context, "run", INVERT).run
    service.add_node(memory=2**20)
    assert planned(context, "run").step.plan == direct.step.plan


def test_one_of_format_4_waits_and_says_why_if_the_cluster_has_shrunk_meanwhile(service, context):
    made = admission.quick_submission(context, "run", INVERT)
    context.runs.submit(replace(made, run=replace(made.run, accepted_by=())))
    service.add_node(memory=2**20)
    assert planned(context, "run").provisional
    assert "at least" in service.client.status("run").live.waiting_for
    service.add_node()
    assert not planned(context, "run").provisional and not service.client.status("run").live


def test_a_predict_keeps_its_inputs_and_has_no_chunks_until_it_is_planned(service, context):
    model = Model.from_array(np.ones((IMAGE.size, IMAGE.size)), IMAGE.pixel)
    run = context.runs.get(service.client.predict("obs", model).id)
    assert run.provisional and not context.runs.predicted(run)
    assert context.runs.predicted_chunk(run, SIMULATION.chunk_count - 1) is None
    with pytest.raises(ConflictError):
        service.client.delete_observation(service.client.observation("obs"))
    assert planned(context, run.id).stored_bytes == run.stored_bytes


def test_no_spare_plan_is_made_for_a_new_run(context):
    documents = admission.build_submission(context, "run", INVERT).documents
    assert sum("/plan-" in ref.key for ref in documents) == 1


def test_q_is_turned_with_a_partner_that_the_request_does_not_name(service, context, tmp_path):
    sky = PolarisedSky(1, antennas=40, dumps=12)
    service.client.ingest(open_chunked_file(sky.write(tmp_path / "p.ms"), stokes="QU"), "p")
    new = NewInvert(owner="tester", observation="p.Q", image=sky.image, parang=True)
    service.client.submit("run", new)
    assert context.runs.get("run").provisional

    run, direct = planned(context, "run"), admission.build_submission(context, "run", new)

    assert run == replace(direct.run, submitted=run.submitted)
    assert [each.name for each in run.observation.members] == ["p.Q", "p.U"]
