"""Bad input gets one sentence and a non-zero exit, and changes nothing stored."""

import os
import shutil

import numpy as np
import pytest
from astropy.io import fits
from typer.main import get_command

from skyfacet.cli import app
from skyfacet.formats.fits import write_image
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.output import MODEL
from tests.support import measurement_sets
from tests.support.commands import Shell
from tests.support.service import SIMULATION, TOKEN, running_service

IMAGE = "--size 128 --scale 1amin"
SKY = f"--size 128 --scale {SIMULATION.image.pixel!r}rad"


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    folder = tmp_path_factory.mktemp("inputs")
    write_simulation(SIMULATION, folder / "good.ms")
    measurement_sets.build(folder / "fields.ms", fields=2)
    with measurement_sets.edit(measurement_sets.build(folder / "flagged.ms")) as main:
        main.putcol("FLAG_ROW", np.ones(main.nrows(), bool))
    with measurement_sets.edit(measurement_sets.build(folder / "timeless.ms")) as main:
        main.putcell("TIME", 0, 1e15)
    shutil.copytree(folder / "good.ms", folder / "short.ms")
    largest = max((folder / "short.ms").glob("table.f*"), key=lambda path: path.stat().st_size)
    os.truncate(largest, largest.stat().st_size // 20)

    pixels = np.ones((128, 128), np.float32)
    for name, values in (("good", pixels), ("moved", pixels), ("nan", pixels * np.nan)):
        write_image(
            folder / f"{name}.fits",
            SIMULATION.image,
            SIMULATION.pointing,
            [(0, 0, values)],
            label=MODEL,
        )
    fits.setval(folder / "moved.fits", "CRVAL2", value=-10.0)

    with running_service(folder) as service:
        service.add_node()
        service.client.ingest(folder / "good.ms", "obs")
        service.client.cancel(service.client.invert("obs", SIMULATION.image).id)
        yield service, Shell(folder, folder, SKYFACET_URL=service.url, SKYFACET_TOKEN=TOKEN)


@pytest.mark.parametrize(
    ("line", "hint"),
    [
        ("ingest missing.ms --name new", "missing.ms"),
        ("ingest short.ms --name new", "truncated"),
        ("ingest good.ms --name new --column CORRECTED_DATA", "CORRECTED_DATA"),
        ("ingest fields.ms --name new", "field"),
        ("ingest flagged.ms --name new", "flagged"),
        ("ingest timeless.ms --name new", "no dates"),
        ("ingest good.ms --name obs", "new name"),
        ("ingest fields.ms --name obs --field 1", "new name"),
        ("simulate nothing --name new", "standin"),
        ("simulate demo --name new --set dumps", "NAME=NUMBER"),
        ("simulate demo --name new --set seed=1", "no option"),
        ("simulate demo --name obs --ms new.ms", "new name"),
        (f"invert nothing {IMAGE}", "no observation"),
        ("invert obs --size 127 --scale 1amin", "128"),
        ("invert obs --size 128 --scale 1", "unit"),
        ("invert obs --size 128 --scale 1deg", "horizon"),
        ("invert obs --size 262144 --scale 0.1asec", "too large"),
        ("invert obs --size 128 --scale 1e-300rad", "pixel scale"),
        ("invert obs --scale 0asec", "pixel scale"),
        ("suggest nothing", "no observation"),
        (f"invert obs {IMAGE} --settings missing.toml", "missing.toml"),
        (f"invert obs {IMAGE} --checkpoint-seconds 5m", "5min"),
        ("solve obs --model good.fits --seconds 1GHz", "5min"),
        ("delete --older-than 30", "30d"),
        (f"invert obs {IMAGE} --weight briggs", "as in briggs:0.5"),
        (f"invert obs {IMAGE} --weight briggs:99", "robustness from -10 to 10"),
        (f"invert obs {IMAGE} --taper 0asec", "positive angle"),
        (f"invert obs {IMAGE} --min-uv 3furlongs", "not a uv distance"),
        (f"invert obs {IMAGE} --min-uv 2km --max-uv 50m", "below the greatest"),
        (f"invert obs {IMAGE} -o a.fits --psf a.fits", "name two files"),
        (f"invert obs {IMAGE} --niter 9 -o a.fits --psf a-model.fits", "name two files"),
        (f"invert obs {IMAGE} --niter 9 -o a --psf a-dirty.fits", "name two files"),
        (f"invert obs {IMAGE} -o a.fits.gz", "name a .fits"),
        (f"invert obs {IMAGE} --auto-threshold 3", "give --niter"),
        (f"invert obs {IMAGE} --niter 9 --threshold 1GHz", "'--threshold': '1GHz' is not a flux"),
        ("tokens list", "--user"),
        (f"invert obs {IMAGE} --checkpoint-seconds -1", "checkpoint"),
        (f"invert obs {IMAGE} -o nowhere/image.fits", "nowhere"),
        ("predict obs --model missing.fits", "missing.fits"),
        ("predict obs --model nan.fits", "NaN"),
        ("predict obs --model nan.fits --model good.fits", "--model takes one value"),
        ("invert obs --size 64 --size=128 --scale 1asec", "--size takes one value"),
        ("invert obs --size 128 --scale 1asec -o image.h5", "cannot be written as .h5"),
        ("solve obs --model good.fits -o gains.npz", "cannot be written as .npz"),
        ("solve obs --model good.fits --plot gains.gif", "cannot be written as .gif"),
        ("predict obs --model moved.fits", "phase centre"),
        ("predict obs --model good.fits --to-ms flagged.ms", "ingested from"),
        ("status nothing", "no run"),
        ("wait {cancelled}", "cancelled"),
        ("verify {cancelled}", "cancelled"),
        ("export {cancelled} -o image.fits", "cancelled"),
    ],
)
def test_refusal(place, line, hint):
    service, shell = place
    before = service.contents(), sorted(shell.folder.iterdir())
    assert hint in shell.refusal(line.format(cancelled=service.client.runs()[0].id))
    assert (service.contents(), sorted(shell.folder.iterdir())) == before


@pytest.mark.parametrize(
    ("line", "hint"),
    [
        ("solve obs --model good.fits --subgrids 3", "square"),
        ("solve obs --model good.fits --reference nobody", "no antenna"),
        (f"invert obs {SKY} --mask good.fits", "--niter"),
        (f"selfcal obs {SKY} --mask good.fits --spw 7", "no spectral window"),
    ],
)
def test_a_run_that_is_refused_leaves_no_model_behind(place, line, hint):
    service, shell = place
    assert hint in shell.refusal(f"{line} --detach")
    assert service.client.models() == []


def test_a_locked_measurement_set(place):
    service, shell = place
    before = service.contents()
    with measurement_sets.edit(shell.folder / "good.ms") as main:
        main.lock()
        assert "lock" in shell.refusal("ingest good.ms --name new")
        assert "lock" in shell.refusal("predict obs --model good.fits --to-ms good.ms")
    assert service.contents() == before


def test_a_wrong_token(place):
    service, shell = place
    stranger = Shell(shell.folder, shell.folder, SKYFACET_URL=service.url, SKYFACET_TOKEN="wrong")
    assert "SKYFACET_TOKEN" in stranger.refusal("runs")


def test_a_launchers_last_option_overrules_its_first():
    command = get_command(app).commands["up"]
    context = command.make_context("up", ["--cores-per-node", "2", "--cores-per-node=1"])
    assert context.params["cores_per_node"] == 1
