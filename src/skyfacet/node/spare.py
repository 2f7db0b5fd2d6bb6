"""A standby's spare process, which becomes the coordinator if its node is elected.

It has done the coordinator's imports, which take seconds on a busy node, and has opened nothing.
"""

import json
import subprocess
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from skyfacet.node.processes import LaunchSpec, python_module, start_child

SETTLED_SECONDS = 10.0
"""A node has a spare once it has been a standby this long, so that no start or recovery pays."""

KEPT_SECONDS = 60.0
"""It keeps that for so long afterwards, since the next leader is likely to choose it again."""


class SpareCoordinator:
    """The supervisor's half. See `spare_coordinator` for the process itself."""

    def __init__(self, log_path: Path, environment: Mapping[str, str]) -> None:
        self._log_path, self._environment = log_path, environment
        self._process: subprocess.Popen[bytes] | None = None
        self._is_standby, self._since = False, time.monotonic()

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process else None

    def tend(self, is_standby: bool) -> None:
        """Start or stop the process. Call this often, always from one long-lived thread."""
        if is_standby != self._is_standby or (self._process and self._process.poll() is not None):
            self._is_standby, self._since = is_standby, time.monotonic()
        seconds = time.monotonic() - self._since
        if self._process is None and is_standby and seconds > SETTLED_SECONDS:
            command = python_module("skyfacet.node.spare_coordinator")
            self._process = start_child(command, self._environment, self._log_path, subprocess.PIPE)
        elif self._process and (self._process.poll() is not None or self._is_overdue(seconds)):
            self.stop()

    def _is_overdue(self, seconds: float) -> bool:
        return not self._is_standby and seconds > KEPT_SECONDS

    def take(self, launch: LaunchSpec) -> subprocess.Popen[bytes] | None:
        """Have the process go on as if `launch` had started it, and give it up, if there is one."""
        if self._process and self._process.stdin and self._process.poll() is None:
            with suppress(OSError), self._process.stdin as pipe:
                pipe.write(json.dumps([launch.command, dict(launch.variables)]).encode())
            process, self._process = self._process, None
            return process
        return None

    def stop(self) -> None:
        """Kill the process. It is then a stray, which the supervisor reaps."""
        process, self._process = self._process, None
        if process and process.stdin:
            process.kill()
            process.stdin.close()
