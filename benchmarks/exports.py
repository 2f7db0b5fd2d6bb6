"""How fast one client writes a large image and a cube to FITS, and downloads a prediction.

Each file is read back, and every tile of it must have the checksum that its run's manifest gives.
The prediction is checked by ducc0. It uses the cluster at SKYFACET_URL, or else starts one here.
The last line is JSON.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from astropy.io import fits

from benchmarks import setting, site
from benchmarks.checks import PredictCheck, dense_model, require_right
from benchmarks.cycle import Cycle
from skyfacet.api.schemas import ImageInfo
from skyfacet.client import Client, RunOptions
from skyfacet.data.planes import PlaneProduct
from skyfacet.data.sky import ImageGeometry
from skyfacet.state.images import padded
from skyfacet.store import checksum
from tests.faults import sandbox

FEW = {"antennas": 16, "channels": 256, "dumps": 2, "size": 1024, "field": 0.2}
"""Of `standin`: enough to fill the images, whose pixels are the work."""
MANY = {"antennas": 100, "channels": 1600, "dumps": 8, "size": 1024}
"""Of `standin`: 6.3e7 visibilities, to be predicted."""


def timed(work: Callable[[], object], size: float) -> dict[str, float]:
    os.sync()
    began, cpu = time.monotonic(), sum(os.times()[:4])
    work()
    return {
        "gb_per_second": round(size / 1e9 / (time.monotonic() - began), 3),
        "client_cpu_s_per_gb": round((sum(os.times()[:4]) - cpu) / size * 1e9, 2),
    }


def require_stored(pixels: np.ndarray, info: ImageInfo | None) -> None:
    """Exit unless these [y, x] pixels are the very ones that a run stored."""
    assert info
    starts = range(0, info.geometry.size, info.tile)
    for (y, x), expected in zip(product(starts, starts), info.tiles, strict=True):
        tile = padded(pixels[y : y + info.tile, x : x + info.tile], info.tile, info.dtype)
        if checksum(tile.data) != expected:
            raise SystemExit(f"WRONG: the file's tile at ({y}, {x}) is not the run's.")


def export_image(client: Client, run: str, size: int, path: Path) -> dict[str, float]:
    figures = timed(partial(client.export_image, run, path), 4 * size**2)
    require_stored(fits.getdata(path)[0, 0], client.manifest(run).image)
    path.unlink()
    return figures


def export_cube(client: Client, run: str, size: int, path: Path) -> dict[str, float]:
    names = client.planes(run).names
    figures = timed(partial(client.export_cube, run, path), 4 * size**2 * names.count)
    [path] = path.parent.glob(f"{path.stem}-cube-*")
    for number, pixels in zip(range(names.count), fits.getdata(path)[0], strict=True):
        name = names.name(PlaneProduct(number, "image"))
        require_stored(pixels, client.manifest(run, name).image)
    path.unlink()
    return figures


def fetch(cycle: Cycle, run: str, model: np.ndarray) -> dict[str, float]:
    fetched = list[np.ndarray]()
    chunks = (each.visibilities for each in cycle.client.visibilities(run))
    figures = timed(lambda: fetched.extend(chunks), 8 * cycle.simulation.visibilities)
    error = PredictCheck(cycle.recipe, model, every_chunk=False).error(fetched.__getitem__)
    return figures | {"error": require_right("the prediction", error)}


def plain_write(path: Path, size: int) -> dict[str, float]:
    """Write so many bytes and sync them, as the disk's limit."""
    block = os.urandom(2**24)

    def write() -> None:
        with path.open("wb", buffering=0) as file:
            for _ in range(size // len(block)):
                file.write(block)
            os.fsync(file.fileno())

    figures = timed(write, size)
    path.unlink()
    return figures


def measure(client: Client, folder: Path, arguments: argparse.Namespace) -> dict[str, object]:
    few = Cycle(client, setting.changed_recipe(arguments, "standin", FEW), RunOptions())
    many = Cycle(client, setting.changed_recipe(arguments, "standin", MANY), RunOptions())
    few.ingest(), many.ingest()
    size, side, pixel = arguments.size, arguments.plane_size, few.simulation.image.pixel
    image = client.invert(few.name, ImageGeometry(size, pixel * FEW["size"] / size))
    plane = ImageGeometry(side, pixel * FEW["size"] / side)
    cube = client.invert(few.name, plane, channels_out=arguments.planes, cube=True)
    predicted, _ = many.predict(model := dense_model(many.recipe))
    client.wait(image.id), client.wait(cube.id)
    return {
        "image": export_image(client, image.id, size, folder / "image.fits"),
        "cube": export_cube(client, cube.id, side, folder / "planes.fits"),
        "fetch": fetch(many, predicted.id, model),
        "plain_write": plain_write(folder / "plain", 4 * size**2),
    }


if __name__ == "__main__":
    parser = setting.standing_parser(__doc__, nodes=4)
    parser.add_argument("--size", type=int, default=16384, help="of the image, in pixels")
    parser.add_argument("--plane-size", type=int, default=2048, help="of the cube's planes")
    parser.add_argument("--planes", type=int, default=64)
    parser.add_argument("--tls", action="store_true", help="start a site, as `journey` does")
    parser.set_defaults(gridder_memory="1500MiB", facet_memory="8GiB")
    arguments = parser.parse_args()
    if arguments.tls:
        sandbox.enter()
    with setting.scratch(arguments) as folder, ExitStack() as stack:
        if arguments.tls:
            client = stack.enter_context(site.running(arguments)).client
        else:
            client = stack.enter_context(setting.service(arguments))
        print(json.dumps(measure(client, folder, arguments)))
