"""Stand-ins for the results of steps: of the true size, and with a real run's statistics."""

import json
import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations import OPERATIONS, MinorCycle
from skyfacet.operations.base import Job, PassResults, Result
from skyfacet.operations.contrast import Contrast
from skyfacet.operations.listing import with_listed_sky
from skyfacet.operations.shapes import PerFacet
from skyfacet.science.calibration import GainSolveSetup, GainSummary, Span
from skyfacet.science.calibration.gains.chain import FAST_TERMS, BandpassBins
from skyfacet.science.calibration.gains.directions import (
    Chain,
    Direction,
    PointSource,
    UsualLevels,
)
from skyfacet.science.calibration.gains.gain_table import chain_dtype
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.sky import MOST_PIXELS, ranks_of
from skyfacet.science.calibration.selfcal import FINAL
from skyfacet.science.transients.faint_lines import as_figures
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.state.artifacts import ListedSky, Manifest, StoredDensity, StoredGains, StoredImage
from skyfacet.state.gains import TILE_BYTES
from skyfacet.state.records import Step, decode
from skyfacet.store import Ref, Store, checksum, read, write

HOST_SECONDS = "host_cpu_seconds"
"""A recorded step's CPU time in the facet workers. A crowded machine changes that far less than it
changes the step's length."""

_SUSPECT_WIDTH = 1.003  # the ratio of the highest frequency to the lowest


def recording_path(screens: bool) -> Path:
    return Path(__file__).with_name("recording-screens.json" if screens else "recording.json")


@cache
def recording(screens: bool = False) -> dict[str, Any]:
    return json.loads(recording_path(screens).read_text())


def recorded_like(
    step: Step, suspects: bool = False, repairs: bool = False, screens: bool = False
) -> dict[str, float]:
    """Return the statistics of the recorded step of this name, or else of the last one like it.

    That run read all the data once. With `repairs`, the read is noisier than the wider sample, and
    three more follow, which is the fewest that real galaxies took. With `suspects`, each solve
    finds a few channels too loud, as it does in most runs with interference. With `screens`, it is
    another run's, which was behind an ionosphere.
    """
    if step.kind == Contrast.KIND:
        return {"highest": 1.0, "spread": 1.0}
    alike = [each for each in recording(screens)["steps"] if each["kind"] == step.kind]
    if not alike:
        raise LookupError(f"The recording has no step like {step.name}: make it again.")

    def likeness(recorded: dict[str, Any]) -> tuple[bool, ...]:
        solves = "snr" in recorded["statistics"]
        same_name, same_data = recorded["name"] == step.name, recorded["thin"] == step.thin
        same_cycle = f"-{step.series}-" in recorded["name"]
        return same_data, solves == ("gains" in step.makes), same_name, same_cycle

    found = max(reversed(alike), key=likeness)["statistics"]
    if "gains" in step.makes and not step.thin:
        solves = (each["statistics"] for each in recording(screens)["steps"][::-1])
        found = next(each for each in solves if "change" in each) | found
    if step.kind == "model" and not step.thin:
        first = next(place for place, each in enumerate(alike) if not each["thin"])
        after_read = int(step.name.split("-")[-1]) - int(alike[first]["name"].split("-")[-1])
        if step.series != FINAL and (after_read < 0 or (repairs and after_read < 3)):
            found = alike[first]["statistics"]  # of a cycle that solves in every read
            noisy = {0: 2 * alike[first - 1]["statistics"]["rms"], 1: 2 * found["rms"]}
            found = found | {"rms": noisy.get(after_read, found["rms"])}
    if step.kind == "restored":  # the recorded run judged its gains by the sample's image
        found = alike[0]["statistics"] | found
    if suspects and "change" in found:
        middle = step.observation.pointing.frequency
        found = found | as_figures([(middle, _SUSPECT_WIDTH * middle)], "suspect")
    return found


def stand_in_manifest(job: Job, store: Store, statistics: dict[str, float]) -> Manifest:
    """Store what a job would have made, and return its manifest."""
    makers = {"image": _image, "density": _density, "gains": _gains}
    wanted = makers.keys() & job.operation.makes
    made = {kind: makers[kind](job, store, statistics) for kind in wanted}
    if isinstance(job.operation, MinorCycle) and job.operation.lists_for:
        band = decode(GainSolveSetup, read(store, job.operation.lists_for)).intervals.bands[0]
        made["listed_sky"] = _listed_sky(job.layout.image, band, store)
    accepted = job.observation.accepted
    return Manifest(accepted, (accepted,) * job.layout.facet_count, **made)


