"""A differential fuzzer of the transform: random cases in this process, against the reference.

    python -m benchmarks.fuzz [--cases 3000] [--first SEED] [--processes 4]

A case's seed fixes its image, rows, channels, accuracy, instruction set and way of gridding. It
inverts noise, a source in a corner or one outside the image, with ordinary or extreme weights. Or
it predicts a source in a corner, a dense model, a spectrum, or a model that the baselines resolve
out. Errors are given as shares of the accuracy that was asked for. The exit status is 1 if any is
over a half, or over 1 for a result that all but cancels.
"""

import argparse
import secrets
import warnings
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.transform import Unit, _native
from tests.support.methods import METHODS, forced
from tests.support.samples import Samples, band, geometry, steady_noise
from tests.transform.test_spectra import degridded, spectral_model, true_visibilities

MOST_SAMPLES = 40_000


class Outcome(NamedTuple):
    seed: int
    kind: str
    method: str
    share: float  # of the accuracy; NaN if the product warned that it might miss


def between(dice: Generator, least: float, most: float) -> float:
    """Draw a number whose logarithm is uniform."""
    return float(np.exp(dice.uniform(np.log(least), np.log(most))))


def channels(dice: Generator) -> NDArray[np.float64]:
    count, width = int(between(dice, 2, 5000)), between(dice, 1e-4, 0.8)
    even = band(count, width)
    match dice.integers(8):
        case 0:  # unordered, with repeats
            return np.r_[even[-1], even[0], dice.choice(even, count - 2)]
        case 1:  # crowded at one end
            return even[0] + np.ptp(even) * np.linspace(0, 1, count) ** dice.uniform(1, 6)
        case 2:  # with a gap
            return np.delete(even, slice(*sorted(dice.integers(1, count, 2))))
        case 3:
            return even[::-1].copy()
    return even


