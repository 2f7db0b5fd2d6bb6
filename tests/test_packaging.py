"""A wheel must hold every file that the package reads, since users have no checkout."""

import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src/skyfacet"


def test_every_file_that_is_not_python_is_declared_as_package_data():
    settings = tomllib.loads((ROOT / "pyproject.toml").read_text())
    patterns = settings["tool"]["setuptools"]["package-data"]["skyfacet"]
    declared = {path for pattern in patterns for path in PACKAGE.glob(pattern)}
    others = {path for path in PACKAGE.rglob("*") if path.suffix not in (".py", ".pyc", ".so")}
    assert {path for path in others if path.is_file()} <= declared
