"""With no service, a command does what it would beside a cluster, whatever its shell and disk."""

import json
import os
import pickle
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from skyfacet.cli import service
from skyfacet.client import Client
from skyfacet.embedded import engine
from tests.cli.test_main_job import IMAGE
from tests.embedded.test_kills import Laptop, laptop  # noqa: F401
from tests.support.clusters import wait_for
from tests.support.holds import EVERY_RUN


def in_shell(own: Laptop, script: str, *wrapper: str) -> subprocess.CompletedProcess[str]:
    inherited = {k: v for k, v in os.environ.items() if not k.startswith("SKYFACET_")}
    return subprocess.run(
        [*wrapper, "bash", "-ec", script.replace("skyfacet ", f"{sys.executable} -m skyfacet ")],
        cwd=own.folder,
        env=inherited | {"SKYFACET_HOME": str(own.home)},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("setting", ["exec 2>&-", "exec <&- >&- 2>&-", "ulimit -v 3145728"])
def test_closed_streams_and_a_limit_on_addresses_change_no_image(laptop, setting):  # noqa: F811
    done = in_shell(laptop, f"{setting}; skyfacet invert obs {IMAGE} -o image.fits")
    assert done.returncode == 0, done.stderr
    laptop.assert_image("image.fits")


def test_too_few_addresses_are_named(laptop):  # noqa: F811
    done = in_shell(laptop, f"ulimit -v 1800000; skyfacet invert obs {IMAGE}")
    assert done.returncode == 1 and "raise `ulimit -v`" in done.stderr


def test_a_command_with_no_workers_needs_fewer(laptop):  # noqa: F811
    done = in_shell(laptop, "ulimit -v 2000000; skyfacet observations")
    assert done.returncode == 0 and "obs" in done.stdout, done.stderr


def test_workers_that_cannot_start_end_the_command_with_their_error(laptop):  # noqa: F811
    (laptop.folder / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'skyfacet.embedded' in sys.orig_argv:\n"
        "    from skyfacet.workers import reserve\n"
        "    reserve.Workspace.scratch = lambda *_: bytearray(2**62)\n"
    )
    done = in_shell(laptop, f"PYTHONPATH=. skyfacet invert obs {IMAGE}")
    assert done.returncode == 1 and "workers cannot start (MemoryError" in done.stderr


def test_another_accounts_folder_of_sockets_is_left_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(engine, "_MEMORY", str(tmp_path))
    left = Path(engine._SocketFolder(tmp_path).renew())
    with monkeypatch.context() as as_another:
        as_another.setattr(os, "geteuid", lambda: left.stat().st_uid + 1)
        engine._SocketFolder(tmp_path).remove()
    assert left.exists()
    engine._SocketFolder(tmp_path).remove()
    assert not left.exists()


def test_a_cancelled_copys_name_is_free_for_the_next_command(laptop):  # noqa: F811
    with laptop.holds.gated(EVERY_RUN):
        run = laptop.shell.run("regroup obs --name copy --detach").strip()
    laptop.shell.run(f"cancel {run}")
    laptop.shell.run("regroup obs --name copy")
    assert [each.state for each in laptop.runs.all()] == ["cancelled", "complete"]


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_run_whose_command_has_ended_waits_for_a_node(laptop, ending):  # noqa: F811
    run = laptop.queue(f"invert obs {IMAGE}")
    with laptop.holds.gated(run):
        command = laptop.start(f"wait {run}")
        wait_for(lambda: (live := laptop.runs.live(run)) and live.is_under_way, "its pass")
        command.send_signal(ending)
        command.wait()
        laptop.assert_nothing_is_left()
    [listed] = json.loads(laptop.shell.run("runs --json"))
    for status in listed, json.loads(laptop.shell.run(f"status {run} --json")):
        assert status["waiting"]["code"] == "nodes" and status["seconds_left"] is None


def test_a_jobs_sending_processes_can_find_its_own_service(tmp_path, monkeypatch):
    monkeypatch.setenv("SKYFACET_HOME", str(tmp_path))
    monkeypatch.delenv("SKYFACET_URL", raising=False)
    with service.ending_own_service(), service.connect_with_workers() as (client, _):
        sent = pickle.loads(pickle.dumps(client.connection.locate))
        with Client(locate=sent) as other:
            assert other.runs() == []


def test_deleting_makes_room_on_a_disk_that_another_program_has_filled(laptop):  # noqa: F811
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("This needs the right to make a mount namespace.")
    script = """
        mkdir disk; mount -t tmpfs -o size=100m none disk; export SKYFACET_HOME=$PWD/disk/home
        skyfacet ingest obs.ms --name obs
        cat /dev/zero > disk/filler || true
        skyfacet delete --observation obs
        find disk/home/store -path '*/observations/*' -type f
    """
    done = in_shell(laptop, script, "unshare", "--mount")
    assert done.returncode == 0 and done.stdout.endswith("Deleted observation obs.\n"), done.stderr
