"""The options of cleaning, under WSClean's names, and where its results go."""

from pathlib import Path
from typing import Annotated

import typer

from skyfacet import quantities
from skyfacet.cli import outputs
from skyfacet.client import Client

PRODUCTS = ("dirty", "psf", "model", "residual")
"""Those that lie beside the restored image."""

Niter = Annotated[int, typer.Option(help="Clean, with at most this many minor iterations in all.")]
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
Multiscale = Annotated[bool, typer.Option("--multiscale", help="Clean with extended components.")]
Negative = Annotated[bool, typer.Option(help="Allow negative components.")]


def beside(image: Path, product: str) -> Path:
    """OUT.fits or OUT-image.fits gives OUT-model.fits, and OUT-sources.txt."""
    suffix = ".txt" if product == "sources" else image.suffix
    return image.with_name(f"{image.stem.removesuffix('-image')}-{product}{suffix}")


def check_outputs(image: Path) -> None:
    for product in (*PRODUCTS, "sources"):
        outputs.check_image_output(beside(image, product))


def write_outputs(client: Client, run: str, image: Path) -> None:
    """All but the restored image itself."""
    from skyfacet.formats.sources import write_sources

    for product in PRODUCTS:
        outputs.write_image(client, run, beside(image, product), product)
    write_sources(path := beside(image, "sources"), client.sources(run))
    print(f"Wrote {path}.")


def report(client: Client, run: str) -> None:
    steps = client.status(run).steps
    rounds = [each.statistics for each in steps if each.kind == "model" and not each.discarded]
    found = steps[-1].statistics
    print(
        f"{sum(each['iterations'] for each in rounds):,.0f} iterations in "
        f"{sum(bool(each['iterations']) for each in rounds)} major cycles found "
        f"{found['model_flux']:.4g} Jy, and left a noise of {found['noise']:.3g} Jy/beam."
    )
