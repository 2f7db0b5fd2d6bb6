"""Writing a run's corrected or residual visibilities to the Measurement Sets that it read."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.schemas import GainsInfo, RunStatus
from skyfacet.client.api import Api
from skyfacet.client.display import print_kept
from skyfacet.client.parallel import in_threads
from skyfacet.client.results import (
    all_predicted,
    chunks_of_files,
    fetch_gain_table,
    origin_of,
    source_files,
)
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.cuts import ChunkSelector
from skyfacet.data.directions import PhaseShift
from skyfacet.data.parts import ChunkPart
from skyfacet.data.selection import Selection
from skyfacet.data.shares import LostShares
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.ms import (
    Correction,
    CorrectionReport,
    check_copy,
    check_correction,
    field_of,
    may_share_rows,
)
from skyfacet.formats.ms.correcting import check_source
from skyfacet.science.calibration.gains.directions import SurveyedSky
from skyfacet.science.calibration.gains.gain_table import ChainTable, GainTable, row_blocks
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.sources.sky_survey import visibilities_of
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.weight_grid import WeightGrid

_CHUNKS_TRIED = 64
_TRANSFERS_AT_ONCE = 4
_UNITS_OF_SHARES = 64  # that are kept, since a set's chunks come from many units in turn

Predictor = Callable[[str, str, bool, Selection | None], str]
"""Gives the id of a complete predict, from its observation, model, `as_subtracted` and `needed`."""


@dataclass(frozen=True)
class Destination:
    """A field of a set: the observation and the chunks that came from it, and its new column."""

    observation: str
    chunks: range
    correction: Correction


def destinations(
    api: Api,
    names: Sequence[str],
    paths: Sequence[str | Path],
    column: str,
    with_gains: bool,
    write_flags: bool,
    copy_to: str | Path | None,
) -> dict[Path, list[Destination]]:
    """Match each Measurement Set to these observations, and check that it can be written.

    A set has a destination for each of its fields that is among them.
    """
    found = {Path(path): list[Destination]() for path in paths}
    if copy_to and (write_flags or column != "CORRECTED_DATA"):
        raise BadInputError(
            "A new set always has its flags, and its visibilities in DATA: "
            "with --copy-to, leave out --write-flags and --to-column."
        )
    if copy_to and len(found) > 1:
        raise BadInputError("--copy-to copies one Measurement Set: export to each by itself.")
    for path, fields in found.items():
        for origins in _origins(api, names, path):
            alike = [_destination(api, *each, column, with_gains) for each in origins]
            own = alike[0] if len(alike) == 1 else _ingest_of(api, path, alike)
            if copy_to:
                check_copy(path, copy_to, own.correction)
            else:
                check_correction(path, own.correction, write_flags)
            fields.append(own)
    return found


def _destination(api: Api, name: str, chunks: range, column: str, with_gains: bool) -> Destination:
    if api.observation(name).pointing.bits:
        raise BadInputError(
            f"{name} was rounded by --bits, so no set can be shown to hold its samples: export "
            "the gains as an H5parm and apply that, or ingest the set again without --bits."
        )
    correction = Correction(
        column,
        _weighted_chunk(api, name, chunks),
        api.observation(name).pointing.stokes,
        origin=origin_of(api, name, chunks),
        chunks=partial(_stored_chunks, api, name, chunks),
        antennas=api.contents(name).antennas if with_gains else (),
    )
    return Destination(name, chunks, correction)


def _ingest_of(api: Api, path: Path, alike: Sequence[Destination]) -> Destination:
    """Choose by their samples among observations that all have the rows of one field of a set.

    They may be of other sets with the same coordinates. If they are of this one, they must have
    read it alike, or the column would have NaN for all that only the second one holds.
    """
    holders, refusals = list[Destination](), list[tuple[Destination, BadInputError]]()
    for each in alike:
        try:
            check_source(path, each.correction)
            holders.append(each)
        except BadInputError as error:
            refusals.append((each, error))

    def may_be_this_set(one: Destination) -> bool:
        """Rule it out by its name, or because it is still where it was, and that is elsewhere."""
        file, ours = (source_files(api, e.observation).get(e.chunks) for e in (one, holders[0]))
        if not (file and ours):
            return file == ours
        if file.path and Path(file.path).exists():
            return path.samefile(file.path) or file.path == ours.path
        return file.name == ours.name

    def is_read_alike(one: Destination) -> bool:
        ours, theirs = holders[0].correction.origin, one.correction.origin
        is_one_column = len({ours.column, theirs.column} - {None}) < 2
        ways = {(each.gains, each.scaled_weights, each.left_out) for each in (ours, theirs)}
        return is_one_column and len(ways) == 1

    for each, refusal in refusals:  # the set, or its H5parm, may have changed since
        if not holders or (may_be_this_set(each) and not is_read_alike(each)):
            raise refusal
    if not all(map(is_read_alike, holders)):
        raise BadInputError(
            f"{' and '.join(each.observation for each in holders)} all hold {path}, but from "
            "different columns or with different H5parms: ingest it once, and use only that."
        )
    return holders[0]


def applied_gains(api: Api, run: RunStatus, info: GainsInfo) -> GainTable:
    """Fetch the gains that `info` describes, as a run applied them."""
    made = run.description
    assert made.gains
    solved = fetch_gain_table(api, made.gains, info)
    has_curves = info.chain and info.chain.has_light_curves
    if isinstance(solved, ChainTable) and has_curves and made.leaves_changes:
        return solved.without_light_curves(made.watched)
    return solved


def with_gains(
    api: Api, destination: Destination, table: GainTable, info: GainsInfo, peel: bool
) -> Correction:
    """Add a table's gains to what is to be written. `info` describes the table."""
    if info.solving.unchecked:
        table, contents = copy(table), api.contents(destination.observation)
        table.limits = info.solving.for_data(contents).limits
    overall = copy(table)
    overall.directions, overall.screens = (), None
    correction = replace(destination.correction, gains=partial(_corrections, overall))
    own = api.observation(destination.observation).pointing
    if peel and info.chain and info.chain.adds_sky_to(own.at(info.direction)):
        shift = PhaseShift(own.direction, info.direction)
        assert isinstance(table, ChainTable) and isinstance(overall, ChainTable)
        if all(each.inside for each in table.directions):
            return replace(correction, peeling=partial(_peeling, table, None, shift))
        # A source outside may be far brighter than the image, so it needs double precision.
        inside, outside = copy(table), copy(table)
        for part, is_inside in (inside, True), (outside, False):
            part.directions = tuple(
                each if each.inside == is_inside else replace(each, points=())
                for each in table.directions
            )
        peeling = partial(_peeling, inside, outside, shift)
        return replace(correction, gains=partial(_exactly, overall, value=1), peeling=peeling)
    return correction


