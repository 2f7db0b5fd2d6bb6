"""Cubes on a real cluster whose processes are killed."""

import signal

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.admission import submission as admission
from skyfacet.admission.workflows import cube
from skyfacet.api.schemas import NewInvert, RunOptions
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.cluster.users import CLUSTER
from tests.cubes.test_frames import JULY, SEPTEMBER, push, random_blocks
from tests.cubes.test_planes import finished, runs_of
from tests.cubes.truth import IMAGE, OPTIONS, blocks_of, image_of, parts
from tests.support.clusters import signal_all, wait_for

LONG = Cleaning(niter=10**6, nmiter=30, gain=0.02, mgain=0.02)


@pytest.mark.parametrize("role", ["gridder", "coordinator"])
def test_aligned_planes_go_on_from_their_saved_cycles_to_the_same_pixels(cluster, client, role):
    push(client, f"july-{role}", JULY, random_blocks(1))
    push(client, f"september-{role}", SEPTEMBER, random_blocks(2))
    [node], store = cluster.nodes(), runs_of(cluster).store

    def submit(seconds):
        how = {"channels_out": 2, "spectral_frame": "lsrk", "cleaning": LONG}
        nights, options = (
            [f"july-{role}", f"september-{role}"],
            RunOptions(checkpoint_seconds=seconds),
        )
        return client.invert(nights, IMAGE, options=options, **how)

    def stopped_after_some_cycles():
        signal_all(gridders, signal.SIGSTOP)
        names = (each.rpartition("/")[2] for each in store.keys(f"runs/{run.id}/unfinished/"))
        if any("000005" < each < "000050" for each in names if "=" in each):
            return True
        return signal_all(gridders, signal.SIGCONT)

    calm = finished(client, submit(1e6))
    gridders, run = cluster.processes(node, "gridder"), submit(1e-3)
    wait_for(stopped_after_some_cycles, "a saved cycle")
    signal_all(cluster.processes(node, role), signal.SIGKILL)
    signal_all(gridders, signal.SIGCONT)
    run = finished(client, run)

    assert run.steps[-1].statistics["resumed_planes"]
    for product in calm.products:
        assert np.array_equal(client.image(run.id, product), client.image(calm.id, product))


@pytest.mark.parametrize("subtracts", [False, True])
def test_a_scatter_by_blocks_of_channels_outlasts_its_workers(
    cluster, client, monkeypatch, subtracts
):
    options, name = OPTIONS | {"channels": 160, "dumps": 3}, f"wide-{subtracts}"
    sky, runs, [node] = Simulation("standin", 6, **options), runs_of(cluster), cluster.nodes()
    client.simulate("standin", name, seed=6, options=options)
    model = terms = None
    if subtracts:
        cleaning = Cleaning(niter=50, nmiter=1, spectral_terms=2)
        model = client.wait(client.invert(name, sky.image, cleaning=cleaning).id).id
        terms = np.array([client.image(model, f"model:{each}") for each in (1, 2)])
        hertz = client.manifest(model, "model").image.terms.reference
    monkeypatch.setattr(cube, "MIN_GROUPS", 0)
    new = NewInvert(
        owner=client.owner, observation=name, image=sky.image, channels_out=23, subtract=model
    )
    cluster.holds.hold(id := f"cube-of-{name}")
    run = admission.submit(Context(cluster.catalog, runs.store, Limits()), id, new, CLUSTER)
    assert runs.plan(run).unit_count >= 4
    wait_for(lambda: cluster.holds.is_holding(id), "the scatter")
    signal_all(
        [cluster.process(node, each) for each in ("gridder", "facet_worker")], signal.SIGKILL
    )
    cluster.holds.release(id)
    finished(client, run)

    for number, own in enumerate(parts(0, 160, 23)):
        blocks = blocks_of(own, sky=sky)
        left = (
            reference.minus_model(blocks, terms, sky.image.pixel, hertz=hertz) if model else blocks
        )
        dirty, found = image_of(blocks, sky.image), client.image(id, f"{number:04}-image")
        assert reference.error(dirty + (found - image_of(left, sky.image)), dirty) <= 1e-6
