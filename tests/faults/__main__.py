"""Apply faults to a cluster under load, and hold what its users saw against the promises.

Each command prints its verdict, and exits 0 only if every promise was kept.
"""

import logging
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyfacet.client.address import Address, parse_urls
from tests.faults.checker import Verdict
from tests.faults.data import CROWDED, Shape, tight_cap
from tests.faults.load import AuditUsers, Load, Users, judge

CHUNK_DELAY = 0.25
"""Stretches a small run over several seconds, so that faults land in the middle of it."""

AUDIT_CHUNK_DELAY = 0.1
"""The audit's runs have many steps, and they keep every other run waiting too."""

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)

Out = Annotated[Path | None, typer.Option(help="A new folder for the history and the logs.")]
Settle = Annotated[float, typer.Option(help="Seconds in which all must end, once faults stop.")]
Audit = Annotated[bool, typer.Option(help="Add the users and the judge of tests/audit.")]
AuditCount = Annotated[int, typer.Option(help="Of the audit's users.")]


@app.command()
def campaign(
    seed: int = 1,
    faults: int = 40,
    cluster: Annotated[str, typer.Option(help="directory, ceph, s3, up or plain.")] = "directory",
    only: Annotated[str, typer.Option(help="Kinds of fault, such as 'kill-*,cut-*'.")] = "*",
    nodes: int = 3,
    cores: int = 1,
    users: int = 3,
    audit: Audit = True,
    imagers: AuditCount = AuditUsers.imagers,
    astronomers: AuditCount = AuditUsers.astronomers,
    calibrators: AuditCount = AuditUsers.calibrators,
    pushers: AuditCount = AuditUsers.pushers,
    specialists: AuditCount = AuditUsers.specialists,
    cubers: AuditCount = AuditUsers.cubers,
    followers: AuditCount = AuditUsers.followers,
    mosaickers: AuditCount = AuditUsers.mosaickers,
    polarimetrists: AuditCount = AuditUsers.polarimetrists,
    continuers: AuditCount = AuditUsers.continuers,
    operators: Annotated[
        bool, typer.Option(help="Add the audit's users who export corrected data and scrub.")
    ] = AuditUsers.operators,
    aim: Annotated[
        str, typer.Option(help="With 'predict', faults wait for a predict to be part saved.")
    ] = AuditUsers.aim,
    strand: Annotated[
        str, typer.Option(help="Cut the 'leader' or a 'worker' from Ceph for good.")
    ] = "",
    facet_memory: str = "3GiB",
    overlap: Annotated[int, typer.Option(help="Faults at once.")] = 2,
    rest: Annotated[float, typer.Option(help="Mean seconds between faults.")] = 8.0,
    settle: Settle = 300.0,
    crowded: Annotated[
        bool, typer.Option(help="Parcels of chunks, many w-planes, and memory for barely one run.")
    ] = False,
    vast: Annotated[
        bool, typer.Option(help="Treat runs as vast: shards, and plans and checks on workers.")
    ] = False,
    vast_planes: Annotated[
        bool, typer.Option(help="Make cubes' planes in strips, with their images in the store.")
    ] = False,
    tight: Annotated[
        bool, typer.Option(help="Leave the store only the room that is kept for accepted runs.")
    ] = False,
    upgrades: Annotated[bool, typer.Option(help="Keep giving the nodes new builds.")] = False,
    claims: Annotated[
        bool, typer.Option(help="Fail unless faults met all that these options are there to test.")
    ] = True,
    bug: Annotated[str, typer.Option(help="A bug to seed, from inside/bugs.py.")] = "",
    out: Out = None,
) -> None:
    """Start a cluster on this machine, and apply faults to it."""
    from tests.faults import sandbox
    from tests.faults.campaign import Campaign
    from tests.faults.claims import claims_of, features_used_by, held_to
    from tests.faults.clusters import Setup

    if cluster not in ("plain", "up", "directory", "ceph", "s3"):
        raise typer.BadParameter("The cluster is directory, ceph, s3, up or plain.")
    audit = audit and not crowded  # there is no memory for the audit's runs
    if tight and (cluster != "directory" or not audit):
        raise typer.BadParameter("--tight needs the audit, and --cluster directory.")
    if upgrades and (cluster in ("plain", "up") or not audit):
        raise typer.BadParameter("--upgrades needs the audit, and nodes on separate hosts.")
    if strand and cluster != "ceph":
        raise typer.BadParameter("A node can be stranded only with --cluster ceph.")
    if cluster not in ("plain", "up"):
        sandbox.enter()
    delay = AUDIT_CHUNK_DELAY if audit else CHUNK_DELAY
    setup = Setup(cluster, nodes, cores, facet_memory=facet_memory, chunk_delay=delay, bug=bug)
    setup = replace(setup, vast=vast, vast_planes=vast_planes, tight=tight, upgrades=upgrades)
    shape = CROWDED if crowded else Shape()
    if crowded:
        cap = tight_cap(shape, nodes)
        setup, shape = replace(setup, facet_memory=str(cap)), replace(shape, room=(nodes, cap))
    team = AuditUsers(imagers, astronomers, calibrators, pushers, specialists, operators, aim)
    team = replace(team, cubers=cubers, followers=followers, mosaickers=mosaickers)
    team = replace(team, polarimetrists=polarimetrists, continuers=continuers)
    everyone = Users(users, shape, team if audit else None)
    plan = Campaign(seed, setup, everyone, faults, only.split(","), overlap, rest, settle, strand)
    plan = replace(plan, features=features_used_by(everyone.audit) if claims else ())
    folder = new_folder(out)
    owed = claims_of(setup, everyone.audit) if claims else []
    conclude(folder, held_to(owed, plan.run(folder)))


