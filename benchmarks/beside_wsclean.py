"""From a Measurement Set to a FITS file: WSClean, and `skyfacet ingest` and `invert -o`, in turn.

Both are whole commands, confined to the same cores. The cluster is already up.
"""

import argparse
import math
import os
import sys
from pathlib import Path

from astropy.io import fits

from benchmarks import setting
from benchmarks.checks import WholeCheck
from benchmarks.commands import timed
from benchmarks.cycle import Timing
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.ingest import simulation_of
from skyfacet.formats.ms import write_simulation

WSCLEAN = (
    "wsclean -use-wgridder -wgridder-accuracy 1e-6 -no-small-inversion -weight natural "
    "-no-update-model-required -name theirs -j {cores} -size {size} {size} -scale {scale} data.ms"
)


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        print(f"{recipe.preset}, seed {recipe.seed}", flush=True)
        with setting.scratch(arguments) as folder:
            ours, theirs = compare(recipe, arguments, folder)
        print(f"{ours}\n{theirs}; {theirs.seconds / ours.seconds:.2f} times ours", flush=True)
        if not ours.right:
            sys.exit("Our answer is wrong, so these times do not count.")


def compare(recipe: SimulationRecipe, arguments: argparse.Namespace, folder: Path) -> list[Timing]:
    simulation, cores = simulation_of(recipe), setting.local_cores(arguments)
    size, scale = simulation.image.size, f"{math.degrees(simulation.image.pixel)!r}deg"
    write_simulation(simulation, folder / "data.ms")
    os.sync()
    with setting.local_service(arguments, folder / "home"):
        ingest = timed("skyfacet ingest data.ms --name data", folder, cores)
        image = f"--size {size} --scale {scale} -o ours.fits"
        invert = timed(f"skyfacet invert data {image}", folder, cores)
    theirs = timed(WSCLEAN.format(cores=cores, size=size, scale=scale), folder, cores)
    check = WholeCheck(recipe)

    def timing(step: str, seconds: float, name: str) -> Timing:
        error = check.error([(0, 0, fits.getdata(folder / name)[0, 0])])
        return Timing(step, simulation.visibilities, seconds, cores, error)

    return [
        timing(f"ingest {ingest:.2f} s + invert {invert:.2f} s", ingest + invert, "ours.fits"),
        timing("WSClean", theirs, "theirs-dirty.fits"),
    ]


if __name__ == "__main__":
    main(setting.parser(__doc__).parse_args())
