"""A small observation that every option of every job can tell on, and commands run on it.

An `Outcome` holds all that a user gets from a command, so that two of them can be compared.
"""

import io
import itertools
import re
import shutil
import threading
from collections.abc import Iterator, Mapping
from contextlib import chdir, contextmanager, redirect_stdout, suppress
from dataclasses import dataclass, field
from pathlib import Path

import h5py
import numpy as np
import pytest
import typer
import xarray
from astropy.io import fits
from pydantic import ValidationError

from skyfacet.api.schemas import NewObservation, explain
from skyfacet.cli import app
from skyfacet.client import Client, apart, parallel
from skyfacet.client.wording import date_text
from skyfacet.data.directions import direction_at
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import ConflictError, SkyfacetError
from skyfacet.formats.fits import write_image
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.output import MODEL
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from skyfacet.store import read
from tests.support.clusters import LocalCluster, local_cluster
from tests.support.measurement_sets import edit

_ARRAY = {"antennas": 14, "dumps": 6, "channels": 12, "windows": 2, "size": 64, "field": 0.5}
_ERRORS = {"noise": 0.1, "gain_phase": 15, "gain_amplitude": 0.1, "interference": 0.01}
SKY = Simulation("standin", 3, sources=5, extended=1, reach=0.5, **_ARRAY, **_ERRORS)
PIXEL, CENTRE = SKY.image.pixel, SKY.pointing.direction

COMMAND = typer.main.get_command(app)
Flags = Mapping[str, str]
"""The words that follow each flag. Those of the key "" are the command's arguments."""

_SAME = 1e-4  # of the largest value: sums in another order differ by far less
_CARDS_THAT_VARY = "HISTORY", "COMMENT", "DATE", "CHECKSUM", "DATASUM", "SFRUN", "RUN"


@dataclass
class Outcome:
    refusal: str | None = None
    results: dict[str, np.ndarray] = field(default_factory=dict)
    labels: list[object] = field(default_factory=list)  # the files' names and headers
    conduct: tuple[object, ...] = ()  # how the run was queued and planned, and what it notes
    workflow: str = ""  # as it was stored, without the names of its objects

    def has_results_of(self, other: "Outcome") -> bool:
        if (self.labels, list(self.results)) != (other.labels, list(other.results)):
            return False
        pairs = zip(self.results.values(), other.results.values(), strict=True)
        return all(
            a.shape == b.shape
            and np.allclose(a, b, 0, _SAME * np.abs(np.nan_to_num(a)).max(), equal_nan=True)
            for a, b in pairs
        )


def flags_in(text: str) -> dict[str, str]:
    arguments, *options = f" {text}".split(" --")
    flags = {"--" + name: words for name, _, words in (each.partition(" ") for each in options)}
    return flags | ({"": arguments} if arguments.strip() else {})


class Desk:
    """Runs commands in this process, each in a new folder. SKYFACET_HOME must name the cluster."""

    def __init__(self, cluster: LocalCluster, client: Client, folder: Path) -> None:
        self._runs, self._client, self._folder = Runs(cluster.catalog, None), client, folder
        self._store = open_store(str(cluster.home / "store"))
        self._numbers, self._known = itertools.count(), dict[str, Outcome]()
        self._words = _Words(self, _write_inputs(folder))
        for line in (
            "sky.ms --name sky --stokes IQU",
            "elsewhere.ms --name elsewhere",
            "twice.ms --name twice --independent",
        ):
            self._run(f"ingest ../{line}")
        new = NewObservation(
            owner=client.owner, pointing=SKY.pointing, fingerprint="open", contents=SKY.contents
        )
        client.open("open", new)

    def outcome(self, job: str, flags: Flags, anew: bool = False) -> Outcome:
        """Run a job, unless that has been done. A flag whose words are "-" is left out."""
        given = (f"{flag} {words}" for flag, words in sorted(flags.items()) if words != "-")
        line = " ".join([job, *given]).format_map(self._words)
        if anew or line not in self._known:
            self._known[line] = self._run(line)
        return self._known[line]

    def run_id(self, line: str) -> str:
        assert not (refusal := self._run(line.format_map(self._words)).refusal), refusal
        return self._client.runs()[-1].id

    def _observations(self) -> set[str]:
        return {each.name for each in self._client.observations()}

    def _run(self, line: str) -> Outcome:
        (folder := self._folder / str(next(self._numbers))).mkdir()
        if "own.ms" in line:
            shutil.copytree(self._folder / "sky.ms", folder / "own.ms")
        before, stored = {each.id for each in self._client.runs()}, self._observations()
        try:
            with chdir(folder), redirect_stdout(io.StringIO()) as printed:
                COMMAND.main(line.split(), standalone_mode=False)
        except (SkyfacetError, ValidationError) as error:
            assert {each.id for each in self._client.runs()} == before, f"Too late: {error}"
            is_ours = isinstance(error, SkyfacetError)
            return Outcome(str(error if is_ours else explain(error.errors())))
        outcome = Outcome(labels=sorted(each.name for each in folder.iterdir()))
        for path in sorted(folder.iterdir()):
            outcome.results |= {f"{path.name} {k}": v for k, v in _read(path, outcome.labels)}
        for id in sorted({each.id for each in self._client.runs()} - before)[:1]:
            run = self._runs.get(id)
            plans = [each.plan.checksum for each in run.steps]
            made, has_left = self._client.status(id).description, printed.getvalue() == f"{id}\n"
            noted = (
                run.priority,
                run.checkpoint_seconds,
                run.observation.name,
                made.aim,
                made.centre,
            )
            outcome.conduct = (has_left, *noted, () if has_left else plans)
            stored_workflow = bytes(read(self._store, run.workflow)).decode()
            outcome.workflow = re.sub(rf"runs/{id}/[\w/-]*", "", stored_workflow)
            if run.kind == "regroup":
                self._client.wait(id)
            elif has_left:
                with suppress(ConflictError):  # it may be complete already
                    self._client.cancel(id)
        for name in self._observations() - stored if line.startswith("regroup") else ():
            outcome.labels.append(name)
            self._client.delete_observation(self._client.observation(name))
        shutil.rmtree(folder)
        return outcome


