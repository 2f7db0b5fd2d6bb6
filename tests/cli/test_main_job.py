"""From a Measurement Set to an image and back, with the command, on real clusters."""

import itertools
import json
import re
import signal
import threading
import time

import numpy as np
import psutil
import pytest
import xarray
from astropy.io import fits
from casacore.tables import table

from skyfacet import reference
from skyfacet.client import Client, ImageGeometry
from skyfacet.data.quantities import angle
from skyfacet.node.processes import in_use
from skyfacet.store import checksum
from tests.support.clusters import local_cluster
from tests.support.commands import Shell, finish
from tests.support.service import SIMULATION, SMALL, TOKEN, running_service

SIZE, PIXEL = SIMULATION.image.size, SIMULATION.image.pixel
SIMULATE = "simulate standin --seed 1 " + " ".join(f"--set {k}={v}" for k, v in SMALL.items())
IMAGE = f"--size {SIZE} --scale {angle.text(PIXEL, 'asec')}"


def expected_image(pixel=PIXEL):
    chunks = map(SIMULATION.chunk, range(SIMULATION.chunk_count))
    blocks = ((c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks)
    return reference.invert_blocks(blocks, SIZE, pixel)


def pixels(path):
    return fits.getdata(path)[0, 0]


def assert_model_column(path, model):
    with table(str(path), ack=False) as main:
        uvw, column = main.getcol("UVW"), main.getcol("MODEL_DATA")
    expected = reference.predict(uvw, SIMULATION.frequencies, model, PIXEL)
    for hand in (0, -1):
        assert reference.error(column[..., hand], expected) <= 1e-6


def test_a_major_cycle(tmp_path):
    home = tmp_path / "home"
    shell = Shell(home, tmp_path)
    with local_cluster(home, nodes=2, cores_per_node=1), Client(home=home) as client:
        nodes = json.loads(shell.run("nodes --json"))
        assert [node["name"] for node in nodes] == ["node0", "node1"]
        assert all(psutil.Process(node["pid"]).children() for node in nodes)

        report = shell.run(f"{SIMULATE} --name sim --ms obs.ms --model sky.fits")
        assert all(words in report for words in ("density ratio", "w depth", IMAGE))
        shell.run("ingest obs.ms --name obs --processes 2")
        plan = json.loads(shell.run(f"plan obs {IMAGE} --facets 4 --json"))
        assert (plan["facets"], plan["nodes"], plan["cores"]) == (4, 2, 2)
        read = plan["store_bytes_per_second"] * plan["estimated_seconds"]
        assert 8 < read / plan["visibilities"] < 32  # with weights and coordinates
        assert re.search(r"\nstore +[\d.]+ .?B/s\n", shell.run(f"plan obs {IMAGE}"))

        shell.run(f"invert obs {IMAGE} --facets 4 --checkpoint-seconds 1 -o dirty.fits")
        image = pixels(tmp_path / "dirty.fits")
        assert reference.error(image, expected_image()) <= 1e-6
        (first,) = client.runs()
        assert "sound" in shell.run(f"verify {first.id}")
        assert len(client.manifest(first.id).counted) == 4
        shell.run(f"export {first.id} -o dirty.zarr")
        assert np.array_equal(xarray.open_zarr(tmp_path / "dirty.zarr", chunks=None).image, image)
        assert np.array_equal(client.open_image(first.id).image[50:90, 3:], image[50:90, 3:])

        shell.run("predict obs --model sky.fits --to-ms obs.ms")
        assert_model_column(tmp_path / "obs.ms", pixels(tmp_path / "sky.fits"))

        second = shell.run(f"predict sim --model {first.id} --detach")
        assert re.fullmatch(r"[\w-]+\n", second)
        shell.run(f"wait {second}")
        shell.run(f"export {second} --to-ms obs.ms")
        assert_model_column(tmp_path / "obs.ms", image)
        assert "--to-ms" in shell.refusal(f"export {second} -o never.fits")

        coarse = client.wait(client.invert("obs", ImageGeometry(SIZE, 2 * PIXEL)).id)
        status = json.loads(shell.run(f"status {coarse.id} --json"))
        assert (status["state"], status["progress"]) == ("complete", 1)
        assert 0 < status["off_grid"] < status["visibilities"] == SIMULATION.visibilities
        assert status["visibilities_per_second"] == pytest.approx(
            status["visibilities"] / status["seconds"]
        )
        assert reference.error(client.image(coarse.id), expected_image(2 * PIXEL)) <= 1e-6
        assert "off the grid" in shell.run(f"status {coarse.id}")
        assert coarse.id in shell.run("runs")

        digest = client.manifest(first.id).image.tiles[0]
        (tile,) = (p for p in (home / "store/runs" / first.id).rglob("*") if holds(p, digest))
        tile.write_bytes(tile.read_bytes()[::-1])
        assert tile.name in shell.refusal(f"verify {first.id}")
        assert tile.name in shell.refusal(f"export {first.id} -o never.fits")
        assert not (tmp_path / "never.fits").exists()


def holds(path, digest):
    return path.is_file() and checksum(path.read_bytes()) == digest


def test_commands_with_no_service_start_their_own(tmp_path):
    home = tmp_path / "home"
    home.mkdir()
    (home / "cluster.json").write_text(json.dumps({"urls": ["http://127.0.0.1:9"], "pid": 1}))
    shell = Shell(home, tmp_path)
    assert "skyfacet up" in shell.refusal("nodes")
    shell.run(f"{SIMULATE} --name obs")
    detached = shell.run(f"invert obs {IMAGE} --detach")
    assert not in_use(home)
    lines = [f"invert obs {IMAGE} -o a.fits", f"invert obs {IMAGE} -o b.fits", f"wait {detached}"]
    for command in [shell.start(line) for line in lines]:
        finish(command)
    shell.run(f"export {detached} -o c.fits")
    for name in "abc":
        assert reference.error(pixels(tmp_path / f"{name}.fits"), expected_image()) <= 1e-6
    assert not in_use(home)


class HeldStore:
    """Stores one chunk, and holds all others until it is released, so that no ingest can end."""

    def __init__(self, store):
        self._store, self._chunks = store, itertools.count()
        self.released = threading.Event()

    def put(self, key, *parts):
        if "/chunks/" in key and next(self._chunks):
            self.released.wait(120)
        self._store.put(key, *parts)

    def __getattr__(self, name):
        return getattr(self._store, name)


def test_ctrl_c_leaves_no_sender_behind_and_the_ingest_resumes(tmp_path):
    line = "simulate standin --name obs --set dumps=1 --processes 2"
    with running_service(tmp_path, wrap_store=HeldStore) as service:
        shell = Shell(tmp_path, tmp_path, SKYFACET_URL=service.url, SKYFACET_TOKEN=TOKEN)
        command = shell.start(line)
        while command.poll() is None and not service.catalog.scan("chunks/"):
            time.sleep(0.01)
        command.send_signal(signal.SIGINT)
        try:
            _, errors = command.communicate(timeout=60)  # returns once no child holds the pipes
        finally:
            service.store.released.set()
        assert (command.returncode, errors) == (130, "")
        assert service.client.observation("obs").state == "open"
        assert service.client.received("obs")
        shell.run(line)
        assert service.client.observation("obs").accepted.visibilities == 19900 * 1600


def test_verify_names_the_lost_observation_of_a_prediction(tmp_path):
    shell = Shell(home := tmp_path / "home", tmp_path)
    with local_cluster(home, nodes=1, cores_per_node=1), Client(home=home) as client:
        shell.run(f"{SIMULATE} --name obs --model sky.fits")
        run = client.wait(shell.run("predict obs --model sky.fits --detach").strip()).id
        assert "is sound" in shell.run(f"verify {run}")
        chunks = home / "store/observations" / client.observation("obs").id / "chunks"
        next(each for each in chunks.rglob("*") if each.is_file()).unlink()
        command = shell.start(f"verify {run}")
        assert "has lost observations/" in command.communicate()[1] and command.returncode
