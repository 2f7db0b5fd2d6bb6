"""Judge random fields, half of them spoilt, and hold each verdict against the true sky.

    python -m benchmarks.verdicts 5000 --fields 40 --jobs 4

The argument is the first seed. Each field runs in one process, with no cluster. Only the truth says
which are spoilt: a fault that the run has repaired leaves a sound field, and one that is neither
is shown but not counted. It exits with 1 if a spoilt field is called good, or over a tenth of the
sound ones poor.
"""

import argparse
import json
import math
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, fields, replace
from itertools import count, islice
from typing import NamedTuple

import numpy as np
from astropy.coordinates import SkyCoord

from skyfacet.api.schemas.quality import Quality
from skyfacet.api.verdict import judged
from skyfacet.client.quality import compare
from skyfacet.data.chunks import Chunk
from skyfacet.data.contents import Contents
from skyfacet.data.directions import direction_at
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.formats.references import Reference
from skyfacet.formats.sources import source_table
from skyfacet.reporting.quality import quality_of
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.state.records import Run
from skyfacet.store import read
from tests.support.inline_runs import Finished
from tests.support.random_skies import PIXEL, Case, Source

FAULTS = (
    *("baselines", "ionosphere", "random phases", "uncalibrated", "interference", "far source"),
    *("shallow", "flagged", "smeared", "flux scale", "shifted"),
)
_ONLY_A_CATALOGUE_SHOWS = "flux scale", "shifted"
_DEEP = Cleaning(niter=10**5, auto_mask=5, auto_threshold=1)
_SOUND = 1.3, 0.05, 0.1  # the most noise over thermal, error of the fluxes and offset in beams
_SPOILT = 2.0, 0.15, 0.3  # and the least, of any one


