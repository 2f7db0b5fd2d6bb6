"""Become SeaweedFS's program, in a folder: `python -m tests.support.weed FOLDER ARGUMENTS`."""

import os
import sys
from pathlib import Path

if __name__ == "__main__":
    _, folder, *arguments = sys.argv
    Path(folder).mkdir(exist_ok=True)
    os.chdir(folder)
    os.execv(Path(sys.executable).with_name("weed"), ["weed", "-logtostderr", *arguments])
