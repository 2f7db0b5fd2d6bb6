"""Where the time of a run on many machines goes: each phase, its tail, and what the cores did.

Start `record` on every machine that works, and give `benchmarks.large_selfcal` a `--record`.
`table` then joins those files. The machines' clocks must agree to a fraction of a second.
"""

import csv
import json
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
import typer
from numpy.typing import NDArray

INTERVAL = 0.5  # seconds between samples
_SAMPLES_FOR_A_LOOK = 10  # for new processes
_WORKERS, _STORE = ("ray::Gridder", "ray::Facet"), ("ceph-osd", "ceph-mon")
USES = ("computing", "sending", "disk", "stolen", "idle")
"""A core's time. Computing is the workers' own code, and disk is Ceph's and waiting for a disk.
Sending is all else that is busy: the kernel, any tunnel, and a little for the service itself.
"""
COLUMNS = ("time", *USES, "sent_mb", "written_mb")
_LONG_PAUSE = 5  # seconds between steps, which then get a row
_MOMENTS = 1000
_DONE = 0.95
"""A machine has finished a phase once it has done this share of its work in it."""
_MB_FOR_A_SECOND = 20
"""Work is computing and sending. A machine's link carries about this much for each of its cores."""
_LATENESS = 0.7  # seconds by which a step's end is seen after it
_LEAST_WORK = 0.02
"""A machine that does less than this share of the busiest one takes no part in a phase."""

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help=__doc__)


@app.command()
def record(path: Path, interface: str = "eth0") -> None:
    """Write this machine's running totals to a CSV file, until stopped."""
    with path.open("w", buffering=1) as file:
        rows = csv.writer(file)
        rows.writerow(COLUMNS)
        for totals in samples(interface):
            rows.writerow(f"{each:.2f}" for each in totals)
            time.sleep(INTERVAL)


def samples(interface: str) -> Iterator[tuple[float, ...]]:
    """Yield the values of `COLUMNS`, in seconds and MB. A process that has ended still counts."""
    workers, store = Counter[psutil.Process](), Counter[psutil.Process]()
    while True:
        for process in psutil.process_iter(["cmdline"]):
            command = " ".join(process.info["cmdline"] or ())
            for names, seconds in ((_WORKERS, workers), (_STORE, store)):
                if any(name in command for name in names):
                    seconds.setdefault(process, 0)
        for _ in range(_SAMPLES_FOR_A_LOOK):
            for seconds, modes in ((workers, 1), (store, 2)):  # user, or user and system
                for process in seconds:
                    with suppress(psutil.Error):
                        seconds[process] = sum(process.cpu_times()[:modes])
            cpu, disks = psutil.cpu_times(), psutil.disk_io_counters()
            busy = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
            computing, storing = workers.total(), store.total()
            yield (
                *(time.time(), computing, busy - computing - storing, storing + cpu.iowait),
                *(cpu.steal, cpu.idle),
                psutil.net_io_counters(pernic=True)[interface].bytes_sent / 1e6,
                disks.write_bytes / 1e6 if disks else 0.0,
            )


@dataclass(frozen=True)
class Phase:
    name: str
    start: float  # Unix times
    end: float
    waits: dict[str, float]  # the shares of the gridders' time, while a pass streams


def phases(steps: list[dict]) -> Iterator[Phase]:
    """Cut the steps that `benchmarks.large_selfcal` recorded into streaming and finishing."""
    start = steps[0]["time"]
    for step in steps[1:]:
        figures, end = step["statistics"], step["time"] - _LATENESS
        whole = sum(figures.get(f"{part}_seconds", 0) for part in ("load", "stream", "finish"))
        if end - whole > start + _LONG_PAUSE:
            yield Phase(f"before {step['name']}", start, end - whole, {})
            start = end - whole
        if figures.get("gridded_visibilities") and end > start:
            turn = max(start, end - figures["finish_seconds"])
            waits = {
                what: figures[f"gridder_awaiting_{what}_fraction"] * whole / max(turn - start, 1)
                for what in ("facets", "store")
            }
            yield Phase(f"{step['name']}: stream", start, turn, waits)
            yield Phase(f"{step['name']}: finish", turn, end, {})
        else:
            yield Phase(step["name"], start, end, {})
        start = end


