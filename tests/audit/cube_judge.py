"""The promises about cubes: each plane is right, has its samples once, and is whole or absent."""

from collections.abc import Iterator
from fractions import Fraction
from functools import cache, partial
from urllib.parse import parse_qsl

import numpy as np

from tests.audit import nights, sky
from tests.audit.cubers import plane_products
from tests.audit.expected import Data, Model, Pixels, Table
from tests.audit.push_judge import PushJudge
from tests.audit.team_judge import NO_MODEL
from tests.audit.users import Line


class CubeJudge(PushJudge):
    def _judge_steps(self, path: str, request: Line) -> None:
        if not self._got("PUT", path)[0]["answer"]["planes"]:
            return super()._judge_steps(path, request)
        statuses = self._statuses_move_on(path)
        last, products = statuses[-1]["answer"], plane_products(request)
        ends = {"complete", "cancelled"} if self._routes["POST", f"{path}/cancel"] else {"complete"}
        self._hold(last["state"] in ends, "runs end", last)
        kind = "cleaned" if "cleaning" in request else last["kind"]
        self.evidence[f"{last['state']} {kind} cubes"] += 1
        self.evidence["cubes scattered again"] += any("-2" in s["name"] for s in last["steps"])
        resumed = (step["statistics"].get("resumed_planes", 0) for step in last["steps"])
        self.evidence["planes that resumed"] += int(sum(resumed))
        self._needs_are_kept(path, statuses)
        self._planes_stay(path, products)
        for verdict in self._got("POST", f"{path}/verify"):
            sound = not verdict["answer"]["problems"]
            self._hold(sound == (last["state"] == "complete"), "complete runs verify", verdict)
        data = Data(request, None)
        model = self._uploaded(request["subtract"], data.seed) if request.get("subtract") else None
        table = self._table(f"/runs/{request['gains']}") if "gains" in request else None
        if request["kind"] == "dynspec":
            whole = last["state"] == "complete"
            return self._spectra_are_right(path, request, data, model or NO_MODEL, whole)
        if last["state"] == "complete":
            listed = set(last["products"]) == {name for each in products for name in each}
            self._hold(listed, "a complete cube has every plane", last)
        self._views_are_of_the_planes(path, products)
        for names, bands in zip(products, _samples_of_planes(request, data), strict=False):
            if names[0] in last["products"]:
                self._plane_is_right(path, names, data, bands, model or NO_MODEL, table)
        return None

    def _spectra_are_right(
        self, path: str, request: Line, data: Data, model: Model, whole: bool
    ) -> None:
        samples, places = data.samples, (sky.rotation(each)[:2, 2] for each in request["places"])
        fringes = np.array([nights.towards(samples, *each).conj() for each in places])
        subtracted = model.predicted(samples, data.size)
        channels = samples["frequency"][:, None] == np.unique(samples["frequency"])
        for dump in range(len(nights.DUMPS)):
            reads = self._got("GET", f"{path}/spectra/{dump}")
            same = len({each["answer"] for each in reads}) == (whole or bool(reads))
            self._hold(same, "spectra stay the same", (path, dump))
            if reads:
                weights = channels * (samples["weight"] * (samples["dump"] == dump))[:, None]
                right, scale = (
                    (fringes * values).real @ weights / weights.sum(axis=0)
                    for values in (samples["value"] - subtracted, subtracted)
                )
                out = np.frombuffer(self._body(reads[0]), "<f4").reshape(len(right) + 1, -1)
                expected = Pixels(right, max(right, scale, key=np.linalg.norm), 0.0)
                self._close("spectral dump", path, *expected.beside(out[:-1]))
                exact = np.array_equal(out[-1], weights.sum(axis=0))
                self._hold(exact, "a plane's weight is exact", (path, dump))

    def _planes_stay(self, path: str, products: list[list[str]]) -> None:
        listings = self._got("GET", f"{path}/planes")
        for listing in listings:
            earlier = (s["answer"]["finished"] for s in listings if s["end"] < listing["start"])
            kept = set().union(*earlier) <= set(listing["answer"]["finished"])
            self._hold(kept, "finished planes stay finished", listing)
        count, first = len(listings[0]["answer"]["axes"]["bands"] or [0]), dict[str, Line]()
        count *= len(listings[0]["answer"]["axes"]["intervals"] or [0])
        for read in self._routes["GET", f"{path}/manifest"]:
            name = read["path"].rpartition("=")[2]
            plane = next(number for number, each in enumerate(products) if name in each)
            before = [
                plane in s["answer"]["finished"] for s in listings if s["end"] < read["start"]
            ]
            after = [plane in s["answer"]["finished"] for s in listings if s["start"] > read["end"]]
            if read["status"] == 200:
                kept = first.setdefault(name, read["answer"]) == read["answer"]
                self._hold(kept and (all(after) or plane >= count), "planes stay the same", read)
            elif read["status"] in (404, 409):
                self._hold(not (any(before) or name in first), "finished planes can be read", read)

    def _views_are_of_the_planes(self, path: str, products: list[list[str]]) -> None:
        """A pixel's spectrum and a Zarr cube have the very values of the planes that are judged."""
        prefixes = [names[0].removesuffix("image") for names in products if "MFS" not in names[0]]
        listings, image = self._got("GET", f"{path}/planes"), cache(partial(self._image, path))
        for read in self._got("GET", f"{path}/spectrum"):
            asked, values = dict(parse_qsl(read["path"].split("?")[1])), read["answer"]["values"]
            rest = len(values) if len(values) < len(prefixes) else None
            self._hold(bool(values) and read["answer"]["next"] == rest, "spectra are whole", read)
            before = [s["answer"]["finished"] for s in listings if s["end"] < read["start"]]
            after = [s["answer"]["finished"] for s in listings if s["start"] > read["end"]]
            for plane, value in enumerate(values):
                if value is None:  # every plane of a night has data
                    kept = not any(plane in each for each in before)
                else:
                    pixels = image(prefixes[plane] + asked["product"])
                    kept = all(plane in each for each in after)
                    kept &= value == pixels[int(asked["y"]), int(asked["x"])]
                self._hold(kept, "a spectrum has just the finished planes' pixels", (plane, read))
            self.evidence["spectra of part of a cube"] += 0 < values.count(None) < len(values)
        for line in self._events["zarr"]:
            if path == f"/runs/{line['run']}":
                planes = np.array([image(f"{prefix}image") for prefix in prefixes])
                same = planes[:, : nights.SIZE, : nights.SIZE].tobytes() == self._body(line)
                self._hold(same, "a Zarr cube has every plane", line)

    def _plane_is_right(
        self,
        path: str,
        names: list[str],
        data: Data,
        bands: list[nights.Samples],
        model: Model,
        table: Table | None,
    ) -> None:
        """`bands` are a plane's samples, or those of each plane in a mean."""
        y, x = sky.telling_pixels(data.seed, data.size, 100)
        named = {name.rpartition("-")[2]: name for name in names}
        models = {"psf": NO_MODEL, "dirty" if "model" in named else "image": model}
        if "model" in named:
            found = self._components(path, named["model"])
            both = zip(model.sources, (*found.sources[:2], found.sources[2][0]), strict=True)
            models["residual"] = Model(tuple(np.concatenate(each) for each in both))
            self._restored_plane_is_right(path, named, found, y, x)
        for kind in models.keys() & named.keys():
            step = {"kind": kind, "name": kind, "thin": False}
            [right] = data.images(bands, step, models[kind], table, y, x, [(0, np.inf)])
            label = f"{kind} {'mean' if 'MFS' in names[0] else 'plane'}"
            out = self._image(path, named[kind])[y, x]
            self._close(label, f"{path} {named[kind]}", *right.beside(out))
        if not table:  # gains change the weights
            sent = str(Fraction(sum(band["weight"].sum() for band in bands)))
            [counted] = self._reads(f"{path}/manifest", names[0])[0]["answer"]["counted"]
            exact = counted["exact_weight_sum"] == sent
            self._hold(exact, "a plane's weight is exact", (path, names[0], counted, sent))

    def _restored_plane_is_right(
        self, path: str, named: dict[str, str], model: Model, y: np.ndarray, x: np.ndarray
    ) -> None:
        """No source of a night is bright enough to be drawn in any other way."""
        (rows, columns, [fluxes]), beam = model.sources, self._stored(path, named["image"])["beam"]
        y, x = np.concatenate([y, rows]), np.concatenate([x, columns])
        right = self._image(path, named["residual"])[y, x].astype("f8")
        right += nights.beam_sums((rows, columns, fluxes), beam, y, x)
        self._close("restored plane", path, self._image(path, named["image"])[y, x], right)


def _samples_of_planes(request: Line, data: Data) -> Iterator[list[nights.Samples]]:
    """In the order of `plane_products`."""
    dumps = np.split(np.unique(data.samples["dump"]), request.get("intervals_out", 1))
    intervals = [[band[np.isin(band["dump"], own)] for band in data.bands] for own in dumps]
    yield from ([band] for bands in intervals for band in bands)
    yield from intervals