@app.command()
def load(
    url: Annotated[str, typer.Option(envvar="SKYFACET_URL", help="Every node's, with commas.")],
    token: Annotated[str, typer.Option(envvar="SKYFACET_TOKEN")],
    store: Annotated[str, typer.Option(help="The store's URL; credentials from AWS_*.")],
    catalog: Annotated[str, typer.Option(help="The catalog's URL, which the audit reads.")] = "",
    seconds: float = 300.0,
    settle: Settle = 300.0,
    seed: Annotated[int, typer.Option(help="A new one for each load on the same cluster.")] = 1,
    users: int = 4,
    audit: Audit = True,
    imagers: AuditCount = AuditUsers.imagers,
    astronomers: AuditCount = AuditUsers.astronomers,
    calibrators: AuditCount = AuditUsers.calibrators,
    pushers: AuditCount = AuditUsers.pushers,
    specialists: AuditCount = AuditUsers.specialists,
    pixels: int = 1024,
    chunks: int = 100,
    rows: Annotated[int, typer.Option(help="Of a typical chunk, with 16 channels.")] = 200,
    fault_log: Annotated[
        Path | None, typer.Option(help="Where the logs of a timetable will be, joined, by the end.")
    ] = None,
    out: Out = None,
) -> None:
    """Load a cluster that runs elsewhere, while something else applies the faults."""
    if audit and not catalog:
        raise typer.BadParameter("Give --catalog, or else --no-audit.")
    folder, address = new_folder(out), Address(parse_urls(url), token)
    team = AuditUsers(imagers, astronomers, calibrators, pushers, specialists) if audit else None
    work = Load(
        folder, Users(users, Shape(pixels, chunks, rows), team), seed, address, store, catalog
    )
    work.start()
    work.wait(seconds)
    print("The faults must have stopped by now.", file=sys.stderr)
    work.settle(settle)
    if fault_log and fault_log.exists():
        work.note_logged_faults(fault_log)
    print("Everything has been read once more, and is being judged.", file=sys.stderr)
    conclude(folder, judge(folder))


@app.command()
def check(folder: Path) -> None:
    """Judge the records of an earlier campaign or load again."""
    conclude(folder, judge(folder))


@app.command()
def commands(seed: int = 1, out: Out = None) -> None:
    """Try files and the command line: exit codes, bad input, kills, and jobs with no service."""
    from tests.audit.commands import Stranger

    raise typer.Exit(not Stranger(new_folder(out).absolute() / "audit", seed).try_everything())


@app.command()
def corners(seed: int = 1, out: Out = None) -> None:
    """Try the rare cases that were found by reading the code."""
    from tests.audit.corners import Corners

    raise typer.Exit(not Corners(new_folder(out).absolute(), seed).try_everything())


def new_folder(out: Path | None) -> Path:
    if out and out.exists() and any(out.iterdir()):
        raise typer.BadParameter(f"{out} is in use: give a new folder.")
    folder = out or Path(tempfile.mkdtemp(prefix="skyfacet-faults-"))
    print(f"The history is in {folder}", file=sys.stderr)
    return folder


def conclude(folder: Path, verdict: Verdict) -> None:
    text = msgspec.json.format(msgspec.json.encode(verdict)).decode()
    (folder / "verdict.json").write_text(text)
    print(text)
    raise typer.Exit(bool(verdict.violations))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logging.getLogger("tests.faults").setLevel(logging.INFO)
    app()