def with_outliers_marked(
    api: Api,
    run: RunStatus,
    destination: Destination,
    predicted: Iterable[Chunk],
    table: GainTable | None,
    subtracted: Iterable[Chunk] | None = None,
) -> Iterator[Chunk]:
    """Put NaN in a set's predicted chunks wherever the run's last pass rejected the stored sample.

    Where it took away only part of a residual, that part is added to the prediction. So the
    corrected data minus these chunks are the residuals that it imaged. If another model is to be
    `subtracted` than the one that judged the samples, its chunks are marked instead.

    A run that went on by deltas has stored its outliers' shares. Any other states its `Rejection`,
    by which they are found again. Either way, each chunk is first selected, shifted and cut as it
    was for that pass.
    None is marked beyond the run's uv limits, where the model was not fitted to the data.
    """
    name = destination.observation
    last = api.last_pass(run.id, name)
    made = run.description
    assert last.rejection
    selection, weighting = made.selection, made.weighting
    rejection = replace(last.rejection, min_uv=made.outliers_min_uv)
    subtraction = Subtraction(last.image, table, rejection, last.spared)
    selector = ChunkSelector(selection, api.contents(name))
    own = api.observation(name).pointing.direction
    shift, parts = PhaseShift(own, selection.centre or own), defaultdict[int, list[ChunkPart]](list)
    for part in last.parts:
        parts[part.chunk].append(part)

    stored_at = defaultdict[int, list[tuple[int, int]]](list)
    for chunk, unit, place_in_unit in last.shares or ():
        stored_at[chunk].append((unit, place_in_unit))
    shares_of_unit = lru_cache(_UNITS_OF_SHARES)(lambda unit: api.shares(run.id, unit))

    def taken_from(piece: Chunk, sky: NDArray, index: int, number: int) -> NDArray:
        if last.shares is None:
            return subtraction.taken_away(piece, sky, last.has_model)
        if not stored_at[index]:  # the run had nothing to read in it
            return np.zeros_like(sky)
        unit, place = stored_at[index][number]
        residuals = replace(subtraction, rejection=None).residuals(piece, sky).chunk
        taken = LostShares.decode(shares_of_unit(unit)[place]).taken_of(residuals.visibilities)
        return np.where(residuals.weights > 0, taken, 0)

    varying = SurveyedSky((0.0, np.inf), transients=last.transients)

    def as_imaged(chunk: Chunk) -> Chunk:
        return shift.chunk(selector.chunk(chunk)) if selection.centre else selector.chunk(chunk)

    stored = _stored_chunks(api, name, destination.chunks)
    pairs = zip(predicted, subtracted, strict=True) if subtracted else ((e, e) for e in predicted)
    for index, data, (model, result) in zip(destination.chunks, stored, pairs, strict=True):
        taken = np.zeros(data.sampling.shape, np.complex64)
        if selector.touches(data.sampling):
            imaged = as_imaged(data)
            sky = as_imaged(replace(data, visibilities=model.visibilities)).visibilities
            sky = sky * np.float32(last.scale)
            if last.transients:
                sky = sky + visibilities_of(varying, imaged.sampling, steady=False)
            first = imaged.sampling.first_channel - data.sampling.first_channel
            selected = taken[:, first : first + sky.shape[1]]
            places = [(part.select(imaged.sampling), part.cut(imaged)) for part in parts[index]]
            places = places or [((np.arange(len(sky)), slice(None)), imaged)]
            for number, (place, piece) in enumerate(places):
                selected[place] = taken_from(piece, sky[place], index, number)
            selected[~_within_limits(weighting, last.image, imaged.sampling)] = 0
        taken = shift.undo(taken, data.sampling) if selection.centre else taken
        yield replace(result, visibilities=result.visibilities + taken)


