"""One major cycle on a cluster of this machine, checked against the independent reference.

Leaves demo.fits and demo.png in the folder named on the command line, or in demo-output/.
"""

import math
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.wcs import WCS
from matplotlib import style
from matplotlib.colors import AsinhNorm, LogNorm
from matplotlib.figure import Figure

from skyfacet import reference
from skyfacet.client import Client, RunOptions
from skyfacet.client.models import Model
from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.node.local import temporary_cluster
from skyfacet.simulate import Simulation
from skyfacet.system.machine import usable_cores

PRESET, SEED = "demo", 0
FACETS = 4
PROMISED_ERROR = 1e-6
BEGAN = time.monotonic()


def main(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    simulation = Simulation(PRESET, SEED)
    size, pixel = simulation.image.size, simulation.image.pixel
    sky = simulation.model(slice(0, size), slice(0, size))
    chunks = [simulation.chunk(index) for index in range(simulation.chunk_count)]

    with ThreadPoolExecutor(1) as meanwhile:
        answers = meanwhile.submit(reference_answers, chunks, sky, pixel)
        predicted = major_cycle(simulation, sky, folder / "demo.fits")
        say("Checking both against ducc0's wgridder at 1e-10")
        true_image, true_visibilities = answers.result()

    image, header = fits.getdata(folder / "demo.fits", header=True)
    errors = {
        "invert": reference.error(image[0, 0], true_image),
        "predict": reference.error(predicted, true_visibilities),
    }
    say(", ".join(f"{name} error {error:.1e}" for name, error in errors.items()))
    draw(image[0, 0], WCS(header).celestial, chunks, true_image).savefig(folder / "demo.png")
    say(f"Wrote {folder / 'demo.fits'} and {folder / 'demo.png'}")
    if max(errors.values()) > PROMISED_ERROR:
        sys.exit(f"That is more than the {PROMISED_ERROR:g} promised.")


def major_cycle(simulation: Simulation, sky: np.ndarray, output: Path) -> np.ndarray:
    """Write the dirty image to `output`, and return the visibilities predicted from `sky`."""
    options = RunOptions(facets=FACETS)
    say("Starting a cluster of two nodes")
    cores = min(max(usable_cores() // 2, 1), 2)
    with (
        tempfile.TemporaryDirectory(prefix="skyfacet-") as home,
        temporary_cluster(Path(home), nodes=2, cores_per_node=cores),
        Client(home=home) as client,
    ):
        say(f"Simulating and ingesting {simulation.visibilities:,} visibilities")
        client.simulate(PRESET, "demo", seed=SEED)

        say(f"Inverting them to {simulation.image.size} pixels a side, in {FACETS} facets")
        invert = client.wait(client.invert("demo", simulation.image, options).id)
        client.export_image(invert.id, output)

        say("Predicting the visibilities of the true sky")
        model = Model.from_array(sky, simulation.image.pixel)
        predict = client.wait(client.predict("demo", model, options).id)
        return np.hstack([chunk.visibilities.ravel() for chunk in client.visibilities(predict.id)])


def reference_answers(
    chunks: list[Chunk], sky: np.ndarray, pixel: float
) -> tuple[np.ndarray, np.ndarray]:
    where = [(chunk.sampling.uvw, chunk.sampling.frequencies) for chunk in chunks]
    data = [
        (*at, chunk.visibilities, chunk.weights) for at, chunk in zip(where, chunks, strict=True)
    ]
    threads = min(usable_cores(), 4)
    image = reference.invert_blocks(data, len(sky), pixel, threads)
    visibilities = reference.predict_blocks(where, sky, pixel, threads)
    return image, np.hstack([block.ravel() for block in visibilities])


def draw(image: np.ndarray, wcs: WCS, chunks: list[Chunk], true_image: np.ndarray) -> Figure:
    style.use("dark_background")
    figure = Figure(figsize=(12.4, 8), dpi=110, layout="constrained")
    panels = figure.add_gridspec(2, 2, width_ratios=[2.15, 1])
    peak = image.max()

    sky = figure.add_subplot(panels[:, 0], projection=wcs, title="The dirty image")
    stretch = AsinhNorm(0.08 * peak, vmin=np.percentile(image, 30), vmax=0.6 * peak)
    sky.imshow(image, cmap="inferno", norm=stretch)
    sky.set(xlabel="Right ascension", ylabel="Declination")

    coverage = figure.add_subplot(panels[0, 1], title="Where the array sampled")
    u, v = np.hstack([kilowavelengths(chunk) for chunk in chunks])
    edge = max(np.abs(u).max(), np.abs(v).max())
    counts, *_ = np.histogram2d(v, u, bins=360, range=[[-edge, edge]] * 2)
    counts += counts[::-1, ::-1]  # the sky is real, so each sample also measures its opposite
    box = (-edge, edge, -edge, edge)
    coverage.imshow(counts, cmap="cividis", norm=LogNorm(), extent=box, origin="lower")
    coverage.set(xlabel="u (kλ)", ylabel="v (kλ)")

    misses = figure.add_subplot(panels[1, 1], title="Image minus reference", xticks=[], yticks=[])
    difference = (image - true_image) / peak * 1e9
    limit = math.ceil(np.percentile(np.abs(difference), 99.9))
    shown = misses.imshow(difference, cmap="berlin", vmin=-limit, vmax=limit, origin="lower")
    figure.colorbar(shown, location="bottom", shrink=0.7, label="billionths of the peak")
    return figure


def kilowavelengths(chunk: Chunk) -> np.ndarray:
    """[u or v, sample]"""
    sampling = chunk.sampling
    per_metre = sampling.frequencies / SPEED_OF_LIGHT / 1000
    return np.multiply.outer(sampling.uvw.T[:2], per_metre).reshape(2, -1)


def say(text: str) -> None:
    print(f"{time.monotonic() - BEGAN:5.1f} s  {text}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1] if len(sys.argv) > 1 else "demo-output"))