class _Words(dict):
    """What a command may name in braces. Each run is made when it is first named."""

    IMAGE = "sky --size 64 --scale {pixel}"
    RUNS = (
        ("gains", "solve sky --model ../sky.fits"),
        ("parent", f"selfcal {IMAGE} --cycles 2 --cycle 2:nmiter=3 --nmiter 1"),
        ("image", f"invert {IMAGE} --make-psf"),
        ("beside", "invert elsewhere --size 64 --scale {pixel} --make-psf"),
        ("planes", f"invert {IMAGE} --make-psf --channels-out 2 --spw 0 --cube"),
    )

    def __init__(self, desk: Desk, words: Mapping[str, str]) -> None:
        super().__init__(words)
        self._desk = desk

    def __missing__(self, name: str) -> str:
        return self.setdefault(name, self._desk.run_id(dict(self.RUNS)[name]))


def _read(path: Path, labels: list[object]) -> Iterator[tuple[str, np.ndarray]]:
    if path.suffix == ".fits":
        with fits.open(path) as parts:
            for number, part in enumerate(each for each in parts if each.is_image):
                cards = part.header.items()
                labels += [(k, _rounded(v)) for k, v in cards if k not in _CARDS_THAT_VARY]
                yield from () if part.data is None else [(str(number), np.array(part.data))]
    elif path.suffix == ".zarr":
        with xarray.open_zarr(path, chunks=None) as stored:
            yield from ((name, stored[name].values) for name in sorted(stored.data_vars))
    elif path.suffix == ".h5":
        with h5py.File(path) as stored:
            yield from (
                (name, own["val"][()]) for name, own in stored["sol000"].items() if "000" in name
            )
    elif path.suffix == ".ms":
        with edit(path) as main:
            first = main.query("DATA_DESC_ID == 0")
            names = (e for e in sorted(main.colnames()) if e.endswith("DATA") or e == "FLAG")
            yield from ((name, first.getcol(name) + 0.0) for name in names)


def _rounded(value: object) -> object:
    return f"{value:.3g}" if isinstance(value, float) else value


