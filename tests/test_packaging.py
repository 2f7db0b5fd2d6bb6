"""A wheel must hold every file that the package reads, and work with libraries yet to come."""

import ast
import sys
import tomllib
from collections.abc import Iterator
from importlib.metadata import packages_distributions
from pathlib import Path

from packaging.requirements import Requirement

from tests.support.clusters import embedded_engine
from tests.support.commands import Shell

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src/skyfacet"
SETTINGS = tomllib.loads((ROOT / "pyproject.toml").read_text())

PRIVATE_BY_UNDERSCORE = {"astropy", "matplotlib", "numpy", "rich", "scipy", "starlette", "fastapi"}
"""These libraries promise to keep every module whose name has no leading underscore."""

DOCUMENTED_MODULES = set(
    """anyio.from_thread
    casacore.tables ducc0.wgridder obstore.exceptions obstore.store prometheus_client.core
    prometheus_client.multiprocess prometheus_client.registry pythonjsonlogger.json redis.backoff
    redis.retry zarr.codecs zarr.storage""".split()  # noqa: SIM905
)
"""Of other libraries, the inner modules that their manuals describe. Look before you add one."""

PRIVATE_ATTRIBUTES = {"_ssl": "pyopenssl", "_py_driver_sys_path": "ray"}
"""The private attributes of libraries' objects that are used, and whose they are."""

_OF_PYTHON = {"_exit", "_name", "_replace", "_asdict", "_fields", "_make", "_field_defaults"}


def test_every_file_that_is_not_python_is_declared_as_package_data():
    patterns = SETTINGS["tool"]["setuptools"]["package-data"]["skyfacet"]
    declared = {path for pattern in patterns for path in PACKAGE.glob(pattern)}
    others = {path for path in PACKAGE.rglob("*") if path.suffix not in (".py", ".pyc", ".so")}
    assert {path for path in others if path.is_file()} <= declared


def _nodes() -> Iterator[ast.AST]:
    for path in PACKAGE.rglob("*.py"):
        yield from ast.walk(ast.parse(path.read_text()))


def _bounded() -> set[str]:
    project = SETTINGS["project"]
    needed = map(Requirement, project["dependencies"] + project["optional-dependencies"]["zarr"])
    return {each.name for each in needed if {by.operator for by in each.specifier} & {"<", "=="}}


def test_a_library_whose_undocumented_modules_are_imported_is_bounded():
    imported = set()
    for node in _nodes():
        if isinstance(node, ast.Import):
            imported |= {(each.name, "") for each in node.names}
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            imported |= {(node.module, each.name) for each in node.names}
    bounded, owners, unsafe = _bounded(), packages_distributions(), set()
    for module, name in imported:
        library = module.partition(".")[0]
        if library in {"skyfacet", *sys.stdlib_module_names}:
            continue
        is_known = library in PRIVATE_BY_UNDERSCORE or module in {library, *DOCUMENTED_MODULES}
        is_public = is_known and "._" not in f"{module}.{name}"
        if not (is_public or bounded & {each.lower() for each in owners.get(library, ())}):
            unsafe.add(module)
    assert not unsafe


def test_a_library_whose_private_attributes_are_used_is_bounded():
    used, ours = set(), set()
    for node in _nodes():
        match node:
            case ast.Attribute(attr=name, ctx=ast.Load()):
                used.add(name)
            case ast.Attribute(attr=name, value=ast.Name(id="self" | "cls")):
                ours.add(name)
            case ast.Attribute(attr=name):
                used.add(name)
            case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name):
                ours.add(name)
            case ast.ClassDef(name=name) | ast.Name(id=name, ctx=ast.Store()):
                ours.add(name)
    private = {name for name in used - ours if name.startswith("_") and not name.endswith("__")}
    assert private - _OF_PYTHON == set(PRIVATE_ATTRIBUTES)
    assert set(PRIVATE_ATTRIBUTES.values()) <= _bounded()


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
