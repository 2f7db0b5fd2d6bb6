"""Selected, combined, sub-band and polarised images, from the command to FITS files.

They are held to the reference, which is given the samples straight from the Measurement Sets,
and to WSClean.
"""

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits
from astropy.time import Time

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.formats.recordings import open_chunked_file
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell
from tests.support.measurement_sets import edit
from tests.support.polarised import CHANNELS, CIRCULAR, SIZE, Polarised, build_polarised, image_of
from tests.support.wsclean import WSCLEAN_ERROR, assert_same_sky, wsclean

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")
CHANNEL = np.arange(CHANNELS)


@dataclass(frozen=True)
class Desk:
    folder: Path
    shell: Shell
    client: Client
    linear: Polarised
    circular: Polarised

    def invert(self, arguments):
        """Returns the run, which has passed its own proof."""
        self.shell.run(f"invert {arguments} --size {SIZE} --scale {self.linear.pixel!r}rad")
        run = self.client.runs()[-1]
        assert self.client.verify(run.id) == []
        return run

    def wsclean(self, arguments):
        arguments = f"-reorder -weighting-rank-filter 0 {arguments}"
        wsclean(self.folder, SIZE, self.linear.pixel, arguments)

    def assert_true(self, name, all_samples):
        true = image_of(all_samples, self.linear.pixel)
        assert reference.error(fits.getdata(self.folder / name)[0, 0], true) <= 1e-6

    def assert_as_wsclean(self, ours, theirs):
        (here, our_header), (there, their_header) = (
            fits.getdata(self.folder / name, header=True) for name in (ours, theirs)
        )
        assert reference.error(here, there) < WSCLEAN_ERROR
        assert_same_sky(our_header, their_header)

    def written(self, prefix):
        """The products in files with this prefix, less WSClean's dirty copies of its images."""
        names = (each.stem.removeprefix(prefix) for each in self.folder.glob(f"{prefix}*.fits"))
        return {name for name in names if not name.endswith("dirty")}


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    folder = tmp_path_factory.mktemp("selection")
    linear = build_polarised(folder / "linear.ms")
    circular = build_polarised(folder / "circular.ms", CIRCULAR, seed=2, shift=1.3e7)
    with embedded_engine(folder / "home"), Client(home=folder / "home") as client:
        shell = Shell(folder / "home", folder)
        shell.run("ingest linear.ms --name linear --stokes IQUV")
        client.ingest(open_chunked_file(folder / "circular.ms", stokes="IQUV"), "circular")
        yield Desk(folder, shell, client, linear, circular)


def test_windows_channels_and_dumps_are_selected_as_in_wsclean(desk):
    data = desk.linear
    run = desk.invert("linear --spw 1 --channel-range 2 6 --interval 1 4 -o part.fits")
    rows = (data.windows == 1) & (data.dumps >= 1) & (data.dumps < 4)
    desk.assert_true("part.fits", [data.samples("I", np.outer(rows, abs(CHANNEL - 3.5) < 2))])
    assert run.chunks == desk.client.observation("linear").accepted.chunks // 2
    desk.wsclean("-weight natural -spws 1 -channel-range 2 6 -interval 1 4 linear.ms")
    desk.assert_as_wsclean("part.fits", "theirs-dirty.fits")


def test_line_channels_are_left_out_and_the_runs_settings_repeat_that(desk):
    data = desk.linear
    run = desk.invert("linear --line-channels 1:2~4;6,*:0 -o continuum.fits")
    lines = np.outer(data.windows == 1, np.isin(CHANNEL, [2, 3, 4, 6])) | (CHANNEL == 0)
    desk.assert_true("continuum.fits", [data.samples("I", ~lines)])
    assert 'line-channels = "1:2~4;6,*:0"' in desk.shell.run(f"settings {run.id}")
    warnings = desk.invert(f"linear --subtract {run.id} --channel-range 2 5").warnings
    assert "spectral line" not in " ".join(warnings)


def test_times_as_described_and_frequencies_select_from_several_observations(desk):
    contents = json.loads(desk.shell.run("describe linear --json"))
    first, last = Time(np.array(contents["dumps"])[[2, -1]] / 86400, format="mjd").isot
    assert f"6 dumps, from 2000-03-20T21:30:00.000 to {last}" in desk.shell.run("describe linear")
    casa = first.replace("-", "/").replace("T", "/")
    ranges = f"--freq-range 900MHz 1.1GHz --time-range {casa} {last}"
    run = desk.invert(f"linear circular --independent --stokes U {ranges} -o u.fits")
    desk.assert_true(
        "u.fits",
        [
            data.samples("U", (data.dumps[:, None] >= 2) & (abs(data.frequencies - 1e9) < 1e8))
            for data in (desk.linear, desk.circular)
        ],
    )
    header = fits.getheader(desk.folder / "u.fits")
    assert (header["CRVAL4"], header["DATE-OBS"]) == (3, first)
    assert header["CRVAL3"] == pytest.approx(1e9, abs=3e7) and 2e8 < header["CDELT3"] < 3e8
    assert run.provenance.inputs.keys() == {"observation linear.U", "observation circular.U"}


