"""What every row of the table has: its data, the commands of both programs, and a judgement."""

import math
from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
from astropy.io import fits

from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation

WSCLEAN = "wsclean -use-wgridder -no-update-model-required -temp-dir . -name out"
DEEP_CLEANING = "weight briggs:0", "mgain 0.8", "auto-mask 5", "auto-threshold 1"
ACCURACY = 1e-6

_SPREAD = 0.2  # by which each count may differ from its usual one, either way


class WrongAnswerError(Exception):
    """Our answer is wrong, or worse than the other program's, so the times do not count."""


@dataclass(frozen=True)
class Bench:
    """Where a row runs. Each program works in a subfolder, beside the set `data.ms`.

    Attributes:
        scale: A factor on the number of dumps or planes, and so on the work.
        changes: Of the simulator's options, which override those that are drawn.
    """

    folder: Path
    cores: int
    seed: int
    scale: float
    changes: dict[str, float]


@dataclass(frozen=True)
class Row(ABC):
    """One job that both programs do, from a Measurement Set to the files that a user wants."""

    bench: Bench

    RIVAL = "WSClean"
    PRESET = "standin"

    @abstractmethod
    def options(self) -> dict[str, float]:
        """Draw the simulator's options."""

    @abstractmethod
    def ours(self) -> str:
        """Return our command, for an observation whose name stands in for `{data}`."""

    @abstractmethod
    def theirs(self) -> list[str]:
        """Return the other program's commands, which run at once, each in a folder of its own."""

    @abstractmethod
    def judge(self) -> str:
        """Describe both answers, or raise `WrongAnswerError`."""

    def prepare(self) -> None:
        write_simulation(self.sky, self.bench.folder / "data.ms")

    @cached_property
    def dice(self) -> np.random.Generator:
        return np.random.default_rng(self.bench.seed)

    @cached_property
    def sky(self) -> Simulation:
        return Simulation(self.PRESET, self.bench.seed, **self.options() | self.bench.changes)

    def about(self, usual: float) -> int:
        """Draw a count near the usual one."""
        return max(round(usual * self.dice.uniform(1 - _SPREAD, 1 + _SPREAD)), 2)

    def scaled(self, usual: float) -> int:
        return self.about(usual * self.bench.scale)

    def our_imaging(self, *options: str) -> str:
        """Return our command that makes an image, given options without their dashes."""
        image = f"size {self.sky.image.size}", f"scale {self._scale}", "output out.fits"
        return " --".join(["skyfacet invert {data}", *image, *options])

    def their_imaging(self, threads: int, *options: str) -> str:
        """Likewise for WSClean, whose options take a space where ours take a colon."""
        image = f"size {self.sky.image.size} {self.sky.image.size}", f"scale {self._scale}"
        words = " -".join([WSCLEAN, f"j {threads}", *image, *options])
        return words.replace(":", " ") + " ../../data.ms"

    def pixels(self, name: str) -> np.ndarray:
        return fits.getdata(self.bench.folder / name, memmap=False)[0, 0].astype(float)

    @property
    def _scale(self) -> str:
        return f"{math.degrees(self.sky.image.pixel)!r}deg"


def require(is_right: bool, description: str) -> str:
    if not is_right:
        raise WrongAnswerError(description)
    return description
