"""Run a `skyfacet` command, and note in a file when it passes from one phase to the next.

    python benchmarks/traced.py PHASES.json invert obs.ms ...

A timer interrupts the main thread, so the command has no more threads than usual, and may fork.
"""

import atexit
import json
import signal
import sys
import time
from pathlib import Path
from types import FrameType

_INTERVAL = 0.01  # seconds
_PHASES = {
    "open_recordings": "open",
    "_address_of": "service",
    "send_all": "send",
    "_seal_if_complete": "seal",
    "ensure_workers": "workers",
    "_ingest_once": "look-ups",
    "submit": "submit",
    "watch_to_the_end": "run",
    "write_while_following": "files",
    "write_image": "files",
    "write_outputs": "files",
    "write_ms": "files",
    "ending_own_service": "stop",
    "application": "imports",
}
"""By the function that does it. The innermost counts."""


def main() -> None:
    path, changes = Path(sys.argv.pop(1)), [(time.time(), "imports")]

    def note(_: int, frame: FrameType | None) -> None:
        while frame and frame.f_code.co_name not in _PHASES:
            frame = frame.f_back
        phase = _PHASES[frame.f_code.co_name] if frame else "other"
        if phase != changes[-1][1]:
            changes.append((time.time(), phase))

    def finish() -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)
        path.write_text(json.dumps([*changes, (time.time(), "exit")]))

    atexit.register(finish)
    signal.signal(signal.SIGALRM, note)
    signal.setitimer(signal.ITIMER_REAL, _INTERVAL, _INTERVAL)
    from skyfacet.cli import main as command

    command()


if __name__ == "__main__":
    main()