@contextmanager
def standing_in(statistics_of: Callable[[Job], dict[str, float]]) -> Iterator[None]:
    """Replace the coordinator's part of each operation, which would need the workers' results."""

    def conclude(operation: Any, gathered: PassResults) -> Result:
        job, found = gathered.job, statistics_of(gathered.job)
        return Result(stand_in_manifest(job, gathered.store, found), found)

    with ExitStack() as patches:
        for kind in OPERATIONS:
            patches.enter_context(patch.object(kind, "conclude", conclude))
            for method in ("prepare", "decide") if issubclass(kind, PerFacet) else ():
                patches.enter_context(patch.object(kind, method, lambda *_: None))
        yield


def _stored(store: Store, values: np.ndarray) -> Ref:
    return write(store, f"stand-ins/{checksum(values.tobytes())}", values.tobytes())


def _image(job: Job, store: Store, statistics: dict[str, float]) -> StoredImage:
    layout, operation, pointing = job.layout, job.operation, job.observation.pointing
    has_spectrum = isinstance(operation, MinorCycle) and operation.planes > 1
    terms = TaylorTerms(pointing.frequency, operation.planes - 1) if has_spectrum else None
    tiles = (None,) * layout.facet_count * operation.planes
    return StoredImage(layout.image, pointing, layout.facet_size, "float32", tiles, terms=terms)


def _density(job: Job, store: Store, statistics: dict[str, float]) -> StoredDensity:
    grid = WeightGrid(job.layout.image, job.layout.facets_per_axis)
    tile = _stored(store, np.ones(grid.tile_cells, "<f4"))
    return StoredDensity(grid.shards_per_axis, 1.0, (tile,) * grid.tile_count)


def _gains(job: Job, store: Store, statistics: dict[str, float]) -> StoredGains:
    solving = job.operation.solver.read(job, store)
    return chain_of_gains(solving, job.layout.image, store, statistics)


def chain_of_gains(
    solving: GainSolveSetup, image: ImageGeometry, store: Store, statistics: dict[str, float]
) -> StoredGains:
    """Make a chain of gains near 1, with as many directions as the recorded solve had."""
    count, outside = (int(statistics.get(name, 0)) for name in ("directions", "outside_sources"))
    random, antennas = np.random.default_rng(0), len(solving.intervals.antennas)
    places = image.size * image.pixel * random.uniform(-0.5, 0.5, (count, 2))
    directions = tuple(
        Direction(
            f"{'outside' if n < outside else 'source'}-{n}",
            l,
            m,
            (PointSource(l, m, (1e-3, 0, 0)),),
            ((0, 0),) * (n >= outside),
        )
        for n, (l, m) in enumerate(places.tolist())
    )
    rows = max(TILE_BYTES // (antennas * chain_dtype(count).itemsize), 1)
    tile = np.zeros((rows, antennas), chain_dtype(count))
    for name in ("gain", "slopes", "directions")[: 3 if count else 2]:
        tile[name] = (name == "gain") + 0.01j * random.normal(size=tile[name].shape)
    tile["levels"] = 1
    tiles = (_stored(store, tile),) * math.ceil(len(solving.intervals) / rows)
    bandpass = _stored(store, np.full((antennas, len(BandpassBins(solving.bins))), 0.01j, "<c8"))
    levels = UsualLevels((1.0, 1.0), (1.0, 1e6), ((1.0, 1.0),) * 2, 1.0)
    offsets = ((0.0,) * FAST_TERMS,) * (count + 1)
    chain = Chain(directions, tuple(range(1, count + 1)), offsets, 1.0, levels=levels)
    summary = GainSummary(solving.intervals.solutions, 0, 1.0, 1.0, 0.0, 0.0, 1.0)
    gains = StoredGains(solving, summary, (*tiles, bandpass), chain=chain)
    if "screens" not in statistics:
        return gains
    return _with_screens(gains, image, store, is_solved=bool(statistics["screens"]))


def _listed_sky(image: ImageGeometry, band: Span, store: Store) -> ListedSky:
    """List as many pixels as screens may have, in sources of 16."""
    random = np.random.default_rng(0)
    corners = random.integers(0, image.size - 4, (MOST_PIXELS // 16, 1, 2))
    places = (corners + np.indices((4, 4)).reshape(2, -1).T).reshape(-1, 2)
    pixels = np.c_[places, random.normal(0, 1e-4, (len(places), 3))].astype("<f4")
    return ListedSky((_stored(store, pixels),), int(ranks_of(pixels).min()), 3, band)


def _with_screens(
    gains: StoredGains, image: ImageGeometry, store: Store, is_solved: bool
) -> StoredGains:
    intervals = gains.solving.intervals
    row = np.random.default_rng(0).normal(0, 0.02, (len(intervals.antennas), MODES)).astype("<f4")
    solved = (_stored(store, row),) * len(intervals) * is_solved
    return with_listed_sky(gains, _listed_sky(image, intervals.bands[0], store), image, solved, 1.0)
