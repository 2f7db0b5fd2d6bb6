"""What is submitted. The tutorial's test has the same calls make real images."""

import math

import numpy as np
import pytest
from astropy import units
from astropy.time import Time

import skyfacet
from skyfacet.api.schemas import NewInvert, NewSolve
from skyfacet.client import ImageGeometry, RunOptions, Selection, Weighting
from skyfacet.client.client import RunEndedError
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError
from tests.support.commands import Shell
from tests.support.service import SIMULATION, TOKEN, running_service


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_service(tmp_path_factory.mktemp("notebook")) as service:
        service.add_node()
        service.simulate()
        with skyfacet.connect(service.url, TOKEN) as connected:
            yield connected


def test_quantities_and_text_are_submitted_in_the_service_s_units(cluster):
    times = Time(np.array(SIMULATION.contents.times) / 86400, format="mjd")
    run = cluster.invert(
        "obs",
        64,
        1 * units.arcmin,
        weight="briggs:-1",
        taper="0.1deg",
        max_uv=2 * units.km,
        freq_range=(1.1 * units.GHz, "1300MHz"),
        time_range=(times[0].tai, times[1].datetime),
        checkpoint_seconds=2 * units.min,
    )
    sent = NewInvert(**run.status().provenance.settings)
    assert sent.image == ImageGeometry(64, (1 * units.arcmin).to_value("rad"))
    assert sent.weighting == Weighting("briggs", -1, math.radians(0.1), max_uvw_metres=2000)
    assert sent.selection == Selection(frequencies=(1.1e9, 1.3e9), times=sent.selection.times)
    assert sent.selection.times == pytest.approx(SIMULATION.contents.times, abs=2e-3, rel=0)
    assert sent.options == RunOptions(checkpoint_seconds=120)

    model = Model.from_array(np.ones((64, 64)), sent.image.pixel)
    run = cluster.solve("obs", model, seconds=5 * units.min, min_uv="0.1klambda", priority="low")
    sent = NewSolve(**run.status().provenance.settings)
    assert (sent.calibration.seconds, sent.calibration.min_uv) == (300, 100)
    assert sent.options.priority == "low"


def test_self_calibration_is_asked_for_as_the_command_asks(cluster, tmp_path):
    address = cluster.client.connection.locate()
    shell = Shell(tmp_path, tmp_path, SKYFACET_URL=address.urls[0], SKYFACET_TOKEN=TOKEN)
    typed = shell.run(
        "selfcal obs --size 64 --cycles 2 --cycle 2:bands=2 --seconds 5min --threshold 2mJy "
        "--min-uv 10 --solve-min-uv 50 --weight uniform --detach"
    )
    run = cluster.selfcal(
        "obs",
        64,
        cycles=2,
        cycle=["2:bands=2"],
        seconds=5 * units.min,
        threshold=2 * units.mJy,
        min_uv=10,
        solve_min_uv=50,
        weight="uniform",
    )
    assert run.status().provenance == cluster.run(typed.strip()).status().provenance


def test_what_comes_naturally_in_python_is_understood(cluster):
    model = Model.from_array(np.ones((64, 64)), 1 * units.arcmin)
    run = cluster.solve("obs", model, spw=0, interval=np.array([0, 2]))
    sent = NewSolve(**run.status().provenance.settings)
    assert sent.selection == Selection(windows=(0,), dumps=(0, 2))
    run = cluster.selfcal("obs", 64, "1amin", cycle="1:bands=2", mask=sent.model)
    assert run.status().provenance.settings["cycles"][0]["calibration"]["bands"] == 2
    with pytest.raises(BadInputError, match="priority"):
        cluster.predict("obs", sent.model, priority="top")


def test_a_run_says_how_it_is(cluster):
    run = cluster.invert("obs", 64)
    assert repr(run) == f"<Run {run.id}: invert of obs, queued, 0% saved>"
    assert run == cluster.run(run.id) and run in cluster.runs()
    with pytest.raises(TimeoutError):
        run.wait("50ms")
    run.pause()
    assert "paus" in repr(run)
    run.resume()
    assert "queued" in repr(run)
    run.cancel()
    assert "cancelled" in repr(run)
    with pytest.raises(RunEndedError):
        run.wait()


def test_a_misspelt_keyword_submits_nothing(cluster):
    before = cluster.runs()
    with pytest.raises(BadInputError, match="no option wieght"):
        cluster.invert("obs", wieght="uniform")
    assert cluster.runs() == before
