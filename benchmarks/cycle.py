"""The steps of a major cycle on a running service, each timed and reported."""

import time
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property

import numpy as np

from benchmarks.checks import PROMISED_ERROR, Pieces
from skyfacet.api.schemas import SimulationRecipe, StepInfo
from skyfacet.client import Client, RunOptions, RunStatus, new_id
from skyfacet.client.ingest import simulation_of
from skyfacet.client.models import Model, upload_model
from skyfacet.client.results import RemoteImage
from skyfacet.data.chunks import Tally

MIB = 2**20


@dataclass(frozen=True)
class Timing:
    step: str
    visibilities: int
    seconds: float
    cores: int
    error: float | None = None

    @property
    def rate(self) -> float:
        return self.visibilities / self.seconds

    @property
    def right(self) -> bool:
        return self.error is None or self.error <= PROMISED_ERROR

    def __str__(self) -> str:
        verdict = "" if self.error is None else f", error {self.error:.1e}"
        return (
            f"{self.step}: {self.seconds:.2f} s, {self.rate:.3g} visibilities/s = "
            f"{8 * self.rate / 1e6:,.0f} MB/s, {self.rate / self.cores:.3g} for each of "
            f"{self.cores} cores{verdict}{'' if self.right else ' WRONG'}"
        )


def seconds_of_step(step: StepInfo) -> float:
    """Return the coordinator's seconds, from the start of a step's loading to its finish."""
    return sum(step.statistics[f"{phase}_seconds"] for phase in ("load", "stream", "finish"))


class Cycle:
    """One simulated observation on one cluster."""

    def __init__(
        self, client: Client, recipe: SimulationRecipe, options: RunOptions, name: str | None = None
    ) -> None:
        self.client, self.recipe, self.options = client, recipe, options
        self.name = name or f"{recipe.preset}-{new_id()}"
        self.simulation = simulation_of(recipe)
        self.nodes = [node for node in client.nodes() if node.cores]
        self.cores = sum(node.cores for node in self.nodes)

    def ingest(self, processes: int | None = None) -> Timing:
        """This includes generating the data."""
        recipe, began = self.recipe, time.monotonic()
        self.client.simulate(
            recipe.preset, self.name, seed=recipe.seed, options=recipe.options, processes=processes
        )
        return self.timing("ingest", time.monotonic() - began)

    def plan(self) -> dict[str, float]:
        return self.client.plan(self.name, self.simulation.image, self.options)

    def invert(self) -> tuple[RunStatus, float]:
        """The complete run, and the seconds from sending it to hearing so."""
        began = time.monotonic()
        run = self.client.invert(self.name, self.simulation.image, self.options)
        return self.client.wait(run.id), time.monotonic() - began

    def upload(self, pixels: np.ndarray) -> str:
        model = Model.from_array(pixels, self.simulation.image.pixel)
        return upload_model(self.client, model, self.simulation.pointing, None)

    def predict(self, model: np.ndarray | str) -> tuple[RunStatus, float]:
        """As `invert`. The clock starts once the model has been uploaded."""
        stored = self.upload(model) if isinstance(model, np.ndarray) else model
        began = time.monotonic()
        run = self.client.predict(self.name, stored, self.options)
        return self.client.wait(run.id), time.monotonic() - began

    def image(self, run: RunStatus) -> Pieces:
        return RemoteImage(self.client, run.id).pieces()

    def predicted(self, run: RunStatus, index: int) -> np.ndarray:
        chunk = self.client.predicted_chunk(run.id, index)
        if chunk is None:
            raise SystemExit(f"WRONG: run {run.id} is complete but lacks chunk {index}.")
        return chunk.visibilities

    def timing(self, step: str, seconds: float, error: float | None = None) -> Timing:
        return Timing(step, self.simulation.visibilities, seconds, self.cores, error)

    @cached_property
    def _sent(self) -> Tally:
        return self.simulation.tally()

    def require_exact_counts(self, run: RunStatus, facets: int, product: str = "image") -> None:
        """An error of 1e-6 cannot show one lost chunk among millions, but the manifest can."""
        manifest, sent = self.client.manifest(run.id, product), self._sent
        if (observation := self.client.observation(self.name)).senders:  # each cuts its own files
            last = self.client.ingest_progress(observation).deliveries[-1]
            sent = replace(sent, chunks=last.indices.stop)
        inverted = run.kind != "predict"
        if len(manifest.counted) != (facets if inverted else 1):
            raise SystemExit(f"WRONG: run {run.id} has {len(manifest.counted)} sets of counts.")
        for counts in (manifest.accepted, *manifest.counted):
            if (counts.chunks, counts.visibilities) != (sent.chunks, sent.visibilities) or (
                inverted and Fraction(counts.exact_weight_sum) != sent.weight_sum
            ):
                raise SystemExit(f"WRONG: run {run.id} counted {counts}, but {sent} was sent.")

    def anatomy(self, run: RunStatus, seconds: float, plan: dict[str, float]) -> str:
        """Where a pass's time and memory went."""
        found = run.statistics
        marginal = run.visibilities / found["stream_seconds"] / self.cores
        lines = [
            f"{seconds - found['stream_seconds']:.2f} s fixed (loading {found['load_seconds']:.2f},"
            f" finishing {found['finish_seconds']:.2f}) + {marginal:.3g} visibilities/s/core;"
            f" gridders busy {found['gridder_busy_fraction']:.0%}",
            ", ".join(
                f"{name.replace('_', ' ')} {found[f'gridder_{name}_fraction']:.0%}"
                for name in ("awaiting_store", "awaiting_facets", "between_units")
            ),
        ]
        caps = {
            "gridder": min(node.gridder_memory for node in self.nodes),
            "facet_worker": max(node.facet_memory for node in self.nodes),
        }
        # A facet worker is held to the plan for as many facets as it was really given.
        bounds = plan["gridder_bytes"], found["facet_worker_reserved_bytes"]
        for (kind, cap), planned in zip(caps.items(), bounds, strict=True):
            peak = found[f"{kind}_peak_bytes"]
            lines.append(
                f"{kind.replace('_', ' ')} peak {peak / MIB:.0f} MiB, plan {planned / MIB:.0f},"
                f" cap {cap / MIB:.0f}{' OVER THE PLAN' if peak > planned else ''}"
            )
        if read := found["cache_read_bytes"] + found["store_read_bytes"]:
            share = found["cache_read_bytes"] / read
            lines.append(f"read {read / 1e9:.1f} GB, of which {share:.0%} from the nodes' caches")
        cores = found["coordinator_cpu_seconds"] / seconds
        lines.append(f"the coordinator took {cores:.2f} cores")
        mishaps = ("units_replayed", "units_speculated", "facets_moved", "facets_restored")
        lines += [f"{name.replace('_', ' ')}: {found[name]:g}" for name in mishaps if found[name]]
        return "\n".join(f"  {line}" for line in [*lines, *run.warnings])
