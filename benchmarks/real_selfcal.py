"""Default self-calibration against plain cleaning, on variants of the real observations.

    SKYFACET_REAL_DATA=FOLDER python -m benchmarks.real_selfcal [--seed S] [--steps] [CASE ...]

It needs a running cluster. Each line gives self-calibration's residual and flux over those of
cleaning the same data. Where gain errors were added, the ratios to cleaning the data without those
errors follow.
"""

import argparse
import secrets
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from skyfacet.api.schemas import RunStatus
from skyfacet.client import Client, wording
from skyfacet.data import quantities
from skyfacet.data.sky import ImageGeometry
from tests.support.real_observations import HD142B9, LWA, M87, UVCETI, Damage, RealObservation
from tests.support.selfcal import PLAIN_CLEANING, residual_and_flux

STEP_FIGURES = (
    *("rms", "model_flux", "thermal_noise", "times", "flagged_fraction", "snr", "phase_rms"),
    *("phase_significance", "amplitude_rms", "amplitude_significance", "amplitude_share"),
    "amplitudes_applied",
)


@dataclass(frozen=True)
class Case:
    observation: RealObservation
    damage: Damage = field(default_factory=Damage)
    weight: str = "briggs:0"


SMALL_M87, SMALL_UVCETI = replace(M87, size=512), replace(UVCETI, size=512)
CASES = {
    "m87": Case(M87),
    "m87-phase30": Case(M87, Damage(30)),
    "m87-phase30-slow": Case(SMALL_M87, Damage(30, seconds=1800)),
    "m87-phase5": Case(SMALL_M87, Damage(5)),
    "m87-both": Case(SMALL_M87, Damage(30, 0.1)),
    "m87-amplitude": Case(SMALL_M87, Damage(0, 0.1, seconds=1800)),
    "m87-natural": Case(SMALL_M87, weight="natural"),
    "m87-uniform": Case(replace(M87, size=256), weight="uniform"),
    "m87-7": Case(SMALL_M87, Damage(antennas=7)),
    "m87-5": Case(SMALL_M87, Damage(antennas=5)),
    "m87-4": Case(SMALL_M87, Damage(antennas=4)),
    "m87-noisy": Case(SMALL_M87, Damage(noise=1)),
    "hd142b9": Case(HD142B9),
    "hd142b9-phase30": Case(HD142B9, Damage(30, seconds=600)),
    "hd142b9-natural": Case(HD142B9, weight="natural"),
    "hd142b9-fine": Case(replace(HD142B9, size=512, scale="0.03asec"), weight="briggs:0.5"),
    "hd142b9-8": Case(HD142B9, Damage(antennas=8), "natural"),
    "hd142b9-noisy": Case(HD142B9, Damage(noise=2), "natural"),
    "uvceti": Case(UVCETI),
    "uvceti-phase30": Case(UVCETI, Damage(30)),
    "uvceti-natural": Case(SMALL_UVCETI, weight="natural"),
    "uvceti-40": Case(replace(SMALL_UVCETI, scale="150asec"), Damage(antennas=40)),
    "lwa": Case(LWA),
}


def compare(client: Client, label: str, seed: int, steps: bool) -> str:
    """Run one case, and describe its outcome."""
    case = CASES[label]
    image = ImageGeometry(case.observation.size, quantities.angle(case.observation.scale))
    weighting, damage = wording.weighting(case.weight), replace(case.damage, seed=seed)

    def ingested(damage: Damage) -> str:
        with tempfile.TemporaryDirectory() as folder:
            path = case.observation.unpack(Path(folder))
            if damage != Damage(seed=seed):
                damage.apply(path)
            return client.ingest(path, f"{label}-{secrets.token_hex(3)}", processes=1).name

    names = [ingested(damage)]
    if damage.phase_degrees or damage.amplitude:
        names.append(ingested(replace(damage, phase_degrees=0, amplitude=0)))
    plain = [client.invert(n, image, weighting=weighting, cleaning=PLAIN_CLEANING) for n in names]
    run = client.wait(client.selfcal(names[0], image, weighting=weighting).id)
    rms, flux = residual_and_flux(client, run.id)
    references = [residual_and_flux(client, client.wait(each.id).id) for each in plain]
    ratios = "; ".join(f"residual {rms / a:.3f}, flux {flux / (b or 1):.3f}" for a, b in references)
    cycles = " ".join(f"({each.name})" if each.diverged else each.name for each in run.cycles[1:])
    passes = sum(each.passes for each in run.cycles)
    warnings = "".join(f"\n    {each[:130]}" for each in run.warnings)
    details = describe_steps(run) if steps else ""
    return f"{label}: {ratios}; {passes} passes; cycles {cycles}{warnings}{details}"


def describe_steps(run: RunStatus) -> str:
    """Return a line for each step, with the figures that the safeguards read."""
    lines = []
    for step in run.steps:
        figures = {name: step.statistics[name] for name in STEP_FIGURES if name in step.statistics}
        lines.append(f"\n    {step.name} " + " ".join(f"{k}={v:.3g}" for k, v in figures.items()))
    return "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", action="store_true", help="Print every step's figures.")
    given = parser.parse_args()
    with Client() as client, ThreadPoolExecutor(4) as threads:
        jobs = [threads.submit(compare, client, c, given.seed, given.steps) for c in given.cases]
        for job in jobs:
            print(job.result(), flush=True)


if __name__ == "__main__":
    main()
