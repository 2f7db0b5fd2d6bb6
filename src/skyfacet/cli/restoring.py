"""The command that restores a Measurement Set which an earlier version exported to."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from skyfacet.cli.outputs import expand_patterns

Sets = Annotated[list[Path], typer.Argument(metavar="OBS.ms...", help="The sets to restore.")]
Weights = Annotated[
    Literal["original", "current"] | None,
    typer.Option(help="Those from before the export, or those that the set has now."),
]
Flags = Annotated[
    Literal["original", "current"] | None,
    typer.Option(help="Without those that the export added, or all that the set has now."),
]


def restore_ms(sets: Sets, weights: Weights = None, flags: Flags = None) -> None:
    """Put back the weights and flags that an earlier version's export changed in a set.

    --weights and --flags are needed only if another program may have written them since.
    """
    from skyfacet.formats.ms.restoring import old_name, restore_originals

    for path in expand_patterns(sets):
        done = restore_originals(path, weights, flags)
        if done is None:
            print(f"{path} needs no restoring.")
            continue
        print(
            f"{path} has its {'original' if done.weights else 'current'} weights, and "
            f"{done.unflagged:,} of the export's flags were taken back."
        )
        if done.rewritten:
            print(f"But {done.rewritten:,} rows have new data, and keep their weights and flags.")
        for name in done.blanked:
            print(
                f"{name} now has NaN in place of those flags. "
                "For CASA, export it again with --write-flags."
            )
        for name in done.retired:
            print(
                f"{name} had lost flags that it needs, and is now {old_name(name)}: export again."
            )
        print(f"What was replaced is kept in the columns {old_name('*')}, which you may remove.")
