"""What every benchmark takes on its command line: the data, and the cluster to run on."""

import argparse
import os
import secrets
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from pydantic import ByteSize, TypeAdapter

from skyfacet.api.schemas import SimulationRecipe
from skyfacet.cli.parsing import settings
from skyfacet.client import Client
from skyfacet.node.local import temporary_cluster
from skyfacet.simulate import PRESETS
from skyfacet.system.machine import usable_cores

SHAPES: dict[str, dict[str, float]] = {
    "snapshot": {"dumps": 1, "antennas": 360, "size": 4096},
    "sparse": {"dumps": 4, "size": 5632},  # 4 visibilities a pixel
    "few-channels": {"channels": 4, "dumps": 1280, "size": 2048},
    "32-channels": {"channels": 32, "dumps": 160, "size": 2048},
}
"""Variants of `standin` with about 1e8 visibilities, which are hard in other ways."""


def parser(description: str | None, shapes: bool = False) -> argparse.ArgumentParser:
    """With `shapes`, the preset may also be one of `SHAPES`, which only `recipes` understands."""
    parser = cluster_parser(description)
    parser.add_argument("preset", choices=[*PRESETS, *(SHAPES if shapes else ())])
    _add_changes_of_data(parser)
    return parser


def standing_parser(description: str | None, nodes: int) -> argparse.ArgumentParser:
    """For a benchmark that runs once, on data of its own: see `changed_recipe`."""
    parser = argparse.ArgumentParser(description=description)
    _add_changes_of_data(parser)
    _add_cluster(parser, nodes)
    return parser


def _add_changes_of_data(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--seed", type=int, default=secrets.randbelow(10**9), help="(default: a new one)")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change the preset")


def cluster_parser(description: str | None) -> argparse.ArgumentParser:
    """For a benchmark that brings its own data."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--repeats", type=int, default=1)
    _add_cluster(parser, min(4, usable_cores()))
    return parser


def _add_cluster(parser: argparse.ArgumentParser, nodes: int) -> None:
    add, size = parser.add_argument, TypeAdapter(ByteSize).validate_python
    add("--nodes", type=int, default=nodes, help="of a local cluster")
    add("--cores-per-node", type=int, help="(default: share out the machine)")
    add("--gridder-memory", type=size, metavar="SIZE", help="the cap on each, such as 900MiB")
    add("--facet-memory", type=size, metavar="SIZE", help="the cap on each facet worker")
    add("--scratch", type=Path, help="a folder on the disk to use (default: the temporary one)")


def changed_recipe(
    arguments: argparse.Namespace, preset: str, options: dict[str, float]
) -> SimulationRecipe:
    """Return a benchmark's own data, with the command's seed and changes."""
    options = options | settings(arguments.set)
    return SimulationRecipe(preset=preset, seed=arguments.seed, options=options)


def recipes(arguments: argparse.Namespace) -> Iterator[SimulationRecipe]:
    """New data for each repeat."""
    preset = "standin" if arguments.preset in SHAPES else arguments.preset
    options = SHAPES.get(arguments.preset, {}) | settings(arguments.set)
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        yield SimulationRecipe(preset=preset, seed=seed, options=options)


def local_cores(arguments: argparse.Namespace) -> int:
    return arguments.nodes * (arguments.cores_per_node or max(usable_cores() // arguments.nodes, 1))


@contextmanager
def scratch(arguments: argparse.Namespace) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="skyfacet-", dir=arguments.scratch) as folder:
        yield Path(folder).absolute()


@contextmanager
def confined(cores: int) -> Iterator[None]:
    """Keep this process to the first `cores` cores. What it starts stays there for good."""
    allowed = sorted(os.sched_getaffinity(0))
    _keep_threads_to(allowed[:cores])
    try:
        yield
    finally:
        _keep_threads_to(allowed)


def _keep_threads_to(cores: list[int]) -> None:
    for thread in Path("/proc/self/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


@contextmanager
def local_service(
    arguments: argparse.Namespace, home: Path, catalog: str | None = None
) -> Iterator[Client]:
    """Facet workers, APIs and the coordinator get no cores beyond the gridders', so that a figure
    per core counts all the work."""
    cores = local_cores(arguments)
    cluster = temporary_cluster(
        home,
        catalog=catalog,
        nodes=arguments.nodes,
        cores_per_node=cores // arguments.nodes,
        gridder_memory=arguments.gridder_memory and int(arguments.gridder_memory),
        facet_memory=arguments.facet_memory and int(arguments.facet_memory),
    )
    with ExitStack() as stack:
        with confined(cores):
            stack.enter_context(cluster)
        yield stack.enter_context(Client(home=home))


@contextmanager
def service(arguments: argparse.Namespace, home: Path | None = None) -> Iterator[Client]:
    """The cluster at SKYFACET_URL, or else a new one here, in `home` or a temporary folder."""
    if os.environ.get("SKYFACET_URL"):
        with Client() as client:
            yield client
    else:
        with scratch(arguments) as folder, local_service(arguments, home or folder) as client:
            yield client
