"""The README's first commands work from the wheel, with the newest libraries that it allows.

Every other test runs in the checkout, with the versions of constraints.txt.
"""

import os
import shutil
import subprocess
import sys
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from tests.support.commands import Shell
from tests.support.real_observations import HD142B9, VARIABLE, read_windows

ROOT = Path(__file__).parents[1]

pytestmark = pytest.mark.timeout(2400)  # it compiles and installs everything


@pytest.fixture(scope="module")
def python(tmp_path_factory):
    """The interpreter of a new environment, into which pip has installed the wheel."""

    def run(*words):
        unpinned = {name: text for name, text in os.environ.items() if "CONSTRAINT" not in name}
        done = subprocess.run(words, cwd=folder, env=unpinned, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr

    folder = tmp_path_factory.mktemp("installed")
    built = shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info")
    shutil.copytree(ROOT / "src", folder / "source/src", ignore=built)
    for name in "pyproject.toml", "setup.py", "MANIFEST.in", "README.md", "LICENSE":
        shutil.copy(ROOT / name, folder / "source")
    run(sys.executable, "-m", "venv", "env")
    run("env/bin/pip", "wheel", "--no-deps", "./source")
    shutil.rmtree(folder / "source")
    run("env/bin/pip", "install", *folder.glob("*.whl"))
    yield folder / "env/bin/python"
    shutil.rmtree(folder)


@contextmanager
def cluster(shell):
    with shell.start("up --nodes 2 --cores-per-node 1") as up:
        try:
            assert any("ready" in line for line in up.stdout), up.stderr.read()
            yield
        finally:
            up.terminate()
            up.communicate()


def readmes_commands():
    lines = (ROOT / "README.md").read_text().splitlines()
    return [line.removeprefix("skyfacet ") for line in lines if line.startswith("skyfacet ")][:2]


def stokes_i(path, column):
    return [
        (uvw, frequencies, np.where(weights > 0, values.mean(axis=2, dtype=complex), 0), weights)
        for uvw, frequencies, values, weights in read_windows(path, column)
    ]


@pytest.mark.parametrize("service", [nullcontext, cluster], ids=["no service", "up"])
def test_the_readmes_commands_make_right_images(python, tmp_path, service):
    shell, path = Shell(tmp_path / "home", tmp_path, python, PYTHONPATH=""), tmp_path / "obs.ms"
    with service(shell):
        if Path(os.environ.get(VARIABLE) or "unset").is_dir():
            HD142B9.unpack(tmp_path).rename(path)
        else:
            small = "--set antennas=24 --set dumps=8 --set channels=8 --set size=128"
            shell.run(f"simulate standin --name made --ms obs.ms {small} --set gain_phase=10")
        for command in readmes_commands():
            shell.run(command)

    dirty, header = fits.getdata(tmp_path / "dirty.fits", header=True)
    size, pixel = header["NAXIS1"], np.radians(header["CDELT2"])
    right = reference.invert_blocks(stokes_i(path, "DATA"), size, pixel)
    assert reference.error(dirty.squeeze(), right) <= 1e-6

    sky, residual = (fits.getdata(tmp_path / f"sky{part}.fits") for part in ("", "-residual"))
    assert np.abs(residual).max() < 0.5 * sky.max()
    corrected = reference.invert_blocks(stokes_i(path, "CORRECTED_DATA"), size, pixel)
    assert np.corrcoef(corrected.ravel(), right.ravel())[0, 1] > 0.9
    assert corrected.flat[sky.argmax()] > 0.5 * corrected.max()