def print_reports(
    api: Api,
    run: str,
    column: str,
    reports: Mapping[Path, CorrectionReport],
    peel: bool,
    copy_to: str | Path | None,
) -> None:
    """Tell the user what an export of a run's corrected data did to each set."""
    made = (status := api.status(run)).description
    if made.is_calibrated and not made.gains:
        print("Self-calibration found no gains that were worth applying, so they are all 1.")
    column = "DATA" if copy_to else column
    for path, report in reports.items():
        print(f"Wrote {column} in {copy_to or path}, from {report.source}.")
        print_kept(column, report.kept)
        print(
            f"{report.blanked:,} of {report.usable:,} unflagged samples "
            f"({report.blanked / max(report.usable, 1):.1%}) have no gain or model, or are "
            f"outliers, and are now {'0' if copy_to else 'NaN'}"
            f"{' and flagged' if copy_to or report.flag_version else ''}."
        )
        if report.ingest_scaled_weights and not copy_to:
            print(
                "The set's weights are unchanged, so other programs will count weak antennas in "
                "full. For weights that follow the H5parm, as the run's did, use --copy-to."
            )
        if report.flag_version:
            print(f"CASA's flagmanager can restore the earlier flags, as {report.flag_version}.")
        elif report.blanked and not copy_to:
            print("FLAG is unchanged. For CASA, export with --copy-to or --write-flags.")
    chain = api.gains_info(made.gains).chain if made.gains else None
    outside = len(chain.outside_for(status.observations[0].pointing)) if chain else 0
    if outside and peel:
        print(
            f"Bright sources outside the image ({outside}) were subtracted from {column}: "
            "`skyfacet export --no-peel` keeps them."
        )


