"""Cleaned cubes of Q, U and V on the running cluster: their errors on a new sky, and their time.

    python -m benchmarks.polarisation --seed 10 [--circular] [--wsclean]

WSClean cannot turn the feeds, so it is given data that need no turning.
"""

import argparse
import math
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.support.polarised_skies import PolarisedSky


def timed(label: str, command: str, folder: Path) -> None:
    began = time.monotonic()
    subprocess.run(command.split(), cwd=folder, check=True, stdout=subprocess.DEVNULL)
    print(f"{label}: {time.monotonic() - began:.1f} s", flush=True)


def measure(sky: PolarisedSky, folder: Path, parang: bool, wsclean: bool) -> None:
    skyfacet, name = f"{sys.executable} -m skyfacet", f"polarised-{secrets.token_hex(4)}"
    shared = f"--channels-out {sky.channels} --niter 10000 --auto-mask 5 --auto-threshold 0.5"
    ours = f"{skyfacet} invert {name} {sky.options} --stokes QUV {shared} --cube -o p.fits"
    theirs = (
        f"wsclean -use-wgridder -wgridder-accuracy 1e-6 -size {sky.size} {sky.size} "
        f"-scale {math.degrees(sky.image.pixel)}deg -weight natural -pol QUV -mgain 0.8 "
        f"-no-update-model-required {shared.replace('--', '-')} fixed.ms"
    )
    sky.write(folder / "turned.ms")
    if wsclean:
        sky.write(folder / "fixed.ms", turned=False)
    timed("ingest", f"{skyfacet} ingest turned.ms --name {name} --stokes QUV", folder)
    for _ in range(3 if wsclean else 1):
        timed("skyfacet", ours + " --parang" * parang, folder)
        if wsclean:
            timed("wsclean", theirs, folder)
    print(", ".join(f"{what} {size:.4f}" for what, size in sky.errors(folder / "p").items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 10, "antennas": 16, "dumps": 24, "size": 128}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--noise", type=float, default=0.02, help="Jy in each correlation.")
    parser.add_argument("--circular", action="store_true")
    parser.add_argument("--parang", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--wsclean", action="store_true", help="Time both, three times each.")
    asked = vars(parser.parse_args())
    choices = asked.pop("parang"), asked.pop("wsclean")
    with tempfile.TemporaryDirectory() as folder:
        measure(PolarisedSky(**asked), Path(folder), *choices)


if __name__ == "__main__":
    main()
