"""An observation that several senders push: dense wedges of rows, and chunks that span the plane.

The dense chunks have enough channels to be gridded along rays, and each sender's first has enough
rows for a lattice.
The wide ones are as an archive writes them, so a run must cut them into parts. Two senders have the
same rows in two windows, and the third has later rows in the first window.
"""

import struct
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from tests.audit import sky

WINDOWS = np.linspace(0.9, 0.94, 40) * sky.LIGHT, np.linspace(1.0, 0.95, 33) * sky.LIGHT
SENDERS = ((0, 0), (1, 0), (0, 1))
"""The window and the stretch of time of each sender's file."""

DUMPS, ANTENNAS = 3, 60
CHUNKS_PER_SENDER = 3 * DUMPS
CHUNKS = len(SENDERS) * CHUNKS_PER_SENDER
FIRST_TIME, DUMP_SECONDS = 5e9, 10.0

SAMPLE = np.dtype(
    [
        ("window", "i4"),
        ("row", "i8"),
        ("channel", "i4"),
        ("frequency", "f8"),
        ("uvw", "f8", 3),
        ("time", "f8"),
        ("antennas", "u2", 2),
        ("weight", "f4"),
        ("value", "c8"),
    ]
)


@dataclass(frozen=True)
class PushedChunk(sky.Samples):
    window: int  # its place in `WINDOWS`
    rows: np.ndarray  # [row], numbers that are unique within the window
    times: np.ndarray  # [row], seconds
    antennas: np.ndarray  # [row, 2]

    def encode_for(self, window_number: int) -> bytes:
        """The service chooses each window's number when its sender declares it."""
        rows, channels = self.values.shape
        header = struct.pack(
            "<8sIIIIii", b"SKYCHUNK", rows, channels, channels, 1, 0, window_number
        )
        coordinates = (
            (self.frequencies, "<f8"),
            (self.uvw, "<f8"),
            (self.rows, "<i8"),
            (self.times, "<f8"),
            (self.antennas, "<u2"),
        )
        return sky.chunk_bytes(header, coordinates, self.weights, self.values)


@lru_cache(16)
def sender_file(seed: int, sender: int) -> list[PushedChunk]:
    """Each dump has two dense chunks and a wide one. The values are noise, and weights eighths."""
    window, stretch = SENDERS[sender]
    frequencies, edge = WINDOWS[window], 0.5 / sky.PIXEL
    centres = np.random.default_rng(seed).uniform(-0.8, 0.8, (2, 3)) * [1, 1, 0.3]
    geometry = np.random.default_rng([seed, stretch])
    noise, chunks = np.random.default_rng([seed, stretch, window]), []
    for index in range(CHUNKS_PER_SENDER):
        dump, kind = divmod(index, 3)
        if index == 0:
            uvw = centres[kind] + geometry.uniform(-0.0002, 0.0002, (2400, 3))
        elif kind < len(centres):
            uvw = centres[kind] + geometry.uniform(-0.002, 0.002, (120, 3))
        else:
            uvw = geometry.uniform(-1.1, 1.1, (40, 3)) * [1, 1, 0.2]
        shape = len(uvw), len(frequencies)
        first = geometry.integers(ANTENNAS - 1, size=len(uvw))
        chunks.append(
            PushedChunk(
                uvw * edge,
                frequencies,
                noise.normal(size=(*shape, 2)).astype("f4").view("c8")[..., 0],
                noise.integers(0, 33, shape) / 8,
                window,
                (stretch * CHUNKS_PER_SENDER + index) * 10_000 + np.arange(len(uvw)),
                np.full(len(uvw), FIRST_TIME + DUMP_SECONDS * (stretch * DUMPS + dump)),
                np.stack([first, geometry.integers(first + 1, ANTENNAS)], 1),
            )
        )
    return chunks


def declaration(seed: int, sender: int, pointing: dict[str, float]) -> dict[str, object]:
    """Every sender calls its window 0, so the service must renumber one of them."""
    chunks = sender_file(seed, sender)
    frequencies, dumps = chunks[0].frequencies, sorted({each.times[0] for each in chunks})
    contents = {
        "windows": [
            {"number": 0, "frequencies": list(frequencies), "widths": [1e5] * len(frequencies)}
        ],
        "times": [dumps[0], dumps[-1]],
        "dumps": dumps,
        "antennas": [f"a{number}" for number in range(ANTENNAS)],
    }
    file = {"name": f"file{sender}", "identity": f"{seed}/{sender}", "chunks": len(chunks)}
    description = {"pointing": pointing, "contents": contents, "files": [file]}
    return {"fingerprint": f"{seed}/{sender}", "description": description}


def decode(body: bytes) -> np.ndarray:
    """Read a chunk with times and antennas, as docs/http.md describes it: SAMPLE [row, channel]."""
    _, rows, channels, columns, _, first_channel, window = struct.unpack_from("<8sIIIIii", body)
    offset = 32

    def take(kind: str, *shape: int) -> np.ndarray:
        nonlocal offset
        array = np.frombuffer(body, kind, int(np.prod(shape)), offset).reshape(shape)
        offset += array.nbytes
        return array

    samples = np.zeros((rows, channels), SAMPLE)
    samples["window"], samples["channel"] = window, first_channel + np.arange(channels)
    samples["frequency"], samples["uvw"] = take("<f8", channels), take("<f8", rows, 1, 3)
    samples["row"], samples["time"] = take("<i8", rows, 1), take("<f8", rows, 1)
    samples["antennas"] = take("<u2", rows, 1, 2)
    take("u1", -(-rows // 8))
    offset += -offset % 64
    samples["weight"] = take("<f4", rows, columns)
    samples["value"] = sky.decode_values(body)
    return samples


def in_order(chunks: list[np.ndarray]) -> np.ndarray:
    """All the samples of these chunks, by window, row and channel."""
    samples = np.concatenate([each.ravel() for each in chunks])
    return samples[np.lexsort([samples[name] for name in ("channel", "row", "window")])]
