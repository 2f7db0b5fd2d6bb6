"""A whole call of skyfacet.imaging against ducc0's wgridder, on one core, where gridding dominates.

    python -m benchmarks.single_core [--channels 1600 16 1] [--directions invert predict]

The sampling is that of `standin` at 512 pixels, and the data are noise. ducc0 is first tried at
every setting below, with its input already in the precision that it wants. Its fastest setting that
errs no more than Skyfacet, and its fastest within 1e-6, are then timed in turn with Skyfacet.
"""

import argparse
import secrets
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import ducc0
import numpy as np
from threadpoolctl import threadpool_limits

from skyfacet import imaging, reference
from skyfacet.simulate import Simulation
from skyfacet.transform import _native

SIZE = 512
BASELINES = 200 * 199 // 2
PROMISED = 1e-6
CHECKED_SAMPLES = 10**6  # of a predict; an image is checked whole
SETTINGS = (  # ducc0 has no kernel in single precision much below 1e-6
    *(f"single:{epsilon}" for epsilon in ("1e-5", "3e-6", "1e-6")),
    *(f"double:{epsilon}" for epsilon in ("1e-5", "3e-6", "1e-6", "3e-7", "1e-7")),
)
SKYFACET = "skyfacet"


@dataclass(frozen=True)
class Contest:
    ours: Callable[[], np.ndarray]
    wgridder: Callable[[np.ndarray, float], np.ndarray]
    inputs: dict[str, np.ndarray]  # ducc0's, by precision
    error: Callable[[np.ndarray], float]

    def measure(self, name: str) -> tuple[float, float]:
        """Seconds and error, of Skyfacet or of ducc0 at PRECISION:EPSILON."""
        precision, _, epsilon = name.partition(":")
        start = time.perf_counter()
        out = self.wgridder(self.inputs[precision], float(epsilon)) if epsilon else self.ours()
        return time.perf_counter() - start, self.error(out)


class Problem:
    def __init__(self, channels: int, visibilities: float, seed: int) -> None:
        dumps = max(1, round(visibilities / channels / BASELINES))
        simulation = Simulation("standin", seed, size=SIZE, channels=channels, dumps=dumps)
        self.image, self.frequencies = simulation.image, simulation.frequencies
        self.uvw = np.ascontiguousarray(simulation.tracks.uvw(np.arange(simulation.tracks.rows)))
        self.visibilities = len(self.uvw) * channels
        self._rng = np.random.default_rng(seed)

    def invert(self) -> Contest:
        uvw, frequencies, image = self.uvw, self.frequencies, self.image
        noise = self._rng.standard_normal((len(uvw), 2 * len(frequencies)), np.float32)
        single = noise.view(np.complex64)
        wanted = reference.invert(uvw, frequencies, single, np.ones(1), SIZE, image.pixel)

        def wgridder(data: np.ndarray, epsilon: float) -> np.ndarray:
            dirty = ducc0.wgridder.vis2dirty(
                vis=data,
                npix_x=SIZE,
                npix_y=SIZE,
                double_precision_accumulation=True,
                **self._settings(epsilon),
            )
            return dirty.T / data.size

        ours = partial(imaging.invert, uvw, frequencies, single, None, image)
        inputs = {"single": single, "double": single.astype(np.complex128)}
        return Contest(ours, wgridder, inputs, lambda out: reference.error(out, wanted))

    def predict(self) -> Contest:
        uvw, frequencies, pixel = self.uvw, self.frequencies, self.image.pixel
        model = self._rng.standard_normal((SIZE, SIZE), np.float32)
        rows = self._rng.integers(len(uvw), size=CHECKED_SAMPLES // len(frequencies))
        wanted = reference.predict(uvw[rows], frequencies, model, pixel)

        def wgridder(data: np.ndarray, epsilon: float) -> np.ndarray:
            return ducc0.wgridder.dirty2vis(dirty=data, **self._settings(epsilon))

        ours = partial(imaging.predict, uvw, frequencies, model, pixel)
        single = np.ascontiguousarray(model.T)
        inputs = {"single": single, "double": single.astype(np.float64)}
        return Contest(ours, wgridder, inputs, lambda out: reference.error(out[rows], wanted))

    def _settings(self, epsilon: float) -> dict:
        return {
            "uvw": self.uvw,
            "freq": self.frequencies,
            "pixsize_x": self.image.pixel,
            "pixsize_y": self.image.pixel,
            "epsilon": epsilon,
            "do_wgridding": True,
            "flip_v": True,
            "divide_by_n": False,
            "nthreads": 1,
        }


def choose_rivals(contest: Contest, settings: list[str]) -> dict[str, str]:
    """ducc0's fastest setting for each standard of accuracy."""
    trials = {}
    for name in (SKYFACET, *settings):
        trials[name] = contest.measure(name)
        print("  {:<20} {:6.2f} s  error {:.1e}".format(name, *trials[name]), flush=True)
    _, ours = trials.pop(SKYFACET)
    equal = max(ours, min(error for _, error in trials.values()))
    return {
        standard: min((name for name in trials if trials[name][1] <= bound), key=trials.get)
        for standard, bound in (("equal error", equal), ("within 1e-6", PROMISED))
    }


def race(contest: Contest, rivals: dict[str, str], visibilities: int, repeats: int) -> None:
    times: dict[str, list[float]] = {name: [] for name in (SKYFACET, *rivals.values())}
    for _ in range(repeats):
        for name, taken in times.items():
            seconds, error = contest.measure(name)
            if error > PROMISED:
                raise SystemExit(f"{name} is wrong by {error:.1e}")
            taken.append(seconds)
    medians = {name: statistics.median(taken) for name, taken in times.items()}
    for name, taken in times.items():
        listed = ", ".join(f"{seconds:.2f}" for seconds in taken)
        print(f"  {name:<20} {visibilities / medians[name] / 1e6:6.1f} M/s  ({listed} s)")
    for standard, name in rivals.items():
        print(
            f"  {standard}: {medians[name] / medians[SKYFACET]:.2f} times as fast as ducc0 {name}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--channels", type=int, nargs="+", default=[1600, 256, 16, 1])
    directions = ["invert", "predict"]
    parser.add_argument("--directions", nargs="+", choices=directions, default=directions)
    parser.add_argument("--visibilities", type=float, default=5e7)
    parser.add_argument("--settings", nargs="+", default=SETTINGS, metavar="PRECISION:EPSILON")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    arguments = parser.parse_args()
    threadpool_limits(1)
    print(f"seed {arguments.seed}; Skyfacet uses {_native.instruction_sets()[-1]}")
    profile = ducc0.misc.cpu_info().get("active_profile", "what it was compiled for")
    print(f"ducc0 {ducc0.__version__} uses {profile}")
    for channels in arguments.channels:
        problem = Problem(channels, arguments.visibilities, arguments.seed)
        for direction in arguments.directions:
            print(f"{direction}: {len(problem.uvw):,} rows x {channels:,} channels")
            contest = getattr(problem, direction)()
            rivals = choose_rivals(contest, arguments.settings)
            race(contest, rivals, problem.visibilities, arguments.repeats)


if __name__ == "__main__":
    main()