def check_kind(run: RunStatus, residual: bool, with_flags: bool) -> None:
    """Refuse the choices that have no meaning for a predict or a mosaic."""
    if run.kind == "mosaic":
        raise BadInputError(
            f"Run {run.id} is a mosaic, which has no visibilities: name the run of one pointing."
        )
    if run.kind == "predict" and residual:
        raise BadInputError(f"Run {run.id} is a predict: for --residual, name one that cleaned.")
    if run.kind == "predict" and with_flags:
        raise BadInputError(f"Run {run.id} is a predict: leave out --write-flags and --copy-to.")


def check_residual(run: RunStatus) -> None:
    """Refuse `--residual` unless what the run took from its data can be predicted."""
    made = run.description
    if not (made.model.given or made.model.is_cleaned):
        raise BadInputError(f"Run {run.id} has no model to subtract: name one that has cleaned.")
    if made.continuum_order is not None:
        raise BadInputError(
            f"Run {run.id} fitted its continuum to its images' pixels, which gives no "
            "visibilities: for --residual, name a run without --fit-order."
        )
    if made.model.is_cleaned and made.product != "image":
        raise BadInputError(
            f"Run {run.id} has a model for each of its planes: for --residual, name a run that "
            "made one image, or one that only subtracted a model."
        )


def sky_chunks(
    api: Api,
    run: RunStatus,
    destination: Destination,
    predict: Predictor,
    table: GainTable | None,
    residual: bool,
    flag_outliers: bool,
) -> Iterator[Chunk]:
    """Predict a run's whole model for a set's field, with NaN for the samples that are blanked.

    A `residual` keeps the run's faint lines whole, as `--subtract` does. It has no value in the
    channels that the run left out, unless its model is a given one that holds there too.
    """
    made, name = run.description, destination.observation
    is_limited = made.model.is_cleaned

    def predicted(model: str, as_subtracted: bool) -> str:
        nonlocal is_limited
        try:
            return predict(name, model, as_subtracted, None)
        except BadInputError:  # its planes may reach no further than the run did
            if not made.selection.has_conditions:
                raise
        is_limited = True
        return predict(name, model, as_subtracted, made.selection)

    def whole(as_continuum: bool) -> Iterator[Chunk]:
        parts = [(made.model.given, made.model.is_subtracted)] if made.model.given else []
        parts += [(run.id, as_continuum)] if made.model.is_cleaned else []
        runs = [predicted(*each) for each in parts]
        streams = (all_predicted(api, each, destination.chunks) for each in runs)
        return (
            replace(first, visibilities=sum((e.visibilities for e in rest), first.visibilities))
            for first, *rest in zip(*streams, strict=True)
        )

    has_other = residual and made.model.has_continuum
    chunks = whole(has_other)
    if residual and made.model.is_extended and not has_other:
        chunks, has_other = map(partial(_with_lines_of, made.selection), chunks, whole(True)), True
    if flag_outliers:
        judged, other = (whole(False), chunks) if has_other else (chunks, None)
        chunks = with_outliers_marked(api, run, destination, judged, table, other)
    blanks = residual and is_limited
    return map(partial(_blank_unselected, made.selection), chunks) if blanks else chunks


def _with_lines_of(selection: Selection, fitted: Chunk, extended: Chunk) -> Chunk:
    """Join the run's own model, in the channels that it imaged, to that which reaches its lines."""
    own = fitted.sampling
    imaged = selection.continuum(own.window, own.first_channel, own.frequencies.tolist())
    values = np.where(imaged, fitted.visibilities, extended.visibilities)
    return replace(fitted, visibilities=values)


def _blank_unselected(selection: Selection, chunk: Chunk) -> Chunk:
    own = chunk.sampling
    wanted = selection.wanted(own.window, own.first_channel, own.frequencies.tolist())
    return replace(chunk, visibilities=np.where(wanted, chunk.visibilities, np.complex64("nan")))


