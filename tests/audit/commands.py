"""The command line, on files of our own. Each finding is printed as it is made."""

import json
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from random import Random

import httpx
import numpy as np
import psutil
from astropy.io import fits

from tests.audit import files, sky
from tests.audit.outsider import Outsider, send
from tests.audit.team_judge import SOLUTION
from tests.support.clusters import family_of

SIZE, ARCSECONDS, ROWS = 1500, 70, 12_000
PIXEL = np.radians(ARCSECONDS / 3600)
GEOMETRY = "--size", SIZE, "--scale", f"{ARCSECONDS}asec"
PERIODIC_MARK = r"/store/identity/[0-9a-f-]+\.\d+\.[0-9a-f]+$"


class Stranger(Outsider):
    def __init__(self, folder: Path, seed: int) -> None:
        folder.mkdir(parents=True)
        super().__init__(folder / "home")
        self._folder, self._seed, self._dice, self._kept = folder, seed, Random(seed), True
        self._set, self._model = folder / "obs.ms", folder / "model.fits"
        self._samples = files.write_set(self._set, seed, ROWS, PIXEL)
        self._sources = y, x, fluxes = sky.sources(seed, SIZE)
        self._pixels = np.zeros((SIZE, SIZE), "f4")
        self._pixels[y, x] = fluxes
        files.write_model(self._model, self._pixels, PIXEL)

    def try_everything(self) -> bool:
        self.up()
        try:
            self._is_private()
            self._ingest_survives_kills()
            self._bad_input_changes_nothing()
            self._export_is_all_or_nothing(self._runs_outlive_the_cluster())
            self._a_waiting_command_outlives_the_cluster()
            self._corrected_data_change_in_one_step()
            self._stopping_leaves_nothing()
        finally:
            self.kill_everything()
        return self._kept

    def _hold(self, kept: object, promise: str, detail: object = "") -> None:
        self._kept &= bool(kept)
        print(time.strftime("%T"), "kept  " if kept else "BROKEN", promise, detail, flush=True)

    def _succeeds(self, *arguments: object) -> str:
        outcome = self.run(*arguments)
        if outcome.returncode:
            self._hold(False, "a good command exits 0", outcome)
        return outcome.stdout

    def _status(self, run: str) -> dict:
        return json.loads(self._succeeds("status", run, "--json"))

    def _is_private(self) -> None:
        sockets = [s for each in family_of(self.cluster) for s in each.net_connections()]
        hosts = {each.laddr.ip for each in sockets if each.status == psutil.CONN_LISTEN}
        self._hold(all(host.endswith("127.0.0.1") for host in hosts), "loopback only", hosts)
        url = json.loads((self.home / "cluster.json").read_text())["urls"][0]
        codes = {
            httpx.request(method, url + path, headers=headers, trust_env=False).status_code
            for method in ("GET", "PUT", "POST", "DELETE")
            for path in ("/health", "/openapi.json", "/nodes", "/runs/a", "/observations/a", "/x")
            for headers in ({}, {"Authorization": "Bearer"}, {"Authorization": "Bearer x"})
        }
        self._hold(codes == {401}, "every request needs the token", codes)
        modes = {(self.home / name).stat().st_mode & 0o777 for name in ("token", "engine-secret")}
        self._hold(modes == {0o600}, "secrets are private")
        second = self.run("up")
        self._hold(second.returncode, "a second `up` is refused", second.stderr.strip())

    def _ingest_survives_kills(self) -> None:
        arguments = "ingest", self._set, "--name", "obs"
        with self.start(*arguments) as ingest:
            while ingest.poll() is None and not any(self.home.glob("store/*/*/chunks/*/*")):
                time.sleep(0.002)
            send(family_of(ingest), signal.SIGKILL)
        self.kill_everything()
        self._hold(not self.survivors(), "killing `up` leaves nothing")
        stored = len(list(self.home.glob("store/*/*/chunks/*/*")))
        self._hold(self._succeeds(*arguments), f"ingest resumes after {stored} chunks, unserved")
        self.up()

    def _bad_input_changes_nothing(self) -> None:
        folder = self._folder
        files.write_model(folder / "nan.fits", self._pixels * np.nan, PIXEL)
        files.write_model(folder / "elsewhere.fits", self._pixels, PIXEL, CRVAL1=10.0)
        files.write_model(folder / "tangent.fits", self._pixels, PIXEL, CTYPE1="RA---TAN")
        (folder / "short.fits").write_bytes(self._model.read_bytes()[:99_999])
        files.write_set(folder / "other.ms", self._seed + 1, 100, PIXEL)
        shutil.copytree(self._set, folder / "short.ms")
        largest = max((folder / "short.ms").glob("table.f*"), key=lambda p: p.stat().st_size)
        largest.write_bytes(largest.read_bytes()[: largest.stat().st_size // 2])
        cases = [
            *(f"predict obs --model {folder}/{n}.fits" for n in ("nan", "elsewhere", "tangent")),
            *(f"predict obs --model {model}" for model in (folder / "short.fits", self._set, "x")),
            f"predict obs --model {self._model} --to-ms {folder}/other.ms",
            f"predict obs --model {self._model} --facets 7",
            f"predict none --model {self._model}",
            f"ingest {folder}/other.ms --name obs",
            f"ingest {folder}/short.ms --name short",
            f"ingest {self._model} --name new",
            f"ingest {self._set} --name ../new",
            f"ingest {self._set} --name new --column CORRECTED_DATA",
            *(f"invert obs --size {size} --scale 1asec" for size in (33, 30, -4, 2_000_000)),
            *(
                f"invert obs --size 64 --scale {scale}"
                for scale in ("1", "0asec", "3deg", "nandeg")
            ),
            "invert obs --size 64 --scale 1asec -o /nowhere/image.fits",
            "invert obs --size 64 --scale 1asec --checkpoint-seconds 0",
            "invert obs --size 64 --scale 1asec --weight briggs:x",
            *(f"{command} none" for command in ("status", "wait", "cancel", "verify")),
            "status ../x",
            "simulate none --name new",
        ]
        for case in cases:
            before = self._stored()
            outcome = self.run(*case.split())
            plain = outcome.returncode and len(outcome.stderr.strip().splitlines()) == 1
            change = self._stored() ^ before
            self._hold(plain and not change, case, (outcome.stderr.strip()[-300:], change or ""))

    def _stored(self) -> set[str]:
        """Every file but the marks that the leader renews even in an idle cluster."""
        paths = (str(path) for path in (self.home / "store").rglob("*") if path.is_file())
        return {path for path in paths if not re.search(PERIODIC_MARK, path)}

    def _runs_outlive_the_cluster(self) -> str:
        """They are submitted to a roomy cluster, and ended by a smaller one and then by none."""
        flags = "--detach", "--checkpoint-seconds", 1
        invert = self._succeeds("invert", "obs", *GEOMETRY, *flags).strip()
        predict = self._succeeds("predict", "obs", "--model", self._model, *flags).strip()
        for nodes, goal in ((2, 0.1), (0, 0.3)):
            while (before := self._status(invert)["progress"]) < goal:
                time.sleep(0.2)
            self.kill_everything()
            after = self._status(invert)
            self._hold(after["progress"] >= before, "progress outlives a kill", after["progress"])
            if after["state"] != "complete":
                early = self.run("export", invert, "-o", self._folder / "early.fits")
                absent = not (self._folder / "early.fits").exists()
                self._hold(early.returncode and absent, "no partial image", early.stderr.strip())
            if nodes:
                self.up(nodes)
        for run in (invert, predict):
            self._succeeds("wait", run)
            figures = self._status(run)
            share = figures["statistics"]["gridded_visibilities"] / figures["visibilities"]
            self._hold(self._succeeds("verify", run), "a run ends unserved; it then gridded", share)
        self._hold(not self.survivors(), "a command's own cluster leaves nothing")
        self._succeeds("export", invert, "-o", self._folder / "dirty.fits")
        self._image_is_right(self._folder / "dirty.fits")
        return predict

    def _image_is_right(self, path: Path) -> None:
        image, header = fits.getdata(path, header=True)
        y, x = sky.telling_pixels(self._seed, SIZE, 100)
        error = sky.error(image[0, 0][y, x], sky.dirty(self._samples, SIZE, PIXEL, y, x))
        self._hold(error <= 1e-6, "the image is right", error)
        wanted = fits.getheader(self._model)
        keys = [f"{key}{axis}" for key in ("CRPIX", "CRVAL", "CDELT") for axis in (1, 2)]
        self._hold(all(np.isclose(header[k], wanted[k], 1e-12, 0) for k in keys), "its WCS too")

    def _export_is_all_or_nothing(self, run: str) -> None:
        right = [sky.predicted(each, SIZE, PIXEL, *self._sources) for each in self._samples]
        for delay in (0.0, 0.1, 0.3, None, *(self._dice.uniform(0, 1) for _ in range(3)), None):
            before = _column_files(self._set)
            with self.start("export", run, "--to-ms", self._set) as export:
                while export.poll() is None and _column_files(self._set) <= before:
                    time.sleep(0.002)
                try:
                    export.wait(delay)
                except subprocess.TimeoutExpired:
                    send(family_of(export), signal.SIGKILL)
            if (column := files.model_column(self._set)) is None:
                self._hold(delay is not None, "a killed export leaves no MODEL_DATA")
                continue
            hands = np.isin(range(4), files.HANDS)
            error = max(
                sky.error(c, r[..., None] * hands) for c, r in zip(column, right, strict=True)
            )
            self._hold(error <= 1e-6, f"MODEL_DATA is right after exit {export.returncode}", error)

    def _a_waiting_command_outlives_the_cluster(self) -> None:
        self.up()
        image = self._folder / "waited.fits"
        runs = len(self._succeeds("runs").splitlines())
        with self.start("invert", "obs", *GEOMETRY, "-o", image) as invert:
            while len(self._succeeds("runs").splitlines()) == runs:
                time.sleep(0.2)
            self.cluster.kill()
            self.up(2)
            self._hold(invert.wait(400) == 0, "the waiting command exits 0", invert.stderr.read())
        self._image_is_right(image)
        run = self._succeeds("invert", "obs", *GEOMETRY, "--detach").strip()
        self._succeeds("cancel", run)
        self._hold(self.run("wait", run).returncode, "waiting for a cancelled run fails")

    def _corrected_data_change_in_one_step(self) -> None:
        """Two runs' gains are exported in turn. The export is killed, or else the cluster is."""
        path, gains = self._folder / "spoilt.ms", {}
        spoilt = files.SpoiltSet(path, self._seed, ROWS, SIZE, PIXEL, self._sources)
        self._succeeds("ingest", path, "--name", "spoilt")
        for mode in ("phase", "amplitude"):
            flags_of_solve = "--model", self._model, "--mode", mode, "--detach"
            run = self._succeeds("solve", "spoilt", *flags_of_solve).strip()
            self._succeeds("wait", run)
            gains[run] = self._gains(run)

        def holder() -> str | None:
            """The run whose gains the set has, "" if none's, and None if it is a mixture."""
            return next((run for run in ("", *gains) if spoilt.error(gains.get(run)) <= 1e-6), None)

        held: str | None = ""
        for delay in (0, 0.1, None, *(self._dice.uniform(0, 0.3) for _ in range(5)), "cluster"):
            run, before = next(each for each in gains if each != held), _column_files(path)
            with self.start("export", run, "--to-ms", path) as export:
                while export.poll() is None and _column_files(path) <= before:
                    time.sleep(0.002)
                if delay == "cluster":
                    self.kill_everything()
                    self.up(2)
                try:
                    export.wait(300 if delay in (None, "cluster") else delay)
                except subprocess.TimeoutExpired:
                    send(family_of(export), signal.SIGKILL)
            allowed, held = {run, held} if export.returncode else {run}, holder()
            kept = held is not None and held in allowed
            kept &= export.returncode == 0 or delay not in (None, "cluster")
            self._hold(kept, f"corrected data are whole after exit {export.returncode}", held)

    def _gains(self, run: str) -> np.ndarray:
        (url, *_), token, *_ = self.access()
        headers = {"Authorization": f"Bearer {token}"}
        with httpx.Client(base_url=f"{url}/runs/{run}", headers=headers, trust_env=False) as http:
            tiles = [
                http.get(f"gains/{i}").content for i in range(http.get("gains").json()["tiles"])
            ]
        return np.frombuffer(b"".join(tiles), SOLUTION)["gain"].astype(complex)

    def _stopping_leaves_nothing(self) -> None:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
            self._succeeds("invert", "obs", *GEOMETRY, "--detach")
            paused = json.loads(self._succeeds("nodes", "--json"))[0]["pid"]
            send(self.node_processes(paused), signal.SIGSTOP)
            self.cluster.send_signal(number)
            code, left = self.cluster.wait(60), self.survivors()
            self._hold(not left, f"{number.name} with a node paused leaves nothing", (code, left))
            self.up(2)


def _column_files(folder: Path) -> set[Path]:
    """These gain one when a column is begun, and not in the checks that come before."""
    with suppress(FileNotFoundError):
        files = [*folder.glob("table.f*"), *folder.glob("*/*/table.f*")]
        return {file for file in files if not file.is_symlink() and file.exists()}
    return set()
