"""How long the smallest jobs take from the command line, on a cluster that is already up."""

import argparse
import math
import secrets
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from astropy.io import fits

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, PredictCheck, WholeCheck
from benchmarks.commands import timed
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of

TINY: dict[str, float] = {"antennas": 32, "channels": 64, "dumps": 4, "size": 256, "field": 2}


def main(arguments: argparse.Namespace) -> None:
    seconds = defaultdict(list)
    with (
        setting.scratch(arguments) as folder,
        setting.local_service(arguments, folder / "home") as client,
    ):
        for _ in range(1 + arguments.repeats):
            for job, taken in both_ways(client, folder, setting.local_cores(arguments)).items():
                seconds[job].append(taken)
    for job, (first, *rest) in seconds.items():
        print(
            f"{job}: {statistics.median(rest):.2f} s ({min(rest):.2f} to {max(rest):.2f}); "
            f"the cluster's first took {first:.2f} s"
        )


def both_ways(client: Client, folder: Path, cores: int) -> dict[str, float]:
    """Invert new data to a FITS file, and predict from that file."""
    recipe = SimulationRecipe(preset="standin", seed=secrets.randbelow(10**9), options=TINY)
    name, image = f"tiny-{recipe.seed}", simulation_of(recipe).image
    client.simulate(recipe.preset, name, seed=recipe.seed, options=recipe.options)
    geometry = f"--size {image.size} --scale {math.degrees(image.pixel)!r}deg"
    seconds = {"invert": timed(f"skyfacet invert {name} {geometry} -o image.fits", folder, cores)}
    fits.setval(folder / "image.fits", "BUNIT", value="JY/PIXEL")  # any dense model will do
    seconds["predict"] = timed(f"skyfacet predict {name} --model image.fits", folder, cores)
    pixels = fits.getdata(folder / "image.fits")[0, 0].astype("f4")
    [run] = [run.id for run in client.runs() if (run.observation, run.kind) == (name, "predict")]
    predicted = [chunk.visibilities for chunk in client.visibilities(run)]
    errors = (
        WholeCheck(recipe).error([(0, 0, pixels)]),
        PredictCheck(recipe, pixels, every_chunk=True).error(predicted.__getitem__),
    )
    if not all(error <= PROMISED_ERROR for error in errors):
        sys.exit(f"The errors are {errors}, so these times do not count.")
    return seconds


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    parser.set_defaults(repeats=7)
    main(parser.parse_args())
