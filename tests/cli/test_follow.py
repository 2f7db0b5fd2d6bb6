"""`--follow` on real nodes, from the command and from Python."""

import signal

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client
from skyfacet.errors import ConflictError
from skyfacet.formats.fits import write_image
from skyfacet.formats.output import MODEL
from tests.faults.data import POINTING
from tests.simulation.data import CONTENTS, Observation
from tests.support.clusters import local_cluster, wait_for
from tests.support.commands import Shell, finish

DATA = Observation(7)
IMAGE = f"--size {DATA.image.size} --scale {DATA.image.pixel!r}rad"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("following")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


def begin(client, name):
    new = NewObservation(owner=client.owner, pointing=POINTING, fingerprint=name, contents=CONTENTS)
    return client.open(name, new)


def runs_of(client, name):
    return [run.id for run in client.runs() if run.observation == name]


def send_a_batch(client, observation, run, indices):
    def batches():
        steps = client.status(run).steps
        return sum(step.name.startswith("batch-") and step.progress == 1 for step in steps)

    before = batches()
    client.put_chunks(observation, {index: DATA.chunks[index] for index in indices})
    wait_for(lambda: batches() > before, "a batch")


def test_an_image_follows_an_ingest_through_the_loss_of_its_leader(cluster, client, tmp_path):
    shell, observation = Shell(cluster.home, tmp_path), begin(client, "live")
    assert "give --size and --scale" in shell.refusal("invert live --follow")
    assert "finish its ingest" in shell.refusal(f"invert live {IMAGE}")
    command = shell.start(f"invert live --follow {IMAGE} -o dirty.fits")
    [run] = wait_for(lambda: runs_of(client, "live"), "the run")
    for index in range(15, 5, -1):
        send_a_batch(client, observation, run, {index, 15})
        if index == 12:
            cluster.process(cluster.leader().node, "coordinator").send_signal(signal.SIGKILL)
    client.put_chunks(observation, dict(enumerate(DATA.chunks[:6])))
    assert not client.status(run).ended
    client.seal(observation, 16)
    finish(command)

    assert reference.error(fits.getdata(tmp_path / "dirty.fits")[0, 0], DATA.dirty_image()) < 1e-6
    assert "counted the 16 chunks" in shell.run(f"verify {run}")
    assert client.status(run).products == ["image"]


def test_runs_that_cannot_follow_go_on_after_the_seal(cluster, client, tmp_path):
    shell, observation = Shell(cluster.home, tmp_path), begin(client, "early")
    lines = "invert --weight briggs:0 -o briggs.fits", "invert --channels-out 8 -o cube.fits"
    commands = [shell.start(f"{line} early --follow {IMAGE}") for line in lines]
    selfcal = shell.run(f"selfcal early --follow {IMAGE} --cycles 1 --nmiter 1 --detach").strip()
    wait_for(lambda: len(runs_of(client, "early")) == 3, "the runs")
    wait_for(lambda: "the seal of early" in shell.run(f"status {selfcal}"), "the reason")
    client.put_chunks(observation, dict(enumerate(DATA.chunks)))
    client.seal(observation, 16)
    for command in commands:
        finish(command)

    image = fits.getdata(tmp_path / "briggs.fits")[0, 0]
    assert reference.error(image, DATA.dirty_image(briggs=True)) < 1e-6
    assert (tmp_path / "cube-0007-image.fits").exists()
    assert client.wait(selfcal).cycles and client.verify(selfcal) == []


def test_a_run_keeps_its_model_until_it_is_cancelled(client):
    first = begin(client, "first")
    client.put_chunks(first, {0: DATA.chunks[0]})
    client.seal(first, 1)
    model = client.wait(client.invert("first", DATA.image, follow=True).id)
    assert [step.name for step in model.steps] == ["image"]
    begin(client, "second")
    run = client.invert("second", DATA.image, subtract=model.id, follow=True).id

    with pytest.raises(ConflictError, match=f"Run {run} needs"):
        client.delete_run(model.id)
    assert client.cancel(run).state == "cancelled"
    client.delete_run(model.id)


def test_a_following_clean_that_subtracts_is_written_as_the_plane_that_it_is(
    cluster, client, tmp_path
):
    observation = begin(client, "less")
    pixels = np.zeros((DATA.image.size,) * 2, np.float32)
    where = DATA.image, observation.pointing
    write_image(tmp_path / "none.fits", *where, [(0, 0, pixels)], label=MODEL)
    line = f"invert less --follow {IMAGE} --subtract none.fits --niter 5 --nmiter 1 -o a.fits"
    command = Shell(cluster.home, tmp_path).start(line)
    wait_for(lambda: runs_of(client, "less"), "the run")
    client.put_chunks(observation, dict(enumerate(DATA.chunks)))
    client.seal(observation, 16)

    finish(command)
    assert (tmp_path / "a.fits").exists() and (tmp_path / "a-model.fits").exists()
