"""Write the home and the files that `test_earlier_homes.py` opens, with the code that is installed.

Each archive was made by running this file, as it then was, in a checkout of the archive's commit.
Keep them as they are, and add another when a format is released.
"""

import json
import shutil
import sys
import tarfile
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import (
    NewDynspec,
    NewInvert,
    NewObservation,
    NewPredict,
    NewSelfcal,
    RunOptions,
)
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Client
from skyfacet.planning import units
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.cluster.users import CLUSTER
from tests.support.clusters import local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.holds import Holds
from tests.support.selfcal import GAIN_ERRORS

TINY = {"antennas": 10, "dumps": 4, "channels": 4, "size": 64, "field": 0.5}
MOSAIC = "--primary-beam none"
LONG = {"antennas": 24, "dumps": 40, "channels": 256, "size": 64, "field": 0.5}


def fill(folder: Path) -> None:
    home, runs = folder / "home", {}
    shell = Shell(home, folder)
    with local_cluster(home, nodes=1, cores_per_node=2) as cluster, Client(home=home) as client:
        sets = " ".join(f"--set {name}={value}" for name, value in TINY.items())
        shell.run(f"simulate demo --name simulated --ms obs.ms --model model.fits {sets}")
        shell.run("ingest obs.ms --name obs")
        errors = " ".join(f"--set {name}={value}" for name, value in GAIN_ERRORS.items())
        shell.run(f"simulate demo --name errors {sets} {errors} --set antennas=30")
        image = "--size 64 --scale 28.125asec --facets 4"
        for name, line in {
            "invert": f"invert obs {image} --weight uniform",
            "clean": f"invert obs {image} --niter 50 --nmiter 2",
            "selfcal": f"selfcal obs {image}",
            "cycled": f"selfcal errors {image}",
            "predict": "predict obs --model model.fits",
            "regroup": "regroup obs --name copy",
            "solve": "solve obs --model model.fits",
            "cube": f"invert obs {image} --channels-out 2 --cube --niter 20",
            "dynspec": "dynspec obs --at 13h22m00s -50d10m00s",
        }.items():
            runs[name] = shell.run(f"{line} --detach").strip()
            client.wait(runs[name])
            if "--size" in line:
                shell.run(f"export {runs[name]} -o {name}.fits")
        runs["mosaic"] = shell.run(f"mosaic {runs['clean']} {MOSAIC} --detach").strip()
        shell.run(f"export {client.wait(runs['mosaic']).id} -o mosaic.fits")
        applied = f"--gains {runs['cycled']} --subtract {runs['cycled']}"
        shell.run(f"invert errors {image} {applied} -o applied.fits")
        shutil.copytree(folder / "obs.ms", folder / "exported.ms")
        shell.run(f"export {runs['selfcal']} --to-ms exported.ms")
        shell.run("drain node0 --force --wait")
        for name, line in {
            "queued": f"selfcal obs {image}",
            "queued-branch": f"selfcal errors {image} --from {runs['cycled']}:1",
            "queued-solve": "solve obs --model model.fits",
            "queued-regroup": "regroup obs --name second-copy",
            "queued-mosaic": f"mosaic {runs['clean']} {MOSAIC}",
            "queued-cube": f"invert obs {image} --intervals-out 2",
        }.items():
            runs[name] = shell.run(f"{line} --detach").strip()
            client.pause(runs[name])
        shell.run("undrain node0")

        tiny = Simulation("demo", 1, **TINY)
        new = NewObservation(owner="ann", pointing=tiny.pointing, fingerprint="source")
        client.put_chunk(client.open("unfinished", new), 0, tiny.chunk(0))
        described = new.model_copy(update={"contents": tiny.contents})
        client.put_chunk(client.open("arriving", described), 0, tiny.chunk(0))
        for name, cleaning in {"following": None, "following-clean": Cleaning(niter=20)}.items():
            wishes = {"observation": "arriving", "image": tiny.image, "cleaning": cleaning}
            client.submit(name, NewInvert(owner="ann", follow=True, **wishes))
        client.users.add("ann", UserSettings())
        token = client.users.issue("ann").token

        for name, changes in {
            "long": {},
            "wide": {"antennas": 9, "dumps": 4, "channels": 1024},
            "snapshots": {"antennas": 6, "channels": 16},
            "short": {"antennas": 16, "dumps": 4, "channels": 128},
        }.items():
            client.simulate("standin", name, seed=1, options=LONG | changes, streamed=True)
        geometry, holds = Simulation("standin", 1, **LONG).image, Holds(home)
        options = RunOptions(checkpoint_seconds=0.2, facets=4, subgrids=256)
        model = client.wait(client.invert("long", geometry, cleaning=Cleaning(niter=20)).id).id
        context = Context(cluster.catalog, open_store(home / "store"), Limits(), None)
        request = {"owner": "ann", "observation": "long", "image": geometry, "options": options}
        predict = {"owner": "ann", "observation": "short", "model": model, "options": options}
        short, places = {"observation": "short"}, [client.observation("short").pointing.direction]
        dynspec = NewDynspec(owner="ann", observation="snapshots", places=places, options=options)
        for name, new, passes in [
            ("paused-cube", NewInvert(**request | short, channels_out=32, common_beam=True), 1),
            ("paused-dynspec", dynspec, 1),
            ("paused-invert", NewInvert(**request), 0),
            ("paused-residual", NewInvert(**request, subtract=model), 0),
            ("paused-selfcal", NewSelfcal(**request | {"observation": "wide"}), 8),
            ("paused-clean", NewInvert(**request, cleaning=Cleaning(niter=500, nmiter=3)), 3),
            ("paused-predict", NewPredict(**predict), 0),
        ]:
            with holds.gated(name), patch.multiple(units, SHORTEST_UNIT=1e-4, UNITS_PER_GRIDDER=30):
                admission.submit(context, name, new, CLUSTER)
                stop_half_way(client, holds, name, passes)
    (folder / "made.json").write_text(json.dumps({"runs": runs, "token": token}))


def stop_half_way(client: Client, holds: Holds, run: str, passes: int) -> None:
    """Pause a run that has made so many steps, once a later one has saved some of its work."""

    def has_saved() -> bool:
        waiting, steps = holds.at_gate(run), client.status(run).steps
        done = sum(each.progress == 1 for each in steps)
        if done >= passes:
            with suppress(FileExistsError):
                holds.hold(run)
        holds.let_through(run, waiting)
        return holds.is_holding(run) and 0 < steps[done].progress < 1

    wait_for(has_saved, "a checkpoint", 600)
    client.pause(run)
    time.sleep(10)  # for it to come to rest
    holds.release(run)
    assert client.status(run).progress < 1


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    folder.mkdir()
    fill(folder)
    for name in ("nodes", "logs", "holds", "gates"):
        shutil.rmtree(folder / "home" / name)
    for name in ("token", "engine-secret", "ports.json"):
        (folder / "home" / name).unlink()
    (folder / "cube-cube-image.fits").rename(folder / "cube.fits")
    for path in folder.glob("*-*.*"):  # the files beside each image
        path.unlink()
    with tarfile.open(folder.with_suffix(".tar.xz"), "w:xz") as archive:
        archive.add(folder, ".")
