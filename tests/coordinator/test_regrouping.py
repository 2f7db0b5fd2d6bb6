"""An archive pushes chunks in time order, and the cluster regroups them, with faults."""

import signal
from collections.abc import Iterator
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.api.schemas import NewObservation, NewRegroup
from skyfacet.client import Client
from skyfacet.client.models import Model
from skyfacet.data.chunks import Chunk
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.simulate import Simulation
from skyfacet.state.records import Observation, decode, encode
from skyfacet.state.runs import Runs
from tests.support.clusters import LocalCluster, local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.encoded_chunks import encoded
from tests.support.pushes import SHAPES, pushed_chunks

SKY = Simulation("cored", 5, antennas=60, channels=200, dumps=12, size=512)
NAMES = {shape: shape.replace(" ", "-") for shape in SHAPES}


@cache
def pushed(shape: str) -> list[Chunk]:
    return list(pushed_chunks(SKY, shape, 60_000))


@cache
def true_image() -> np.ndarray:
    chunks = pushed("whole rows")
    blocks = ((c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks)
    return reference.invert_blocks(blocks, SKY.image.size, SKY.image.pixel, 2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("regrouping")) as up:
        with Client(home=up.home) as client:
            for shape, name in NAMES.items():
                new = NewObservation(
                    owner=client.owner,
                    pointing=SKY.pointing,
                    fingerprint=name,
                    contents=SKY.contents,
                )
                observation, chunks = client.open(name, new), pushed(shape)
                for first in range(0, len(chunks), 16):
                    client.put_chunks(observation, dict(enumerate(chunks[first:][:16], first)))
                client.seal(observation, len(chunks))
        yield up


def assert_right(client: Client, run: str, source: str, copy: str) -> None:
    assert client.wait(run, timeout=300).progress == 1 and client.verify(run) == []
    accepted, copied = client.observation(source).accepted, client.observation(copy).accepted
    assert client.manifest(run).counted == [accepted]
    assert copied.visibilities == accepted.visibilities
    assert copied.weight_sum == pytest.approx(accepted.weight_sum, rel=1e-12)
    image = client.image(client.wait(client.invert(copy, SKY.image).id).id)
    assert reference.error(image, true_image()) <= 1e-6


def files(cluster: LocalCluster, folder: str) -> list[Path]:
    return sorted(path for path in (cluster.home / "store" / folder).rglob("*") if path.is_file())


def held_at_gathering(cluster: LocalCluster, client: Client, id: str) -> Path:
    """Submit a shuffle whose second step cannot finish a unit until the path given is removed."""
    obstacle = cluster.home / "store" / "runs" / id / "regrouping" / "sorted"
    obstacle.parent.mkdir(parents=True)
    obstacle.touch()
    client.submit(id, NewRegroup(owner=client.owner, observation="whole-rows", name=id))
    wait_for(lambda: client.status(id).steps[0].progress == 1, "the scattering")
    wait_for(lambda: files(cluster, f"observations/{client.observation(id).id}/chunks"), "a write")
    return obstacle


@pytest.mark.parametrize(("shape", "option"), list(zip(SHAPES, ["--no-shuffle", ""], strict=True)))
def test_the_copy_images_and_predicts_as_the_pushed_chunks_would(cluster, client, shape, option):
    source, copy = NAMES[shape], f"{NAMES[shape]}-copy"
    command = f"regroup {source} --name {copy} --detach {option}"
    run = Shell(cluster.home, cluster.home).run(command).strip()
    assert_right(client, run, source, copy)
    steps = [step.name for step in client.status(run).steps]
    assert steps == (["sort"] if option else ["scatter", "gather"])
    assert client.contents(copy) == SKY.contents

    # Each predicted chunk says which rows and channels of the archive's it is for.
    pixels = np.random.default_rng(0).normal(size=(SKY.image.size,) * 2).astype(np.float32)
    predict = client.wait(client.predict(copy, Model(SKY.image, lambda y, x: pixels[y, x])).id)
    out = np.full((SKY.tracks.rows, len(SKY.frequencies)), np.nan, np.complex64)
    for chunk in client.visibilities(predict.id):
        own = chunk.sampling
        out[own.rows, own.first_channel : own.first_channel + own.shape[1]] = chunk.visibilities
    everything = SKY.tracks.uvw(np.arange(SKY.tracks.rows)), SKY.frequencies
    [true] = reference.predict_blocks([everything], pixels, SKY.image.pixel, 2)
    assert reference.error(out, true) <= 1e-6

    wait_for(lambda: not files(cluster, f"runs/{run}/regrouping"), "the scratch to be swept")
    client.delete_run(run)
    for index, chunk in enumerate(pushed(shape)):
        assert encoded(client.chunk(source, index)) == encoded(chunk)


def test_a_shuffle_outlives_its_processes_and_the_loss_of_what_it_scattered(cluster, client):
    obstacle = held_at_gathering(cluster, client, "battered")
    with pytest.raises(ConflictError, match="not all here"):
        client.invert("battered", SKY.image)
    with pytest.raises(ConflictError, match="needs"):
        client.delete_observation(client.observation("whole-rows"))
    progress, leader = client.status("battered").progress, cluster.leader().node
    scattered = files(cluster, "runs/battered/regrouping/buckets")
    scattered[0].unlink()
    scattered[-1].write_bytes(bytes(scattered[-1].stat().st_size))
    files(cluster, "runs/battered/regrouping/scattered")[1].unlink()
    for role in ("gridder", "coordinator"):
        cluster.process(leader, role).send_signal(signal.SIGKILL)
    obstacle.unlink()
    assert 0 < progress <= client.status("battered").progress
    assert_right(client, "battered", "whole-rows", "battered")


def test_cancelling_frees_the_name_and_all_that_was_written(cluster, client, runs: Runs):
    held_at_gathering(cluster, client, "unwanted")
    id = client.observation("unwanted").id
    client.cancel("unwanted")
    wait_for(lambda: "unwanted" not in runs.unswept(), "the sweep")
    with pytest.raises(NotFoundError):
        client.observation("unwanted")
    assert files(cluster, f"observations/{id}") == files(cluster, "runs/unwanted/regrouping") == []


def test_a_name_that_is_taken_is_refused(client):
    with pytest.raises(ConflictError, match="Another observation"):
        client.regroup("whole-rows", "few-channels")
    assert client.observation("few-channels").state == "sealed"


def test_verifying_a_regrouping_reads_its_copy(cluster, client):
    run = client.wait(client.regroup("whole-rows", "harmed").id, timeout=300).id
    assert client.verify(run) == []
    path = files(cluster, f"observations/{client.observation('harmed').id}/chunks")[0]
    path.write_bytes(bytes(path.stat().st_size))
    assert path.name in "".join(client.verify(run))


def test_an_observation_without_contents_is_not_imaged_with_its_copies(cluster):
    with Client(home=cluster.home) as client:
        new = NewObservation(owner=client.owner, pointing=SKY.pointing, fingerprint="bare")
        client.put_chunk(bare := client.open("bare", new), 0, pushed("whole rows")[0])
        client.seal(bare, 1)
        for source, copy in ("bare", "bare-copy"), ("bare-copy", "bare-again"):
            client.wait(client.regroup(source, copy).id)
            with pytest.raises(BadInputError, match="counted twice"):
                client.invert(["bare", copy], SKY.image)
    catalog = cluster.catalog
    earlier_copy = decode(Observation, catalog.get("observations/bare-copy").value)
    for name, source in ("bare-copy", None), ("bare-again", earlier_copy.id):  # after an upgrade
        key = f"observations/{name}"
        record = replace(decode(Observation, catalog.get(key).value), copy_of=source)
        catalog.commit({}, {key: encode(record)})
    with Client(home=cluster.home) as client, pytest.raises(BadInputError, match="counted twice"):
        client.invert(["bare", "bare-again"], SKY.image)


def test_a_chunk_that_was_pushed_under_two_names_without_contents_is_not_imaged_twice(cluster):
    one, two, three = pushed("whole rows")[:3]
    flagged = replace(one, weights=np.zeros_like(one.weights))
    with Client(home=cluster.home) as client:
        for name, chunks in {"a": [one, flagged], "b": [two, flagged], "c": [three, one]}.items():
            new = NewObservation(owner=client.owner, pointing=SKY.pointing, fingerprint=name)
            client.put_chunks(opened := client.open(name, new), dict(enumerate(chunks)))
            client.seal(opened, 2)
        client.wait(client.invert(["a", "b"], SKY.image).id)
        with pytest.raises(BadInputError, match=r"a and c .* counted twice"):
            client.invert(["a", "b", "c"], SKY.image)
