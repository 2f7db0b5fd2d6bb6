"""The chunks of an archive that knows nothing of the uv plane."""

from collections.abc import Iterator

import numpy as np

from skyfacet.data.chunks import LARGEST_CHUNK, Chunk, Sampling
from skyfacet.simulate import Simulation

SHAPES = ("whole rows", "few channels")


def pushed_chunks(
    simulation: Simulation, shape: str, max_visibilities: int = LARGEST_CHUNK
) -> Iterator[Chunk]:
    """Give a simulation dump after dump, as whole rows, or as all rows for a few channels."""
    rows, channels = simulation.tracks.rows_per_dump, len(simulation.frequencies)
    row_step = max(1, max_visibilities // channels) if shape == "whole rows" else rows
    channel_step = max(1, max_visibilities // row_step)
    for dump in whole_dumps(simulation):
        for row in range(0, rows, row_step):
            for channel in range(0, channels, channel_step):
                yield dump.take(slice(row, row + row_step), slice(channel, channel + channel_step))


def whole_dumps(simulation: Simulation) -> Iterator[Chunk]:
    count, parts, first = simulation.tracks.rows_per_dump, [], 0
    for part in simulation.dumps():
        parts.append(part)
        if sum(len(each.time) for each in parts) == count:
            dump = {name: np.concatenate([vars(p)[name] for p in parts]) for name in vars(part)}
            sampling = Sampling(
                dump["uvw"],
                simulation.frequencies,
                np.arange(first, first + count),
                times=dump["time"],
                antennas=np.column_stack([dump["antenna1"], dump["antenna2"]]),
            )
            parts, first = [], first + count
            yield Chunk(sampling, dump["visibilities"], dump["weights"])
