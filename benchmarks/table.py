"""Many shapes of the main job, a part at a time, on a machine of 32 processors and 125 GB.

A part runs up to four benchmarks at once, each on its own 8 processors and within its own time
limit. Each benchmark's output goes to a file in `--logs`, and a summary is printed last.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from benchmarks.setting import SHAPES

LANE_CORES = 8
SPARE_GIGABYTES = 3
ONE_NODE = "--nodes 1 --cores-per-node 8"

TUNINGS = {
    "wedge": ("mixed:4e-6 mixed:2e-6 mixed:1e-6", "single:4e-6 single:2e-6 single:1e-6"),
    "cored": ("mixed:4e-6 mixed:2e-6", "single:4e-6 single:2e-6 single:1e-6"),
    "wide": ("mixed:2e-6 mixed:1e-6 mixed:5e-7", "single:4e-6 single:2e-6 single:1e-6"),
}
"""ducc0's settings for invert and for predict, loosest first. Other shapes take `wedge`'s."""

STORED_GIGABYTES = {"wedge": 25, "standin": 17, "cored": 7, "wide": 2}
PREDICTED_GIGABYTES = {"wedge": 17, "standin": 17, "cored": 5, "wide": 2}

HALVES = {
    "wedge": "--set size=2896",
    "standin": "--set size=5792 --set dumps=32",
    "wide": "--set size=2896 --set dumps=20",
    "cored": "--set size=2896 --set dumps=16",
}
"""Half the visibilities on half the pixels, for comparisons that would otherwise take too long."""

QUARTER_STANDIN = "--set size=4096 --set dumps=16"


@dataclass(frozen=True)
class Job:
    """One benchmark. `command` follows `python -m benchmarks.`."""

    name: str
    command: str
    seconds: float  # after which it is ended
    gigabytes: float = 4  # of disk
    cores: int = LANE_CORES
    checkout: Path = Path()


def gigabytes(shape: str, only: str = "") -> float:
    return STORED_GIGABYTES.get(shape, 1) + (only != "invert") * PREDICTED_GIGABYTES.get(shape, 1)


def beside_ducc(shape: str, seconds: float, only: str = "", rounds: int = 3, cores: int = 8) -> Job:
    """On 8 cores, the shapes that take ducc0 minutes are halved."""
    nodes = -(-cores // LANE_CORES)
    half = HALVES[shape] if nodes == 1 and shape in ("wedge", "standin", "wide") else ""
    invert, predict = TUNINGS.get(shape, TUNINGS["wedge"])
    command = (
        f"beside_ducc {shape} --nodes {nodes} --cores-per-node {cores // nodes} --rounds {rounds} "
        f"{half} --first-right --invert {invert} --predict {predict} "
        f"--disk-lock {tempfile.gettempdir()}/disk.lock {only and '--only'} {only}"
    )
    disk = gigabytes(shape, only) / (2 if half else 1)
    return Job(f"{shape} {only}".strip(), command, seconds, disk, 8 * nodes)


def earlier(shape: str, seconds: float, checkout: Path) -> list[Job]:
    """The main job here and in another checkout, whose benchmarks/ has been given times_only.py."""
    figures = " ".join(f"--set {name}={value}" for name, value in SHAPES.get(shape, {}).items())
    preset = "standin" if figures else shape
    command = f"times_only {preset} {figures} {ONE_NODE}"
    return [
        Job(f"{name} {shape}", command, seconds, gigabytes(shape), checkout=where)
        for name, where in (("earlier", checkout), ("now", Path()))
    ]


def beside_wsclean(cores: int, seconds: float, gigabytes: float) -> Job:
    """Runs on the same day share one Measurement Set of 12 GB, which stays in build/sets."""
    command = (
        f"beside_wsclean cored --cores {cores} --turns 3 --keep build/sets "
        f"{HALVES['cored']} --seed {time.strftime('%Y%m%d')}"
    )
    return Job(f"wsclean {cores}", command, seconds, gigabytes, cores)


def stages(preset: str, instructions: str = "") -> Job:
    command = f"stages {preset} --every 3 {instructions and '--instructions'} {instructions}"
    return Job(f"{preset} {instructions}".strip(), command, 90, 0)


def parts(checkout: Path) -> dict[str, list[Job]]:
    """`checkout` holds the earlier commit, with its own .venv: for "first", the baseline."""
    return {
        "first": [
            Job("baseline", f"in_turn {checkout} standin {QUARTER_STANDIN} {ONE_NODE}", 750, 9),
            beside_ducc("standin", 600, "invert"),
            beside_ducc("wedge", 650),
            beside_ducc("standin", 500, "predict"),
            beside_ducc("snapshot", 250),
            beside_ducc("32-channels", 300),
        ],
        "second": [
            beside_wsclean(8, 600, 16),
            beside_ducc("wide", 480, "invert"),
            beside_ducc("cored", 450),
            beside_ducc("few-channels", 400),
            beside_ducc("wide", 300, "predict"),
            beside_ducc("sparse", 300),
        ],
        "earlier": [
            job
            for shape in ("standin", "wide", "cored", *SHAPES)
            for job in earlier(shape, 240, checkout)
        ],
        "time-order": [
            Job("standin order", f"time_order standin {ONE_NODE} --only invert", 300, 34),
            Job("wedge order", f"time_order wedge {ONE_NODE} --only invert", 300, 50),
        ],
        "weights": [
            Job(
                "wedge on 2",
                "whole_commands wedge --nodes 1 --cores-per-node 2 --rounds 3",
                400,
                42,
            ),
            Job(
                "wedge weights",
                f"weights_and_gains wedge --set size=2896 {ONE_NODE} --solve-seconds 3600",
                400,
                13,
            ),
            Job("cored weights", f"weights_and_gains cored {ONE_NODE}", 400, 7),
        ],
        "wsclean": [beside_wsclean(32, 450, 16)],
        "ingest": [Job("ingest", f"ingest cored {ONE_NODE} --ingests 3", 400, 31)],
        "all-cores": [
            beside_ducc("cored", 150, rounds=1, cores=32),
            beside_ducc("wedge", 260, rounds=1, cores=32),
            beside_ducc("standin", 330, rounds=1, cores=32),
        ],
        "stages": [
            *(stages(preset) for preset in ("standin", "wide", "wedge", "cored")),
            stages("wedge", "avx2"),
        ],
    }


@dataclass
class Running:
    job: Job
    process: subprocess.Popen[bytes]
    cores: list[int]
    scratch: Path
    began: float


def start(job: Job, cores: list[int], arguments: argparse.Namespace) -> Running:
    scratch, words = Path(tempfile.mkdtemp(prefix="table-")), f"benchmarks.{job.command}".split()
    words += [f"--set={each}" for each in arguments.set]
    taskset = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    settings = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "TMPDIR": str(scratch)}
    settings["DUCC0_NUM_THREADS"] = str(len(cores))  # or ducc0 would obey OMP_NUM_THREADS
    with (arguments.logs / job.name).open("w") as log:
        process = subprocess.Popen(
            [*taskset, ".venv/bin/python", "-u", "-m", *words],
            cwd=job.checkout,
            env=os.environ | settings,
            stdout=log,
            stderr=subprocess.STDOUT,
            process_group=0,
        )
    return Running(job, process, cores, scratch, time.monotonic())


def run_all(jobs: list[Job], arguments: argparse.Namespace) -> dict[str, str]:
    """Start each job as soon as there are processors and disk for it. Returns how each ended."""
    waiting, running, endings = list(jobs), list[Running](), {}
    disk = shutil.disk_usage(tempfile.gettempdir()).free / 1e9 - SPARE_GIGABYTES
    deadline = time.monotonic() + arguments.seconds
    while running or (waiting and time.monotonic() < deadline):
        for job in list(waiting) if time.monotonic() < deadline else []:
            free = sorted(os.sched_getaffinity(0).difference(*(each.cores for each in running)))
            room = disk - sum(each.job.gigabytes for each in running)
            fits = job.cores <= len(free) and job.gigabytes <= room
            if fits or not running:
                waiting.remove(job)
                running.append(start(job, free[: job.cores], arguments))
        time.sleep(0.5)
        for each in list(running):
            seconds, code = time.monotonic() - each.began, each.process.poll()
            if code is not None or seconds > each.job.seconds or time.monotonic() > deadline:
                with suppress(ProcessLookupError):
                    os.killpg(each.process.pid, signal.SIGKILL)  # its cluster then stops itself
                each.process.wait()
                time.sleep(5 if code is None else 0)
                shutil.rmtree(each.scratch, ignore_errors=True)
                running.remove(each)
                ending = "CUT OFF " if code is None else "FAILED " if code else ""
                endings[each.job.name] = f"{ending}{seconds:.0f}s"
    return endings


def summary(log: str) -> str:
    """Each step's seconds and worst error, then the worst of its peaks against the plan in MiB."""
    steps: dict[str, list[tuple[str, float]]] = defaultdict(list)
    notes: dict[str, list[str]] = defaultdict(list)
    since_last = ""
    for line in log.splitlines():
        since_last += line
        if found := re.match(r"(.+?): ([\d.]+) s, .* cores, error ([^ ;]+)", line):
            step = found[1].replace("ducc0 ", "").replace("e-0", "e-").removesuffix(":1.1")
            steps[step].append((found[2], float(found[3])))
            notes[step].append(since_last)
            since_last = ""
    if not steps:
        return " ".join(log.split("for each of those:")[-1].split())[-370:]
    remarks = "".join(f"{each}; " for each in re.findall(r"NOTE (.*)", log))
    return remarks + "; ".join(
        f"{step} {' '.join(seconds for seconds, _ in runs)} e{1e7 * max(e for _, e in runs):.1f}"
        f"{anatomy(' '.join(notes[step]))}"
        for step, runs in steps.items()
    )


