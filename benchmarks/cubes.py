"""From a Measurement Set to a cube's FITS files: `skyfacet ingest` and `invert`, and WSClean.

    python -m benchmarks.cubes [dirty] [cleaned] [snapshots] [--turns 3]

WSClean runs as one process for each core, each with its share of the planes and its own default
accuracy. Both have the same cores, the set is in the page cache, and the cluster is already up.
Our time includes the ingest, and making every visibility, plane and file durable.
"""

import argparse
import math
import os
import secrets
import shutil
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
from astropy.io import fits

from benchmarks import setting
from benchmarks.commands import await_idle_cluster, run, timed
from skyfacet import reference
from skyfacet.cli.parsing import settings
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation

DATA = {"antennas": 64, "channels": 512, "dumps": 120, "size": 1024, "field": 2, "noise": 5}
CLEANING = "weight briggs:0", "niter 100000", "mgain 0.8", "auto-mask 5", "auto-threshold 1"
CASES = "dirty", "cleaned", "snapshots"
WSCLEAN = "wsclean -use-wgridder -j 1 -no-update-model-required -temp-dir . -name out"


@dataclass(frozen=True)
class Comparison:
    """One of the `CASES`, on the set `data.ms` in a folder."""

    case: str
    sky: Simulation
    folder: Path
    cores: int

    @property
    def planes(self) -> int:
        return self.sky.tracks.dumps if self.case == "snapshots" else len(self.sky.frequencies)

    @property
    def _scale(self) -> str:
        return f"{math.degrees(self.sky.image.pixel)!r}deg"

    def _options(self, planes: int) -> list[str]:
        axis = "intervals" if self.case == "snapshots" else "channels"
        return [f"{axis}-out {planes}", *(CLEANING if self.case == "cleaned" else ())]

    def time_ours(self, arguments: argparse.Namespace) -> tuple[float, float]:
        """Return the seconds of the ingest, and of the invert."""
        options = " ".join(f"--{each}" for each in self._options(self.planes))
        options += f" --size {self.sky.image.size} --scale {self._scale} -o ours/out.fits"
        (self.folder / "ours").mkdir()
        with setting.local_service(arguments, self.folder / "home"):
            await_idle_cluster()
            ingest = timed("skyfacet ingest data.ms --name data", self.folder, self.cores)
            return ingest, timed(f"skyfacet invert data {options}", self.folder, self.cores)

    def time_wsclean(self) -> float:
        def image(planes: range) -> None:
            (own := self.folder / "theirs" / str(planes.start)).mkdir(parents=True)
            words = [f"-{each}".replace(":", " ") for each in self._options(len(planes))]
            words += [] if self.case == "cleaned" else ["-weight natural -no-dirty"]
            words += ["-interval" if self.case == "snapshots" else "-channel-range"]
            size = f"-size {self.sky.image.size} {self.sky.image.size} -scale {self._scale}"
            words += [str(planes.start), str(planes.stop), size, "../../data.ms"]
            run(f"{WSCLEAN} {' '.join(words)}", own)

        os.sync()
        began = time.monotonic()
        with setting.confined(self.cores), ThreadPoolExecutor(self.cores) as threads:
            list(threads.map(image, self._shares()))
        return time.monotonic() - began

    def _shares(self) -> list[range]:
        edges = {self.planes * each // self.cores for each in range(self.cores + 1)}
        return [range(*ends) for ends in pairwise(sorted(edges))]

    def check(self, plane: int) -> str:
        """Exit unless one plane of ours is right, and describe it beside WSClean's."""
        image, share = self.sky.image, next(each for each in self._shares() if plane in each)

        def both(product: str) -> Iterator[np.ndarray]:
            for place, own in ("ours", range(self.planes)), (f"theirs/{share.start}", share):
                label = f"{'t' * (self.case == 'snapshots')}{own.index(plane):04}-" * (len(own) > 1)
                name = self.folder / place / f"out-{label}{product}.fits"
                yield fits.getdata(name, memmap=False)[0, 0].astype(float)

        is_cleaned, sizes = self.case == "cleaned", (image.size, image.pixel)
        scheme = "briggs" if is_cleaned else "natural"
        blocks = list(reference.weighted(list(self._blocks(plane)), *sizes, scheme))
        true = reference.invert_blocks(blocks, *sizes)
        ours, theirs = (reference.error(x, true) for x in both("dirty" if is_cleaned else "image"))
        found = f"Plane {plane}: errors {ours:.1e} and {theirs:.1e}"
        if is_cleaned:
            models, residuals = list(both("model")), list(both("residual"))
            left = reference.minus_model(blocks, models[0], image.pixel)
            wrong = abs(residuals[0] - reference.invert_blocks(left, *sizes)).max()
            ours, (rms, their_rms) = max(ours, wrong / true.max()), map(np.std, residuals)
            found += f", residuals' rms {rms:.3g} and {their_rms:.3g}"
            if rms > 1.05 * their_rms:
                sys.exit(f"{found}. Our clean is shallower, so these times do not count.")
        if not ours <= 1e-6:
            sys.exit(f"{found}. Our answer is wrong, so these times do not count.")
        return found

    def _blocks(self, plane: int) -> Iterator[reference.Block]:
        one, every = slice(plane, plane + 1), slice(None)
        dumps, band = (one, every) if self.case == "snapshots" else (every, one)
        for each in self.sky.dumps(dumps):
            weights = np.broadcast_to(each.weights, each.visibilities.shape)
            samples = (array[:, band].copy() for array in (each.visibilities, weights))
            yield each.uvw, self.sky.frequencies[band], *samples

    def turn(self, arguments: argparse.Namespace) -> float:
        """Run both programs once, and return WSClean's time over ours."""
        (ingest, invert), theirs = self.time_ours(arguments), self.time_wsclean()
        print(
            f"{self.planes} {self.case}: ingest {ingest:.1f} s + invert {invert:.1f} s, WSClean "
            f"{theirs:.1f} s. {self.check(secrets.randbelow(self.planes))}",
            flush=True,
        )
        for each in "home", "ours", "theirs":
            shutil.rmtree(self.folder / each)
        return theirs / (ingest + invert)


def main(arguments: argparse.Namespace) -> None:
    sky = Simulation("standin", arguments.seed, **DATA | settings(arguments.set))
    cores = setting.local_cores(arguments)
    print(f"Seed {arguments.seed}, {sky.visibilities:.2g} visibilities, {cores} cores", flush=True)
    with setting.scratch(arguments) as folder:
        write_simulation(sky, folder / "data.ms")
        for case in arguments.cases or CASES:
            comparison = Comparison(case, sky, folder, cores)
            ratios = [comparison.turn(arguments) for _ in range(arguments.turns)]
            print(f"{case}: WSClean takes {statistics.median(ratios):.2f} times as long.")


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    add("--turns", type=int, default=1, help="of each program")
    add("--seed", type=int, default=secrets.randbelow(10**9), help="(default: a new one)")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change the data")
    if not set((given := parser.parse_args()).cases) <= set(CASES):
        parser.error(f"choose cases from {', '.join(CASES)}")
    main(given)
