"""Self-calibrate a realistic simulated sky with WSClean and QuartiCal, for comparison.

QuartiCal needs an environment of its own:

    python -m venv peer && peer/bin/pip install quartical
    python -m benchmarks.peer_selfcal dishes --seed 1 --robust 0 --quartical peer/bin/goquartical

Each cycle's image is judged against the true sky, beside the time taken so far, so the output shows
the fewest cycles that reach the recipe's depth. `benchmarks.real_skies` does the same for Skyfacet.
Both use all the cores that they are allowed, and neither's time includes making the data.
"""

import argparse
import math
import subprocess
import time
from pathlib import Path

import numpy as np
from astropy.io import fits
from casacore.tables import taql

from benchmarks import setting
from skyfacet.data.sky import Beam
from skyfacet.formats.ms import write_simulation
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from skyfacet.system.machine import usable_cores
from tests.support.true_sky import TrueSky

MASKS = 20, 10, 6, 5
"""The sigmas of each cycle's automatic mask. Later cycles keep the last."""


def main(arguments: argparse.Namespace) -> None:
    weighting = Weighting() if arguments.robust is None else Weighting("briggs", arguments.robust)
    for recipe in setting.recipes(arguments):
        simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
        truth, seconds = TrueSky(simulation, weighting), 0.0
        with setting.scratch(arguments) as folder:
            write_simulation(simulation, folder / "data.ms", cross_hands=False)
            for dead in simulation.dead_antennas:  # by hand, as QuartiCal would amplify its noise
                taql(f"UPDATE {folder}/data.ms SET FLAG=T WHERE {dead} IN [ANTENNA1, ANTENNA2]")
            for cycle in range(arguments.cycles + 1):
                commands = [solve(arguments, cycle)] if cycle else []
                for command in (*commands, image(arguments, simulation, cycle)):
                    began = time.monotonic()
                    run(command, folder)
                    seconds += time.monotonic() - began
                verdict = truth.judge(*middle_of(folder / "sky-MFS-image.fits", simulation))
                print(f"seed {recipe.seed}, {cycle} solves: {seconds:.0f} s, {verdict}", flush=True)


def image(arguments: argparse.Namespace, simulation: Simulation, cycle: int) -> str:
    """Return the command that cleans and writes MODEL_DATA.

    WSClean predicts a constant flux in each output channel, so it needs many of them. It can
    subtract a source outside the image only if the image is widened to hold it.
    """
    size = simulation.image.size * (2 if simulation.preset.outside else 1) + 64
    mask = MASKS[min(cycle, len(MASKS) - 1)]
    weight = "natural" if arguments.robust is None else f"briggs {arguments.robust}"
    depth = "-auto-threshold 1" if cycle > 1 else "-auto-threshold 3"
    if cycle > 1 and arguments.multiscale:
        depth += " -multiscale -multiscale-scales 0,12,24 -multiscale-convolution-padding 1.3"
    return (
        f"wsclean -j {usable_cores()} -name sky -size {size} {size} -use-wgridder -no-dirty "
        f"-scale {math.degrees(simulation.image.pixel)}deg -weight {weight} -mf-weighting "
        f"-channels-out {arguments.channels_out if cycle else 8} -deconvolution-channels 8 "
        f"-join-channels -fit-spectral-pol 4 -niter 1000000 -mgain 0.85 "
        f"-nmiter {8 if cycle else 2} -auto-mask {mask} {depth} -parallel-deconvolution 1100 "
        f"-parallel-gridding {usable_cores()} -wgridder-accuracy 1e-5 "
        f"-data-column {'CORRECTED_DATA' if cycle else 'DATA'} data.ms"
    )


def solve(arguments: argparse.Namespace, cycle: int) -> str:
    """Return the command that solves for phase and delay, and later amplitude and bandpass too."""
    terms = "K" if cycle == 1 else "K,G,B"
    settings = "K.type=delay_and_offset K.time_interval=1 K.freq_interval=0"
    if cycle > 1:
        settings += " G.type=amplitude G.time_interval=1 G.freq_interval=0"
        settings += " B.type=diag_complex B.time_interval=0 B.freq_interval=2"
    return (
        f"{arguments.quartical} input_ms.path=data.ms input_ms.weight_column=WEIGHT_SPECTRUM "
        f"input_ms.time_chunk=0 input_ms.group_by=[FIELD_ID,DATA_DESC_ID] "
        f"input_model.recipe=MODEL_DATA solver.terms=[{terms}] "
        f"solver.iter_recipe=[{','.join(['15'] * (1 if cycle == 1 else 6))}] {settings} "
        f"solver.threads={usable_cores()} dask.threads=1 mad_flags.enable={cycle > 1} "
        "mad_flags.threshold_bl=4 mad_flags.threshold_global=0 mad_flags.max_deviation=0 "
        "output.products=[corrected_data] output.columns=[CORRECTED_DATA] output.overwrite=True"
    )


def run(command: str, folder: Path) -> None:
    done = subprocess.run(command.split(), cwd=folder, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"{command}\n{done.stdout[-3000:]}{done.stderr[-3000:]}")


def middle_of(path: Path, simulation: Simulation) -> tuple[np.ndarray, Beam]:
    """Read the part of a restored image that Skyfacet would have made, and its beam."""
    pixels, header = fits.getdata(path, header=True)
    margin = (pixels.shape[-1] - simulation.image.size) // 2
    beam = Beam(*np.radians([header[key] for key in ("BMAJ", "BMIN", "BPA")]))
    return pixels[0, 0, margin:-margin, margin:-margin].astype(np.float32), beam


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--quartical", type=lambda path: Path(path).absolute(), required=True, metavar="PROGRAM")
    add("--robust", type=float, help="Briggs's, in place of natural weights")
    add("--cycles", type=int, default=4, help="how many times to solve")
    add("--channels-out", type=int, default=16)
    add("--multiscale", action="store_true")
    main(parser.parse_args())
