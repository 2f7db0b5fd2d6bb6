"""Self-calibrate a realistic simulated sky with the defaults, and judge it against the truth.

    python -m benchmarks.real_skies dishes --repeats 3 --robust 0

The presets for this are dishes, stations, galaxy and faint. Each repeat has a new seed. It uses
the cluster at SKYFACET_URL if that is set, and there simulates each observation only once.
"""

import argparse
from dataclasses import replace
from pathlib import Path

from benchmarks import setting
from benchmarks.selfcal import timeline
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions, Weighting, display
from skyfacet.client.cycles import cycles
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.simulate import Simulation
from skyfacet.store import checksum
from tests.support.true_sky import TrueSky


def main(arguments: argparse.Namespace) -> None:
    with setting.service(arguments) as client:
        for recipe in setting.recipes(arguments):
            measure(arguments, client, recipe)


def measure(arguments: argparse.Namespace, client: Client, recipe: SimulationRecipe) -> None:
    simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
    name = f"{recipe.preset}-{recipe.seed}-{checksum(repr(recipe.options).encode())[-6:]}"
    if all(each.name != name for each in client.observations()):
        options, streamed = recipe.options, arguments.streamed
        client.simulate(recipe.preset, name, seed=recipe.seed, options=options, streamed=streamed)
    weighting = Weighting() if arguments.robust is None else Weighting("briggs", arguments.robust)
    running = RunOptions(facets=arguments.facets)
    if arguments.no_gains:
        cleaning = replace(FINAL_CLEANING, nmiter=12)
        run = client.invert(name, simulation.image, running, cleaning=cleaning, weighting=weighting)
    else:
        chosen = cycles(None, FINAL_CLEANING, {}, arguments.cycle) if arguments.cycle else None
        run = client.selfcal(name, simulation.image, running, cycles=chosen, weighting=weighting)
    print(f"Run {run.id} of {name}", flush=True)
    truth = TrueSky(simulation, weighting, arguments.every)
    run = client.wait(run.id)
    display.print_cycles(run)
    print(timeline(run), *run.warnings, sep="\n")
    for name_of_peak in ("gridder_peak_bytes", "facet_worker_peak_bytes"):
        peak = max(step.statistics.get(name_of_peak, 0) for step in run.steps)
        print(f"{name_of_peak.replace('_', ' ')}: {peak:.3g}", flush=True)
    beam, refracted = client.manifest(run.id).image.beam, bool(simulation.preset.ionosphere)
    verdict = truth.judge(client.image(run.id), beam, refracted)
    reads = sum(each.data_read for each in run.cycles)
    print(f"{name}: {run.seconds:.0f} s, {reads:.2f} reads, {verdict}", flush=True)
    if arguments.output:
        client.export_image(run.id, arguments.output / f"{name}.fits")


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--robust", type=float, help="Briggs's, in place of natural weights")
    add("--facets", type=int)
    add("--cycle", action="append", default=[], help="as for `skyfacet selfcal`")
    add("--no-gains", action="store_true", help="only clean")
    add("--streamed", action="store_true", help="generate the data as each pass wants them")
    add("--every", type=int, default=1, help="find the noise from one chunk in so many")
    add("--output", type=Path, metavar="FOLDER", help="where to write the restored images")
    main(parser.parse_args())
