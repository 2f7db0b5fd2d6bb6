"""A shard of a model, as a facet worker serves it: as contributions, or as a list of components."""

import random
import threading
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.base import Job, Pixels
from skyfacet.transform import FacetModel, Subgrid
from skyfacet.transform.components import COMPONENT_BYTES, FacetComponents
from skyfacet.transform.facets import Spread, by_image_plane
from skyfacet.transform.towers import largest_tower
from skyfacet.workers.packing import packer
from skyfacet.workers.peers import ListedTerms, ModelMessage

COMPONENTS_PER_BIN = 1.0
"""Summing a component costs a gridder about as much as a bin costs to pull over a network."""


def most_components(job: Job) -> float:
    """Return how many components each term of a facet may have, on average, and still be listed.

    A gridder keeps the lists in the memory of the contributions that it need not pull. A lone
    facet has so steep a taper that it would magnify the rounding of their sum.
    """
    layout = job.layout
    if layout.fine or layout.directions or layout.facet_count == 1 or not job.packs:
        return -1
    lists = layout.facet_count * (job.terms.count if job.terms else 1)
    bins = layout.contribution_bytes(largest_tower(layout)[0]) / 16
    return min(COMPONENTS_PER_BIN * bins, job.credit_bytes / lists / COMPONENT_BYTES)


class ServedModel:
    """Some terms of one facet of a model. Safe to share between threads.

    Whether they are `listed` depends only on the job and their pixels, so every copy agrees.
    """

    def __init__(self, job: Job, facet: int, terms: dict[int, Pixels], spread: Spread) -> None:
        """Take each term's [y, x] pixels in Jy out of `terms`."""
        self.facet = facet
        self.listed: ListedTerms = {}
        self._dense: dict[int, tuple[FacetModel, threading.Lock]] = {}
        most = most_components(job) * len(terms)
        is_sparse = most >= 0 and sum(map(np.count_nonzero, terms.values())) <= most
        for term in list(terms):
            if is_sparse:
                self.listed[facet, term] = FacetComponents.of(job.layout, facet, terms.pop(term))
            else:
                model = FacetModel(job.layout, facet, terms.pop(term), job.slots, spread)
                self._dense[term] = model, threading.Lock()

    def prepare(self) -> None:
        """Compute the first w-plane, while the gridders are still sorting their first units."""
        for model, lock in self._dense.values():
            with lock:
                model.prepare(0)

    def extract(self, subgrids: list[Subgrid], out: Sequence[NDArray[np.complex128]]) -> None:
        """Cut its [ky, kx] contribution to each subgrid into `out`. It must not be listed."""
        for term, own in by_image_plane(subgrids).items():
            model, lock = self._dense[term]
            with lock:
                model.extract([subgrids[i] for i in own], [out[i] for i in own])


def model_message(job: Job, shards: list[ServedModel], subgrids: list[Subgrid]) -> ModelMessage:
    """Answer a gridder that asks some shards for their contributions to some subgrids."""
    listed = {key: own for each in shards for key, own in each.listed.items()}
    if not (dense := [each for each in shards if not each.listed]):
        return ModelMessage([], listed)
    out = [np.empty((len(dense), s.y.bins, s.x.bins), np.complex128) for s in subgrids]
    for index in random.sample(range(len(dense)), len(dense)):  # or all threads queue for one
        dense[index].extract(subgrids, [each[index] for each in out])
    pack, facets = packer(job), [each.facet for each in dense]
    return ModelMessage([pack(facets, each) for each in out], listed)
