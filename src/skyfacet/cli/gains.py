"""The options of a solve for gains, and where its table goes."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from skyfacet.cli.groups import Group
from skyfacet.client import Calibration, Client
from skyfacet.data import quantities
from skyfacet.errors import BadInputError

Applied = Annotated[
    str | None, typer.Option("--gains", metavar="RUN", help="Correct the data by this run's gains.")
]
Mode = Annotated[
    Literal["phase", "amplitude"], typer.Option(help="Phase only, or amplitude and phase.")
]
Seconds = Annotated[
    float,
    typer.Option(
        parser=quantities.duration,
        metavar="TIME",
        help="A solution's interval, such as 5min. 0 is each dump.",
    ),
]
Bands = Annotated[int, typer.Option(help="Solve in this many parts of the band.")]
Reference = Annotated[
    str | None, typer.Option(metavar="ANTENNA", help="Whose phase is 0. Default: the first.")
]
MinSnr = Annotated[float, typer.Option(help="Flag solutions of lower signal to noise.")]
MinBaselines = Annotated[int, typer.Option(help="Flag antennas that have fewer.")]
MinUv = Annotated[
    float,
    typer.Option(
        parser=quantities.wavelengths,
        metavar="UV",
        help="Leave out shorter baselines, such as 2klambda.",
    ),
]
Normalise = Annotated[bool, typer.Option(help="Keep the data's flux scale, and not the model's.")]
Balanced = Annotated[
    bool, typer.Option(help="Let no baseline count for more than the median: for extended skies.")
]
Table = Annotated[
    Path | None,
    typer.Option(
        "--gains", metavar="GAINS.zarr", help="Write the gains, as Zarr or as an H5parm (.h5)."
    ),
]
Plot = Annotated[Path | None, typer.Option(metavar="GAINS.png", help="Plot the gains.")]


def _calibration(
    mode: Mode = Calibration.mode,
    seconds: Seconds = Calibration.seconds,
    bands: Bands = Calibration.bands,
    reference: Reference = None,
    min_snr: MinSnr = Calibration.min_snr,
    min_baselines: MinBaselines = Calibration.min_baselines,
    min_uv: MinUv = Calibration.min_uv,
    normalise: Normalise = Calibration.normalise,
    balanced: Balanced = Calibration.balanced,
) -> Calibration:
    return Calibration(
        mode, seconds, bands, reference, min_snr, min_baselines, min_uv, normalise, balanced
    )


Options = Annotated[Calibration, Group(_calibration)]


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
    from skyfacet.formats.gains import plot_gains, write_gains

    gains = client.gains(run, product)
    for path, write in ((table, write_gains), (plot, plot_gains)):
        if path:
            write(path, gains)
            print(f"Wrote {path}.")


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
