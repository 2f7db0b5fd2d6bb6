"""Time every step of a default self-calibration: the mid-size simulation's, or real data's.

    python -m benchmarks.selfcal_steps mid-size --nodes 4 --cores-per-node 8
    SKYFACET_REAL_DATA=FOLDER python -m benchmarks.selfcal_steps m87

A pass has its seconds of loading, streaming and finishing, and the gridders that it kept busy.
"""

import argparse
import secrets

from benchmarks import setting
from benchmarks.selfcal import PHASES, timeline
from skyfacet.client import Client, RunStatus, Weighting
from skyfacet.data import quantities
from skyfacet.data.sky import ImageGeometry
from skyfacet.simulate import Simulation
from tests.support.real_observations import M87

MID_SIZE = {"antennas": 600, "channels": 192, "dumps": 6, "size": 1024, "bandwidth": 0.32}
MID_SIZE |= {"sources": 300, "extended": 10}


def step_times(run: RunStatus) -> str:
    lines = []
    for step in run.steps:
        load, stream, finish = (step.statistics[f"{phase}_seconds"] for phase in PHASES)
        busy = step.statistics["gridder_busy_seconds"] / (stream or 1)
        passing = f" {stream:.2f} {finish:.2f} x{busy:.0f}" if stream else ""
        lines.append(f"{step.name} {load:.2f}{passing}")
    return "\n".join(lines)


def observe(client: Client, arguments: argparse.Namespace, name: str) -> ImageGeometry:
    if arguments.data == "mid-size":
        client.simulate("dishes", name, seed=arguments.seed, options=MID_SIZE)
        return Simulation("dishes", arguments.seed, **MID_SIZE).image
    with setting.scratch(arguments) as folder:
        client.ingest(M87.unpack(folder), name, processes=1)
    return ImageGeometry(M87.size, quantities.angle(M87.scale))


def main(arguments: argparse.Namespace) -> None:
    with setting.service(arguments) as client:
        image = observe(client, arguments, name := f"steps-{secrets.token_hex(3)}")
        for _ in range(arguments.repeats):
            run = client.wait(client.selfcal(name, image, weighting=Weighting("briggs", 0)).id)
            last = run.steps[-1].statistics
            print(step_times(run), timeline(run), sep="\n")
            print(f"{run.seconds:.1f} s, rms {last['rms']:.5g}, flux {last['model_flux']:.5g}")


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    parser.add_argument("data", choices=["mid-size", "m87"])
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9))
    main(parser.parse_args())
