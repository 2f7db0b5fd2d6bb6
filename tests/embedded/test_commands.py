"""What a command with no service starts, and what it leaves in its home."""

import time

from skyfacet.state.upkeep.deletion import SWEEP_SECONDS
from tests.cli.test_main_job import IMAGE, assert_model_column, pixels
from tests.embedded.test_kills import Laptop
from tests.support.commands import Shell


def test_a_major_cycle_needs_no_ray_and_no_redis_and_sweeps_what_earlier_runs_left(tmp_path):
    laptop = Laptop(tmp_path)
    cancelled = laptop.queue(f"invert obs {IMAGE}")
    laptop.shell.run(f"cancel {cancelled}")
    laptop.runs.store.put(orphan := f"runs/{cancelled}/tiles/orphan", b"x")
    time.sleep(SWEEP_SECONDS)
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\nsys.modules.update(ray=None, redis=None)"
    )
    shell = Shell(laptop.home, tmp_path, PYTHONPATH=str(tmp_path))
    shell.run(f"invert obs {IMAGE} -o image.fits")
    laptop.assert_image("image.fits")
    assert orphan not in laptop.runs.store.keys(f"runs/{cancelled}/")
    shell.run("predict obs --model sky.fits --to-ms obs.ms")
    assert_model_column(tmp_path / "obs.ms", pixels(tmp_path / "sky.fits"))
    laptop.assert_nothing_is_left()


def test_a_service_that_cannot_start_is_one_sentence_and_no_wait(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\nif 'skyfacet.embedded' in sys.orig_argv: os._exit(3)"
    )
    shell = Shell(tmp_path / "home", tmp_path, PYTHONPATH=str(tmp_path))
    assert "own service failed" in shell.refusal("runs")