@dataclass(frozen=True)
class Field(Case):
    """A case with one more fault, whose `strength` runs from 0 to 1."""

    fault: str = ""
    strength: float = 0.0

    @classmethod
    def drawn(cls, seed: int) -> "Field":
        """Even seeds get no more faults than a usual observation has."""
        case, dice = Case.random(seed), np.random.default_rng([seed, 7])
        own = {each.name: getattr(case, each.name) for each in fields(Case)}
        fault = FAULTS[seed // 2 % len(FAULTS)] if seed % 2 else ""
        field = cls(**own, fault=fault, strength=(strength := dice.random()))
        match fault:
            case "random phases":
                return replace(field, degrees=70 + 100 * strength)
            case "uncalibrated":
                return replace(field, degrees=5 + 25 * strength)
            case "interference":
                return replace(field, interference=30 * 10**strength)
            case "far source":
                far = Source(*dice.uniform(100, 400, 2), 10**strength)
                return replace(field, sources=(*field.sources, far))
        return field

    def finished(self) -> Finished:
        if self.fault == "shallow":
            shallow = Cleaning(niter=round(10 * 10**self.strength))
            return self.service.clean(**self.request, cleaning=shallow)
        is_plain = self.seed % 4 == 0 and not self.degrees
        if is_plain or self.fault in ("uncalibrated", "interference", "far source"):
            return self.service.clean(**self.request, cleaning=_DEEP)
        return self.service.selfcal(**self.request)

    def observe(self) -> tuple[Pointing, Contents, Chunk]:
        pointing, contents, whole = super().observe()
        dice, pairs = np.random.default_rng([self.seed, 8]), whole.sampling.antennas
        data, weights = whole.visibilities, whole.weights
        if self.fault == "baselines":
            errors = dice.normal(size=(self.antennas, self.antennas, 2)) @ [1, 1j]
            data = data * (1 + (0.05 + 0.3 * self.strength) * errors[*pairs.T])[:, None]
        if self.fault == "flagged":
            weights = weights * (dice.random(weights.shape) < 0.25 - 0.2 * self.strength)
        return pointing, contents, Chunk(whole.sampling, np.complex64(data), np.float32(weights))

    def _visibilities(
        self, source: Source, uvw: np.ndarray, frequencies: np.ndarray, dumps: np.ndarray
    ) -> np.ndarray:
        dice = np.random.default_rng([self.seed, 9, self.sources.index(source)])
        if self.fault == "flux scale":
            factor = (1.2 + self.strength) ** (1 if self.seed % 4 == 1 else -1)
            source = source._replace(flux=factor * source.flux)
        if self.fault == "shifted":
            source = source._replace(x=source.x + 2 + 4 * self.strength)
        if self.fault == "smeared":  # as by an ionosphere that moves each source about
            paths = dice.normal(size=(self.dumps, 2)) * (1 + 2 * self.strength) * PIXEL
            turns = np.outer((uvw[:, :2] * paths[dumps]).sum(axis=1), frequencies / SPEED_OF_LIGHT)
            return super()._visibilities(source, uvw, frequencies, dumps) * 1j ** (4 * turns)
        values = super()._visibilities(source, uvw, frequencies, dumps)
        if self.fault == "ionosphere":
            phases = dice.normal(size=(self.dumps, self.antennas)) * (0.3 + 0.5 * self.strength)
            first, second = np.tile(np.triu_indices(self.antennas, 1), self.dumps)
            values *= np.exp(1j * (phases[dumps, first] - phases[dumps, second]))[:, None]
        return values

    def quality(self, run: Finished) -> Quality:
        store, agenda = self.service.store, run.agenda
        last = agenda.steps[-1]
        record = Run("run", "", "selfcal", last.observation, 1, last.plan, agenda, state="complete")
        found = quality_of(replace(record, warnings=agenda.warnings))
        assert found
        if self.fault not in _ONLY_A_CATALOGUE_SHOWS and self.seed % 6:
            return found
        manifest, centre = run.history.outcomes[-1].result.read(store), last.observation.pointing
        rows = np.frombuffer(b"".join(read(store, each) for each in manifest.sources), SOURCE)
        table = source_table(rows, self.request["image"], centre, run.beam)
        places = [direction_at(-e.x * PIXEL, e.y * PIXEL, centre.direction) for e in self.sources]
        fluxes = np.array([each.flux for each in self.sources])
        reference = Reference("the truth", SkyCoord(places, unit="rad"), lambda _: fluxes)
        compared = compare(table, found.noise or 0, run.beam, reference)
        return judged(found.model_copy(update={"reference": compared}))


class Outcome(NamedTuple):
    truth: str  # sound, spoilt or between
    verdict: str
    line: str


def judge(seed: int) -> Outcome:
    field = Field.drawn(seed)
    run = field.finished()
    found, errors = field.quality(run), field.errors(run)
    planned = replace(field, fault="")  # whose thermal noise the survey had counted on
    true = planned.noise_over_thermal(run), errors.flux, errors.position
    is_sound, is_spoilt = np.less_equal(true, _SOUND).all(), np.greater(true, _SPOILT).any()
    truth = "sound" if is_sound else "spoilt" if is_spoilt else "between"
    codes = [each.code for each in (*found.faults, *found.warnings) if each.verdict != "good"]
    line = (
        f"{truth:7} {found.verdict:8} {field} [{field.fault}] | "
        + "noise {:.2f}, flux {:.0%}, offset {:.2f} | ".format(*true)
        + f"says noise {found.noise_over_thermal or math.nan:.2f}, "
        + f"peaks {found.peak_over_total or math.nan:.2f}, {found.negative_peaks} negative of "
        + f"{found.sources}: {' '.join(codes)}"
    )
    return Outcome(truth, found.verdict, line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--fields", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=1)
    asked = parser.parse_args()
    seeds, half = count(asked.seed), asked.fields // 2
    tallies = {each: Counter[str]() for each in ("sound", "spoilt", "between")}
    with ProcessPoolExecutor(asked.jobs) as pool:
        while min(tallies["sound"].total(), tallies["spoilt"].total()) < half:
            for each in pool.map(judge, islice(seeds, 2 * len(FAULTS))):
                print(each.line, flush=True)
                tallies[each.truth][each.verdict] += 1
    print(json.dumps(tallies))
    sound = tallies["sound"]
    sys.exit(bool(tallies["spoilt"]["good"] or sound["poor"] > sound.total() / 10))


if __name__ == "__main__":
    main()
