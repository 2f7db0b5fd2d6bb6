"""Generating chunks takes no more memory than a gridder's plan allows for it."""

import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyfacet.simulate import Simulation
from skyfacet.workers.gridder import READ_THREADS

SMALL_THINGS = 16 * 2**20  # the sky, and the coordinates of the chunks that are being made


@pytest.mark.parametrize(
    ("preset", "options"),
    [
        ("karoo", {"dumps": 10}),
        ("karoo", {"dumps": 3}),
        ("wedge", {}),
        ("standin", {"antennas": 300, "dumps": 200, "channels": 16}),
        ("standin", {"antennas": 300, "dumps": 400, "channels": 16}),
    ],
)
def test_the_generator_keeps_to_its_bound(preset, options):
    tracemalloc.start()
    try:
        simulation = Simulation(preset, 1, **options)
        chunks = np.linspace(0, simulation.chunk_count - 1, 16).astype(int).tolist()
        with ThreadPoolExecutor(READ_THREADS) as threads:
            list(threads.map(lambda index: simulation.sampling(index).shape, chunks))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert simulation.working_bytes / 2 < peak <= simulation.working_bytes + SMALL_THINGS
