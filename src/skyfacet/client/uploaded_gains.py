"""Uploading all the directions of an H5parm, for a job on observations that the service holds."""

import math
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from pydantic import ValidationError

from skyfacet.api.schemas import NewGains, ObservationInfo
from skyfacet.api.schemas.images import LARGEST_TILE
from skyfacet.client.api import Api, new_id
from skyfacet.client.dead_antennas import find_noisy
from skyfacet.client.parallel import in_threads
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError, SkyfacetError, UnavailableError
from skyfacet.formats.h5parm.sampling import SampledH5parm
from skyfacet.store import checksum

_USUAL_TILES, _TILES_AT_ONCE = 256, 4
_SMALLEST_TILE = 32


@contextmanager
def uploaded_gains(
    api: Api,
    text: str | Path,
    found: Sequence[ObservationInfo],
    selection: Selection,
    keep: bool,
    divides: bool,
) -> Iterator[str]:
    """Upload an H5parm's gains and yield their id.

    They are deleted again if the run is refused, or if it is not to `keep` them. If it `divides`
    data by them, those are first searched for dead antennas.
    """
    if any(each.state != "sealed" for each in found):
        raise BadInputError(
            "An H5parm is looked up for all of an observation's dumps: wait for its seal, or "
            "apply one direction with `ingest --gains`."
        )
    if len({each.pointing.clock_offset for each in found}) > 1:
        raise BadInputError("These sets count time on different clocks: give each its own job.")
    contents = [api.contents(each.name) for each in found]
    h5parm, id = SampledH5parm(text, found[0].pointing, contents, selection), new_id()
    side = math.isqrt(h5parm.axes.size // _USUAL_TILES)
    side = min(max(side, _SMALLEST_TILE), LARGEST_TILE)

    def send(tile: NDArray[np.float64]) -> str | None:
        api.add_tile(id, side, "float64", [tile.data])
        return checksum(tile.data)

    try:
        tiles = list(in_threads(send, _tiles(h5parm.values(), side**2), _TILES_AT_ONCE))
        noisy = find_noisy(api, found, h5parm.axes, h5parm.weak) if divides else ()
        axes = replace(h5parm.axes, noisy=noisy)
        api.commit_gains(id, NewGains(axes=axes, tile=side, tiles=tiles))
        yield id
    except UnavailableError:
        raise  # the run may have been queued
    except (SkyfacetError, ValidationError):
        keep = False
        raise
    finally:
        if not keep:
            with suppress(SkyfacetError):
                api.delete_model(id)


def _tiles(arrays: Iterable[NDArray[np.float64]], size: int) -> Iterator[NDArray[np.float64]]:
    """Cut the values of all the arrays into pieces of one size. The last is padded with zeros."""
    left = np.zeros(0, "<f8")
    for each in arrays:
        left = np.concatenate([left, each.ravel()], dtype="<f8")
        while len(left) >= size:
            tile, left = np.split(left, [size])
            yield tile
    if len(left):
        yield np.pad(left, (0, size - len(left)))
