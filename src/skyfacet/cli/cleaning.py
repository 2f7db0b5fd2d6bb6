"""The options of cleaning, under WSClean's names, and where its results go."""

import shutil
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from skyfacet.cli import gains, outputs
from skyfacet.cli.groups import Group
from skyfacet.client import Cleaning, Client, wording
from skyfacet.data import quantities
from skyfacet.science.calibration.selfcal import FINAL_CLEANING

PRODUCTS = ("dirty", "psf", "model", "residual")
"""Those that lie beside the restored image."""

Niter = Annotated[int | None, typer.Option(help="Clean, with at most this many minor iterations.")]
Nmiter = Annotated[int, typer.Option(help="The most major cycles.")]
Gain = Annotated[float, typer.Option(help="Of a minor iteration.")]
Mgain = Annotated[float, typer.Option(help="How much of the peak a major cycle takes away.")]
Threshold = Annotated[
    float, typer.Option(parser=quantities.flux, metavar="FLUX", help="Stop there, such as 0.5mJy.")
]
AutoThreshold = Annotated[
    float | None, typer.Option(metavar="SIGMAS", help="Stop at this many times the noise.")
]
AutoMask = Annotated[
    float | None,
    typer.Option(metavar="SIGMAS", help="Clean fainter peaks only where the model has flux."),
]
Mask = Annotated[
    str | None, typer.Option(metavar="MASK.fits", help="Clean only where this is not 0.")
]
Multiscale = Annotated[bool, typer.Option(help="Clean with extended components.")]
Negative = Annotated[bool, typer.Option(help="Allow negative components.")]


def _group(usual: Cleaning, optional: bool) -> Group:
    """If cleaning is `optional`, there is none without --niter."""

    def cleaning(
        niter: Niter = None if optional else usual.niter,
        nmiter: Nmiter = usual.nmiter,
        gain: Gain = usual.gain,
        mgain: Mgain = usual.mgain,
        threshold: Threshold = usual.threshold,
        auto_threshold: AutoThreshold = usual.auto_threshold,
        auto_mask: AutoMask = usual.auto_mask,
        multiscale: Multiscale = usual.multiscale,
        negative: Negative = usual.negative,
    ) -> Cleaning | None:
        levels = threshold, auto_threshold, auto_mask
        method = Cleaning(usual.niter, nmiter, gain, mgain, *levels, multiscale, negative)
        return wording.cleaning(method, niter) if optional else replace(method, niter=niter or 0)

    return Group(cleaning)


Options = Annotated[Cleaning | None, _group(Cleaning(), optional=True)]
FinalOptions = Annotated[Cleaning, _group(FINAL_CLEANING, optional=False)]


def beside(image: Path, product: str, suffix: str | None = None) -> Path:
    """OUT.fits or OUT-image.fits gives OUT-model.fits."""
    stem, own = outputs.split_name(image)
    return image.with_name(f"{stem.removesuffix('-image')}-{product}{suffix or own}")


def check_outputs(image: Path, calibrated: bool = False) -> None:
    from skyfacet.formats.output import check_destination

    for path in (image, *(beside(image, product) for product in PRODUCTS)):
        outputs.check_image_output(path)
    for path in _source_files(image):
        check_destination(path, replace=True)
    if calibrated:
        table, plot = _gain_files(image)
        gains.check_outputs(None if _is_gain_table(table) else table, plot)


def write_outputs(client: Client, run: str, image: Path) -> None:
    """The restored image, and all that goes beside it."""
    from skyfacet.formats.sources import write_catalogue

    outputs.write_image(client, run, image)
    for product in PRODUCTS:
        outputs.write_image(client, run, beside(image, product), product)
    components, catalogue = _source_files(image)
    client.export_components(run, components)
    print(f"Wrote {components}.")
    write_catalogue(catalogue, client.sources(run))
    print(f"Wrote {catalogue}.")
    if client.status(run).chief_gains:
        table, plot = _gain_files(image)
        if _is_gain_table(table):  # an earlier run's, which goes the way of that run's images
            shutil.rmtree(table)
        gains.write_outputs(client, run, table, plot)


def _source_files(image: Path) -> tuple[Path, Path]:
    return beside(image, "sources", ".txt"), beside(image, "catalogue", ".ecsv")


def _gain_files(image: Path) -> tuple[Path, Path]:
    return beside(image, "gains", ".zarr"), beside(image, "gains", ".png")


def _is_gain_table(path: Path) -> bool:
    return all((path / array / "zarr.json").is_file() for array in ("gain", "snr", "flag"))
