"""A differential fuzzer of results that partly cancel: random runs on a local cluster.

    python -m benchmarks.fuzz_cancelling [--cases 3000] [--first SEED] [--cores 4] [--spectra]

The cases are predicts, inverts, residuals and planes in turn. Most have imaging weights, a taper,
gains or a shifted centre. Each is compared with ducc0, and is a miss if it errs by over 1e-6,
unless it is under 1e-5 of its input and its run has warned. The exit status is 1 after a miss.
With --spectra, every case is a dynamic spectrum.
"""

import argparse
import secrets
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from skyfacet.client import Client
from tests.support.cancelling_runs import LEAST_HELD, Outcome, changes_of, run_case, spectra
from tests.support.clusters import local_cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cases", type=int, default=3000)
    parser.add_argument("--first", type=int, default=secrets.randbelow(10**9), metavar="SEED")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--spectra", action="store_const", const=spectra, dest="kind")
    arguments = parser.parse_args()
    kinds, misses = defaultdict[str, list[Outcome]](list), 0
    with (
        tempfile.TemporaryDirectory() as home,
        local_cluster(Path(home), 1, arguments.cores),
        Client(home=Path(home)) as client,
    ):

        def run(seed: int) -> Outcome:
            try:
                return run_case(client, seed, changes_of(seed), arguments.kind)
            except Exception as error:  # which counts as a miss, and ends no other case
                return Outcome(seed, "failed", repr(error), 1, 1, False, False, changes_of(seed))

        with ThreadPoolExecutor(arguments.cores) as threads:
            for each in threads.map(run, range(arguments.first, arguments.first + arguments.cases)):
                for kind in each.kind, *(f"with {change}" for change in each.changes):
                    kinds[kind].append(each)
                if (each.seed - arguments.first) % 100 == 99:
                    print(f"Up to seed {each.seed}: {misses} misses.", flush=True)
                if each.is_miss:
                    misses += 1
                    print("MISS", each, flush=True)
    print(f"{'':24} cases repeated warned  over 1e-5   worst  its seed")
    for kind, own in sorted(kinds.items()):
        held = [each for each in own if each.left >= LEAST_HELD]
        worst = max(held or own, key=lambda each: each.error)
        repeated, warned = sum(e.repeated for e in own), sum(e.warned for e in own)
        counts = f"{len(own):5} {repeated:8} {warned:6} {len(held):10}"
        print(f"{kind:24} {counts} {worst.error:7.1e}  {worst.seed}")
    print(f"From seed {arguments.first}: {misses} misses.")
    raise SystemExit(int(misses > 0))


if __name__ == "__main__":
    main()
