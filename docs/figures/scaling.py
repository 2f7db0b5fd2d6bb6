"""Draws scaling.png, and prints the table of weak scaling: python -m docs.figures.scaling"""

from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from benchmarks.at_scale import Record
from benchmarks.capacity import read_inverts

SMOOTHING = 5  # reports
WANTED_RATE = 2.5e9  # visibilities/s


def share(runs: list[Record], state: str) -> float:
    return float(np.median([run.statistics[f"gridder_{state}_fraction"] for run in runs]))


inverts = read_inverts()
figure, (left, right) = plt.subplots(1, 2, figsize=(11, 3.8), layout="constrained")

karoo = max((run for run in inverts if run.preset == "karoo"), key=lambda run: run.submitted)
times, gridded, streamed = np.transpose(karoo.trace)
rates = np.diff(gridded[::SMOOTHING]) / np.diff(times[::SMOOTHING])
left.stairs(rates / 1e9, times[::SMOOTHING], baseline=None, label="gridded, replays included")
left.axhline(karoo.rate / 1e9, color="C2", label="submit to complete")
left.axhline(WANTED_RATE / 1e9, color="grey", linestyle=":", label="20 GB/s")
left.axvline(times[np.diff(streamed).argmin() + 1], color="C3", label="a lost facet is restored")
left.set(xlabel="seconds from submit", ylabel="1e9 visibilities/s", ylim=(0, None))
left.set_title(f"karoo, generated input, {karoo.cores} gridders")
left.legend(fontsize="small", loc="lower right")

stored = sorted((run for run in inverts if not run.generated), key=lambda run: run.nodes)
medians = {}
for nodes, group in groupby(stored, lambda run: run.nodes):
    runs = list(group)
    each = [8 * run.rate / nodes / 1e6 for run in runs]
    medians[nodes] = np.median(each)
    right.plot([nodes] * len(each), each, "o", color="C0")
    print(
        f"| {nodes} | {8 * runs[0].plan['visibilities'] / 1e9:.0f}"
        f" | {runs[0].plan['facets']:.0f} | {runs[0].plan['core_seconds'] / runs[0].cores:.1f}"
        f" | {', '.join(f'{run.seconds:.1f}' for run in runs)} | {medians[nodes]:.0f}"
        f" | {medians[nodes] / medians[min(medians)]:.0%}"
        f" | {share(runs, 'busy'):.0%} | {share(runs, 'awaiting_store'):.0%} |"
    )
right.plot(list(medians), list(medians.values()), color="C0")
right.axhline(40, color="grey", linestyle=":")
right.set(xscale="log", xlabel="nodes", ylabel="MB/s a node", ylim=(0, None))
right.set_xticks(list(medians), map(str, medians))
right.minorticks_off()
right.set_title("Weak scaling, stored chunks from S3")
figure.savefig(Path(__file__).with_suffix(".png"), dpi=100)
