"""No one run, record or misconfigured node may stop the others, on a real cluster."""

from collections.abc import Iterator

import pytest

from skyfacet.client import Client
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, SimulationSpec
from tests.support.clusters import LocalCluster, local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.passes import LONG, Service
from tests.support.plans import TINY, simulation_of


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("isolation")) as running:
        yield running


def test_a_threshold_that_overflows_harms_nothing(cluster: LocalCluster, client: Client) -> None:
    fence, options = cluster.fence(), {"antennas": 30, "channels": 4, "size": 64, "noise": 1000}
    client.simulate("demo", "loud", options=options)
    command = "invert loud --size 64 --scale 112.5asec --niter 10 --auto-threshold 1e308 --detach"
    id = Shell(cluster.home, cluster.home).run(command).strip()
    assert Service(cluster).ended(id).state == "complete"
    assert client.status(id).state == "complete"
    assert cluster.fence() == fence


def test_unreadable_records_do_not_stop_the_coordinator(cluster, client) -> None:
    service, fence = Service(cluster), cluster.fence()
    kinds = "runs", "queue", "sweep", "nodes", "users", "drains", "models", "uploads"
    keys = [f"{kind}/bad" for kind in kinds]
    cluster.catalog.commit({}, dict.fromkeys([*keys, "standing"], b"not JSON"))
    id = service.submit("invert", TINY)
    service.checked(id, TINY)
    wait_for(lambda: id not in service.runs.unswept(), "the sound run to be swept")
    assert cluster.fence() == fence
    assert client.cancel("bad").state == "cancelled"
    cluster.catalog.commit({}, {}, keys)


@pytest.mark.parametrize("missing", ["a chunk", "its plan"])
def test_a_run_whose_input_is_missing_waits_with_its_checkpoints(cluster, missing) -> None:
    service, store = Service(cluster), cluster.home / "store"
    observation = stored(service, LONG, name=missing.replace(" ", "-"))
    id = service.submit("invert", observation=observation, held=True)
    service.under_way(id)
    service.runs.amend(id, paused=True)
    wait_for(lambda: (live := service.runs.live(id)) and not live.placement, "the run to rest")
    before = service.runs.get(id)
    key = f"observations/{observation.id}/chunks" if missing == "a chunk" else before.step.plan.key
    (store / key).rename(store / "hidden")
    service.runs.amend(id, paused=False)

    def waits_or_has_ended() -> bool:
        live = service.runs.live(id)
        return bool(service.runs.get(id).finished or (live and key in live.waiting_for))

    wait_for(waits_or_has_ended, "the run to be suspended")
    service.checked(service.submit("invert", TINY), TINY)
    run = service.runs.get(id)
    assert (run.state, run.checkpoints) == ("running", before.checkpoints)
    assert key in run.warnings[-1]
    (store / "hidden").rename(store / key)
    assert service.checked(id).statistics["facets_restored"] >= 4


def stored(service: Service, recipe: SimulationSpec, name: str) -> Observation:
    observations = Observations(service.cluster.catalog, service.store)
    simulation = simulation_of(recipe)
    observations.open(name, "tester", simulation.pointing, name)
    for index in range(simulation.chunk_count):
        observations.accept(name, index, b"".join(encode_chunk(simulation.chunk(index))))
    return observations.seal(name, simulation.chunk_count)
