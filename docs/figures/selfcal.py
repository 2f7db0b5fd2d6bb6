"""Draw selfcal-before-after.png: one simulated sky, cleaned without gains and self-calibrated.

Run `python -m docs.figures.selfcal` from the top of the repository.
"""

import argparse
from dataclasses import replace
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.colors import AsinhNorm

from benchmarks import setting
from skyfacet.client import Weighting
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.simulate import Simulation
from tests.support.true_sky import TrueSky

SEED, OPTIONS = 301, {"sources": 900, "size": 768, "dumps": 32, "channels": 64, "outside": 2}
OPTIONS |= {"dynamic_range": 3e4}
BRIGGS = Weighting("briggs", 0)


def main(arguments: argparse.Namespace) -> None:
    simulation = Simulation("galaxy", SEED, **OPTIONS)
    figure, panels = plt.subplots(1, 2, figsize=(12, 6.3), layout="constrained")
    with setting.service(arguments) as client:
        client.simulate("galaxy", "figure", seed=SEED, options=OPTIONS)
        image, plain = simulation.image, replace(FINAL_CLEANING, nmiter=4, mgain=0.8)
        runs = {
            "Cleaned only": client.invert("figure", image, weighting=BRIGGS, cleaning=plain),
            "Self-calibrated": client.selfcal("figure", image, weighting=BRIGGS),
        }
        truth, middle = TrueSky(simulation, BRIGGS), slice(128, -128)
        for panel, (title, run) in zip(panels, runs.items(), strict=True):
            pixels = client.image(client.wait(run.id).id)
            verdict = truth.judge(pixels, client.manifest(run.id).image.beam)
            print(f"{title}: {verdict}", *client.status(run.id).warnings)
            stretch = AsinhNorm(6, vmin=-3, vmax=2500)
            panel.imshow(pixels[middle, middle] / truth.thermal, "inferno", stretch, origin="lower")
            panel.set_title(f"{title}: errors are {verdict.error:.3g} times the thermal noise")
            panel.set_axis_off()
    figure.savefig(Path(__file__).with_name("selfcal-before-after.png"), dpi=100)


if __name__ == "__main__":
    main(setting.cluster_parser(__doc__).parse_args())
