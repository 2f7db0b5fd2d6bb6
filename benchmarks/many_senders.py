"""Ingest from many machines at once, each with its own Measurement Set, into SKYFACET_URL.

Run `write` and then `send` on every machine, and `rate` on the records that `send` prints.
`benchmarks.at_scale` can then image the observation and check it. docs/scaling.md has the recipe.
"""

import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import typer

from benchmarks.commands import SKYFACET
from skyfacet.api.schemas import NewObservation, SimulationRecipe
from skyfacet.cli.parsing import settings, shard
from skyfacet.client import Client
from skyfacet.client.ingest import SEVERAL_SENDERS, SenderShare, simulation_of
from skyfacet.errors import SkyfacetError
from skyfacet.formats.ms import write_simulation

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help=__doc__)
Sender = Annotated[str, typer.Option(metavar="I/N", help="This is machine I of N, from 0.")]


@dataclass(frozen=True)
class Stretch:
    """What `write` leaves beside a set, so that the answers can be checked."""

    recipe: SimulationRecipe
    visibilities: int


@dataclass(frozen=True)
class Record:
    """One sender's whole command. The last two figures are of its whole machine."""

    name: str
    sender: int
    senders: int
    visibilities: int
    began: float  # Unix time
    seconds: float
    cpu_seconds: float
    bytes_sent: int  # over the network, by the store and the service too


@app.command()
def write(
    path: Path,
    sender: Sender,
    preset: str = "karoo",
    seed: int = 0,
    changes: Annotated[list[str] | None, typer.Option("--set", metavar="NAME=NUMBER")] = None,
    cross_hands: bool = True,
) -> None:
    """Write this machine's share of a simulation's dumps, in time order."""
    recipe = SimulationRecipe(preset=preset, seed=seed, options=settings(changes or []))
    simulation = simulation_of(recipe)
    dumps = SenderShare(*shard(sender)).take(simulation.tracks.dumps)
    write_simulation(
        simulation, path, dumps=slice(dumps.start, dumps.stop), cross_hands=cross_hands
    )
    visibilities = simulation.visibilities // simulation.tracks.dumps * len(dumps)
    stretch = Stretch(recipe, visibilities)
    _label(path).write_bytes(msgspec.json.encode(stretch, enc_hook=SimulationRecipe.model_dump))


@app.command()
def send(
    path: Path,
    name: str,
    sender: Sender,
    start_at: Annotated[float, typer.Option(help="A Unix time, so that all begin together.")] = 0,
) -> None:
    """Time `skyfacet ingest` of the set, and print a record. Run it again to resume."""
    label = _label(path).read_bytes()
    stretch = msgspec.json.decode(label, type=Stretch, dec_hook=lambda kind, raw: kind(**raw))
    number, senders = shard(sender)
    with Client() as client:  # as the command would open it, but with the recipe
        new = NewObservation(
            owner=client.owner,
            pointing=simulation_of(stretch.recipe).pointing,
            fingerprint=SEVERAL_SENDERS,
            recipe=stretch.recipe,
            senders=senders,
        )
        client.open(name, new)
    time.sleep(max(0, start_at - time.time()))
    began, busy, sent = time.time(), busy_seconds(), _bytes_sent()
    command = [*SKYFACET, "ingest", str(path), "--name", name, "--sender", sender]
    if status := subprocess.run(command, stdout=sys.stderr, check=False).returncode:
        sys.exit(status)
    costs = time.time() - began, busy_seconds() - busy, _bytes_sent() - sent
    record = Record(name, number, senders, stretch.visibilities, began, *costs)
    print(msgspec.json.encode(record).decode())


@app.command()
def rate(files: list[Path]) -> None:
    """Print each ingest's rate, from its first sender's start to its last one's end."""
    decoder = msgspec.json.Decoder(Record)
    records = [each for file in files for each in decoder.decode_lines(file.read_bytes())]
    records.sort(key=lambda each: (each.senders, each.name))
    base = 0.0
    for name, group in groupby(records, lambda each: each.name):
        own = list(group)
        if sorted(each.sender for each in own) != list(range(own[0].senders)):
            sys.exit(f"{name} needs one record from each of its {own[0].senders} senders.")
        visibilities = sum(each.visibilities for each in own)
        seconds = max(each.began + each.seconds for each in own) - min(each.began for each in own)
        per_node = 8e-6 * visibilities / seconds / len(own)
        base, median = base or per_node, statistics.median(each.seconds for each in own)
        print(
            f"{name}: {len(own)} senders, {8e-9 * visibilities:.1f} GB in {seconds:.1f} s (median "
            f"sender {median:.1f} s) = {per_node:.0f} MB/s a node, {per_node / base:.0%} of the "
            "smallest's; for each visibility "
            f"{1e9 * sum(each.cpu_seconds for each in own) / visibilities:.0f} ns of processor and "
            f"{sum(each.bytes_sent for each in own) / visibilities:.1f} bytes sent"
        )


def _label(path: Path) -> Path:
    return path.with_name(f"{path.name}.json")


def busy_seconds() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq


def _bytes_sent() -> int:
    """Through the busiest interface, since a tunnel's bytes also count on the one beneath it."""
    counters = psutil.net_io_counters(pernic=True)
    return max((each.bytes_sent for name, each in counters.items() if name != "lo"), default=0)


if __name__ == "__main__":
    try:
        app()
    except SkyfacetError as failure:
        sys.exit(str(failure))
