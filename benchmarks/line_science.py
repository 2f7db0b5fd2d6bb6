"""Self-calibrate skies with lines or a flare, and judge each cube that one more command makes.

    python -m benchmarks.line_science 100 106 --nodes 1

The arguments are the first seed and the one after the last. Each line gives how far the noisiest
plane is above the thermal noise, and the error of each flux. A star marks a miss of the aims in
docs/cubes.md, and it exits with 1 if there is any.
"""

import argparse
import sys
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from benchmarks import setting
from skyfacet.client import Client
from skyfacet.data.planes import PlaneProduct
from skyfacet.data.selection import Selection
from skyfacet.science.deconvolution import Cleaning
from tests.support.line_skies import LIMITS, LineSky

CASES = "lines", "named-lines", "directions", "flare", "star"
CLEANING = Cleaning(100_000, auto_mask=5, auto_threshold=0.5)


def trial(
    client: Client, sky: LineSky, named: bool, cleaning: Cleaning | None = CLEANING
) -> Iterator[tuple[str, dict[str, float]]]:
    """Self-calibrate, with or without the lines being `named`, and yield each command's errors."""
    if all(each.name != sky.name for each in client.observations()):
        sky.ingest(client)
    lines = Selection(line_channels=sky.line_channels if named else None)
    run = None
    if not sky.perfect:
        run = client.wait(client.selfcal(sky.name, sky.image, selection=lines).id).id
    common = {"intervals_out" if sky.flare else "channels_out": sky.planes}
    commands = {"dirty": {}}
    if not sky.flare:
        commands["fitted"] = {"fit_order": 1, "selection": lines}
    if cleaning:
        commands |= {
            f"{name}, cleaned": own | {"cleaning": cleaning} for name, own in commands.items()
        }
    for name, own in commands.items():
        cube = client.invert(sky.name, sky.image, gains=run, subtract=run, **common, **own)
        names = client.wait(cube.id).planes
        products = [names.name(PlaneProduct(each, "image")) for each in range(sky.planes)]
        planes = np.array([client.image(cube.id, each) for each in products], float)
        if "cleaning" in own:
            beams = [client.manifest(cube.id, each).image.beam for each in products]
            yield name, sky.errors_of_restored(planes, beams)
        else:
            yield name, sky.errors_of_dirty(planes)
    spectra = client.wait(client.dynspec(sky.name, sky.places, gains=run, subtract=run).id)
    yield "dynspec", sky.errors_of_spectra(client.dynamic_spectra(spectra.id))


def misses(errors: dict[str, float]) -> list[str]:
    return [name for name, error in errors.items() if not abs(error) <= LIMITS[name]]


def main(arguments: argparse.Namespace) -> int:
    missed = []
    with setting.service(arguments) as client:
        for seed in range(arguments.first, arguments.stop):
            for case in arguments.only:
                host = seed % 4 if case == "star" else None  # one of the brightest sources flares
                sky = LineSky(seed, case in ("flare", "star"), case == "directions", host=host)
                sky = replace(sky, perfect=arguments.perfect)
                named = case in ("named-lines", "directions")
                cleaning = None if arguments.dirty else CLEANING
                for command, errors in trial(client, sky, named, cleaning):
                    missed.append(bad := misses(errors))
                    figures = (f"{k} {v:+.1%}" + "*" * (k in bad) for k, v in errors.items())
                    print(f"{seed} {case}, {command}: {', '.join(figures)}", flush=True)
    print(f"{missed.count([])} of {len(missed)} commands met every aim.")
    return int(any(missed))


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--dirty", action="store_true", help="clean no cube")
    parser.add_argument("--perfect", action="store_true", help="use the true gains and continuum")
    sys.exit(main(parser.parse_args()))
