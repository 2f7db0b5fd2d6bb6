"""A command that has its own API shows the user nothing of that server's log."""

import os
import subprocess
import sys

FAULT = """
from skyfacet.errors import UnavailableError
from skyfacet.state.runs import Runs

def fail(*_):
    raise UnavailableError("Not yet.")

Runs.read_run_progress_and_queue = fail
"""

PROGRAM = """
import httpx, sys
from pathlib import Path
from skyfacet.embedded.service import EmbeddedService

service = EmbeddedService(Path(sys.argv[1]))
service.serve()
headers = {"Authorization": f"Bearer {service.token}"}
print(httpx.get(f"{service.urls[0]}/runs/a", headers=headers, trust_env=False).status_code)
service.close()
"""


def test_an_answer_that_the_client_would_try_again_is_not_logged_to_the_terminal(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(FAULT)
    ended = subprocess.run(
        [sys.executable, "-c", PROGRAM, tmp_path / "home"],
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert (ended.stdout, ended.stderr) == ("503\n", "")
