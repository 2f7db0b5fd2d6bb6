"""Writing a run's corrected or residual visibilities to the Measurement Sets that it read."""

from collections.abc import Iterator, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.schemas import RunStatus
from skyfacet.client.api import Api
from skyfacet.client.results import chunks_of_files
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.directions import PhaseShift
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import Correction, check_correction, check_model_target
from skyfacet.science.calibration.gain_table import GainTable

_CHUNKS_TRIED = 64


@dataclass(frozen=True)
class Destination:
    """A Measurement Set, the observation and the chunks that came from it, and its new column."""

    path: Path
    observation: str
    chunks: range
    correction: Correction


def destinations(
    api: Api, names: Sequence[str], paths: Sequence[str | Path], column: str, with_gains: bool
) -> list[Destination]:
    """Match each Measurement Set to one of these observations, and check that it can be written."""
    found = []
    for path in map(Path, paths):
        name, chunks = _origin(api, names, path, column)
        stokes = api.observation(name).pointing.stokes
        correction = Correction(column, _weighted_chunk(api, name, chunks), stokes)
        check_correction(path, correction, with_gains)
        found.append(Destination(path, name, chunks, correction))
    return found


def with_gains(
    api: Api, destination: Destination, table: GainTable, centre: Direction, peel: bool
) -> Correction:
    """Add a table's gains to what is to be written. `centre` is that of the table's directions."""
    overall = copy(table)
    overall.directions = ()
    correction = replace(destination.correction, gains=partial(_corrections, overall))
    if peel and table.directions:
        shift = PhaseShift(api.observation(destination.observation).pointing.direction, centre)
        return replace(correction, peeling=partial(_peeling, table, shift))
    return correction


def gains_of_one(sampling: Sampling) -> NDArray[np.complex64]:
    """Return the corrections of a self-calibration that found no gains worth applying."""
    return np.ones(sampling.shape, np.complex64)


def observations_of(run: RunStatus) -> list[str]:
    settings = run.provenance.settings
    return [settings["observation"], *settings.get("combined", ())]


def gains_run_of(run: RunStatus) -> str | None:
    """Return the run whose gains correct this run's data: itself, one that it named, or none."""
    return run.id if run.chief_gains else run.provenance.settings.get("gains")


def model_of(run: RunStatus) -> str:
    """Return the id of the model that a run made, or else of the one that it was given."""
    settings = run.provenance.settings
    if model := run.id if run.cycles else settings.get("model") or settings.get("subtract"):
        return model
    raise BadInputError(f"Run {run.id} has no model to subtract: name one that has cleaned.")


def _origin(api: Api, names: Sequence[str], path: Path, column: str) -> tuple[str, range]:
    """Find which observation a Measurement Set belongs to, and which of its chunks."""

    def chunks_in(name: str) -> range:
        count = api.observation(name).accepted.chunks
        [chunks] = chunks_of_files(api, name, [path], count).values()
        check_model_target(path, [api.chunk(name, chunks.start).sampling], column)
        return chunks

    for name in names[:-1]:
        try:
            return name, chunks_in(name)
        except BadInputError:
            continue  # the last one's refusal is the one to report
    return names[-1], chunks_in(names[-1])


def _weighted_chunk(api: Api, name: str, chunks: range) -> Chunk:
    """Fetch a chunk that is not wholly flagged, trying evenly spread ones first."""

    def indices() -> Iterator[int]:
        yield from chunks[len(chunks) // 2 :: len(chunks) // _CHUNKS_TRIED + 1]
        yield from chunks

    return next(each for each in map(partial(api.chunk, name), indices()) if each.weight_sum)


def _corrections(table: GainTable, sampling: Sampling) -> NDArray[np.complex64]:
    """Return what the table's own correction multiplies each sample by, or 0 where it flags."""
    return _corrected(table, sampling, 1)


def _peeling(table: GainTable, shift: PhaseShift, sampling: Sampling) -> NDArray[np.complex64]:
    """Return what the table's own correction adds to each sample, on account of its directions."""
    return shift.undo(_corrected(table, shift.sampling(sampling), 0), sampling)


def _corrected(table: GainTable, sampling: Sampling, value: int) -> NDArray[np.complex64]:
    values, weights = np.full(sampling.shape, value, np.complex64), np.ones((1, 1), np.float32)
    chunk = Chunk(sampling, values, weights.repeat(len(values), axis=0))
    corrected = table.correct(chunk).with_gain_factors_applied()
    return corrected.visibilities * (corrected.weights > 0)
