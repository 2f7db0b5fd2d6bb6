"""A gridder that loses a copy of the model in the middle of a unit goes on with another."""

from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import FacetIncarnation, PeerUnreachableError, Worker
from skyfacet.workers import model_reader
from skyfacet.workers.peers import ModelMessage

SHARDS = Shards(facets=2, terms=2, has_sums=False, copies=2)
HOSTS = [Worker(str(shard), str(shard), 0) for shard in SHARDS.serving]


@pytest.fixture
def reading(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    """A reader of six subgrids, one at a time. A shard answers with 10 times its term + facet."""
    asked, lost = [], set()

    def call(host, size, method, job, shards, batch):
        def result():
            if host in lost:
                raise PeerUnreachableError(host)
            own = (each.facet for each in shards)
            values = [10 * SHARDS.holding(e).terms[0] + SHARDS.facet_of(e) for e in own]
            return ModelMessage([np.array(values)], {})

        asked.append(host)
        return SimpleNamespace(peer=host, size=size, seconds=0.0, result=result)

    monkeypatch.setattr(model_reader, "PeerCall", call)
    layout = SimpleNamespace(facet_count=2, contribution_bytes=lambda _: 1)
    job = SimpleNamespace(
        id="job", packs=False, shards=SHARDS, layout=layout, by_plane=True, credit_bytes=1
    )
    hosts = {host: [FacetIncarnation(shard, 0, host)] for shard, host in enumerate(HOSTS)}
    subgrids = [SimpleNamespace(image_plane=term) for term in (0, 0, 0, 1, 1, 1)]
    reader = model_reader.ModelReader(job, hosts, {})
    reader.images(subgrids)
    return SimpleNamespace(reader=reader, asked=asked, lost=lost)


def test_a_lost_host_is_asked_once_and_reported(reading: SimpleNamespace) -> None:
    assert list(reading.reader.next()) == [0, 1]
    reading.lost.add(host := reading.asked[-1])
    reading.asked.clear()
    assert [list(reading.reader.next()) for _ in range(5)] == [[0, 1]] * 2 + [[10, 11]] * 3
    assert host not in reading.asked and reading.reader.missed == [host]


def test_the_unit_fails_once_a_term_has_no_copy_left(reading: SimpleNamespace) -> None:
    reading.lost.update(HOSTS[shard] for shard in SHARDS.copies_of(1))
    with pytest.raises(PeerUnreachableError):
        reading.reader.next()
