"""The tutorial's commands and Python, run in order, exactly as they are written."""

import os
import re
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
from astropy import units
from astropy.io import fits
from casacore.tables import table

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"


@contextmanager
def in_a_second_terminal(command):
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith("ready")
            yield
        finally:
            process.terminate()


def follow_the_tutorial():
    """Returns the names that its Python defined."""
    names, printed = {}, ""
    with ExitStack() as stack:
        for language, block in re.findall(
            r"^```(\w*)\n(.*?)^```", TUTORIAL.read_text(), re.S | re.M
        ):
            if language == "text":
                assert printed == block
            elif language == "python":
                exec(block, names)
            elif block.startswith("skyfacet up"):
                stack.enter_context(in_a_second_terminal(block))
            else:
                printed = subprocess.check_output(["sh", "-ec", block], text=True)
        names["cluster"].client.close()
    return names


def test_the_tutorial(tmp_path, monkeypatch):
    for name in [each for each in os.environ if each.startswith("SKYFACET_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("SKYFACET_HOME", str(tmp_path / "home"))
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    names = follow_the_tutorial()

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
