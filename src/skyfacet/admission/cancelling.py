"""Choosing the kernel with which a stored model is predicted: see `planning.cancelling`."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np

from skyfacet.admission.inputs import ImageData
from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import MAX_STEPS
from skyfacet.errors import DamagedError
from skyfacet.planning.cancelling import KernelChoice, ModelSums, Probes, WeightProfile
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_tile
from skyfacet.store import Store
from skyfacet.system.machine import usable_cores

_READERS = 4
_MOST_THREADS = 16
_SUMMED_PIXELS = 2**26  # at once, unless `_READERS` tiles have more


def kernel_for(
    store: Store, model: StoredImage, data: ImageData, accuracy: float, is_imaged: bool = False
) -> KernelChoice:
    """Choose the kernel that predicts this model on these baselines to an accuracy.

    This reads the whole model, a few tiles at a time, and the coordinates and weights of a few
    chunks.

    Args:
        is_imaged: Whether the prediction goes into an image, which may leave samples out.
    """
    if data.source.stands_for > 1:  # the model may be as vast, so assume the worst of it
        return KernelChoice(min(FINE_KERNELS), None)
    try:
        probes, sums = _probe(store, model, data, is_imaged)
    except DamagedError:  # the run will name the tile, and may wait until it is restored
        return KernelChoice(min(FINE_KERNELS), None)
    return probes.kernel_for(sums, accuracy, is_imaged)


def _sampling(data: ImageData, index: int) -> Sampling | None:
    with suppress(DamagedError):  # likewise, but the other chunks stand for this one
        return data.source.sampling(index)
    return None


def _weights(data: ImageData, index: int) -> WeightProfile | None:
    accepted = data.observation.accepted
    with suppress(DamagedError):
        chunk = data.source.chunk(index, visibilities=False)
        weights = np.broadcast_to(chunk.weights, chunk.sampling.shape)
        usual = float(accepted.weight_sum / accepted.visibilities) or 1.0
        return WeightProfile(*(weights.mean(axis, float) / usual for axis in (1, 0)))
    return None


def probes_of(data: ImageData, image: ImageGeometry, is_imaged: bool) -> Probes:
    """Choose some samples on an image's grid that stand for all, by weight if they are imaged."""
    with ThreadPoolExecutor(_READERS) as readers:
        return Probes.choose(
            image,
            data.source.footprint_pages(),
            data.observation.accepted.visibilities,
            lambda chunks: readers.map(lambda index: _sampling(data, index), chunks),
            partial(readers.map, partial(_weights, data)) if is_imaged else None,
        )


def _probe(
    store: Store, model: StoredImage, data: ImageData, is_imaged: bool
) -> tuple[Probes, ModelSums]:
    """Return some probes of the data, with the sums of the whole model."""
    probes = probes_of(data, model.geometry, is_imaged)
    threads = max(_READERS, min(_SUMMED_PIXELS // model.tile**2, usable_cores(), _MOST_THREADS))
    with ThreadPoolExecutor(threads) as readers:
        terms, across = model.terms, -(-model.geometry.size // model.tile)
        factors = terms.powers(probes.frequencies) if terms else np.ones((1, 1))
        where = data.observation.pointing
        band = where.frequency + abs(where.bandwidth) * np.linspace(-0.5, 0.5, 4 * MAX_STEPS)
        band = np.r_[band[band > 0], probes.frequencies]
        in_band = np.unique(terms.powers(band), axis=1) if terms else factors

        def sums_of(place: tuple[int, int]) -> ModelSums:
            term, index = place
            ref = model.term(term).tiles[index]
            assert ref
            pixels = read_tile(store, ref, model.tile, model.dtype).pixels
            y, x = divmod(index, across)
            sums = probes.sums(pixels, y * model.tile, x * model.tile)
            return sums.as_term(factors[term], in_band[term])

        places = [
            (term, index)
            for term in range(len(factors))
            for index, ref in enumerate(model.term(term).tiles)
            if ref
        ]
        sums = probes.sums(np.zeros((0, 0)), 0, 0)
        for first in range(0, len(places), 4 * threads):
            sums = sum(readers.map(sums_of, places[first : first + 4 * threads]), sums)
    return probes, sums
