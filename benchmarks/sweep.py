"""CPU nanoseconds for each visibility that a residual pass spends around the transform.

    python -m benchmarks.sweep karoo --set dumps=1564 --inside 8 --outside 2

Chunks are drawn from the whole observation, and filled with noise. Each is corrected by a chain of
gains, has its outliers weighed, is added to a refinement's sums, and has its noise measured.
"""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.rejection import Rejection
from skyfacet.science.calibration import Calibration, GainSolveSetup, _native
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import Direction, PointSource, UsualLevels
from skyfacet.science.calibration.gains.gain_table import ChainTable, chain_dtype
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.selfcal import USUAL_THRESHOLD
from skyfacet.science.calibration.solving.antenna_sums import UnitAntennaSums
from skyfacet.science.thermal_noise import noise_sums
from skyfacet.simulate import Simulation
from skyfacet.system.allocator import reuse_buffers
from skyfacet.workers.reserve import HEAP_BYTES
from tests.support.gains import sweeping_by

random = np.random.default_rng(1)


def noise(*shape: int) -> np.ndarray:
    return random.standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]


def chain_for(solving: GainSolveSetup, half_width: float, inside: int, outside: int) -> ChainTable:
    """Make up gains, with two points for each direction inside the image and one for the others."""
    directions = []
    for points in [2] * inside + [1] * outside:
        l, m = random.uniform(-half_width, half_width, 2)
        own = tuple(PointSource(l + 1e-6 * k, m, (1e-3, 1e-4, 0.0)) for k in range(points))
        directions.append(Direction("", l, m, own, ((0, 0),) * (points - 1)))
    row = np.zeros(len(solving.intervals.antennas), chain_dtype(len(directions)))
    row["gain"], row["levels"] = np.exp(0.01 * noise(len(row))), 1
    for name in {"slopes", "directions"} & set(row.dtype.names or ()):
        row[name] = 0.05 * noise(*row[name].shape)
    bins, levels = BandpassBins(solving.bins), UsualLevels((1, 1), (1,), ((1,), (1,)), 1)
    bandpass = 0.01 * noise(len(row), len(bins))
    return ChainTable(solving.intervals, lambda _: row, bins, bandpass, directions, levels)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("preset")
    parser.add_argument("--set", action="append", default=[], metavar="OPTION=VALUE")
    parser.add_argument("--inside", type=int, default=8, help="directions inside the image")
    parser.add_argument("--outside", type=int, default=2)
    parser.add_argument("--chunks", type=int, default=64)
    parser.add_argument("--instructions", choices=_native.instruction_sets())
    arguments = parser.parse_args()
    threadpool_limits(1)
    reuse_buffers(HEAP_BYTES)
    _native.use_instruction_set(arguments.instructions or _native.instruction_sets()[-1])
    options = {name: float(value) for name, value in (each.split("=") for each in arguments.set)}
    simulation = Simulation(arguments.preset, 1, **options)
    calibration, image = Calibration("amplitude", balanced=True), simulation.image
    solving = GainSolveSetup.of(calibration, [simulation.contents])
    table = chain_for(solving, image.size * image.pixel / 2, arguments.inside, arguments.outside)
    subtraction = Subtraction(image, table, Rejection(USUAL_THRESHOLD))
    sums, spent, count = UnitAntennaSums(solving, table, table.bins, 1.0), Counter[str](), 0

    def timed(stage: str, function: Callable[..., Any], *values: Any) -> Any:
        began = time.thread_time()
        found = function(*values)
        spent[stage] += time.thread_time() - began
        return found

    for block in random.integers(simulation.block_count, size=4).tolist():
        chunks = len(simulation.block_footprints(block))
        for index in random.integers(chunks, size=arguments.chunks // 4).tolist():
            sampling = simulation.block_sampling(block, index)
            weights = 0.5 + random.random(sampling.shape, np.float32)
            chunk = Chunk(sampling, 1 + noise(*sampling.shape), weights, Tally())
            model, count = np.ones_like(chunk.visibilities), count + weights.size
            found = timed(
                "limits and sweep", subtraction.residuals, chunk, model, sweeping_by(sums.add)
            )
            timed("rows to antennas", sums.begin_chunk, None)
            timed("noise", noise_sums, found.chunk, weights, image, simulation.visibilities)
    for stage, seconds in (*spent.items(), ("all", spent.total())):
        print(f"{stage:18}{1e9 * seconds / count:7.1f}")


if __name__ == "__main__":
    main()
