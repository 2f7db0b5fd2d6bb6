"""A table of gains as small tiles, so that a gridder reads only those that its chunks fall in."""

import math
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.selection import Selection
from skyfacet.data.sky import Pointing
from skyfacet.errors import NotFoundError
from skyfacet.science.calibration import Flag, GainSolveSetup
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import Chain
from skyfacet.science.calibration.gains.gain_table import (
    SOLUTION,
    ChainTable,
    GainTable,
    chain_dtype,
    solution_dtype,
    take_out_light_curves,
)
from skyfacet.science.calibration.gains.referring import referred
from skyfacet.science.calibration.gains.regional import RegionalGains
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.table import ScreenTable, tile_cache_bytes
from skyfacet.science.calibration.solving.centring import gains_for_shifted_model
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.chunks.sources import WholeSource
from skyfacet.state.chunks.window_times import as_recorded
from skyfacet.state.gain_tiles import TileOrder
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs
from skyfacet.store import Store, read_shared
from skyfacet.upgrades.migration import flag_overflowed_gains

TILE_BYTES = 2**20

GAIN_CACHE_BYTES = 32 * 2**20
"""The memory in which a gridder caches tiles of a table of gains."""

CHAIN_CACHE_BYTES = 352 * 2**20
"""The most for a chain of gains, which is larger by its slopes and its directions."""

WATCHED = "light curve of "
"""Begins the name of a run's input for each source outside whose changes it leaves in its data."""

LIGHT_CURVES = "light curves"
"""An input in a run's provenance, if the gains that it was given leave them in its data."""

NO_GAINS = "no gains of "
"""Begins the name of a run's input for each self-calibration that it names, but that kept none."""

FLUX_SCALE = "flux scale of "
"""Likewise for each night's run whose fluxes it divides. The value is the divisor."""


def gains_of(runs: Runs, run: Run, product: str | None = None) -> tuple[str, StoredGains]:
    """Return the name and contents of a run's table of gains, by default the one its
    image applies.
    """
    tables = [step.name for step in run.finished_with("gains")]
    if (name := product or run.agenda.aliases.get("gains")) is None or not tables:
        raise NotFoundError(f"Run {run.id} has no gains: name one that has solved for them.")
    if name not in tables:
        raise NotFoundError(f"Run {run.id} has no gains {name}: choose from {', '.join(tables)}.")
    gains = runs.manifest(run, name).gains
    assert gains
    return name, for_other_runs(gains, run.observation.pointing)


def for_other_runs(gains: StoredGains, solved: Pointing) -> StoredGains:
    """Return the gains that a run solved on such data, as anything but its own steps uses them."""
    if not gains.chain:
        return gains
    chain = replace(gains.chain, centre=solved.direction, stokes=solved.stokes)
    return replace(gains, chain=replace(chain, leaves_changes=chain.has_light_curves))


def for_all_times(gains: StoredGains) -> StoredGains:
    """Return gains that also take out light curves, which in a mean image are only artefacts."""
    return replace(gains, chain=gains.chain and replace(gains.chain, leaves_changes=False))


def covers(solving: GainSolveSetup, source: WholeSource, selection: Selection) -> bool:
    """Return whether a solve has gains for all that is selected of an observation."""
    if (is_covered := solving.covers(source.contents, selection)) or not solving.coverage:
        return is_covered
    return all(solving.covers(source.contents, each) for each in as_recorded(source, selection))


def intervals_per_tile(solving: GainSolveSetup) -> int:
    return TILE_BYTES // _row_bytes(solving)


def _row_bytes(solving: GainSolveSetup) -> int:
    return len(solving.intervals.antennas) * solution_dtype(solving.centred).itemsize


def read_gain_tile(store: Store, stored: StoredGains, index: int) -> NDArray[np.void]:
    """Read one tile of a stored table of gains, as [interval, antenna].

    Gains are normalised and centred here, because that takes the fit of every shard. The last tile
    of a chain is its bandpass, as [antenna, bin].
    """
    if stored.chain:
        return _read_chain_tile(store, stored, stored.chain, index)
    solved = np.frombuffer(
        read_shared(store, stored.tiles[index]), solution_dtype(stored.solving.centred)
    )
    solutions = solved[["gain", "snr", "flag"]].astype(SOLUTION)
    if stored.solving.centred:
        solutions["gain"] = gains_for_shifted_model(
            solved["gain"], solved["place"], stored.summary.shift
        )
    calibration = stored.solving.calibration
    if not stored.amplitudes_applied:
        solutions["gain"] /= np.abs(solutions["gain"].astype(complex))  # alike with and without FMA
    elif calibration.normalise and calibration.mode == "amplitude":
        solutions["gain"][solutions["flag"] == Flag.GOOD] /= stored.summary.mean_amplitude
    return solutions.reshape(-1, len(stored.solving.intervals.antennas))