def _origins(api: Api, names: Sequence[str], path: Path) -> list[list[tuple[str, range]]]:
    """Find the observations that have the rows of each of a set's fields, and in which chunks.

    An observation that does not fit is passed over only if it came from another set.
    """
    found, refusals = defaultdict[int | None, list[tuple[str, range]]](list), {}
    first_stokes = dict[int | None, str]()
    for name in names:
        try:
            observation = api.observation(name)
            [chunks] = chunks_of_files(api, name, [path], observation.accepted.chunks).values()
            sampling = api.chunk(name, chunks.start).sampling
            field = field_of(path, sampling, origin_of(api, name, chunks))
        except (BadInputError, ConflictError) as error:
            refusals[name] = error
        else:  # the Stokes parameters of one field have the same rows, and the first serves
            stokes = observation.pointing.stokes
            if first_stokes.setdefault(field, stokes) == stokes:
                found[field].append((name, chunks))
    own = {
        file.identity
        for origins in found.values()
        for name, chunks in origins
        if (file := source_files(api, name).get(chunks))
    }

    def may_be_from_this_set(name: str) -> bool:
        try:
            return any(file.identity in own for file in source_files(api, name).values())
        except ConflictError:  # it is a copy that cannot name its files
            offset = api.observation(name).pointing.clock_offset
            return may_share_rows(path, api.contents(name), offset)

    for name, refusal in reversed(refusals.items()):
        if not found or may_be_from_this_set(name):
            raise refusal
    return list(found.values())


def _within_limits(
    weighting: Weighting, image: ImageGeometry, sampling: Sampling
) -> NDArray[np.bool_]:
    """Return which samples a weighting's limits on baselines may let in, as [row, channel].

    An image judges a sample by a corner of its cell, which can be a diagonal away.
    """
    slack = 2**0.5 / (WeightGrid(image, 1).cells_along_u * image.pixel)
    metres = np.linalg.norm(sampling.uvw, axis=1, keepdims=True)
    lengths = np.outer(np.hypot(*sampling.uvw[:, :2].T), sampling.frequencies / SPEED_OF_LIGHT)
    (least, most), (shortest, longest) = weighting.uv_range, weighting.uvw_range
    is_near = (least - slack <= lengths) & (lengths <= most + slack)
    return is_near & (shortest <= metres) & (metres <= longest)


def _stored_chunks(api: Api, name: str, chunks: range) -> Iterator[Chunk]:
    return in_threads(partial(api.chunk, name), chunks, _TRANSFERS_AT_ONCE)


def _weighted_chunk(api: Api, name: str, chunks: range) -> Chunk:
    """Fetch a chunk that is not wholly flagged if there is one, trying evenly spread ones first."""

    def indices() -> Iterator[int]:
        yield from chunks[len(chunks) // 2 :: len(chunks) // _CHUNKS_TRIED + 1]
        yield from chunks

    weighted = (each for each in map(partial(api.chunk, name), indices()) if each.weight_sum)
    return next(weighted, None) or api.chunk(name, chunks.start)


def _corrections(table: GainTable, sampling: Sampling) -> NDArray[np.complex64]:
    """Return what the table's own correction multiplies each sample by, or 0 where it flags."""
    return _corrected(table, sampling, 1)


def _peeling(
    table: GainTable, outside: ChainTable | None, shift: PhaseShift, sampling: Sampling
) -> NDArray[np.complexfloating]:
    """Return what the table's own correction adds to each sample, for directions and screens.

    With the directions of another table, which are `outside` the image, it has double precision.
    """
    shifted = shift.sampling(sampling)
    added: NDArray = _corrected(table, shifted, 0)
    return shift.undo(added + _exactly(outside, shifted, 0) if outside else added, sampling)


def _corrected(table: GainTable, sampling: Sampling, value: int) -> NDArray[np.complex64]:
    corrected = table.correct(_constant(sampling, value)).with_gain_factors_applied()
    solved = table.was_solved(sampling.frequencies)  # which are those of a whole window
    return corrected.visibilities * (corrected.weights > 0) * solved


def _exactly(table: ChainTable, sampling: Sampling, value: int) -> NDArray[np.complex128]:
    """Do as `_corrected` does in double precision, but without any screens."""
    blocks = map(_constant(sampling, value).take, row_blocks(sampling.shape))
    parts = [table.exact_residuals(each, np.zeros(each.sampling.shape)) for each in blocks]
    return np.concatenate(parts) * table.was_solved(sampling.frequencies)


def _constant(sampling: Sampling, value: int) -> Chunk:
    weights = np.ones((len(sampling.uvw), 1), np.float32)
    return Chunk(sampling, np.full(sampling.shape, value, np.complex64), weights)
