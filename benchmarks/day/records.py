"""What each sender has measured and checked, and the day's figures from all of them."""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from astropy.io import fits

from benchmarks.checks import SpotCheck, Spots, partial_sums, require_right
from benchmarks.day.lanes import BRIGGS, Lane
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.ingest import simulation_of
from skyfacet.data.chunks import Sampling
from skyfacet.simulate import Simulation
from skyfacet.state.records import VISIBILITY_BYTES
from tests.support.true_sky import TrueSky

MOST_NOISE = 1.2  # of a self-calibrated image, over the thermal noise
_WEIGHED_VISIBILITIES = 12 * 10**7  # with 4 for each pixel, the thermal noise came out 6% low


@dataclass(frozen=True)
class LaneRecord:
    """One sender's part of the checks of one lane."""

    recipe: dict[str, Any]
    spots: Spots  # of the first dirty image
    sums: list[float]  # at those, over this sender's share of the chunks; and last, of the weights
    error: float  # of its predictions, and of later dirty images against the first
    noises: list[float]  # of each restored image, over the thermal noise, if it directs the lane
    stages: list[dict[str, float]]  # likewise
    upload_seconds: list[float]


@dataclass(frozen=True)
class Record:
    """One sender's day."""

    sender: tuple[int, int]
    began: float  # Unix time
    ended: float
    cpu_seconds: float  # of its whole machine
    lanes: list[LaneRecord]
    of_site: dict[str, Any]  # the figures that only the first sender takes


class _Thinned:
    """A simulation with one row in so many, whose imaging weights one machine can hold."""

    def __init__(self, simulation: Simulation, every: int) -> None:
        self._simulation, self._every = simulation, every

    def __getattr__(self, name: str) -> Any:
        return getattr(self._simulation, name)

    def sampling(self, index: int) -> Sampling:
        whole, draw = self._simulation.sampling(index), np.random.default_rng(index)
        count = math.ceil(len(whole.rows) / self._every - draw.random())
        return whole.take(np.sort(draw.choice(len(whole.rows), max(count, 1), replace=False)))


def true_sky(simulation: Simulation, most_visibilities: int = _WEIGHED_VISIBILITIES) -> TrueSky:
    every = math.ceil(simulation.visibilities / most_visibilities)
    sky = TrueSky(_Thinned(simulation, every), BRIGGS)
    sky.thermal /= math.sqrt(every)
    return sky


def check(lane: Lane) -> LaneRecord:
    """Check all that this sender can of a lane's answers."""
    simulation = simulation_of(lane.recipe)
    first, *later = (_pixels(each.dirty) for each in lane.products if each.dirty)
    if not (spots := _spot_check(lane.recipe).spots([(0, 0, first)])):
        raise SystemExit("WRONG: a dirty image is empty, or not finite.")
    sums = partial_sums(lane.recipe, spots, lane.sender.take(simulation.chunk_count))
    errors = [reference.error(each, first) for each in later]
    for each in lane.products:
        where, pixel = [(each.uvw, simulation.frequencies)], simulation.image.pixel
        [truth] = reference.predict_spectral_blocks(where, each.model, each.hertz, pixel)
        errors.append(reference.error(each.predicted, truth))
    directed = lane.products if lane.directs else []
    sky = true_sky(simulation) if directed else None
    return LaneRecord(
        lane.recipe.model_dump(),
        spots,
        sums,
        require_right("a prediction or a later image", float(np.max(errors))),
        [sky.judge_file(each.restored).error for each in directed],
        [each.stages for each in directed],
        lane.upload_seconds,
    )


def figures(records: list[Record]) -> dict[str, object]:
    """Finish the checks, and return the figures of the whole day."""
    records, count = sorted(records, key=lambda each: each.sender), records[0].sender[1]
    if [each.sender for each in records] != [(number, count) for number in range(count)]:
        raise SystemExit(f"The day needs one record from each of its {count} senders.")
    lanes = [lane for each in records for lane in each.lanes]
    by_lane = zip(*(each.lanes for each in records), strict=True)
    errors = [*map(_dirty_error, by_lane), *(lane.error for lane in lanes)]
    error = require_right("an answer", float(np.max([*errors, records[0].of_site["error"]])))
    noise = float(np.max([each for lane in lanes for each in lane.noises]))
    if not noise <= MOST_NOISE:
        raise SystemExit(f"WRONG: a self-calibration has {noise:.2f} times the noise.")
    stages = [each for lane in lanes for each in lane.stages]
    uploads = np.hstack([lane.upload_seconds for lane in lanes])
    seconds = max(each.ended for each in records) - min(each.began for each in records)
    recipe = SimulationRecipe(**lanes[0].recipe)
    size = simulation_of(recipe).visibilities * VISIBILITY_BYTES
    rate, of_site = len(stages) * size / 1e6 / seconds, records[0].of_site
    cpu_seconds = sum(each.cpu_seconds for each in records)
    return of_site | {
        "mb_per_second_per_core": round(rate / of_site["cores"], 3),
        "mb_per_second_per_node": round(rate / of_site["nodes"], 2),
        "senders_machines_cpu_s_per_gb": round(cpu_seconds / len(stages) / size * 1e9, 1),
        "upload_p99_seconds": round(np.percentile(uploads, 99), 2),
        "uploads": len(uploads),
        "observations": len(stages),
        "gb_each": round(size / 1e9, 2),
        "median_stages": {key: _median(e[key] for e in stages) for key in stages[0]},
        "seconds": round(seconds, 1),
        "error": error,
        "noise_over_thermal": round(noise, 2),
        "seed": recipe.seed,
    }


def _median(seconds: Iterable[float]) -> float:
    return round(statistics.median(seconds), 1)


def _dirty_error(parts: tuple[LaneRecord, ...]) -> float:
    """Return the error of a lane's first image, from every sender's part of the direct sum."""
    if any(each.spots != parts[0].spots for each in parts):
        raise SystemExit("WRONG: two senders have exported different images of one run.")
    sums = np.sum([each.sums for each in parts], axis=0)
    spot_check = _spot_check(SimulationRecipe(**parts[0].recipe))
    return spot_check.error_at(parts[0].spots, sums[:-1] / sums[-1])


def _spot_check(recipe: SimulationRecipe) -> SpotCheck:
    return SpotCheck(recipe, simulation_of(recipe).image.size // 2)


def _pixels(path: Path) -> np.ndarray:
    return fits.getdata(path).squeeze().astype(np.float64)
