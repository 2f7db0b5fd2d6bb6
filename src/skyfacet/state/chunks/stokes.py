"""Reading the same samples in several Stokes parameters together.

Each parameter is stored as an observation of its own, so that a pass over one reads nothing of the
others. Whatever mixes them, such as the parallactic angle, opens one chunk of each as a group.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError
from skyfacet.state.chunks.sources import OpenChunk
from skyfacet.state.records import Observation


@dataclass(frozen=True)
class OpenStokes:
    """One open chunk for each of several Stokes parameters, and their common coordinates."""

    sampling: Sampling
    parameters: Mapping[Stokes, OpenChunk]

    @classmethod
    def of(cls, opened: Sequence[tuple[Observation, OpenChunk]], index: int) -> Self:
        """Group chunks of some observations, or raise `BadInputError` if their samples differ.

        Args:
            opened: Each observation, with its chunk.
            index: That of the first one's chunk, for the message.
        """
        (first, own), *others = opened
        parameters = {first.pointing.stokes: own}
        for observation, chunk in others:
            for name in "rows", "uvw", "frequencies", "times", "antennas":
                if not np.array_equal(getattr(own.sampling, name), getattr(chunk.sampling, name)):
                    raise BadInputError(
                        f"Chunk {index} of {first.name} has other samples than that of "
                        f"{observation.name}: for --parang, send both in the same chunks."
                    )
            parameters[observation.pointing.stokes] = chunk.sharing(own.sampling)
        return cls(own.sampling, parameters)

    def read(self, visibilities: bool = True) -> dict[Stokes, Chunk]:
        return {stokes: each.read(visibilities) for stokes, each in self.parameters.items()}


@dataclass(frozen=True)
class OpenMixedChunk(OpenChunk):
    """A chunk of one parameter that is made of several, as it is read."""

    stored: OpenStokes
    mix: Callable[[Mapping[Stokes, Chunk], bool], Chunk]  # given whether visibilities are wanted
    sampling: Sampling

    def read(self, visibilities: bool = True) -> Chunk:
        return self.mix(self.stored.read(visibilities), visibilities)

    def max_bytes(self, visibilities: bool = True) -> int:
        rows, channels = self.sampling.shape
        made = rows * channels * (4 + 8 * visibilities) + 64 * rows
        return made + sum(each.max_bytes(visibilities) for each in self.stored.parameters.values())

    def is_in_memory(self) -> bool:
        return all(each.is_in_memory() for each in self.stored.parameters.values())
