"""Requests that once stopped an API, a coordinator or a facet worker are refused as they arrive."""

import json
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from pydantic import ValidationError

from skyfacet.api.schemas import NewDelivery, NewInvert, NewObservation, RunOptions
from skyfacet.data.chunks import Chunk
from skyfacet.data.contents import Window
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.residency import FacetLocations
from skyfacet.state.chunks import views
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.observations import Observations
from tests.support.service import NEW, SIMULATION

OPENING = NEW.model_dump(mode="json")
WINDOW = {"number": 0, "frequencies": [1e9], "widths": [1e6]}
CONTENTS = {"windows": [WINDOW], "times": [0, 0], "dumps": [], "antennas": ["a"]}
DESCRIPTION = {"pointing": OPENING["pointing"], "contents": CONTENTS, "files": []}


@pytest.mark.parametrize(
    ("kind", "body"),
    [
        (NewObservation, OPENING | {"contents": CONTENTS | {"windows": [{}] * 1000}}),
        (NewObservation, OPENING | {"contents": CONTENTS | {"antennas": [1] * 1000}}),
        (NewObservation, OPENING | {"contents": CONTENTS | {"dumps": [""] * 1000}}),
        (NewDelivery, {"fingerprint": "f", "description": DESCRIPTION | {"files": [0] * 1000}}),
        (NewInvert, {"combined": [0] * 1000}),
    ],
)
def test_validation_stops_at_the_first_fault_of_a_list(kind, body):
    with pytest.raises(ValidationError) as refusal:
        kind.model_validate(body)
    assert refusal.value.error_count() < 10


@pytest.mark.parametrize(
    "contents", [{"windows": [{}] * 200_000}, {str(key): 0 for key in range(200_000)}]
)
def test_a_body_of_too_many_members_is_refused_before_it_is_parsed(service, contents):
    body = json.dumps(OPENING | {"contents": contents})
    headers = {"Content-Type": "application/json"}
    assert service.http.put("/observations/x", content=body, headers=headers).status_code == 413


def test_control_characters_are_replaced_when_they_arrive(service):
    pointing = OPENING["pointing"] | {"field": "M87\x1b]0;\x07\x9b\u202e"}
    body = OPENING | {"pointing": pointing, "contents": CONTENTS | {"antennas": ["a\x1b"]}}
    assert service.http.put("/observations/x", json=body).is_success
    assert service.http.get("/observations/x").json()["pointing"]["field"] == "M87 ]0;   "
    assert NewObservation.model_validate(body).contents.antennas == ("a ",)


def test_control_characters_are_replaced_in_the_names_of_options_too(service):
    recipe = {"preset": "demo", "seed": 1, "options": {"a\x1b\x9b": 1}}
    assert service.http.put("/observations/x", json=OPENING | {"recipe": recipe}).is_success
    assert service.http.get("/observations/x").json()["recipe"]["options"] == {"a  ": 1}


def test_the_id_of_a_selection_cannot_be_forged(service, monkeypatch):
    """The coordinator's record of cached chunks goes by it. A checksum can be given any value."""
    service.simulate()
    member = Observations(service.catalog, service.store).get("obs")
    monkeypatch.setattr(views, "checksum", lambda *parts: member.id, raising=False)
    source = whole_source(service.store, member)
    view = views.View.choose([member], [source], Selection(channels=(0, 1)))
    assert member.id not in (view.observation.id, view.thinned([(0, 1e12)], 2).observation.id)


def test_more_facets_than_the_planner_would_choose_are_refused(service):
    service.add_node()
    service.simulate()
    with pytest.raises(BadInputError, match="at most 1024 facets"):
        service.client.invert("obs", ImageGeometry(1152, 1e-6), RunOptions(facets=5184))


def test_placing_a_facet_does_not_look_at_those_of_other_hosts():
    class Unlisted(dict):
        def values(self):
            raise AssertionError("Every facet was looked at.")

    facets, hosts = FacetLocations(6), [Worker(name, name, 0) for name in "ab"]
    facets.current = Unlisted()
    placed = [facets.place(facet, hosts[facet % 2]) for facet in (4, 1, 2, 3, 0)]
    facets.lose(2)
    facets.finish(1)
    assert facets.on(hosts[0]) == [placed[4], placed[0]] and facets.most_on_one_host == 3


def test_an_absurd_frequency_is_refused(service):
    with pytest.raises(BadInputError, match="hertz"):
        Window(0, (1e-300, 1e9), (1.0, 1.0))
    chunk = SIMULATION.chunk(0)
    sampling = replace(chunk.sampling, frequencies=np.full(chunk.sampling.shape[1], 1e-300))
    observation = service.client.open("obs", NEW)
    with pytest.raises(BadInputError, match="hertz"):
        service.client.put_chunk(observation, 0, Chunk(sampling, chunk.visibilities, chunk.weights))


@pytest.mark.parametrize("call", ["pinv(matrix)", "lstsq(matrix, np.ones(3))"])
def test_a_fit_that_meets_an_infinity_ends(call):
    code = "import numpy as np; from skyfacet.data.linear import *\n"
    code += f"matrix = np.ones((3, 3)); matrix[0, 0] = np.inf; {call}"
    done = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert "a fit overflows" in done.stderr
