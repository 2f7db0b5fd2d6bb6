"""The promises about runs of several steps, and about sharing a cluster."""

import re
from fractions import Fraction
from pathlib import Path

import numpy as np

from tests.audit import nights, sky
from tests.audit.judge import Judge
from tests.audit.users import Line

SOLUTION = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1")])
NO_SOURCES = np.zeros((3, 0), int)
STEPS_AFTER_A_PAUSE = 2
"""The one under way, and one that may begin before the coordinator has read of the pause."""


class TeamJudge(Judge):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        for wait in self._events["waited"]:
            self._hold(wait["kept"], wait["promise"], wait)
        for method, path in list(self._routes):
            if method == "PUT" and re.fullmatch(r"/runs/t\d+-\d", path) and self._got("PUT", path):
                self._judge_steps(path, self._routes[method, path][0]["sent"])

    def _judge_steps(self, path: str, request: Line) -> None:
        statuses = self._statuses_move_on(path)
        last = statuses[-1]["answer"]
        ends = {"complete", "cancelled"} if self._routes["POST", f"{path}/cancel"] else {"complete"}
        self._hold(last["state"] in ends, "runs end", last)
        self._hold(last["owner"].startswith("user"), "a run is its token's", last)
        traits = [key for key in ("cleaning", "parent", "gains") if key in request]
        self.evidence[" ".join([last["state"], request["kind"], *traits])] += 1
        passes = [s for s in last["steps"] if s["statistics"].get("gridded_visibilities")]
        for mishap in ("facets_restored", "facets_moved", "units_replayed"):
            counts = (step["statistics"].get(mishap, 0) for step in passes)
            self.evidence[f"steps with {mishap}"] += sum(map(bool, counts))
        self._steps_add_up(statuses)
        self._pauses_hold(path, statuses)
        self._needs_are_kept(path, statuses)
        self._products_stay(path, statuses)
        if last["state"] in ("complete", "cancelled") and self._got("POST", f"{path}/verify"):
            for verdict in self._got("POST", f"{path}/verify"):
                sound = not verdict["answer"]["problems"]
                self._hold(sound == (last["state"] == "complete"), "complete runs verify", verdict)
            self._results_are_right(path, request, last)

    def _steps_add_up(self, statuses: list[Line]) -> None:
        for status in (line["answer"] for line in statuses):
            steps, ready = status["steps"], status["products"] + status["gain_tables"]
            worth = sum(step["share"] * step["progress"] for step in steps)
            whole = abs(sum(step["share"] for step in steps) - 1) < 1e-9
            self._hold(whole and status["progress"] <= worth + 1e-9, "steps add up", status)
            early = [s for s in steps if s["progress"] >= 1 and s["name"] not in ready]
            early = [step for step in early if step["kind"] != "density"]
            self._hold(not early, "a step's progress is 1 only once it is done", early)

    def _pauses_hold(self, path: str, statuses: list[Line]) -> None:
        resumes = [line["start"] for line in self._routes["POST", f"{path}/resume"]]
        for pause in self._got("POST", f"{path}/pause"):
            until = min((start for start in resumes if start > pause["start"]), default=np.inf)
            seen = [s["answer"] for s in statuses if pause["end"] < s["start"] < s["end"] < until]
            held = all(each["paused"] or each["finished"] for each in seen)
            done = [len(each["products"]) for each in (pause["answer"], *seen)]
            self._hold(held and max(done) <= done[0] + STEPS_AFTER_A_PAUSE, "pauses hold", pause)

    def _needs_are_kept(self, path: str, statuses: list[Line]) -> None:
        intent = f"needed by {path.rpartition('/')[2]}"
        for line in self._events["http"]:
            if line["intent"] == intent and line["status"] in (204, 409):
                later = [s["answer"] for s in statuses if s["start"] > line["end"]]
                kept = line["status"] == 409 or all(each["finished"] for each in later)
                self._hold(kept, "nothing is deleted that a queued run needs", line)

    def _products_stay(self, path: str, statuses: list[Line]) -> None:
        """A product can be read exactly from when it is listed, and never changes."""
        first: dict[str, Line] = {}
        for read in self._routes["GET", f"{path}/manifest"]:
            name = read["path"].rpartition("=")[2]
            listed = [
                name in s["answer"]["products"] + s["answer"]["gain_tables"] for s in statuses
            ]
            pairs = list(zip(statuses, listed, strict=True))
            if read["status"] == 200:
                kept = all(there for s, there in pairs if s["start"] > read["end"])
                kept &= first.setdefault(name, read["answer"]) == read["answer"]
                self._hold(kept, "products are listed, and stay the same", read)
            elif read["status"] in (404, 409):
                due = any(there for s, there in pairs if s["end"] < read["start"])
                self._hold(not due, "listed products can be read", read)

    def _results_are_right(self, path: str, request: Line, last: Line) -> None:
        seeds = [int(name[1:]) for name in (request["observation"], *request.get("combined", ()))]
        everything = np.concatenate([c.ravel() for seed in seeds for c in nights.night(seed)])
        samples = nights.selected(everything, request.get("selection", {}))
        bands = nights.sub_bands(samples, request.get("channels_out", 1))
        uploaded = request.get("subtract") or request.get("model")
        model = nights.sources(seeds[0]) if uploaded else NO_SOURCES
        applied = table = self._table(f"/runs/{request['gains']}") if "gains" in request else None
        y, x = sky.telling_pixels(seeds[0], nights.SIZE, 100)
        finished = last["products"] + last["gain_tables"]
        for step in (step for step in last["steps"] if step["name"] in finished):
            name, kind = step["name"], step["kind"]
            if step["discarded"]:
                table = applied
                self.evidence["steps discarded"] += 1
            elif kind == "model":
                model = self._components(path, name)
            elif kind == "restored":
                self._restored_is_right(path, last)
            elif kind != "solve":
                parts = [bands[int(name[:4])]] if name[:4].isdigit() else bands
                self._counts_are_of(path, name, everything, parts)
                right, scale = _image(parts, request, model, applied := table, kind == "psf", y, x)
                out = self._image(path, name)[y, x]
                label = "psf" if kind == "psf" else "residual" if len(model[0]) else "image"
                self._close(label, f"{path} {name}", scale + (out - right), scale)
            if name in last["gain_tables"] and not step["discarded"]:
                solving, found = table = self._table(path, name)
                self._close("gain", f"{path} {name}", found, nights.gains(samples, model, solving))
                table = table if _stands_out(step["statistics"]) else None
        if request["kind"] == "selfcal" and last["state"] == "complete":
            chief = self._table(path, last["chief_gains"])[1] if last["chief_gains"] else None
            same = np.array_equal(chief, applied and applied[1])
            self._hold(same, "a run names the gains that made its image", path)
        if request["kind"] == "invert" and "cleaning" in request:
            done = sum(step["statistics"].get("iterations", 0) for step in last["steps"])
            kept = len(model[0]) <= done <= request["cleaning"]["niter"]
            self._hold(kept, "cleaning keeps to its iterations", (path, len(model[0]), done))

    def _counts_are_of(self, path: str, name: str, everything: np.ndarray, parts: list) -> None:
        """The whole of each chunk that each part touches."""
        touched = [np.unique(part["chunk"]) for part in parts]
        weights = np.concatenate(
            [everything["weight"][np.isin(everything["chunk"], t)] for t in touched]
        )
        sent = {"chunks": sum(map(len, touched)), "visibilities": len(weights)}
        sent["exact_weight_sum"] = str(Fraction(weights.sum()))
        for counted in self._reads(f"{path}/manifest", name)[0]["answer"]["counted"]:
            self._hold(sent.items() <= counted.items(), "counts are exact", (path, counted, sent))

    def _components(self, path: str, name: str) -> nights.Sources:
        pixels = self._image(path, name)
        y, x = np.nonzero(pixels)
        return y, x, pixels[y, x]

    def _restored_is_right(self, path: str, last: Line) -> None:
        sound = {step["kind"]: step["name"] for step in last["steps"] if not step["discarded"]}
        model = self._components(path, sound["model"]) if "model" in sound else NO_SOURCES
        beam = self._reads(f"{path}/manifest", "image")[0]["answer"]["image"]["beam"]
        y, x = (np.clip([*model[k], *model[k] + 1 + k, 7], 0, nights.SIZE - 1) for k in (0, 1))
        right = self._image(path, sound["image"])[y, x] + nights.beam_sums(model, beam, y, x)
        self._close("restored image", path, self._image(path, "image")[y, x], right)

    def _table(self, path: str, name: str | None = None) -> tuple[Line, np.ndarray]:
        """What was solved for, and [band, time, antenna] gains that are NaN where flagged."""
        info = self._reads(f"{path}/gains", name)[-1]["answer"]
        axes, tiles = info["solving"]["intervals"], []
        for index in range(info["tiles"]):
            reads = self._reads(f"{path}/gains/{index}", info["product"])
            self._hold(len({each["answer"] for each in reads}) == 1, "gains stay the same", path)
            tiles.append(self._body(reads[0]))
        rows = np.frombuffer(b"".join(tiles), SOLUTION)
        gains = np.where(rows["flag"], np.nan, rows["gain"]).astype(complex)
        return info["solving"], gains.reshape(len(axes["bands"]), len(axes["times"]), -1)


def _stands_out(figures: Line) -> bool:
    """Self-calibration applies no gains whose scatter is mostly noise. A copy has no figures."""
    if "snr" not in figures:
        return True
    scatter = max(np.radians(figures["phase_rms"]), figures["amplitude_rms"])
    return figures["snr"] >= 30.0 or (scatter * figures["snr"]) ** 2 > 2


def _image(
    parts: list[nights.Samples],
    request: Line,
    model: nights.Sources,
    table: tuple[Line, np.ndarray] | None,
    psf: bool,
    y: np.ndarray,
    x: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """The right pixels, and those that the error is relative to: the model's, if larger."""
    samples = np.concatenate(parts)
    weights = np.concatenate([nights.weights(part, request.get("weighting", {})) for part in parts])
    values, subtracted = samples["value"], nights.predicted(samples, model)
    if table:
        places = nights.intervals(samples, table[0]["intervals"])
        values = values / (table[1][*places, samples["p"]] * table[1][*places, samples["q"]].conj())
    terms = np.array([np.ones(len(samples))] if psf else [values - subtracted, subtracted])
    images = nights.image_sums(samples, terms * weights, y, x) / weights.sum()
    return images[0], max(images, key=np.linalg.norm)
