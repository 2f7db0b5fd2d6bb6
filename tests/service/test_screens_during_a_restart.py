"""A node that is away for a moment does not cost a new self-calibration its screens."""

import pytest

from skyfacet.admission.submission import quick_submission
from skyfacet.api.schemas import NewSelfcal
from skyfacet.errors import UnavailableError
from skyfacet.operations.refine import memory
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.cluster.nodes import leave, report
from skyfacet.state.records import Node

GIB = 2**30
OPTIONS = {"antennas": 90, "channels": 16, "dumps": 2, "size": 128, "field": 2.0}


def test_a_run_that_needs_a_restarting_node_for_screens_is_told_to_try_again(service, monkeypatch):
    monkeypatch.setattr(memory, "CELLS_BYTES", 8 * GIB)  # which only the large node has
    service.add_node("small", memory=4 * GIB)
    report(service.catalog, Node("large", "127.0.0.1", 1, 32, 16 * GIB, 16 * GIB, None, 0.0))
    service.client.simulate("standin", "obs", seed=1, options=OPTIONS)
    image = Simulation("standin", 1, **OPTIONS).image
    new = NewSelfcal(owner="tester", observation="obs", image=image)
    context = Context(service.catalog, service.store, Limits())
    assert not quick_submission(context, "run", new).run.warnings

    leave(service.catalog, "large")

    with pytest.raises(UnavailableError, match="while large restarts"):
        quick_submission(context, "run", new)
