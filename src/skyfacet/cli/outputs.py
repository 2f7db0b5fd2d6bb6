"""Checking where a run's results will go, before the run, and writing them after it.

A place is checked before the run, and written after it.
"""

import glob
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from skyfacet.client import Client, RunStatus
from skyfacet.client.display import print_kept, progress_bar
from skyfacet.client.wording import split_name
from skyfacet.errors import BadInputError

_NAMED_FILES = 10

IMAGE_MODULES = ("skyfacet.formats.fits", "skyfacet.client.results")
"""The slow imports of `write_image`."""

ImageOutput = Annotated[
    Path | None, typer.Option("--output", "-o", help="Write the image: IMAGE.fits or IMAGE.zarr.")
]
PsfOutput = Annotated[
    Path | None, typer.Option(help="Make the PSF too, fit its beam, and write it here.")
]
Cube = Annotated[
    bool,
    typer.Option("--cube", help="Write the planes as IMAGE-cube-image.fits, or .zarr."),
]
Product = Annotated[str | None, typer.Option(help="Which of its images or gains, such as psf.")]
Products = Annotated[
    str | None,
    typer.Option(metavar="LIST", help="Write only these, such as image,noise,beam,pb,catalogue."),
]
CutCentre = Annotated[
    tuple[str, str] | None,
    typer.Option(metavar="RA DEC", help="Of a cut-out. Default: the image's."),
]
CutSize = Annotated[
    str | None, typer.Option(help="Cut out a square: pixels, or an angle such as 10amin.")
]
ToMs = Annotated[
    list[Path] | None,
    typer.Option(
        help="Write MODEL_DATA of a predict, or else CORRECTED_DATA, in a Measurement Set that "
        "was ingested. For several, repeat this or give a quoted pattern such as 'obs-*.ms'."
    ),
]
ToColumn = Annotated[
    str | None, typer.Option(metavar="COLUMN", help="For --to-ms to write instead.")
]
Residual = Annotated[bool, typer.Option("--residual", help="Subtract the run's model as well.")]
# Without it, every pixel of CASA's image was NaN. It is off because it changes the user's own
# flags, and WSClean and DP3 need none. Turn it on for CASA. See journal/one-column-exports.md.
WriteFlags = Annotated[
    bool,
    typer.Option(
        "--write-flags",
        help="Flag the samples that --to-ms makes NaN, after saving the flags for flagmanager.",
    ),
]
CopyTo = Annotated[
    Path | None,
    typer.Option(
        metavar="NEW.ms",
        help="Only read the set of --to-ms, and write a new one, with flags and scaled weights.",
    ),
]
ScaleWeights = Annotated[
    bool | None,
    typer.Option(help="Have the weights of --copy-to follow the gains' amplitudes. Default: yes."),
]
FlagOutliers = Annotated[bool, typer.Option(help="Make NaN of the samples that the run rejected.")]
Peel = Annotated[bool, typer.Option(help="Remove the errors of sources that have their own gains.")]


def check_image_output(path: Path) -> None:
    from skyfacet.formats.output import check_destination, image_format

    check_destination(path, replace=image_format(path) != "zarr")


def check_cube_output(path: Path, product: str, stokes: str | None, cleaned: bool) -> None:
    """Check the places of the cubes that are to be named after `path`, the `image` or the `psf`."""
    from skyfacet.client.planes import cube_paths

    several = stokes.upper() if stokes and len(stokes) > 1 else ""
    starts = [f"{each}-" for each in several] or [""]
    kinds = ["image", *["dirty", "model", "residual"] * cleaned] if product == "image" else []
    psfs = [f"{each}psf" for each in starts] if cleaned else ["psf"]
    cube_paths(path, [each + kind for each in starts for kind in kinds] + psfs)


