"""Record the statistics of a real self-calibration of 2,000 antennas, for rehearsals to replay.

Run it again whenever the workflow gets a new kind of step, or decides by a new statistic. It takes
about three minutes on four cores, and saves nothing unless the image meets every aim of quality.
"""

import json
import sys

from benchmarks import setting
from benchmarks.rehearsal.observation import BRIGGS
from benchmarks.rehearsal.results import RECORDING
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.state.chunks.sources import simulation_of
from skyfacet.state.records import SimulationSpec
from tests.support.true_sky import TrueSky

RECIPE = SimulationSpec(
    "dishes",
    501,
    {"antennas": 2000, "channels": 128, "dumps": 1, "size": 1024, "bandwidth": 0.32}
    | {"sources": 26, "extended": 2, "diffuse": 1},
)


def main() -> None:
    parser = setting.cluster_parser(__doc__)
    parser.set_defaults(nodes=1)
    arguments, simulation = parser.parse_args(), simulation_of(RECIPE)
    strategy = Strategy(max_reads=6.9)  # so it is thinned and judged as large data are
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        client.simulate(RECIPE.preset, "night", seed=RECIPE.seed, options=RECIPE.options)
        run = client.selfcal("night", simulation.image, weighting=BRIGGS, strategy=strategy)
        run = client.wait(run.id)
        image, beam = client.image(run.id), client.manifest(run.id).image.beam
    verdict = TrueSky(simulation, BRIGGS).judge(image, beam)
    print(f"{len(run.steps)} steps in {run.seconds:.0f} s: {verdict}", *run.warnings, sep="\n")
    if verdict.misses:
        sys.exit("The recording is left as it was.")
    steps = [step.model_dump(include={"name", "kind", "thin", "statistics"}) for step in run.steps]
    about = {"verdict": str(verdict), "pixels": image.size, "cores": setting.local_cores(arguments)}
    text = json.dumps(about | {"steps": steps}).replace(' {"name"', '\n{"name"')
    RECORDING.write_text(text + "\n")


if __name__ == "__main__":
    main()
