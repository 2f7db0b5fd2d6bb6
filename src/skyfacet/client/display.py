"""Showing results, tables and progress bars to the user.

Results go to standard output; progress and asides, only to a person.
"""

import json
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from datetime import datetime, timedelta

from pydantic import BaseModel

from skyfacet.api.schemas import RunStatus, StepInfo
from skyfacet.api.schemas.quality import Comparison, Quality

_WIDE = 10_000
_CYCLE_COLUMNS = {
    "passes": ("passes", "{}"),
    "data read": ("data_read", "{:.2f}"),
    "weights read": ("weights_read", "{:.2f}"),
    "noise (Jy/beam)": ("noise", "{:.3g}"),
    "rms / thermal": ("thermal_ratio", "{:.2f}"),
    "deepest negative": ("deepest_negative", "{:.3g}"),
    "dynamic range": ("dynamic_range", "{:,.0f}"),
    "model (Jy)": ("model_flux", "{:.4g}"),
    "intervals": ("times", "{}"),
    "phase rms": ("phase_rms", "{:.1f} deg"),
    "amplitude rms": ("amplitude_rms", "{:.1%}"),
    "flagged": ("flagged_fraction", "{:.1%}"),
}

_REDOING = "redoing lost work"
_WITHOUT_A_PLACE = "turn", "owner_limit", "memory", "nodes"


def aside(sentence: str) -> None:
    if sys.stderr.isatty():
        print(sentence, file=sys.stderr)


@contextmanager
def progress_bar(title: str, shows_time_left: bool = True) -> Iterator[Callable[..., None]]:
    """Show a progress bar, and yield its function `update(done, total, note="")`.

    The bar, and its thread, start at the first update.
    """
    if not (sys.stderr.isatty() or "ipykernel" in sys.modules):
        yield lambda *_: None
        return
    from rich.console import Console
    from rich.progress import Progress, TextColumn

    columns = Progress.get_default_columns()[: None if shows_time_left else -1]
    columns = (*columns, TextColumn("{task.fields[note]}", markup=False))
    bar = Progress(*columns, console=Console(stderr=True), transient=True)
    task = bar.add_task(title, total=None, note="")

    def update(done: float | None, total: float, note: str = "") -> None:
        bar.update(task, completed=done, total=total, note=note)
        bar.start()

    try:
        yield update
    finally:
        bar.stop()


@contextmanager
def watching(run: str) -> Iterator[Callable[[RunStatus | None], None]]:
    """Yield a callback for `Client.wait` that shows the run's progress in a bar."""
    with progress_bar(f"Run {run}: saved", shows_time_left=False) as update:

        def watch(seen: RunStatus | None) -> None:
            if seen is None:
                update(None, 1, "waiting for the service to come back")
            elif not seen.ended:
                update(seen.progress, 1, _REDOING if seen.progress is None else activity(seen))

        yield watch


def print_warnings(status: RunStatus) -> None:
    for warning in status.warnings:
        print(warning, file=sys.stderr)


def print_kept(column: str, kept: str | None) -> None:
    if kept:
        print(f"The earlier {column} may be another program's, so it is kept as {kept}.")


def print_json(answer: BaseModel | Sequence[BaseModel]) -> None:
    if isinstance(answer, Sequence):
        print(json.dumps([each.model_dump() for each in answer], indent=2))
    else:
        print(answer.model_dump_json(indent=2))


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    from rich.console import Console
    from rich.table import Table

    table = Table(*headings, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*map(str, row))
    Console(markup=False, width=None if sys.stdout.isatty() else _WIDE).print(table)


