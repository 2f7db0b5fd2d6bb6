"""Time each step of a Briggs-weighted residual with its PSF, beside a plain invert and a predict.

Every product is checked on every pixel, which takes the memory of the whole observation.
"""

import argparse
import sys

import numpy as np

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, dense_model, generated, whole_rows
from benchmarks.cycle import MIB, Cycle
from skyfacet import reference
from skyfacet.client import RunOptions, RunStatus, Weighting
from skyfacet.client.models import Model
from skyfacet.system.machine import usable_cores

BRIGGS = Weighting("briggs", 0.0)


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.service(arguments) as client:
            cycle, pixels = Cycle(client, recipe, RunOptions()), dense_model(recipe)
            cycle.ingest()
            image = cycle.simulation.image
            report("plain", cycle.invert()[0], cycle.plan(), cycle.plan())
            report("plain", cycle.predict(pixels)[0], cycle.plan(), cycle.plan())
            model = Model.from_array(pixels, image.pixel)
            run = client.invert(cycle.name, image, weighting=BRIGGS, psf=True, subtract=model)
            plans = (
                client.plan(cycle.name, image, weighting=BRIGGS, subtracting=s)
                for s in (False, True)
            )
            run = client.wait(run.id)
            report("weighted", run, *plans)
            found = {product: client.image(run.id, product) for product in run.products}
        for product, true in truths(cycle, pixels).items():
            error = reference.error(found[product], true)
            print(f"seed {recipe.seed}, {product}: error {error:.1e}", flush=True)
            if error > PROMISED_ERROR:
                sys.exit("An answer is wrong, so these times do not count.")


def report(title: str, run: RunStatus, early: dict[str, float], last: dict[str, float]) -> None:
    """`early` and `last` are the figures of the steps' plans."""
    for step in run.steps:
        found, plan = step.statistics, last if step is run.steps[-1] else early
        seconds = sum(found[f"{phase}_seconds"] for phase in ("load", "stream", "finish"))
        busy = found["gridder_busy_seconds"] / run.visibilities * 1e9
        peaks = (
            f"{kind} {found[f'{kind}_peak_bytes'] / MIB:.0f}/{plan[f'{kind}_bytes'] / MIB:.0f} MiB"
            for kind in ("gridder", "facet_worker")
        )
        print(f"{title} {step.name}: {seconds:.2f} s, {busy:.1f} ns each, {', '.join(peaks)}")
    print(f"{title} {run.kind}, from submit to complete: {run.seconds:.2f} s", flush=True)


def truths(cycle: Cycle, model: np.ndarray) -> dict[str, np.ndarray]:
    size, pixel, cores = cycle.simulation.image.size, cycle.simulation.image.pixel, usable_cores()
    blocks = list(whole_rows(generated(cycle.simulation)))
    blocks = list(reference.weighted(blocks, size, pixel, **vars(BRIGGS)))
    data = {
        "psf": reference.point_source_blocks(blocks),
        "image": reference.minus_model(blocks, model, pixel, cores),
    }
    return {name: reference.invert_blocks(each, size, pixel, cores) for name, each in data.items()}


if __name__ == "__main__":
    main(setting.parser(__doc__).parse_args())