class Machine:
    def __init__(self, path: Path) -> None:
        self._totals = np.genfromtxt(path, delimiter=",", names=True, invalid_raise=False)
        self._work = self._totals["computing"] + self._totals["sent_mb"] / _MB_FOR_A_SECOND
        rates = np.diff(self._work) / np.diff(self._totals["time"])
        self._at_rest = np.quantile(rates, 0.2)  # idle workers still answer, and Ceph probes

    def work(self, phase: Phase) -> NDArray[np.float64]:
        """Return the work that it has done for a phase, at `_MOMENTS` through it."""
        seconds = np.linspace(0, phase.end - phase.start, _MOMENTS)
        used = np.interp(phase.start + seconds, self._totals["time"], self._work)
        return used - used[0] - self._at_rest * seconds

    def used(self, column: str, start: float, end: float) -> float:
        before, after = np.interp([start, end], self._totals["time"], self._totals[column])
        return after - before


def account(phase: Phase, machines: list[Machine]) -> dict[str, float]:
    """Return when the machines finished, what they did until 90% had, and how the last differed.

    The last tenth's work is given as a multiple of the median machine's.
    """
    done = np.array([each.work(phase) for each in machines])
    work = np.maximum(done[:, -1], 0)
    taking_part = np.flatnonzero(work >= _LEAST_WORK * work.max())
    moments = np.argmax(done >= _DONE * work[:, None], axis=1)[taking_part]
    ends = moments / (_MOMENTS - 1) * (phase.end - phase.start)
    half, most, last = np.quantile(ends, [0.5, 0.9, 1])
    until = phase.start + max(most, INTERVAL)
    used = {use: sum(each.used(use, phase.start, until) for each in machines) for use in COLUMNS}
    cores = sum(used[use] for use in USES) or 1.0
    late = taking_part[ends >= most]
    stolen = [machines[each].used("stolen", phase.start, phase.end) for each in late]
    whole = [sum(machines[each].used(use, phase.start, phase.end) for use in USES) for each in late]
    return {
        "seconds": phase.end - phase.start,
        "machines": len(taking_part),
        **{"half, s": half, "90%, s": most, "last, s": last},
        **{f"{use}, %": 100 * used[use] / cores for use in USES},
        **{
            f"awaiting {what}, %": 100 * phase.waits.get(what, np.nan)
            for what in ("facets", "store")
        },
        "MB/s sent by each": used["sent_mb"] / used["time"],
        "work of the last, %": 100 * work[late].mean() / (np.median(work[taking_part]) or 1.0),
        "stolen from the last, %": 100 * sum(stolen) / (sum(whole) or 1.0),
    }


@app.command()
def table(steps: Path, records: list[Path], shortest: float = 2) -> None:
    """Print a Markdown table of the phases that took at least `--shortest` seconds."""
    machines = [Machine(path) for path in records]
    found = list(phases([json.loads(line) for line in steps.read_text().splitlines()]))
    whole = Phase("the whole run", found[0].start, found[-1].end, {})
    rows = {
        each.name: account(each, machines)
        for each in (*found, whole)
        if each.end - each.start >= shortest
    }
    heads = ["phase", *rows[whole.name]]
    print(f"| {' | '.join(heads)} |\n{'|---' * len(heads)}|")
    for name, row in rows.items():
        cells = ("" if np.isnan(each) else f"{each:.0f}" for each in row.values())
        print(f"| {name} | {' | '.join(cells)} |")
    totals = {
        column: sum(each.used(column, whole.start, whole.end) for each in machines)
        for column in COLUMNS[1:]
    }
    print("\nIn all, in core seconds and MB:", *(f"{k} {v:.0f}" for k, v in totals.items()))


if __name__ == "__main__":
    app()
