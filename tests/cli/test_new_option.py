"""The one line that CONTRIBUTING.md adds gives an option everywhere that it says."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
CHECKS = """
import inspect
from typer.testing import CliRunner
from skyfacet.api.schemas import NewInvert
from skyfacet.cli import app, settings
from skyfacet.client import Cleaning, cycles, options
from skyfacet.client.notebook import Cluster

for job in ("invert", "selfcal"):
    assert "--max-flux" in CliRunner().invoke(app, [job, "--help"]).output
    assert "max_flux" in inspect.signature(getattr(Cluster, job)).parameters

@options.with_options
def job(*, cleaning: options.AnyCleaning):
    return cleaning

cleaning = job(niter=9, max_flux="2mJy")
assert cleaning == Cleaning(niter=9, max_flux=0.002)
assert settings.as_options({"cleaning": vars(cleaning)})["max-flux"] == 0.002
assert cycles.cycles(2, Cleaning(), {}, ["2:max_flux=2Jy"])[1].cleaning.max_flux == 2
field = NewInvert.model_json_schema()["$defs"]["Cleaning"]["properties"]["max_flux"]
assert field["description"].startswith("Stop at this flux")
"""


def test_one_declaration_makes_an_option(tmp_path: Path) -> None:
    [line] = re.findall(r"^max_flux: .*\n", (ROOT / "CONTRIBUTING.md").read_text(), re.MULTILINE)
    package = shutil.copytree(ROOT / "src" / "skyfacet", tmp_path / "skyfacet")
    module = package / "science" / "deconvolution" / "__init__.py"
    module.write_text(module.read_text().replace("    afresh:", f"    {line}    afresh:", 1))
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    subprocess.run([sys.executable, "-c", CHECKS], env=environment, check=True)
