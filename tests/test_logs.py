import json
import os
import select
import subprocess
import sys

import pytest

PROGRAM = """
import logging, os
from skyfacet.system.logs import log_to_stderr
log_to_stderr("INFO", "api")
try:
    raise ValueError(os.environ["AWS_SECRET_ACCESS_KEY"])
except ValueError:
    logging.getLogger("a.library").exception("sent Bearer %s", "a-users-token", extra={"run": "r"})
"""


def logged(**variables: str) -> str:
    environment = os.environ | variables | {"AWS_SECRET_ACCESS_KEY": 'open"sesame'}
    command = [sys.executable, "-c", PROGRAM]
    return subprocess.run(command, env=environment, capture_output=True, text=True).stderr


@pytest.mark.parametrize("format", ["text", "json"])
def test_secrets_are_hidden_even_in_a_traceback(format):
    text = logged(SKYFACET_LOG_FORMAT=format)
    assert "ValueError: [hidden]" in text and "sent Bearer [hidden]" in text
    assert "sesame" not in text and "a-users-token" not in text


def test_an_event_is_one_line_of_json():
    text = logged(SKYFACET_LOG_FORMAT="json", SKYFACET_LOG_NODE="a", SKYFACET_LOG_EPOCH="7")
    (event,) = map(json.loads, text.splitlines())
    assert [event[name] for name in ("node", "role", "epoch", "run")] == ["a", "api", 7, "r"]
    assert {"time", "level", "pid", "logger", "message", "exc_info"} <= event.keys()


FLOOD = """
import logging, sys
from skyfacet.system.logs import log_to_stderr
log_to_stderr("INFO", "api")
for number in range(20_000):
    logging.getLogger("skyfacet").info("line %d", number)
print("done", flush=True)
sys.stdin.read()
"""


def test_a_process_goes_on_while_nobody_reads_its_log_and_keeps_the_latest_lines():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", FLOOD], text=True, **pipes) as process:
        try:
            assert select.select([process.stdout], [], [], 120)[0], "It waits for its log."
            assert any(line.endswith("line 19999\n") for line in process.stderr)
        finally:
            process.kill()