def read_shown_tile(store: Store, stored: StoredGains, index: int) -> NDArray[np.void]:
    """Read one tile as users see it, in which any antenna that they named has a phase of 0."""
    tile, is_named = read_gain_tile(store, stored, index), stored.solving.calibration.reference
    return referred(tile, stored.solving.reference) if stored.chain and is_named else tile


def _written_dtype(chain: Chain) -> np.dtype[np.void]:
    return chain_dtype(len(chain.offsets) - 1, bool(chain.levels))


def _read_chain_tile(store: Store, stored: StoredGains, chain: Chain, index: int) -> NDArray:
    data, antennas = read_shared(store, stored.tiles[index]), len(stored.solving.intervals.antennas)
    if index == len(stored.tiles) - 1:
        return np.frombuffer(data, "<c8").reshape(antennas, -1)
    written = np.frombuffer(data, _written_dtype(chain))
    solutions, offsets = np.empty(len(written), chain_dtype(chain.solved)), np.array(chain.offsets)
    good, columns = written["flag"] == Flag.GOOD, np.array(chain.columns)
    solutions["snr"], solutions["flag"] = written["snr"], written["flag"]
    with np.errstate(all="ignore"):
        solutions["gain"] = written["gain"] * np.exp(-offsets[0, 0] * good)
    solutions["slopes"] = written["slopes"] - offsets[0, 1:] * good[:, None]
    solutions["levels"] = written["levels"] if chain.levels else 0
    if chain.solved:
        own = written["directions"][:, columns - 1]
        solutions["directions"] = own - offsets[columns] * good[:, None, None]
    flag_overflowed_gains(solutions)
    rows = solutions.reshape(-1, antennas)
    if chain.solved and chain.leaves_changes:
        seen = [each.inside or each.name in chain.watched for each in chain.directions]
        take_out_light_curves(rows, seen[: chain.solved])
    return rows


def open_gains(
    store: Store,
    stored: StoredGains,
    data: Pointing | None = None,
    read_tile: Callable[[Store, StoredGains, int], NDArray] = read_gain_tile,
) -> GainTable:
    """Open a stored table of gains, whose tiles are read on demand and cached.

    `data` describes what it is to correct, if that may not be what it was solved on.
    """
    intervals, chain = stored.solving.intervals, stored.chain
    row_bytes, refs, room = _row_bytes(stored.solving), stored.tiles, GAIN_CACHE_BYTES
    if chain:
        row_bytes = len(intervals.antennas) * _written_dtype(chain).itemsize
        refs, room = refs[:-1], tile_cache_bytes(intervals) if chain.screen else CHAIN_CACHE_BYTES
    order = TileOrder(store, refs, row_bytes, room)

    @lru_cache(order.kept)
    def tile(index: int) -> NDArray[np.void]:
        order.before_reading(index)
        return read_tile(store, stored, index)

    def row(interval: int) -> NDArray[np.void]:
        index = bisect_right(order.starts, interval) - 1
        return tile(index)[interval - order.starts[index]]

    if not chain:
        return GainTable(intervals, row)
    bandpass = read_tile(store, stored, len(refs))
    directions = chain.directions_for(data) if data else chain.directions
    bins = BandpassBins(stored.solving.bins)
    screens, of_screens = _open_screens(store, stored, chain, data)
    table = ChainTable(intervals, row, bins, bandpass, directions, chain.levels, screens)
    table.readers = [each.expect for each in (order, of_screens) if each and each.is_reread]
    return table


def open_uploaded_gains(store: Store, upload: StoredImage, divisors: list[int]) -> RegionalGains:
    """Open an upload that has `solutions`. `divisors` are as for `RegionalGains`."""
    axes, area = upload.solutions, upload.tile**2
    assert axes
    size = math.prod(axes.shape)

    def values(direction: int) -> NDArray[np.float64]:
        out, start = np.zeros(size), direction * size
        for index in range(start // area, -(-(start + size) // area)):
            if ref := upload.tiles[index]:
                offset = index * area - start
                tile = np.frombuffer(read_shared(store, ref), "<f8")[
                    max(-offset, 0) : size - offset
                ]
                out[max(offset, 0) :][: len(tile)] = tile
        return out.reshape(axes.shape)

    return RegionalGains(axes, values, divisors)


def _open_screens(
    store: Store, stored: StoredGains, chain: Chain, data: Pointing | None
) -> tuple[ScreenTable, TileOrder] | tuple[None, None]:
    """Their sky, like the directions', is known in only one Stokes parameter."""
    if not chain.screen or (data and chain.stokes not in (None, data.stokes)):
        return None, None
    refs, intervals, first = stored.screen_tiles, stored.solving.intervals, chain.screen.sky_tiles
    row_bytes = 4 * MODES * len(intervals.antennas)
    order = TileOrder(store, refs[first:], row_bytes, tile_cache_bytes(intervals))

    def read(index: int) -> memoryview:
        if index >= first:
            order.before_reading(index - first)
        return read_shared(store, refs[index])

    return ScreenTable(chain, intervals, read, [each.size for each in refs], data), order
