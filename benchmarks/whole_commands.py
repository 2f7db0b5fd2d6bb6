"""Time whole commands on a Measurement Set, with no service and with `skyfacet up`.

Each turn has new data and an empty home. It inverts the set to FITS, which ingests it, inverts it
again, asks for the run's status, and predicts to MODEL_DATA. Direct sums check the image and the
column. With `--program`, several installations take turns on the same data.
"""

import argparse
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
from astropy.io import fits
from casacore.tables import table

from benchmarks import setting
from skyfacet import reference
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation

SMALL = {"antennas": 48.0, "channels": 128.0, "dumps": 8.0, "size": 512.0}  # 60 MB
CHECKED_PIXELS, CHECKED_ROWS, SOURCES = 4, 500, 100
SETTLING_SECONDS = 3.0  # for a new cluster's last imports


class Turn:
    """One installation's commands on one set, in a home of their own."""

    def __init__(self, program: str, folder: Path, simulation: Simulation) -> None:
        self._program, self._folder, self._simulation = program, folder, simulation
        self._environment = os.environ | {"SKYFACET_HOME": str(folder / "home")}
        self._size, self._pixel = simulation.image.size, simulation.image.pixel
        self._dice = np.random.default_rng()
        self.seconds: dict[str, float] = {}

    @contextmanager
    def cluster(self, nodes: int) -> Iterator[None]:
        command = [self._program, "up", f"--nodes={nodes}"]
        with subprocess.Popen(command, env=self._environment, stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout and b"ready" in up.stdout.readline()
                time.sleep(SETTLING_SECONDS)
                yield
            finally:
                up.terminate()

    def take(self) -> float:
        """Run the commands, and return the larger error of the image and the column."""
        invert = f"invert obs.ms --size {self._size} --scale {math.degrees(self._pixel)!r}deg"
        self._time("invert", f"{invert} -o image.fits")
        run = self._time("invert again", f"{invert} -o image.fits").split()[1]
        self._time("status", f"status {run}")
        y, x = np.divmod(self._dice.choice(self._size**2, SOURCES, replace=False), self._size)
        fluxes = self._dice.random(SOURCES, np.float32)
        with fits.open(self._folder / "image.fits") as file:
            image, header = file[0].data[0, 0].astype(float), file[0].header
            model = np.zeros((1, 1, *image.shape), np.float32)
            model[0, 0, y, x], header["BUNIT"] = fluxes, "JY/PIXEL"
            fits.writeto(self._folder / "model.fits", model, header)
        self._time("predict", "predict obs.ms --model model.fits --to-ms obs.ms")
        return max(self._error_of_image(image), self._error_of_column(y, x, fluxes))

    def _time(self, title: str, line: str) -> str:
        command, began = [self._program, *line.split()], time.monotonic()
        done = subprocess.run(
            command, cwd=self._folder, env=self._environment, capture_output=True, text=True
        )
        self.seconds[title] = time.monotonic() - began
        assert done.returncode == 0, done.stderr
        return done.stdout

    def _error_of_image(self, image: np.ndarray) -> float:
        y, x = self._dice.integers(self._size, size=(2, CHECKED_PIXELS))
        y[0], x[0] = np.unravel_index(abs(image).argmax(), image.shape)
        total, weight = np.zeros(CHECKED_PIXELS), 0.0
        for chunk in map(self._simulation.chunk, range(self._simulation.chunk_count)):
            if own := float(chunk.weights.sum(dtype=float)):
                block = chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities
                geometry = self._size, self._pixel, y, x
                total += own * reference.direct_invert(*block, chunk.weights, *geometry)
                weight += own
        return reference.error(image[y, x], total / weight)

    def _error_of_column(self, y: np.ndarray, x: np.ndarray, fluxes: np.ndarray) -> float:
        with table(str(self._folder / "obs.ms"), ack=False) as main:
            step = max(main.nrows() // CHECKED_ROWS, 1)
            uvw, column = (main.getcol(name, rowincr=step) for name in ("UVW", "MODEL_DATA"))
        band = self._simulation.frequencies
        expected = reference.direct_predict(uvw, band, self._size, self._pixel, y, x, fluxes)
        return reference.error(column[..., 0], expected)


def main() -> None:
    parser = setting.standing_parser(__doc__, nodes=1)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--program", action="append", help="a `skyfacet` (default: this one)")
    parser.add_argument("--only", choices=["alone", "up"], help="with no service, or with one")
    arguments: argparse.Namespace = parser.parse_args()
    programs = arguments.program or [str(Path(sys.executable).with_name("skyfacet"))]
    recipe, worst = setting.changed_recipe(arguments, "cored", SMALL), 0.0
    seconds = defaultdict[str, list[float]](list)
    for seed in range(recipe.seed, recipe.seed + arguments.turns):
        simulation = Simulation(recipe.preset, seed, **recipe.options)
        with setting.scratch(arguments) as root:
            write_simulation(simulation, root / "obs.ms")
            for way in [arguments.only] if arguments.only else ["alone", "up"]:
                for program in programs:
                    shutil.copytree(root / "obs.ms", root / "turn" / "obs.ms")
                    os.sync()
                    turn = Turn(program, root / "turn", simulation)
                    with turn.cluster(arguments.nodes) if way == "up" else nullcontext():
                        error = turn.take()
                    shutil.rmtree(root / "turn")
                    worst, who = max(worst, error), f"{program} " * (len(programs) > 1) + way
                    times = ", ".join(f"{name} {each:.2f} s" for name, each in turn.seconds.items())
                    print(f"{who}: {times}; error {error:.1e}", flush=True)
                    for name, each in turn.seconds.items():
                        seconds[f"{who}: {name}"].append(each)
    medians = {name: round(statistics.median(each), 2) for name, each in seconds.items()}
    print(json.dumps({"seconds": medians, "error": worst}))
    sys.exit(not worst <= 1e-6)


if __name__ == "__main__":
    main()
