"""Passes too large for one machine to hold or to check, on the cluster at SKYFACET_URL.

Records and samples go to the standard output as lines of JSON. docs/scaling.md has the recipes.
"""

import math
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks import points
from benchmarks.checks import PROMISED_ERROR
from benchmarks.cycle import Cycle
from benchmarks.dropping import NOTE
from benchmarks.main_job import figures
from benchmarks.overload import Crowd
from benchmarks.sharing import SMALL
from skyfacet.api.schemas import CHECKPOINT_SECONDS, SimulationRecipe
from skyfacet.cli.parsing import shard
from skyfacet.client import Client, RunOptions, RunStatus, wording
from skyfacet.client.ingest import nearby_urls
from skyfacet.client.models import upload_model
from skyfacet.client.parallel import in_processes, in_threads
from skyfacet.errors import SkyfacetError
from skyfacet.science.weighting import NATURAL

SUSTAINED_SECONDS = 180.0
_TRACE_SECONDS = 2.0
_SMALL_RUNS = 200  # at once
_READERS = 5  # in each process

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
    steps: dict[str, dict[str, float]] = field(default_factory=dict)  # if there were several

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
def invert(
    name: str,
    repeats: int = 1,
    seconds: Annotated[float, typer.Option(help="Go on repeating for at least so long.")] = 0,
    at_once: Annotated[int, typer.Option(help="Keep so many runs in the queue.")] = 1,
    weight: str = "natural",
    facets: Annotated[int | None, typer.Option(help="Overrule the planner.")] = None,
    checkpoint_seconds: float = CHECKPOINT_SECONDS,
) -> None:
    """Invert a simulated observation, and check its counts. `sample` checks its pixels.

    `sample` knows only natural weights. With others the sky must be one source, and only that
    source's pixel is checked.
    """
    with Client() as client:
        options = RunOptions(facets=facets, checkpoint_seconds=checkpoint_seconds)
        cycle = _cycle(client, name, options)
        image, weighting = cycle.simulation.image, wording.weighting(weight)
        plan = client.plan(name, image, cycle.options, weighting=weighting)
        say(figures(plan))
        submit = partial(client.invert, name, image, cycle.options, weighting=weighting)
        began, records = time.monotonic(), list[Record]()

        def keep_submitting(_: int) -> None:
            while len(records) < repeats or time.monotonic() < began + seconds:
                records.append(_measure(cycle, plan, submit))

        list(in_threads(keep_submitting, range(at_once), at_once))
        say(cycle.timing(f"mean of {len(records)}", (time.monotonic() - began) / len(records)))
        for record in records:  # only now, so that the passes follow each other at once
            _require_exact_counts(cycle, record)
            if weighting != NATURAL:
                _require(points.lone_source_error(client, record.run, cycle.simulation))


@app.command()
def small(until: Path, every: float = 5.0, seed: int = 0) -> None:
    """Submit a small invert or predict every few seconds, until the file `until` exists.

    Each is checked whole. None waits for another, so a stall counts against all that meet it.
    """
    with Client(owner="small", patience=600) as client, ThreadPoolExecutor(_SMALL_RUNS) as pool:
        crowd = Crowd(client, SimulationRecipe(preset="standin", seed=seed, options=SMALL))

        def run_and_check(draw: float) -> float:
            sent = time.time()
            run = client.wait(crowd.submit(client, "common", draw))
            seconds, error = time.time() - sent, float(crowd.error(run))
            record = {"run": run.id, "kind": run.kind, "submitted": sent, "seconds": seconds}
            sys.stdout.write(msgspec.json.encode(record | {"error": error}).decode() + "\n")
            sys.stdout.flush()
            return error

        errors, rng = [], np.random.default_rng(seed)
        while not until.exists():
            errors.append(pool.submit(run_and_check, rng.random()))
            time.sleep(every)
        _require(np.max([each.result() for each in errors], initial=0.0))


@app.command()
def sample(runs: list[str], share: str = "0/1") -> None:
    """Pixels of every facet, and their direct sums. Give each machine its own share, I/N."""
    with Client() as client:
        client.nodes()
        for run in runs:
            print(msgspec.json.encode(points.sample_image(client, run, shard(share))).decode())


