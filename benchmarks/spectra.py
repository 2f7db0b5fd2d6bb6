"""A residual pass with a model of 4 terms and 8 sub-bands, in turn with a flat one.

    python -m benchmarks.spectra wedge --nodes 1

Each is the first residual of a run that cleans. Seconds are the coordinator's, from the pass's
loading to its finishing. Core-seconds are those of all the processes of a local cluster. The
models have sources in two corners, and the whole band's images are checked by direct sums.
"""

import argparse
import sys
import time
from collections.abc import Iterator
from functools import partial
from statistics import median

import numpy as np
import psutil

from benchmarks import setting
from benchmarks.checks import RepeatedCheck, SpotCheck
from benchmarks.cycle import Cycle
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Cleaning, RunOptions
from skyfacet.client.ingest import simulation_of
from skyfacet.client.models import Model, upload_model
from skyfacet.client.results import RemoteImage

TERMS = np.array([[1.0, -0.7, 0.6, -0.5], [0.5, 0.4, -0.9, 0.3]]).T  # [term, source], Jy
CORNERS = np.array([0, -1])
PASSES = {"flat": (1, 1), "spectral": (4, 8)}  # terms and sub-bands


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.service(arguments) as client:
            measure(Cycle(client, recipe, RunOptions()), arguments.rounds, arguments.check)


def measure(cycle: Cycle, rounds: int, check: bool) -> None:
    print(cycle.ingest(), flush=True)
    costs: dict[str, list[tuple[float, float]]] = {name: [] for name in PASSES}
    facet_pixels, size = int(cycle.plan()["facet_pixels"]), cycle.simulation.image.size
    checks = {
        name: RepeatedCheck(SpotCheck(cycle.recipe, facet_pixels, partial(residuals, terms)), size)
        for name, (terms, _) in PASSES.items()
    }
    for _ in range(rounds):
        for name, (terms, sub_bands) in PASSES.items():
            run, seconds, core_seconds = residual_pass(cycle, terms, sub_bands)
            pieces = RemoteImage(cycle.client, run, "dirty").pieces()
            timing = cycle.timing(name, seconds, checks[name].error(pieces) if check else None)
            print(f"{timing}; {1e9 * core_seconds / timing.visibilities:.1f} ns each", flush=True)
            if not timing.right:
                sys.exit("An answer is wrong, so these times do not count.")
            costs[name].append((seconds, core_seconds))
    flat, spectral = (np.array([*map(median, zip(*x, strict=True))]) for x in costs.values())
    wall, cores = spectral / flat
    print(f"NOTE the spectrum takes {wall:.2f} times the seconds, {cores:.2f} the core-seconds")


def residual_pass(cycle: Cycle, terms: int, sub_bands: int) -> tuple[str, float, float]:
    """Return the run, and the seconds and core-seconds of its first residual."""
    client, image, pointing = cycle.client, cycle.simulation.image, cycle.simulation.pointing
    pixels = np.zeros((terms, image.size, image.size), np.float32)
    pixels[:, CORNERS, CORNERS] = TERMS[:terms]
    model = Model.from_array(pixels[0], image.pixel)
    if terms > 1:
        model = Model.from_array(pixels, image.pixel, pointing.frequency)
    cleaning = Cleaning(threshold=1e30, spectral_terms=terms, sub_bands=sub_bands)
    stored = upload_model(client, model, pointing, None)
    run, marks = client.invert(cycle.name, image, subtract=stored, cleaning=cleaning).id, []
    for product in ("psf", "dirty"):
        while not ((status := client.status(run)).ended or product in status.products):
            time.sleep(0.05)
        marks.append(core_seconds_so_far())
    (step,) = (each for each in client.wait(run).steps if each.name == "dirty")
    seconds = sum(step.statistics[f"{phase}_seconds"] for phase in ("load", "stream", "finish"))
    return run, seconds, marks[1] - marks[0]


def core_seconds_so_far() -> float:
    children = psutil.Process().children(recursive=True)
    times = (each.as_dict(["cpu_times"])["cpu_times"] for each in children)
    return sum(each.user + each.system for each in times if each)


def residuals(terms: int, recipe: SimulationRecipe, indices: range) -> Iterator[reference.Block]:
    """Those chunks, less the model's two sources by direct sum."""
    simulation = simulation_of(recipe)
    size, pixel = simulation.image.size, simulation.image.pixel
    places = CORNERS % size
    for chunk in map(simulation.chunk, indices):
        uvw, frequencies = chunk.sampling.uvw, chunk.sampling.frequencies
        offsets = frequencies / simulation.pointing.frequency - 1
        values = chunk.visibilities.astype(complex)
        for place, spectrum in zip(places, TERMS[:terms].astype(np.float32).T, strict=True):
            point = reference.direct_predict(uvw, frequencies, size, pixel, [place], [place], [1.0])
            values -= point * np.polynomial.polynomial.polyval(offsets, spectrum)
        yield uvw, frequencies, values, chunk.weights


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="of both in turn, on the same data")
    parser.add_argument("--no-check", dest="check", action="store_false")
    main(parser.parse_args())
