"""The promises about several senders, chunks that are cut into parts, rays, and regrouping."""

import re
from collections.abc import Iterator
from fractions import Fraction
from functools import partial

import numpy as np
from xxhash import xxh3_128_hexdigest as digest

from tests.audit import pushes, sky
from tests.audit.judge import MISHAPS, Case
from tests.audit.team_judge import TeamJudge
from tests.audit.users import Line


class PushJudge(TeamJudge):
    def _cases(self) -> Iterator[Case]:
        yield from super()._cases()
        yield partial(self._count_cut_chunks)
        for method, path in list(self._routes):
            named = re.fullmatch(r"/observations/p(\d+)/seal", path)
            if named and self._got(method, path):
                yield partial(self._judge_push, int(named[1]))

    def _count_cut_chunks(self) -> None:
        for plan in self._got("POST", "/plans"):
            self.evidence["pushed chunks cut into parts"] += int(plan["answer"]["cut_chunks"])

    def _judge_push(self, seed: int) -> None:
        path = f"/observations/p{seed}"
        chunks, bodies = self._deliveries_agree(path, seed)
        self._pushed_chunks_are_kept(path, bodies)
        sent = pushes.in_order(list(map(pushes.decode, bodies)))
        for seal in self._got("POST", f"{path}/seal"):
            exact = _counts(sent, len(chunks)).items() <= seal["answer"]["accepted"].items()
            self._hold(exact, "a seal counts every sender's chunks", seal)
        for name in (f"p{seed}", f"q{seed}"):
            for kind in ("regroup", "invert", "predict"):
                if self._got("PUT", run := f"/runs/{name}-{kind}"):
                    self._judge_pushed_run(run, seed, chunks, sent)

    def _deliveries_agree(self, path: str, seed: int) -> tuple[list[sky.Samples], list[bytes]]:
        """Return the chunks that were sent and their bytes, in the order of their indices."""
        placed, numbers = {}, set()
        for sender, (window, _) in enumerate(pushes.SENDERS):
            told = [each["answer"] for each in self._got("PUT", f"{path}/senders/{sender}")]
            for line in self._got("GET", f"{path}/progress"):
                told += [each for each in line["answer"]["deliveries"] if each["sender"] == sender]
            self._hold(all(each == told[0] for each in told), "a sender keeps its indices", told)
            numbers.add((window, number := told[0]["window_numbers"]["0"]))
            for index, chunk in enumerate(pushes.sender_file(seed, sender), told[0]["first_chunk"]):
                placed[index] = chunk, chunk.encode_for(number)
        apart = sorted(placed) == list(range(pushes.CHUNKS))
        self._hold(apart, "senders' indices neither overlap nor leave gaps", path)
        distinct = len(numbers) == len({number for _, number in numbers}) == len(pushes.WINDOWS)
        self._hold(distinct, "each window has one number of its own", (path, numbers))
        return [placed[i][0] for i in sorted(placed)], [placed[i][1] for i in sorted(placed)]

    def _pushed_chunks_are_kept(self, path: str, bodies: list[bytes]) -> None:
        for line in self._got("GET", f"{path}/progress"):
            puts = [p for p in self._got("PUT", f"{path}/chunks", 204) if p["end"] < line["start"]]
            listed = {index for run in line["answer"]["received"] for index in range(*run)}
            self._hold(_indices(puts) <= listed, "accepted chunks stay listed", line)
        for seal in self._got("POST", f"{path}/seal"):
            puts = [p for p in self._routes["PUT", f"{path}/chunks"] if p["start"] < seal["end"]]
            self._hold(len(_indices(puts)) == len(bodies), "a seal waits for every chunk", seal)
        for index, body in enumerate(bodies):
            reads = {line["answer"] for line in self._got("GET", f"{path}/chunks/{index}")}
            self._hold(reads == {digest(body)}, "accepted chunks read back", (path, index))

    def _judge_pushed_run(
        self, path: str, seed: int, chunks: list[sky.Samples], sent: np.ndarray
    ) -> None:
        last = self._statuses_move_on(path)[-1]["answer"]
        self._hold(last["state"] == "complete", "runs end", last)
        if last["state"] != "complete":
            return
        kind, of_copy = last["kind"], last["observation"].startswith("q")
        self.evidence[f"{kind}s of {'copies' if of_copy else 'pushed observations'}"] += 1
        self.evidence["regroups with a shuffle"] += last["steps"][0]["kind"] == "scatter"
        for mishap in MISHAPS:
            self.evidence[f"pushed runs with {mishap}"] += last["statistics"].get(mishap, 0) > 0
        for verdict in self._got("POST", f"{path}/verify"):
            self._hold(not verdict["answer"]["problems"], "complete runs verify", verdict)
        count = self._got("GET", f"/observations/{last['observation']}")[-1]["answer"]["accepted"]
        right = _counts(sent, count["chunks"] if of_copy else len(chunks))
        if kind == "predict":
            del right["exact_weight_sum"]
        for manifest in self._got("GET", f"{path}/manifest"):
            counted = manifest["answer"]["counted"]
            exact = counted and all(right.items() <= each.items() for each in counted)
            self._hold(bool(exact), "counts are exact", (path, counted, right))
        if kind == "regroup":
            self._copy_is_whole(f"/observations/q{seed}", sent)
        elif kind == "predict":
            self._pushed_predictions_are_whole(path, seed, last["chunks"], sent)
        else:
            y, x = sky.telling_pixels(seed, sky.SIZE, 60)
            dirty = sky.dirty(chunks, sky.SIZE, sky.PIXEL, y, x)
            self._close("pushed invert", path, self._image(path)[y, x], dirty)

    def _copy_is_whole(self, path: str, sent: np.ndarray) -> None:
        """From the first moment at which it is seen sealed, it has every sample exactly once."""
        looks = self._got("GET", path)
        sealed = [each["answer"] for each in looks if each["answer"]["state"] == "sealed"]
        same = sealed and sealed[0] == sealed[-1] == looks[-1]["answer"]
        self._hold(bool(same), "a copy is sealed once and for all", path)
        if sealed and (
            chunks := self._same_chunks(f"{path}/chunks", sealed[0]["accepted"]["chunks"])
        ):
            self._hold(np.array_equal(pushes.in_order(chunks), sent), "copies are exact", path)

    def _same_chunks(self, folder: str, count: int) -> list[np.ndarray]:
        """Return the chunks, or none unless each was read and was the same every time."""
        reads = [self._got("GET", f"{folder}/{index}") for index in range(count)]
        same = all(len({line["answer"] for line in each}) == 1 for each in reads)
        self._hold(same, "chunks of copies and predictions stay the same", folder)
        return [pushes.decode(self._body(each[0])) for each in reads] if same else []

    def _pushed_predictions_are_whole(
        self, path: str, seed: int, count: int, sent: np.ndarray
    ) -> None:
        listings = self._got("GET", f"{path}/predicted")
        for index in range(count):
            there = self._got("GET", f"{path}/predicted/{index}")
            there += [each for each in listings if index in each["answer"]]
            absent = self._got("GET", f"{path}/predicted/{index}", 404)
            absent += [each for each in listings if index not in each["answer"]]
            first = min((each["end"] for each in there), default=np.inf)
            stays = all(each["start"] < first for each in absent)
            self._hold(stays, "predicted chunks stay the same", (path, index))
        if not (chunks := self._same_chunks(f"{path}/predicted", count)):
            return
        got, places = pushes.in_order(chunks), ["window", "row", "channel", "frequency", "uvw"]
        placed = all(np.array_equal(got[name], sent[name]) for name in places)
        self._hold(placed, "predictions name their rows and channels", path)
        if placed:
            pieces = np.array_split(sent["uvw"] * sent["frequency"][:, None], 32)
            rows = (sky.Samples(each, np.ones(1), *np.zeros((2, 0))) for each in pieces)
            model = sky.sources(seed, sky.SIZE)
            right = np.concatenate([sky.predicted(r, sky.SIZE, sky.PIXEL, *model) for r in rows])
            self._close("pushed predict", path, got["value"], right[:, 0])


def _counts(samples: np.ndarray, chunks: int) -> Line:
    """The weights are eighths, so their sum is exact however the samples are grouped."""
    weight = Fraction(samples["weight"].sum(dtype="f8"))
    return {"chunks": chunks, "visibilities": len(samples), "exact_weight_sum": str(weight)}


def _indices(puts: list[Line]) -> set[int]:
    return {int(index) for put in puts for index in re.findall(r"index=(\d+)", put["path"])}
