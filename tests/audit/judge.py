"""Holds a record against the promises. The data are made again from the seeds in their names."""

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from fractions import Fraction
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from traceback import format_exc

import msgspec
import numpy as np
from xxhash import xxh3_128_digest
from xxhash import xxh3_128_hexdigest as digest

from tests.audit import sky
from tests.audit.features import features_of, outlasted
from tests.audit.users import Line

Case = partial[None]
"""A method of the judge, with the part of the record that it is to judge."""
Findings = tuple[list[str], Counter[str], dict[str, float]]
"""A case's problems, its evidence, and its worst errors."""

TOLERANCE = 1e-6
MISHAPS = (
    "facets_restored",
    "facets_moved",
    "facets_adopted",
    "units_adopted",
    "units_replayed",
    "units_from_logs",
)
"""Statistics which show that a fault landed inside a pass, and how the pass recovered."""

RANKS = {"queued": 0, "running": 1, "complete": 2, "failed": 2, "cancelled": 2}
EXPECTED_REFUSALS = (
    r"409 PUT /observations/o\d+/chunks/|409 GET /runs/\w+/(manifest|tiles)"
    r"|409 POST /runs/\w+/cancel|404 GET /runs/\w+/predicted/"
)
INTENTS = {
    "trespass": ("others' things are forbidden", {403}),
    "beyond a quota": ("quotas hold", {403, 404}),
    "revoked": ("revoked tokens are refused", {401}),
    "deleted": ("deleted things are gone", {404}),
    "needed": ("deleting is done or refused", {204, 409}),
    "steer": ("steering is done or refused", {200, 409}),
    "race": ("a run that races a deletion is accepted or refused", {200, 404, 409}),
    "early": ("a product is there or not", {200, 404, 409}),
    "early seal": ("a seal is done or refused", {200, 409}),
    "watch": ("a run is there or deleted", {200, 404}),
}
"""For each, a promise and the final answers that keep it."""


def made(status: Line) -> list[str]:
    """The images that a run has finished, whether or not it still keeps them."""
    kept = [product for product in status["products"] if ":" not in product]
    return kept + [step["name"] for step in status["steps"] if step["expired"]]


def _waits_for_plan(line: Line) -> bool:
    live = isinstance(line["answer"], dict) and line["answer"].get("live")
    return bool(live) and live["waiting_for"].startswith("its plan")


def read_record(path: Path) -> Iterator[Line]:
    """A run's statuses repeat most of each other, so the parts that are equal are kept once."""
    known: dict[bytes, object] = {}

    def shared(value: object) -> object:
        return known.setdefault(xxh3_128_digest(msgspec.json.encode(value)), value)

    with path.open() as file:
        for line in map(json.loads, file):
            if isinstance(status := line.get("answer"), dict) and "steps" in status:
                status["steps"] = list(map(shared, status["steps"]))
                line["answer"] = shared({sys.intern(k): shared(v) for k, v in status.items()})
            yield {sys.intern(key): value for key, value in line.items()}


_cases: list[Case] = []
"""Those of the judge at work, where the processes that it forks can find them."""


def _hear(number: int) -> Findings:
    return _cases[number].func.__self__.hear(_cases[number])


