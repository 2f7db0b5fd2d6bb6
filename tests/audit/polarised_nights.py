"""A night's Stokes Q and U, and their turning to the sky's frame as docs/polarisation.md says."""

import erfa
import numpy as np

from tests.audit import nights, sky

_MJD_ZERO = 2400000.5
_DAYS = nights.DUMPS / 86400
_LONGITUDE = sky.DIRECTION[0] + 0.05 - erfa.era00(_MJD_ZERO, _DAYS[0])
_LATITUDE = sky.DIRECTION[1] - 0.1
"""The field passes near the zenith, so the feeds turn by a third of a degree between dumps."""

FEED_ANGLE = 0.3
CONTENTS = nights.CONTENTS | {
    "site": list(erfa.gd2gc(erfa.WGS84, _LONGITUDE, _LATITUDE, 0)),
    "feed_angle": FEED_ANGLE,
}


def stored(seed: int, stokes: str) -> list[nights.Samples]:
    """The chunks of Q or U in the feeds' frame. U has other noise, and no gain errors."""
    chunks, random = [each.copy() for each in nights.night(seed)], np.random.default_rng(seed + 1)
    for chunk in chunks if stokes == "U" else ():
        noise = random.normal(size=(*chunk.shape, 2)) @ [0.5, 0.5j]
        values = noise - 0.5 * nights.predicted(chunk, nights.sources(seed), nights.SIZE)
        chunk["value"] = values.astype("c8")
    return chunks


def on_sky(seed: int, stokes: str) -> list[nights.Samples]:
    """The same chunks in the sky's frame."""
    chunks, angles = stored(seed, "Q"), _parallactic_angles() + FEED_ANGLE
    for chunk, partner in zip(chunks, stored(seed, "U"), strict=True):
        q, u, twice = chunk["value"], partner["value"], 2 * angles[chunk["dump"]]
        own, other = (q, -u) if stokes == "Q" else (u, q)
        chunk["value"] = own * np.cos(twice) + other * np.sin(twice)
    return chunks


def _parallactic_angles() -> np.ndarray:
    """The position angle of the zenith in each dump, from the north of J2000."""
    to_earth = erfa.c2t06a(_MJD_ZERO, _DAYS, _MJD_ZERO, _DAYS, 0, 0)
    return erfa.pap(erfa.s2c(*sky.DIRECTION), erfa.s2c(_LONGITUDE, _LATITUDE) @ to_earth)
