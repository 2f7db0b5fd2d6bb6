"""Estimate the true run's time on a large cluster, by rehearsing it with stand-in workers.

Admission, the planner, the workflow, the coordinator and its commits are real. Every figure is an
estimate: docs/rehearsal.md says what is extrapolated, and what is not modelled.
"""

import argparse
import gc
import json
import math
import sys
from functools import partial
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks.rehearsal import report, side_by_side, timing
from benchmarks.rehearsal.cube import CubeDirector, admit_cube
from benchmarks.rehearsal.director import Director, Settings
from benchmarks.rehearsal.hardware import GIB, Hardware
from benchmarks.rehearsal.observation import AdmittedRun, SimulatedTable, admit_or_reuse
from skyfacet.cli.parsing import settings as parse_options
from skyfacet.coordinator.__main__ import OBJECTS_BETWEEN_COLLECTIONS
from skyfacet.errors import SkyfacetError
from skyfacet.simulate.presets import TRUE_DUMPS
from skyfacet.state.records import SimulationSpec


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.rehearsal", description=__doc__)
    add = parser.add_argument
    add("kind", choices=["invert", "predict", "selfcal", "cube"])
    add("--nodes", type=int, default=500)
    add("--cores", type=int, default=8, help="of each node")
    add("--gib", type=float, default=64, help="of each node")
    add("--ingest", type=float, default=0, metavar="GB/S", help="beside the run, such as 20")
    add("--link", type=float, default=Hardware.link / 1e6, metavar="MB/S", help="of each node")
    add("--uplink", type=float, default=Hardware.uplink / 1e6, metavar="MB/S", help="of each rack")
    add("--generating", type=float, default=0, metavar="NS", help="a visibility, if none is read")
    add("--slowness", type=float, default=1, metavar="TIMES", help="of their cores, against these")
    add("--spread", type=float, default=Hardware.spread, metavar="SHARE", help="of nodes' speeds")
    add(
        "--components",
        type=float,
        default=math.inf,
        metavar="N",
        help="of a model; by default dense",
    )
    add("--repair", action="store_true", help="a large array must read its data 3 times more")
    add("--screens", action="store_true", help="self-calibrate behind an ionosphere")
    add("--no-suspects", action="store_true", help="omit the read that looks for a suspected line")
    add(
        "--small-every",
        type=float,
        default=Settings.small_run_seconds,
        metavar="SECONDS",
        help="between the small runs of 40 users, on average; 0 for none",
    )
    add(
        "--units-each",
        type=int,
        default=Settings.units_each,
        metavar="N",
        help="rehearse so many of a pass's units for each gridder",
    )
    add(
        "--faults",
        action="append",
        default=[],
        metavar="STAGE",
        help="also find what a lost machine, leader and rack add to this stage, such as Invert",
    )
    add("--rack-nodes", type=int, default=Hardware.rack_nodes, metavar="N", help="in each rack")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change `karoo`")
    add("--cube-field", type=float, default=1, metavar="SHARE", help="of the whole, across")
    add("--jobs", type=int, default=1, metavar="N", help="processes that share the steps")
    add("--seed", type=int, default=1)
    add("--keep", type=Path, metavar="FOLDER", help="for the plans and costs, to be used again")
    arguments = parser.parse_args()
    sizes = arguments.nodes, arguments.cores, arguments.gib, arguments.link, arguments.units_each
    if min(*sizes, arguments.uplink, arguments.slowness) <= 0:
        parser.error("the sizes, the rates, --slowness and --units-each must be above 0")
    if min(arguments.ingest, arguments.generating, arguments.components, arguments.small_every) < 0:
        parser.error("--ingest, --generating, --components and --small-every must not be negative")
    if arguments.rack_nodes < 1 or (arguments.faults and arguments.rack_nodes >= arguments.nodes):
        parser.error("--rack-nodes must be above 0, and with --faults below --nodes")
    is_plain = arguments.kind == "selfcal" and not (arguments.small_every or arguments.faults)
    if arguments.jobs < 1 or (arguments.jobs > 1 and not is_plain):
        parser.error("--jobs must be 1, or more for a selfcal with --small-every 0 and no --faults")
    return arguments


def admitted(
    arguments: argparse.Namespace, table: SimulatedTable, hardware: Hardware
) -> AdmittedRun:
    if arguments.kind != "cube":
        return admit_or_reuse(arguments.kind, table, hardware, arguments.keep)
    cube = partial(admit_cube, field=arguments.cube_field)
    return admit_or_reuse(f"cube-{arguments.cube_field}", table, hardware, arguments.keep, cube)


def main(arguments: argparse.Namespace) -> None:
    hardware = Hardware(
        *(arguments.nodes, arguments.cores, arguments.gib),
        rack_nodes=arguments.rack_nodes,
        link=1e6 * arguments.link,
        uplink=1e6 * arguments.uplink,
        ingest=1e9 * arguments.ingest,
        generating=1e-9 * arguments.generating,
        slowness=arguments.slowness,
        spread=arguments.spread,
    )
    if min(hardware.left_by_ingest) <= 0:
        sys.exit("That ingest alone would take all of this cluster: give more nodes, or less.")
    options = {"dumps": TRUE_DUMPS} | parse_options(arguments.set)
    table = SimulatedTable(SimulationSpec("karoo", arguments.seed, options))
    gridder, facet = (cap / GIB for cap in hardware.caps)
    print(
        f"Planning {table.accepted.visibilities:.2g} visibilities in {table.accepted.chunks:,} "
        f"chunks, for gridders of {gridder:.1f} GiB and facet workers of {facet:.1f} GiB.",
        flush=True,
    )
    run = admitted(arguments, table, hardware)
    print(f"Accepted after {run.answering_seconds:.1f} s.", end=" ")
    print(f"Planned after {run.planning_seconds:.0f} s.", *run.submission.run.warnings, sep="\n")
    print(
        f"All that follows is an estimate. Of each kind of pass, {arguments.units_each} units for "
        "each gridder are rehearsed, and the rest are extrapolated.",
        flush=True,
    )
    gc.set_threshold(OBJECTS_BETWEEN_COLLECTIONS)
    settings = Settings(
        arguments.units_each,
        arguments.small_every,
        arguments.seed,
        measure=partial(timing.measure, components=arguments.components, jobs=arguments.jobs),
        components=arguments.components,
        keep=arguments.keep,
        on_step=report.print_step,
        faulty_stages=arguments.faults,
        repairs=arguments.repair,
        screens=arguments.screens,
        suspects=not arguments.no_suspects,
    )
    director = partial(CubeDirector if arguments.kind == "cube" else Director, run, table, hardware)
    if arguments.jobs > 1:
        outcome = side_by_side.rehearse(director, settings, arguments.jobs)
    else:
        outcome = director(settings).rehearse()
    report.print_stages(outcome)
    report.print_faults(outcome)
    print(json.dumps(report.summary(outcome)))


if __name__ == "__main__":
    threadpool_limits(1)
    try:
        main(parse())
    except SkyfacetError as error:
        sys.exit(str(error))
