"""The exchange alone: 64 facets x 1,024 subgrids at 8,192 pixels, both ways, through the service.

A few samples span each subgrid, so that it has its full size and gridding costs next to nothing.
Samples are folded to half of the uv plane, so two sheets of them, far apart in w, stand for a whole
plane. Times are from submit to complete, so they include every FFT and the durable results.
"""

import argparse
import math
import sys
import time
from itertools import product

import numpy as np

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR
from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client, ImageGeometry, RunOptions, RunStatus, new_id
from skyfacet.client.models import Model, upload_model
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing

IMAGE = ImageGeometry(8192, 1e-6)
OPTIONS = RunOptions(facets=64, subgrids=1024)
POINTING = Pointing(0.0, -0.5, SPEED_OF_LIGHT, 1.0)  # a wavelength of one metre
FREQUENCIES = np.array([POINTING.frequency])
SQUARES = 16  # across the grid; each is a chunk, and holds 2 x 2 subgrids
SHEETS = 0.0, 40 / IMAGE.max_abs_n_minus_one  # in w


def main(arguments: argparse.Namespace) -> None:
    with setting.service(arguments) as client:
        for _ in range(arguments.repeats):
            both_ways(client, np.random.default_rng())


def both_ways(client: Client, rng: np.random.Generator) -> None:
    squares = product(SHEETS, range(-SQUARES // 2, SQUARES // 2), range(SQUARES // 2))
    chunks = [square(rng, *place) for place in squares]
    name = ingest(client, chunks)
    uvw = np.vstack([chunk.sampling.uvw for chunk in chunks])
    values = np.vstack([chunk.visibilities for chunk in chunks])
    size, pixel = IMAGE.size, IMAGE.pixel

    began = time.monotonic()
    run = client.wait(client.invert(name, IMAGE, OPTIONS).id)
    seconds = time.monotonic() - began
    y, x = rng.integers(size, size=(2, 2000))
    truth = reference.direct_invert(
        uvw, FREQUENCIES, values, np.ones(values.shape), size, pixel, y, x
    )
    report(run, seconds, reference.error(client.image(run.id)[y, x], truth))

    pixels, fluxes = np.zeros((size, size), np.float32), rng.standard_normal(len(y), np.float32)
    np.add.at(pixels, (y, x), fluxes)
    model = upload_model(client, Model.from_array(pixels, pixel), POINTING, None)
    began = time.monotonic()
    run = client.wait(client.predict(name, model, OPTIONS).id)
    seconds = time.monotonic() - began
    truth = reference.direct_predict(uvw, FREQUENCIES, size, pixel, y, x, fluxes)
    found = np.vstack([chunk.visibilities for chunk in client.visibilities(run.id)])
    report(run, seconds, reference.error(found, truth))


def square(rng: np.random.Generator, w: float, column: int, row: int) -> Chunk:
    """Noise at the corners of four subgrids."""
    corners = np.array(list(product([0.02, 0.47, 0.53, 0.98], repeat=2)))
    uv = (corners + rng.uniform(-0.005, 0.005, corners.shape) + (column, row)) / SQUARES
    uvw = np.column_stack([uv / IMAGE.pixel, np.full(len(uv), w)])
    values = rng.standard_normal((len(uvw), 2), np.float32).view(np.complex64)
    sampling = Sampling(uvw, FREQUENCIES, np.arange(len(uvw)))
    return Chunk(sampling, values, np.ones(values.shape, np.float32))


def ingest(client: Client, chunks: list[Chunk]) -> str:
    name = f"exchange-{new_id()}"
    new = NewObservation(owner=client.owner, pointing=POINTING, fingerprint=name)
    observation = client.open(name, new)
    for index, chunk in enumerate(chunks):
        client.put_chunk(observation, index, chunk)
    client.seal(observation, len(chunks))
    return name


def report(run: RunStatus, seconds: float, error: float) -> None:
    found = run.statistics
    moved, size = found["contributions"], found["exchanged_bytes"]
    print(
        f"{run.kind}: {moved:,.0f} contributions of {math.sqrt(size / moved / 16):.0f} squared "
        f"({size / 1e9:.1f} GB) in {seconds:.2f} s ({found['stream_seconds']:.2f} s streaming) on "
        f"{found['gridders']:.0f} cores, error {error:.1e}: {moved / seconds:.0f} contributions/s",
        flush=True,
    )
    if not error <= PROMISED_ERROR or moved < 64 * 1024:
        sys.exit("The answer is wrong or too few contributions moved, so this does not count.")


if __name__ == "__main__":
    main(setting.cluster_parser(__doc__).parse_args())
