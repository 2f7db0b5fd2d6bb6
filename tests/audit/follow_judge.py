"""The promises about a run that follows an ingest: all of it after the seal, or else nothing."""

import re
from collections.abc import Iterator
from functools import partial

import numpy as np

from tests.audit.cube_judge import CubeJudge
from tests.audit.expected import Data
from tests.audit.judge import Case
from tests.audit.team_judge import NO_MODEL
from tests.audit.users import Line


class FollowJudge(CubeJudge):
    def _cases(self) -> Iterator[Case]:
        yield from super()._cases()
        for method, path in list(self._routes):
            if method == "PUT" and re.fullmatch(r"/runs/f\d+-0", path) and self._got("PUT", path):
                yield partial(self._judge_follower, path, self._routes[method, path][0]["sent"])

    def _judge_follower(self, path: str, request: Line) -> None:
        statuses = self._statuses_move_on(path)
        last = statuses[-1]["answer"]
        seals = self._routes["POST", f"/observations/{request['observation']}/seal"]
        ends = last["state"] == "complete" if seals else "abandoned" in (last["error"] or "")
        self._hold(ends, "runs end", last)
        self.evidence[f"{last['state']} followers"] += 1
        self.evidence["batches"] += sum(s["name"].startswith("batch-") for s in last["steps"])
        results = [each for each in statuses if each["answer"]["products"]]
        results += self._got("GET", f"{path}/manifest") + self._got("GET", f"{path}/tiles/0")
        sealed = min((each["start"] for each in seals), default=np.inf)
        early = [each for each in results if each["end"] < sealed or "=batch" in each["path"]]
        self._hold(not early, "a follower gives out no image of a part", early[:1])
        stored = sum(e["stored"] for e in self._events["tiles"] if path == f"/runs/{e['run']}")
        if last["state"] == "complete":
            self._pass_is_right(path, last["steps"][-1], Data(request, None), NO_MODEL, [None])
            for verdict in self._got("POST", f"{path}/verify"):
                self._hold(not verdict["answer"]["problems"], "complete runs verify", verdict)
            named = len(self._stored(path, "image")["tiles"])
            self._hold(stored <= named, "only products take space", (path, stored, named))
