"""A wheel must hold every file that the package reads, since users have no checkout."""

import tomllib
from pathlib import Path

from tests.support.clusters import embedded_engine
from tests.support.commands import Shell

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src/skyfacet"


def test_every_file_that_is_not_python_is_declared_as_package_data():
    settings = tomllib.loads((ROOT / "pyproject.toml").read_text())
    patterns = settings["tool"]["setuptools"]["package-data"]["skyfacet"]
    declared = {path for pattern in patterns for path in PACKAGE.glob(pattern)}
    others = {path for path in PACKAGE.rglob("*") if path.suffix not in (".py", ".pyc", ".so")}
    assert {path for path in others if path.is_file()} <= declared


def test_self_calibration_needs_none_of_the_optional_packages(tmp_path):
    hiding = "import sys\nsys.modules.update(xarray=None, zarr=None, pandas=None)\n"
    (tmp_path / "sitecustomize.py").write_text(hiding)
    shell = Shell(tmp_path / "home", tmp_path, PYTHONPATH=str(tmp_path))
    tiny = "--set antennas=12 --set dumps=4 --set channels=4 --set size=64 --set gain_phase=20"
    with embedded_engine(tmp_path / "home"):
        image = shell.run(f"simulate standin --name a --ms obs.ms {tiny}").split("invert a")[1]
        assert "pip install" in shell.refusal(f"invert a {image} -o sky.zarr")
        shell.run(f"selfcal obs.ms {image} -o sky.fits --to-ms obs.ms")
    assert (tmp_path / "sky-gains.h5").exists() and (tmp_path / "sky-gains.png").exists()
