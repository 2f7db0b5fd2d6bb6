"""Add a fourth night to a deep image, and compare that with one self-calibration of all four.

    python -m benchmarks.deep_field SEED --antennas 64 --cores 4

It prints each run's seconds, reads, errors from the true sky and verdict. The last line is JSON,
with the ratios of the empty sky's noise and of the time.
"""

import argparse
import json
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import numpy as np

from skyfacet.client import Calibration, Client, Refinement, RunStatus, display
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.clusters import embedded_engine
from tests.support.nights import Night
from tests.support.random_skies import Case, Errors, Source

NIGHTS = 4


def field(asked: argparse.Namespace) -> Case:
    """Draw 60 points, from 1 Jy down to one that only the sum of the nights shows."""
    places = np.random.default_rng(asked.seed).uniform(-0.45, 0.45, (60, 2)) * asked.size
    sources = tuple(map(Source, *places.T, np.geomspace(1, 3e-3, len(places))))
    return Case(
        *(asked.seed, sources, "compact", asked.antennas, asked.dumps, asked.channels),
        size=asked.size,
        degrees=15,
        amplitude=0.05,
        steady=0.5,
        interference=asked.interference,
        weighting=Weighting("briggs", 0) if asked.briggs else NATURAL,
    )


def compare(client: Client, case: Case) -> dict[str, float]:
    names, request = [f"night-{n}" for n in range(NIGHTS)], case.request
    for name, night in zip(names, Night.of(case, NIGHTS), strict=True):
        night.send(client, name)

    def measured(run: RunStatus) -> tuple[float, Errors]:
        beam = client.manifest(run.id).image.beam
        found = SimpleNamespace(image=client.image(run.id), beam=beam)
        return case.empty_rms(found), case.errors(found)

    def done(label: str, status: RunStatus) -> RunStatus:
        run = client.wait(status.id)
        peak = max(each.statistics.get("gridder_peak_bytes", 0) for each in run.steps)
        said = f"{label}: {run.seconds:.1f} s, {peak / 2**20:.0f} MiB in a gridder"
        if run.quality:
            reads, (noise, errors) = sum(each.data_read for each in run.cycles), measured(run)
            said += f", {reads:.1f} reads, {run.quality.sources} sources, {noise * 1e3:.3f} mJy"
            said += f", fluxes {errors.flux:.2%}, offset {errors.position:.3f} beams, "
            said += display.verdict(run.quality)
        print(said, flush=True)
        return run

    def added(name: str, gains: RunStatus, deep: RunStatus) -> RunStatus:
        more = {"gains": gains.id, "add_to": deep.id, "cleaning": FINAL_CLEANING}
        return done(f"adding {name}", client.invert(name, **request, **more))

    def solved(name: str, deep: RunStatus) -> RunStatus:
        chain, how = [Refinement(directions=8)] * 4, Calibration("amplitude", normalise=False)
        status = client.solve(name, deep.id, how, refinements=chain, outliers=3.6)
        return done(f"solve of {name}", status)

    deep = done(names[0], client.selfcal(names[0], **request))
    for name in names[1:]:
        before, gains = deep, solved(name, deep)
        deep = added(name, gains, before)
    own = done(f"selfcal of {names[-1]}", client.selfcal(names[-1], **request, model=before.id))
    other = added(names[-1], own, before)
    whole = done("selfcal of all", client.selfcal(names, **request))
    return {
        "noise_ratio": measured(deep)[0] / measured(whole)[0],
        "time_ratio": (gains.seconds + deep.seconds) / whole.seconds,
        "noise_ratio_by_selfcal": measured(other)[0] / measured(whole)[0],
        "time_ratio_by_selfcal": (own.seconds + other.seconds) / whole.seconds,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    for name, value in {
        "antennas": 64,
        "dumps": 24,
        "channels": 32,
        "size": 256,
        "cores": 4,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    parser.add_argument("--interference", type=float, default=0, help="In sigmas of a sample.")
    parser.add_argument("--briggs", action="store_true")
    asked = parser.parse_args()
    with (
        TemporaryDirectory() as folder,
        embedded_engine(Path(folder), cores_per_node=asked.cores) as home,
        Client(home=home) as client,
    ):
        print(json.dumps(compare(client, field(asked))))


if __name__ == "__main__":
    main()
