"""Record what users see under faults, and judge it. Exits 0 only if every promise was kept."""

import json
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from fnmatch import fnmatch
from pathlib import Path
from random import Random
from types import SimpleNamespace

import typer

from skyfacet.state.backends import open_catalog
from tests.audit.calibrators import start_calibrators
from tests.audit.corners import Corners
from tests.audit.outsider import Outsider, family, send
from tests.audit.team import Team
from tests.audit.team_judge import TeamJudge
from tests.audit.users import Line, Load, Record

SETTLE_SECONDS = 300

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command()
def signals(
    folder: Path,
    seed: int,
    seconds: float = 300,
    rest: float = 12,
    imagers: int = 3,
    astronomers: int = 3,
    calibrators: int = 2,
    cores: int = 1,
    facet_memory: str = "3GiB",
) -> None:
    """Plain `skyfacet up`, with nothing of ours inside it, and signals from outside."""
    record = Record(folder)
    flags = f"--facet-memory={facet_memory}", f"--cores-per-node={cores}"
    outsider = Outsider(folder.absolute() / "home", *flags)
    outsider.up()
    try:
        load, dice = Team(record, *outsider.access()), Random(seed)

        def strike() -> str:
            if dice.random() < 0.2:
                return load.drain(dice, lambda node: send(family(node["pid"]), signal.SIGKILL))
            return outsider.strike(dice, record)

        load.start(seed, imagers)
        load.start_team(seed, astronomers)
        start_calibrators(load, seed, calibrators)
        _campaign(load, seed, seconds, rest, [strike])
    finally:
        outsider.cluster.terminate()
        if survivors := outsider.survivors(20):
            record.note("trouble", problem=f"Left behind: {survivors}")
    judge(folder)


@app.command()
def network(
    folder: Path,
    seed: int,
    seconds: float = 300,
    rest: float = 12,
    store: str = "directory",
    imagers: int = 3,
    astronomers: int = 3,
    calibrators: int = 2,
    cores: int = 1,
    only: str = "[!d]*",
    bug: str = "",
    strand: str = "",
    aim: str = "",
) -> None:
    """Nodes and etcd in network namespaces, with drains and two faults of `tests.faults` at once.

    With `--store seaweed`, `--strand leader` or `worker` cuts one node from the store for good.
    With `--aim predict`, faults wait for a predict to be part saved, and not for another run.
    """
    from tests.faults import clusters, faults, sandbox

    sandbox.enter()
    record = Record(folder)
    setup = clusters.Setup(store, cores=cores, chunk_delay=0.1, bug=bug)
    with clusters.make_cluster(folder / "cluster", setup) as site, ExitStack() as cuts:
        address = site.locate()
        load = Team(record, address.urls, address.token, open_catalog(site.catalog_url), site.store)
        blackouts = SimpleNamespace(add=lambda event: record.note("blackout", start=event.start))
        workload = SimpleNamespace(history=blackouts)

        def lane(exclusive: bool) -> Callable[[], str]:
            """Faults that could together destroy every copy are all in one lane."""
            dice = Random(f"{seed}/{exclusive}")
            names = [
                name
                for name, kind in faults.FAULTS.items()
                if store in kind.clusters
                and bool(kind.holds) == exclusive
                and any(fnmatch(name, pattern) for pattern in only.split(","))
            ]
            deck = iter(dice.sample(names, len(names)) * 100)

            def strike() -> str:
                while True:
                    with suppress(faults.MissedError):
                        faults.FAULTS[name := next(deck)].strike(faults.Scene(site, workload, dice))
                        return name

            return strike

        def restart(node: Line) -> None:
            send(site.node_processes(node["name"]), signal.SIGKILL)
            time.sleep(1)
            site.start_nodes()

        def drain() -> str:
            time.sleep(2 * rest)
            return load.drain(dice, restart)

        dice, load.aim = Random(seed), aim or load.aim
        load.start(seed, imagers)
        load.start_team(seed, astronomers)
        start_calibrators(load, seed, calibrators)
        if strand:
            load.midway.wait(60)
            name = next(n for n in site.names if (n == site.leader()) == (strand == "leader"))
            host, gateways = site.nodes[name].host, [each.host for each in site.gateways]
            cuts.enter_context(site.network.parted([host], gateways))
            load.urls = [url for url in load.urls if f"/{host.address}:" not in url]
            record.note("fault", kind=f"strand-{strand}")
        _campaign(load, seed, seconds, rest, [lane(False), lane(True), drain], site.start_nodes)
    judge(folder)


@app.command()
def commands(folder: Path, seed: int) -> None:
    """Files and the command line: exit codes, bad input, kills, and jobs with no service."""
    from tests.audit.commands import Stranger

    raise typer.Exit(not Stranger(folder.absolute(), seed).try_everything())


@app.command()
def corners(folder: Path, seed: int) -> None:
    """Cases that were made from reading the code."""
    raise typer.Exit(not Corners(folder.absolute(), seed).try_everything())


@app.command()
def judge(folder: Path) -> None:
    """Judge a record that was made earlier."""
    found = TeamJudge(folder)
    verdict = {name: getattr(found, name) for name in ("problems", "worst", "faults", "evidence")}
    (folder / "verdict.json").write_text(text := json.dumps(verdict, indent=1))
    print(text if len(text) < 9000 else f"{text[:6000]}\n...\n{text[-2000:]}")
    raise typer.Exit(bool(found.problems))


def _campaign(
    load: Load,
    seed: int,
    seconds: float,
    rest: float,
    lanes: list[Callable[[], str]],
    heal: Callable[[], None] = lambda: None,
) -> None:
    deadline = time.monotonic() + seconds

    def apply(strike: Callable[[], str]) -> None:
        dice = Random(f"{seed}/{lanes.index(strike)}")
        while (start := time.monotonic() + dice.uniform(0, 2 * rest)) < deadline:
            time.sleep(max(0, start - time.monotonic()))
            load.midway.clear()
            load.midway.wait(rest)
            runs = sorted(load.awaited.copy())
            load.record.note("fault", start=time.monotonic(), runs=runs, kind=strike())

    with ThreadPoolExecutor(len(lanes)) as pool:
        list(pool.map(apply, lanes))
    heal()
    load.finish(SETTLE_SECONDS)


app()
