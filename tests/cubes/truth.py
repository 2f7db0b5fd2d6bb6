"""The sky of the tests of cubes, and the reference image of any of its planes."""

from dataclasses import replace

import numpy as np

from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.simulate import Simulation

OPTIONS = {"antennas": 14, "channels": 20, "dumps": 6, "size": 64, "field": 2, "w_depth": 2}
OPTIONS |= {"flagged": 0.1, "extended": 0, "sources": 3}
SKY = Simulation("standin", 5, **OPTIONS)
IMAGE = SKY.image
ALL = slice(None)


def blocks_of(channels=ALL, dumps=ALL, sky=SKY):
    return [
        (
            each.uvw,
            sky.frequencies[channels],
            each.visibilities[:, channels],
            np.broadcast_to(each.weights, each.visibilities.shape)[:, channels],
        )
        for each in list(sky.dumps())[dumps]
    ]


def weighted(blocks, scheme="natural", image=IMAGE):
    return list(reference.weighted(blocks, image.size, image.pixel, scheme))


def image_of(blocks, image=IMAGE):
    return reference.invert_blocks(blocks, image.size, image.pixel)


def parts(start, stop, count):
    """The slices into which WSClean cuts some channels or dumps."""
    edges = [start + (stop - start) * each // count for each in range(count + 1)]
    return list(map(slice, edges, edges[1:]))


def push_blocks(client, name, sky, blocks, stokes="I"):
    """Store other values and weights on a simulation's baselines, with a chunk for each dump."""
    new = NewObservation(
        owner=client.owner,
        pointing=replace(sky.pointing, stokes=stokes),
        fingerprint=name.partition(".")[0],
        contents=sky.contents,
    )
    observation, pairs = (
        client.open(name, new),
        np.transpose(np.triu_indices(len(sky.contents.antennas), 1)),
    )
    for index, (time, (uvw, band, values, weights)) in enumerate(
        zip(sky.contents.dumps, blocks, strict=True)
    ):
        rows = index * len(uvw) + np.arange(len(uvw))
        sampling = Sampling(uvw, band, rows, times=np.full(len(uvw), time), antennas=pairs)
        chunk = Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))
        client.put_chunks(observation, {index: chunk})
    client.seal(observation, len(blocks))
