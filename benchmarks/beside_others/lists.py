"""Predicting a list of sources, and solving for gains against one, beside DP3."""

from dataclasses import dataclass

import h5py
import numpy as np
from casacore.tables import table

from benchmarks.beside_others.row import ACCURACY, Row, require
from skyfacet import reference
from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import SPEED_OF_LIGHT

_FORMAT = "Format = Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency"
_JUDGED_ROWS = 200


@dataclass(frozen=True)
class Predict(Row):
    """Points with spectra, written into a column of the set."""

    count: int = 2000

    RIVAL = "DP3"

    def options(self) -> dict[str, float]:
        data = {"antennas": self.about(64), "channels": self.about(64), "dumps": self.scaled(60)}
        return data | {"size": 2048, "field": 2, "sources": 0, "extended": 0}

    def prepare(self) -> None:
        super().prepare()
        (ra, dec), image = self.sky.pointing.direction, self.sky.image
        east, north = self.dice.uniform(-0.4, 0.4, (2, self.count)) * image.size * image.pixel
        fluxes, indices = (
            1 + self.dice.pareto(1.5, self.count),
            self.dice.normal(-0.7, 0.3, len(east)),
        )
        sources = zip(ra + east / np.cos(dec), dec + north, fluxes, indices, strict=True)
        hertz = self.sky.pointing.frequency
        lines = (
            f"s{n},POINT,{ra:.15f}rad,{dec:.15f}rad,{flux:.9f},[{index:.9f}],true,{hertz}"
            for n, (ra, dec, flux, index) in enumerate(sources)
        )
        (self.bench.folder / "sky.txt").write_text("\n".join([_FORMAT, *lines, ""]))

    def ours(self) -> str:
        return "skyfacet predict {data} --model ../sky.txt --to-ms ../data.ms"

    def theirs(self) -> list[str]:
        return [self._dp3("msout=. msout.datacolumn=BY_DP3 steps=[it] it.type=predict")]

    def judge(self) -> str:
        with table(str(self.bench.folder / "data.ms"), ack=False) as main:
            rows = main.selectrows(np.unique(self.dice.integers(len(main), size=_JUDGED_ROWS)))
            true = self._visibilities(rows.getcol("UVW"))
            found = (rows.getcol(each)[..., 0] for each in ("MODEL_DATA", "BY_DP3"))
            ours, theirs = (reference.error(each, true) for each in found)
        return require(ours <= ACCURACY, f"errors {ours:.0e} and {theirs:.0e}")

    def _dp3(self, steps: str) -> str:
        files = "msin=../../data.ms it.sourcedb=../../sky.txt"
        return f"DP3 numthreads={self.bench.cores} showprogress=false {files} {steps}"

    def _visibilities(self, uvw: np.ndarray) -> np.ndarray:
        """Sum the list directly, as [row, channel]."""
        hertz, pointing = self.sky.frequencies, self.sky.pointing
        total = np.zeros((len(uvw), len(hertz)), complex)
        for line in (self.bench.folder / "sky.txt").read_text().splitlines()[1:]:
            ra, dec, flux, index = (float(each.strip("[]rad")) for each in line.split(",")[2:6])
            paths = uvw @ direction_cosines(ra, dec, pointing.direction) / SPEED_OF_LIGHT
            spectrum = flux * (hertz / pointing.frequency) ** index
            total += spectrum * np.exp(2j * np.pi * np.outer(paths, hertz))
        return total


@dataclass(frozen=True)
class Solve(Predict):
    """A phase for each antenna and dump, against a short list."""

    count: int = 10

    def prepare(self) -> None:
        """Add the sources to a set of noise, with random phases."""
        super().prepare()
        with table(str(self.bench.folder / "data.ms"), readonly=False, ack=False) as main:
            dumps = np.unique(main.getcol("TIME"), return_inverse=True)[1]
            one, other = (self._gains[dumps, main.getcol(e)] for e in ("ANTENNA1", "ANTENNA2"))
            seen = self._visibilities(main.getcol("UVW")) * (one * other.conj())[:, None]
            data = main.getcol("DATA")
            data[..., [0, -1]] += seen[..., None]
            main.putcol("DATA", data)

    def ours(self) -> str:
        return "skyfacet solve {data} --model ../sky.txt --output gains.h5"

    def theirs(self) -> list[str]:
        solving = "it.type=gaincal it.caltype=scalarphase it.solint=1 it.parmdb=gains.h5"
        return [self._dp3(f"msout= steps=[it] {solving}")]

    def judge(self) -> str:
        ours, theirs = map(self._degrees_wrong, ["ours", "theirs/0"])
        return require(ours < 1.1 * theirs, f"phases err by {ours:.3f} and {theirs:.3f} degrees")

    @property
    def _gains(self) -> np.ndarray:
        shape = self.sky.tracks.dumps, self.sky.preset.antennas
        return np.exp(1j * np.random.default_rng([self.bench.seed, 1]).normal(0, 0.5, shape))

    def _degrees_wrong(self, folder: str) -> float:
        with h5py.File(self.bench.folder / folder / "gains.h5") as file:
            values = file["sol000/phase000/val"]
            axes = values.attrs["AXES"].decode().split(",")
            phases = values[tuple(slice(None) if e in ("time", "ant") else 0 for e in axes)]
        ratios = np.exp(1j * phases) / self._gains
        return float(np.angle(ratios / ratios.mean(axis=1, keepdims=True), deg=True).std())
