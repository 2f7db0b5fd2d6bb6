"""A gridder gets the same model, whichever facets are sent as lists of components."""

import pickle
from collections import Counter
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import FacetIncarnation, Worker
from skyfacet.transform import Unit
from skyfacet.transform.components import COMPONENT_BYTES
from skyfacet.workers import model_reader
from skyfacet.workers.served_model import ServedModel, model_message, most_components
from tests.support.samples import Samples, band, geometry

SIZE, FACETS, TERMS = 384, 16, 2
HOSTS = [Worker(str(number), str(number), 0) for number in range(3)]
SAMPLES = Samples.scattered(geometry(SIZE, 3), 300, band(1), reach=0.85, w_depth=3)


def job_of(by_plane: bool = False, packs: bool = True, credit: int = 1 << 20) -> SimpleNamespace:
    return SimpleNamespace(
        id="job",
        layout=SAMPLES.plan(PlanOptions(facets=FACETS)).layout,
        shards=Shards(FACETS, terms=TERMS, has_sums=False) if by_plane else Shards(FACETS),
        terms=SimpleNamespace(count=TERMS),
        slots=9,
        by_plane=by_plane,
        packs=packs,
        credit_bytes=credit,
    )


def predicted(job, model: np.ndarray, monkeypatch) -> tuple[list[np.ndarray], Counter[int]]:
    """Predict each term in each of two units. Return that, and the calls for each shard."""
    served, hosts, asked, listed = {}, {}, Counter[int](), {}
    for shard in job.shards.serving:
        facet, own = job.shards.facet_of(shard), job.shards.holding(shard).terms
        terms = {e: model[e][job.layout.facet_region(facet)] for e in range(TERMS) if e in own}
        served[shard], host = ServedModel(job, facet, terms, map), HOSTS[shard % len(HOSTS)]
        hosts.setdefault(host, []).append(FacetIncarnation(shard, 0, host))

    def call(host, size, method, id, shards, batch):
        asked.update(each.facet for each in shards)
        reply = pickle.dumps(model_message(job, [served[each.facet] for each in shards], batch))
        return SimpleNamespace(peer=host, size=size, seconds=0, result=lambda: pickle.loads(reply))

    monkeypatch.setattr(model_reader, "PeerCall", call)
    unit, found = Unit(job.layout, [SAMPLES.chunk().sampling], "predict"), []
    subgrids = [replace(e, image_plane=term) for term in range(TERMS) for e in unit.subgrids]
    for _ in range(2):
        images = model_reader.ModelReader(job, hosts, listed).images(subgrids)
        for _ in range(TERMS):
            found += unit.predict(images, lambda shape: np.empty(shape, complex))
    return found, asked


@pytest.mark.parametrize("by_plane", [False, True])
def test_sparse_facets_are_asked_once_and_give_the_same_visibilities(by_plane, monkeypatch):
    job, rng = job_of(by_plane), np.random.default_rng(3)
    model = rng.normal(size=(TERMS, SIZE, SIZE)) * (rng.random((SIZE, SIZE)) < 1e-3)
    model[:, *job.layout.facet_region(3)] = 0
    for term, facet in (0, 5), (1, 5), (1, 6):
        model[term][job.layout.facet_region(facet)] += 0.01
    found, asked = predicted(job, model, monkeypatch)
    wanted, always = predicted(job_of(by_plane, packs=False), model, monkeypatch)
    assert max(map(reference.error, found, wanted)) < 1e-8
    dense = {5, FACETS + 5, FACETS + 6} if by_plane else {5, 6}
    assert {shard for shard, calls in asked.items() if calls > 1} == dense
    assert min(always.values()) > 1


def test_the_lists_fit_in_a_gridders_credit_and_spare_results_that_cancel():
    job = job_of(credit=50_000)
    assert 0 < most_components(job) * FACETS * TERMS * COMPONENT_BYTES <= job.credit_bytes
    job.layout, empty = replace(job.layout, fine=True), np.zeros((job.layout.facet_size,) * 2)
    assert not ServedModel(job, 0, {0: empty}, map).listed
