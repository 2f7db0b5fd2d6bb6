"""Users with tokens of their own, who make runs of several steps, steer them, and delete them.

A request that may be refused is recorded with its intent, which tells the judge what is allowed.
One that got no answer may yet arrive, so nothing here counts on it having failed.
"""

import itertools
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from random import Random
from types import ModuleType

import numpy as np
from xxhash import xxh3_128_hexdigest as digest

from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.state.runs import Runs
from tests.audit import nights
from tests.audit.users import POINTING, Line, Load, upload

IMAGE = {"size": nights.SIZE, "pixel": nights.PIXEL}
WEIGHTINGS = (
    {},
    {"scheme": "uniform"},
    {"scheme": "briggs", "robust": -0.5},
    {"scheme": "briggs", "robust": 0.5, "taper": 3 * nights.PIXEL, "min_uvw_metres": 500},
)
SELECTIONS = {}, {}, {"windows": [1]}, {"channels": [2, 7]}, {"dumps": [2, 4], "channels": [0, 4]}
PATIENCE_SECONDS = 150
"""For a pause or a drain to take effect while other faults go on."""


class Team(Load):
    """The plain imagers and the archive, with astronomers and a clerk beside them."""

    def start_team(self, seed: int, astronomers: int) -> None:
        """Each astronomer takes the kinds of work in turn, and begins with another."""
        self.kept: list[str] = []
        self.deleted: list[str] = []
        """Folders of the store."""
        self.rival = self.enrol("rival", {"max_bytes": 1000})
        for number in range(astronomers):
            token = self.enrol(f"user{number}", {"share": 1 + number % 2})
            seeds = itertools.count(seed * 10**6 + 500_000 + number * 1002, 2)
            self.employ(partial(_observe, self, token), seeds)
        self.employ(self._revoke, itertools.count())

    def drain(self, dice: Random, kill: Callable[[str], None]) -> str:
        """A fault: take some node out, and put it back."""
        nodes = self.insist("GET", "/nodes")["answer"]
        if not nodes:
            return "no-node-to-drain"
        node = dice.choice(nodes + [each for each in nodes if each["leader"]])
        self.take_out(node["name"], dice, kill)
        return "drain-leader" if node["leader"] else "drain-node"

    def upgrade(self, dice: Random, nodes: list[str], restart: Callable[[str], None]) -> None:
        """A fault: `restart` each node with a new build, and note when the leader's changes."""
        seen, build = time.monotonic(), self._leading_build()
        for node in nodes:
            self.take_out(node, dice, restart, force=True)
            if (latest := self._leading_build()) != build:
                self.record.note("upgraded", start=seen, build=latest)
            seen, build = time.monotonic(), latest

    def _leading_build(self) -> str:
        while True:
            for node in self.insist("GET", "/nodes")["answer"]:
                if node["leader"]:
                    return node["build"]
            time.sleep(0.3)

    def take_out(
        self, node: str, dice: Random, kill: Callable[[str], None], force: bool = False
    ) -> None:
        """Drain a node as the runbook says, `kill` it unless that is refused, and undrain it."""
        path, deadline = f"/nodes/{node}/drain", time.monotonic() + PATIENCE_SECONDS
        line = self.insist("PUT", path + "?force=true" * force, intent="steer")
        if line["status"] == 200:
            while line["answer"]["state"] == "draining" and time.monotonic() < deadline:
                time.sleep(0.3)
                line = self.insist("GET", path)
            self.record.note("waited", promise="drains end", kept=time.monotonic() < deadline)
            kill(node)
            time.sleep(dice.choice([1, 8]))
        self.insist("DELETE", path)

    def read_products(self, run: str) -> None:
        path = f"/runs/{run}"
        status = self.insist("GET", path)["answer"]
        self.insist("POST", f"{path}/verify")
        for product in status["products"]:
            self.read_image(run, product)
        if status["planes"]:
            finished = self.insist("GET", f"{path}/planes")["answer"]["finished"]
            for dump in finished if status["kind"] == "dynspec" else ():
                self.insist("GET", f"{path}/spectra/{dump}")
        for step in status["steps"]:
            if step["kind"] in ("survey", "outliers") and step["progress"] >= 1:
                self.insist("GET", f"{path}/manifest?product={step['name']}")
        for table in status["gain_tables"]:
            for index in range(
                self.insist("GET", f"{path}/gains?product={table}")["answer"]["tiles"]
            ):
                self.insist("GET", f"{path}/gains/{index}?levels=true&product={table}")
        if status["kind"] == "selfcal":
            self._note_levels(run)

    def _note_levels(self, run: str) -> None:
        """Note the steps that were told to judge rows by a solve's levels, as no status does."""
        while True:
            with suppress(UnavailableError):
                steps = Runs(self._catalog, self._store).get(run).steps
                names = [step.name for step in steps if step.operation.get("levels_hold")]
                self.record.note("levels", run=run, steps=names)
                return
            time.sleep(0.3)

    def read_image(self, run: str, product: str) -> None:
        manifest = self.insist("GET", f"/runs/{run}/manifest?product={product}")["answer"]
        for index in np.flatnonzero(manifest["image"]["tiles"]):
            self.insist("GET", f"/runs/{run}/tiles/{index}?product={product}")

    def spoil_scratch(self, run: str, dice: Random) -> bool:
        """A fault: the store loses or damages an object of a cube's scratch, if it has one yet."""
        with suppress(SkyfacetError):
            if keys := sorted(self._store.keys(f"runs/{run}/pieces/")):
                data = bytearray(self._store.get(key := dice.choice(keys)))
                data[dice.randrange(len(data))] ^= 0x10
                self.record.note("spoilt", run=run)
                self._store.put(key, data) if dice.random() < 0.5 else self._store.delete(key)
            return bool(keys)
        return True

    def enrol(self, name: str, settings: Line) -> str:
        return self._enrol(name, settings)["token"]

    def _enrol(self, name: str, settings: Line) -> Line:
        """Return a token and its id. An unanswered request may make another, even later."""
        self.insist("PUT", f"/users/{name}", settings)
        return self.insist("POST", f"/users/{name}/tokens", {})["answer"]

    def _revoke(self, number: int) -> None:
        """Every API process that will answer has just seen the token."""
        path = f"/users/guest{number}"
        issued = self._enrol(f"guest{number}", {})
        token, id = issued["token"], issued["id"]
        listed = [each["id"] for each in self.insist("GET", f"{path}/tokens")["answer"]]
        self.record.note("waited", promise="issued tokens are listed", kept=id in listed)
        for url in self.urls * 2:
            self.ask("GET", "/whoami", url, token=token)
        self.insist("DELETE", f"{path}/tokens/{id}" if number % 2 else path)
        for method, route, body in (("POST", f"{path}/tokens", {}), ("GET", "/whoami", None)):
            for url in self.urls:
                self.ask(method, route, url, body, token=token, intent="revoked")
            time.sleep(2)

    def _read_everything(self) -> None:
        self.last_looks += [partial(self.read_products, run) for run in self.kept]
        super()._read_everything()
        for run in self.kept:
            self.record.note(
                "tiles", run=run, stored=len(list(self._store.keys(f"runs/{run}/tiles/")))
            )
        deadline = time.monotonic() + 30
        for folder in self.deleted:
            while (left := list(self._store.keys(folder))) and time.monotonic() < deadline:
                time.sleep(1)
            self.record.note("waited", promise="deleting frees the space", kept=not left, left=left)


