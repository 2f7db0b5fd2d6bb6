"""The size, cost and error of packing a predict's chunks.

The visibilities come from the direct sum, rounded to single precision.
"""

import time
from collections import Counter

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from benchmarks.checks import PROMISED_ERROR
from skyfacet import reference
from skyfacet.simulate import Simulation
from skyfacet.state import packing


def main(preset: str, dumps: int = 16, chunks: int = 40, sources: int = 40) -> None:
    """One of the sources is in a corner."""
    simulation, rng = Simulation(preset, 1, dumps=dumps), np.random.default_rng(1)
    image, sums, worst = simulation.image, Counter[str](), 0.0
    y, x = rng.integers(image.size, size=(2, sources)) * (np.arange(sources) > 0)
    sky = y, x, rng.standard_normal(sources)
    for index in rng.choice(simulation.chunk_count, chunks):
        sampling = simulation.sampling(index)
        where = sampling.uvw, sampling.frequencies, image.size, image.pixel
        values = reference.direct_predict(*where, *sky).astype(np.complex64)
        cycles = packing.bandwidth(image, sampling)
        packing.pack(values[:1], cycles, PROMISED_ERROR)  # a gridder makes each basis only once
        began = time.thread_time()
        packed = packing.pack(values, cycles, PROMISED_ERROR)
        between = time.thread_time()
        found = values if packed is None else packing.unpack(packed.data)
        sums.update(pack=between - began, unpack=time.thread_time() - between, count=values.size)
        sums.update(size=values.nbytes if packed is None else len(packed), plain=packed is None)
        worst = max(worst, reference.error(found, values))
    size, pack, unpack = (sums[name] / sums["count"] for name in ("size", "pack", "unpack"))
    print(
        f"{preset}: {size:.2f} bytes a visibility, {1e9 * pack:.1f} ns to pack and "
        f"{1e9 * unpack:.1f} to unpack; {sums['plain']} of {chunks} chunks plain; error {worst:.1e}"
    )


if __name__ == "__main__":
    with threadpool_limits(1):
        typer.run(main)
