"""The measurements behind the journal's entries on the transform, each as a table.

python -m benchmarks.tradeoffs [padding] [precision] [kernel] [budget] [planes]
"""

import argparse
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from itertools import product

import numpy as np
from threadpoolctl import threadpool_limits

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.planning import Options, Resources, make_plan
from skyfacet.simulate import Simulation
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    InvertUnit,
    Layout,
    PredictUnit,
    cut_contributions,
    join_contributions,
)
from skyfacet.transform.kernel import Kernel
from tests.support.samples import GIB, Samples, band, geometry, noise

Row = list[object]
PADDED = 480  # pixels, in the models that stand alone
RATIOS = (1 / 2, 3 / 5, 2 / 3, 3 / 4, 4 / 5)


def table(title: str, rows: Iterator[Row]) -> None:
    header = next(rows)
    print(f"\n{title}\n\n| {' | '.join(map(str, header))} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (f"{cell:.1e}" if isinstance(cell, float) else str(cell) for cell in row)
        print(f"| {' | '.join(cells)} |", flush=True)


def window(points: int, width: int) -> np.ndarray:
    beta = np.pi * width / 2
    return np.i0(beta * np.sqrt(1 - (np.arange(points) * 2 / points - 1) ** 2)) / np.i0(beta)


def facet_of(ratio: float) -> slice:
    margin = round(PADDED * (1 - ratio) / 2)
    return slice(margin, PADDED - margin)


def exchange_error(ratio: float, width: int, bins: int = 96) -> float:
    """One axis of one exchange: the worst pixel of the worst sample that the band may hold."""
    places = np.linspace(width / 2, bins - 1 - width / 2, 1001)
    coarse, fine = (np.exp(2j * np.pi * np.outer(places, np.arange(n) / n)) for n in (bins, PADDED))
    contribution = np.fft.fft(coarse * window(bins, width), norm="forward")
    pixels = np.fft.ifft(contribution, PADDED, norm="forward") / window(PADDED, width)
    return float(np.abs(pixels - fine)[:, facet_of(ratio)].max())


def padding_rows() -> Iterator[Row]:
    widths = (10, 12, 14, 16, 18, 20)
    yield ["B/P", "(P/B)^2", *(f"W = {width}" for width in widths)]
    for ratio in RATIOS:
        yield [f"{ratio:.2f}", f"{ratio**-2:.2f}", *(exchange_error(ratio, w) for w in widths)]


def rounded_spectrum_rows() -> Iterator[Row]:
    """The narrowest window that errs less than 1e-7, and what it makes of one rounding."""
    yield ["B/P", "W", "corner gain", "complex64", "complex128"]
    image = noise(PADDED, PADDED)
    for ratio in RATIOS:
        width = next(width for width in range(8, 40) if exchange_error(ratio, width) < 1e-7)
        taper, kept = np.outer(*[window(PADDED, width)] * 2), (facet_of(ratio),) * 2
        spectra = (np.fft.fft2(image * taper).astype(t) for t in (np.complex64, np.complex128))
        pixels = (np.fft.ifft2(spectrum.astype(complex)) / taper for spectrum in spectra)
        errors = [reference.error(out[kept], image[kept]) for out in pixels]
        yield [f"{ratio:.2f}", width, 1 / taper[kept].min(), *errors]


def invert(
    layout: Layout,
    units: Iterable[Iterable[Chunk]],
    images: type = np.complex128,
    contributions: type = np.complex128,
) -> tuple[np.ndarray, Counter[str]]:
    """With any layout and precision. Also returns the seconds of each step, and the bytes cut."""
    facets = [FacetAccumulator(layout, i, layout.plane_count) for i in range(layout.facet_count)]
    spent: Counter[str] = Counter()

    def timed(step: str, work: Callable, *arguments: object) -> np.ndarray:
        start = time.process_time()
        result = work(*arguments)
        spent[step] += time.process_time() - start
        return result

    weight = 0.0
    for chunks in units:
        unit = InvertUnit(layout, chunks)
        weight += unit.tally.gridded_weight
        for i, subgrid in enumerate(unit.subgrids):
            image = timed("towers", unit.grid, i).astype(images, copy=False)
            cut = timed("exchange", cut_contributions, layout, subgrid, image, range(len(facets)))
            spent["bytes"] += cut.nbytes
            for facet, piece in zip(facets, cut.astype(contributions, copy=False), strict=True):
                timed("exchange", facet.add, [subgrid], [piece])
    out = np.empty((layout.image.size,) * 2)
    for i, facet in enumerate(facets):
        out[layout.facet_region(i)] = timed("folds", facet.finish, weight)
    return out, spent


def predict(layout: Layout, samples: Samples, model: np.ndarray) -> np.ndarray:
    everyone = range(layout.facet_count)
    facets = [FacetModel(layout, i, model[layout.facet_region(i)], 1) for i in everyone]
    unit = PredictUnit(layout, [samples.chunk().sampling])
    for i, subgrid in enumerate(unit.subgrids):
        contributions = [facet.extract([subgrid])[0] for facet in facets]
        unit.degrid(i, join_contributions(layout, subgrid, contributions))
    return next(unit.visibilities())


def rounded_step_rows() -> Iterator[Row]:
    yield ["rounded to complex64", "error of the image"]
    samples = Samples.scattered(geometry(512, 10), 20_000, band(4))
    layout, chunk = samples.plan(Options(facets=16)).layout, samples.chunk()
    data = samples.uvw, samples.frequencies, chunk.visibilities, chunk.weights
    wanted = reference.invert(*data, samples.image.size, samples.image.pixel)
    for step in ("nothing", "images", "contributions"):
        rounded = {} if step == "nothing" else {step: np.complex64}
        yield [step, reference.error(invert(layout, [[chunk]], **rounded)[0], wanted)]


def cell_sum_rows() -> Iterator[Row]:
    """Running sums in 16 cells, of samples whose kernel weights are even between 0 and 1."""
    counts = 10 ** np.arange(2, 7)
    yield ["samples in a cell", *counts]
    rng = np.random.default_rng(0)
    taps = rng.random((counts[-1], 16))
    for name, terms in {"noise": taps * rng.standard_normal(taps.shape), "a source": taps}.items():
        single, double = (terms.cumsum(axis=0, dtype=t) for t in (np.float32, np.float64))
        yield [name, *(reference.error(single[n - 1], double[n - 1]) for n in counts)]


def sampled_kernel_error(taps: int, oversampling: float, beta: float) -> float:
    """As `Kernel.error`, for a Kaiser-Bessel kernel whose weights are simply sampled."""
    x, offsets = np.linspace(0, 0.5 / oversampling, 65), np.linspace(-0.5, 0.5, 65)
    distances = np.arange(taps) - (taps - 1) / 2 - offsets[:, None]
    weights = np.i0(beta * np.sqrt(1 - (2 * distances / taps) ** 2))
    response = (weights * np.exp(2j * np.pi * distances * x[:, None, None])).sum(axis=2)
    root = np.sqrt(beta**2 - (np.pi * taps * x) ** 2)
    return float(np.abs(response / (taps * np.sinh(root) / root)[:, None] - 1).max())


def kernel_rows() -> Iterator[Row]:
    yield ["taps", "oversampling", "sampled, best beta", "least squares", "gain"]
    for taps, oversampling in product((8, 10), (1.5, 1.75, 2, 2.25, 2.5)):
        betas = np.pi * taps * (1 - 0.5 / oversampling) * np.linspace(0.9, 1.05, 151)
        plain = min(sampled_kernel_error(taps, oversampling, beta) for beta in betas)
        ours = Kernel(taps, oversampling).error
        yield [taps, f"{oversampling:g}", plain, ours, f"{plain / ours:.1f}"]


def budget_rows() -> Iterator[Row]:
    """Predict of one corner source. Each column to the right removes one more cause of error."""
    yield ["accuracy", "taps", "oversampling", "W", "as planned", "not condensed", "and W + 4"]
    samples = Samples.scattered(geometry(96, 10), 2000, band(256), reach=0.03, w_depth=0.1)
    model = np.zeros((96, 96))
    model[0, 0] = 1
    wanted = samples.visibilities_of(([0], [0]), [1.0])
    for accuracy in (3e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2):
        planned = samples.plan(Options(accuracy, facets=16)).layout
        plain = replace(planned, condensing_error=0)
        wide = replace(plain, window_bins=plain.window_bins + 4)
        outs = [predict(layout, samples, model) for layout in (planned, plain, wide)]
        errors = [reference.error(out, wanted) for out in outs]
        settings = planned.support, f"{planned.kernel.oversampling:g}", planned.window_bins
        yield [accuracy, *settings, *errors]


def plane_rows() -> Iterator[Row]:
    """Invert of a shrunken `wide`, in CPU seconds."""
    steps = ("towers", "exchange", "folds")
    yield ["slabs a plane", "planes", *steps, "total", "exchanged MB", "MB a spectrum", "change"]
    simulation = Simulation("wide", 1, antennas=100, channels=32, dumps=16, size=1024)
    resources, options = Resources(1, 1, 4 * GIB, 4 * GIB), Options(facets=16)
    plan = make_plan(simulation.image, simulation.footprints(), resources, options)
    units = [[simulation.chunk(i) for i in plan.unit(unit)] for unit in range(plan.unit_count)]
    slabs = plan.layout.high[2] - plan.layout.low[2] + 1
    planned, _ = invert(plan.layout, units)
    thicknesses = {math.ceil(slabs / planes) for planes in (1, 2, 4, 8, 16, 32)}
    for thickness in sorted(thicknesses | {plan.layout.plane_slabs}):
        layout = replace(plan.layout, plane_slabs=thickness)
        image, spent = invert(layout, units)
        seconds = [spent[step] for step in steps]
        yield [
            f"{thickness} (planned)" if layout == plan.layout else thickness,
            layout.plane_count,
            *(f"{value:.2f}" for value in (*seconds, sum(seconds))),
            round(spent["bytes"] / 1e6),
            f"{16 * math.prod(layout.spectrum_shape) / 1e6:.1f}",
            reference.error(image, planned),
        ]


TOPICS = {
    "padding": {"The error of an exchange, along one axis": padding_rows},
    "precision": {
        "Rounding a facet's spectrum once": rounded_spectrum_rows,
        "Rounding one step of a real invert": rounded_step_rows,
        "Summing a grid cell in float32": cell_sum_rows,
    },
    "kernel": {"The kernel's worst error along one axis": kernel_rows},
    "budget": {"Where the error comes from": budget_rows},
    "planes": {"The thickness of a w-plane": plane_rows},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("topics", nargs="*", default=TOPICS, help=", ".join(TOPICS))
    threadpool_limits(1)
    for topic in parser.parse_args().topics:
        for title, rows in TOPICS[topic].items():
            table(title, rows())


if __name__ == "__main__":
    main()