@pytest.mark.parametrize("feeds", ["linear", "circular"])
def test_every_stokes_parameter(desk, feeds):
    desk.invert(f"{feeds} --stokes IQUV -o {feeds}.fits")
    assert desk.written(f"{feeds}-") == {f"{stokes}-image" for stokes in "IQUV"}
    for stokes in "IQUV":
        desk.assert_true(f"{feeds}-{stokes}-image.fits", [getattr(desk, feeds).samples(stokes)])
        desk.wsclean(f"-weight natural -pol {stokes} {feeds}.ms")
        desk.assert_as_wsclean(f"{feeds}-{stokes}-image.fits", "theirs-image.fits")


def test_wsclean_drops_samples_of_u_in_cells_without_any_of_i(desk):
    """Even under natural weighting, when it images both. So above, it is given one at a time."""
    data = desk.linear
    uvw, _, weights = data.samples("I")
    uv = uvw[:, :2] * np.where(uvw[:, 1:2] < 0, -1, 1) * 1e9 / SPEED_OF_LIGHT
    cells = np.floor(uv * 80 * data.pixel) @ (1, 1j)  # its weight grid is padded
    kept = np.isin(cells, cells[weights[:, 0] > 0]).reshape(data.frequencies.shape)
    assert not kept.all()
    desk.wsclean("-weight natural -pol IU linear.ms")
    desk.assert_true("theirs-U-image.fits", [data.samples("U", kept)])


def test_sub_bands_of_several_observations(desk):
    both = desk.linear, desk.circular
    run = desk.invert("linear circular --independent --channels-out 3 --facets 4 -o bands")
    assert run.products == ["0000-image", "0001-image", "0002-image", "MFS-image"]
    hertz = np.unique([data.frequencies for data in both])
    for number, own in enumerate(np.split(hertz, [9, 18])):
        chosen = [data.samples("I", np.isin(data.frequencies, own)) for data in both]
        desk.assert_true(f"bands-{number:04}-image.fits", chosen)
    desk.assert_true("bands-MFS-image.fits", [data.samples() for data in both])
    assert np.array_equal(desk.client.image(run.id), desk.client.image(run.id, "MFS-image"))
    desk.wsclean("-weight natural linear.ms circular.ms")
    desk.assert_as_wsclean("bands-MFS-image.fits", "theirs-image.fits")

    # The sets' channels interleave. WSClean then adds the next channel of one to a sub-band.
    desk.wsclean("-weight natural -channels-out 3 linear.ms circular.ms")
    desk.assert_as_wsclean("bands-0002-image.fits", "theirs-0002-image.fits")
    chosen = [data.samples("I", data.frequencies <= hertz[9]) for data in both]
    desk.assert_true("theirs-0000-image.fits", chosen)


@pytest.mark.parametrize("weight", ["briggs:0.2", "uniform"])
def test_weighted_polarised_sub_bands_have_wscleans_names_and_pixels(desk, weight):
    for old in desk.folder.glob("theirs-*"):
        old.unlink()
    options = "--stokes IU --channels-out 2 -o cube.fits --psf cube"
    run = desk.invert(f"linear --weight {weight} {options}")
    desk.wsclean(f"-weight {weight.replace(':', ' ')} -pol IU -channels-out 2 -make-psf linear.ms")
    assert desk.written("cube-") == desk.written("theirs-") == set(run.products)
    for product in run.products:
        desk.assert_as_wsclean(f"cube-{product}.fits", f"theirs-{product}.fits")
    beams = {name: fits.getval(desk.folder / f"cube-{name}.fits", "BMAJ") for name in run.products}
    assert beams["0000-U-image"] > beams["MFS-I-image"] == beams["MFS-psf"] > beams["0001-psf"]


def test_a_sub_band_that_is_all_flagged_is_blank(desk):
    build_polarised(desk.folder / "jammed.ms")
    with edit(desk.folder / "jammed.ms") as main:
        main.putcol("FLAG", main.getcol("FLAG") | (CHANNEL < 3)[:, None])
    desk.client.ingest(desk.folder / "jammed.ms", "jammed")
    run = desk.invert("jammed --spw 0 --channels-out 2 --weight briggs:0 --make-psf").id
    for kind in ("image", "psf"):
        blank, other, mean = (
            desk.client.image(run, f"{n}-{kind}") for n in ("0000", "0001", "MFS")
        )
        assert other.any() and not blank.any()
        assert np.array_equal(mean, other)


def test_a_polarised_model_is_predicted_but_not_written_back(desk):
    run = desk.invert("linear --stokes V -o v.fits").id
    assert "is in JY/BEAM" in desk.shell.refusal("predict linear.V --model v.fits")
    fits.setval(desk.folder / "v.fits", "BUNIT", value="JY/PIXEL")
    for line, complaint in [
        ("linear.V --model v.fits --to-ms linear.ms", "only Stokes I can be written"),
        ("linear --model v.fits", "is not Stokes I"),
        (f"linear.Q --model {run}", "is of Stokes V"),
    ]:
        assert complaint in desk.shell.refusal(f"predict {line}")
    desk.shell.run("predict linear.V --model v.fits")
    model = desk.client.image(run)
    for chunk in desk.client.visibilities(desk.client.runs()[-1].id):
        where = chunk.sampling.uvw, chunk.sampling.frequencies
        true = reference.predict(*where, model, desk.linear.pixel)
        assert reference.error(chunk.visibilities, true) <= 1e-6
