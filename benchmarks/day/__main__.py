"""A day in miniature, on a real site with Ceph, or on the site at SKYFACET_URL.

Each observation is ingested from Measurement Sets, followed by an invert, self-calibrated,
predicted, exported and deleted. The archive keeps several under way, and sends the next as soon as
one is deleted. So no backlog can grow, and the rate is the highest that the site sustains with that
many. Meanwhile 40 uneven users run small jobs. Every answer is checked. The last line is JSON.

Without SKYFACET_URL it needs what `benchmarks.journey` needs. With it, SKYFACET_TOKEN must be an
admin's, and each of several machines may run one `--sender` with otherwise the same options. Each
then leaves a `--record`, and `--judge` gives the figures from all of those.
"""

import argparse
import json
import os
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec

from benchmarks import setting, site
from benchmarks.day.lanes import Lane, Sender, send_in_turn, write_set
from benchmarks.day.records import Record, check, figures
from benchmarks.day.users import Onlookers
from benchmarks.many_senders import busy_seconds
from skyfacet.cli.parsing import shard
from skyfacet.client.ingest import SenderShare
from skyfacet.client.parallel import in_pool, process_pool
from tests.faults import sandbox

DATA = {"antennas": 520, "channels": 64, "dumps": 4, "size": 512, "bandwidth": 0.32}
DATA |= {"sources": 60, "extended": 2, "diffuse": 0, "bright": 5, "dynamic_range": 10**4}
DATA |= {"gain_phase": 25, "gain_amplitude": 0.08}
"""Of `faint`: 3.5e7 visibilities, from an array that is self-calibrated as large ones are."""


def measure(folder: Path, arguments: argparse.Namespace) -> Record:
    first, sender = setting.changed_recipe(arguments, "faint", DATA), SenderShare(*arguments.sender)
    if first.options["dumps"] < sender.of:
        raise SystemExit(f"Give each sender a dump: --set dumps={sender.of}, or a multiple.")
    lanes = [
        Lane(
            first.model_copy(update={"seed": first.seed + n}),
            folder / f"day{first.seed}-{n}.ms",
            sender,
            directs=n % sender.of == sender.number,
        )
        for n in range(arguments.at_once)
    ]
    with Sender(lanes[0]) as admin, process_pool(len(lanes)) as pool:
        onlookers = None if sender.number else Onlookers(admin, first.seed)
        list(in_pool(pool, write_set, lanes, len(lanes)))
        admin.meet(f"day{first.seed}-written", not sender.number, lambda: None)
        began, busy = time.time(), busy_seconds()
        if onlookers:
            onlookers.begin(arguments.small_jobs_per_second)
        lanes = list(in_pool(pool, partial(send_in_turn, arguments.rounds), lanes, len(lanes)))
        ended, busy = time.time(), busy_seconds() - busy
        of_site = onlookers.end(arguments.rounds) if onlookers else {}
    lanes.sort(key=lambda each: each.recipe.seed)
    return Record(tuple(sender), began, ended, busy, list(map(check, lanes)), of_site)


def main(arguments: argparse.Namespace) -> None:
    if arguments.judge:
        records = [msgspec.json.decode(each.read_bytes(), type=Record) for each in arguments.judge]
        return print(json.dumps(figures(records)))
    is_own = not os.environ.get("SKYFACET_URL")
    if arguments.sender[1] > 1 and (is_own or not arguments.record):
        raise SystemExit("Give each of several senders SKYFACET_URL, --record and the same --seed.")
    if is_own:
        sandbox.enter()
    with ExitStack() as stack:
        folder = stack.enter_context(setting.scratch(arguments))
        if is_own:
            stack.enter_context(site.running(arguments, arguments.redundancy))
        record = measure(folder, arguments)
    if arguments.record:
        arguments.record.write_bytes(msgspec.json.encode(record))
    return print(json.dumps(figures([record])) if arguments.sender[1] == 1 else arguments.record)


if __name__ == "__main__":
    parser = setting.standing_parser(__doc__, nodes=4)
    add = parser.add_argument
    add("--redundancy", default="3", help="Ceph's: 3 copies, or with 7 nodes or more 4+2")
    add("--no-cache", action="store_true", help="turn off the nodes' caches")
    add("--at-once", type=int, default=6, help="the observations that are under way")
    add("--rounds", type=int, default=2, help="how many times each set is sent")
    add("--small-jobs-per-second", type=float, default=0.5, help="of all the users together")
    add("--sender", type=shard, default=(0, 1), metavar="I/N", help="this is machine I of N")
    add("--record", type=Path, metavar="FILE", help="for this sender's figures and checks")
    add("--judge", type=Path, nargs="+", metavar="FILE", help="only combine these records")
    parser.set_defaults(gridder_memory="1500MiB", facet_memory="6GiB")
    main(parser.parse_args())
