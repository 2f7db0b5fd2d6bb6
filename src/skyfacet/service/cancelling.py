"""Choosing the kernel with which a stored model is predicted: see `planning.cancelling`."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.errors import DamagedError
from skyfacet.planning.cancelling import KernelChoice, Probes, leaked_flux
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.service.inputs import ImageData
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_tile
from skyfacet.store import Store

_READERS = 4


def kernel_for(
    store: Store, model: StoredImage, data: ImageData, accuracy: float, is_imaged: bool = False
) -> KernelChoice:
    """Choose the kernel that predicts this model on these baselines to an accuracy.

    This reads the whole model, a few tiles at a time, and the coordinates of a few chunks.

    Args:
        is_imaged: Whether the prediction goes into an image, which may leave samples out.
    """
    if data.source.stands_for > 1:  # the model may be as vast, so assume the worst of it
        return KernelChoice(min(FINE_KERNELS), None)
    try:
        probes, sums = _probe(store, model, data)
    except DamagedError:  # the run will name the tile, and may wait until it is restored
        return KernelChoice(min(FINE_KERNELS), None)
    excess = probes.excess(sums)
    at_worst = probes.excess_without_the_shortest(sums) if is_imaged else 0.0
    planned = KernelChoice.of(accuracy, max(excess, at_worst)).planned
    floor = leaked_flux(sums, planned) if planned * at_worst > accuracy else 0.0
    return KernelChoice(planned, KernelChoice.of(accuracy, excess).reached, floor)


def _sampling(data: ImageData, index: int) -> Sampling | None:
    with suppress(DamagedError):  # likewise, but the other chunks stand for this one
        return data.source.sampling(index)
    return None


def _probe(store: Store, model: StoredImage, data: ImageData) -> tuple[Probes, NDArray[Any]]:
    """Return some probes of the data, with the block sums of the whole model."""
    with ThreadPoolExecutor(_READERS) as readers:
        probes = Probes.choose(
            model.geometry,
            data.source.footprint_pages(),
            data.observation.accepted.visibilities,
            lambda chunks: readers.map(lambda index: _sampling(data, index), chunks),
        )
        terms, across = model.terms, -(-model.geometry.size // model.tile)
        factors = terms.powers(probes.frequencies) if terms else np.ones((1, 1))

        def sums_of(place: tuple[int, int]) -> NDArray[Any]:
            term, index = place
            ref = model.term(term).tiles[index]
            assert ref
            pixels = read_tile(store, ref, model.tile, model.dtype).pixels
            y, x = divmod(index, across)
            return factors[term] * probes.block_sums(pixels, y * model.tile, x * model.tile)

        places = [
            (term, index)
            for term in range(len(factors))
            for index, ref in enumerate(model.term(term).tiles)
            if ref
        ]
        sums = probes.block_sums(np.zeros((0, 0)), 0, 0)
        for first in range(0, len(places), 4 * _READERS):
            sums += sum(readers.map(sums_of, places[first : first + 4 * _READERS]))
    return probes, sums
