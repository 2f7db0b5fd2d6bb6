"""Apply faults to a cluster under load, and hold what its users saw against the promises.

Each command prints a verdict as JSON, and exits 0 only if every promise was kept.
"""

import logging
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyfacet.client.address import Address, parse_urls
from skyfacet.state.backends import open_store
from tests.faults import checker
from tests.faults.data import CROWDED, Shape, tight_cap
from tests.faults.history import History
from tests.faults.workload import Workload

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)

Out = Annotated[Path | None, typer.Option(help="A new folder for the history and the logs.")]
Settle = Annotated[float, typer.Option(help="Seconds in which all must end, once faults stop.")]


@app.command()
def campaign(
    seed: int = 1,
    faults: int = 40,
    cluster: Annotated[str, typer.Option(help="directory, seaweed or up.")] = "directory",
    only: Annotated[str, typer.Option(help="Kinds of fault, such as 'kill-*,cut-*'.")] = "*",
    nodes: int = 3,
    cores: int = 1,
    users: int = 3,
    overlap: Annotated[int, typer.Option(help="Faults at once.")] = 2,
    rest: Annotated[float, typer.Option(help="Mean seconds between faults.")] = 8.0,
    settle: Settle = 300.0,
    crowded: Annotated[
        bool, typer.Option(help="Parcels of chunks, many w-planes, and memory for barely one run.")
    ] = False,
    bug: Annotated[str, typer.Option(help="A bug to seed, from inside/bugs.py.")] = "",
    out: Out = None,
) -> None:
    """Start a cluster on this machine, and apply faults to it."""
    from tests.faults import sandbox
    from tests.faults.campaign import CHUNK_DELAY, Campaign
    from tests.faults.clusters import Setup

    if cluster not in ("up", "directory", "seaweed"):
        raise typer.BadParameter("The cluster is directory, seaweed or up.")
    if cluster != "up":
        sandbox.enter()
    setup = Setup(cluster, nodes, cores, chunk_delay=CHUNK_DELAY, bug=bug)
    shape = CROWDED if crowded else Shape()
    if crowded:
        setup = replace(setup, facet_memory=str(tight_cap(shape, nodes)))
    plan = Campaign(seed, setup, shape, faults, only.split(","), users, overlap, rest, settle)
    folder = _new_folder(out)
    _conclude(folder, plan.run(folder))


@app.command()
def load(
    url: Annotated[str, typer.Option(envvar="SKYFACET_URL", help="Every node's, with commas.")],
    token: Annotated[str, typer.Option(envvar="SKYFACET_TOKEN")],
    store: Annotated[str, typer.Option(help="The store's URL; credentials from AWS_*.")],
    seconds: float = 300.0,
    settle: Settle = 300.0,
    seed: int = 1,
    users: int = 4,
    pixels: int = 1024,
    chunks: int = 100,
    rows: Annotated[int, typer.Option(help="Of a typical chunk, with 16 channels.")] = 200,
    out: Out = None,
) -> None:
    """Load a cluster that runs elsewhere, while something else applies the faults."""
    folder = _new_folder(out)
    history, address = History(folder), Address(parse_urls(url), token)
    shape = Shape(pixels, chunks, rows)
    workload = Workload(address, open_store(store, create=False), history, shape, users, seed)
    workload.start()
    time.sleep(seconds)
    workload.settle(settle)
    _conclude(folder, checker.check(history))


@app.command()
def check(folder: Path) -> None:
    """Check a history that was recorded earlier."""
    _conclude(folder, checker.check(History(folder)))


def _new_folder(out: Path | None) -> Path:
    if out and out.exists() and any(out.iterdir()):
        raise typer.BadParameter(f"{out} is in use: give a new folder.")
    folder = out or Path(tempfile.mkdtemp(prefix="skyfacet-faults-"))
    print(f"The history is in {folder}", file=sys.stderr)
    return folder


def _conclude(folder: Path, verdict: checker.Verdict) -> None:
    text = msgspec.json.format(msgspec.json.encode(verdict)).decode()
    (folder / "verdict.json").write_text(text)
    print(text)
    raise typer.Exit(bool(verdict.violations))


logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
logging.getLogger("tests.faults").setLevel(logging.INFO)
app()
