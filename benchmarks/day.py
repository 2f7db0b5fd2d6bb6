"""A day in miniature, on a real site with Ceph. It needs what `benchmarks.journey` needs.

Each observation is ingested from a Measurement Set, followed by an invert, self-calibrated,
predicted, exported and deleted. The archive keeps several under way, and sends the next as soon as
one is deleted. So no backlog can grow, and the rate is the highest that the site sustains with that
many. Meanwhile 40 uneven users run small jobs. Every answer is checked. The last line is JSON.
"""

import argparse
import json
import random
import re
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import httpx
import numpy as np
from astropy.io import fits
from casacore.tables import table
from threadpoolctl import threadpool_limits

from benchmarks import setting, site
from benchmarks.checks import RepeatedCheck, SpotCheck, require_right
from benchmarks.overload import Crowd
from benchmarks.sharing import SMALL
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, Weighting
from skyfacet.client.ingest import simulation_of
from skyfacet.client.parallel import in_pool, in_threads, process_pool
from skyfacet.client.results import RemoteImage
from skyfacet.formats.ms import write_simulation
from skyfacet.state.records import VISIBILITY_BYTES
from tests.faults import sandbox
from tests.support.true_sky import TrueSky

DATA = {"antennas": 520, "channels": 64, "dumps": 4, "size": 512, "bandwidth": 0.32}
DATA |= {"sources": 60, "extended": 2, "diffuse": 0, "dynamic_range": 1000}
DATA |= {"gain_phase": 25, "gain_amplitude": 0.08}
"""Of `faint`: 3.5e7 visibilities, from an array that is self-calibrated as large ones are."""

BRIGGS = Weighting("briggs", 0.0)
MOST_NOISE = 1.2  # of a self-calibrated image, over the thermal noise
USERS = 40  # of whom the nth submits 1/n as often as the first
_CHECKED_ROWS = 200


class TimedUploads(httpx.HTTPTransport):
    """Times each upload from its first try until it is acknowledged."""

    def __init__(self, authority: Path) -> None:
        super().__init__(verify=ssl.create_default_context(cafile=authority))
        self.seconds, self._first_tries = list[float](), dict[bytes, float]()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if not (request.method == "PUT" and "/chunks" in request.url.path):
            return super().handle_request(request)
        began = self._first_tries.setdefault(request.url.raw_path, time.monotonic())
        response = super().handle_request(request)
        if response.is_success:
            self.seconds.append(time.monotonic() - began)
        return response


@dataclass(frozen=True)
class Products:
    """What is left of one observation after it has been deleted."""

    dirty: Path
    restored: Path
    model: np.ndarray  # [term, y, x]
    hertz: float
    uvw: np.ndarray  # of some rows of the Measurement Set
    predicted: np.ndarray  # [row, channel] of those
    stages: dict[str, float]  # the seconds after which each had ended


@dataclass
class Lane:
    """One Measurement Set, which is sent again under a new name whenever it has been deleted."""

    recipe: SimulationRecipe
    path: Path
    products: list[Products] = field(default_factory=list)
    upload_seconds: list[float] = field(default_factory=list)


def write_set(lane: Lane) -> None:
    with threadpool_limits(1):
        write_simulation(simulation_of(lane.recipe), lane.path, cross_hands=False)


def send_in_turn(authority: Path, rounds: int, lane: Lane) -> Lane:
    uploads = TimedUploads(authority)
    with Client(transport=uploads, patience=600) as client:
        for number in range(rounds):
            lane.products.append(process(client, lane, f"{lane.path.stem}-{number}"))
            print(lane.path.stem, lane.products[-1].stages, flush=True)
    lane.upload_seconds = uploads.seconds
    return lane


def process(client: Client, lane: Lane, name: str) -> Products:
    """Take one observation from its ingest to its deletion."""
    image, began, stages = simulation_of(lane.recipe).image, time.monotonic(), {}

    def note(stage: str) -> None:
        stages[stage] = round(time.monotonic() - began, 1)

    with ThreadPoolExecutor(1) as background:
        ingest = background.submit(client.ingest, lane.path, name, processes=1)
        while not (ingest.done() or any(each.name == name for each in client.observations())):
            time.sleep(0.2)
        followed = client.invert(name, image, follow=True).id
        observation = ingest.result()
    note("ingest")
    calibrated = client.selfcal(name, image, weighting=BRIGGS).id
    client.wait(followed)
    note("first image")
    client.wait(calibrated)
    note("selfcal")
    predicted = client.wait(client.predict(name, calibrated).id).id
    note("predict")
    dirty, restored = (lane.path.with_name(f"{name}-{each}.fits") for each in ("dirty", "image"))
    client.export_image(followed, dirty)
    client.export_image(calibrated, restored)
    client.export_to_ms(predicted, lane.path)
    terms = RemoteImage(client, calibrated, "model").info.terms
    model = np.array([client.image(calibrated, f"model:{1 + k}") for k in range(terms.count)])
    note("export")
    for run in (predicted, calibrated, followed):
        client.delete_run(run)
    client.delete_observation(observation)
    note("delete")
    return Products(dirty, restored, model, terms.reference, *take_prediction(lane.path), stages)


