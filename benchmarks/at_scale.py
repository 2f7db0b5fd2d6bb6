"""Passes too large for one machine to hold or to check, on the cluster at SKYFACET_URL.

Records and samples go to the standard output as lines of JSON. docs/scaling.md has the recipes.
"""

import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from pathlib import Path

import msgspec
import numpy as np
import typer

from benchmarks import points
from benchmarks.checks import PROMISED_ERROR
from benchmarks.cycle import Cycle
from benchmarks.main_job import figures
from skyfacet.api.schemas import CHECKPOINT_SECONDS
from skyfacet.cli.parsing import shard
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.client.models import upload_model
from skyfacet.errors import SkyfacetError

SUSTAINED_SECONDS = 180.0
_TRACE_SECONDS = 2.0

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help=__doc__)
say = partial(print, file=sys.stderr, flush=True)


@dataclass(frozen=True)
class Record:
    run: str
    kind: str
    preset: str
    generated: bool  # the input was made as it streamed, and not read from the store
    nodes: int
    cores: int
    submitted: float
    planning_seconds: float
    seconds: float  # from submit to complete, planning included
    plan: dict[str, float]
    statistics: dict[str, float]
    trace: list[tuple[float, int, float]]  # seconds, visibilities gridded, share in every facet

    @property
    def rate(self) -> float:
        return self.plan["visibilities"] / self.seconds

    def sustained(self) -> float | None:
        """The best rate over three minutes before any work is lost, so that no replay counts."""
        if not self.trace:
            return None
        times, gridded, streamed = np.transpose(self.trace)
        setbacks = times[:-1][np.diff(streamed) < 0]
        starts = times[times + SUSTAINED_SECONDS <= setbacks.min(initial=times[-1])]
        done = np.interp([starts, starts + SUSTAINED_SECONDS], times, gridded)
        return float((done[1] - done[0]).max()) / SUSTAINED_SECONDS if len(starts) else None


@app.command()
def invert(name: str, repeats: int = 1, checkpoint_seconds: float = CHECKPOINT_SECONDS) -> None:
    """Invert a simulated observation, and check its counts. `sample` checks its pixels."""
    with Client() as client:
        cycle = _cycle(client, name, RunOptions(checkpoint_seconds=checkpoint_seconds))
        plan = cycle.plan()
        for _ in range(repeats):
            _measure(
                cycle, plan, lambda: client.invert(name, cycle.simulation.image, cycle.options)
            )


@app.command()
def sample(runs: list[str], share: str = "0/1") -> None:
    """Pixels of every N-th facet beside their direct sums. Give each machine its own share, I/N."""
    with Client() as client:
        client.nodes()
        for run in runs:
            for each in points.sample_facets(client, run, shard(share)):
                print(msgspec.json.encode(each).decode())


@app.command()
def judge(files: list[Path]) -> None:
    """The error of each run, from all that `sample` printed. Needs no cluster."""
    decoder = msgspec.json.Decoder(points.FacetSample)
    samples = [each for file in files for each in decoder.decode_lines(file.read_bytes())]
    worst = 0.0 if samples else np.inf
    for run, group in groupby(sorted(samples, key=lambda each: each.run), lambda each: each.run):
        own = list(group)
        overall, faint = points.image_errors(own)
        pixels = sum(len(each.found) for each in own)
        say(f"{run}: {pixels} pixels of {len(own)} facets, error {overall:.1e}, faint {faint:.1e}")
        worst = max(worst, overall, faint)
    _require(worst)


@app.command()
def predict(name: str) -> None:
    """Predict a model of points in every facet, and check the counts and the values."""
    with Client() as client:
        cycle = _cycle(client, name, RunOptions())
        plan = cycle.plan()
        sparse = points.SparseModel(cycle.recipe, int(plan["facets"]), int(plan["facet_pixels"]))
        model = upload_model(client, sparse.model, cycle.simulation.pointing, None)
        run = _measure(cycle, plan, lambda: client.predict(name, model))
        say(f"  error {(error := sparse.error(client, run.id)):.1e}")
    _require(error)


def _cycle(client: Client, name: str, options: RunOptions) -> Cycle:
    recipe = client.observation(name).recipe
    if recipe is None:
        sys.exit(f"{name} was not simulated, so it cannot be checked.")
    return Cycle(client, recipe, options, name)


def _measure(cycle: Cycle, plan: dict[str, float], submit: Callable[[], RunStatus]) -> RunStatus:
    trace: list[tuple[float, int, float]] = []

    def watch(status: RunStatus | None) -> None:
        if not (status and (live := status.live)):
            return
        now = round(live.updated - submitted, 1)
        if not trace or now >= trace[-1][0] + _TRACE_SECONDS:
            trace.append((now, live.gridded, round(live.streamed, 4)))
            say(
                f"{now:6.0f} s  {live.rate:.2e}/s  streamed {live.streamed:.1%}, durable "
                f"{status.progress:.1%}, on {len(live.placement)} nodes; {live.waiting_for}"
            )

    say(figures(plan))
    began, submitted = time.monotonic(), time.time()
    id = submit().id
    planned = time.monotonic()
    run = cycle.client.wait(id, watch=watch)
    record = Record(
        run=id,
        kind=run.kind,
        preset=cycle.recipe.preset,
        seconds=round(time.monotonic() - began, 2),
        planning_seconds=round(planned - began, 2),
        generated=cycle.client.observation(cycle.name).streamed,
        nodes=len(cycle.nodes),
        cores=cycle.cores,
        submitted=submitted,
        plan=plan,
        statistics=run.statistics,
        trace=trace,
    )
    cycle.require_exact_counts(run, int(plan["facets"]))
    print(msgspec.json.encode(record).decode(), flush=True)
    say(f"{id}, counts exact\n{cycle.anatomy(run, record.seconds, plan)}")
    say(cycle.timing(f"{run.kind}{' of generated input' * record.generated}", record.seconds))
    if sustained := record.sustained():
        say(f"  sustained for {SUSTAINED_SECONDS:.0f} s: {sustained:.3g} visibilities/s")
    return run


def _require(error: float) -> None:
    if not error <= PROMISED_ERROR:
        sys.exit("An answer is wrong, so its time does not count.")


if __name__ == "__main__":
    try:
        app()
    except SkyfacetError as failure:
        sys.exit(str(failure))