def samples_of(dice: Generator) -> Samples:
    image = geometry(2 * int(between(dice, 16, 130)), between(dice, 0.01, 55))
    frequencies = channels(dice)
    rows = max(8, int(between(dice, 300, MOST_SAMPLES)) // len(frequencies))
    reach, w_depth = between(dice, 1e-3, 1.3), dice.choice([0, 0.1, 2, 12])
    found = Samples.scattered(image, rows, frequencies, 1.3 if reach > 1 else reach, w_depth)
    uvw = dice.uniform(-1, 1, (rows, 3)) * np.abs(found.uvw).max(axis=0)
    if dice.random() < 0.5:  # a patch, such as a unit has
        uvw = uvw[0] + between(dice, 0.01, 0.3) * uvw
    uvw[0] /= 2  # so that something is on the grid
    return replace(found, uvw=uvw)


def corner(dice: Generator, samples: Samples) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    y, x = dice.integers(2, size=(2, 1)) * (samples.image.size - 1)
    return y, x


def inverting(dice: Generator, samples: Samples, values: np.ndarray, options: PlanOptions) -> float:
    """Give the values weights, flags and a scale, and return their image's error."""
    rows, _ = shape = samples.shape
    weights = dice.uniform(0.5, 1.5, shape) * (dice.random(shape) > dice.choice([0, 0.1, 0.7]))
    weights[0] = 1
    match dice.integers(6):
        case 0:
            weights = weights[:, :1]
        case 1:
            weights *= 10 ** dice.uniform(-2, 2, shape)
        case 2:  # rows of all sizes, the first of which is the heaviest
            weights *= 10 ** np.r_[30, dice.uniform(-36, 30, rows - 1)][:, None]
        case 3:
            weights *= 10 ** dice.uniform(-36, 37)
    weights = weights.astype(np.float32)
    values = (values * 10 ** (dice.uniform(-28, 35) * (dice.random() < 0.3))).astype(np.complex64)
    out = samples.invert(np.where(weights > 0, values, np.nan), weights, options=options)
    data = samples.uvw, samples.frequencies, values, weights
    return reference.error(out, reference.invert(*data, samples.image.size, samples.image.pixel))


def invert_noise(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    return inverting(dice, samples, steady_noise(*samples.shape), options)


def invert_corner(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    return inverting(dice, samples, samples.visibilities_of(corner(dice, samples), [1.0]), options)


def invert_outside(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    size = samples.image.size
    place = np.array([dice.integers(size)]), np.array([-int(size * dice.uniform(0.05, 0.3))])
    return inverting(dice, samples, samples.visibilities_of(place, [1.0]), options)


def predicting(samples: Samples, model: np.ndarray, options: PlanOptions) -> float:
    wanted = reference.predict(samples.uvw, samples.frequencies, model, samples.image.pixel)
    return reference.error(samples.predict(model, options=options), wanted)


def predict_corner(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    model = np.zeros((samples.image.size,) * 2)
    model[corner(dice, samples)] = 10 ** (dice.uniform(-30, 37) * (dice.random() < 0.3))
    return predicting(samples, model, options)


def predict_dense(_: Generator, samples: Samples, options: PlanOptions) -> float:
    return samples.dense_error(options=options)


def predict_resolved(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    size = samples.image.size
    y, x = (np.arange(size) - size * dice.uniform(0.2, 0.8) for _ in range(2))
    blob = np.exp(-np.add.outer(y**2, x**2) / (2 * between(dice, 1, size / 8) ** 2))
    blob[corner(dice, samples)] += blob.sum() * between(dice, 1e-4, 0.1)
    return predicting(samples, blob, options)


def predict_spectrum(dice: Generator, samples: Samples, options: PlanOptions) -> float:
    pixels, terms = spectral_model(samples, int(dice.integers(2, 5)), "corner")
    pixels, layout = np.abs(pixels), samples.plan(options).layout
    unit = Unit(layout, [samples.chunk().sampling], "predict", terms=terms)
    (out,) = degridded(layout, unit, pixels)
    return reference.error(out, true_visibilities(samples, pixels, terms))


KINDS: list[Callable[[Generator, Samples, PlanOptions], float]] = [
    invert_noise,
    invert_corner,
    invert_outside,
    predict_corner,
    predict_dense,
    predict_resolved,
    predict_spectrum,
]
CANCELLING = invert_outside.__name__, predict_resolved.__name__


def run(seed: int) -> Outcome:
    threadpool_limits(1)
    dice = np.random.default_rng(seed)
    kind, method = KINDS[dice.integers(len(KINDS))], dice.choice(["planned", *METHODS[1:]])
    _native.use_instruction_set(dice.choice(_native.instruction_sets()))
    options = PlanOptions(dice.choice([1e-6, 1e-6, 1e-6, between(dice, 3e-7, 3e-6)]))
    with nullcontext() if method == "planned" else forced(method), warnings.catch_warnings():
        warnings.filterwarnings("error", "The result all but cancels")
        try:
            share = kind(dice, samples_of(dice), options) / options.accuracy
        except RuntimeWarning:
            share = np.nan
        except Exception as error:
            error.add_note(f"The seed was {seed}.")
            raise
    return Outcome(seed, kind.__name__, method, share)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cases", type=int, default=3000)
    parser.add_argument("--first", type=int, default=secrets.randbelow(10**9), metavar="SEED")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    groups, misses, warned = defaultdict[tuple[str, str], list[Outcome]](list), 0, 0
    with ProcessPoolExecutor(arguments.processes) as pool:
        for each in pool.map(run, range(arguments.first, arguments.first + arguments.cases)):
            if np.isnan(each.share):
                warned += 1
                continue
            groups[each.kind, each.method].append(each)
            if each.share > (1 if each.kind in CANCELLING else 0.5):
                misses += 1
                print("MISS", each, flush=True)
    print(f"{'':27} cases median  worst  its seed")
    for (kind, method), own in sorted(groups.items()):
        worst, median = max(own, key=lambda e: e.share), np.median([e.share for e in own])
        print(f"{kind:17} {method:9} {len(own):5} {median:6.2f} {worst.share:6.2f}  {worst.seed}")
    print(f"From seed {arguments.first}: {misses} misses, and {warned} results with a warning.")
    raise SystemExit(int(misses > 0))


if __name__ == "__main__":
    main()
