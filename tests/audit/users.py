"""Users who speak plain HTTP to nodes chosen at random, and write down everything."""

import itertools
import json
import os
import random
import re
import ssl
import threading
import time
from base64 import b64decode
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import numpy as np
from xxhash import xxh3_128_hexdigest as digest

from skyfacet.catalog import Catalog
from skyfacet.errors import NotFoundError, SkyfacetError
from skyfacet.operations import shards_of
from skyfacet.planning import Plan
from skyfacet.state.records import Step, decode
from skyfacet.store import Store
from tests.audit import sky

POINTING = {"right_ascension": 1.0, "declination": -0.5, "frequency": 2.8e8, "bandwidth": 3e7}
IMAGE = {"size": sky.SIZE, "pixel": sky.PIXEL}
LAST_READERS = 8
Line = dict[str, Any]
NEEDS_FENCE = re.compile(
    r"DELETE |(PUT|POST|PATCH) /(users|nodes)/|POST /observations/[^/]+/seal$"
    r"|POST /runs/[^/]+/(cancel|pause|resume|prioritise)"
)


def upload(
    insist: Callable[..., Line],
    id: str,
    image: Line,
    sources: tuple[np.ndarray, np.ndarray, np.ndarray],
    centre: Sequence[float] | None = None,
    stokes: str = "I",
) -> Line:
    """Upload a model of one tile, or of one for each term if the fluxes are [term, source]."""
    (y, x, fluxes), size, tiles = sources, image["size"], []
    for term in np.atleast_2d(fluxes):
        pixels = np.zeros((size, size), "<f4")
        pixels[y, x] = term
        insist("POST", f"/models/{id}/tiles?tile={size}&dtype=float32", pixels.tobytes())
        tiles.append(digest(pixels.tobytes()))
    direction = dict(zip(("right_ascension", "declination"), centre or sky.DIRECTION, strict=True))
    pointing = POINTING | direction | {"stokes": stokes}
    new = {"geometry": image, "pointing": pointing, "tile": size, "dtype": "float32"}
    if fluxes.ndim > 1:
        new["terms"] = {"reference": sky.REFERENCE, "count": len(fluxes)}
    return insist("PUT", f"/models/{id}", new | {"tiles": tiles})


