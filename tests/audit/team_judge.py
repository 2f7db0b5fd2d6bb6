"""The promises about runs of several steps, and about sharing a cluster."""

import re
from collections.abc import Iterator
from fractions import Fraction
from functools import partial

import numpy as np

from tests.audit import long_nights, nights, sky
from tests.audit.chains import Chain
from tests.audit.expected import Data, Model, Pixels, Table, without_ripples
from tests.audit.judge import MISHAPS, TOLERANCE, Case, Judge, made
from tests.audit.users import Line

SOLUTION = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1")])
NO_MODEL = Model(np.zeros((3, 0), int))
SIGNIFICANT, DOMINANT_SHARE, SETTLED_FLUX = 2, 0.7, 0.02
CLEAR, CLEAR_DEGREES, CLEAR_AMPLITUDES = 10, 10, 5
"""The thresholds of "Safeguards" in docs/selfcal.md."""

FRESH_STARTS = "residual-uncalibrated-0", "residual-final-0", "residual-flagged-0"
"""The passes from which a clean begins with no model."""

TWIN_TOLERANCE = 1e-4
"""A refinement's sums are in single precision, and its fit magnifies their rounding."""

STEPS_AFTER_A_PAUSE = 2
"""The one under way, and one that may begin before the coordinator has read of the pause."""


