"""Another user of the same machine gets neither the token nor a way to run code as its owner."""

import json
import multiprocessing
import os
import pickle
import socket
import stat
import subprocess
import sys
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import httpx
import numpy as np
import pytest
from casacore.tables import table

from skyfacet.client import Client
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.formats.ms import MeasurementSet, row_sorter
from skyfacet.node import settings
from skyfacet.node.processes import lock_folder
from skyfacet.node.settings import reserve_private_port
from skyfacet.service.server import _listen
from tests.support.clusters import client_environment, local_cluster
from tests.support.measurement_sets import all_chunks, build
from tests.support.service import TOKEN, running_service

NOBODY = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="Only root can act as another user.")
PLANTED = "open(__file__ + '.ran', 'w').close()\nraise SystemExit\n"


def squat(host, port, tell):
    """Listen as another user, and pass on whatever arrives."""
    os.setuid(NOBODY)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for sharing in (False, True):
        with suppress(OSError):
            listener = socket.create_server((host, port), family=family, reuse_port=sharing)
            break
    else:
        return tell.send(None)
    tell.send(listener.getsockname()[1])
    while True:
        with suppress(OSError), listener.accept()[0] as peer:
            tell.send(peer.recv(65536))


@contextmanager
def stranger(port, host="127.0.0.1"):
    """Yield the port that he got, or None, and a pipe with what he is sent."""
    context = multiprocessing.get_context("fork")
    told, tell = context.Pipe(duplex=False)
    process = context.Process(target=squat, args=(host, port, tell), daemon=True)
    process.start()
    try:
        yield told.recv(), told
    finally:
        process.kill()
        process.join()


@as_root
def test_no_stranger_can_listen_on_the_port_of_an_api_that_is_down():
    with reserve_private_port("127.0.0.1") as holder:
        port = holder.getsockname()[1]
        for _ in range(2):  # before the API has started, and between two of its lives
            with stranger(port) as (taken, _):
                assert taken is None
            with _listen("127.0.0.1", port) as api, socket.create_connection(("127.0.0.1", port)):
                api.accept()[0].close()
        with pytest.raises(BadInputError, match="Cannot listen"):
            reserve_private_port("127.0.0.1", port)  # nor can another cluster of the same user
    reserve_private_port("127.0.0.1", port).close()


def test_the_closed_connections_of_an_earlier_server_are_waited_out(monkeypatch):
    with settings.reserve_port("127.0.0.1") as lingering:  # the kernel treats those just so
        monkeypatch.setattr(settings, "time", SimpleNamespace(sleep=lambda _: lingering.close()))
        reserve_private_port(*lingering.getsockname()).close()


@as_root
def test_a_client_sends_nothing_to_a_stranger_at_the_port_of_a_stopped_cluster(tmp_path):
    with stranger(0) as (port, told):
        (tmp_path / "cluster.json").write_text(json.dumps({"urls": [f"http://127.0.0.1:{port}"]}))
        with (
            Client(token="secret", home=tmp_path, patience=0.1) as client,
            pytest.raises(UnavailableError),
        ):
            client.runs()
        assert told.recv() == b""


@as_root
def test_a_stranger_on_the_same_port_of_ipv6_does_not_stop_a_client(tmp_path):
    (home := tmp_path / "home").mkdir()
    with running_service(tmp_path) as service, stranger(httpx.URL(service.url).port, "::"):
        (home / "cluster.json").write_text(json.dumps({"urls": [service.url]}))
        with Client(token=TOKEN, home=home, patience=5) as client:
            assert client.runs() == []


def test_what_a_page_keeps_is_worthless_once_the_cluster_has_stopped(tmp_path):
    def ask(cluster, path, token):
        return httpx.get(cluster.urls[0] + path, headers={"Authorization": f"Bearer {token}"})

    with local_cluster(tmp_path, nodes=1) as cluster:
        kept = ask(cluster, "/page-token", cluster.token).json()["token"]
        assert cluster.token not in kept and ask(cluster, "/whoami", kept).is_success
    with local_cluster(tmp_path, nodes=1) as cluster:
        assert ask(cluster, "/whoami", kept).status_code == 401


def test_a_home_that_the_user_made_is_closed_to_others(tmp_path):
    (home := tmp_path / "home").mkdir()
    home.chmod(0o755)
    command = [sys.executable, "-m", "skyfacet", "observations"]
    subprocess.run(command, env=client_environment(home), check=True)
    assert stat.S_IMODE(home.stat().st_mode) == 0o700


@as_root
@pytest.mark.parametrize("planted", [".", "token"])
def test_a_folder_that_a_stranger_prepared_is_refused_untouched(tmp_path, planted):
    (tmp_path / "token").write_text("known")
    tmp_path.chmod(0o777)
    os.chown(tmp_path / planted, NOBODY, NOBODY)
    with pytest.raises(BadInputError, match="folder of your own"), lock_folder(tmp_path, ""):
        pass
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o777 and not (tmp_path / "lock").exists()


def test_no_process_imports_from_the_working_folder(tmp_path):
    (folder := tmp_path / "data").mkdir()
    for module in ("xxhash", "msgspec", "pickle", "multiprocessing"):
        (folder / f"{module}.py").write_text(PLANTED)
    place = {"cwd": folder, "env": client_environment(tmp_path / "home"), "check": True}
    spawn = "from skyfacet.client.parallel import process_pool\n"
    spawn += "with process_pool(2) as pool: pool.submit(int).result()"
    subprocess.run([sys.executable, "-P", "-c", spawn], **place)
    for line in (
        "simulate demo --name obs --set antennas=8 --set dumps=2 --set channels=4 --set size=64",
        "invert obs",
    ):
        subprocess.run([sys.executable, "-P", "-m", "skyfacet", *line.split()], **place)
    assert not list(folder.glob("*.ran"))


def test_an_export_unpickles_nothing_that_has_a_name(tmp_path, monkeypatch):
    monkeypatch.setattr(row_sorter, "SLAB_SAMPLES", 100)
    path, scratch = build(tmp_path / "a.ms"), tmp_path / "scratch"
    scratch.mkdir()
    chunks = all_chunks(MeasurementSet(path))
    with table(str(path), ack=False) as main:
        sorter = row_sorter.RowSorter(main, scratch, 6)
    for chunk in chunks:
        sorter.add(chunk.sampling, chunk.visibilities)
    assert not list(scratch.iterdir())
    (scratch / "0").write_bytes(pickle.dumps("planted"))
    taken = np.concatenate([slab.values for slab in sorter.slabs()])
    for chunk in chunks:
        np.testing.assert_array_equal(taken[chunk.sampling.rows], chunk.visibilities)
