"""The statistics of a residual pass, which no pause or fault may change."""

from dataclasses import replace

import msgspec
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.operations import Residual
from skyfacet.state.records import SimulationSpec, decode, encode
from skyfacet.workers.resident import ResidentFacet
from tests.support.inline import WHOLE, InlineCluster

RECIPE = SimulationSpec(
    "standin", 3, {"antennas": 24, "dumps": 8, "channels": 48, "size": 128, "noise": 1}
)


def statistics(restarts: bool = False) -> dict[str, float]:
    cluster = InlineCluster(RECIPE, facets=4, units=4)
    assert cluster.plan.unit_count > 1
    model = cluster.model(cluster.simulation.model(*WHOLE))
    cluster.run(Residual(model=model, outliers=3.6), restarts)
    return cluster.statistics


def test_checkpoints_hold_the_noise_of_the_units_that_they_cover() -> None:
    """Nothing but the facets' checkpoints outlasts a unit here, as after a pause."""
    found = statistics(restarts=True)
    assert found.keys() == {"thermal_noise", "rejected_fraction"}
    assert found == pytest.approx(statistics(), rel=1e-12)


def test_a_checkpoint_from_before_tallies_held_the_noise_gives_no_partial_figure(monkeypatch):
    apply = ResidentFacet.apply

    def first_unit_as_of_old(self, unit, tally, *rest):
        if unit == 0:
            fields = msgspec.json.decode(encode(replace(tally, noise=None)))
            del fields["noise"]
            tally = decode(Tally, msgspec.json.encode(fields))
        apply(self, unit, tally, *rest)

    monkeypatch.setattr(ResidentFacet, "apply", first_unit_as_of_old)
    assert statistics(restarts=True) == {}
