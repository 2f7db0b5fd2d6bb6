"""Hold a self-calibration under a limit on reads against the true gains with as many reads.

    python -m benchmarks.limited_reads 952 953 --antennas 32 --dumps 12 --degrees 5

The true gains are the same sky and noise with no fault at all. They are cleaned twice: by the
self-calibration's own rounds and passes, and by as many reads of all the data as the limit allows.
Each seed takes a few minutes, in one process. See journal/diffuse-flux.md.
"""

import argparse
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from benchmarks.no_harm import lines_of_steps
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from skyfacet.workflows.base import StepHistory
from skyfacet.workflows.candidate import Candidate, cleaning_of
from skyfacet.workflows.clean import Cleaner
from skyfacet.workflows.selfcal import SelfCalibrate
from tests.support.inline_runs import Finished, InlineService
from tests.support.true_sky import TrueSky

SKY = {"channels": 2048, "size": 512, "sources": 60, "dynamic_range": 20_000}
FAULTS = "gain_phase", "gain_amplitude", "delay", "ripple", "feed_phase", "interference"
BRIGGS = Weighting("briggs", 0)


def faultless_service(seed: int, options: dict) -> InlineService:
    """Ingest a sky with no faults, with nothing outside the image, and its dead antenna flagged."""
    simulation = Simulation("dishes", seed, **options | dict.fromkeys(FAULTS, 0), ionosphere=0)
    assert simulation.field
    sources = simulation.field.sources
    for axis in "xy":
        sources["flux"] *= (sources[axis] > -0.5) & (sources[axis] < simulation.image.size - 0.5)
    chunks = []
    for chunk in map(simulation.chunk, range(simulation.chunk_count)):
        dead = np.isin(chunk.sampling.antennas, simulation.dead_antennas).any(1, keepdims=True)
        chunks.append(replace(chunk, weights=chunk.weights * ~dead))
    return InlineService(simulation.pointing, simulation.contents, chunks)


def by_the_same_rounds(service: InlineService, run: Finished, request: dict) -> Finished:
    """Clean with the rounds that a run has kept, each on the same share of the data."""

    def recipe(workflow: SelfCalibrate, history: StepHistory) -> Candidate:
        cleaner = Cleaner[Candidate](workflow, history)
        data = {False: workflow.data, True: workflow.thinned or workflow.data}
        candidate = cleaner.weigh(Candidate())
        for thin, each in data.items():
            candidate = cleaner.make_psf(candidate, "thin-" * thin + "psf", each, None)
        for step in run.history.kept_finished_steps:
            if step.kind == "model" and step.statistics["iterations"]:
                label, cleaning = step.name.removeprefix("model-"), cleaning_of(step)
                candidate = cleaner.minor_cycle(candidate, label, cleaning, step.series)
            elif step.kind == "image":
                part = data[step.data.thin]
                candidate = cleaner.make_residual(candidate, step.name, part, step.series)
        return cleaner.restore(candidate)

    with patch.multiple(SelfCalibrate, recipe=recipe, forecast=lambda *_: None):
        return service.selfcal(**request)


def main(arguments: argparse.Namespace) -> None:
    options = SKY | {"antennas": arguments.antennas, "dumps": arguments.dumps}
    for seed in arguments.seeds:
        simulation = Simulation("dishes", seed, **options, gain_phase=arguments.degrees)
        request = {"image": simulation.image, "weighting": BRIGGS}
        limited = request | {"strategy": Strategy(max_reads=arguments.max_reads)}
        chunks = map(simulation.chunk, range(simulation.chunk_count))
        run = InlineService(simulation.pointing, simulation.contents, chunks).selfcal(**limited)
        faultless, truth = faultless_service(seed, options), TrueSky(simulation, BRIGGS)
        rounds = int(arguments.max_reads) - 1
        cleaning = replace(run.history.outcomes[-1].operation.cleaning, nmiter=rounds)
        for name, each in {
            "self-calibration": run,
            "true gains, same rounds": by_the_same_rounds(faultless, run, limited),
            "true gains, whole reads": faultless.clean(**request, cleaning=cleaning),
        }.items():
            print(f"{seed} {name}: {each.reads:.2f} reads, {truth.judge(each.image, each.beam)}")
        print(*lines_of_steps(run) * arguments.steps, sep="\n", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--antennas", type=int, default=40)
    parser.add_argument("--dumps", type=int, default=8)
    parser.add_argument("--degrees", type=float, default=25, help="of the errors in phase")
    parser.add_argument("--max-reads", type=float, default=4.7)
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    main(parser.parse_args())