def _write_inputs(folder: Path) -> dict[str, str]:
    """Write the files that the options name, and return the words that depend on the sky."""
    pixels = SKY.model(slice(None), slice(None))
    y, x = np.unravel_index(pixels[8:-8, 8:-8].argmax(), (48, 48))
    bright, near, far = (
        direction_at(l * PIXEL, m * PIXEL, CENTRE) for l, m in ((24 - x, y - 24), (9, 5), (50, 9))
    )
    half = pixels * (np.arange(64) < 32)
    models = ("sky", pixels, CENTRE), ("half", half, CENTRE), ("near", pixels, near)
    for name, own, centre in models:
        pointing = SKY.pointing.at(centre)
        write_image(folder / f"{name}.fits", SKY.image, pointing, [(0, 0, own)], label=MODEL)
    _write_set(folder / "sky.ms", 0.5 * pixels.max())
    shutil.copytree(folder / "sky.ms", folder / "several.ms")
    _add_choices(folder / "several.ms")
    with edit(shutil.copytree(folder / "sky.ms", folder / "elsewhere.ms"), "FIELD") as fields:
        for column in ("PHASE_DIR", "DELAY_DIR", "REFERENCE_DIR"):
            fields.putcol(column, np.reshape(near, (1, 1, 2)))
    _write_twice(folder / "twice.ms")
    (folder / "places.txt").write_text("{}rad {}rad\n".format(*far))
    source = "c, POINT, {}rad, {}rad, 1, 0.1, 0, 0".format(*bright)
    (folder / "polarised.txt").write_text(f"Format = Name, Type, Ra, Dec, I, Q, U, V\n{source}\n")
    (folder / "low.toml").write_text('priority = "low"')
    (folder / "leave.toml").write_text("detach = true")
    places = {"near": near, "far": far, "bright": bright}
    for name, place in places.items():
        (folder / f"{name}.reg").write_text("fk5\ncircle({},{},0.03)".format(*np.degrees(place)))
    return {name: "{}rad {}rad".format(*place) for name, place in places.items()} | {
        "pixel": f"{PIXEL}rad",
        "finer": f"{0.9 * PIXEL}rad",
        "longest": f"{0.15 / PIXEL}",
        "shortest": f"{0.05 / PIXEL}",
        "times": " ".join(map(date_text, SKY.contents.dumps[1:5:3])),
        "band": "{}Hz {}Hz".format(*np.sort(SKY.frequencies)[[1, -3]]),
        "antenna": SKY.contents.antennas[3],
    }


def _write_set(path: Path, outside: float) -> None:
    """Write the sky with a halo, a source outside, polarisation, and an antenna of 6 baselines."""
    write_simulation(SKY, path)
    with edit(path) as main, edit(path, "SPECTRAL_WINDOW") as windows:
        for rows in main.iter("DATA_DESC_ID"):
            waves = windows.getcell("CHAN_FREQ", rows.getcell("DATA_DESC_ID", 0)) / SPEED_OF_LIGHT
            paths, data = rows.getcol("UVW") @ towards(50 * PIXEL, 9 * PIXEL), rows.getcol("DATA")
            cycles = np.outer(np.hypot(*rows.getcol("UVW").T[:2]), waves) * PIXEL
            added = np.exp(2j * np.pi * np.outer(paths, waves)) + 4 * np.exp(-400 * cycles**2)
            data += outside * added[..., None] * [1, 0, 0, 1]
            rows.putcol("DATA", data + 0.1 * data[..., :1] * [1, 1, 1, -1])
            lacking = (rows.getcol("ANTENNA2") == 13) & (rows.getcol("ANTENNA1") > 5)
            rows.putcol("FLAG", rows.getcol("FLAG") | lacking[:, None, None])


def _write_twice(path: Path) -> None:
    """Write a set whose two windows have the same channels."""
    write_simulation(Simulation("standin", 3, **_ARRAY | {"windows": 1}), path)
    for name in ("SPECTRAL_WINDOW", "DATA_DESCRIPTION", ""):
        with edit(path, name) as table:
            count, column = table.nrows(), "SPECTRAL_WINDOW_ID" if name else "DATA_DESC_ID"
            table.copyrows(table, nrow=count)
            if name != "SPECTRAL_WINDOW":
                table.putcol(column, np.ones(count, np.int32), count)


def _add_choices(path: Path) -> None:
    """Give a set a second field at the same place, another column, and sigmas of their own."""
    with edit(path, "FIELD") as fields:
        fields.copyrows(fields, nrow=1)
        fields.putcell("NAME", 1, "second")
    with edit(path) as main:
        main.addcols({"OTHER_DATA": main.getcoldesc("DATA") | {"dataManagerGroup": "other"}})
        main.putcol("FIELD_ID", np.int32(main.getcol("TIME") > SKY.contents.dumps[3]))
        sigmas = main.getcol("SIGMA")
        main.putcol("SIGMA", sigmas * np.random.default_rng(0).uniform(1, 3, (len(sigmas), 1)))
        for rows in main.iter("DATA_DESC_ID"):
            rows.putcol("OTHER_DATA", rows.getcol("DATA").conj())


@contextmanager
def cluster_for_commands(folder):
    """Yield a cluster and its client. Commands that run in this process use it too."""
    with (
        local_cluster(folder / "home", nodes=1) as cluster,
        Client(home=cluster.home) as client,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("SKYFACET_HOME", str(cluster.home))
        patch.delenv("SKYFACET_URL", raising=False)
        patch.setattr(apart, "_MAY_END", threading.Event())  # which commands set for good
        patch.setattr(parallel, "_forking_allowed", threading.Event())
        yield cluster, client
