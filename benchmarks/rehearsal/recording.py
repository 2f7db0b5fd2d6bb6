"""Record the statistics of a real self-calibration of 2,000 antennas, for rehearsals to replay.

Run it again whenever the workflow gets a new kind of step, or decides by a new statistic. It takes
about three minutes on four cores, and saves nothing unless the image meets every aim of quality.
With `--screens` it takes twice as long, and needs `--anyway`, since that sky keeps an artefact of
over 100 sigma: see journal/the-true-run.md. The recording has the verdict.
"""

import json
import sys
import time
from contextlib import suppress
from dataclasses import replace

import psutil

from benchmarks import setting
from benchmarks.rehearsal.observation import BRIGGS
from benchmarks.rehearsal.results import HOST_SECONDS, recording_path
from skyfacet.client import Client
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.state.chunks.sources import simulation_of
from skyfacet.state.records import SimulationSpec
from tests.support.true_sky import FlatSky, TrueSky

RECIPE = SimulationSpec(
    "dishes",
    501,
    {"antennas": 2000, "channels": 128, "dumps": 1, "size": 1024, "bandwidth": 0.32}
    | {"sources": 26, "extended": 2, "diffuse": 1},
)
SCREENED = SimulationSpec(
    "karoo",
    502,
    {"antennas": 600, "channels": 256, "dumps": 2, "size": 1024, "field": 3.3, "sources": 100}
    | {"noise": 0.5, "gain_phase": 25, "gain_amplitude": 0.08, "ionosphere": 13},
)
"""Like the true run's sky, and unlike the other, it has many sources that each antenna sees."""

_POLL_SECONDS = 0.1


def true_sky(client: Client, recipe: SimulationSpec) -> TrueSky:
    if (simulation := simulation_of(recipe)).field:
        return TrueSky(simulation, BRIGGS)
    options = recipe.options | {"sources": 0}
    client.simulate(recipe.preset, "noise", seed=recipe.seed, options=options, streamed=True)
    noise = client.wait(client.invert("noise", simulation.image, weighting=BRIGGS).id)
    return FlatSky(simulation, float(client.image(noise.id).std(dtype=float)))


def host_seconds(client: Client, run: str) -> dict[str, float]:
    """Wait for a run, and return the CPU time that the facet workers spent in each of its steps."""
    everyone = psutil.Process().children(recursive=True)
    hosts = [each for each in everyone if "FacetWorker" in " ".join(each.cmdline()[:1])]
    assert hosts, "No facet worker was found."

    def used() -> float:
        total = 0.0
        for each in (one for host in hosts for one in (host, *host.children(recursive=True))):
            with suppress(psutil.NoSuchProcess):  # its parent has counted it
                total += sum(each.cpu_times()[:4])
        return total

    found, before, has_ended = dict[str, float](), used(), False
    while not has_ended:
        time.sleep(_POLL_SECONDS)
        status = client.status(run)
        if new := {each.name for each in status.steps if each.statistics} - found.keys():
            before, earlier = used(), before
            found |= dict.fromkeys(new, (before - earlier) / len(new))
        has_ended = status.ended
    return found


def main() -> None:
    parser = setting.cluster_parser(__doc__)
    parser.set_defaults(nodes=1)
    parser.add_argument("--screens", action="store_true", help="behind an ionosphere")
    parser.add_argument("--seed", type=int, help="of another sky")
    parser.add_argument("--anyway", action="store_true", help="save it even if it misses an aim")
    recipe = SCREENED if (arguments := parser.parse_args()).screens else RECIPE
    recipe = replace(recipe, seed=arguments.seed or recipe.seed)
    simulation = simulation_of(recipe)
    strategy = Strategy(max_reads=6.9)  # so it is thinned and judged as large data are
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        client.simulate(
            recipe.preset, "night", seed=recipe.seed, options=recipe.options, streamed=False
        )
        run = client.selfcal("night", simulation.image, weighting=BRIGGS, strategy=strategy)
        seconds, run = host_seconds(client, run.id), client.wait(run.id)
        image, beam = client.image(run.id), client.manifest(run.id).image.beam
        verdict = true_sky(client, recipe).judge(image, beam, refracted=arguments.screens)
    print(f"{len(run.steps)} steps in {run.seconds:.0f} s: {verdict}", *run.warnings, sep="\n")
    if verdict.misses and not arguments.anyway:
        sys.exit("The recording is left as it was.")
    steps = [step.model_dump(include={"name", "kind", "thin", "statistics"}) for step in run.steps]
    for step in steps:
        step["statistics"][HOST_SECONDS] = seconds[step["name"]]
    about = {"verdict": str(verdict), "pixels": image.size}
    text = json.dumps(about | {"steps": steps}).replace(' {"name"', '\n{"name"')
    recording_path(arguments.screens).write_text(text + "\n")


if __name__ == "__main__":
    main()
