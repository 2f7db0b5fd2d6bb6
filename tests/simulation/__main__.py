"""Simulate a cluster under faults, and check the five promises. The last line is a digest."""

import argparse
import hashlib
import importlib
import multiprocessing
import os
import sys
import time
from collections import Counter

FAULTS_PER_EPISODE = 250
PROGRESS_SECONDS = 60
SLOW_IMPORTS = "radler", "astropy.io.fits", "scipy.optimize", "scipy.signal", "scipy.ndimage"
"""The product imports these when it first needs them, which would be once in every episode."""


def main() -> int:
    from tests.faults.inside.bugs import BUGS
    from tests.simulation import users
    from tests.simulation.commands import DEFENCES
    from tests.simulation.episode import Episode, play
    from tests.simulation.faults import BY_KIND
    from tests.simulation.shards import BUGS_OF_SHARDS
    from tests.simulation.sickness import BUGS_OF_BLAME, SICKNESSES

    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=1, help="cores; the digest is the same for any")
    parser.add_argument("--nodes", type=int, help="in each episode; by default from 2 to 5")
    parser.add_argument("--cores", type=int, help="gridders on each node; by default 1 or 2")
    parser.add_argument(
        "--bug",
        choices=[*BUGS, *BUGS_OF_BLAME, *BUGS_OF_SHARDS, "ignore-builds"],
        help="plant this bug, which must be caught",
    )
    parser.add_argument(
        "--by-kind", choices=BY_KIND, default="requests", help="what else goes wrong, by its kind"
    )
    parser.add_argument(
        "--unconfirmed", metavar="KIND", help="plant a bug: do not read such objects back"
    )
    parser.add_argument(
        "--late-commands", choices=DEFENCES, help="deliver commands late, against this defence"
    )
    parser.add_argument(
        "--sick",
        nargs="?",
        const="any",
        choices=["any", *SICKNESSES],
        help="unequal nodes, some with this or any fault that never heals",
    )
    parser.add_argument("--shards", action="store_true", help="make each plane of a facet a shard")
    parser.add_argument("--parcels", action="store_true", help="offer units as to many hosts")
    parser.add_argument("--packed", action="store_true", help="exchange as between machines")
    parser.add_argument("--vast", action="store_true", help="have workers plan every run")
    parser.add_argument("--upgrades", action="store_true", help="keep changing nodes' builds")
    parser.add_argument("--episode", type=int, help="play only this one")
    parser.add_argument("--trace", action="store_true", help="print every event and log line")
    parser.add_argument("--keep-going", action="store_true", help="do not stop at a violation")
    flags = parser.parse_args()
    starts = range(0, flags.faults, FAULTS_PER_EPISODE)
    sizes = [min(FAULTS_PER_EPISODE, flags.faults - start) for start in starts]
    settings = flags.nodes, flags.cores, flags.bug, flags.trace, flags.by_kind, flags.unconfirmed
    episodes = [
        Episode(
            flags.seed,
            number,
            size,
            *settings,
            flags.late_commands,
            flags.sick,
            flags.shards,
            flags.vast,
            flags.upgrades,
            flags.parcels,
            flags.packed,
        )
        for number, size in enumerate(sizes)
        if flags.episode in (None, number)
    ]
    for module in SLOW_IMPORTS:
        importlib.import_module(module)
    history, counts, failures = hashlib.sha256(), Counter[str](), 0
    started = reported = time.monotonic()
    with multiprocessing.get_context("fork").Pool(flags.jobs, maxtasksperchild=1) as pool:
        for episode, outcome in zip(episodes, pool.imap(play, episodes), strict=True):
            history.update(outcome.digest.encode())
            counts.update(outcome.counts)
            counts["episodes"] += 1
            if time.monotonic() > reported + PROGRESS_SECONDS:
                reported = time.monotonic()
                print(f"{counts['faults']:,} faults in {reported - started:.0f} s", file=sys.stderr)
            if outcome.failure:
                failures += 1
                print(outcome.failure)
                print(f"To replay it, add --episode {episode.number} --trace", flush=True)
                if not flags.keep_going:
                    break
    if not failures and flags.episode is None:
        for name in (each for each in users.REQUIRED if not counts[each]):
            failures += 1
            print(f"The campaign has not met what it is to test: there are 0 {name}.")
    print(summary(counts))
    print(f"{time.monotonic() - started:>12,.0f} real seconds, with {flags.jobs} jobs")
    print(f"{failures:>12,} violations")
    print(history.hexdigest())
    return 1 if failures else 0


def summary(counts: Counter[str]) -> str:
    """Return a line for each count, and one for each step of a commit, even if it was never hit."""
    from tests.faults.inside.hooks import STEPS

    lines = []
    for step in STEPS:
        before, after = (counts.pop(f"commit step: {step}, {m}", 0) for m in ("before", "after"))
        lines.append(f"{before:>12,} faults just before {step}, and {after:,} just after")
    return "\n".join(lines + [f"{number:>12,} {name}" for name, number in sorted(counts.items())])


if __name__ == "__main__":
    # The order of a set of strings depends on the hash seed, which is fixed when Python starts.
    fixed = {"PYTHONHASHSEED": "0", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    if not fixed.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | fixed)
    sys.exit(main())
