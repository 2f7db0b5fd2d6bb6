"""A small version of the overload benchmark."""

from itertools import count
from pathlib import Path

import httpx
import pytest

from benchmarks.overload import Answers, fence_keys, overload
from skyfacet.api.commands import FENCE_HEADER
from skyfacet.api.schemas import SimulationRecipe
from tests.support.clusters import local_cluster
from tests.support.service import running_service

OPTIONS = {"antennas": 20, "channels": 256, "dumps": 8, "size": 128, "field": 2}


def test_forty_users_get_right_answers_or_advice_and_every_process_fits(tmp_path: Path) -> None:
    recipe = SimulationRecipe(preset="standin", seed=1, options=OPTIONS)
    with local_cluster(tmp_path, gridder_memory=640 << 20, facet_memory=640 << 20) as cluster:
        assert list(overload(cluster, recipe, users=40, times=10, seconds=1)) == []


@pytest.mark.parametrize(
    ("shared", "verdict"), [(4, "412 with cause for runs"), (3, "412 with Retry-After for runs")]
)
def test_the_judge_excuses_a_412_only_if_other_fences_took_all_four_keys(tmp_path, shared, verdict):
    """The judge does not see the last of the four fences, unless `shared` is 4."""
    own, answers = "/runs/own", Answers()
    with running_service(tmp_path) as service:
        headers = service.http.headers
        with httpx.Client(base_url=service.url, headers=headers, transport=answers) as http:
            fence = http.post("/fences", params={"path": own}).text
            for place, key in enumerate(sorted(fence_keys(own))):
                paths = (f"/runs/{number}" for number in count())
                other = next(path for path in paths if key in fence_keys(path))
                (http if place < shared else service.http).post("/fences", params={"path": other})
            http.delete(own, headers={FENCE_HEADER: fence})
            http.post("/fences", params={"path": own})  # too late to be the cause
    assert answers.seen == [verdict]
