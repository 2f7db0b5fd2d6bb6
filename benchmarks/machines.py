"""What the machines can do with no service on them: the network, the disk and the processors.

Run one command on every machine with the same `--start-at`. If a machine's rate falls as more of
them take part, they share something, and a service on them cannot scale any better.
"""

import mmap
import os
import socket
import threading
import time
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Annotated

import typer

BLOCK = 8 * 2**20
"""The bytes of one step, as in a stripe of the store."""

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help=__doc__)
StartAt = Annotated[float, typer.Option(help="A Unix time, so that all machines begin together.")]


@app.command()
def network(
    peers: list[str], seconds: float = 5, start_at: StartAt = 0, port: int = 9100, threads: int = 6
) -> None:
    """Send blocks to each of these machines in turn, and take theirs. Each is acknowledged."""
    with socket.create_server(("", port), backlog=1024) as server:
        threading.Thread(target=_accept, args=(server,), daemon=True).start()
        time.sleep(max(0, start_at - 1 - time.time()))
        block = os.urandom(BLOCK)

        def sender(first: int) -> Callable[[], None]:
            links = [socket.create_connection((peer, port)) for peer in peers]
            turns = count(first * len(peers) // threads)

            def send() -> None:
                link = links[next(turns) % len(links)]
                link.sendall(block)
                if not link.recv(1):
                    raise ConnectionError("A peer left early: give all the same --start-at.")

            return send

        _report("network", [sender(first) for first in range(threads)], seconds, start_at)
        time.sleep(1.5)  # the others' last blocks are still on their way


@app.command()
def disk(path: Path, seconds: float = 5, start_at: StartAt = 0, threads: int = 4) -> None:
    """Write and sync blocks in a new file of 1 GiB, past the page cache, as Ceph does."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_DIRECT | os.O_DSYNC)
    path.unlink()
    os.posix_fallocate(file, 0, 2**30)
    block, places = mmap.mmap(-1, BLOCK), count(0, BLOCK)
    block.write(os.urandom(BLOCK))
    steps = [lambda: os.pwrite(file, block, next(places) % 2**30)] * threads
    _report("disk", steps, seconds, start_at)


@app.command()
def processors(seconds: float = 3, start_at: StartAt = 0) -> None:
    """Take checksums on every core."""
    block = os.urandom(BLOCK)
    steps = [lambda: zlib.crc32(block)] * len(os.sched_getaffinity(0))
    _report("processors", steps, seconds, start_at)


def _report(
    name: str, steps: Sequence[Callable[[], object]], seconds: float, start_at: float
) -> None:
    """Repeat each step in a thread of its own, and print the rate of all together."""
    time.sleep(max(0, start_at - time.time()))
    began = time.monotonic()

    def repeat(step: Callable[[], object]) -> int:
        done = 0
        while time.monotonic() < began + seconds:
            step()
            done += 1
        return done

    with ThreadPoolExecutor(len(steps)) as threads:
        blocks = sum(threads.map(repeat, steps))
    print(f"{name}: {blocks * BLOCK / (time.monotonic() - began) / 1e6:.0f} MB/s", flush=True)


def _accept(server: socket.socket) -> None:
    with suppress(OSError):
        while True:
            threading.Thread(target=_receive, args=(server.accept()[0],), daemon=True).start()


def _receive(link: socket.socket) -> None:
    buffer = mmap.mmap(-1, BLOCK)
    with link, suppress(OSError):
        while link.recv_into(buffer, BLOCK, socket.MSG_WAITALL):
            link.send(b"\0")


if __name__ == "__main__":
    app()
