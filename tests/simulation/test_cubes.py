"""The simulation's faults, while users ask for cubes."""

import re
import subprocess
import sys
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from skyfacet.state.records import Step
from skyfacet.workflows.cube.plane import _PlaneSteps
from tests.simulation.cubes import CubeUser
from tests.simulation.judge import ViolationError
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_scratch import ask_for
from tests.simulation.test_sick_nodes import before
from tests.simulation.users import CLEANING


def test_faults_and_lost_scratch_spoil_no_plane() -> None:
    command = [sys.executable, "-m", "tests.simulation.cubes", "--seed", "1", "--faults", "300"]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    for count in ("planes checked", "cubes scattered again"):
        assert re.search(rf"[1-9]\d* {count}", outcome.stdout), outcome.stdout


def test_a_cleaned_plane_whose_model_is_empty_is_caught() -> None:
    play(a_plane_is_not_cleaned, 1)


def a_plane_is_not_cleaned(desk: Desk) -> None:
    """Its residual is then rightly its dirty image."""
    idle = replace(CLEANING, threshold=1e6)
    ask_for(desk, "clean", channels_out=2, cleaning=idle)
    with pytest.raises(ViolationError, match="Cleaning has left 100%"):
        CubeUser._check_image(desk, desk.completed(desk.submit("cube", "run")), "cleaned-cube")


def test_long_aligned_planes_outlast_faults_and_the_loss_of_their_saved_work() -> None:
    module = "tests.simulation.long_planes"
    command = [sys.executable, "-m", module, "--seed", "1", "--faults", "200"]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    for count in ("planes checked", "strips"):
        assert re.search(rf"[1-9][\d,]* {count}", outcome.stdout), outcome.stdout


def a_gridder_dies_before_each_residual(desk: Desk) -> None:
    begun, request = Counter[tuple[float, str]](), desk._request("clean")
    request = request.model_copy(update={"channels_out": 2})
    desk._request = lambda _: request

    def take_long_or_die(step: Step, _: object) -> None:
        begun[name := (step.observation.pointing.frequency, step.name)] += 1
        time.sleep(2)
        if step.name.startswith("residual") and begun[name] == 1:
            this_thread().process.kill()

    calm = desk.completed(desk.submit("cube", "calm"))
    before(_PlaneSteps, "_carry_out", take_long_or_die)
    run = desk.completed(desk.submit("cube", "run"))
    assert run.steps[-1].statistics["resumed_planes"] == 2
    assert all(count == 1 + name.startswith("residual") for (_, name), count in begun.items())
    for each in calm.products:
        assert np.array_equal(desk._read_image("run", each), desk._read_image("calm", each))
    desk.wait(lambda: not list(desk.cluster.store.contents.keys("runs/run/unfinished/")))


def test_a_plane_goes_on_from_its_last_step() -> None:
    play(a_gridder_dies_before_each_residual, 3)
