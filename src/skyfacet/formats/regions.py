"""DS9 region files, which name the directions that get gains of their own."""

import math
import warnings
from pathlib import Path
from typing import Any

from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError
from skyfacet.formats import marks
from skyfacet.formats.h5parm import Facets
from skyfacet.formats.output import atomic_output
from skyfacet.science.calibration import SkyCircle


def read_regions(
    path: str | Path, centre: tuple[float, float], system: str = "FK5"
) -> tuple[SkyCircle, ...]:
    """Read a DS9 region file, as the circle that encloses each region.

    A region is named by its text, or else by its place in the file.

    Args:
        path: The file. Its coordinates must be on the sky, and not pixels.
        centre: The image's right ascension and declination, in radians.
        system: Their frame, FK5 or ICRS.
    """
    from astropy.coordinates import SkyCoord  # these are slow to import
    from regions import Regions, SkyRegion

    try:
        with warnings.catch_warnings(action="error"):  # it would skip a line that it cannot read
            found = Regions.parse(Path(path).read_text("utf-8-sig", "replace"), format="ds9")
    except (OSError, ValueError, TypeError, IndexError, Warning) as error:
        raise BadInputError(f"Give a DS9 region file: {path} cannot be read ({error}).") from None
    if not (len(found) and all(isinstance(each, SkyRegion) for each in found)):
        raise BadInputError(f"Save at least one region in {path}, all in fk5 or icrs coordinates.")
    frame = SkyCoord(*centre, unit="rad", frame=system.lower()).skyoffset_frame()
    circles: dict[str, SkyCircle] = {}
    for number, region in enumerate(found, 1):
        if not region.meta.get("include", True):
            raise BadInputError(f"Region {number} of {path} is an excluded one: remove it.")
        points, radius = _outline(region, path)
        towards, l, m = points.transform_to(frame).cartesian.xyz.value.reshape(3, -1)
        if towards.min() <= 0:
            raise BadInputError(f"Region {number} of {path} is over 90 degrees away: remove it.")
        radius += max(map(math.hypot, l - l.mean(), m - m.mean()))
        label = region.meta.get("text", getattr(region, "text", ""))  # a number, if it is like one
        name = str(label) or f"region-{number}"
        name = f"{name}-{number}" if name in circles else name
        circles[name] = SkyCircle(name, float(l.mean()), float(m.mean()), radius)
    return tuple(circles.values())


def _outline(region: Any, path: str | Path) -> tuple[Any, float]:
    """Return a region's corners or centre, and how far it reaches beyond them in radians."""
    if hasattr(region, "vertices"):
        return region.vertices, 0.0
    if not hasattr(region, "center") or any(name.startswith("inner") for name in vars(region)):
        raise BadInputError(f"Use only points, circles, ellipses, boxes and polygons in {path}.")
    if hasattr(region, "width"):
        return region.center, math.hypot(
            *(x.to_value("rad") for x in (region.width, region.height))
        ) / 2
    return region.center, float(region.radius.to_value("rad")) if hasattr(region, "radius") else 0.0


def regions_beside(h5parm: Path) -> Path:
    """Choose where an H5parm's regions go: G.reg, or G.h5.reg if a user's own file is there."""
    places = h5parm.with_suffix(".reg"), h5parm.with_name(f"{h5parm.name}.reg")
    for path in places:
        if not path.exists() or marks.mark_of(path):
            return path
    raise BadInputError(
        f"The regions of {h5parm} would replace {places[0]}, which is not as Skyfacet wrote it: "
        "move that, or give the gains another name."
    )


def write_regions(path: str | Path, facets: Facets, run: str, frame: str = "FK5") -> None:
    """Write the facets of an H5parm as DS9 regions, in the form of WSClean's -facet-regions.

    Each polygon is followed by a point, which has the very coordinates of its direction.

    Args:
        path: The text file.
        facets: Those of the H5parm.
        run: The id of the run that solved for the gains.
        frame: That of the phase centre, FK5 or ICRS.
    """
    lines = ["# Region file format: DS9 version 4.1", "global color=green", frame.lower()]
    for owner, corners in facets.polygons():
        outline = ",".join(_degrees((ra % math.tau, dec)) for ra, dec in corners)
        lines.append(f"polygon({outline}) # text={{{owner.name}}}")
        lines.append(f"point({_degrees(owner.coordinates)})")
    with atomic_output(path, replace=True) as draft:
        draft.write_text(marks.signed("\n".join(lines) + "\n", run), "utf-8")


def _degrees(direction: Direction) -> str:
    return ",".join(f"{math.degrees(each):.12f}" for each in direction)
