"""Files as users have them, through the command and a cluster."""

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.formats.ms import write_simulation
from skyfacet.science.primary_beam import AiryBeam
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.measurement_sets import PLAIN, Setup, build, edit

SIMULATION = Simulation("standin", 1, antennas=16, dumps=4, channels=8, size=64, field=1.0)
CENTRE, PIXEL, HERTZ = SIMULATION.pointing.direction, SIMULATION.image.pixel, SIMULATION.frequencies
IMAGE = f"--size 64 --scale {PIXEL}rad"


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=1) as cluster:
        yield cluster.home


@pytest.fixture
def shell(home, tmp_path):
    return Shell(home, tmp_path)


def observe(folder, *norths, stretch=1.0, flagged=False):
    """Write a.ms and sky.txt, with 1 Jy at each offset from the centre. Return the visibilities."""
    places = [(CENTRE[0], CENTRE[1] + each) for each in norths]
    rows = [f"s{n}, {ra!r}rad, {dec!r}rad, 1" for n, (ra, dec) in enumerate(places)]
    (folder / "sky.txt").write_text("\n".join(["Format = Name, Ra, Dec, I", *rows]))
    write_simulation(SIMULATION, folder / "a.ms")
    with edit(folder / "a.ms") as main:
        uvw, data = stretch * main.getcol("UVW"), main.getcol("DATA")
        delays = (uvw @ direction_cosines(*each, CENTRE) / SPEED_OF_LIGHT for each in places)
        sky = sum(np.exp(2j * np.pi * np.outer(each, HERTZ)) for each in delays)
        data[:] = sky[..., None]
        main.putcol("UVW", uvw)
        main.putcol("DATA", data)
        main.putcol("FLAG", np.full(data.shape, flagged))
    return sky


def test_two_points_that_no_image_could_hold_are_predicted_into_a_flagged_template(shell):
    sky = observe(shell.folder, 0.0, 0.3, stretch=1e3, flagged=True)
    shell.run("predict a.ms --model sky.txt --to-ms a.ms")
    with edit(shell.folder / "a.ms") as main:
        assert reference.error(main.getcol("MODEL_DATA")[..., 0], sky) < 1e-6
    assert "Every sample" in shell.refusal(f"invert a.ms {IMAGE}")


def test_a_listed_source_outside_the_image_is_subtracted_at_any_centre(shell):
    observe(shell.folder, 0.001, 0.3)
    centre = f"--centre {CENTRE[0] + 0.002}rad {CENTRE[1]}rad"
    shell.run(f"invert a.ms {IMAGE} {centre} --subtract sky.txt -o rest.fits")
    assert np.abs(fits.getdata(shell.folder / "rest.fits")).max() < 1e-6


def test_gains_are_solved_against_a_summed_list(shell, home):
    observe(shell.folder, 0.0, 0.3, stretch=1e3)
    run = shell.run("solve a.ms --model sky.txt --detach").strip()
    with Client(home=home) as client:
        assert client.wait(run).state == "complete"
        assert client.gains_info(run).summary.misfit_before < 1e-6


def test_a_run_keeps_the_pointing_that_it_was_told_and_an_export_may_give_another(shell, home):
    observe(shell.folder, 20 * PIXEL)
    pointing = f"--pointing {CENTRE[0]}rad {CENTRE[1] + 20 * PIXEL}rad"
    cleaning = "--niter 200 --nmiter 1 --spectral-terms 1"
    run = shell.run(f"invert a.ms {IMAGE} {cleaning} {pointing} --detach").strip()
    with Client(home=home) as client:
        client.wait(run)
        client.export_beam_corrected(run, shell.folder / "b.fits", "airy:13.5m", pointing=CENTRE)
    assert "pointing = [" in shell.run(f"settings {run}")
    shell.run(f"export {run} --primary-beam airy:13.5m -o a.fits")
    seen, told, centred = (
        fits.getdata(shell.folder / f"{name}.fits")[0, 0, 52, 32] for name in ("a", "a-pb", "b")
    )
    power = AiryBeam(13.5)(np.array(0.0), np.array(20 * PIXEL), HERTZ).mean()
    assert power < 0.9 and (told, centred) == pytest.approx((seen, seen / power), rel=0.02)


def test_a_region_that_holds_no_source_is_named(shell):
    observe(shell.folder, 0.0, 20 * PIXEL)
    ra, dec = np.degrees([CENTRE[0], CENTRE[1] + 0.2])
    (shell.folder / "a.reg").write_text(f"fk5\npoint({ra},{dec}) # text={{blank}}\n")
    said = shell.run("solve a.ms --model sky.txt --refine 3 --regions a.reg")
    assert "got no gains of their own: blank" in said


def test_an_export_fills_a_flagged_file_and_blanks_a_window_that_was_left_out(shell):
    high, higher = 2 * PLAIN.frequencies, 3 * PLAIN.frequencies
    build(shell.folder / "a.ms", [Setup(high, "XX XY"), PLAIN], blemished=False)
    with edit(build(shell.folder / "b.ms", [Setup(higher)], blemished=False)) as main:
        main.putcol("FLAG_ROW", np.ones(len(main), bool))
    (shell.folder / "sky.txt").write_text("Format = Name, Ra, Dec, I\na, 1rad, -0.5rad, 1")
    imaging = "--size 32 --scale 5asec --freq-range 0.9GHz 1.5GHz --subtract sky.txt"
    run = shell.run(f"invert a.ms b.ms {imaging} --detach").strip()
    shell.run(f"wait {run}")
    shell.run(f"export {run} --residual --to-ms a.ms --to-ms b.ms --to-column REST")
    for name, window in (("a.ms", 1), ("b.ms", 0)):
        with edit(shell.folder / name) as main:
            used = main.query(f"DATA_DESC_ID == {window}")
            taken = used.getcol("DATA") - used.getcol("REST")
            np.testing.assert_allclose(taken[..., 0], 1, atol=2e-6)
            assert all(np.isnan(row["REST"]).all() for row in main if row["DATA_DESC_ID"] != window)


def test_an_export_reads_a_set_as_its_ingest_did(shell):
    path = build(
        shell.folder / "a.ms", [Setup(2 * PLAIN.frequencies, "XX YY"), PLAIN], blemished=False
    )
    with edit(path) as main:
        is_used = main.getcol("DATA_DESC_ID") == 1
        for row in np.flatnonzero(is_used).tolist():
            main.putcell("SIGMA", row, np.full(4, 0.25))
    (shell.folder / "sky.txt").write_text("Format = Name, Ra, Dec, I\na, 1rad, -0.5rad, 2")
    shell.run("ingest a.ms --name hands --stokes IQUV --spw 0 --weights-from SIGMA")
    shell.run("predict hands --model sky.txt --to-ms a.ms")
    with edit(path) as main:
        found = [row["MODEL_DATA"][0, 0] for row in main]  # CASA's default is 1
        np.testing.assert_allclose(found, np.where(is_used, 2, 1), atol=1e-6)
    run = shell.run("invert hands --size 32 --scale 5asec --subtract sky.txt --detach").strip()
    shell.run(f"wait {run}")
    shell.run(f"export {run} --residual --to-ms a.ms --copy-to new.ms")
    with edit(shell.folder / "new.ms") as new:
        assert [row["FLAG"].all() for row in new] == (~is_used).tolist()
        used = new.query("DATA_DESC_ID == 1")
        assert (used.getcol("WEIGHT_SPECTRUM") == 16).all() and (used.getcol("SIGMA") == 0.25).all()
