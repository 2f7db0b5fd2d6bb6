"""The workflow of dynamic spectra: a cube of snapshots, each of which is only a few pixels."""

from dataclasses import dataclass

import numpy as np

from skyfacet.data.chunks import Tally
from skyfacet.data.directions import direction_cosines
from skyfacet.data.planes import PlaneNames
from skyfacet.data.sky import Direction
from skyfacet.operations import OPERATIONS
from skyfacet.operations.base import PIXEL_BYTES, Dataset, RewriteUnit
from skyfacet.science.dynamic_spectra import sums_at_places
from skyfacet.state.artifacts import Receipt
from skyfacet.state.planes import PlaneRecord
from skyfacet.state.records import decode, encode
from skyfacet.state.scratch import SampleSums
from skyfacet.store import Ref, read
from skyfacet.workflows.base import StepHistory
from skyfacet.workflows.cube import Scattering
from skyfacet.workflows.cube.tasks import FromPieces


@dataclass(frozen=True)
class Places:
    """The directions of the spectra, in J2000 radians."""

    directions: list[Direction]


@dataclass(frozen=True, kw_only=True)
class SumPlaces(FromPieces):
    """The operation that sums one dump's samples at every place, in each of its units.

    A dump's array is float32 [place + 1, channel]: the brightness in Jy/beam, which is NaN where
    there is no weight, and last the sums of the weights.
    """

    places: Ref  # the encoded `Places`
    values: int  # in each dump's array

    def result_bytes(self, data: Dataset) -> int:
        return PIXEL_BYTES * self.values * self.plane_count

    def make(self, unit: RewriteUnit) -> Receipt:
        directions = np.transpose(decode(Places, read(unit.store, self.places)).directions)
        places = direction_cosines(
            directions[0], directions[1], unit.job.observation.pointing.direction
        )
        starts = np.array([each.first for each in unit.cached(self._read_axes).bands])
        sums, found = np.zeros((places.shape[1] + 1, len(starts))), SampleSums()
        [reader] = self._readers(unit)
        for piece in (each for some in reader.pieces_of(unit.index) for each in some[:, None]):
            unit.check()
            [chunk] = reader.read(piece)
            found = found.plus(SampleSums.of(chunk.sampling))
            weights = np.broadcast_to(chunk.weights, chunk.sampling.shape).sum(axis=0, dtype=float)
            channels = starts.searchsorted(chunk.sampling.frequencies, side="right") - 1
            np.add.at(sums.T, channels, np.vstack([sums_at_places(chunk, places), weights]).T)
        self._require_all_samples(unit, [found])
        sums[:-1] /= np.where(sums[-1] > 0, sums[-1], np.nan)
        array = self._written(unit, sums.astype("<f4").tobytes())
        record = PlaneRecord({}, (found,), arrays=(array,))
        return Receipt(Tally(visibilities=found.samples), self._written(unit, encode(record)))


OPERATIONS.append(SumPlaces)


@dataclass(frozen=True, kw_only=True)
class DynamicSpectra(Scattering):
    """Read the data once into a piece for each dump, and sum each at the places."""

    summing: SumPlaces
    dumps: Dataset  # with a unit for each

    @property
    def plane_names(self) -> PlaneNames:
        return PlaneNames(self.summing.plane_count, 1, ())

    def steps(self, history: StepHistory) -> None:
        self.from_pieces(history, self.summing, self.dumps)

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return {"image": history.outcomes[-1].name}  # the manifest that is given by default
