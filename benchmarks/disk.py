"""How fast a disk takes chunk-sized files durably: the ceiling of ingest and predict on it."""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks import setting

FILE_BYTES = 8 * 10**6


def main(arguments: argparse.Namespace) -> None:
    data, count = os.urandom(FILE_BYTES), round(arguments.gigabytes * 1e9 / FILE_BYTES)

    def write(path: Path) -> None:
        with path.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    for writers in arguments.writers:
        with setting.scratch(arguments) as folder, ThreadPoolExecutor(writers) as pool:
            os.sync()
            began = time.monotonic()
            list(pool.map(write, (folder / str(index) for index in range(count))))
            rate = count * FILE_BYTES / (time.monotonic() - began)
        print(f"{writers} writers: {rate / 1e6:.0f} MB/s = {rate / 8:.3g} visibilities/s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scratch", type=Path, help="a folder on the disk")
    parser.add_argument("--gigabytes", type=float, default=4.0)
    parser.add_argument("--writers", type=int, nargs="+", default=[4, 16, 64])
    main(parser.parse_args())
