"""Commands that look at the cluster and its runs."""

import sys
from collections.abc import Callable, Iterable
from importlib import import_module
from typing import Annotated

import typer

from skyfacet.api.schemas import StateFilter
from skyfacet.cli import cleaning, files, gains, outputs, quality, side_files
from skyfacet.cli.service import cluster_exists, connect, connect_with_workers
from skyfacet.client import Client, RunStatus, display, wording
from skyfacet.client.inputs import h5parms_of_run, protect, protect_h5parms
from skyfacet.client.options import Pointed
from skyfacet.errors import BadInputError, DamagedError, UnavailableError

RunId = Annotated[str, typer.Argument(metavar="RUN", help="The run's id.")]
Json = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def nodes(json: Json = False) -> None:
    """List the cluster's live nodes."""
    if not cluster_exists():
        raise UnavailableError("No cluster is running: start one with `skyfacet up`.")
    with connect() as client:
        found = client.nodes()
    if json:
        display.print_json(found)
        return
    display.print_table(
        ["name", "pid", "cores", "gridder cap", "facet cap", "url", "state", "role"],
        (
            [
                node.name,
                node.pid,
                node.cores,
                display.size_text(node.gridder_memory),
                display.size_text(node.facet_memory),
                node.url or "",
                "set aside" if node.set_aside and node.state == "active" else node.state,
                "leader" if node.leader else "",
            ]
            for node in found
        ),
    )
    for node in found:
        if node.set_aside:
            print(f"{node.name} is set aside. {node.set_aside}")
    leading = next((node.build for node in found if node.leader), None)
    if idle := [node.name for node in found if leading and node.build != leading]:
        print(
            f"These lack the leader's build, {leading}, and only serve the API: {', '.join(idle)}."
        )


def runs(
    json: Json = False,
    all: Annotated[bool, typer.Option("--all", help="Also those that ended long ago.")] = False,
    owner: Annotated[str, typer.Option(help="Only this user's.")] = "",
    state: Annotated[StateFilter | None, typer.Option(help="Only those in this state.")] = None,
) -> None:
    """List the queue and the last 100 runs to end, oldest first."""
    with connect() as client:
        found = client.runs(not all, state, owner)
    if json:
        display.print_json(found)
        return
    display.print_table(
        [
            *("run", "owner", "kind", "observation", "state", "verdict"),
            *("priority", "place", "saved", "submitted", "waiting"),
        ],
        (
            [
                run.id,
                run.owner,
                run.kind,
                run.observation,
                display.state(run),
                run.quality.verdict if run.quality else "",
                run.priority,
                run.place or "",
                display.saved(run),
                display.time_text(run.submitted),
                run.waiting.code if run.waiting else "",
            ]
            for run in found
        ),
    )


def status(run: RunId, json: Json = False) -> None:
    """Show a run's state and its durable progress."""
    with connect() as client:
        found = client.status(run)
    if json:
        display.print_json(found)
        return
    figures = {
        "run": f"{found.id}: {found.kind} of {found.observation}, for {found.owner}",
        "submitted": display.time_text(found.submitted),
        "state": display.state(found),
        "verdict": found.quality and display.verdict(found.quality),
        "priority": found.priority,
        "place": found.place,
        "saved": display.saved(found),
        "steps": _steps_text(found) if len(found.steps) > 1 and not found.cycles else None,
        "step": _current_step_name(found) if found.cycles and not found.ended else None,
        "being_redone": f"{found.lost_progress:.1%}" if found.lost_progress else None,
        "now": display.activity(found) if found.live or found.waiting else None,
        "chunks": found.chunks,
        "visibilities": found.visibilities,
        "off_the_grid": found.off_grid,
        "seconds": found.seconds,
        "visibilities/s": found.visibilities_per_second,
        "error": found.error,
        "warnings": " ".join(found.warnings) or None,
    }
    if found.kind == "mosaic":  # which reads none
        figures |= dict.fromkeys(["chunks", "visibilities", "off_the_grid", "visibilities/s"])
    display.print_figures({name: value for name, value in figures.items() if value is not None})
    display.print_cycles(found)