@app.command()
def judge(files: list[Path]) -> None:
    """The error of each run, from all that `sample` printed. Needs no cluster."""
    decoder = msgspec.json.Decoder(points.Sample)
    samples = [each for file in files for each in decoder.decode_lines(file.read_bytes())]
    worst = 0.0 if samples else np.inf
    for run, group in groupby(sorted(samples, key=lambda each: each.run), lambda each: each.run):
        own = list(group)
        overall, faint = points.image_errors(own)
        pixels, facets = len(own[0].sums) - 1, sum(len(each.found) for each in own)
        say(f"{run}: {pixels} pixels of {facets} facets, error {overall:.1e}, faint {faint:.1e}")
        worst = max(worst, overall, faint)
    _require(worst)


@app.command()
def predict(
    name: str,
    dropping: Annotated[bool, typer.Option(help="The nodes use benchmarks/dropping.")] = False,
) -> None:
    """Predict a model of points in every facet, and check the counts and the values."""
    with Client() as client:
        cycle = _cycle(client, name, RunOptions())
        say(figures(plan := cycle.plan()))
        sparse = points.SparseModel(cycle.recipe, int(plan["facets"]), int(plan["facet_pixels"]))
        model = upload_model(client, sparse.model, cycle.simulation.pointing, None)
        record = _measure(cycle, plan, lambda: client.predict(name, model))
        _require_exact_counts(cycle, record)
        if not dropping:
            _require(sparse.error(client, record.run))


@app.command()
def dropped(name: str, notes: Path, facets: int = 64) -> None:
    """Check the samples that this machine's gridders noted, of the chunks that they dropped."""
    with Client() as client:
        cycle = _cycle(client, name, RunOptions())
    tile = cycle.simulation.image.size // math.isqrt(facets)
    noted = np.concatenate([np.fromfile(file, NOTE) for file in notes.iterdir()])
    say(f"one sample from each of {len(noted)} chunks")
    _require(points.SparseModel(cycle.recipe, facets, tile).noted_error(noted))


@app.command()
def read_back(run: str, share: str = "0/1", start_at: float = 0, processes: int = 3) -> None:
    """Time reading a share of a predict's chunks through the API. Start all machines together.

    One Python process receives only about 115 MB/s over TLS, so there are several.
    """
    number, count = shard(share)
    with Client() as client:
        urls, own = nearby_urls(client.nodes(), count), client.predicted(run)[number::count]
    start_at, shares = max(start_at, time.time()), [own[i::processes] for i in range(processes)]
    size = sum(in_processes(partial(_read_chunks, run, urls, start_at), shares, processes))
    print(f"read {size / 1e6:.0f} MB in {time.time() - start_at:.1f} s")


def _read_chunks(run: str, urls: tuple[str, ...], start_at: float, indices: list[int]) -> int:
    with Client() as client:
        client.connection.preferred = urls
        time.sleep(max(0, start_at - time.time()))
        chunks = in_threads(partial(client.predicted_chunk, run), indices, _READERS)
        return sum(chunk.visibilities.nbytes for chunk in chunks)


def _cycle(client: Client, name: str, options: RunOptions) -> Cycle:
    recipe = client.observation(name).recipe
    if recipe is None:
        sys.exit(f"{name} was not simulated, so it cannot be checked.")
    return Cycle(client, recipe, options, name)


def _measure(cycle: Cycle, plan: dict[str, float], submit: Callable[[], RunStatus]) -> Record:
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
        steps={step.name: step.statistics for step in run.steps if len(run.steps) > 1},
    )
    print(msgspec.json.encode(record).decode(), flush=True)
    say(f"{id}\n{cycle.anatomy(run, record.seconds, plan)}")
    say(cycle.timing(f"{run.kind}{' of generated input' * record.generated}", record.seconds))
    if sustained := record.sustained():
        say(f"  sustained for {SUSTAINED_SECONDS:.0f} s: {sustained:.3g} visibilities/s")
    return record


def _require_exact_counts(cycle: Cycle, record: Record) -> None:
    cycle.require_exact_counts(cycle.client.status(record.run), int(record.plan["facets"]))
    say(f"{record.run}: counts exact")


def _require(error: float) -> None:
    say(f"error {error:.1e}")
    if not error <= PROMISED_ERROR:
        sys.exit("An answer is wrong, so its time does not count.")


if __name__ == "__main__":
    try:
        app()
    except SkyfacetError as failure:
        sys.exit(str(failure))
