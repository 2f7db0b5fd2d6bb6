"""Draws rays.png, a diagram of gridding along rays: python docs/figures/rays.py"""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.axes import Axes

CHANNELS, STEPS, TAPS, FAINT = "#d1495b", "#00798c", "#edae49", "#cccccc"
PLANES = np.arange(10, 31)
ROWS = [(0.52, 15.3, 22.1), (0.38, 18.6, 26.4), (0.66, 13.2, 18.7)]  # slope, least and greatest u


def frame(axes: Axes, title: str, caption: str) -> None:
    axes.set(xlim=(9.5, 30.5), ylim=(2.5, 16.5), xticks=[], yticks=[], aspect="equal")
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_xlabel(caption, fontsize=9, loc="left")
    axes.annotate("u", (0.97, 0.02), xycoords="axes fraction", style="italic")
    axes.annotate("v", (0.01, 0.94), xycoords="axes fraction", style="italic")
    axes.vlines(PLANES, 0, 20, color=FAINT, linewidth=0.5, zorder=0)


def steps_of(least: float, greatest: float) -> np.ndarray:
    return PLANES[(least - 2.5 < PLANES) & (greatest + 2.5 > PLANES)]


figure, panels = plt.subplots(1, 3, figsize=(13, 3.7), layout="constrained")

frame(
    panels[0],
    "1. From channels to steps",
    "A row's channels (red) are gridded in one dimension\n"
    "onto the steps of its ray (blue): 8 taps a channel.",
)
for slope, least, greatest in ROWS:
    u, steps = np.linspace(least, greatest, 34), steps_of(least, greatest)
    panels[0].plot([0, 40], [0, 40 * slope], color=FAINT, linewidth=0.8)
    panels[0].plot(u, slope * u, ".", color=CHANNELS, markersize=3)
    panels[0].plot(steps, slope * steps, "o", color=STEPS, markersize=5, fillstyle="none")

frame(
    panels[1],
    "2. Where rays are dense, a lattice",
    "Many rays (red) are merged into a few at even slopes (blue),\n"
    "with weights that are the same at every step.",
)
for slope in np.random.default_rng(1).uniform(0.42, 0.5, 40):
    panels[1].plot([13, 27], [13 * slope, 27 * slope], color=CHANNELS, linewidth=0.4)
for slope in np.linspace(0.34, 0.58, 9):
    steps = steps_of(13, 27)
    panels[1].plot(steps, slope * steps, "o", color=STEPS, markersize=3)

frame(
    panels[2],
    "3. From steps to cells",
    "A step is spread along v and w only, within its plane (yellow).\n"
    "Whole planes are then spread along u, once for all rays.",
)
for slope, least, greatest in ROWS:
    steps = steps_of(least, greatest)
    panels[2].vlines(
        steps, slope * steps - 1.3, slope * steps + 1.3, color=TAPS, linewidth=3, alpha=0.6
    )
    panels[2].plot(steps, slope * steps, "o", color=STEPS, markersize=4)

figure.savefig(Path(__file__).with_suffix(".png"), dpi=100)
