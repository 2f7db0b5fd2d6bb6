"""The promises about runs of several steps, and about sharing a cluster."""

import re
from fractions import Fraction
from pathlib import Path

import numpy as np

from tests.audit import long_nights, nights, sky
from tests.audit.expected import Data, Table
from tests.audit.judge import MISHAPS, Judge, made
from tests.audit.users import Line

SOLUTION = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1")])
NO_SOURCES = np.zeros((3, 0), int)
SIGNIFICANT, DOMINANT_SHARE, SETTLED_FLUX = 2, 0.7, 0.02
"""The thresholds of "Safeguards" in docs/selfcal.md."""

STEPS_AFTER_A_PAUSE = 2
"""The one under way, and one that may begin before the coordinator has read of the pause."""


class TeamJudge(Judge):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        for wait in self._events["waited"]:
            self._hold(wait["kept"], wait["promise"], wait)
        for method, path in list(self._routes):
            if (
                method == "PUT"
                and re.fullmatch(r"/runs/[tc]\d+-\d", path)
                and self._got("PUT", path)
            ):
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
        for mishap in MISHAPS:
            counts = (step["statistics"].get(mishap, 0) for step in passes)
            self.evidence[f"steps with {mishap}"] += sum(map(bool, counts))
        self._steps_add_up(statuses)
        self._pauses_hold(path, statuses)
        self._needs_are_kept(path, statuses)
        self._products_stay(path, statuses)
        self._only_spare_images_expire(path, statuses)
        if last["state"] in ("complete", "cancelled") and self._got("POST", f"{path}/verify"):
            for verdict in self._got("POST", f"{path}/verify"):
                sound = not verdict["answer"]["problems"]
                self._hold(sound == (last["state"] == "complete"), "complete runs verify", verdict)
            self._results_are_right(path, request, last)

    def _steps_add_up(self, statuses: list[Line]) -> None:
        for status in (line["answer"] for line in statuses):
            steps, ready = status["steps"], made(status) + status["gain_tables"]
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
            done = [len(made(each)) for each in (pause["answer"], *seen)]
            self._hold(held and max(done) <= done[0] + STEPS_AFTER_A_PAUSE, "pauses hold", pause)

    def _needs_are_kept(self, path: str, statuses: list[Line]) -> None:
        intent = f"needed by {path.rpartition('/')[2]}"
        for line in self._events["http"]:
            if line["intent"] == intent and line["status"] in (204, 409):
                later = [s["answer"] for s in statuses if s["start"] > line["end"]]
                kept = line["status"] == 409 or all(each["finished"] for each in later)
                self._hold(kept, "nothing is deleted that a queued run needs", line)

    def _products_stay(self, path: str, statuses: list[Line]) -> None:
        """A product can be read from when it is listed until it expires, and never changes."""
        first: dict[str, Line] = {}
        stages = [(line, _stages(line["answer"])) for line in statuses]
        for read in self._routes["GET", f"{path}/manifest"]:
            name = read["path"].rpartition("=")[2]
            before = {each.get(name) for s, each in stages if s["end"] < read["start"]}
            after = {each.get(name) for s, each in stages if s["start"] > read["end"]}
            if read["status"] == 200:
                kept = None not in after and "expired" not in before
                kept &= first.setdefault(name, read["answer"]) == read["answer"]
                self._hold(kept, "products are listed, and stay the same", read)
            elif read["status"] in (404, 409):
                due = "listed" in before and after != {"expired"}
                self._hold(not due, "listed products can be read", read)
        for read in self._got("GET", f"{path}/tiles/0"):
            if manifest := first.get(read["path"].rpartition("=")[2]):
                self._hold(read["answer"] == manifest["image"]["tiles"][0], "tiles match", read)

    def _only_spare_images_expire(self, path: str, statuses: list[Line]) -> None:
        """Never what the run goes on from, or the end of a cycle. The others' space is freed."""
        for status in (line["answer"] for line in statuses):
            sound = [s for s in status["steps"] if s["progress"] >= 1 and not s["discarded"]]
            ends = {(step["kind"], *step["name"].split("-")[1:2]): step for step in sound}
            lost = [step["name"] for step in ends.values() if step["expired"]]
            self._hold(not lost, "the end of each cycle is kept", (path, lost))
        self.evidence["images expired"] += len(made(status)) - len(status["products"])
        for count in self._events["tiles"]:
            if path == f"/runs/{count['run']}":
                manifests = (self._reads(f"{path}/manifest", name) for name in status["products"])
                named = sum(sum(map(bool, m[0]["answer"]["image"]["tiles"])) for m in manifests)
                self._hold(count["stored"] <= named, "only products take space", (count, named))

    def _results_are_right(self, path: str, request: Line, last: Line) -> None:
        thinned = self._reads(f"{path}/manifest", "thin-psf")
        data = Data(request, thinned[0]["answer"] if thinned else None)
        uploaded = request.get("subtract") or request.get("model")
        model: nights.Sources | None = nights.sources(data.seed) if uploaded else NO_SOURCES
        applied = table = self._table(f"/runs/{request['gains']}") if "gains" in request else None
        finished = made(last) + last["gain_tables"]
        for step in (step for step in last["steps"] if step["name"] in finished):
            name, kind = step["name"], step["kind"]
            if step["discarded"]:
                table = applied
                self.evidence["steps discarded"] += 1
            elif kind == "model":
                model = None if step["expired"] else self._components(path, name)
                if model is not None:
                    tiles = self._reads(f"{path}/manifest", name)[0]["answer"]["image"]["tiles"]
                    label = "thinned " * step["thin"] + "cleans on several facets"
                    self.evidence[label] += len(tiles) > 1
            elif kind == "restored":
                self._restored_is_right(path, last, data.size)
                self._counts_are_of(path, name, data.everything, [data.samples])
            elif kind != "solve":
                applied = table
                if model is not None:
                    self._pass_is_right(path, step, data, model, applied)
            if name in last["gain_tables"] and not step["discarded"]:
                found = self._table(path, name)
                if np.isnan(found[1]).all() and found[0]["calibration"]["min_snr"] >= 1e9:
                    continue
                if model is not None:
                    self._gains_are_right(path, step, data, model, found)
                self._amplitudes_follow_the_rules(path, step, last)
                table = found if _stands_out(step["statistics"]) else None
        if request["kind"] == "selfcal" and last["state"] == "complete":
            chief = self._table(path, last["chief_gains"])[1] if last["chief_gains"] else None
            same = np.array_equal(chief, applied and applied[1])
            self._hold(same, "a run names the gains that made its image", path)
            if data.long:  # their gain errors are twenty times the noise of one sample
                self._hold(chief is not None, "self-calibration corrects clear errors", path)
        if request["kind"] == "invert" and "cleaning" in request:
            done = sum(step["statistics"].get("iterations", 0) for step in last["steps"])
            kept = len(model[0]) <= done <= request["cleaning"]["niter"]
            self._hold(kept, "cleaning keeps to its iterations", (path, len(model[0]), done))

    def _pass_is_right(
        self, path: str, step: Line, data: Data, model: nights.Sources, table: Table | None
    ) -> None:
        name, psf = step["name"], step["kind"] == "psf"
        bands = [data.bands[int(name[:4])]] if name[:4].isdigit() else data.bands
        read = [band[data.is_read(band, step)] for band in bands]
        self._counts_are_of(path, name, data.everything, read)
        y, x = sky.telling_pixels(data.seed, data.size, 100)
        right, scale = data.image(bands, step, model, table, y, x)
        out = self._image(path, name)[y, x]
        label = "psf" if psf else "residual" if len(model[0]) else "image"
        self._close(
            "thinned " * step["thin"] + label, f"{path} {name}", scale + (out - right), scale
        )

    def _gains_are_right(
        self, path: str, step: Line, data: Data, model: nights.Sources, table: Table
    ) -> None:
        (solving, found), name = table, step["name"]
        if data.parent and "snr" not in step["statistics"]:
            names = self._got("GET", data.parent)[-1]["answer"]["gain_tables"]
            same = (np.array_equal(found, self._table(data.parent, each)[1]) for each in names)
            self._hold(any(same), "a branch copies gains of its parent", path)
            if data.long:  # the parent may have solved on another part of the data
                return
        samples = data.samples[data.is_read(data.samples, step)]
        values = nights.predicted(samples, model, data.size)
        right = nights.gains(samples, values, solving)
        info = self._reads(f"{path}/gains", name)[0]["answer"]
        for figure, value in nights.significances(samples, values, solving, right).items():
            told = info["summary"][figure], step["statistics"].get(figure, value)
            close = np.allclose(told, value, rtol=1e-3, atol=1e-3)
            self._hold(close, "significances are right", (path, name, figure, told, value))
        if solving["calibration"]["cautious"] and not info["amplitudes_applied"]:
            right /= np.abs(right)
        if solving["centred"]:
            right *= long_nights.centring(
                data.seed, self._reads(f"{path}/gains", name)[0]["answer"]
            )
        self._close("centred " * solving["centred"] + "gain", f"{path} {name}", found, right)

    def _amplitudes_follow_the_rules(self, path: str, step: Line, last: Line) -> None:
        """Hold the choice to apply amplitudes to the documents. A copied table made no choice."""
        if "snr" not in step["statistics"]:
            return
        info = self._reads(f"{path}/gains", step["name"])[0]["answer"]
        calibration, figures = info["solving"]["calibration"], info["summary"]
        must = may = calibration["mode"] == "amplitude"
        if may and calibration["cautious"]:
            earlier = last["steps"][: last["steps"].index(step)]
            earlier = [each["statistics"] for each in earlier if not each["discarded"]]
            fluxes = [each["model_flux"] for each in earlier if "model_flux" in each][-2:]
            settled = len(fluxes) == 2 and np.ptp(fluxes) < SETTLED_FLUX * abs(fluxes[1])
            choices = [each["amplitudes_applied"] for each in earlier if "snr" in each]
            significant = figures["amplitude_significance"] > SIGNIFICANT
            explained = (
                figures["amplitude_share"] > DOMINANT_SHARE or "uncalibrated" in step["name"]
            )
            must = significant and (explained or any(choices[-1:]))
            inherited = not choices and bool(last["provenance"]["settings"].get("parent"))
            may = must or (significant and (settled or inherited))
            self.evidence["cautious solves with amplitudes"] += info["amplitudes_applied"]
        applied = info["amplitudes_applied"]
        kept = must <= applied <= may and applied == step["statistics"]["amplitudes_applied"]
        self._hold(kept, "amplitudes are applied as documented", (path, step["name"], figures))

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

    def _restored_is_right(self, path: str, last: Line, size: int) -> None:
        sound = {step["kind"]: step["name"] for step in last["steps"] if not step["discarded"]}
        model = self._components(path, sound["model"]) if "model" in sound else NO_SOURCES
        beam = self._reads(f"{path}/manifest", "image")[0]["answer"]["image"]["beam"]
        y, x = (np.clip([*model[k], *model[k] + 1 + k, 7], 0, size - 1) for k in (0, 1))
        right = self._image(path, sound["image"])[y, x] + nights.beam_sums(model, beam, y, x)
        self._close("restored image", path, self._image(path, "image")[y, x], right)

    def _table(self, path: str, name: str | None = None) -> Table:
        info = self._reads(f"{path}/gains", name)[-1]["answer"]
        axes, tiles = info["solving"]["intervals"], []
        for index in range(info["tiles"]):
            reads = self._reads(f"{path}/gains/{index}", info["product"])
            self._hold(len({each["answer"] for each in reads}) == 1, "gains stay the same", path)
            tiles.append(self._body(reads[0]))
        rows = np.frombuffer(b"".join(tiles), SOLUTION)
        gains = np.where(rows["flag"], np.nan, rows["gain"]).astype(complex)
        return info["solving"], gains.reshape(len(axes["bands"]), len(axes["times"]), -1)


def _stages(status: Line) -> dict[str, str]:
    listed = dict.fromkeys(status["products"] + status["gain_tables"], "listed")
    return listed | {step["name"]: "expired" for step in status["steps"] if step["expired"]}


def _stands_out(figures: Line) -> bool:
    """Self-calibration applies no gains whose scatter is mostly noise. A copy has no figures."""
    if "snr" not in figures:
        return True
    return bool(figures["amplitudes_applied"]) or figures["phase_significance"] > SIGNIFICANT
