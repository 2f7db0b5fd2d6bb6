"""The main job of an earlier checkout and of this one, in turn, on the same cores.

    python -m benchmarks.in_turn ../earlier standin --nodes 1 --cores-per-node 8

Each checkout runs its own `benchmarks.main_job` from its own .venv, with the remaining arguments,
and checks its own answers. That works as far back as the baseline, a0e91b4. A round's two runs have
the same seed, and each starts a new cluster.
"""

import argparse
import secrets
import subprocess
import sys
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    parser.add_argument("earlier", type=Path, help="a checkout, with its .venv")
    parser.add_argument("--rounds", type=int, default=3)
    arguments, job = parser.parse_known_args()
    for _ in range(arguments.rounds):
        command = [".venv/bin/python", "-m", "benchmarks.main_job", *job]
        command.append(f"--seed={secrets.randbelow(10**9)}")
        for name, checkout in (("earlier", arguments.earlier), ("now", Path())):
            done = subprocess.run(command, cwd=checkout, stdout=subprocess.PIPE, text=True)
            if done.returncode:
                sys.exit(f"{done.stdout}\nThe main job failed in {checkout.absolute()}.")
            for line in done.stdout.splitlines():
                if ", error " in line:
                    print(name, line, flush=True)


if __name__ == "__main__":
    main()
