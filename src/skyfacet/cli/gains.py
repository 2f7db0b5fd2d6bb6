"""The options that name gains, and the files that a table of them is written to."""

from pathlib import Path
from typing import Annotated

import typer

from skyfacet.client import Client
from skyfacet.errors import BadInputError

Applied = Annotated[
    str | None,
    typer.Option(
        "--gains", metavar="RUN", help="Correct by this run's gains, or a file by GAINS.h5."
    ),
]
Table = Annotated[
    Path | None,
    typer.Option(
        "--gains", metavar="GAINS.zarr", help="Write the gains, as Zarr or as an H5parm (.h5)."
    ),
]
Plot = Annotated[Path | None, typer.Option(metavar="GAINS.png", help="Plot the gains.")]


def check_outputs(table: Path | None, plot: Path | None) -> None:
    from skyfacet.formats.output import check_destination, gains_format, plot_format

    if table:
        check_destination(table, replace=gains_format(table) != "zarr")
    if plot:
        plot_format(plot)
        check_destination(plot, replace=True)


def write_outputs(
    client: Client, run: str, table: Path | None, plot: Path | None, product: str | None = None
) -> None:
    if not (table or plot):
        return
    from skyfacet.formats.gains import plot_gains

    for path in client.export_gains(run, table, product) if table else ():
        print(f"Wrote {path}.")
    if plot:
        plot_gains(plot, client.gains(run, product))
        print(f"Wrote {plot}.")


def report(client: Client, run: str) -> None:
    summary = client.gains_info(run).summary
    if summary.flagged == summary.solutions:
        raise BadInputError(
            f"Every gain of run {run} is flagged: solve with longer intervals or a better model."
        )
    print(
        f"{summary.solutions:,} gains, of which {summary.flagged:,} are flagged: "
        f"{summary.phase_rms:.1f} degrees and {summary.amplitude_rms:.1%} rms. "
        f"The misfit goes from {summary.misfit_before:.3g} to {summary.misfit_after:.3g}."
    )
