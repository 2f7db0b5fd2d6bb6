"""The further passes of a solve, and the regions that get gains of their own in them."""

from dataclasses import dataclass

import msgspec

from skyfacet.client.api import Api
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Direction, check_direction
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import SkyCircle

_FEWEST_PASSES = 2  # one chooses a direction, and the next solves its gains


def require_passes(passes: int, has_directions: bool) -> None:
    """Raise unless a solve has enough refinements for any directions that it is asked for."""
    if passes < 0:
        raise BadInputError("A solve cannot have fewer than 0 further passes: leave out --refine.")
    if has_directions and passes < _FEWEST_PASSES:
        raise BadInputError("Directions take several passes to find and solve: give --refine 6.")


@dataclass(frozen=True)
class _SavedCircle(SkyCircle):
    """A circle in a file of settings. Earlier versions did not note its phase centre."""

    centre: Direction | None = None

    def about(self, centre: Direction) -> SkyCircle:
        """Return the same part of the sky, in direction cosines from another phase centre."""
        l, m = self.l, self.m
        check_direction(self.centre)
        if self.centre and self.centre != centre:
            from skyfacet.data.directions import direction_at, direction_cosines

            l, m, depth = direction_cosines(*direction_at(l, m, self.centre), centre).tolist()
            if depth <= -1:
                raise BadInputError(f"The region {self.name} is over 90 degrees away: remove it.")
        return SkyCircle(self.name, l, m, self.radius)


def regions_in(
    path: str | None, client: Api, name: str, selection: Selection
) -> tuple[SkyCircle, ...]:
    """Read a DS9 region file, if there is one, relative to the centre of a run's image.

    In its place `skyfacet settings` gives the circles themselves, as JSON.
    """
    if path is None:
        return ()
    pointing = client.observation(name).pointing
    centre = selection.centre or pointing.direction
    if path.startswith("[{"):
        try:
            saved = msgspec.json.decode(path, type=tuple[_SavedCircle, ...])
        except msgspec.DecodeError as error:
            raise BadInputError(f"Give --regions a DS9 file ({error}).") from None
        return tuple(each.about(centre) for each in saved)
    from skyfacet.formats.regions import read_regions

    return read_regions(path, centre, pointing.frame)
