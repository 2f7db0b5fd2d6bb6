"""Polarised point sources seen through Jones matrices, and written as a Measurement Set.

Nothing here shares code with the product's handling of polarisation. Each antenna has its own
parallactic angle, and the correlations are J B J^H, with B as the IAU defines it.
"""

from dataclasses import dataclass
from functools import cached_property

import erfa
import numpy as np
from astropy.io import fits

from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from tests.support.measurement_sets import edit

LIGHT = 299_792_458.0
TO_CIRCULAR = np.array([[1, 1j], [1, -1j]]) / np.sqrt(2)
BRIGHTNESS = np.array([[[1, 0], [0, 1]], [[1, 0], [0, -1]], [[0, 1], [1, 0]], [[0, 1j], [-1j, 0]]])


def parallactic_angles(times, place, direction):
    """The position angle of the zenith about a J2000 direction, by spherical trigonometry."""
    longitude, latitude, _ = erfa.gc2gd(1, place)
    to_earth = erfa.c2t00b(2400000.5, times / 86400, 2400000.5, times / 86400, 0, 0)
    ra, dec = erfa.c2s(erfa.trxp(to_earth, erfa.s2c(longitude, latitude)))
    return erfa.pas(*direction, ra, dec)


@dataclass
class PolarisedSky:
    """Eight sources on pixels. The first, of 10 Jy, and the second are not polarised."""

    seed: int
    circular: bool = False
    feed_angle: float = 0.4
    noise: float = 0.02  # Jy, in each part of each correlation
    antennas: int = 16
    dumps: int = 24
    channels: int = 8
    size: int = 128

    def __post_init__(self):
        rng = np.random.default_rng(self.seed)
        cells = np.transpose(np.divmod(rng.choice(16, 8, replace=False), 4))
        places = (cells + rng.uniform(0.3, 0.7, (8, 2))) * 0.18 + 0.14
        self.y, self.x = np.round(places.T * self.size).astype(int)
        self.flux = np.r_[10, rng.uniform(1, 3, 7)]
        self.linear = np.r_[0, 0, rng.uniform(0.05, 0.2, 6)]
        self.v = np.r_[0, 0, rng.uniform(-0.05, 0.05, 6)]
        self.angle, self.rm = rng.uniform(0, np.pi, 8), rng.uniform(-40, 40, 8)

    @cached_property
    def simulation(self):
        shape = {name: getattr(self, name) for name in ("antennas", "dumps", "channels", "size")}
        return Simulation("demo", self.seed, circular=int(self.circular), field=1, **shape)

    @property
    def image(self):
        return self.simulation.image

    @property
    def options(self):
        return f"--size {self.size} --scale {self.image.pixel!r}rad"

    @cached_property
    def stokes(self):
        """Jy, as [parameter, source, channel]."""
        squares = (LIGHT / self.simulation.frequencies) ** 2
        p = self.linear[:, None] * np.exp(2j * (self.angle[:, None] + np.outer(self.rm, squares)))
        return self.flux[:, None] * np.broadcast_arrays(1, p.real, p.imag, self.v[:, None])

    def write(self, path, turned=True):
        """Without `turned`, the feeds stay along north and east."""
        write_simulation(self.simulation, path)
        rng, frequencies = np.random.default_rng(self.seed), self.simulation.frequencies
        with edit(path, "FEED") as feeds:
            feeds.putcol("RECEPTOR_ANGLE", feeds.getcol("RECEPTOR_ANGLE") + self.feed_angle)
        l, m = np.array([self.size / 2 - self.x, self.y - self.size / 2]) * self.image.pixel
        lmn = np.array([l, m, np.sqrt(1 - l * l - m * m) - 1])
        brightness = np.einsum("ksc,kij->scij", self.stokes, BRIGHTNESS)
        with edit(path) as main:
            for dump in main.iter("TIME"):
                jones = self._jones(dump.getcell("TIME", 0), turned)
                paths = dump.getcol("UVW") @ lmn
                waves = np.exp(2j * np.pi * paths[..., None] * frequencies / LIGHT)
                sky = np.einsum("rsc,scij->rcij", waves, brightness)
                p, q = (jones[dump.getcol(each)] for each in ("ANTENNA1", "ANTENNA2"))
                data = np.einsum("rai,rcij,rbj->rcab", p, sky, q.conj(), optimize=True)
                data = data.reshape(*data.shape[:2], 4)
                data = data + rng.normal(0, self.noise, (*data.shape, 2)) @ [1, 1j]
                dump.putcol("DATA", np.ascontiguousarray(data, np.complex64))
                dump.putcol("FLAG", np.zeros(data.shape, bool))
                dump.putcol("WEIGHT_SPECTRUM", np.ones(data.shape, np.float32))
        return path

    def _jones(self, time, turned):
        places, aim = self.simulation.antenna_positions, self.simulation.pointing.direction
        chi = turned * (parallactic_angles(time, places, aim) + self.feed_angle)
        jones = np.array([[np.cos(chi), np.sin(chi)], [-np.sin(chi), np.cos(chi)]])
        return (TO_CIRCULAR if self.circular else np.eye(2)) @ jones.transpose(2, 0, 1)

    def errors(self, stem):
        """The worst errors of naturally weighted, cleaned cubes with a plane for each channel."""
        cubes = np.array([fits.getdata(f"{stem}-cube-{s}-image.fits").squeeze() for s in "QUV"])
        q, u, v = found = cubes[:, :, self.y, self.x].swapaxes(1, 2)
        ratios = (q + 1j * u)[2:] / (self.stokes[1] + 1j * self.stokes[2])[2:]
        angles, squares = np.angle(ratios) / 2, (LIGHT / self.simulation.frequencies) ** 2
        y, x = np.indices(cubes.shape[2:])[..., None]
        away = np.hypot(y - self.y, x - self.x).min(axis=2) > self.size / 12
        samples = self.dumps * self.antennas * (self.antennas - 1)  # of two correlations
        noise = np.sqrt(np.mean(cubes[:, :, away] ** 2, axis=(1, 2)) * samples) / self.noise
        false = np.linalg.norm(found[:, :2], axis=0) / self.flux[:2, None]
        return {
            "noise": noise.max(),
            "false": false.max(),
            "degrees": np.degrees(abs(angles).max()),
            "rm": abs(np.polyfit(squares, angles.T, 1)[0]).max(),
            "flux": abs(abs(ratios).mean(axis=1) - 1).max(),
            "circular": (abs(v - self.stokes[3]) / self.flux[:, None]).max(),
        }
