"""The options that name gains, and the files that a table of them is written to."""

from collections.abc import Callable, Sequence
from itertools import chain
from pathlib import Path
from typing import Annotated

import typer

from skyfacet.cli.files import files_among
from skyfacet.client import Client
from skyfacet.client.inputs import is_h5parm
from skyfacet.client.nights import NO_GAINS, paired
from skyfacet.errors import BadInputError

Applied = Annotated[
    list[str] | None,
    typer.Option(
        "--gains",
        metavar="RUN",
        help="Correct by this run's gains, or by GAINS.h5. Or repeat it, for each observation.",
    ),
]
AppliedFirst = Annotated[
    list[str] | None,
    typer.Option(
        "--gains", metavar="GAINS.h5", help="First correct the files by this, or each by its own."
    ),
]
AddTo = Annotated[
    str | None,
    typer.Option(metavar="RUN", help="Image these with that run's data, and go on from its model."),
]
Table = Annotated[
    Path | None,
    typer.Option(
        "--gains", metavar="GAINS.zarr", help="Write the gains, as Zarr or as an H5parm (.h5)."
    ),
]
Plot = Annotated[Path | None, typer.Option(metavar="GAINS.png", help="Plot the gains.")]
# With 2,000 antennas, three passes left errors of 0.026, 0.0041 and 0.0015 in a gain. It is off
# because each pass reads all the data. Turn it on if they have delays or a bandpass ripple.
# Self-calibration refines by itself. See journal/gain-chain.md.
Passes = Annotated[
    int,
    typer.Option(
        "--refine", min=0, max=16, help="Further passes, for delays, a bandpass and directions."
    ),
]
# Directions and regions remove the artefacts of bright sources whose gains differ from the field's.
# That gain was not measured alone. They are off in a solve because 8 directions took a pass from 41
# to 101 ns a visibility beside gridding, with 32 channels in a chunk. Turn them on for an
# ionosphere or pointing errors. See journal/gain-chain.md.
Directions = Annotated[
    int, typer.Option(min=0, help="This many of the brightest sources get gains of their own.")
]
Regions = Annotated[
    str | None,
    typer.Option(metavar="FILE.reg", help="The sources in each DS9 region get gains of their own."),
]
# It placed sources of 130 to 1,700 sigma within a pixel, in 0.4 s a search. Its gain to an image
# was not measured alone. It is off in a solve because it needs several passes, and adds to the
# user's model. Turn it on if the sidelobes of a source outside cross the image. See
# journal/gain-chain.md.
Search = Annotated[bool, typer.Option(help="Find and subtract bright sources outside the image.")]
# Keeps unflagged interference out of the gains and the residual. That gain was not measured alone.
# It is off in a solve because it dims sky that the model lacks by 0.5%. Turn it on for data with
# interference. See journal/gain-chain.md.
Outliers = Annotated[
    float, typer.Option(min=0, help="Reject residuals above this many medians, such as 3.6.")
]


def for_ingest(applied: str | None, names: Sequence[str]) -> str | None:
    """Return a job's gains if they are one direction of an H5parm, and its data are all files."""
    if not (applied and is_h5parm(applied)):
        return None
    from skyfacet.formats.h5parm.sampling import has_many_directions

    is_whole_field = not has_many_directions(applied)
    return applied if is_whole_field and len(files_among(names)) == len(names) else None


def with_names(
    arguments: Sequence[str],
    applied: Sequence[str] | None,
    names_of: Callable[[Sequence[str], str | None], list[str]],
    only_files: bool = False,
) -> tuple[list[str], str | list[str | None] | None]:
    """Return a job's observations, and the gains that are left for its run to apply.

    Args:
        arguments: Names of observations, and files.
        applied: The values of --gains: at most one, or else one for each argument.
        names_of: Ingests any files among some arguments, with an H5parm if it is given one.
        only_files: Whether the run itself can apply none.
    """
    applied = applied or [NO_GAINS]
    parts = [(arguments, None if applied[0] == NO_GAINS else applied[0])]
    if applied[1:]:
        parts = [([name], own) for name, own in paired(arguments, applied).items()]
    left = [None if for_ingest(own, some) else own for some, own in parts]
    if any(each and (only_files or (applied[1:] and is_h5parm(each))) for each in left):
        raise BadInputError(
            "Here, gains are applied as data are ingested: name each Measurement Set itself, with "
            "one direction of an H5parm, such as `skyfacet export RUN --gains` writes."
        )
    found = [names_of(some, for_ingest(own, some)) for some, own in parts]
    each_own = [own for names, own in zip(found, left, strict=True) for _ in names]
    return [*chain(*found)], each_own if applied[1:] and any(left) else left[0]


def check_outputs(table: Path | None, plot: Path | None) -> None:
    from skyfacet.formats.output import check_destination, gains_format, plot_format

    if table:
        check_destination(table, replace=gains_format(table) != "zarr")
    if plot:
        plot_format(plot)
        check_destination(plot, replace=True)


def files_of(table: Path | None, plot: Path | None, directions: bool) -> list[Path | None]:
    """List the files that these options write. Gains with directions have a file of regions."""
    from skyfacet.formats.output import gains_format

    if not (table and directions and gains_format(table) == "h5parm"):
        return [table, plot]
    from skyfacet.formats.regions import regions_beside

    return [table, plot, regions_beside(table)]


def write_outputs(
    client: Client, run: str, table: Path | None, plot: Path | None, product: str | None = None
) -> None:
    if not (table or plot):
        return
    from skyfacet.formats.gains import plot_gains

    for path in client.export_gains(run, table, product) if table else ():
        print(f"Wrote {path}.")
    if plot:
        plot_gains(plot, *client.gain_table(run, product).sampled(), run)
        print(f"Wrote {plot}.")


def report(client: Client, run: str) -> None:
    summary = (info := client.gains_info(run)).summary
    if summary.flagged == summary.solutions:
        raise BadInputError(
            f"Every gain of run {run} is flagged: solve with longer intervals or a better model."
        )
    print(
        f"{summary.solutions:,} gains, of which {summary.flagged:,} are flagged: "
        f"{summary.phase_rms:.1f} degrees and {summary.amplitude_rms:.1%} rms. "
        f"The misfit goes from {summary.misfit_before:.3g} to {summary.misfit_after:.3g}."
    )
    names = [each.name for each in info.chain.directions] if info.chain else []
    if names:
        print(f"Directions with gains of their own: {', '.join(names)}.")
    if info.chain and info.chain.has_screens:
        print("The rest of the sky has a screen for each antenna.")
    say_which_regions_lack_gains(client, run)


def say_which_regions_lack_gains(client: Client, run: str) -> None:
    status = client.status(run)
    lacking = set(status.description.regions)
    if lacking and status.chief_gains and (chain := client.gains_info(run).chain):
        lacking -= {each.name for each in chain.directions}
    if lacking:
        print(
            f"These regions got no gains of their own: {', '.join(sorted(lacking))}. Check that "
            "each holds a source of the model that no other region has."
        )
