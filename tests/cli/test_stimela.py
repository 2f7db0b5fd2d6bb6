"""The example recipe, run by Stimela itself with the cabs that `skyfacet cabs` prints."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import yaml
from astropy.io import fits
from casacore.tables import table

from skyfacet.formats.ms import write_simulation
from tests.cli.test_main_job import IMAGE, SIMULATION
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell

STIMELA = Path(sys.prefix, "stimela/bin/stimela")
RECIPE = Path(__file__).parents[2] / "examples/stimela-recipe.yml"


def test_a_recipe_cleans_and_predicts(tmp_path):
    assert STIMELA.exists(), "Stimela has an environment of its own: `make test` sets it up"
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    home = tmp_path / "home"
    (tmp_path / "cabs.yml").write_text(Shell(home, tmp_path).run("cabs"))
    _, size, _, scale = IMAGE.split()
    command = [STIMELA, "run", "cabs.yml", RECIPE, "ms=obs.ms"]
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    variables = {"PATH": path, "SKYFACET_HOME": str(home), "HOME": str(tmp_path)}
    with embedded_engine(home):
        done = subprocess.run(
            [*command, f"size={size}", f"scale={scale}"],
            cwd=tmp_path,
            env=os.environ | variables,
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    history = "".join(fits.getheader(tmp_path / "sky.fits")["HISTORY"])
    assert "negative = false" in history and "briggs" in history
    with table(str(tmp_path / "obs.ms"), ack=False) as main:
        data, model = (main.getcol(name)[..., 0] for name in ("DATA", "MODEL_DATA"))
    assert np.linalg.norm(data - model) < np.linalg.norm(data)


def test_gains_may_be_one_or_several(tmp_path):
    cabs = Shell(tmp_path / "home", tmp_path).run("cabs")
    (tmp_path / "cabs.yml").write_text(cabs.replace("command: skyfacet", "command: echo"))
    given = {"one": "r1", "two": ["r2", "r3"]}
    steps = {
        name: {"cab": "skyfacet.invert", "params": {"names": ["obs"], "gains": gains}}
        for name, gains in given.items()
    }
    (tmp_path / "recipe.yml").write_text(yaml.safe_dump({"recipe": {"steps": steps}}))
    variables = os.environ | {"HOME": str(tmp_path), "COLUMNS": "200"}
    said = subprocess.check_output(
        [STIMELA, "run", "cabs.yml", "recipe.yml"], cwd=tmp_path, env=variables, text=True
    )
    assert "--gains r1 obs" in said and "--gains r2 --gains r3 obs" in said


def test_a_switch_that_may_be_on_by_itself_can_be_turned_off(tmp_path):
    cabs = yaml.safe_load(Shell(tmp_path / "home", tmp_path).run("cabs"))["cabs"]
    inputs = cabs["skyfacet.selfcal"]["inputs"]
    assert inputs["no-multiscale"]["dtype"] == "bool"
    assert inputs["multiscale"]["choices"] == [True]  # since Stimela would drop a false
