"""The commands and the Python of each guide, run in order, exactly as they are written.

A fenced block of `sh` or `python` is run, and one of `text` is what the last commands must print.
Outside the tutorial, a guide may assume a running cluster and the files that `SAMPLE` makes.
"""

import os
import re
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import pytest
from astropy import units
from astropy.io import fits
from casacore.tables import table

from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster

DOCS = Path(__file__).parents[2] / "docs"
GUIDES = ["wsclean", "usage", "python", "imaging", "selection", "regrouping", "queue", "formats"]
GUIDES += ["selfcal", "cleaning", "calibration", "exports", "cubes", "following", "mosaics"]
GUIDES += ["polarisation", "quality"]
SAMPLE = (
    "skyfacet simulate demo --name obs --ms obs.ms --model model.fits --set antennas=24 "
    "--set dumps=8 --set channels=16 --set size=256 --set field=2"
)
"""This makes obs.ms, ingests it as `obs`, and writes its true sky of 256 pixels of 28.125asec."""


@pytest.fixture
def home(tmp_path, monkeypatch) -> Path:
    """An empty working folder, and a home for the cluster, as a new user has."""
    for name in [each for each in os.environ if each.startswith("SKYFACET_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("SKYFACET_HOME", str(tmp_path / "home"))
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    return tmp_path / "home"


@contextmanager
def in_a_second_terminal(command):
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith("ready")
            yield
        finally:
            process.terminate()


def follow(guide: str) -> dict:
    """Run a guide's examples, and return the names that its Python defined."""
    text, names, printed = (DOCS / f"{guide}.md").read_text(), {}, ""
    assert not re.search(r"\n\n    skyfacet ", text), "Fence that example as sh, so that it is run."
    with ExitStack() as stack:
        for language, block in re.findall(r"^```(\w*)\n(.*?)^```", text, re.S | re.M):
            if language == "text":
                assert printed == block
            elif language == "python":
                exec(block, names)
            elif block.startswith("skyfacet up"):
                stack.enter_context(in_a_second_terminal(block))
            elif language == "sh":
                printed = subprocess.check_output(["bash", "-ec", block], text=True)
        if "cluster" in names:
            names["cluster"].client.close()
    return names


@pytest.mark.parametrize("guide", GUIDES)
def test_every_example_runs(guide, home):
    with local_cluster(home, nodes=1, cores_per_node=2):
        subprocess.check_output(SAMPLE.split())
        follow(guide)


def test_the_guide_to_deep_fields(home):
    sky = Simulation("demo", 1, antennas=24, dumps=8, channels=16, size=256, field=2, noise=0.1)
    with local_cluster(home, nodes=1, cores_per_node=2):
        for day, name in enumerate(["monday", "tuesday"]):
            write_simulation(sky, Path(f"{name}.ms"))
            with table(f"{name}.ms", readonly=False, ack=False) as main:
                main.putcol("TIME", main.getcol("TIME") + 86164 * day)
            subprocess.check_output(["skyfacet", "ingest", f"{name}.ms", "--name", name])
        follow("deep-fields")
    assert Path("deep-quality.json").exists()


def test_the_readmes_two_commands_need_no_cluster_and_write_what_it_says(home):
    array = {"antennas": 24, "dumps": 8, "channels": 16, "size": 256, "field": 2}
    write_simulation(Simulation("demo", 1, **array, gain_phase=20), Path("obs.ms"))
    follow("../README")

    ends = "-residual.fits", "-model.fits", "-sources.txt", "-gains.h5", ".fits"
    assert all(Path(f"sky{end}").exists() for end in ends) and Path("dirty.fits").exists()
    with table("obs.ms", ack=False) as main:
        assert main.getcol("CORRECTED_DATA").any()


def test_the_tutorial(home):
    names = follow("tutorial")

    assert fits.getdata("first.fits").shape[-1] == 2048
    assert fits.getdata("clean-residual.fits").max() < fits.getdata("dirty.fits").max() / 4
    before, after = (fits.getdata(f"selfcal-{each}.fits") for each in ("dirty", "residual"))
    assert after.std() < before.std() / 10 and Path("selfcal-gains.png").exists()
    assert 'taper = "60asec"' in Path("smooth.toml").read_text()
    with table("obs.ms", ack=False) as main:
        assert main.getcol("MODEL_DATA").any()
    cutout, header = names["cutout"], fits.getheader("clean-image.fits")
    assert (cutout.shape, cutout.unit) == ((64, 64), units.Jy / units.beam)
    peak = np.unravel_index(cutout.data.argmax(), cutout.shape)
    assert np.abs(np.subtract(peak, 31.5)).max() < 2
    np.testing.assert_allclose(cutout.meta["BMAJ"], header["BMAJ"], rtol=1e-3)