class TeamJudge(Judge):
    def _cases(self) -> Iterator[Case]:
        for method, path in list(self._routes):
            if (
                method == "PUT"
                and re.fullmatch(r"/runs/[tc]\d+-\d", path)
                and self._got("PUT", path)
            ):
                yield partial(self._judge_steps, path, self._routes[method, path][0]["sent"])
        yield from super()._cases()

    def _judge_steps(self, path: str, request: Line) -> None:
        statuses = self._statuses_move_on(path)
        last = statuses[-1]["answer"]
        ends = {"complete", "cancelled"} if self._routes["POST", f"{path}/cancel"] else {"complete"}
        self._hold(last["state"] in ends, "runs end", last)
        self._hold(last["owner"].startswith("user"), "a run is its token's", last)
        traits = [key for key in ("cleaning", "parent", "gains", "refinements") if key in request]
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
            steps, ready = status["steps"], made(status) + status["gain_tables"] + _measured(status)
            worth = sum(step["share"] * step["progress"] for step in steps)
            whole = abs(sum(step["share"] for step in steps) - 1) < 1e-9
            self._hold(whole and (status["progress"] or 0) <= worth + 1e-9, "steps add up", status)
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
            step = name.partition(":")[0]
            before = {each.get(step) for s, each in stages if s["end"] < read["start"]}
            after = {each.get(step) for s, each in stages if s["start"] > read["end"]}
            if read["status"] == 200:
                kept = None not in after and "expired" not in before
                kept &= first.setdefault(name, read["answer"]) == read["answer"]
                self._hold(kept, "products are listed, and stay the same", read)
            elif read["status"] in (404, 409):
                is_gone = after == {"expired"} if after else "expired" in before
                self._hold(is_gone or "listed" not in before, "listed products can be read", read)
        expiries: dict[str, float] = {}
        for status, each in stages:
            gone = {step for step, stage in each.items() if stage == "expired"}
            back = {step for step, moment in expiries.items() if moment < status["start"]} - gone
            self._hold(not back, "an expired product stays expired", (path, back))
            expiries |= {step: min(status["end"], expiries.get(step, np.inf)) for step in gone}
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
        self.evidence["images expired"] += sum(step["expired"] for step in status["steps"])
        for count in self._events["tiles"]:
            if path == f"/runs/{count['run']}":
                images = (self._stored(path, name) for name in status["products"])
                named = sum(sum(map(bool, image["tiles"])) for image in images)
                self._hold(count["stored"] <= named, "only products take space", (count, named))

    def _stored(self, path: str, product: str) -> Line:
        return self._reads(f"{path}/manifest", product)[0]["answer"]["image"]

    def _planes(self, path: str, product: str) -> list[str]:
        """The whole band; and then its terms, or its sub-bands and any indices."""
        image = self._stored(path, product)
        count = (image["terms"] or {"count": len(image["sub_bands"])})["count"] + image["has_index"]
        return [product, *(f"{product}:{plane + 1}" for plane in range(count))]

    def _results_are_right(self, path: str, request: Line, last: Line) -> None:
        thinned = self._reads(f"{path}/manifest", "thin-psf")
        data = Data(request, thinned[0]["answer"] if thinned else None)
        wished_outliers = data.outliers
        uploaded = request.get("subtract") or request.get("model")
        start = self._starting_model(request.get("continue_from"), data.seed)
        model: Model | None = self._uploaded(uploaded, data.seed) if uploaded else start
        # The tables that the last pass may have applied, and those that the next one may.
        applied = due = [self._table(f"/runs/{request['gains']}") if "gains" in request else None]
        finished = made(last) + last["gain_tables"] + _measured(last)
        is_named = last["chief_gains"] in last["gain_tables"]
        chief = self._table(path, last["chief_gains"]).gains if is_named else None
        spared: list[Line] = []  # by the latest step that looked for sky among the outliers
        surveyed: Line | None = None  # while its lines and flares are subtracted
        in_residual: Line | None = None  # those that the last pass subtracted, before it solved
        surveys = False
        for step in (step for step in last["steps"] if step["name"] in finished):
            name, kind = step["name"], step["kind"]
            varies = bool(surveyed and surveyed["transients"])
            is_unrejected = name.startswith("residual-unrejected")
            if (name in FRESH_STARTS or is_unrejected) and not step["discarded"]:
                model = NO_MODEL if name in FRESH_STARTS else model
            if varies:  # the audit's arrays have baselines in all directions
                placed = not any(each["strip"] for each in surveyed["transients"])
                self._hold(placed, "outliers that are sky are kept", (path, name))
            if step["discarded"]:
                due = due if "uncalibrated" in name else applied  # a rival clean changes nothing
                self.evidence["steps discarded"] += 1
                if name == "survey-gains":  # unless another survey follows, it found only speckle
                    surveyed = None
            elif name.startswith("survey"):
                applied = due = self._survey_is_right(path, step, data, due, surveyed)
            elif kind == "model":
                model = None if step["expired"] else self._components(path, name)
                if model is not None:
                    tiles = self._reads(f"{path}/manifest", name)[0]["answer"]["image"]["tiles"]
                    label = "thinned " * step["thin"] + "cleans on several facets"
                    self.evidence[label] += len(tiles) > 1
            elif kind == "restored":
                drawn = in_residual and in_residual["transients"]
                means = data.mean_transients(step, in_residual, applied[0]) if drawn else None
                self._restored_is_right(path, step, last["steps"], data.size, applied[0], means)
                self._counts_are_of(path, name, data.everything, [data.samples])
            elif kind == "outliers":
                spared = self._reads(f"{path}/manifest", name)[0]["answer"]["spared"]
            elif kind != "solve":
                if is_unrejected:
                    data.spared = spared  # for all the passes that follow too
                    data.outliers = wished_outliers * _still_rejects(step, last["steps"])
                    spares = bool(spared) or varies or not data.outliers
                    self._hold(spares, "outliers that are sky are kept", (path, name))
                elif name == "residual-flagged-0":
                    data.outliers, data.spared = wished_outliers, spared
                if model is not None:
                    whole = model._replace(surveyed=surveyed)
                    # Tables that differ by less than the tolerance fit alike: try the named first.
                    due = sorted(due, key=lambda each: not _same(chief, each and each.gains))
                    table = self._pass_is_right(path, step, data, whole, due)
                    self.evidence["passes with a choice of gains"] += len(due) > 1
                    due = due if kind == "psf" else [table]
                applied, in_residual = due, surveyed if kind == "image" else in_residual
            # A solve's own measure of a flare is used only by a run that has surveyed its sky.
            measures = "transients" in step["statistics"] and not data.parent
            measures &= not name.startswith("coarse-")  # its repeat surveys the sky again
            surveys |= measures and name not in last["gain_tables"]
            if measures and surveys:
                surveyed = self._reads(f"{path}/manifest", name)[0]["answer"]["surveyed"]
            if name in last["gain_tables"] and not (step["discarded"] or name.startswith("survey")):
                found = self._table(path, name)
                if np.isnan(found.gains).all() and found.solving["calibration"]["min_snr"] >= 1e9:
                    continue
                if data.parent and "snr" not in step["statistics"]:
                    self._gains_are_the_parents(path, data.parent, found)
                if found.chain:
                    self.evidence["chains with directions"] += bool(found.chain.directions)
                else:
                    if model is not None:
                        self._gains_are_right(path, step, data, model, found)
                    self._amplitudes_follow_the_rules(path, step, last)
                due = _due_after(request, step, found, due)
        if request.get("refinements") and path.endswith("-1") and last["state"] == "complete":
            self._twins_agree(path, path[:-1] + "0", data)
        if request["kind"] == "selfcal" and last["state"] == "complete":
            same = any(chief is each or _same(chief, each and each.gains) for each in applied)
            same &= is_named or not last["chief_gains"]
            self._hold(same, "a run names the gains that made its image", path)
            if data.long:  # their gain errors are twenty times the noise of one sample
                self._hold(chief is not None, "self-calibration corrects clear errors", path)
        if request["kind"] == "invert" and "cleaning" in request:
            done = sum(step["statistics"].get("iterations", 0) for step in last["steps"])
            added = len(model.sources[0]) - len(start.sources[0])
            kept = added <= done <= request["cleaning"]["niter"]
            self._hold(kept, "cleaning keeps to its iterations", (path, done))

    def _survey_is_right(
        self, path: str, step: Line, data: Data, due: list[Table | None], surveyed: Line
    ) -> list[Table | None]:
        """Judge a step of the survey. Returns the gains that are due after it."""
        name, figures = step["name"], step["statistics"]
        self.evidence["steps of the survey"] += 1
        if step["kind"] == "solve":
            found, points = self._table(path, name), NO_MODEL._replace(surveyed=surveyed)
            self._gains_are_right(path, step, data, points._replace(steady=True), found)
            clear = figures["phase_significance"] >= CLEAR and figures["flagged_fraction"] <= 0.5
            return [found] if clear else due
        if "transients" in figures:
            read = data.samples[data.is_read(data.samples, step)]
            self._counts_are_of(path, name, data.everything, [read])
            return due
        found, [before] = self._table(path, name), due
        kept = _same(found.gains, before.gains if before else np.ones(found.gains.shape))
        kept &= found.chain.directions == surveyed["outside"]
        self._hold(kept, "the survey adds its sources and changes no gains", (path, name))
        return [found]

    def _uploaded(self, id: str, seed: int) -> Model:
        y, x, fluxes = nights.sources(seed)
        spectral = "terms" in self._routes["PUT", f"/models/{id}"][0]["sent"]
        return Model((y, x, sky.with_spectra(fluxes) if spectral else fluxes))

    def _starting_model(self, id: str | None, seed: int) -> Model:
        """The upload, or the last model of the run, from which a clean goes on."""
        if not (statuses := self._got("GET", f"/runs/{id}")):
            return self._uploaded(id, seed) if id else NO_MODEL
        sound = {
            s["kind"]: s["name"] for s in statuses[-1]["answer"]["steps"] if not s["discarded"]
        }
        return self._components(f"/runs/{id}", sound["model"])

    def _twins_agree(self, path: str, other: str, data: Data) -> None:
        """The same refinements of the same data give the same chain, whatever befell either."""
        ours, theirs = (self._table(run).chain.corrected(data.samples) for run in (path, other))
        error = sky.error(ours, theirs)
        self.worst["twin chain"] = max(self.worst["twin chain"], error)
        self._hold(error <= TWIN_TOLERANCE, "chains do not depend on faults", (path, error))

    def _gains_are_the_parents(self, path: str, parent: str, table: Table) -> None:
        names = self._got("GET", parent)[-1]["answer"]["gain_tables"]
        same = (table.tiles == self._table(parent, each).tiles for each in names)
        self._hold(any(same), "a branch copies gains of its parent", path)

    def _pass_is_right(
        self, path: str, step: Line, data: Data, model: Model, tables: list[Table | None]
    ) -> Table | None:
        """Judge the whole band and each sub-band. Returns the one of `tables` that was applied."""
        name, psf = step["name"], step["kind"] == "psf"
        bands = [data.bands[int(name[:4])]] if name[:4].isdigit() else data.bands
        read = [band[data.is_read(band, step)] for band in bands]
        self._counts_are_of(path, name, data.everything, read)
        y, x = sky.telling_pixels(data.seed, data.size, 100)
        sub_bands = self._stored(path, name)["sub_bands"]
        spans = [(0, np.inf), *((each["low"], each["high"]) for each in sub_bands)]
        outs = [self._image(path, plane)[y, x] for plane in self._planes(path, name)]
        trials = []
        noted = (each for each in self._events["levels"] if path == f"/runs/{each['run']}")
        levels_hold = any(name in each["steps"] for each in noted)
        for table in tables:
            rights = data.images(bands, step, model, table, y, x, spans, levels_hold)
            pairs = [right.beside(out) for right, out in zip(rights, outs, strict=True)]
            trials.append((sky.error(*pairs[0]), table, pairs))
            if trials[-1][0] <= TOLERANCE:
                break
        _, table, pairs = min(trials, key=lambda trial: trial[0])
        label = "psf" if psf else "residual" if len(model.sources[0]) else "image"
        label = "thinned " * step["thin"] + "chained " * bool(table and table.chain) + label
        for plane, pair in enumerate(pairs):
            if pair[1].any() or outs[plane].any():
                self._close(label + " sub-band" * bool(plane), f"{path} {name}:{plane}", *pair)
        self.evidence["passes that relied on levels"] += levels_hold
        self.evidence["shifted passes"] += data.shifted
        self.evidence["passes with outliers"] += "rejected_fraction" in step["statistics"]
        return table

    def _gains_are_right(
        self, path: str, step: Line, data: Data, model: Model, table: Table
    ) -> None:
        solving, found, name = table.solving, table.gains, step["name"]
        if data.parent and "snr" not in step["statistics"] and data.long:
            return  # the parent may have solved on another part of the data
        samples = data.samples[data.is_read(data.samples, step)]
        values = model.predicted(samples, data.size)
        if data.outliers:  # such a run's plain solves all begin from no gains
            outliers = data.find_outliers(samples, samples["value"] - values, values)
            samples["weight"] *= outliers.of_gains
        mode, weighting = solving["calibration"]["mode"], data.weighting_of_solves
        if data.parent and "snr" not in step["statistics"]:  # a copy of what the parent solved
            weighting = self._got("PUT", data.parent)[0]["sent"].get("weighting", {})
        samples["weight"] *= nights.solving_factors(samples, weighting, mode)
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

    def _components(self, path: str, name: str) -> Model:
        whole, *terms = (self._image(path, plane) for plane in self._planes(path, name))
        pixels = np.array(terms or [whole])
        y, x = np.nonzero(pixels.any(axis=0))
        form = self._stored(path, name)["terms"] or {"reference": sky.REFERENCE}
        self.evidence["models with spectra"] += bool(terms)
        return Model((y, x, pixels[:, y, x]), form["reference"])

    def _restored_is_right(
        self,
        path: str,
        step: Line,
        steps: list[Line],
        size: int,
        table: Table | None,
        transients: np.ndarray | None,
    ) -> None:
        name, earlier = step["name"], steps[: steps.index(step)]
        sound = {each["kind"]: each["name"] for each in earlier if not each["discarded"]}
        expired = {each["name"] for each in steps if each["expired"]}
        if name != "image" and expired & {name, sound.get("model"), sound["image"]}:
            return
        pixels = self._image(path, sound["model"]) if "model" in sound else np.zeros((size, size))
        model, beam = (*pixels.nonzero(), pixels[pixels != 0]), self._stored(path, name)["beam"]
        places = [each[:: 1 + len(each) // 500] for each in model[:2]]
        y, x = (np.clip([*places[k], *places[k] + 1 + k, 7], 0, size - 1) for k in (0, 1))
        residual, pixels = self._image(path, sound["image"])[:size, :size], pixels[:size, :size]
        psfs = (e["name"] for e in earlier if e["kind"] == "psf" and not e["expired"])
        read = (each for each in psfs if self._reads(f"{path}/manifest", each))
        own = [each for each in read if self._stored(path, each)["beam"] == beam]
        psf = self._image(path, own[-1]) if own else None
        least, most = (each[y, x] for each in without_ripples(pixels, residual, psf, beam))
        right = residual[y, x] + nights.beam_sums(model, beam, y, x) + (least + most) / 2
        if table and table.chain:  # what was subtracted on the edge is restored too
            stored = self._stored(path, sound["image"])
            bands = stored["sub_bands"] or stored["band_weights"]
            right += nights.beam_sums(table.chain.outside(bands, size), beam, y, x)
        if transients is not None:
            right += nights.beam_sums(transients, beam, y, x)
        expected = Pixels(right, right, abs(most - least) / 2)
        self._close("restored image", path, *expected.beside(self._image(path, name)[y, x]))

    def _table(self, path: str, name: str | None = None) -> Table:
        info = self._reads(f"{path}/gains", name)[-1]["answer"]
        axes, tiles = info["solving"]["intervals"], []
        for index in range(info["tiles"]):
            reads = self._reads(f"{path}/gains/{index}", info["product"])
            self._hold(len({each["answer"] for each in reads}) == 1, "gains stay the same", path)
            tiles.append(self._body(reads[0]))
        chain = Chain(info, tiles) if info["chain"] else None
        rows = chain.rows if chain else np.frombuffer(b"".join(tiles), SOLUTION)
        gains = np.where(rows["flag"], np.nan, rows["gain"]).astype(complex)
        gains = gains.reshape(len(axes["bands"]), len(axes["times"]), -1)
        return Table(info["solving"], gains, chain, tiles)


def _same(gains: np.ndarray | None, others: np.ndarray | None) -> bool:
    return gains is not None and others is not None and np.array_equal(gains, others, True)


def _measured(status: Line) -> list[str]:
    """The finished surveys and passes over outliers, which give a manifest with no image."""
    steps = (step for step in status["steps"] if step["kind"] in ("outliers", "survey"))
    return [s["name"] for s in steps if s["statistics"].keys() & {"outliers_noise", "transients"}]


def _still_rejects(step: Line, steps: list[Line]) -> bool:
    """Whether the passes from this one on say that they reject interference beside spared sky."""
    later = (each for each in steps[steps.index(step) :] if not each["discarded"])
    return any("rejected_fraction" in each["statistics"] for each in later)


def _stages(status: Line) -> dict[str, str]:
    listed = dict.fromkeys(status["products"] + status["gain_tables"] + _measured(status), "listed")
    return listed | {step["name"]: "expired" for step in status["steps"] if step["expired"]}


def _due_after(
    request: Line, step: Line, found: Table, before: list[Table | None]
) -> list[Table | None]:
    """The gains that passes apply after a solve. There is a choice only for doubtful amplitudes."""
    figures = step["statistics"]
    if request["kind"] == "solve" or "snr" not in figures:
        return [found]
    usable = figures["flagged_fraction"] <= 0.5
    if found.chain:
        doubtful = figures["amplitudes_applied"] and found.solving["calibration"]["cautious"]
        doubtful = doubtful and figures["amplitude_significance"] < CLEAR_AMPLITUDES
        return [found, *before] if usable and doubtful else [found] if usable else before
    if not request.get("cycles", [{}])[0].get("refined", True) or not step["name"].endswith("-1-1"):
        return [found if _stands_out(figures) else None]
    # It only gives refinement a start.
    clear = figures["phase_significance"] > CLEAR and figures["phase_rms"] > CLEAR_DEGREES
    return [found if usable and clear else None]


def _stands_out(figures: Line) -> bool:
    """Self-calibration applies no gains whose scatter is mostly noise. A copy has no figures."""
    if "snr" not in figures:
        return True
    return bool(figures["amplitudes_applied"]) or figures["phase_significance"] > SIGNIFICANT
