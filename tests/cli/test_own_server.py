"""A command that serves its own API shows the user nothing of that server's log."""

import subprocess
import sys

PROGRAM = """
import httpx, sys
from pathlib import Path
from skyfacet.cli.service import _serve_api_locally
from skyfacet.errors import UnavailableError
from skyfacet.state.runs import Runs

def fail(*_):
    raise UnavailableError("Not yet.")

Runs.read_run_progress_and_queue = fail
with _serve_api_locally(Path(sys.argv[1])) as address:
    headers = {"Authorization": f"Bearer {address.token}"}
    print(httpx.get(f"{address.urls[0]}/runs/a", headers=headers, trust_env=False).status_code)
"""


def test_an_answer_that_the_client_would_try_again_is_not_logged_to_the_terminal(tmp_path):
    ended = subprocess.run(
        [sys.executable, "-c", PROGRAM, tmp_path], capture_output=True, text=True
    )
    assert (ended.stdout, ended.stderr) == ("503\n", "")
