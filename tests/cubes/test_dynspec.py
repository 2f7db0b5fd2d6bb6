"""Dynamic spectra, against a direct sum."""

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.client import Selection
from skyfacet.client.models import Model
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.science.dynamic_spectra import sums_at_places
from tests.cubes.truth import IMAGE, SKY, blocks_of, push_blocks
from tests.support.commands import Shell

RA, DEC = SKY.pointing.direction
PLACES = [(RA, DEC), (RA + 0.01, DEC - 0.003), (RA - 0.4, DEC + 0.3)]


def cosines(ra, dec):
    l = np.cos(dec) * np.sin(ra - RA)
    m = np.sin(dec) * np.cos(DEC) - np.cos(dec) * np.sin(DEC) * np.cos(ra - RA)
    return [l, m, np.sqrt(1 - l * l - m * m) - 1]


def sums(block, place):
    uvw, band, values, weights = block
    fringes = np.exp(-2j * np.pi * np.outer(uvw @ cosines(*place), band / SPEED_OF_LIGHT))
    return (weights * values * fringes).real.sum(axis=0)


def error(found, true):
    assert np.array_equal(np.isnan(found), np.isnan(true))
    return reference.error(np.nan_to_num(found), np.nan_to_num(true))


def spectra(blocks, places):
    with np.errstate(invalid="ignore"):  # some channels of some dumps are wholly flagged
        return np.array([[sums(b, place) / b[3].sum(axis=0) for b in blocks] for place in places])


def test_spectra_of_a_selection_less_a_model_are_right_at_every_place(client):
    pixels = np.random.default_rng(0).normal(size=(64, 64)).astype(np.float32) / 64
    model, selection = Model.from_array(pixels, IMAGE.pixel), Selection(None, (3, 18), None, (1, 5))
    run = client.wait(client.dynspec("sky", PLACES, selection=selection, subtract=model).id)

    left = list(reference.minus_model(blocks_of(slice(3, 18), slice(1, 5)), pixels, IMAGE.pixel))
    for found, true in zip(client.dynamic_spectra(run.id), spectra(left, PLACES), strict=True):
        assert error(found, true) <= 1e-6
    assert client.verify(run.id) == [] and run.products == []
    for route in ("coverage", "outline", "manifest"):
        assert client._request("GET", f"/runs/{run.id}/{route}").json()


def test_uneven_channels_and_flagged_nans_are_summed_rightly():
    uvw, band, values, weights = blocks_of(np.array([0, 1, 3, 9]))[0]
    chunk = Chunk(
        Sampling(uvw, band, np.arange(len(uvw))), np.where(weights > 0, values, np.nan), weights
    )
    found = sums_at_places(chunk, np.transpose([cosines(*each) for each in PLACES]))
    assert (
        reference.error(found, [sums((uvw, band, values, weights), each) for each in PLACES]) < 1e-6
    )


def test_channels_that_are_all_but_even_are_summed_at_their_own_frequencies():
    band, place = 1e9 + np.array([0, 1e6 + 0.1, 2e6]), (RA + 0.01, DEC)
    uvw = np.array([[0, 0, 0], [0.5 * SPEED_OF_LIGHT / band[1] / cosines(*place)[0], 0, 0]])
    block = uvw, band, np.outer([1e-5 + 1j, 1j], np.ones(3)), np.ones((2, 3))
    chunk = Chunk(Sampling(uvw, band, np.arange(2)), *block[2:])
    found = sums_at_places(chunk, np.c_[cosines(*place)])
    assert found[0, 1] == pytest.approx(sums(block, place)[1], rel=1e-6, abs=0)


def test_the_command_writes_the_spectra_with_their_axes(cluster, client, tmp_path):
    shell = Shell(cluster.home, tmp_path)
    (tmp_path / "stars.txt").write_text("".join(f"{a!r}rad {b!r}rad # star\n" for a, b in PLACES))
    shell.run("dynspec sky --sources stars.txt -o a.fits")
    run = shell.run(f"dynspec sky --at {RA!r}rad {DEC!r}rad --detach").strip()
    shell.run(f"export {client.wait(run).id} -o b.fits")

    with fits.open(tmp_path / "a.fits") as file:
        file.verify("exception")
        assert error(file[0].data, spectra(blocks_of(), PLACES)) <= 1e-6
        np.testing.assert_allclose(file["CHANNELS"].data["FREQUENCY"], SKY.frequencies)
        np.testing.assert_allclose(
            file["TIMES"].data["MJD"] * 86400, SKY.contents.dumps, rtol=1e-14
        )
        np.testing.assert_allclose(
            file["WEIGHTS"].data[2], blocks_of()[2][3].sum(axis=0), rtol=1e-5
        )
        np.testing.assert_allclose(fits.getdata(tmp_path / "b.fits")[0], file[0].data[0], atol=1e-6)
    assert "--at RA DEC" in shell.refusal("dynspec sky")
    with pytest.raises((BadInputError, ValueError), match="1 to 1,000 places"):
        client.dynspec("sky", PLACES * 400)


def test_spectra_are_refused_and_warned_of_as_a_cube_is(client):
    with pytest.raises(BadInputError, match="lose their lines"):
        client.dynspec("sky", PLACES, selection=Selection(line_channels="0:3~5"))
    model = Model.from_array(np.eye(64, dtype=np.float32), IMAGE.pixel)
    less = client.wait(client.dynspec("sky", PLACES, subtract=model).id)
    assert any("part of that line" in each for each in less.warnings)
    push_blocks(client, "turning.Q", SKY, blocks_of(), "Q")
    turning = client.wait(client.dynspec("turning.Q", PLACES).id)
    assert any("the feeds'" in each for each in turning.warnings)
