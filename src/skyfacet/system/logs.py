"""What every process of a node logs: plain lines for people, or JSON lines for a collector.

A process learns the format, its node and its epoch from its environment. A call that concerns one
run says so with `extra={"run": id}`.
"""

import json
import logging
import os
import re
import sys
import threading
from collections import deque
from contextlib import suppress

from pythonjsonlogger.json import JsonFormatter

FORMAT = "SKYFACET_LOG_FORMAT"
NODE = "SKYFACET_LOG_NODE"
EPOCH = "SKYFACET_LOG_EPOCH"

_SECRETS = (
    "SKYFACET_TOKEN",
    "SKYFACET_ENGINE_SECRET",
    "RAY_AUTH_TOKEN",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
)
_BEARER = r"(?<=[Bb]earer )[\w.~+/=-]+"
_SHORTEST_SECRET = 8  # hiding a shorter one would spoil ordinary words, and so give it away

_WRITE_SECONDS = 0.5  # for which a thread waits for its own line
_MAX_UNWRITTEN = 1000  # lines

_identity: dict[str, object] = {}


def log_to_stderr(level: str, role: str) -> None:
    """Set up this process's logging, once."""
    epoch = os.environ.get(EPOCH)
    identify(role=role, node=os.environ.get(NODE), epoch=int(epoch) if epoch else None)
    if os.environ.get(FORMAT) == "json":
        names = {"levelname": "level", "name": "logger", "process": "pid"}
        style: logging.Formatter = JsonFormatter(
            [*names, "message"], rename_fields=names, timestamp="time"
        )
    else:
        style = logging.Formatter("%(asctime)s %(levelname)s %(message)s")
    handler = _UnblockedHandler()
    handler.addFilter(_add_identity)
    handler.setFormatter(_SecretHidingFormatter(style))
    logging.basicConfig(handlers=[handler])
    logging.getLogger("skyfacet").setLevel(level)


def identify(**fields: object) -> None:
    """Add these fields to all later log lines of this process, except any that is None."""
    _identity.update({name: value for name, value in fields.items() if value is not None})


def _add_identity(record: logging.LogRecord) -> bool:
    vars(record).update(_identity)
    return True


class _UnblockedHandler(logging.Handler):
    """A handler for stderr, which may be a full pipe or a file on a disk that hangs.

    Another thread writes each line. The caller waits briefly for that, so a process that ends has
    lost no lines, and one that forks has no other thread. While a write hangs, nobody waits, and
    only the latest lines are kept.
    """

    def __init__(self) -> None:
        super().__init__()
        self._stream = sys.stderr
        self._begin()
        os.register_at_fork(after_in_child=self._begin)

    def _begin(self) -> None:
        self._unwritten, self._changing = deque[str](maxlen=_MAX_UNWRITTEN), threading.Lock()
        self._is_writing = False

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = self.format(record)
        except Exception:
            line = f"{record.pathname}:{record.lineno} logged a line that cannot be formatted"
        with self._changing:
            self._unwritten.append(line)
            if self._is_writing:
                return
            self._is_writing = True
        writer = threading.Thread(target=self._write, name="log", daemon=True)
        try:
            writer.start()
        except RuntimeError:  # there are no more threads, or Python is ending
            self._write()
        else:
            writer.join(_WRITE_SECONDS)

    def _write(self) -> None:
        while True:
            with self._changing:
                if not self._unwritten:
                    self._is_writing = False
                    return
                data = f"{self._unwritten.popleft()}\n".encode(errors="backslashreplace")
            with suppress(OSError, ValueError, AttributeError):  # it is full, closed or absent
                while data:
                    data = data[os.write(self._stream.fileno(), data) :]


class _SecretHidingFormatter(logging.Formatter):
    """A log formatter that hides secrets, which a library's message or a traceback might quote."""

    def __init__(self, style: logging.Formatter) -> None:
        super().__init__()
        self._plain = style
        values = [os.environ.get(name, "") for name in _SECRETS]
        secrets = [value for value in values if len(value) >= _SHORTEST_SECRET]
        spellings = {*secrets, *(json.dumps(secret)[1:-1] for secret in secrets)}
        longest_first = sorted(spellings, key=len, reverse=True)
        self._pattern = re.compile("|".join([*map(re.escape, longest_first), _BEARER]))

    def format(self, record: logging.LogRecord) -> str:
        return self._pattern.sub("[hidden]", self._plain.format(record))
