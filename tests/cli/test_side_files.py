"""No output replaces an input, and no earlier run's file passes for a new one."""

import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.cli import app, side_files
from skyfacet.client import Client
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import marks
from skyfacet.formats.fits import write_image
from skyfacet.formats.gains import plot_gains
from skyfacet.formats.h5parm import write_h5parm
from skyfacet.formats.output import UNLABELLED, check_destination
from skyfacet.formats.regions import regions_beside
from skyfacet.science.calibration import SolutionIntervals
from skyfacet.science.calibration.gains.gain_table import SOLUTION, GainTable

EARLIER = "skyfacet-earlier-1"


def image(path, run, product):
    label = replace(UNLABELLED, provenance={"run": run, "product": product})
    pieces = [(0, 0, np.zeros((32, 32)))]
    write_image(path, ImageGeometry(32, 1e-5), Pointing(1, 0, 1e9, 1e6), pieces, label=label)


@pytest.mark.parametrize(
    ("line", "precious"),
    [
        ("solve obs --model m --refine 3 --regions field.reg -o field.h5", "field.reg"),
        ("invert obs --subtract sky.fits -o ./sky.fits", "sky.fits"),
        ("invert obs --subtract sky-model.fits --niter 9 -o sky.fits", "sky-model.fits"),
        ("invert obs --continue sky-model.fits --niter 9 -o sky.fits", "sky-model.fits"),
        ("invert obs --subtract old -o sky.fits --psf old-0000-model.fits", "old-0000-model.fits"),
        ("invert obs --mask sky-0001-image.fits --niter 9 -o sky.fits", "sky-0001-image.fits"),
        ("invert obs --subtract a-MFS-image.fits --channels-out 2 -o a", "a-MFS-image.fits"),
        ("invert obs.ms -o obs.ms/table.f0", "obs.ms/table.f0"),
        ("invert obs --settings job.toml -o job.toml", "job.toml"),
        ("selfcal obs --model sky-sources.txt -o sky.fits", "sky-sources.txt"),
        ("selfcal obs --regions sky-gains.reg -o sky.fits", "sky-gains.reg"),
        ("export run --primary-beam sky-pb.fits -o sky.fits", "sky-pb.fits"),
    ],
)
def test_an_output_that_is_an_input_is_refused_first(tmp_path, monkeypatch, line, precious):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SKYFACET_HOME", str(tmp_path / "home"))
    (tmp_path / precious).parent.mkdir(exist_ok=True)
    (tmp_path / precious).write_text("# mine")
    if precious.endswith(".reg"):  # a user's own is never written to, but one of ours may be
        (tmp_path / precious).write_text(marks.signed("# DS9\nfk5\n", "run"))
    with pytest.raises(BadInputError, match="which this command reads"):
        app(line.split(), standalone_mode=False)


def test_a_file_of_a_table_is_never_replaced(tmp_path):
    (tmp_path / "table.dat").touch()
    with pytest.raises(BadInputError, match="holds visibilities"):
        check_destination(tmp_path / "table.dat", replace=True)


def test_a_negative_age_deletes_nothing():
    with pytest.raises(BadInputError, match="Everything is older"):
        app(["delete", "--older-than=-1d"], standalone_mode=False)


def test_uvfits_is_never_replaced(tmp_path):
    groups = fits.GroupData(np.zeros((2, 3, 1)), parnames=["UU"], pardata=[np.zeros(2)])
    fits.GroupsHDU(groups).writeto(tmp_path / "3c84.fits")
    with pytest.raises(BadInputError, match="holds visibilities"):
        check_destination(tmp_path / "3c84.fits", replace=True)


def test_regions_replace_only_those_that_skyfacet_wrote_and_nobody_has_edited(tmp_path):
    gains, regions = tmp_path / "field.h5", tmp_path / "field.reg"
    regions.write_text(marks.signed("# DS9\nfk5\n", "run"))
    assert regions_beside(gains) == regions
    regions.write_text(regions.read_text() + "circle(1,2,3)\n")
    assert regions_beside(gains) == tmp_path / "field.h5.reg"


def test_only_the_replaced_runs_own_files_are_moved_away(tmp_path, capsys):
    sky = tmp_path / "sky.fits"
    intervals = SolutionIntervals(((0.0, 1.0),), ((1e9, 2e9),), ("a", "b"))
    table = GainTable(intervals, lambda _: np.array([(1, 9, 0)] * 2, SOLUTION))
    image(sky, "old", "image")
    for name in ("model", "alpha", "0003-image", "residual"):
        image(tmp_path / f"sky-{name}.fits", "old", name)
    write_h5parm(tmp_path / "sky-gains.h5", table, (1, 0), [np.array([1.5e9])], "old")
    plot_gains(tmp_path / "sky-gains.png", *table.sampled(), "old")
    image(tmp_path / "sky-psf.fits", "another", "psf")
    shutil.copy(sky, tmp_path / "sky-pb.fits")  # as a user's own script keeps the header
    (tmp_path / "sky-gains.reg").write_text("fk5\n")
    with side_files.replacing_earlier(sky, "new", [tmp_path / "sky-model.fits"]):
        image(sky, "new", "image")
        image(tmp_path / "sky-residual.fits", "new", "residual")
    strangers = {"sky-psf.fits", "sky-pb.fits", "sky-gains.reg"}
    left = {each.name for each in tmp_path.iterdir()}
    assert left == {"sky.fits", "sky-residual.fits", "sky-model.fits", EARLIER, *strangers}
    remarks = capsys.readouterr().err.splitlines()
    assert {line.split()[0] for line in remarks} == {str(tmp_path / each) for each in strangers}


@pytest.mark.parametrize("is_ours", [True, False])
def test_the_named_output_does_not_stay_unmentioned_beside_a_series(tmp_path, capsys, is_ours):
    image(sky := tmp_path / "sky.fits", "old", "image")
    if not is_ours:
        fits.setval(sky, "ORIGIN", value="WSClean")
    with side_files.replacing_earlier(sky, "new", []):
        image(tmp_path / "sky-MFS-image.fits", "new", "MFS-image")
    assert (sky.exists(), (tmp_path / EARLIER / sky.name).exists()) == (not is_ours, is_ours)
    assert str(sky) in "".join(capsys.readouterr())


@pytest.mark.parametrize("state", ["running", "paused", "cancelled", "failed"])
def test_an_unfinished_runs_gains_are_written_only_if_they_are_named(tmp_path, monkeypatch, state):
    monkeypatch.setattr(Client, "status", lambda *_: SimpleNamespace(state=state))
    monkeypatch.setattr(Client, "gains_info", lambda *_: None)
    monkeypatch.setattr("skyfacet.client.results.export_h5parm", lambda *given: [given[-1]])
    client, path = Client.__new__(Client), tmp_path / "g.h5"
    assert client.export_gains("run", path, "gains-1") == [path]
    with pytest.raises(ConflictError, match="no final gains"):
        client.export_gains("run", path)


def test_side_files_that_their_owner_has_edited_are_never_lost(tmp_path):
    sky, alpha = tmp_path / "sky.fits", tmp_path / "sky-alpha.fits"
    for value in (1, 2):
        image(sky, "old", "image")
        image(alpha, "old", "alpha")
        with fits.open(alpha, mode="update") as file:
            file[0].data[:] = value
        with side_files.replacing_earlier(sky, "new", []):
            image(sky, "new", "image")
        assert not alpha.exists()
    kept = sorted(tmp_path.glob("*/sky-alpha.fits"))
    assert [fits.getdata(each).max() for each in kept] == [1, 2]