def check_ms_output(
    client: Client, observation: str, patterns: list[Path], column: str | None
) -> None:
    from skyfacet.client.results import model_targets

    client.require_stokes_i(observation)
    model_targets(client, observation, expand_patterns(patterns), column or "MODEL_DATA")


def write_image(client: Client, run: str, path: Path, product: str = "image") -> None:
    """Write a run's image to a file. Several get WSClean's names, such as OUT-0000-image.fits."""
    status = client.status(run)
    if status.planes and status.planes.count > 1 and "-" not in product:
        return write_planes(client, run, path, [product])
    steps = [step for step in status.steps if not step.expired]
    cleaned = steps[-1].kind == "restored"  # its many images are cycles, and not sub-bands
    names = [step.name for step in steps if step.kind == product and not cleaned]
    if product == "psf":
        product = status.description.psf
    places = {product: path}
    if len(names) > 1:
        stem, suffix = split_name(path)
        places = {name: path.with_name(f"{stem}-{name}{suffix}") for name in names}
    for name, place in places.items():
        with progress_bar(f"Writing the {name}") as update:
            client.export_image(run, place, update, name)
        print(f"Wrote {place}.")
    return None


def write_planes(
    client: Client, run: str, path: Path, kinds: Sequence[str], cube: bool = False
) -> None:
    with progress_bar("Writing the planes") as update:
        write = client.export_cube if cube else client.plane_exporter(client.status(run))
        print_written(write(run, path, kinds, update))


def print_written(files: list[Path]) -> None:
    if len(files) > _NAMED_FILES:
        print(f"Wrote {len(files):,} files, from {files[0]} to {files[-1]}.")
    else:
        print("\n".join(f"Wrote {each}." for each in files))


def planes_beside(status: RunStatus) -> list[str]:
    """List the kinds of image that -o writes for each plane of a cube."""
    if status.planes and (status.planes.called("model") or status.kind == "mosaic"):
        return list(status.planes.products)
    return ["image", "psf"] if status.description.is_one_file else ["image"]


def write_ms(client: Client, run: str, patterns: list[Path], column: str | None) -> None:
    from skyfacet.client.apart import allow_ending

    allow_ending()
    paths, column = expand_patterns(patterns), column or "MODEL_DATA"
    with progress_bar(f"Writing {column}") as update:
        kept = client.export_to_ms(run, paths, update, column)
    for path in paths:
        print(f"Wrote {column} in {path}.")
        print_kept(column, kept[path])


def check_corrected_output(
    client: Client,
    names: list[str],
    patterns: list[Path],
    column: str | None,
    write_flags: bool,
    copy_to: Path | None,
) -> None:
    from skyfacet.client.corrected import destinations

    paths, column = expand_patterns(patterns), column or "CORRECTED_DATA"
    destinations(client, names, paths, column, True, write_flags, copy_to)


def require_a_set(to_ms: list[Path] | None, *for_the_set: object) -> None:
    if any(for_the_set) and not to_ms:
        raise BadInputError(
            "--to-column, --write-flags and --copy-to need the ingested set: add --to-ms OBS.ms."
        )


def write_corrected(
    client: Client, run: str, patterns: list[Path], column: str | None, **choices: Any
) -> None:
    """Write a run's corrected data. `choices` are those of `Client.export_corrected`."""
    from skyfacet.client.apart import allow_ending
    from skyfacet.client.corrected import print_reports

    allow_ending()
    column = column or "CORRECTED_DATA"
    reports = client.export_corrected(run, expand_patterns(patterns), column, **choices)
    print_reports(client, run, column, reports, choices.get("peel", True), choices["copy_to"])


def expand_patterns(patterns: list[Path]) -> list[Path]:
    """Expand file patterns. One that matches nothing stays, to be reported as a missing file."""
    matches = (
        [each] if each.exists() else sorted(glob.glob(str(each))) or [each]  # noqa: PTH207
        for each in patterns
    )
    return list(dict.fromkeys(Path(path) for paths in matches for path in paths))