def _observe(team: Team, token: str, seed: int) -> None:
    Astronomer(team, token, seed).work()


class Astronomer:
    """One observation's life: ingest, a run or two, and deletion."""

    NIGHTS: ModuleType = nights
    TERMS: int | None = 1  # of the models that it cleans; None leaves them to the service
    REFINED = False  # whether its self-calibration solves for chains of gains

    def __init__(self, team: Team, token: str, seed: int) -> None:
        self._team, self._seed, self._dice = team, seed, Random(seed)
        self._insist = partial(team.insist, token=token)
        self.uploads_in_doubt: dict[str, int] = {}
        """By the checksum of a body: the tries that may yet store it."""
        self._model, self._id = f"s{seed}", self._ingest(seed)
        self._observation = f"/observations/n{seed}/sealed?id={self._id}"

    def work(self) -> None:
        self.upload_model(self._model)
        programmes = self._programmes()
        *first, last = programmes[self._seed // 2 % len(programmes)]()
        runs = [f"t{self._seed}-{number}" for number in range(len(first) + 1)]
        needs = [self._observation]
        for run, request in zip(runs, first, strict=False):
            self.submit(run, request)
            self._follow(run, [])
        if self._model in map(last.get, ("subtract", "model", "continue_from")):
            needs.append(f"/models/{self._model}")
        needs += [f"/runs/{run}" for run in runs[-2:-1]]
        if self._dice.random() < 0.3:
            self._team.spawn(self._delete_soon, self._dice.choice(needs), runs[-1])
        accepted = self.submit(runs[-1], last, intent="race")
        if accepted:
            self._follow(runs[-1], needs)
        keep = not accepted or self._dice.random() < 0.6
        self._tidy(runs[:-1] if keep else runs)
        self._insist("DELETE", f"/models/{self._model}")
        self._team.deleted.append(f"models/{self._model}/")
        if accepted and keep:
            self._team.kept.append(runs[-1])

    def _programmes(self) -> list[Callable[[], list[Line]]]:
        return [self._imaging, self._solving, self._cleaning, self._branching]

    def _imaging(self) -> list[Line]:
        dice, request = self._dice, self._invert()
        request |= {"psf": dice.random() < 0.5, "channels_out": dice.choice([1, 1, 2, 3])}
        if dice.random() < 0.3:
            self._ingest(self._seed + 1)
            request["combined"] = [f"n{self._seed + 1}"]  # which has the same dumps and antennas
            request["selection"] = request["selection"] | {"independent": True}
        return [request | {"subtract": dice.choice([None, self._model])}]

    def _solving(self) -> list[Line]:
        dice = self._dice
        calibration = {"mode": dice.choice(["phase", "amplitude"]), "bands": dice.choice([1, 2])}
        calibration["seconds"] = dice.choice([0, 20])
        solve = {"kind": "solve", "model": self._model, "calibration": calibration}
        solve["residual"] = dice.random() < 0.5
        return [solve, self._invert() | {"gains": f"t{self._seed}-0"}]

    def _cleaning(self) -> list[Line]:
        cleaning = {"niter": self._dice.choice([60, 300]), "nmiter": 4, "gain": 0.3, "mgain": 0.6}
        cleaning |= {"threshold": self._dice.choice([0, 0.3]), "spectral_terms": self.TERMS}
        return [self._invert() | {"cleaning": cleaning}]

    def _branching(self) -> list[Line]:
        """Self-calibration, and then a branch from its first cycle, perhaps with other weights."""
        dice, cleaning = self._dice, {"niter": 80, "nmiter": 2, "gain": 0.3, "mgain": 0.6}
        cleaning["spectral_terms"] = self.TERMS
        cycles = [
            {
                "refined": self.REFINED,
                "cleaning": cleaning | {"nmiter": dice.choice([1, 2])},
                "calibration": {"mode": mode, "min_snr": 0},
                "fused": dice.random() < 0.5,
            }
            for mode in ("phase", "amplitude")
        ]
        if dice.random() < 0.3:  # every gain is flagged, so the cycle is left out
            cycles[1] |= {"calibration": {"min_snr": 1e9}, "adaptive": False, "refined": False}
        trunk = self._invert() | {"kind": "selfcal", "cleaning": cleaning, "cycles": cycles[:1]}
        trunk["strategy"] = {} if self.REFINED and cycles[1]["refined"] else {"outliers": 0}
        branch = trunk | {"cycles": cycles[1:], "parent": {"run": f"t{self._seed}-0", "cycle": 1}}
        return [trunk, branch | dice.choice([{}, {"weighting": dice.choice(WEIGHTINGS)}])]

    def _invert(self) -> Line:
        weighting, selection = map(self._dice.choice, (WEIGHTINGS, SELECTIONS))
        return {"kind": "invert", "image": IMAGE, "weighting": weighting, "selection": selection}

    def _ingest(self, seed: int) -> str:
        new = {"fingerprint": str(seed), "pointing": POINTING, "contents": self.NIGHTS.CONTENTS}
        return self._send_observation(f"n{seed}", new, self.NIGHTS.night(seed))

    def _send_observation(self, name: str, new: Line, chunks: list[nights.Samples]) -> str:
        """Open, fill and seal an observation, and return its id."""
        path = f"/observations/{name}"
        id = self._insist("PUT", path, {"owner": "x"} | new)["answer"]["id"]
        for parcel in np.split(np.arange(len(chunks)), 3):
            body = b"".join(nights.encode(chunks[index]) for index in parcel)
            indices = "".join(f"&index={index}" for index in parcel)
            sent = self._insist("PUT", f"{path}/chunks?id={id}{indices}", body)
            self.uploads_in_doubt[digest(body)] = sent["in_doubt"]
        self._insist("POST", f"{path}/seal?id={id}", {"chunks": len(chunks)})
        return id

    def upload_model(self, id: str) -> Line:
        return upload(self._insist, id, IMAGE, nights.sources(self._seed))

    def submit(self, run: str, request: Line, intent: str = "") -> bool:
        options = {"facets": self._dice.choice([4, 9]), "checkpoint_seconds": 0.2}
        request = {"owner": "x", "observation": f"n{self._seed}", "options": options} | request
        if request["kind"] == "mosaic":
            del request["observation"]
        return self._insist("PUT", f"/runs/{run}", request, intent=intent)["status"] == 200

    def _delete_soon(self, path: str, run: str) -> None:
        """At about the moment when the run that needs it is being planned and committed."""
        time.sleep(self._dice.uniform(0, 0.3))
        self._insist("DELETE", path, intent=f"needed by {run}")

    def _follow(self, run: str, needs: list[str]) -> None:
        """`needs` are what to try deleting meanwhile. With none, the run is not cancelled."""
        path, dice, team = f"/runs/{run}", self._dice, self._team
        acts = [self._pause, self._trespass, self._reorder]
        acts += [partial(self._delete_soon, need) for need in needs]
        acts += [self._cancel] * (bool(needs) and dice.random() < 0.15)
        agenda = sorted((dice.uniform(-0.1, 1.1), place) for place in range(len(acts)))
        team.awaited.add(run)
        while (status := self._insist("GET", path)["answer"])["state"] in ("queued", "running"):
            if status["paused"]:
                self._insist("POST", f"{path}/resume", intent="steer")
            elif agenda and agenda[0][0] <= (status["progress"] or 0):
                acts[agenda.pop(0)[1]](run)
            self._peek(run, status)
            time.sleep(0.3)
        team.awaited.remove(run)
        team.read_products(run)

    def _peek(self, run: str, status: Line) -> None:
        if steps := [step["name"] for step in status["steps"] if step["kind"] != "density"]:
            product = self._dice.choice(steps)
            self._insist("GET", f"/runs/{run}/manifest?product={product}", intent="early")

    def _pause(self, run: str) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        self._insist("POST", f"/runs/{run}/pause", intent="steer")
        while time.monotonic() < deadline:
            status = self._insist("GET", f"/runs/{run}")["answer"]
            if not status["paused"] or "resume" in (status["live"] or {}).get("waiting_for", ""):
                break
            time.sleep(0.3)
        kept = time.monotonic() < deadline
        self._team.record.note("waited", promise="paused runs rest", kept=kept, run=run)
        time.sleep(self._dice.choice([0, 3]))

    def _cancel(self, run: str) -> None:
        self._insist("POST", f"/runs/{run}/cancel", intent="steer")

    def _reorder(self, run: str) -> None:
        priority = self._dice.choice(["low", "high"])
        self._insist("POST", f"/runs/{run}/prioritise?priority={priority}", intent="steer")

    def _trespass(self, run: str) -> None:
        request = self._invert() | {"owner": "x", "observation": f"n{self._seed}"}
        trespass = partial(self._team.insist, token=self._team.rival, intent="trespass")
        trespass("POST", f"/runs/{run}/{self._dice.choice(['cancel', 'pause', 'resume'])}")
        trespass("DELETE", f"/runs/{run}")
        trespass("PUT", "/nodes/node0/drain")
        trespass("PUT", f"/runs/over{run}", request, intent="beyond a quota")

    def _tidy(self, runs: list[str]) -> None:
        """A run that is kept must outlive all that it was made from."""
        for run in reversed(runs):
            self._insist("DELETE", f"/runs/{run}")
            self._insist("GET", f"/runs/{run}", intent="deleted")
        self._insist("DELETE", self._observation)
        self._insist("GET", f"/observations/n{self._seed}", intent="deleted")
        self._team.deleted += [f"observations/{self._id}/", *(f"runs/{run}/" for run in runs)]