class Judge:
    """The record is judged case by case. A case that cannot be judged is a problem in itself."""

    def __init__(self, folder: Path, processes: int = 1) -> None:
        self._bodies = folder / "bodies"
        self.problems: list[str] = []
        self.evidence: Counter[str] = Counter()
        self.worst: defaultdict[str, float] = defaultdict(float)
        self._events = defaultdict(list)
        self._routes = defaultdict(list)
        for line in read_record(folder / "record.jsonl"):
            self._events[line["event"]].append(line)
            if line["event"] == "http":
                self._routes[line["method"], line["path"].partition("?")[0]].append(line)
        _cases[:] = self._cases()
        with (
            ProcessPoolExecutor(processes, get_context("fork"))
            if processes > 1
            else nullcontext() as pool
        ):
            findings = list((pool.map if pool else map)(_hear, range(len(_cases))))
        _cases.clear()
        self.problems, self.evidence, self.worst = [], Counter(), defaultdict(float)
        for problems, evidence, worst in findings:
            self.problems += problems
            self.evidence.update(evidence)
            for kind, error in worst.items():
                self.worst[kind] = max(self.worst[kind], error)

    def hear(self, case: Case) -> Findings:
        self.problems, self.evidence, self.worst = [], Counter(), defaultdict(float)
        try:
            case()
        except Exception:
            self.problems.append(f"{case.args[:1]} could not be judged: {format_exc(-3)}")
        return self.problems, self.evidence, self.worst

    def _cases(self) -> Iterator[Case]:
        yield partial(self._answers_are_documented)
        yield partial(self._notes_are_sound)
        yield partial(self._commands_are_sound)
        yield partial(self._count_what_faults_met)
        for method, path in list(self._routes):
            if method == "PUT" and (named := re.fullmatch(r"/observations/o(\d+)", path)):
                yield partial(self._chunks_are_kept, path, int(named[1]))
            if method == "PUT" and (named := re.fullmatch(r"/runs/([a-z]+)(\d+)", path)):
                yield partial(self._judge_run, path, named[1], int(named[2]))

    def _notes_are_sound(self) -> None:
        for wait in self._events["waited"]:
            self._hold(wait["kept"], wait["promise"], wait)
        for seen in self._events["saved"]:
            self._hold(seen["saved"] + 1e-9 >= seen["reported"], "progress is saved", seen)
        self.problems += [line["problem"] for line in self._events["trouble"]]
        sharded = {(line["run"], line["step"]) for line in self._events["sharded"]}
        self.evidence["sharded steps seen part saved"] = len(sharded)
        self.evidence["runs seen to wait for a worker's plan"] = len(
            {line["path"] for line in self._events["http"] if _waits_for_plan(line)}
        )
        self.evidence["faults during a predict"] = sum(
            any(run.startswith("predict") for run in line.get("runs", ()))
            for line in self._events["fault"]
        )

    def _count_what_faults_met(self) -> None:
        """Count the complete runs that were seen running both before a fault's end and after its
        start. They are judged elsewhere.
        """
        for (method, path), puts in list(self._routes.items()):
            seen = self._got("GET", path) if method == "PUT" and path.startswith("/runs/") else []
            running = [each["end"] for each in seen if each["answer"]["state"] == "running"]
            if not running or not any(each["answer"]["state"] == "complete" for each in seen):
                continue
            first, last = min(running), max(running)
            if any(each["start"] < last and first < each["end"] for each in self._events["fault"]):
                self.evidence.update(map(outlasted, features_of(puts[0]["sent"])))
            self.evidence["runs that outlasted a change of build"] += any(
                first < each["start"] and each["end"] < last for each in self._events["upgraded"]
            )
        squeezed = sum(each["runs"] for each in self._events["squeezed"])
        self.evidence["runs that ended with no room to spare"] = squeezed

    def _commands_are_sound(self) -> None:
        for line in self._events["command"]:
            self.evidence[
                f"{line['verb']} commands that " + ("failed" if line["code"] else "succeeded")
            ] += 1
            self._hold("Traceback" not in line["error"], "commands end with no traceback", line)
        for line in self._events["exported"]:
            error = min(line["new"], line["old"]) if line["code"] else line["new"]
            kind = "exported residual" if line["residual"] else "corrected column"
            self.worst[kind] = max(self.worst[kind], error)
            self._hold(error <= TOLERANCE, "an export is whole and right, or not made", line)
        targets = (line.get("target", "") for line in self._events["fault"])
        harmed = [key for each in targets for key in each.split(", ") if "/" in key]
        for line in self._events["scrubbed"]:
            known = [line["planted"], *harmed] if line["planted"] else harmed
            false = [each for each in line["problems"] if not any(key in each for key in known)]
            self._hold(not false, "a scrub finds no damage but what was done", false)
            if line["planted"]:
                found = any(line["planted"] in each for each in line["problems"])
                self._hold(found, "a scrub finds what is lost or damaged", line)

    def _hold(self, kept: bool, promise: str, detail: object) -> None:
        self.evidence[promise] += 1
        if not kept:
            self.problems.append(f"Not so that {promise}: {detail}")

    def _got(self, method: str, path: str, status: int = 200) -> list[Line]:
        return [line for line in self._routes[method, path] if line["status"] == status]

    def _body(self, line: Line) -> bytes:
        return (self._bodies / line["answer"]).read_bytes()

    def _answers_are_documented(self) -> None:
        self.evidence["requests"] = len(self._events["http"])
        for line in self._events["http"]:
            if line["status"] == 0:
                self.evidence["unanswered"] += 1
            elif line["status"] in (429, 503):
                self._hold(bool(line["retry_after"]), "refusals say when to retry", line)
            elif line["intent"]:
                promise, allowed = INTENTS[line["intent"].partition(" by ")[0]]
                self._hold(line["status"] in allowed, promise, line)
            elif line["status"] >= 300 and line["status"] != 408:
                expected = re.match(EXPECTED_REFUSALS, "{status} {method} {path}".format(**line))
                self._hold(bool(expected), "other refusals were asked for", line)

    def _chunks_are_kept(self, path: str, seed: int) -> None:
        acknowledged = {
            int(index): put["end"]
            for put in reversed(self._got("PUT", f"{path}/chunks", 204))
            for index in re.findall(r"index=(\d+)", put["path"])
        }
        for index, chunk in enumerate(sky.observation(seed)):
            own, route = digest(chunk.encode()), f"{path}/chunks/{index}"
            for put in self._routes["PUT", route]:
                if put["status"] in (204, 409):
                    kept = (put["status"] == 204) == (put["sent"] == own)
                    self._hold(kept, "repeats are accepted and rivals refused", put)
                if put["status"] == 204:
                    acknowledged.setdefault(index, put["end"])
            reads = [line["answer"] for line in self._got("GET", route)]
            self._hold(set(reads) == {own}, "accepted chunks read back", route)
        for listing in self._got("GET", f"{path}/chunks"):
            due = {index for index, moment in acknowledged.items() if moment < listing["start"]}
            self._hold(due <= set(listing["answer"]), "accepted chunks stay listed", listing)

    def _statuses_move_on(self, path: str) -> list[Line]:
        """Returns them in order. A paused run may be shown as queued, whatever it was."""
        statuses = self._got("GET", path) + self._got("PUT", path)
        for verb in ("cancel", "pause", "resume", "prioritise"):
            statuses += self._got("POST", f"{path}/{verb}")
        statuses.sort(key=lambda line: line["start"])
        answers, ends = [s["answer"] for s in statuses], np.array([s["end"] for s in statuses])
        marks = np.array([(a["progress"] or 0, RANKS[a["state"]], len(made(a))) for a in answers])
        harms = [s["start"] for s in self._events["fault"] if f"{path[1:]}/" in s.get("target", "")]
        spoilt = [s["end"] for s in self._events["spoilt"] if path == f"/runs/{s['run']}"]
        harms += spoilt
        # A run warns of lost scratch once the planes that do not need it have been made.
        tells = answers[-1]["state"] == "cancelled" or "scratch" in str(answers[-1]["warnings"])
        for line, mark in zip(statuses, marks, strict=True):
            answer, withheld = line["answer"], line["answer"]["progress"] is None
            warns = "redone" in str(answer["warnings"]) or (bool(spoilt) and tells)
            redoing = answer["lost_progress"] > 1e-9 and warns
            self._hold(withheld == redoing, "progress is null just while work is redone", line)
            damaged = min(harms, default=np.inf) < line["end"]
            self._hold(damaged or not withheld, "progress is null only after damage", line)
            state, slack = answer["state"], [withheld, answer["paused"], 0]
            onward = (marks[ends < line["start"]] <= mark + slack).all()
            final = mark[1] < 2 or state == answers[-1]["state"]
            whole = (mark[0] == 1) == (state == "complete")
            self._hold(onward and final and whole, "progress and state only move on", line)
        if self._got("GET", path, 404):
            deleted = min((s["start"] for s in self._routes["DELETE", path]), default=np.inf)
            early = [s for s in self._got("GET", path, 404) if s["end"] < deleted]
            self._hold(not early, "runs stay until they are deleted", early)
        return statuses

    def _judge_run(self, path: str, kind: str, seed: int) -> None:
        if not (statuses := self._statuses_move_on(path)):
            return
        last = statuses[-1]["answer"]
        cancelled = bool(self._got("POST", f"{path}/cancel"))
        self._hold(last["state"] == ("cancelled" if cancelled else "complete"), "runs end", last)
        self.evidence[f"{kind}s {last['state']}"] += 1
        unfinished = [s["start"] for s in statuses if s["answer"]["state"] != "complete"]
        for early in self._got("GET", f"{path}/manifest") + self._got("GET", f"{path}/tiles/0"):
            self._hold(early["end"] > max(unfinished, default=0), "results imply complete", early)
        chunks = [sky.shifted(each, sky.centre(seed))[0] for each in sky.observation(seed)]
        if kind == "predict":
            self._predictions_are_whole(path, seed, last["state"] == "complete")
        if last["state"] != "complete":
            return
        self._counts_are_exact(path, kind, chunks, last)
        self._work_is_kept(statuses, last)
        for mishap in MISHAPS:
            self.evidence[f"complete runs with {mishap}"] += last["statistics"][mishap] > 0
        if kind == "invert":
            self._image_is_right(path, seed, chunks)
        sizes = (line["size"] for line in self._events["weighed"] if line["run"] == last["id"])
        self.evidence["packed predicts"] += 0 < max(sizes, default=0) < 7 * last["visibilities"]

    def _counts_are_exact(self, path: str, kind: str, chunks: list[sky.Samples], last: Line):
        sent = {"chunks": len(chunks), "visibilities": sum(c.values.size for c in chunks)}
        if kind == "invert":
            weight = sum(np.broadcast_to(c.weights, c.values.shape).sum() for c in chunks)
            sent["exact_weight_sum"] = str(Fraction(weight))
        manifests = [line["answer"] for line in self._got("GET", f"{path}/manifest")]
        self._hold(bool(manifests) and manifests[0] == manifests[-1], "manifests stay", path)
        for counted in manifests[0]["counted"] if manifests else ():
            self._hold(sent.items() <= counted.items(), "counts are exact", (path, counted, sent))
        off_grid = sum(int((~chunk.on_grid(sky.PIXEL)).sum()) for chunk in chunks)
        self._hold(last["off_grid"] == off_grid, "off-grid samples are reported", (last, off_grid))
        for verdict in self._got("POST", f"{path}/verify"):
            self._hold(not verdict["answer"]["problems"], "complete runs verify", verdict)

    def _work_is_kept(self, statuses: list[Line], last: Line) -> None:
        """After a blackout, the coordinator that ends a run does less than all of it."""
        for blackout in self._events["blackout"]:
            saved = [s["answer"]["progress"] or 0 for s in statuses if s["end"] < blackout["start"]]
            later = [s["answer"]["progress"] or 0 for s in statuses if s["start"] > blackout["end"]]
            if max(saved, default=0) > 0.1 and min(later, default=1) < 1:
                figures = last["statistics"]
                less = figures["gridded_visibilities"] < last["visibilities"]
                self._hold(less or figures["facets_restored"] > 0, "crashed runs resume", last)
                self.evidence["resumed runs that gridded less than all"] += less

    def _reads(self, route: str, product: str | None) -> list[Line]:
        reads = self._got("GET", route)
        return [each for each in reads if not product or each["path"].endswith(f"={product}")]

    def _image(self, path: str, product: str | None = None) -> np.ndarray:
        stored = self._reads(f"{path}/manifest", product)[0]["answer"]["image"]
        side = stored["tile"]
        tiles = np.zeros((len(stored["tiles"]), side * side), "f4")
        for index in np.flatnonzero(stored["tiles"]):
            reads = self._reads(f"{path}/tiles/{index}", product)
            checksums = {each["answer"] for each in reads}
            self._hold(checksums == {stored["tiles"][index]}, "tiles match", path)
            tiles[index] = np.frombuffer(self._body(reads[0]), "<f4")
        across = -(-stored["geometry"]["size"] // side)
        return np.block(list(map(list, tiles.reshape(across, across, side, side))))

    def _image_is_right(self, path: str, seed: int, chunks: list[sky.Samples]) -> None:
        image = self._image(path)
        y, x = sky.telling_pixels(seed, sky.SIZE, 300)
        right = sky.dirty(chunks, sky.SIZE, sky.PIXEL, y, x)
        self._close("shifted " * bool(sky.centre(seed)) + "invert", path, image[y, x], right)

    def _predictions_are_whole(self, path: str, seed: int, complete: bool) -> None:
        listings, model = self._got("GET", f"{path}/predicted"), sky.model(seed)
        got, right = [], []
        for index, stored in enumerate(sky.observation(seed)):
            chunk, turns = sky.shifted(stored, sky.centre(seed))
            reads = self._got("GET", f"{path}/predicted/{index}")
            there = reads + [each for each in listings if index in each["answer"]]
            absent = self._got("GET", f"{path}/predicted/{index}", 404)
            absent += [each for each in listings if index not in each["answer"]]
            first = min((each["end"] for each in there), default=np.inf)
            stays = all(each["start"] < first for each in absent)
            same = len({each["answer"] for each in reads}) == (complete or bool(there))
            self._hold(stays and same, "predicted chunks stay the same", (path, index))
            if reads:
                got.append(sky.decode_values(self._body(reads[0])).ravel())
                right.append((sky.predicted(chunk, sky.SIZE, sky.PIXEL, *model) / turns).ravel())
        if any(each.any() for each in right):
            kind = "shifted " * bool(sky.centre(seed)) + "spectral " * sky.is_fine(seed) + "predict"
            self._close(kind, path, np.concatenate(got), np.concatenate(right))

    def _close(self, kind: str, path: str, out: np.ndarray, right: np.ndarray) -> None:
        error = sky.error(out, right)
        self.worst[kind] = max(self.worst[kind], error)
        self._hold(error <= TOLERANCE, f"{kind}s are within 1e-6", (path, error))
