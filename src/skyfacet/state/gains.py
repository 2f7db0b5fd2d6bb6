"""A table of gains as small tiles, so that a gridder reads only those that its chunks fall in."""

import secrets
from bisect import bisect_right
from collections.abc import Iterable
from functools import lru_cache
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import NotFoundError
from skyfacet.planning.memory import GAIN_CACHE_BYTES
from skyfacet.science.calibration import Flag, Solving
from skyfacet.science.calibration.centring import centred
from skyfacet.science.calibration.gain_table import SOLUTION, GainTable, solved_type
from skyfacet.state.records import Run, StoredGains, decode, encode
from skyfacet.state.runs import Runs, folder
from skyfacet.store import Ref, Store, read, write

TILE_BYTES = 2**20


def gains_of(runs: Runs, run: Run, product: str | None = None) -> tuple[str, StoredGains]:
    """One of a run's tables, by default its `chief_gains`, and its name."""
    tables = run.gain_tables
    if (name := product or run.chief_gains) is None or not tables:
        raise NotFoundError(f"Run {run.id} has no gains: name one that has solved for them.")
    if name not in tables:
        raise NotFoundError(f"Run {run.id} has no gains {name}: choose from {', '.join(tables)}.")
    gains = runs.manifest(run, name).gains
    assert gains
    return name, gains


def solving_of(runs: Runs, run: Run) -> Ref:
    """The encoded Solving of the step under way, with its intervals joined as it asks."""
    assert run.step.solve
    if run.step.pooling <= 1:
        return run.step.solve
    solving = decode(Solving, read(runs.store, run.step.solve)).pooled(run.step.pooling)
    return runs.write_document(run.id, "solve", encode(solving))


def intervals_per_tile(solving: Solving) -> int:
    return TILE_BYTES // _row_bytes(solving)


def _row_bytes(solving: Solving) -> int:
    return len(solving.intervals.antennas) * solved_type(solving.centred).itemsize


def write_gain_tile(store: Store, run_id: str, rows: Iterable[NDArray[np.void]]) -> Ref:
    """Returns once it has been read back intact."""
    key = f"{folder(run_id)}gains/{secrets.token_hex(12)}"
    tile = write(store, key, b"".join(row.tobytes() for row in rows))
    read(store, tile)
    return tile


def read_gain_tile(store: Store, stored: StoredGains, index: int) -> NDArray[np.void]:
    """[interval, antenna]. Normalising and centring wait until now: they take every shard's fit."""
    solved = np.frombuffer(read(store, stored.tiles[index]), solved_type(stored.solving.centred))
    solutions = solved[["gain", "snr", "flag"]].astype(SOLUTION)
    if stored.solving.centred:
        solutions["gain"] = centred(solved["gain"], solved["place"], stored.summary.shift)
    calibration = stored.solving.calibration
    if not stored.amplitudes_applied:
        solutions["gain"] /= np.abs(solutions["gain"])
    elif calibration.normalise and calibration.mode == "amplitude":
        solutions["gain"][solutions["flag"] == Flag.GOOD] /= stored.summary.mean_amplitude
    return solutions.reshape(-1, len(stored.solving.intervals.antennas))


def open_gains(store: Store, stored: StoredGains) -> GainTable:
    """Tiles are read when they are wanted, and the last few are kept."""
    intervals, row_bytes = stored.solving.intervals, _row_bytes(stored.solving)
    starts = [0, *accumulate(tile.size // row_bytes for tile in stored.tiles)]

    @lru_cache(GAIN_CACHE_BYTES // stored.tiles[0].size)
    def tile(index: int) -> NDArray[np.void]:
        return read_gain_tile(store, stored, index)

    def row(interval: int) -> NDArray[np.void]:
        index = bisect_right(starts, interval) - 1
        return tile(index)[interval - starts[index]]

    return GainTable(intervals, row)
