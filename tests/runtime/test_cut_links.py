"""Calls between network namespaces with TLS, while packets are silently lost."""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import ClassVar

import pytest

from skyfacet import runtime
from skyfacet.network.certificates import Authority
from skyfacet.runtime import TransportError
from skyfacet.runtime.streams import channels
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.runtime.streams.calls import Streams
from skyfacet.runtime.streams.router import Router
from skyfacet.scheduler.messages import Worker
from skyfacet.workers.peers import PeerCall
from tests.faults import sandbox
from tests.faults.network import CLIENTS, Host, Network
from tests.support.servers import wait_until

SECRET, PORT, SECONDS = b"only this sandbox can reach it", 7406, 120


class Toy:
    THREAD_POOLS: ClassVar = {"work": 2}

    def __init__(self, streams: Streams, folder: Path) -> None:
        self._streams, self._folder = streams, folder

    def ping(self) -> int:
        return os.getpid()

    def answer_once_cut(self) -> None:
        """Answer when nothing gets through, and say so when the kernel has given that link up."""

        def report() -> None:
            wait_until(lambda: not self._streams.server.links, SECONDS)
            (self._folder / "closed").touch()

        wait_until((self._folder / "cut").exists, SECONDS)
        threading.Thread(target=report).start()


def serve(name: str, folder: Path) -> None:
    channels._IDLE_SECONDS = 2  # so that it soon finds the links that earlier cuts have left
    Router("0.0.0.0", PORT, folder)
    streams = Streams(WorkerDirectory(SECRET, str(folder)), keys=folder)
    streams.serve(streams.directory.listen(name), name, Toy(streams, folder))
    print(flush=True)
    time.sleep(10 * SECONDS)


@contextmanager
def serving(host: Host, name: str, folder: Path) -> Iterator[subprocess.Popen]:
    command = [*host.prefix, sys.executable, "-m", __spec__.name, str(folder), name]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield process
        finally:
            process.kill()


def suffer_cuts(folder: Path) -> None:
    network = Network()
    far = network.add("far")
    Authority.from_secret(os.urandom(32)).issue(folder, [far.address])
    name, heir = (f"{each}@{far.address}:{PORT}" for each in ("first", "heir"))
    runtime.use(streams := Streams(WorkerDirectory(SECRET, f"{folder}/elsewhere"), keys=folder))

    def is_lost(reply) -> bool:
        return isinstance(reply.exception(SECONDS), TransportError)

    def ping(name: str) -> int:
        return PeerCall(Worker(name, "far", 0), 1, Toy.ping).result()

    with serving(far, name, folder) as first:
        assert ping(name) == first.pid
        for one_way in ([far], [CLIENTS]), ([CLIENTS], [far]):
            with network.dropping(*one_way):
                assert is_lost(streams.send(name, Toy.ping)), "on a kept connection"
                assert is_lost(streams.send(name, Toy.ping)), "on a new one"
            assert ping(name) == first.pid

        # The worker's end closes unheard, and the caller's stays half open.
        unanswered = streams.send(name, Toy.answer_once_cut)
        ping(name)
        time.sleep(0.5)  # for the last acknowledgement
        with network.parted([far], [CLIENTS]):
            (folder / "cut").touch()
            wait_until((folder / "closed").exists, SECONDS)
        assert not unanswered.done()
        assert ping(name) == first.pid and is_lost(unanswered)

    with serving(far, heir, folder) as second:  # at the same port
        assert is_lost(streams.send(name, Toy.ping))
        assert ping(heir) == second.pid
    streams.close()


def test_calls_fail_in_a_cut_and_work_after_it_though_a_link_is_left_half_open(tmp_path):
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.runtime.test_cut_links", str(tmp_path)]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stderr


if __name__ == "__main__":
    channels.UNANSWERED_SECONDS = 2
    sandbox.enter()
    serve(sys.argv[2], Path(sys.argv[1])) if sys.argv[2:] else suffer_cuts(Path(sys.argv[1]))
