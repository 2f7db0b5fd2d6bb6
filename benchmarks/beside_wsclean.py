"""From a Measurement Set to a FITS file: WSClean, and `skyfacet ingest` and `invert -o`, in turn.

Both are whole commands, confined to the same cores. The cluster is already up. The set is in
time order and in the page cache. Ingest's time includes making every visibility durable.
"""

import argparse
import math
import os
import pickle
import shutil
import statistics
import sys
from pathlib import Path

from astropy.io import fits

from benchmarks import setting
from benchmarks.checks import WholeCheck
from benchmarks.commands import await_idle_cluster, timed
from benchmarks.cycle import Timing
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.ingest import simulation_of
from skyfacet.formats.ms import write_simulation

WSCLEAN = (
    "wsclean -use-wgridder -wgridder-accuracy 1e-6 -no-small-inversion -weight natural "
    "-no-update-model-required -name theirs -j {cores} -size {size} {size} -scale {scale} data.ms"
)
_CORES_PER_NODE = 8


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        print(f"{recipe.preset}, seed {recipe.seed}", flush=True)
        with setting.scratch(arguments) as folder:
            check = prepare(recipe, (arguments.keep or folder) / str(recipe.seed), folder)
            for cores in arguments.cores or [setting.local_cores(arguments)]:
                if arguments.cores:
                    arguments.nodes = math.ceil(cores / _CORES_PER_NODE)
                    arguments.cores_per_node = cores // arguments.nodes
                ratios = [compare(recipe, arguments, folder, check) for _ in range(arguments.turns)]
                print(
                    f"On {cores} cores WSClean takes {statistics.median(ratios):.2f} times as long."
                )


def prepare(recipe: SimulationRecipe, kept: Path, folder: Path) -> WholeCheck:
    """Make the set and its true image unless `kept` has them, and link the set into `folder`."""
    if not (kept / "check").exists():
        kept.mkdir(parents=True)
        write_simulation(simulation_of(recipe), kept / "data.ms")
        (kept / "check").write_bytes(pickle.dumps(WholeCheck(recipe)))
    for path in filter(Path.is_file, (kept / "data.ms").iterdir()):
        with path.open("rb") as file:  # into the page cache
            while file.read(2**24):
                pass
    (folder / "data.ms").symlink_to((kept / "data.ms").absolute())
    return pickle.loads((kept / "check").read_bytes())


def compare(
    recipe: SimulationRecipe, arguments: argparse.Namespace, folder: Path, check: WholeCheck
) -> float:
    """Run both once, ours in a new cluster. Returns WSClean's time over ours."""
    simulation, cores = simulation_of(recipe), setting.local_cores(arguments)
    size, scale = simulation.image.size, f"{math.degrees(simulation.image.pixel)!r}deg"
    with setting.local_service(arguments, folder / "home"):
        await_idle_cluster()
        ingest = timed("skyfacet ingest data.ms --name data", folder, cores)
        image = f"--size {size} --scale {scale} -o ours.fits"
        invert = timed(f"skyfacet invert data {image}", folder, cores)
    shutil.rmtree(folder / "home")
    os.sync()
    print(f"NOTE ingest {ingest:.2f} s, invert {invert:.2f} s", flush=True)
    seconds = timed(WSCLEAN.format(cores=cores, size=size, scale=scale), folder, cores)

    def timing(step: str, seconds: float, name: str) -> Timing:
        error = check.error([(0, 0, fits.getdata(folder / name, memmap=False)[0, 0])])
        (folder / name).unlink()
        return Timing(step, simulation.visibilities, seconds, cores, error)

    ours = timing(f"ingest {ingest:.2f} s + invert {invert:.2f} s", ingest + invert, "ours.fits")
    theirs = timing("WSClean", seconds, "theirs-dirty.fits")
    print(f"{ours}\n{theirs}; {theirs.seconds / ours.seconds:.2f} times ours", flush=True)
    if not ours.right:
        sys.exit("Our answer is wrong, so these times do not count.")
    return theirs.seconds / ours.seconds


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--cores", type=int, nargs="+", help="compare on each of these numbers of cores")
    add("--turns", type=int, default=1, help="of each program, on the same set and cores")
    add("--keep", type=Path, help="a folder in which to keep the set, for runs with that --seed")
    main(parser.parse_args())