def wait(run: RunId, strict: quality.Strict = False) -> None:
    """Wait for a run, and exit 0 only if it completes."""
    with connect_with_workers() as (client, ensure_workers):
        follow(client, run, ensure_workers)
        quality.Judge(strict).conclude(client, run)


def cancel(run: RunId) -> None:
    """End a queued or running run."""
    with connect() as client:
        client.cancel(run)
    print(f"Run {run} is cancelled.")


def verify(run: RunId) -> None:
    """Read a complete run's results back, and check their checksums and counts."""
    with connect() as client:
        total = client.status(run)  # and so finds a node that answers, before the long request
        problems = client.verify(run, rows=True)
    if problems:
        raise DamagedError("\n".join(problems))
    counts = (
        f"it counted the {total.chunks:,} chunks and {total.visibilities:,} visibilities that "
        "ingest accepted"
    )
    counts = "no tile is missing" if total.kind == "mosaic" else counts
    print(f"Run {run} is sound: every checksum matches, and {counts}.")


def export(
    run: RunId,
    output: outputs.ImageOutput = None,
    to_ms: outputs.ToMs = None,
    to_column: outputs.ToColumn = None,
    residual: outputs.Residual = False,
    write_flags: outputs.WriteFlags = False,
    copy_to: outputs.CopyTo = None,
    scale_weights: outputs.ScaleWeights = None,
    peel: outputs.Peel = True,
    flag_outliers: outputs.FlagOutliers = True,
    table: gains.Table = None,
    plot: gains.Plot = None,
    product: outputs.Product = None,
    products: outputs.Products = None,
    centre: outputs.CutCentre = None,
    size: outputs.CutSize = None,
    cube: outputs.Cube = False,
    primary_beam: cleaning.PrimaryBeam = "auto",
    strict: quality.Strict = False,
    compare_with: quality.CompareWith = None,
    aim: Pointed = None,
) -> None:
    """Write a complete run's image or gains to files, or its visibilities to a Measurement Set.

    Unless products or a size are given, a run that has cleaned writes all its outputs beside the
    image. --plot also shows the gains that a run under way is using.
    """
    outputs.require_a_set(to_ms, write_flags, copy_to)
    if not any((output, table, plot, to_ms)) or ((to_column or residual) and not to_ms):
        raise BadInputError(
            "Give -o IMAGE.fits for an invert, --gains GAINS.zarr for a solve, "
            "or --to-ms OBS.ms for visibilities."
        )
    if cube and not output:
        raise BadInputError("--cube is for the files of -o: give that, or leave it out.")
    is_chosen = any(each is not None for each in (products, centre, size))
    if is_chosen and (not output or cube or (product and products is not None)):
        raise BadInputError(
            "Give --products, --centre and --size with -o IMAGE.fits, and no --cube or --product."
        )
    place = wording.direction(centre)
    if output:
        outputs.check_image_output(output)
    gains.check_outputs(table, plot)
    judge = quality.Judge(strict, compare_with, primary_beam, aim)
    inputs = side_files.files_read(primary_beam, compare_with, sets=to_ms)
    protect(inputs, [output, table, plot, *side_files.found_beside(output)])
    names = [product or "image"] if products is None else products.replace(" ", "").split(",")
    if output and is_chosen:
        protect(inputs, [wording.beside(output, x) for x in names if "/" not in x])
    with connect_with_workers() as (client, ensure_workers):
        status = client.status(run)
        if strict or compare_with:
            judge.require(bool(status.quality), "".join(status.description.stokes))
        if to_ms:
            from skyfacet.client.corrected import check_kind

            check_kind(status, residual, write_flags or bool(copy_to))
        is_whole_clean = output and not (product or status.planes) and status.cycles
        if (table and table.exists()) or side_files.found_beside(output):
            inputs += (h5parms := h5parms_of_run(client, status))
            has_gains = bool(is_whole_clean and status.chief_gains and not is_chosen)
            protect_h5parms(h5parms, [table, *side_files.found_beside(output, gains=has_gains)])
        # With -o, a product that is no table of gains names the image, and not the gains.
        applied = product if product in status.gain_tables or not output else None
        if table:
            client.check_gains(run, product)  # to be refused before any image is written
        elif plot:
            shown = client.gains_info(run, product).product
            if status.state != "complete":
                print(f"Run {run} is {status.state}, so the plot has {shown}, which is not final.")
        if to_ms and applied and status.kind == "predict":
            raise BadInputError(f"Run {run} is a predict, with one result: leave out --product.")
        if output and status.kind == "dynspec" and (product or cube or is_chosen):
            raise BadInputError(
                f"Run {run} has one file of dynamic spectra: leave out --product, --products, "
                "--cube, --centre and --size."
            )
        if is_chosen and cleaning.CORRECTED.isdisjoint(names):
            cleaning.require_no_beam(primary_beam, cleaning.ONLY_CORRECTED, aim)
        elif not (is_chosen or (is_whole_clean and status.state == "complete")):
            why = cleaning.ONLY_CORRECTED if product and status.cycles else cleaning.ONLY_ONE_CLEAN
            cleaning.require_no_beam(primary_beam, why, aim)
        if output and is_chosen:
            with side_files.replacing_earlier(output, run, inputs):
                written = client.export(
                    run,
                    output,
                    names,
                    centre=place,
                    size=size,
                    primary_beam=primary_beam,
                    pointing=aim,
                )
                outputs.print_written(written)
        elif output and status.kind == "dynspec":
            client.export_dynamic_spectra(run, output)
            print(f"Wrote {output}.")
        elif output and (cube or (status.planes and not product)):
            kinds = [product] if product else outputs.planes_beside(status)
            with side_files.replacing_earlier(output, run, inputs):
                outputs.write_planes(client, run, output, kinds, cube)
        elif output and not product and status.cycles and status.state == "complete":
            cleaning.check_outputs(output, calibrated=bool(status.chief_gains))
            with side_files.replacing_earlier(output, run, inputs):
                cleaning.write_outputs(client, run, output, judge, primary_beam, aim)
        elif output:
            with side_files.replacing_earlier(output, run, inputs):
                outputs.write_image(client, run, output, product or "image")
        gains.write_outputs(client, run, table, plot, product)
        if to_ms and status.kind == "predict":
            outputs.write_ms(client, run, to_ms, to_column)
        elif to_ms:
            outputs.write_corrected(
                client,
                run,
                to_ms,
                to_column,
                residual=residual,
                write_flags=write_flags,
                copy_to=copy_to,
                scale_weights=scale_weights,
                peel=peel,
                flag_outliers=flag_outliers,
                product=applied,
                ensure_workers=ensure_workers,
            )
        if strict or compare_with:
            judge.conclude(client, run)


