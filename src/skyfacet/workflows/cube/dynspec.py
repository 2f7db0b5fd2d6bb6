"""The workflow of dynamic spectra: a cube of snapshots, each of which is only a few pixels."""

from dataclasses import dataclass

import numpy as np

from skyfacet.data.amplitudes import ImageError
from skyfacet.data.chunks import Tally
from skyfacet.data.directions import direction_cosines
from skyfacet.data.planes import PlaneNames
from skyfacet.data.sky import Direction
from skyfacet.operations import OPERATIONS
from skyfacet.operations.base import PIXEL_BYTES, Dataset, PassResults, Precision, Result
from skyfacet.operations.unit import RewriteUnit
from skyfacet.science.dynamic_spectra import error_of_sums, sums_at_places
from skyfacet.state.artifacts import Receipt
from skyfacet.state.cubes.planes import PlaneRecord
from skyfacet.state.cubes.scratch import SampleSums
from skyfacet.state.records import decode, encode
from skyfacet.store import Ref, read
from skyfacet.workflows.base import StepHistory
from skyfacet.workflows.cube import Scattering
from skyfacet.workflows.cube.tasks import FromPieces, figures_of


@dataclass(frozen=True)
class Places:
    """The directions of the spectra, in J2000 radians."""

    directions: list[Direction]


@dataclass(frozen=True, kw_only=True)
class SumPlaces(FromPieces):
    """The operation that sums one dump's samples at every place, in each of its units.

    A dump's array is float32 [place + 1, channel]: the brightness in Jy/beam, which is NaN where
    there is no weight, and last the sums of the weights. The step's statistics have the greatest
    `peak` and `error` of any dump, in Jy/beam.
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
        [reader], error = self._readers(unit), 0.0
        for piece in (each for some in reader.pieces_of(unit.index) for each in some[:, None]):
            unit.check()
            [chunk] = reader.read(piece)
            found, error = found.plus(SampleSums.of(chunk.sampling)), error + error_of_sums(chunk)
            weights = np.broadcast_to(chunk.weights, chunk.sampling.shape).sum(axis=0, dtype=float)
            channels = starts.searchsorted(chunk.sampling.frequencies, side="right") - 1
            np.add.at(sums.T, channels, np.vstack([sums_at_places(chunk, places), weights]).T)
        self._require_all_samples(unit, [found])
        sums[:-1] /= np.where(sums[-1] > 0, sums[-1], np.nan)
        array = self._written(unit, sums.astype("<f4").tobytes())
        record = PlaneRecord({}, (found,), arrays=(array,))
        peak = float(np.nanmax(np.abs(sums[:-1]), initial=0))
        figures = encode({"peak": peak, "error": error / float(sums[-1].sum() or 1)}).decode()
        return Receipt(
            Tally(visibilities=found.samples), self._written(unit, encode(record)), figures
        )

    def result(self, gathered: PassResults) -> Result:
        manifest, statistics = super().result(gathered)
        reports = list(map(figures_of, gathered.materials.receipts()))
        return Result(manifest, statistics | _greatest(reports))


OPERATIONS.append(SumPlaces)


@dataclass(frozen=True, kw_only=True)
class DynamicSpectra(Scattering):
    """Read the data once into a piece for each dump, and sum each at the places."""

    summing: SumPlaces
    dumps: Dataset  # with a unit for each
    precision: Precision | None = None  # which earlier versions did not judge

    @property
    def plane_names(self) -> PlaneNames:
        return PlaneNames(self.summing.plane_count, 1, ())

    def steps(self, history: StepHistory) -> None:
        tries = self.from_pieces(history, self.summing, self.dumps)
        if self.precision and tries[-1].finished:
            found = _greatest([each.statistics for each in tries])
            error = ImageError(found["error"] + self.precision.model_floor)
            reached = max(error.relative_to(found["peak"], 0), self.precision.of_model)
            if reached > self.precision.wanted:
                history.warn_of_accuracy("Every spectrum", reached)

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return {"image": history.outcomes[-1].name}  # the manifest that is given by default


def _greatest(reports: list[dict[str, float]]) -> dict[str, float]:
    return {name: max(each.get(name, 0.0) for each in reports) for name in ("peak", "error")}