def anatomy(text: str) -> str:
    words = []
    for letter, kind in (("g", "gridder"), ("f", "facet worker")):
        if peaks := re.findall(rf"{kind} peak (\d+) MiB, plan (\d+)", text):
            words.append(letter + "/".join(max(peaks, key=lambda pair: int(pair[0]))))
    patterns = {
        "busy": r"gridders busy (\d+)%",
        "store": r"awaiting store (\d+)%",
        "fixed": r"([\d.]+) s fixed",
        "readGB": r"([\d.]+) GB read",
    }
    for name, pattern in patterns.items():
        if values := [float(each) for each in re.findall(pattern, text)]:
            words.append(f"{name}{min(values) if name == 'busy' else max(values):g}")
    return "".join(f" {word}" for word in words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("part", choices=list(parts(Path())))
    add("--earlier", type=Path, default=Path(), help="a checkout to compare with, with its .venv")
    add("--logs", type=Path, default=Path("build/table"))
    add("--seconds", type=float, default=870, help="the limit on the whole part")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="shrink it, to rehearse")
    arguments = parser.parse_args()
    arguments.logs.mkdir(parents=True, exist_ok=True)
    jobs = parts(arguments.earlier.absolute())[arguments.part]
    endings = run_all(jobs, arguments)
    print("Seconds, and errors in units of 1e-7:")
    for job in jobs:
        if (ending := endings.get(job.name)) is None:
            print(f"{job.name}: NOT RUN")
            continue
        log = (arguments.logs / job.name).read_text()
        print(f"{job.name} ({ending}): {summary(log)}", log[-120:] * ending.startswith("FAILED"))


if __name__ == "__main__":
    main()
