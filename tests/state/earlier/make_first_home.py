"""Write the home that `test_conversion.py` converts, and what its own version exported from it.

`748e812.tar.xz` was made by running this file, with the argument FOLDER, at that commit.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path

SIZES = "antennas=16 dumps=6 channels=4 size=64 field=0.5 noise=0.05 sources=3 extended=0"
SMALL = " ".join(f"--set {each}" for each in SIZES.split())
IMAGE = "--size 64 --scale 28.125asec --facets 4"


def run(line: str) -> str:
    command = [sys.executable, "-m", "skyfacet", *line.split()]
    return subprocess.check_output(command, text=True).strip()


def fill() -> dict[str, object]:
    files = "--ms obs.ms --model model.fits"
    run(f"simulate standin --name simulated {files} {SMALL} --set gain_phase=10")
    run("ingest obs.ms --name obs")
    for name in ("gone", "harmed"):
        run(f"simulate standin --name {name} --seed {len(name)} {SMALL}")
    run(f"simulate standin --name streamed --streamed {SMALL}")
    runs = {}
    for name, line in {
        "invert": f"invert obs {IMAGE} --weight uniform --make-psf",
        "bands": f"invert obs {IMAGE} --channels-out 2",
        "selected": f"invert obs {IMAGE} --channel-range 1 3",
        "clean": f"invert obs {IMAGE} --niter 50 --nmiter 2",
        "selfcal": f"selfcal obs {IMAGE}",
        "of-gone": f"invert gone {IMAGE}",
        "of-streamed": f"invert streamed {IMAGE}",
        "solve": "solve obs --model model.fits",
        "predict": "predict obs --model model.fits",
        "streamed-predict": "predict streamed --model model.fits",
    }.items():
        runs[name] = run(f"{line} --detach")
        run(f"wait {runs[name]}")
        if "--size" in line:
            run(f"export {runs[name]} -o old/{name}.fits")
    for name in ("solve", "selfcal"):
        run(f"export {runs[name]} --gains old/{name}.zarr")
    shutil.copytree("obs.ms", "old/predicted.ms")
    run(f"export {runs['predict']} --to-ms old/predicted.ms")
    run("delete --observation gone")
    runs["paused"] = run(f"selfcal obs {IMAGE} --detach")
    run(f"pause {runs['paused']}")
    token = next(w for w in run("users add ann --most-runs 3 --most-bytes 1GB").split() if "~" in w)
    return {"runs": runs, "token": token}


if __name__ == "__main__":
    (folder := Path(sys.argv[1]).absolute()).mkdir()
    os.chdir(folder)
    os.environ["SKYFACET_HOME"] = "old-home"
    Path("old").mkdir()
    cluster = subprocess.Popen([sys.executable, "-m", "skyfacet", "up", "--nodes", "1"])
    try:
        while not Path("old-home/cluster.json").exists():
            time.sleep(1)
        Path("made.json").write_text(json.dumps(fill()))
    finally:
        cluster.send_signal(signal.SIGINT)
        cluster.wait()
    for name in ("nodes", "logs"):
        shutil.rmtree(f"old-home/{name}")
    for name in ("token", "engine-secret", "ports.json"):
        Path("old-home", name).unlink()
    with tarfile.open(folder.with_suffix(".tar.xz"), "w:xz") as archive:
        archive.add(folder, ".")
