"""The files that a cleaned image is written to."""

from pathlib import Path
from typing import Annotated

import typer

from skyfacet.api.schemas import ObservationInfo, RunObservation
from skyfacet.cli import gains, outputs
from skyfacet.cli.quality import Judge
from skyfacet.client import Client
from skyfacet.client.wording import beside
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError

MODULES = (
    *outputs.IMAGE_MODULES,
    "skyfacet.client.primary_beam",
    "skyfacet.formats.sources",
    "scipy.interpolate",
    "scipy.ndimage",
)
"""The slow imports of `write_outputs`."""

PRODUCTS = ("dirty", "psf", "model", "residual")
"""The images that are written beside the restored one."""

CORRECTED = frozenset(["beam", "pb", "alpha-pb", "catalogue"])
"""The products that a primary beam changes."""

_LARGEST_UNASKED = 3e9  # bytes of an H5parm, which has every channel of every interval

ONLY_CORRECTED = "the products beam, pb, alpha-pb and catalogue: name one, or leave it out"
ONLY_FILES = "files, and is not kept with the run: add -o, or give it to `skyfacet export`"
ONLY_ONE_CLEAN = (
    "the files of one image that is cleaned without --subtract: leave it out, and for any other "
    "run give it to `skyfacet mosaic RUN`"
)

Mask = Annotated[
    str | None, typer.Option(metavar="MASK.fits", help="Clean only where this is not 0.")
]
PrimaryBeam = Annotated[
    str,
    typer.Option(
        metavar="BEAM",
        help="For IMAGE-pb.fits: meerkat, meerkat:L, meerkat:UHF, airy, airy:13.5m, a FITS cube or "
        "none. By default it is chosen from the data.",
    ),
]


def check_outputs(image: Path, calibrated: bool = False) -> None:
    from skyfacet.formats.output import check_destination

    for path in (image, *(beside(image, product) for product in (*PRODUCTS, "pb"))):
        outputs.check_image_output(path)
    for path in _text_files(image):
        check_destination(path, replace=True)
    if calibrated:
        gains.check_outputs(*_gain_files(image))
        gains.files_of(*_gain_files(image), directions=True)


def require_no_beam(primary_beam: str, why: str, aim: Direction | None = None) -> None:
    """Refuse a beam, or its centre, that would correct nothing. `why` ends the sentence."""
    if aim or primary_beam.lower() not in ("auto", "none"):
        raise BadInputError(f"{'--pointing' if aim else '--primary-beam'} corrects only {why}.")


def check_beam(
    client: Client, observations: list[ObservationInfo], primary_beam: str, aim: Direction | None
) -> None:
    """Refuse a primary beam that could not be used, before any work is done."""
    if primary_beam != "auto":
        from skyfacet.client.primary_beam import beam_named

        beam_named(
            client, list(map(RunObservation.model_validate, observations)), primary_beam, aim
        )


def write_outputs(
    client: Client,
    run: str,
    image: Path,
    judge: Judge,
    primary_beam: str = "auto",
    aim: Direction | None = None,
) -> None:
    """Write a cleaned run's restored image, and its other products beside it."""
    from skyfacet.client.primary_beam import beam_named
    from skyfacet.client.results import spectral_products
    from skyfacet.formats.sources import write_catalogue

    status = client.status(run)
    aim = aim or status.description.aim
    beam = beam_named(client, status.observations, primary_beam, aim)
    outputs.write_image(client, run, image)
    for product in PRODUCTS:
        if product == "dirty" and product not in status.products:
            print(
                "There is no dirty image, since the limit on reads had no room for one of all the "
                "data: `skyfacet invert` makes it."
            )
        else:
            outputs.write_image(client, run, beside(image, product), product)
    spectral = spectral_products(client, run)
    for name, product in spectral.items():
        outputs.write_image(client, run, beside(image, name), product)
    for name in ("pb", "alpha-pb")[: 1 + ("alpha" in spectral)] if beam else ():
        client.export_beam_corrected(run, beside(image, name), primary_beam, name != "pb", aim)
        print(f"Wrote {beside(image, name)}, for the primary beam {beam and beam[0]}.")
    if not beam and primary_beam == "auto":
        print(
            "These data's primary beam is not known, or is not the same for all of them: "
            "give --primary-beam or --pointing to correct for one."
        )
    components, catalogue, verdict = _text_files(image)
    client.export_components(run, components)
    print(f"Wrote {components}.")
    write_catalogue(catalogue, client.sources(run, primary_beam, aim))
    print(f"Wrote {catalogue}.")
    judge.write(client, run, verdict)
    if status.chief_gains:
        _write_gains(client, run, *_gain_files(image))


def _write_gains(client: Client, run: str, table: Path, plot: Path) -> None:
    """Write the gains beside an image, unless they are so large that the user must ask for them."""
    from skyfacet.client.results import export_h5parm
    from skyfacet.formats.h5parm.writing import TooManyGainsError

    client.check_gains(run)
    try:
        for path in export_h5parm(client, run, None, table, _LARGEST_UNASKED):
            print(f"Wrote {path}.")
    except TooManyGainsError as error:
        print(f"{error} To write it, run `skyfacet export {run} --gains {table}`.")
    gains.write_outputs(client, run, None, plot)


def _text_files(image: Path) -> list[Path]:
    ends = {"sources": ".txt", "catalogue": ".ecsv", "quality": ".json"}
    return [beside(image, *each) for each in ends.items()]


def _gain_files(image: Path) -> tuple[Path, Path]:
    return beside(image, "gains", ".h5"), beside(image, "gains", ".png")
