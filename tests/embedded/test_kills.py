"""Commands with no service, and their engine's processes, killed while a run is under way."""

import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import psutil
import pytest

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.embedded.service import EmbeddedService
from skyfacet.node.processes import in_use
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.runs import Runs
from tests.audit.outsider import survivors
from tests.cli.test_main_job import (
    IMAGE,
    SIMULATE,
    assert_model_column,
    expected_image,
    pixels,
)
from tests.support.clusters import family_of, signal_all, wait_for
from tests.support.commands import Shell, finish
from tests.support.holds import EVERY_RUN, Holds

ROLES = "keeper", "api", "coordinator", "gridder", "facet_worker"


class Laptop:
    """A home with one observation, whose runs can be stopped at the start of their passes."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.home = folder, folder / "home"
        self.holds = Holds(self.home)
        self.shell = Shell(self.home, folder, **self.holds.environment)
        self._commands: list[subprocess.Popen[str]] = []
        self.shell.run(f"{SIMULATE} --name obs --ms obs.ms --model sky.fits")
        catalog = open_catalog(f"sqlite://{self.home / 'catalog.sqlite'}")
        self.runs = Runs(catalog, open_store(self.home / "store"))

    def start(self, line: str) -> subprocess.Popen[str]:
        self._commands.append(self.shell.start(line))
        return self._commands[-1]

    def queue(self, line: str) -> str:
        """Queue a run that no engine has begun."""
        with self.holds.gated(EVERY_RUN):
            return self.shell.run(f"{line} --facets 4 --detach").strip()

    def assert_image(self, name: str) -> None:
        assert reference.error(pixels(self.folder / name), expected_image()) <= 1e-6

    def socket_folders(self) -> list[Path]:
        home = self.home.stat()
        return list(Path("/dev/shm").glob(f"skyfacet-{home.st_dev}-{home.st_ino}-*"))

    def assert_nothing_is_left(self) -> None:
        assert survivors(self.home, 60) == []
        assert not in_use(self.home)

    def close(self) -> None:
        for command in self._commands:
            with command:
                command.kill()


@pytest.fixture
def laptop(tmp_path: Path) -> Iterator[Laptop]:
    made = Laptop(tmp_path)
    yield made
    made.close()


def processes(command: subprocess.Popen[str], role: str) -> list[psutil.Process]:
    found = []
    for each in family_of(command):
        with suppress(psutil.Error):
            found += [each] * (each.name() == role and each.status() != psutil.STATUS_ZOMBIE)
    return found


@pytest.mark.parametrize("role", ROLES)
def test_a_command_outlives_any_process_of_its_engine(laptop, role):
    run = laptop.queue(f"invert obs {IMAGE}")
    with laptop.holds.gated(run):
        command = laptop.start(f"wait {run}")
        wait_for(lambda: laptop.holds.at_gate(run), "the pass")
        victims = wait_for(lambda: processes(command, role), f"the {role}")
        signal_all(victims, signal.SIGKILL)
        wait_for(lambda: set(processes(command, role)) - set(victims), f"another {role}")
    finish(command)
    laptop.assert_nothing_is_left()
    laptop.shell.run(f"export {run} -o image.fits")
    laptop.assert_image("image.fits")
    assert "is sound" in laptop.shell.run(f"verify {run}")


@pytest.mark.parametrize("role", ["coordinator", "facet_worker"])
def test_a_process_that_hangs_is_killed_and_replaced(laptop, role):
    run = laptop.queue("predict obs --model sky.fits")
    with laptop.holds.gated(run):
        command = laptop.start(f"wait {run}")
        wait_for(lambda: laptop.holds.at_gate(run), "the pass")
        signal_all(frozen := processes(command, role), signal.SIGSTOP)
        wait_for(lambda: not set(frozen) & set(processes(command, role)), "its end")
    finish(command)
    laptop.shell.run(f"export {run} --to-ms obs.ms")
    assert_model_column(laptop.folder / "obs.ms", pixels(laptop.folder / "sky.fits"))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_a_killed_command_leaves_not_even_a_paused_process_and_its_run_resumes(laptop, number):
    run = laptop.queue(f"invert obs {IMAGE} --niter 100")
    with laptop.holds.gated(run):
        command = laptop.start(f"wait {run}")
        while not laptop.runs.get(run).steps_done:
            laptop.holds.let_through(run, wait_for(lambda: laptop.holds.at_gate(run), "a step"))
            wait_for(lambda: laptop.holds.at_gate(run), "the next step")
        done = laptop.runs.get(run).steps[0]
        signal_all(family_of(command)[1:], signal.SIGSTOP)
        command.send_signal(number)
        command.communicate()
        laptop.assert_nothing_is_left()
    laptop.shell.run(f"wait {run}")
    assert laptop.runs.get(run).steps[0] == done
    assert not laptop.socket_folders()
    laptop.shell.run(f"export {run} -o dirty.fits --product dirty")
    laptop.assert_image("dirty.fits")


def test_a_command_outlives_the_loss_of_its_sockets(laptop):
    """Systemd clears /dev/shm when a user logs out, and batch systems do after each job."""
    run = laptop.queue(f"invert obs {IMAGE}")
    with laptop.holds.gated(run):
        command = laptop.start(f"wait {run}")
        wait_for(lambda: laptop.holds.at_gate(run), "the pass")
        [lost] = laptop.socket_folders()
        shutil.rmtree(lost, ignore_errors=True)
        wait_for(lambda: set(laptop.socket_folders()) - {lost}, "another folder")
    finish(command)
    laptop.assert_nothing_is_left()
    assert not laptop.socket_folders()
    laptop.shell.run(f"export {run} -o image.fits")
    laptop.assert_image("image.fits")


def test_kills_at_any_moment_harm_nothing(laptop):
    line = f"invert obs.ms {IMAGE} -o image.fits"
    began = time.monotonic()
    laptop.shell.run(f"invert obs {IMAGE}")
    seconds = time.monotonic() - began
    for eighth in range(8):
        command = laptop.start(line)
        time.sleep(seconds * (eighth + random.random()) / 8)
        command.kill()
        command.communicate()
        laptop.assert_nothing_is_left()
    laptop.shell.run(line)
    laptop.assert_image("image.fits")
    for run in json.loads(laptop.shell.run("runs --json")):
        laptop.shell.run(f"wait {run['id']}")
        assert "is sound" in laptop.shell.run(f"verify {run['id']}")


def test_a_second_command_shares_the_engine_and_takes_over_when_the_first_is_killed(laptop):
    run = laptop.queue(f"invert obs {IMAGE}")
    with laptop.holds.gated(run):
        first = laptop.start(f"wait {run}")
        wait_for(lambda: laptop.holds.at_gate(run), "the pass")
        assert "already up" in laptop.shell.refusal("up")
        second = laptop.start(f"wait {run}")
        wait_for(lambda: processes(second, "api"), "the second's API")
        assert "node0" in laptop.shell.run("nodes")
        assert not processes(second, "coordinator")
        first.kill()
        wait_for(lambda: processes(second, "coordinator"), "the second's engine")
    finish(second)
    laptop.assert_nothing_is_left()
    laptop.shell.run(f"export {run} -o image.fits")
    laptop.assert_image("image.fits")


@pytest.mark.parametrize("role", ["api", "keeper"])
def test_every_process_of_a_wide_api_is_replaced_at_its_own_url(tmp_path, role):
    def own(name: str) -> list[psutil.Process]:
        found = []
        for each in set(psutil.Process().children(recursive=True)) - before:
            with suppress(psutil.Error):
                found += [each] * (each.name() == name)
        return found

    def observations_at_each_url() -> list[int]:
        clients = (Client(url, service.token, patience=60) for url in service.urls)
        return [len(stack.enter_context(each).observations()) for each in clients]

    before = set(psutil.Process().children(recursive=True))
    with closing(EmbeddedService(tmp_path)) as service, ExitStack() as stack:
        service.serve(processes=3)
        with Client(",".join(service.urls), service.token) as client:
            client.simulate("demo", "sky", options={"dumps": 2})
        assert observations_at_each_url() == [1, 1, 1]
        assert len(own("api")) == 3
        signal_all(own(role), signal.SIGKILL)
        assert observations_at_each_url() == [1, 1, 1]
