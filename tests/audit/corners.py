"""Ways to break a promise that reading the code suggested, and that chance would seldom find."""

import signal
import time
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from random import Random

import numpy as np

from skyfacet.science.calibration.selfcal import default_cycles
from tests.audit import calibrators, sky
from tests.audit.outsider import Outsider, send
from tests.audit.team import IMAGE, Astronomer, Team
from tests.audit.users import POINTING, Line, Record

CLEANING = {"kind": "invert", "image": IMAGE, "cleaning": {"nmiter": 30, "mgain": 0.05}}
BULKY_CHUNKS = 150
"""More than all the gridders together have memory to write from."""


class Corners:
    def __init__(self, folder: Path, seed: int) -> None:
        self._outsider, self._seed = Outsider(folder / "home"), seed
        self._record, self._kept = Record(folder), True

    def try_everything(self) -> bool:
        self._outsider.up()
        try:
            self._team = Team(self._record, *self._outsider.access())
            self._user = Astronomer(self._team, "", self._seed)
            self._an_unfinished_run_is_no_model()
            self._an_id_is_never_used_again()
            self._a_cycle_that_solves_for_more_is_not_left_out()
            self._a_large_predict_outlasts_its_store()
            self._losing_a_facet_as_cleaning_begins_spares_a_drain()
            self._the_largest_run_that_is_accepted_ends()
        finally:
            self._outsider.kill_everything()
        return self._kept

    def _hold(self, kept: bool, promise: str, detail: object) -> None:
        self._kept &= kept
        print("kept  " if kept else "BROKEN", promise, detail, flush=True)

    def _ask(self, method: str, path: str) -> Line:
        return self._team.insist(method, path)["answer"]

    def _within(self, seconds: float, path: str, condition: Callable[[Line], object]) -> bool:
        deadline = time.monotonic() + seconds
        while not condition(self._ask("GET", path)):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.02)
        return True

    def _an_unfinished_run_is_no_model(self) -> None:
        self._user.submit("cut", dict(CLEANING))
        self._within(60, "/runs/cut", lambda status: "model-1" in status["products"])
        self._ask("POST", "/runs/cut/cancel")
        accepted = self._user.submit("heir", {"kind": "predict", "model": "cut"})
        self._hold(not accepted, "a model must be a complete run", "a cancelled cleaning")
        self._ask("POST", "/runs/heir/cancel")

    def _an_id_is_never_used_again(self) -> None:
        self._ask("DELETE", "/runs/cut")
        line = self._user.upload_model("cut")
        self._hold(line["status"] == 409, "a deleted run's id is never a model's", line["status"])

    def _a_cycle_that_solves_for_more_is_not_left_out(self) -> None:
        """Phases have done all that they can, and the next cycle differs only in its solve."""
        first, _, last = (asdict(cycle) | {"thin": False} for cycle in default_cycles())
        cycles = [first, last | {"calibration": last["calibration"] | {"mode": "phase"}}, last]
        request = {"kind": "selfcal", "image": calibrators.IMAGE, "cycles": cycles}
        calibrators.Calibrator(self._team, "", self._seed + 1).submit("more", request)
        self._within(300, "/runs/more", lambda status: status["finished"])
        status = self._ask("GET", "/runs/more")
        noises = {cycle["name"]: cycle["noise"] for cycle in status["cycles"]}
        # The first solve of cycle 3 may share a pass with its residual.
        solved = bool({"gains-3-1", "residual-3-1"} & set(status["gain_tables"]))
        solved &= noises["final"] < noises["2"] / 3
        self._hold(solved, "each cycle solves for what it is asked to", noises)

    def _a_large_predict_outlasts_its_store(self) -> None:
        """Its chunks are made in memory that is used again, while writes fail and gridders die."""
        seed, team, dice = self._seed, self._team, Random(self._seed)
        model = [each[:2] for each in sky.sources(seed, sky.SIZE)]
        team.upload(seed, *model)
        new = {"owner": "x", "fingerprint": "bulky", "pointing": POINTING}
        query = "?id=" + team.insist("PUT", path := "/observations/bulky", new)["answer"]["id"]
        for index in range(BULKY_CHUNKS):
            team.insist("PUT", f"{path}/chunks/{index}{query}", sky.bulky(seed, index).encode())
        team.insist("POST", f"{path}/seal{query}", {"chunks": BULKY_CHUNKS})
        request = {"kind": "predict", "owner": "x", "observation": "bulky", "model": f"m{seed}"}
        team.insist("PUT", "/runs/bulky", request)
        outages, deadline = 0, time.monotonic() + 300
        while not self._ask("GET", "/runs/bulky")["finished"] and time.monotonic() < deadline:
            if self._outsider.lose_store_while_writing("bulky", dice):
                outages += 1
        state = self._ask("GET", "/runs/bulky")["state"]
        self._hold(outages > 1 and state == "complete", "a predict outlasts its store", outages)
        worst = 0.0
        for index in range(BULKY_CHUNKS * (state == "complete")):
            body = (
                self._record.folder / "bodies" / self._ask("GET", f"/runs/bulky/predicted/{index}")
            )
            right = sky.predicted(sky.bulky(seed, index), sky.SIZE, sky.PIXEL, *model)
            miss = abs(sky.decode_values(body.read_bytes()) - right).max()
            worst = np.maximum(worst, miss / abs(model[2]).sum())
            body.unlink()
        self._hold(worst <= 1e-6, "every sample of it is right", worst)
        self._ask("DELETE", "/runs/bulky")

    def _the_largest_run_that_is_accepted_ends(self) -> None:
        """Its record grows with every step. Here it is swollen by naming one window many times."""
        self._the_largest_ends(4)  # sub-bands, which are then steps
        self._the_largest_ends(8)  # and here planes

    def _the_largest_ends(self, sub_bands: int) -> None:
        request = {"kind": "invert", "image": IMAGE, "psf": True, "channels_out": sub_bands}
        request["weighting"] = {"scheme": "uniform"}
        request["options"] = {"facets": 9, "checkpoint_seconds": 0.2}  # the limit depends on them

        def refused(repeats: int, run: str = "") -> bool:
            selection = {"selection": {"windows": [0] * repeats}}
            trial = f"try{sub_bands}-{repeats}"
            accepted = self._user.submit(run or trial, request | selection)
            if accepted and not run:
                self._ask("POST", f"/runs/{trial}/cancel")
                self._ask("DELETE", f"/runs/{trial}")
            return not accepted

        sizes, run = range(1, 400_000, 50), f"vast{sub_bands}"
        limit = bisect_left(sizes, True, key=refused)
        refused(sizes[max(limit - 2, 0)], run)
        ended = self._within(120, f"/runs/{run}", lambda status: status["state"] == "complete")
        detail = sizes[limit - 1], self._ask("POST", f"/runs/{run}/cancel")
        self._hold(ended and limit < len(sizes), "an accepted run ends", detail)

    def _losing_a_facet_as_cleaning_begins_spares_a_drain(self) -> None:
        """The other facets wait for its survey, and it waits for a home that a drain withholds."""
        self._user.submit("stuck", dict(CLEANING))
        self._rest_before("stuck", "model")
        *others, leader = sorted(self._ask("GET", "/nodes"), key=lambda node: node["leader"])
        node = self._outsider.node_processes(others[0]["pid"])
        victims = [each for each in node if "FacetWorker" in "".join(each.cmdline())]
        send(victims, signal.SIGSTOP)
        self._ask("POST", "/runs/stuck/resume")
        time.sleep(1)
        self._ask("PUT", drain := f"/nodes/{leader['name']}/drain")
        time.sleep(1.5)
        send(victims, signal.SIGKILL)
        ended = self._within(90, drain, lambda answer: answer["state"] == "drained")
        self._hold(ended, "the leader's drain ends", self._ask("GET", "/runs/stuck")["live"])
        self._ask("DELETE", drain)
        self._ask("POST", "/runs/stuck/cancel")

    def _rest_before(self, run: str, kind: str) -> None:
        """Pause it again and again, until it rests with a step of this kind next."""
        path = f"/runs/{run}"
        for _ in range(100):
            self._ask("POST", f"{path}/pause")
            time.sleep(2.5)
            status = self._ask("GET", path)
            step = next(step for step in status["steps"] if step["name"] not in status["products"])
            if step["kind"] == kind and "resume" in (status["live"] or {}).get("waiting_for", ""):
                return
            self._ask("POST", f"{path}/resume")
            time.sleep(0.5)
        raise TimeoutError(f"Run {run} never rested before a step of kind {kind}.")