def take_prediction(path: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return some rows' UVW and MODEL_DATA, and remove that column, so that none is ever stale."""
    with table(str(path), readonly=False, ack=False) as rows:
        step = {"rowincr": max(rows.nrows() // _CHECKED_ROWS, 1)}
        found = rows.getcol("UVW", **step), rows.getcol("MODEL_DATA", **step)[..., 0]
        rows.removecols("MODEL_DATA")
    return found


def judge(lane: Lane) -> tuple[float, float]:
    """Return a lane's worst error, and its worst noise over the thermal noise."""
    simulation = simulation_of(lane.recipe)
    size, pixel = simulation.image.size, simulation.image.pixel
    check, errors = RepeatedCheck(SpotCheck(lane.recipe, size // 2), size), []
    for each in lane.products:
        errors.append(check.error([(0, 0, fits.getdata(each.dirty).squeeze())]))
        where = [(each.uvw, simulation.frequencies)]
        [truth] = reference.predict_spectral_blocks(where, each.model, each.hertz, pixel)
        errors.append(reference.error(each.predicted, truth))
    sky = TrueSky(simulation, BRIGGS)
    return max(errors), max(sky.judge_file(each.restored).error for each in lane.products)


def submit_small_jobs(
    crowd: Crowd, users: list[Client], rate: float, seed: int, over: threading.Event
) -> list[str]:
    """Submit at random times, whatever became of earlier jobs, and return the runs."""
    draw, shares, runs = random.Random(seed), 1 / np.arange(1, len(users) + 1), []
    with ThreadPoolExecutor(len(users)) as pool:
        while not (runs and over.wait(draw.expovariate(rate))):
            [user] = draw.choices(users, shares)
            runs.append(pool.submit(crowd.submit, user, "common", draw.random()))
    return [each.result() for each in runs]


def watch_store(cluster: site.Site, over: threading.Event) -> list[float]:
    """Return the GB that the store uses, about every second."""
    address, used = cluster.client.connection.locate(), list[float]()
    headers, tls = {"Authorization": f"Bearer {address.token}"}, cluster.keys.client_context()
    with httpx.Client(headers=headers, verify=tls, trust_env=False, timeout=60) as http:
        while not over.wait(1):
            text = http.get(f"{address.urls[0]}/metrics?scope=cluster").text
            found = re.findall(r"^skyfacet_store_used_bytes (\S+)", text, re.M)
            used += [float(each) / 1e9 for each in found]
    return used


def measure(cluster: site.Site, folder: Path, arguments: argparse.Namespace) -> dict[str, object]:
    admin, first = cluster.client, setting.changed_recipe(arguments, "faint", DATA)
    lanes = [
        Lane(first.model_copy(update={"seed": first.seed + n}), folder / f"night{n}.ms")
        for n in range(arguments.at_once)
    ]
    crowd = Crowd(admin, SimulationRecipe(preset="standin", seed=first.seed, options=SMALL))
    names = (admin.users.add(f"user{number}").name for number in range(USERS))
    users = [Client(token=admin.users.issue(name).token, patience=600) for name in names]
    over, send = threading.Event(), partial(send_in_turn, cluster.keys.ca, arguments.rounds)
    with process_pool(len(lanes)) as pool, ThreadPoolExecutor(2) as background:
        list(in_pool(pool, write_set, lanes, len(lanes)))
        rate = arguments.small_jobs_per_second
        submitting = background.submit(submit_small_jobs, crowd, users, rate, first.seed, over)
        watching, began = background.submit(watch_store, cluster, over), time.monotonic()
        try:
            lanes = list(in_pool(pool, send, lanes, len(lanes)))
        finally:
            over.set()
        seconds = time.monotonic() - began
        small = [admin.wait(run) for run in submitting.result()]
        errors, noises = zip(*in_threads(judge, lanes, len(lanes)), strict=True)

    error = require_right("an answer", max(*errors, *in_threads(crowd.error, small, 8)))
    if not max(noises) <= MOST_NOISE:
        raise SystemExit(f"WRONG: a self-calibration has {max(noises):.2f} times the noise.")
    count, cores = len(lanes) * arguments.rounds, setting.local_cores(arguments)
    rate = count * simulation_of(first).visibilities * VISIBILITY_BYTES / 1e6 / seconds
    uploads = np.hstack([lane.upload_seconds for lane in lanes])
    peaks = [round(each.max(), 2) for each in np.array_split(watching.result(), arguments.rounds)]
    return {
        "mb_per_second_per_core": round(rate / cores, 3),
        "upload_p99_seconds": round(np.percentile(uploads, 99), 2),
        "uploads": len(uploads),
        "store_peaks_gb": peaks,  # in equal parts of the time, which should not rise
        "small_runs": len(small),
        "small_run_p99_seconds": round(np.percentile([each.seconds for each in small], 99), 1),
        "observations": count,
        "seconds": round(seconds, 1),
        "error": error,
        "noise_over_thermal": round(max(noises), 2),
        "cores": cores,
        "seed": first.seed,
    }


def main(arguments: argparse.Namespace) -> None:
    sandbox.enter()
    with (
        setting.scratch(arguments) as folder,
        site.running(arguments, arguments.redundancy) as cluster,
    ):
        figures = measure(cluster, folder, arguments)
    print(json.dumps(figures))


if __name__ == "__main__":
    parser = setting.standing_parser(__doc__, nodes=4)
    add = parser.add_argument
    add("--redundancy", default="3", help="Ceph's: 3 copies, or with 7 nodes or more 4+2")
    add("--at-once", type=int, default=6, help="the observations that are under way")
    add("--rounds", type=int, default=2, help="how many times each set is sent")
    add("--small-jobs-per-second", type=float, default=0.5, help="of all the users together")
    parser.add_argument("--no-cache", action="store_true", help="turn off the nodes' caches")
    parser.set_defaults(gridder_memory="1500MiB", facet_memory="6GiB")
    main(parser.parse_args())
