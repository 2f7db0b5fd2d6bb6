"""The promises about a mosaic: it is the documented mean of its runs, whatever befalls it."""

import re
from collections.abc import Iterator
from functools import partial

import numpy as np
from astropy.wcs import WCS
from scipy.ndimage import map_coordinates
from scipy.special import j1
from scipy.stats import median_abs_deviation

from tests.audit import nights, sky
from tests.audit.expected import Data
from tests.audit.follow_judge import FollowJudge
from tests.audit.judge import Case
from tests.audit.mosaickers import DISH
from tests.audit.users import Line

FAINTEST_BEAM, USUAL_INDEX, CELL_BEAMS = 0.05, -0.7, 20
"""As in docs/beams.md and docs/mosaics.md."""
PIXEL_TOLERANCE, NOISE_TOLERANCE = 0.01, 0.02
"""Shares of the noise, for another way of smoothing."""
EDGE = 16
"""Pixels of an image in which smoothing and interpolation feel its edge."""


class MosaicJudge(FollowJudge):
    def _cases(self) -> Iterator[Case]:
        yield from super()._cases()
        for method, path in list(self._routes):
            if method == "PUT" and re.fullmatch(r"/runs/j\d+-\d", path) and self._got("PUT", path):
                yield partial(self._judge_mosaic, path, self._routes[method, path][0]["sent"])

    def _judge_mosaic(self, path: str, request: Line) -> None:
        statuses = self._statuses_move_on(path)
        last = statuses[-1]["answer"]
        ends = {"complete", "cancelled"} if self._routes["POST", f"{path}/cancel"] else {"complete"}
        self._hold(last["state"] in ends, "runs end", last)
        self.evidence[f"{last['state']} mosaics"] += 1
        self._needs_are_kept(path, statuses)
        for verdict in self._got("POST", f"{path}/verify"):
            sound = not verdict["answer"]["problems"]
            self._hold(sound == (last["state"] == "complete"), "complete runs verify", verdict)
        tiling = [s for s in statuses if s["answer"]["steps"][1]["progress"] < 1]
        for read in self._got("GET", f"{path}/manifest"):
            first = self._reads(f"{path}/manifest", read["path"].rpartition("=")[2])[0]
            whole = all(each["start"] < read["end"] for each in tiling)
            self._hold(whole and read["answer"] == first["answer"], "a mosaic is whole", read)
        midway = [s["end"] for s in tiling if s["answer"]["state"] == "running"]
        self.evidence["faults during a mosaic"] += sum(
            bool(midway) and fault["start"] < max(midway) and min(midway) < fault["end"]
            for fault in self._events["fault"]
        )
        if last["state"] == "complete":
            self._mosaic_is_right(path, request["runs"])
            for product in ("image", "weight") * path.endswith("-1"):
                same = self._stored(path, product) == self._stored(path[:-1] + "0", product)
                self._hold(same, "mosaics do not depend on faults", (path, product))

    def _mosaic_is_right(self, path: str, runs: list[str]) -> None:
        """With one pointing a pixel is that one's. With two it is a mean, at the right weights."""
        stored = self._stored(path, "image")
        image, weight = self._image(path, "image"), self._image(path, "weight")
        y, x = np.indices(image.shape)[:, ::3, ::3].reshape(2, -1)
        image, weight = image[y, x], weight[y, x]
        seen = (self._seen_by(f"/runs/{run}", stored, y, x) for run in runs)
        values, powers, noises, depths = map(np.array, zip(*seen, strict=True))
        covers = (powers > 1.1 * FAINTEST_BEAM) & (depths > EDGE)
        misses = (powers < 0.98 * FAINTEST_BEAM) | (depths < -1)
        blank = misses.all(axis=0)
        is_blank = not weight[blank].any() and not np.nan_to_num(image[blank]).any()
        self._hold(is_blank, "a mosaic is blank beyond its beams", path)

        clear = (covers | misses).all(axis=0) & ~blank
        weights = (covers * (powers / noises) ** 2)[:, clear]
        skies, total = (values / powers)[:, clear], weights.sum(axis=0)
        error = float(abs(np.sqrt(weight[clear] / total) - 1).max())
        self.worst["mosaic's noise"] = max(self.worst["mosaic's noise"], error)
        self._hold(error <= NOISE_TOLERANCE, "a mosaic's weights are its noise", (path, error))
        swayed = (weights * (1 + NOISE_TOLERANCE) ** np.array([[k], [-k]]) for k in (2, -2))
        low, high = np.sort([(each * skies).sum(0) / each.sum(0) for each in swayed], axis=0)
        error = float((abs(image[clear] - image[clear].clip(low, high)) * np.sqrt(total)).max())
        self.worst["mosaic, in sigmas"] = max(self.worst["mosaic, in sigmas"], error)
        self._hold(error <= PIXEL_TOLERANCE, "a mosaic is the mean of its runs", (path, error))

    def _seen_by(self, path: str, mosaic: Line, y: np.ndarray, x: np.ndarray) -> tuple:
        """A run's smoothed values, primary beam, noise, and how far the pixels are inside it."""
        stored, request = self._stored(path, "image"), self._got("PUT", path)[0]["sent"]
        own, to, size = _wcs(stored), _wcs(mosaic), stored["geometry"]["size"]
        steps = to.wcs_world2pix(own.wcs_pix2world(size / 2 + np.eye(3, 2), 0), 0)
        back = np.linalg.inv((steps[:2] - steps[2]).T)
        extra = back @ _covariance(mosaic) @ back.T - _covariance(stored)
        self._hold(np.linalg.eigvalsh(extra)[0] > -1e-3, "a mosaic's beam encloses all", path)
        waves = np.stack(np.meshgrid(*[np.fft.fftfreq(size + 8 * EDGE)] * 2), axis=-1)
        taper = np.exp(-2 * np.pi**2 * np.einsum("...i,ij,...j", waves, extra, waves))
        area = np.sqrt(np.linalg.det(extra + _covariance(stored)))
        images = [self._image(path, each)[:size, :size].astype("f8") for each in ("image", "psf")]
        pixels, psf = np.fft.ifft2(np.fft.fft2(images, taper.shape) * taper).real[:, :size, :size]
        pixels = pixels / psf[size // 2, size // 2]  # so that a dirty point keeps its height

        places = np.array(own.wcs_world2pix(*to.wcs_pix2world(x, y, 0), 0))[::-1]
        samples = Data(request, None).samples
        hertz, channel = np.unique(samples["frequency"], return_inverse=True)
        shares = np.bincount(channel, nights.weights(samples, request["weighting"], size))
        radii = np.hypot(*places - size / 2) * nights.PIXEL
        phases = np.pi * DISH / sky.LIGHT * np.outer(radii, hertz) + 1e-9
        power = np.average((2 * j1(phases) / phases) ** 2, 1, shares * hertz**USUAL_INDEX)
        noise = _noise_at(places, pixels, np.sqrt(area * 8 * np.log(2)))
        depth = np.minimum(places, size - 1 - places).min(axis=0)
        return map_coordinates(pixels, places, order=5), power, noise, depth


def _noise_at(places: np.ndarray, pixels: np.ndarray, beam: float) -> np.ndarray:
    """Measured in cells, and interpolated linearly between their middles."""
    count = round(len(pixels) / (CELL_BEAMS * beam))
    edges = np.arange(count + 1) * len(pixels) // count
    cells = (np.hsplit(rows, edges[1:-1]) for rows in np.split(pixels, edges[1:-1]))
    noises = [[median_abs_deviation(each, None, scale="normal") for each in row] for row in cells]
    between = np.interp(places, (edges[:-1] + edges[1:] - 1) / 2, range(count))
    return map_coordinates(noises, between, order=1)


def _wcs(image: Line) -> WCS:
    wcs, geometry, where = WCS(naxis=2), image["geometry"], image["pointing"]
    wcs.wcs.ctype = "RA---SIN", "DEC--SIN"
    wcs.wcs.crval = np.degrees([where["right_ascension"], where["declination"]])
    wcs.wcs.cdelt = np.degrees([-geometry["pixel"], geometry["pixel"]])
    wcs.wcs.crpix = [geometry["size"] / 2 + 1] * 2
    return wcs


def _covariance(image: Line) -> np.ndarray:
    """That of its restoring beam along (x, y), in pixels."""
    beam = image["beam"]
    sin, cos = np.sin(beam["angle"]), np.cos(beam["angle"])
    axes = np.array([[-sin, cos], [cos, sin]]) * [beam["major"], beam["minor"]]
    return axes @ axes.T / image["geometry"]["pixel"] ** 2 / (8 * np.log(2))