def follow(
    client: Client, run: str, ensure_workers: Callable[[], None], needed: Iterable[str] = ()
) -> None:
    """Show a run's progress until it is complete; raise if it ends in another way.

    The modules that are `needed` afterwards are imported meanwhile, since some take half a second.
    """
    ended = watch_to_the_end(client, run, ensure_workers, needed)
    display.print_warnings(ended)
    print(display.outcome(ended))
    display.print_cycles(ended)


def watch_to_the_end(
    client: Client, run: str, ensure_workers: Callable[[], None], needed: Iterable[str] = ()
) -> RunStatus:
    imports = map(import_module, needed)
    with display.watching(run) as show:

        def watch(seen: RunStatus | None) -> None:
            show(seen)
            if seen:
                files.mend_inputs(client, seen)
            if seen and not seen.ended:
                ensure_workers()
                next(imports, None)

        try:
            return client.wait(run, watch=watch)
        except KeyboardInterrupt:
            print(f"Run {run} is kept: `skyfacet wait` or `cancel` it.", file=sys.stderr)
            raise


def _current_step_name(run: RunStatus) -> str:
    return next(step.name for step in run.steps if step.progress < 1)


def _steps_text(run: RunStatus) -> str:
    return ", ".join(f"{step.name} {display.saved(step)}" for step in run.steps)
