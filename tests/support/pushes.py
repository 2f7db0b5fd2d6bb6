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
            names = "uvw", "time", "antenna1", "antenna2", "visibilities", "weights"
            dump = {name: np.concatenate([vars(p)[name] for p in parts]) for name in names}
            sampling = Sampling(
                dump["uvw"],
                simulation.frequencies,
                np.arange(first, first + count),
                times=dump["time"],
                antennas=np.column_stack([dump["antenna1"], dump["antenna2"]]),
            )
            parts, first = [], first + count
            yield Chunk(sampling, dump["visibilities"], dump["weights"])


def every_sample(chunks: list[Chunk]) -> np.ndarray:
    """A sorted table with a line for each sample. It shares no code with `sample_digest`."""
    tables = []
    for chunk in chunks:
        own = chunk.sampling
        labels = [-1, -1, -1] if own.times is None else [own.times, *own.antennas.T]
        of_rows = [np.reshape(each, (-1, 1)) for each in [own.rows, *own.uvw.T, *labels]]
        numbers = own.first_channel + np.arange(own.shape[1])
        values = chunk.visibilities.real, chunk.visibilities.imag, chunk.weights
        columns = np.broadcast_arrays(*of_rows, own.window, numbers, own.frequencies, *values)
        tables.append(np.stack(columns, axis=-1).reshape(-1, len(columns)))
    table = np.concatenate(tables)
    return table[np.lexsort(table.T)]
