"""The memory that a refusal names is enough, also for a job whose model must first be uploaded."""

import re

import pytest

from skyfacet.client.models import Model
from skyfacet.errors import BadInputError
from tests.support.service import SIMULATION

MIB = 2**20


@pytest.mark.parametrize("job", ["solve", "predict"])
def test_a_job_is_accepted_with_the_memory_that_its_refusal_named(service, job):
    def submit(gridder: int, facet: int) -> None:
        service.add_node(memory=facet * MIB, gridder_memory=gridder * MIB)
        getattr(service.client, job)("obs", Model(SIMULATION.image, SIMULATION.model))

    service.simulate()
    with pytest.raises(BadInputError, match="memory") as refusal:
        submit(100, 100)
    assert not service.client.models()
    named = re.findall(r"at least ([\d,]+) MiB", str(refusal.value))
    submit(*(int(each.replace(",", "")) for each in named))
