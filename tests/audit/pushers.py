"""Users who push an observation from several senders at once, use it as it is, and regroup it."""

import itertools
import time
from functools import partial
from random import Random

from tests.audit import pushes, sky
from tests.audit.users import IMAGE, POINTING, Line, Load


def start_pushers(load: Load, seed: int, count: int) -> None:
    for number in range(count):
        load.employ(partial(_push, load), itertools.count(seed * 10**6 + 900_000 + number * 1001))


def _push(load: Load, seed: int) -> None:
    Pusher(load, seed).work()


class Pusher:
    """One observation's life. It is named pSEED, its copy is qSEED, and their runs NAME-KIND."""

    def __init__(self, load: Load, seed: int) -> None:
        self._load, self._seed, self._dice = load, seed, Random(seed)
        self._insist, self._name, self._copy = load.insist, f"p{seed}", f"q{seed}"

    def work(self) -> None:
        self._ingest()
        self._load.upload(self._seed, *sky.sources(self._seed, sky.SIZE))
        plan = {"observation": self._name, "image": IMAGE}
        self._insist("POST", "/plans", plan)
        regroup = {"kind": "regroup", "name": self._copy, "shuffle": self._dice.random() < 0.7}
        uses = [{"kind": "invert", "image": IMAGE}, {"kind": "predict", "model": f"m{self._seed}"}]
        jobs = [(self._name, each) for each in self._dice.sample([regroup, *uses], 3)]
        for name, request in [*jobs, (self._copy, self._dice.choice(uses))]:
            if not self._load.stopping:
                self._follow(name, request)

    def _ingest(self) -> None:
        path = f"/observations/{self._name}"
        new = {"owner": "audit", "fingerprint": self._name, "pointing": POINTING}
        id = self._insist("PUT", path, new | {"senders": len(pushes.SENDERS)})["answer"]["id"]
        senders = [self._load.spawn(self._send, path, id, n) for n in range(len(pushes.SENDERS))]
        seal = partial(self._insist, "POST", f"{path}/seal?id={id}", {"chunks": pushes.CHUNKS})
        while any(sender.is_alive() for sender in senders):
            seal(intent="early seal")
            time.sleep(1)
        seal()
        self._load.last_looks.append(partial(self._read_chunks, self._name))

    def _send(self, path: str, id: str, sender: int) -> None:
        """Declare a file, and send its chunks several to a request. Some are declared twice."""
        dice = Random(f"{self._seed}/{sender}")
        declaration = pushes.declaration(self._seed, sender, POINTING)
        declare = partial(self._insist, "PUT", f"{path}/senders/{sender}?id={id}", declaration)
        time.sleep(dice.choice([0, 0, 2]))
        delivery, chunks = declare()["answer"], pushes.sender_file(self._seed, sender)
        bodies = [chunk.encode_for(delivery["window_numbers"]["0"]) for chunk in chunks]
        for start in range(0, len(bodies), size := dice.randint(2, 5)):
            parcel = bodies[start : start + size]
            first = delivery["first_chunk"] + start
            indices = "".join(f"&index={first + place}" for place in range(len(parcel)))
            self._insist("PUT", f"{path}/chunks?id={id}{indices}", b"".join(parcel))
            self._insist("GET", f"{path}/progress")
            if start + size < len(bodies) and dice.random() < 0.3:
                declare()
            time.sleep(0.5)

    def _follow(self, name: str, request: Line) -> None:
        run, kind = f"{name}-{request['kind']}", request["kind"]
        path, options = f"/runs/{run}", {"checkpoint_seconds": self._dice.choice([0.5, 5, 300])}
        if kind != "regroup":
            options["facets"] = self._dice.choice([4, 9])
        request = request | {"owner": "audit", "observation": name, "options": options}
        self._insist("PUT", path, request)
        self._load.awaited.add(run)
        while (status := self._insist("GET", path)["answer"])["state"] in ("queued", "running"):
            if kind == "regroup":
                self._read_chunks(self._copy, intent="early")
            elif kind == "predict":
                self._insist("GET", f"{path}/predicted")
                index = self._dice.randrange(status["chunks"])
                self._insist("GET", f"{path}/predicted/{index}", intent="early")
            time.sleep(0.5)
        self._load.awaited.remove(run)
        self._read_results(path)
        self._load.last_looks.append(partial(self._read_results, path))

    def _read_results(self, path: str) -> None:
        status = self._insist("GET", path)["answer"]
        self._insist("POST", f"{path}/verify")
        manifest = self._insist("GET", f"{path}/manifest")["answer"]
        if status["kind"] == "regroup":
            self._read_chunks(self._copy)
        elif status["kind"] == "predict":
            for index in range(status["chunks"]):
                self._insist("GET", f"{path}/predicted/{index}")
        else:
            for index in range(len(manifest["image"]["tiles"])):
                self._insist("GET", f"{path}/tiles/{index}")

    def _read_chunks(self, name: str, intent: str = "") -> None:
        """Read all of an observation, if it is sealed."""
        line = self._insist("GET", f"/observations/{name}", intent=intent)
        if line["status"] == 200 and line["answer"]["state"] == "sealed":
            for index in range(line["answer"]["accepted"]["chunks"]):
                self._insist("GET", f"/observations/{name}/chunks/{index}")
