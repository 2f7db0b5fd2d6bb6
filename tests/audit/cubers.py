"""Users who make cubes and dynamic spectra, and read each plane as soon as it is finished."""

import itertools
import shutil
from collections.abc import Callable
from functools import partial
from random import Random

import zarr

from tests.audit import nights, sky
from tests.audit.operators import command
from tests.audit.team import Astronomer, Team
from tests.audit.users import Line

LINES = "0:2~4"
"""Channels 2, 3 and 4 of window 0."""


def start_cubers(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-k{number}", {})
        seeds = itertools.count(seed * 10**6 + 900_000 + number * 1004, 2)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Cuber(team, token, seed).work()


def plane_products(request: Line) -> list[list[str]]:
    """The names that docs/cubes.md gives to each plane's images, and then to each mean's."""
    intervals, bands = request.get("intervals_out", 1), request.get("channels_out", 1)
    kinds = ["image"] + ["psf"] * request.get("psf", False)
    kinds = ["image", "psf", "dirty", "model", "residual"] if "cleaning" in request else kinds
    times = [f"t{interval:04}-" * (intervals > 1) for interval in range(intervals)]
    prefixes = [time + f"{band:04}-" * (bands > 1) for time in times for band in range(bands)]
    prefixes += [f"{time}MFS-" for time in times if bands > 1 and "cleaning" not in request]
    return [[prefix + kind for kind in kinds] for prefix in prefixes]


class Cuber(Astronomer):
    """Now and then it also has the store lose or damage a piece of its run's scratch."""

    def __init__(self, team: Team, token: str, seed: int) -> None:
        super().__init__(team, token, seed)
        self._token = token
        self._products: dict[str, list[list[str]]] = {}
        self._read: set[int] = set()
        self._spoils = self._dice.random() < 0.5
        self._pixels = Random(f"{seed}/pixels")

    def _programmes(self) -> list[Callable[[], list[Line]]]:
        cubes = [self._snapshots, self._cleaned, self._corrected, self._channels]
        return [*cubes, self._spectra, self._continuum]

    def _spectra(self) -> list[Line]:
        request = {"kind": "dynspec", "places": [sky.DIRECTION, sky.ELSEWHERE]}
        return [request | {"subtract": self._dice.choice([None, self._model])}]

    def _channels(self) -> list[Line]:
        planes = {"selection": {}, "channels_out": self._dice.choice([6, 13]), "psf": True}
        return [self._invert() | planes]

    def _snapshots(self) -> list[Line]:
        planes = {"intervals_out": 2, "channels_out": self._dice.choice([2, 3])}
        return [self._invert() | planes | {"subtract": self._dice.choice([None, self._model])}]

    def _corrected(self) -> list[Line]:
        solve, invert = self._solving()
        planes = {"selection": {}, "intervals_out": 4, "subtract": self._model, "psf": True}
        return [solve, invert | planes]

    def _cleaned(self) -> list[Line]:
        [request] = self._cleaning()
        request["cleaning"]["threshold"] = 0
        return [request | {"channels_out": 3, "subtract": self._dice.choice([None, self._model])}]

    def _continuum(self) -> list[Line]:
        """Not a cube, but one image of all that a cube of the line would leave out."""
        return [self._invert() | {"selection": {"line_channels": LINES}, "psf": True}]

    def submit(self, run: str, request: Line, intent: str = "") -> bool:
        self._products[run] = plane_products(request)
        return super().submit(run, request, intent)

    def _follow(self, run: str, needs: list[str]) -> None:
        super()._follow(run, needs)
        status = self._insist("GET", f"/runs/{run}")["answer"]
        if status["planes"] and status["kind"] != "dynspec":
            for plane in self._insist("GET", f"/runs/{run}/planes")["answer"]["finished"]:
                for product in self._products[run][plane]:
                    if product not in status["products"]:  # which a cancelled cube does not list
                        self._team.read_image(run, product)
            self._read_spectrum(run)
            if status["state"] == "complete" and "t0000-image" in status["products"]:
                self._export_snapshots(run)

    def _read_spectrum(self, run: str) -> None:
        x, y = (self._pixels.randrange(nights.SIZE) for _ in "xy")
        product = self._pixels.choice(self._products[run][0]).rpartition("-")[2]
        self._insist("GET", f"/runs/{run}/spectrum?x={x}&y={y}&product={product}")

    def _export_snapshots(self, run: str) -> None:
        """Repeat the export until there is a group, which must be whole however it ended."""
        record = self._team.record
        (folder := record.folder / run).mkdir()
        while not (group := folder / "a-cube-image.zarr").exists():
            command(self._team, self._token, "export", run, "--cube", "-o", folder / "a.zarr")
        pixels = zarr.open_group(group, mode="r")["image"][:]
        record.note("zarr", run=run, answer=record.keep(pixels.astype("<f4").tobytes()))
        shutil.rmtree(folder)

    def _peek(self, run: str, status: Line) -> None:
        if not status["planes"]:
            return super()._peek(run, status)
        self._spoils = self._spoils and not self._team.spoil_scratch(run, self._dice)
        path, products = f"/runs/{run}", self._products[run]
        if status["kind"] == "dynspec":
            self._insist("GET", f"{path}/spectra/{self._dice.randrange(4)}", intent="early")
            return None
        finished = self._insist("GET", f"{path}/planes")["answer"]["finished"]
        for plane in set(finished) - self._read:
            self._read.add(plane)
            self._team.read_image(run, products[plane][0])
        self._read_spectrum(run)
        early = self._dice.choice(self._dice.choice(products))
        self._insist("GET", f"{path}/manifest?product={early}", intent="early")
        return None
