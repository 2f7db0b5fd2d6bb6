"""Writing a Measurement Set in a child process, since casacore may end the one that calls it.

It does so if a full disk refuses a header: see `formats.ms.aborts`. The data still come through the
caller's connection. So each iterator or partial function among the arguments stays with the caller,
and the child is given a stand-in that asks for its values.
"""

import io
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from skyfacet.client.parallel import in_daemon_thread
from skyfacet.errors import BadInputError

R = TypeVar("R")

_MAY_END = threading.Event()


def allow_ending() -> None:
    """Write in this process from now on, as a command may: it would end with that error anyway."""
    _MAY_END.set()


def apart(work: Callable[..., R], *arguments: object) -> R:
    """Return `work(*arguments)`. If that ends its process, raise its last words instead."""
    if _MAY_END.is_set():
        return work(*arguments)
    near, far = socket.socketpair()
    for end in near, far:
        end.setblocking(True)  # whatever default timeout the caller has set
    command = [sys.executable, "-P", "-m", __name__, str(far.fileno())]
    with Connection(near.detach()) as line:
        with far:  # In a session of its own, Ctrl-C does not interrupt its tidying.
            child = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stderr=subprocess.PIPE,
                pass_fds=[far.fileno()],
                start_new_session=True,
            )
        assert child.stderr
        said = in_daemon_thread(child.stderr.read, -1)  # no file, since the disk may be full
        try:
            outcome = _serve(line, work, arguments)
        except BaseException:
            child.terminate()  # on which it removes its draft
            raise
        finally:
            with child:
                said.result()
    if outcome is None:
        last = said.result().decode(errors="replace").strip().rpartition("\n")[2]
        raise BadInputError(last or "The process that wrote the set was killed: try again.")
    result, error = outcome
    if error:
        raise error
    return result


def _serve(
    line: Connection, work: object, arguments: object
) -> tuple[Any, Exception | None] | None:
    """Answer the child until it has a result or an error. Return None if it ends first."""
    lent: list[Callable[..., object]] = []

    class Lender(pickle.Pickler):
        def persistent_id(self, value: object) -> tuple[int, bool] | None:
            if not isinstance(value, Iterator | partial):
                return None
            lent.append(value if isinstance(value, partial) else partial(next, value, None))
            return len(lent) - 1, isinstance(value, Iterator)

    answer: object = work, arguments
    while True:
        Lender(message := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(answer)
        try:
            line.send_bytes(message.getbuffer())
            number, given = line.recv()
        except (EOFError, ConnectionError):
            return None
        if number is None:
            return given
        answer = lent[number](*given)


def _work_for_parent(line: Connection) -> None:
    class Borrower(pickle.Unpickler):
        def persistent_load(self, identity: tuple[int, bool]) -> object:
            number, is_iterator = identity
            return iter(partial(ask, number), None) if is_iterator else partial(ask, number)

    def receive() -> Any:
        return Borrower(io.BytesIO(line.recv_bytes())).load()

    def ask(number: int, *given: object) -> Any:
        line.send((number, given))
        return receive()

    work, arguments = receive()
    try:
        result = work(*arguments)
    except Exception as error:
        line.send((None, (None, error)))
    else:
        line.send((None, (result, None)))


def _end_with_parent() -> None:
    os.read(0, 1)
    os._exit(1)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    threading.Thread(target=_end_with_parent, daemon=True).start()
    with suppress(KeyboardInterrupt, EOFError, ConnectionError):  # the caller has given up
        _work_for_parent(Connection(int(sys.argv[1])))
