"""The `skyfacet` command, run as a user runs it."""

import os
import subprocess
import sys
from pathlib import Path


class Shell:
    def __init__(self, home: Path, folder: Path, python: Path | None = None, **variables: str):
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("SKYFACET_")}
        self._environment = inherited | {"SKYFACET_HOME": str(home)} | variables
        self.folder, self._python = folder, python or sys.executable

    def start(self, line: str) -> subprocess.Popen:
        # A suite that a script starts in the background ignores SIGINT, and so would the command.
        return subprocess.Popen(
            ["env", "--default-signal=INT", self._python, "-m", "skyfacet", *line.split()],
            cwd=self.folder,
            env=self._environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run(self, line: str) -> str:
        """What a command that must succeed prints."""
        return finish(self.start(line))

    def refusal(self, line: str) -> str:
        """The one line of a command that must fail."""
        command = self.start(line)
        output, errors = command.communicate()
        assert command.returncode != 0, output
        assert output == ""
        assert len(errors.splitlines()) == 1, errors
        return errors


def finish(command: subprocess.Popen) -> str:
    output, errors = command.communicate()
    assert command.returncode == 0, errors
    return output
