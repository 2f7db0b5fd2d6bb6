"""The commands that write planes: the options that they cannot honour, Ctrl-C and outages."""

import signal

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.client.api import Api
from skyfacet.errors import UnavailableError
from skyfacet.formats.output import atomic_output, discard_drafts
from tests.cubes.truth import IMAGE, SKY
from tests.support.clusters import wait_for
from tests.support.commands import Shell

INVERT = f"invert sky --size 64 --scale {IMAGE.pixel!r}rad"


@pytest.mark.parametrize(
    "line",
    [
        f"{INVERT} -o a.fits",
        f"{INVERT} --niter 9 --channels-out 2 --cube -o a.fits",
        f"{INVERT} --niter 9 --subtract earlier -o a.fits",
        f"{INVERT} --niter 9 --detach",
        "selfcal sky --detach",
    ],
)
def test_a_job_refuses_a_primary_beam_that_would_correct_nothing(cluster, tmp_path, line):
    said = Shell(cluster.home, tmp_path).refusal(f"{line} --primary-beam airy:13.5m")
    assert "--primary-beam corrects only" in said


def test_an_export_refuses_options_that_would_change_nothing(cluster, client, tmp_path):
    cube = client.wait(client.invert("sky", IMAGE, channels_out=2, cube=True).id).id
    spectra = client.wait(client.dynspec("sky", [SKY.pointing.direction]).id).id
    for run, option in [
        (cube, "--primary-beam nonsense"),
        (cube, "--pointing 1deg 2deg"),
        (cube, "--primary-beam airy:9m --products 0000-image"),
        (spectra, "--product psf"),
        (spectra, "--cube"),
    ]:
        said = Shell(cluster.home, tmp_path).refusal(f"export {run} -o a.fits {option}")
        assert option.split()[0] in said and not list(tmp_path.iterdir())


@pytest.mark.parametrize("name", ["a.fits", "a.zarr"])
def test_ctrl_c_leaves_no_unfinished_cube(cluster, client, tmp_path, name):
    earlier = {each.id for each in client.runs()}
    long = "--channels-out 20 --niter 1000000 --nmiter 10 --gain 0.02 --mgain 0.02"
    command = Shell(cluster.home, tmp_path).start(f"{INVERT} {long} --cube -o {name}")
    try:
        wait_for(lambda: list(tmp_path.glob(".a-cube-*")), "a first plane")
        [run] = {each.id for each in client.runs()} - earlier
        client.pause(run)
        command.send_signal(signal.SIGINT)
        command.communicate()
    finally:
        command.kill()
    client.cancel(run)
    assert command.returncode == 130 and not list(tmp_path.iterdir())


def test_a_draft_that_no_thread_will_unwind_can_be_discarded(tmp_path):
    stuck = atomic_output(tmp_path / "a.fits", replace=True)
    stuck.__enter__().write_text("half")
    discard_drafts()
    assert not list(tmp_path.iterdir())


def test_a_plane_is_written_though_an_outage_outlasts_its_download(client, tmp_path, monkeypatch):
    run = client.wait(client.invert("sky", IMAGE, channels_out=2, cube=True).id).id
    outages, tile = {"0001-image": 2}, Api.tile

    def interrupted(self, run, index, product):
        if outages.get(product):
            outages[product] -= 1
            raise UnavailableError("The cluster does not answer.")
        return tile(self, run, index, product)

    monkeypatch.setattr(Api, "tile", interrupted)
    [path] = client.export_cube(run, tmp_path / "a.fits")
    assert not outages["0001-image"]
    assert np.array_equal(fits.getdata(path)[0, 1], client.image(run, "0001-image"))


@pytest.mark.parametrize("export", ["export_cube", "export_planes"])
def test_planes_are_all_fetched_afresh_if_the_run_begins_again(
    client, tmp_path, monkeypatch, export
):
    run = client.wait(client.invert("sky", IMAGE, channels_out=2, cube=True).id).id
    fetched, tile, status = list[str](), Api.tile, Api.status

    def recorded(self, run, index, product):
        fetched.append(product)
        return tile(self, run, index, product)

    def begins_again_once_a_plane_is_fetched(self, run):
        state = "complete" if fetched else "running"
        return status(self, run).model_copy(update={"beginnings": bool(fetched), "state": state})

    monkeypatch.setattr(Api, "tile", recorded)
    monkeypatch.setattr(Api, "status", begins_again_once_a_plane_is_fetched)
    getattr(client, export)(run, tmp_path / "a.fits", ["image"])
    assert fetched.count("0000-image") == 2 * len(client.manifest(run, "0000-image").image.tiles)
