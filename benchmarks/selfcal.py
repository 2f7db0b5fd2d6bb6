"""Time self-calibration on data with gain errors, and judge it against the true sky.

The dynamic range before is that of the same data, cleaned as deeply with no gains.

It uses the cluster at SKYFACET_URL, if that is set. There, bring about faults yourself during a
second call, which gives the same --seed and names the first call's run with --against.
"""

import argparse
import signal
import sys
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import setting
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions, RunStatus, Weighting, display
from skyfacet.client.cycles import cycles
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.simulate import Simulation
from tests.support.clusters import LocalCluster, signal_all, tree, wait_for
from tests.support.selfcal import GAIN_ERRORS, quality

TOLERANCE = 1.0
"""Of any restored pixel between runs with and without faults, in sigmas of the thermal noise."""

PHASES = {"load": "loading", "stream": "streaming", "finish": "finishing"}


def main(arguments: argparse.Namespace) -> None:
    with setting.scratch(arguments) as home, setting.service(arguments, home) as client:
        for recipe in setting.recipes(arguments):
            measure(arguments, client, home, recipe)


def measure(
    arguments: argparse.Namespace, client: Client, home: Path, recipe: SimulationRecipe
) -> None:
    name, options = f"sky-{recipe.seed}", GAIN_ERRORS | recipe.options
    simulation = Simulation(recipe.preset, recipe.seed, **options)
    if all(each.name != name for each in client.observations()):
        client.simulate(recipe.preset, name, seed=recipe.seed, options=options)
    running = RunOptions(facets=arguments.facets, checkpoint_seconds=arguments.checkpoint_seconds)
    final = replace(FINAL_CLEANING, multiscale=arguments.multiscale)
    chosen = cycles(None, final, {}, arguments.cycle)
    image = replace(simulation.image, pixel=simulation.image.pixel * arguments.stretch)
    weighting, thermal = Weighting(), 0.0
    if arguments.robust is not None:
        weighting, empty = Weighting("briggs", arguments.robust), {"sources": 0, "extended": 0}
        client.simulate(recipe.preset, f"no-{name}", seed=recipe.seed, options=options | empty)
        noise = client.wait(client.invert(f"no-{name}", image, weighting=weighting).id)
        thermal = float(client.image(noise.id).std())

    def submit(**changes: Any) -> str:
        own = [replace(each, **changes) for each in chosen]
        return client.selfcal(
            name, image, running, cycles=own, cleaning=final, weighting=weighting
        ).id

    def report(title: str, id: str) -> RunStatus:
        run = client.wait(id)
        passes = sum(each.passes for each in run.cycles)
        cost = f"{passes} passes reading {sum(each.data_read for each in run.cycles):.1f}"
        found = quality(client, id, simulation, thermal)
        print(f"seed {recipe.seed}, {title}: {run.seconds:.1f} s, {cost}, {found}")
        display.print_cycles(run)
        print(f"Run {id}: {timeline(run)}")
        print(*run.warnings, flush=True)
        return run

    calm = report("as set", submit())
    if arguments.orders:
        report("never fused", submit(fused=False))
        report("always fused", submit(fused=True))
    if arguments.unthinned:
        report("not thinned", submit(thin=False))
    if arguments.before:
        plain = replace(final, nmiter=12)
        run = client.invert(name, image, running, cleaning=plain, weighting=weighting)
        report("no gains", run.id)
    if arguments.kill:
        kill_along(client, LocalCluster(home), again := submit())
        report("with nodes killed", again)
        compare(client, calm.id, again, simulation)
    if arguments.against:
        compare(client, arguments.against, calm.id, simulation)


def timeline(run: RunStatus) -> str:
    """Where the seconds went. What faults cost mostly counts as time between steps."""
    seconds: defaultdict[str, float] = defaultdict(float)
    for step in run.steps:
        for phase, name in PHASES.items():
            on_facets = step.kind in ("model", "restored")
            seconds[step.kind if on_facets else name] += step.statistics[f"{phase}_seconds"]
    seconds["between steps"] = run.seconds - sum(seconds.values())
    return ", ".join(f"{name} {total:.1f} s" for name, total in seconds.items())


def compare(client: Client, calm: str, faulted: str, simulation: Simulation) -> None:
    worst = np.abs(client.image(faulted) - client.image(calm)).max()
    sigmas = worst / quality(client, calm, simulation).thermal
    print(f"The restored images differ by at most {sigmas:.2g} sigma.")
    if sigmas > TOLERANCE or client.verify(faulted):
        sys.exit("The faults have changed the answer.")


def kill_along(client: Client, cluster: LocalCluster, run: str) -> None:
    """A whole node in each cycle: the leader's in the second. `up` starts each again."""
    for step, leads in (("gains-1-1", False), ("model-2-2", True), ("residual-3-1", False)):

        def reached(step: str = step) -> bool:
            steps = client.status(run).steps
            return steps[[each.name for each in steps].index(step) - 1].progress == 1

        wait_for(reached, step, seconds=3600)
        victim = next(node for node in client.nodes() if node.leader == leads)
        signal_all(tree(cluster.supervisor(victim.name)), signal.SIGKILL)
        print(f"Killed {victim.name} in {step}.", flush=True)


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--facets", type=int)
    add("--checkpoint-seconds", type=float, default=RunOptions().checkpoint_seconds)
    add("--cycle", action="append", default=[], help="as for `skyfacet selfcal`")
    add("--multiscale", action="store_true")
    add("--robust", type=float, help="Briggs's, in place of natural weights; not for demo")
    add("--stretch", type=float, default=1.0, help="widen the pixels, so that sources lie between")
    add("--orders", action="store_true", help="also with no cycle fused, and with all")
    add("--unthinned", action="store_true", help="also with every cycle on all the data")
    add("--before", action="store_true", help="also clean with no gains")
    add("--kill", action="store_true", help="also while local nodes are killed, and compare")
    add("--against", metavar="RUN", help="compare with this run of the same data")
    main(parser.parse_args())
