"""The options by which a command judges its run, and what it then says and writes."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from skyfacet.api.schemas.quality import Quality
from skyfacet.api.verdict import require_comparable
from skyfacet.client import Client, display
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError

POOR = 3
"""The exit code of --strict. A refusal or a failed run gives 1, and a wrong command line 2."""

Strict = Annotated[
    bool,
    typer.Option("--strict", help=f"Exit with {POOR} if the image is poor, after writing it all."),
]
CompareWith = Annotated[
    Path | None,
    typer.Option(
        "--compare-with",
        metavar="CATALOGUE",
        help="Judge the fluxes and positions by this table or source list.",
    ),
]


class Judge:
    """One command's verdict. Any catalogue is read at once, so that a bad one costs no run."""

    def __init__(
        self,
        strict: bool,
        catalogue: Path | None = None,
        primary_beam: str = "auto",
        aim: Direction | None = None,
    ) -> None:
        self._strict, self._beam, self._reference = strict, (primary_beam, aim), None
        self._found: Quality | None = None
        if catalogue:
            from skyfacet.formats.references import read_reference

            self._reference = read_reference(catalogue)

    def require(self, will_have_verdict: bool, stokes: str = "I") -> None:
        """Refuse options that would judge nothing."""
        if (self._strict or self._reference) and not will_have_verdict:
            raise BadInputError(
                "--strict and --compare-with judge one finished image that is cleaned without "
                "--subtract: leave them out, or for a detached run give them to `skyfacet export`."
            )
        if self._reference:
            require_comparable(stokes)

    def write(self, client: Client, run: str, path: Path) -> None:
        from skyfacet.formats.output import atomic_output

        with atomic_output(path, replace=True) as draft:
            draft.write_text(self._quality(client, run).model_dump_json(indent=2) + "\n")
        print(f"Wrote {path}.")

    def conclude(self, client: Client, run: str) -> None:
        """Give the verdict, if the run has one, as the command's last word."""
        if not (self._found or client.status(run).quality):
            return self.require(False)
        found = self._quality(client, run)
        if found.reference:
            print(display.comparison(found.reference))
        print(f"The image is {display.verdict(found)}")
        if self._strict and found.verdict == "poor":
            print(f"Run {run} has made a poor image, which --strict refuses.", file=sys.stderr)
            raise typer.Exit(POOR)
        return None

    def _quality(self, client: Client, run: str) -> Quality:
        self._found = self._found or client.quality(run, self._reference, *self._beam)
        return self._found