class Record:
    """One JSON line for each event. Binary answers are kept beside it, by checksum."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "bodies").mkdir(parents=True)
        self._file = (folder / "record.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()
        self.readers: list[Callable[[Line], None]] = []  # which are given each new line

    def note(self, event: str, **fields: Any) -> Line:
        line = {"event": event, "end": time.monotonic(), **fields}
        with self._lock:
            self._file.write(json.dumps(line) + "\n")
        for reader in self.readers:
            reader(line)
        return line

    def keep(self, body: bytes) -> str:
        path = self.folder / "bodies" / digest(body)
        with suppress(FileExistsError), path.open("xb") as file:
            file.write(body)
        return path.name


class Load:
    """Imagers, an archive that repeats itself, a watcher for each node, and a witness."""

    def __init__(
        self, record: Record, urls: Sequence[str], token: str, catalog: Catalog, store: Store
    ) -> None:
        self.record, self.urls, self._catalog, self._store = record, urls, catalog, store
        self.awaited: set[str] = set()
        self.midway = threading.Event()
        """Set whenever a run is seen to have saved some of its work, but not most."""
        self.aim = "(?!predict)"
        """The ids of the runs that set it."""
        self.last_looks: list[Callable[[], None]] = []
        """What users want to have read once more, when the faults have stopped."""
        trusted = ssl.create_default_context(cafile=os.environ.get("SKYFACET_CA_FILE"))
        self._http, self._token = httpx.Client(trust_env=False, verify=trusted), token
        self._stopping, self._stopped = threading.Event(), threading.Event()
        self._users: list[threading.Thread] = []
        self._observations: list[str] = []
        self._runs: list[str] = []
        self._durable: set[str] = set()

    @property
    def stopping(self) -> bool:
        return self._stopping.is_set()

    def start(self, seed: int, imagers: int) -> None:
        seeds = [itertools.count(seed * 10**6 + user * 10**3) for user in range(imagers + 1)]
        for each in seeds[1:]:
            self.employ(self._image, each)
        self.employ(self._archive, seeds[0])
        for url in self.urls:
            self.spawn(self._watch, url)

    def start_fine_imagers(self, seed: int, count: int) -> None:
        for user in range(count):
            self.employ(self._image, itertools.count(seed * 10**6 + sky.FINE_SEEDS + user * 1001))

    def finish(self, seconds: float) -> None:
        """Wait for the users, then read all that was ever accepted or made once more."""
        self._stopping.set()
        deadline = time.monotonic() + seconds
        for user in self._users:
            user.join(max(0, deadline - time.monotonic()))
        last_look = self.spawn(self._read_everything)
        last_look.join(seconds)
        if any(thread.is_alive() for thread in (*self._users, last_look)):
            self.record.note("trouble", problem=f"A user still waited after {seconds} s.")
        self._stopped.set()

    def ask(
        self,
        method: str,
        path: str,
        url: str,
        body: Any = None,
        seconds: float = 4,
        token: str = "",
        intent: str = "",
    ) -> Line:
        """One try, by default with the cluster's token. A status of 0 means that no answer came."""
        line: Line = {"start": time.monotonic(), "method": method, "path": path, "url": url}
        line |= {"intent": intent, "sent": body}
        headers, content = {"Authorization": f"Bearer {token or self._token}"}, {"json": body}
        if isinstance(body, bytes):
            line["sent"] = headers["Skyfacet-Checksum"] = digest(body)
            content = {"content": body}
        try:
            reply = self._send(line, headers, seconds, content)
        except httpx.HTTPError as error:
            return self.record.note("http", **line, status=0, answer=type(error).__name__)
        kind = reply.headers.get("content-type", "")
        binary = "octet" in kind
        text = reply.json() if "json" in kind and reply.content else reply.text[:200]
        line["answer"] = self.record.keep(reply.content) if binary else text
        line["retry_after"] = reply.headers.get("retry-after")
        return self.record.note("http", **line, status=reply.status_code)

    def _send(self, line: Line, headers: dict, seconds: float, content: dict) -> httpx.Response:
        """Send a request, with a fence where the documents demand one.

        Whoever is forbidden a fence sends the command without, so that its own refusal is judged.
        """
        request = partial(self._http.request, headers=headers, timeout=seconds)
        method, url, path = line["method"], line["url"], line["path"]
        if NEEDS_FENCE.match(f"{method} {path}"):
            line["unsent"] = True
            fence = request("POST", f"{url}/fences", params={"path": path.partition("?")[0]})
            if fence.is_success:
                headers["Skyfacet-Fence"] = fence.text
            elif fence.status_code not in (401, 403):
                return fence
            line["unsent"], line["start"] = False, time.monotonic()
        while (reply := request(method, url + path, **content)).status_code == 412:
            headers["Skyfacet-Fence"] = reply.headers["Skyfacet-Fence"]
        return reply

    def insist(self, method: str, path: str, body: Any = None, **manner: str) -> Line:
        """Repeat, as the documents allow, until the answer is final. Count the tries in doubt."""
        seconds, in_doubt = 4, 0
        while True:
            line = self.ask(method, path, random.choice(self.urls), body, seconds, **manner)
            if line["status"] not in (0, 408, 429, 503):
                return line | {"in_doubt": in_doubt}
            was_sent = line["answer"] != "ConnectError" and not line.get("unsent")
            in_doubt += line["status"] != 429 and was_sent
            seconds = min(seconds + 2 * (line["answer"] == "ReadTimeout"), 40)
            time.sleep(0.3)

    def upload_if_room(self, path: str, body: bytes) -> bool:
        """Repeat an upload until it is stored, or is refused for want of room."""
        while True:
            line = self.ask("PUT", path, random.choice(self.urls), body, 20)
            if line["status"] not in (0, 408, 429, 503) or "no room" in str(line["answer"]):
                return line["status"] == 204
            time.sleep(0.3)

    def witness(self, run: str, reported: float) -> None:
        """How much a coordinator that started now could keep: only what the catalog names."""
        with suppress(SkyfacetError):
            entry = self._catalog.get(f"runs/{run}")
            if not entry or (stored := json.loads(entry.value))["state"] != "running":
                return
            agenda, earlier = stored["agenda"], self._catalog.scan(f"steps/{run}/").values()
            done = [json.loads(each.value) for each in earlier][: agenda["done"]]
            saved = sum(step["share"] for step in done if self._is_durable(step, agenda["expired"]))
            (step,) = agenda["steps"]
            plan = Plan.decode(self._store.get(step["plan"]["key"]))
            shares = step["share"] * plan.costs / plan.costs.sum()
            if stored["checkpoints"]:
                saved += step["share"] * self._checkpointed(stored["checkpoints"], step, plan)
            is_backed = self._has_plane if "planes" in step["makes"] else self._is_backed
            for key, receipt in self._catalog.scan(f"predicted/{run}/{step['name']}/").items():
                if is_backed(json.loads(receipt.value)):
                    saved += shares[int(key.rpartition("/")[2])]
            if self._catalog.get(f"runs/{run}") == entry or saved >= reported:
                self.record.note("saved", run=run, reported=reported, saved=float(saved))
                if plan.shards_per_facet > 1 and stored["checkpoints"]:
                    self.record.note("sharded", run=run, step=step["name"])

    def _checkpointed(self, checkpoints: Line, step: Line, plan: Plan) -> float:
        """The mean, over the shards with sums, of the share that each has of its own units."""
        shards = shards_of(decode(Step, json.dumps(step).encode()), plan, self._store)
        costs, saved = plan.costs[:, None] * shards.reach(plan), 0.0
        for shard, checkpoint in checkpoints.items():
            own = costs[:, int(shard) // shards.facets]
            ledger = self._ledger(checkpoint["copies"], plan.unit_count)
            saved += own[ledger].sum() / own.sum() if own.any() else ledger.all()
        return saved / shards.summing

    def _has_plane(self, receipt: Line) -> bool:
        """Its record and its tiles. A receipt with no record leaves the plane to another step."""
        if not receipt.get("index"):
            return True
        if not (record := self._intact(receipt["index"])):
            return False
        plane = json.loads(record)
        tiles = [tile for each in plane["images"].values() for tile in each["image"]["tiles"]]
        return all(map(self._intact, filter(None, tiles + plane["arrays"])))

    def _is_backed(self, receipt: Line) -> bool:
        """A predict's index and all that it names. Of a regrouping, only the index is looked at."""
        if receipt.get("report"):
            return self._intact(json.loads(receipt["report"])["index"]) is not None
        index = self._intact(receipt["index"])
        return index is not None and all(map(self._intact, json.loads(index)["refs"]))

    def _is_durable(self, step: Line, expired: list[str]) -> bool:
        """A finished step's manifest, and every tile that it names, but for an expired image's."""
        ref, kinds = (
            step["manifest"],
            ["density", "gains"] + ["image"] * (step["name"] not in expired),
        )
        if ref["key"] not in self._durable and (data := self._intact(ref)):
            results = filter(None, map(json.loads(data).get, kinds))
            if all(self._intact(tile) for each in results for tile in each["tiles"] if tile):
                self._durable.add(ref["key"])
        return ref["key"] in self._durable

    def _intact(self, ref: Line) -> bytes | None:
        with suppress(NotFoundError):
            data = bytes(self._store.get(ref["key"]))
            return data if digest(data) == ref["checksum"] else None
        return None

    def _ledger(self, copies: list[Line], units: int) -> np.ndarray:
        for data in filter(None, map(self._intact, copies)):
            header = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])
            bits = np.unpackbits(np.frombuffer(b64decode(header["bitmap"]), np.uint8))
            return bits[:units].astype(bool)
        return np.zeros(units, bool)

    def spawn(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception as error:
                self.record.note("trouble", problem=f"{work.__name__}: {error!r}")

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def employ(self, work: Callable[[int], None], seeds: itertools.count) -> None:
        """One more user, who does the work again and again until the campaign ends."""

        def rounds() -> None:
            while not self._stopping.is_set():
                work(next(seeds))

        self._users.append(self.spawn(rounds))

    def _watch(self, url: str) -> None:
        seen: dict[str, float] = {}
        while not self._stopped.wait(0.4):
            for run in self.awaited.copy():
                line = self.ask("GET", f"/runs/{run}", url, intent="watch")
                if line["status"] == 200 and (line["answer"]["progress"] or 0) > seen.get(run, 0):
                    seen[run] = line["answer"]["progress"]
                    if re.match(self.aim, run) and 0.1 < seen[run] < 0.6:
                        self.midway.set()
                    self.witness(run, seen[run])

    def _ingest(self, seed: int, pause: float) -> None:
        """Chunks go alone or in overlapping parcels. Some go twice, and some are contradicted."""
        path, dice = f"/observations/o{seed}", random.Random(seed)
        new = {"owner": "audit", "fingerprint": str(seed), "pointing": POINTING}
        query = "?id=" + self.insist("PUT", path, new)["answer"]["id"]
        bodies, parcelled = [chunk.encode() for chunk in sky.observation(seed)], set()
        order = dice.sample(range(sky.CHUNKS), sky.CHUNKS)
        for place, index in enumerate(order):
            if dice.random() < 0.3:
                parcel = order[max(place - 1, 0) : place + 4]
                indices = "".join(f"&index={each}" for each in parcel)
                self.insist(
                    "PUT",
                    f"{path}/chunks{query}{indices}",
                    b"".join(bodies[each] for each in parcel),
                )
                parcelled.update(parcel)
            if index in parcelled:
                continue
            again = dice.choice([[]] * 8 + [[bodies[index]], [bodies[index - 1]]])
            for body in (bodies[index], *again):
                self.insist("PUT", f"{path}/chunks/{index}{query}", body)
            if dice.random() < 0.2:
                self.insist("GET", f"{path}/chunks")
            self._stopping.wait(pause)
        self.insist("POST", f"{path}/seal{query}", {"chunks": sky.CHUNKS})
        self._observations.append(path)

    def _archive(self, seed: int) -> None:
        self._ingest(seed, 0.4)

    def upload(self, seed: int, y: np.ndarray, x: np.ndarray, fluxes: np.ndarray) -> None:
        upload(self.insist, f"m{seed}", IMAGE, (y, x, fluxes), sky.centre(seed))

    def _image(self, seed: int) -> None:
        self._ingest(seed, 0)
        self.upload(seed, *sky.model(seed))
        dice = random.Random(seed)
        kinds = [{"kind": "invert", "image": IMAGE}, {"kind": "predict", "model": f"m{seed}"}]
        if centre := sky.centre(seed):
            kinds[0]["selection"], kinds[1]["centre"] = {"centre": centre}, centre
        for kind in dice.sample(kinds, 2):
            options = {
                "facets": dice.choice([4, 9, 16]),
                "checkpoint_seconds": dice.choice([0.2, 2]),
            }
            request = kind | {"owner": "audit", "observation": f"o{seed}", "options": options}
            self._follow(f"{kind['kind']}{seed}", request, doomed=dice.random() < 0.12)

    def _follow(self, run: str, request: Line, doomed: bool) -> None:
        path = f"/runs/{run}"
        self.insist("PUT", path, request)
        self._runs.append(run)
        self.awaited.add(run)
        while (status := self.insist("GET", path)["answer"])["state"] in ("queued", "running"):
            if request["kind"] == "invert":
                self.insist("GET", f"{path}/{random.choice(['manifest', 'tiles/0'])}")
            else:
                self.insist("GET", f"{path}/predicted")
                self.insist("GET", f"{path}/predicted/{random.randrange(sky.CHUNKS)}")
            if doomed and (status["progress"] or 0) > 0.2:
                self.insist("POST", f"{path}/cancel")
            time.sleep(0.5)
        self.awaited.remove(run)
        self.insist("PUT", path, request)  # must not start it again
        self._read_results(run)

    def _read_results(self, run: str) -> None:
        path = f"/runs/{run}"
        self.insist("GET", path)
        self.insist("POST", f"{path}/verify")
        manifest = self.insist("GET", f"{path}/manifest")
        if run.startswith("predict"):
            self._weigh(run)
            self.insist("GET", f"{path}/predicted")
            for index in range(sky.CHUNKS):
                self.insist("GET", f"{path}/predicted/{index}")
        elif manifest["status"] == 200:
            for index in range(len(manifest["answer"]["image"]["tiles"])):
                self.insist("GET", f"{path}/tiles/{index}")

    def _weigh(self, run: str) -> None:
        """Note the size of a prediction in the store, which shows whether it was packed."""
        with suppress(SkyfacetError):
            receipts = self._catalog.scan(f"predicted/{run}/").values()
            indices = (self._intact(json.loads(each.value)["index"]) for each in receipts)
            refs = (ref for index in indices if index for ref in json.loads(index)["refs"])
            self.record.note("weighed", run=run, size=sum(ref["size"] for ref in refs))

    def _read_everything(self) -> None:
        looks = [partial(self._read_results, run) for run in self._runs]
        looks += [partial(self._read_chunks, path) for path in self._observations]
        looks = iter(looks + self.last_looks)

        def read_last() -> None:
            for look in looks:
                look()

        for reader in [self.spawn(read_last) for _ in range(LAST_READERS)]:
            reader.join()

    def _read_chunks(self, path: str) -> None:
        for index in range(sky.CHUNKS):
            self.insist("GET", f"{path}/chunks/{index}")
