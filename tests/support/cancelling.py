"""Data whose image all but cancels."""

from itertools import islice

import numpy as np

from skyfacet.api.schemas import MAX_CHUNKS_AT_ONCE, NewObservation
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from tests.support.samples import Samples, geometry

IMAGE, BAND = geometry(64, 2), np.array([SPEED_OF_LIGHT])
CENTRE = 1.0, 0.0


def beside_a_source(widths: float) -> tuple[Samples, np.ndarray, np.ndarray]:
    """Filled and tapered coverage, with the values and weights of a source so far off centre."""
    steps = np.arange(-60, 61) / 61 * 0.49 / IMAGE.pixel
    uvw = np.stack([*np.meshgrid(steps, steps), np.zeros((121, 121))], -1).reshape(-1, 3)
    weights = np.exp(-((np.hypot(*uvw.T[:2]) * IMAGE.pixel / 0.2) ** 2)).astype("f4")[:, None]
    values = np.exp(2j * np.pi * uvw[:, :1] * widths * IMAGE.size * IMAGE.pixel)
    return Samples(IMAGE, uvw, BAND), values, weights


def in_the_nulls() -> tuple[Samples, np.ndarray]:
    """Two sources of 1 Jy, with rows on which they cancel to 3e-4 only by their exact w terms."""
    image, dice = geometry(128, 30), np.random.default_rng(3)
    model, l = np.zeros((128, 128)), 64 * image.pixel
    model[[0, 64], [0, 64]] = 1
    v, w = dice.uniform(-40, 40, 600), dice.uniform(100, 160, 600)
    turns = dice.integers(-5, 5, 600) + 0.5 + dice.normal(0, 5e-5, 600)
    u = v + (turns - w * (np.sqrt(1 - 2 * l**2) - 1)) / l
    return Samples(image, np.c_[u, v, w], BAND), model


def antennas_of(rows: int) -> np.ndarray:
    return np.resize(np.transpose(np.triu_indices(8, 1)), (rows, 2))


def push(client, name, samples, values, weights, chunks=8):
    hertz, rows = tuple(samples.frequencies.tolist()), len(samples.uvw)
    contents = Contents((Window(0, hertz, (1.0,) * len(hertz)),), (1, 1), (1,), tuple("abcdefgh"))
    pointing = Pointing(*CENTRE, np.mean(hertz), np.ptp(hertz) + 1)
    new = NewObservation(owner=client.owner, pointing=pointing, fingerprint=name, contents=contents)
    labels = {"times": np.ones(rows), "antennas": antennas_of(rows)}
    sampling = Sampling(samples.uvw, samples.frequencies, np.arange(rows), **labels)
    whole = Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))
    pieces = map(whole.take, np.array_split(sampling.rows, chunks))
    observation, numbered = client.open(name, new), enumerate(pieces)
    while batch := dict(islice(numbered, MAX_CHUNKS_AT_ONCE)):
        client.put_chunks(observation, batch)
    client.seal(observation, chunks)
