"""Mosaics on the running cluster: their errors on new skies, and their time beside reproject's.

    python -m benchmarks.mosaics errors --seed 10
    python -m benchmarks.mosaics time --size 2048 --python OTHER-VENV/bin/python

reproject is given the easier job: its images are neither smoothed nor measured.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from skyfacet.client import Client
from skyfacet.data.sky import ImageGeometry
from tests.support.survey_skies import SurveySky

_REPROJECT = """
import sys
import numpy as np
from astropy.io import fits
from astropy.wcs import WCS
from reproject import reproject_interp
from reproject.mosaicking import reproject_and_coadd
from scipy.special import j1

header, images, weights = fits.getheader("m.fits"), [], []
for number in range(7):
    pixels, own = fits.getdata(f"{number}.fits", header=True)
    y, x = np.ogrid[: own["NAXIS2"], : own["NAXIS1"]]
    r = np.hypot(y - len(y) / 2, x - len(y) / 2) * np.radians(own["CDELT2"]) * 184 + 1e-9
    power = (2 * j1(r) / r) ** 2
    images.append((pixels[0, 0] / power.clip(0.05), WCS(own, fix=False).celestial))
    weights.append(power**2 * (power > 0.05))
wcs, shape = WCS(header, fix=False).celestial, (header["NAXIS2"], header["NAXIS1"])
threads = {"parallel": 2, "block_size": (1024, 1024)} if shape[0] > 1024 else {}
results = reproject_and_coadd(
    images, wcs, shape, input_weights=weights, reproject_function=reproject_interp,
    order=sys.argv[1], roundtrip_coords=False, **threads,
)
for name, each in zip(("r.fits", "r-weight.fits"), results):
    fits.writeto(name, each.astype("f4"), wcs.to_header(), overwrite=True)
"""


def errors(client: Client, sky: SurveySky, folder: Path) -> None:
    runs = sky.image(client)
    run = client.wait(client.mosaic(runs).id).id
    client.export_planes(run, folder / "m.fits", ["image", "weight"])
    beams = [client.manifest(each).image.beam for each in runs]
    found = sky.errors(folder / "m.fits", folder / "m-weight.fits", beams)
    print(", ".join(f"{name} {share:+.1%}" for name, share in found.items()))


def times(client: Client, sky: SurveySky, folder: Path, size: int, python: str) -> None:
    sky.fields = [
        replace(each, image=ImageGeometry(size, each.image.pixel * each.image.size / size))
        for each in sky.fields
    ]
    runs = sky.image(client, cleaning=None, psf=True)
    for number, run in enumerate(runs):
        client.export_image(run, folder / f"{number}.fits")
    commands = {"skyfacet": [sys.executable, "-m", "skyfacet", "mosaic", *runs, "-o", "m.fits"]}
    commands |= {order: [python, "-c", _REPROJECT, order] for order in ("bilinear", "bicubic")}
    for name, command in 3 * list(commands.items()):
        began = time.monotonic()
        subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)
        print(f"{name}: {time.monotonic() - began:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["errors", "time"])
    parser.add_argument("--seed", type=int, default=10, help="Take a new one each time.")
    parser.add_argument("--declination", type=float, default=-55)
    parser.add_argument("--bandwidth", type=float, default=0.1)
    parser.add_argument("--size", type=int, default=256)
    parser.add_argument("--python", default=sys.executable, help="One that has reproject.")
    asked = parser.parse_args()
    sky = SurveySky(asked.seed, asked.declination, asked.bandwidth)
    with Client() as client, tempfile.TemporaryDirectory() as folder:
        sky.ingest(client)
        if asked.what == "errors":
            errors(client, sky, Path(folder))
        else:
            times(client, sky, Path(folder), asked.size, asked.python)


if __name__ == "__main__":
    main()