def print_cycles(status: RunStatus) -> None:
    """Print a table of the cycles of cleaning that a run has begun."""
    cycles = [cycle for cycle in status.cycles if cycle.passes or cycle.ended]
    columns = {"cycle": [cycle.name for cycle in cycles]}
    for heading, (name, style) in _CYCLE_COLUMNS.items():
        values = (getattr(cycle, name) for cycle in cycles)
        columns[heading] = ["" if value is None else style.format(value) for value in values]
    columns[""] = ["left out" if cycle.diverged else "" for cycle in cycles]
    if filled := {heading: cells for heading, cells in columns.items() if any(cells)}:
        print_table(list(filled), zip(*filled.values(), strict=True))
    if any(cycle.diverged for cycle in cycles):
        print("A cycle is left out if its gains are doubtful, or if it makes the image worse.")
    if "uncalibrated" in columns["cycle"]:
        print("The run also cleaned with no gains (uncalibrated), to see whether they help.")


def print_figures(figures: Mapping[str, object]) -> None:
    """Print named figures, one to a line, each in the unit that its name implies."""
    names = [re.sub("_bytes.*", "", name).replace("_", " ") for name in figures]
    width = max(map(len, names))
    for label, (name, value) in zip(names, figures.items(), strict=True):
        print(f"{label:<{width}}  {_format_figure(name, value)}")


def _format_figure(name: str, value: object) -> str:
    if not isinstance(value, int | float):
        return str(value)
    if name.endswith("_bytes"):
        return size_text(value)
    if name.endswith("_bytes_per_second"):
        return f"{size_text(value)}/s"
    return f"{int(value):,}" if float(value).is_integer() or value >= 1e4 else f"{value:.4g}"


def size_text(size: float) -> str:
    from rich.filesize import decimal

    return decimal(int(size))


def time_text(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time).isoformat(" ", "seconds")


def state(status: RunStatus) -> str:
    """Name a run's state. In JSON it never goes back, so one that has lost its place is running."""
    if status.state == "running" and status.waiting and status.waiting.code in _WITHOUT_A_PLACE:
        return "waiting"
    return "paused" if status.paused else status.state


def verdict(quality: Quality) -> str:
    """Give a verdict with its reasons. Warnings are only named, since they are printed whole."""
    codes = dict.fromkeys(each.code for each in quality.warnings if each.verdict != "good")
    warned = [f"The run warns: {', '.join(codes)}."] * bool(codes)
    return " ".join([f"{quality.verdict}.", *(each.text for each in quality.faults), *warned])


def comparison(found: Comparison) -> str:
    """Say at which frequencies an image and a reference catalogue were compared."""
    fluxes = "fluxes" if found.is_beam_corrected else "apparent fluxes"
    how = "states no frequency, so it is taken to have the same"
    if found.has_spectra:
        how = "is averaged over the band by its own spectra"
    elif found.catalogue_frequency:
        how = f"is scaled from {found.catalogue_frequency / 1e6:.6g} MHz by an index of -0.7"
    megahertz = (found.frequency or 0) / 1e6
    return f"The image has {fluxes} at {megahertz:.6g} MHz. {found.catalogue} {how}."


def saved(run: RunStatus | StepInfo) -> str:
    if run.progress is None:
        return _REDOING
    return f"{int(run.progress * 100)}%"  # rounded down, so as never to overstate


def activity(status: RunStatus) -> str:
    """Describe in a few words what an unfinished run is doing."""
    live = status.live
    if status.waiting:
        return status.waiting.reason
    if live is None:
        return state(status)
    pace = f"{live.streamed:.0%} streamed, {live.rate:.3g} visibilities/s, "
    if status.kind == "mosaic":
        pace = f"{live.streamed:.0%} done, "
    left = (
        f", about {timedelta(seconds=round(status.seconds_left))} left"
        if status.seconds_left
        else ""
    )
    return f"{pace if live.placement else ''}waiting for {live.waiting_for}{left}"


def outcome(status: RunStatus) -> str:
    """Describe in one sentence what a complete run has done, and how fast."""
    if status.kind == "mosaic":
        return f"Run {status.id} is complete: {status.observation} in {status.seconds or 0:.1f} s."
    text = f"Run {status.id} is complete: {status.visibilities:,} visibilities"
    text += f" ({status.off_grid or 0:,} off the grid)"
    if status.seconds:
        text += f" in {status.seconds:.1f} s, {status.visibilities_per_second:.3g} visibilities/s"
    return f"{text}."
