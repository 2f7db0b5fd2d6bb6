"""Gains and a model in the cube's one read, and going on from a model instead."""

from dataclasses import replace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.api.schemas import NewInvert
from skyfacet.client.models import Model, SourceList
from skyfacet.data.directions import PhaseShift
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Calibration
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from tests.cubes.test_frames import JULY, push
from tests.cubes.truth import IMAGE, OPTIONS, SKY, blocks_of, image_of, parts
from tests.support.commands import Shell

DEEP = Cleaning(niter=10_000, auto_mask=5, auto_threshold=1)


@pytest.mark.parametrize("count", [1, 5])
def test_a_model_may_have_any_size_scale_centre_and_spectrum(client, count):
    hertz, pixel = float(SKY.frequencies.mean()), 0.8 * IMAGE.pixel
    terms = np.random.default_rng(1).normal(size=(2, 96, 96)).astype(np.float32) / 96
    centre = SKY.pointing.right_ascension + 0.01, SKY.pointing.declination - 0.004
    model = Model(ImageGeometry(96, pixel), lambda y, x: terms[:, y, x])
    model = replace(model, centre=centre, terms=TaylorTerms(hertz, 2))
    run = client.wait(client.invert("sky", IMAGE, subtract=model, channels_out=count).id)

    # Each baseline's predictions at the model's centre, times the fringe of that direction.
    (ra, dec), shift = SKY.pointing.direction, PhaseShift(SKY.pointing.direction, centre)
    l = np.cos(centre[1]) * np.sin(centre[0] - ra)
    m = np.sin(centre[1]) * np.cos(dec) - np.cos(centre[1]) * np.sin(dec) * np.cos(centre[0] - ra)
    place = [l, m, np.sqrt(1 - l * l - m * m) - 1]
    for product, own in zip(run.products, parts(0, 20, count), strict=False):
        blocks = blocks_of(own)
        there = [(shift.uvw(uvw), band) for uvw, band, *_ in blocks]
        predicted = reference.predict_spectral_blocks(there, terms, hertz, pixel)
        left = [
            (
                uvw,
                band,
                values - sky * np.exp(2j * np.pi * np.outer(uvw @ place, band / SPEED_OF_LIGHT)),
                weights,
            )
            for (uvw, band, values, weights), sky in zip(blocks, predicted, strict=True)
        ]
        assert reference.error(client.image(run.id, product), image_of(left)) <= 1e-6
        assert client.manifest(run.id, product).image.pointing.direction == (ra, dec)
    assert client.verify(run.id) == []


def test_gains_and_their_model_leave_nothing_in_any_snapshot(client):
    options = OPTIONS | {"noise": 0, "gain_phase": 30, "flagged": 0}
    client.simulate("standin", "spoilt", seed=5, options=options)
    model = Model(IMAGE, Simulation("standin", 5, **options).model)
    gains = client.wait(
        client.solve("spoilt", model, Calibration("phase", seconds=1, min_snr=0)).id
    ).id

    def largest(**keywords):
        run = client.invert("spoilt", IMAGE, subtract=model, intervals_out=6, **keywords)
        return max(abs(client.image(run.id, each)).max() for each in client.wait(run.id).products)

    assert largest(gains=gains) < 1e-4 * largest()


def test_a_subtracted_model_stays_out_and_a_continued_one_is_restored(cluster, client, tmp_path):
    first = client.wait(client.invert("sky", IMAGE, cleaning=replace(DEEP, spectral_terms=1)).id)
    shell, peak = Shell(cluster.home, tmp_path), client.image(first.id).max()
    clean = f"invert sky --size 64 --scale {IMAGE.pixel!r}rad --niter 100 --auto-threshold 3"
    shell.run(f"{clean} --subtract {first.id} -o less.fits")
    less = max(client.runs(), key=lambda run: run.submitted)
    shell.run(f"{clean} --continue {first.id} --spectral-terms 1 -o more.fits")

    assert abs(fits.getdata(tmp_path / "less.fits")).max() < 0.1 * peak
    assert fits.getdata(tmp_path / "more.fits").max() == pytest.approx(peak, rel=0.05)
    assert (tmp_path / "less-model.fits").exists()
    assert any("lacks the subtracted model" in each for each in less.warnings)
    assert "--niter" in shell.refusal(f"invert sky --size 64 --scale 1amin --continue {first.id}")
    cube = client.wait(client.invert("sky", IMAGE, channels_out=2, cleaning=DEEP).id)
    with pytest.raises(BadInputError, match="a model for each of its planes"):
        client.invert("sky", IMAGE, subtract=cube.id)


@pytest.mark.parametrize(("format", "meant"), [(0, "continue_from"), (4, "subtract")])
def test_an_earlier_clean_that_subtracted_is_read_as_one_that_continues(
    cluster, client, format, meant
):
    runs = Runs(cluster.catalog, open_store(str(cluster.home / "store")))
    run = runs.get(client.wait(client.invert("sky", IMAGE).id).id)
    request = {"owner": "me", "observation": "sky", "image": vars(IMAGE)}
    request |= {"subtract": "old", "cleaning": {"niter": 5}}
    run = replace(run, format=format, provenance=replace(run.provenance, settings=request))
    new = NewInvert.model_validate(runs.decode(encode(run)).provenance.settings)
    assert {name for name in ("subtract", "continue_from") if getattr(new, name)} == {meant}


def miss_in_a_far_window(
    client, index, noise, seed=0, first=1e9, step=7e6, ways=(False, True), earlier=()
):
    """Clean a point in 16 channels, and return its model's error at 1.42 GHz, where it has 1 Jy.

    That is the worst among predicts with these `ways` for `as_subtracted`. The clean goes on from
    a chain of `earlier` ones, each of which has these options in place of its own.
    """
    band = np.r_[first + step * np.arange(16), 1.42e9 + 1e5 * np.arange(4)]
    spectrum, dice = (band / 1.42e9) ** index, np.random.default_rng(seed)
    blocks = [
        (uvw, band, spectrum + dice.normal(0, noise, (91, 20, 2)) @ [1, 1j], np.ones((91, 1)))
        for uvw, *_ in blocks_of()
    ]
    push(client, name := f"beyond{noise}-{seed}-{first:.0f}", JULY, blocks)
    lines, cleaning = Selection(line_channels="0:16~19"), replace(DEEP, auto_threshold=3)
    model = None
    for own in (*earlier, {}):
        how = {"selection": lines, "cleaning": cleaning, "continue_from": model} | own
        model = client.wait(client.invert(name, IMAGE, **how).id).id
    runs = [client.wait(client.predict(name, model, as_subtracted=each).id).id for each in ways]
    return max(abs(client.predicted_chunk(run, 1).visibilities - 1).max() for run in runs)


def test_a_model_keeps_its_slope_for_line_channels_beside_a_narrow_band(client):
    assert miss_in_a_far_window(client, -0.7, 0, first=1.3e9, step=3.3e6) < 0.01


def test_a_model_holds_in_line_channels_that_lie_beyond_all_the_others(client):
    misses = [miss_in_a_far_window(client, -0.7, 1, seed) for seed in range(3)]
    assert max(misses) < 0.4  # of which a straight line has 0.07, and its noise 0.13


def test_a_model_follows_a_power_law_into_line_channels_far_beyond_the_others(client):
    assert miss_in_a_far_window(client, -1.5, 0, ways=[True]) < 0.04


def test_only_what_cleaning_adds_to_a_given_spectrum_gets_a_power_law(client, tmp_path):
    band = np.r_[1e9 + 10e6 * np.arange(16), 1.42e9 + 1e5 * np.arange(4)]
    spectrum = 1 - 1.5 * (band / 1.1e9 - 1) + 0.5 * (band / 1.1e9) ** -1.5
    blocks = [(uvw, band, 0 * values + spectrum, w) for uvw, _, values, w in blocks_of()]
    push(client, "half-listed", JULY, blocks)
    ra, dec = client.observation("half-listed").pointing.direction
    (listed := tmp_path / "list.txt").write_text(
        "Format = Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency\n"
        f"a, POINT, {ra!r}rad, {dec!r}rad, 1, [-1.5], false, 1.1e9\n"
    )
    lines, cleaning = Selection(line_channels="0:16~19"), replace(DEEP, auto_threshold=3)
    model = SourceList.from_text(listed)
    for _ in range(2):  # from the list, and then from that run
        how = {"selection": lines, "cleaning": cleaning, "continue_from": model}
        model = client.wait(client.invert("half-listed", IMAGE, **how).id).id

        predict = client.predict("half-listed", model, as_subtracted=True)

        found = client.predicted_chunk(client.wait(predict.id).id, 1).visibilities
        assert abs(found - spectrum[-1]).max() < 0.01


EARLIER = {
    "the same": [{}],
    "two shallow ones": [{"cleaning": Cleaning(niter=5)}] * 2,
    "the continuum's window": [{"selection": Selection(channels=(0, 16))}],
    "more terms": [{"cleaning": replace(DEEP, spectral_terms=3)}],
    "all the channels": [{"selection": Selection()}],
}


@pytest.mark.parametrize("which", EARLIER)
def test_a_clean_that_goes_on_from_another_still_follows_its_power_laws(client, which):
    seed = 1 + list(EARLIER).index(which)
    assert miss_in_a_far_window(client, -1.5, 0, seed, ways=[True], earlier=EARLIER[which]) < 0.04


@pytest.mark.parametrize("is_listed", [True, False])
def test_it_does_so_or_is_refused_once_an_earlier_run_is_deleted(client, tmp_path, is_listed):
    band = np.r_[1e9 + 10e6 * np.arange(16), 1.42e9 + 1e5 * np.arange(4)]
    spectrum = 1 - 1.5 * (band / 1.1e9 - 1) if is_listed else (band / 1.1e9) ** -1.5
    blocks = [(uvw, band, 0 * values + spectrum, w) for uvw, _, values, w in blocks_of()]
    push(client, name := f"deleted-{is_listed}", JULY, blocks)
    ra, dec = client.observation(name).pointing.direction
    (listed := tmp_path / "list.txt").write_text(
        "Format = Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency\n"
        f"a, POINT, {ra!r}rad, {dec!r}rad, 1, [-1.5], false, 1.1e9\n"
    )
    lines, cleaning = Selection(line_channels="0:16~19"), replace(DEEP, auto_threshold=3)

    def cleaned_from(model):
        run = client.invert(name, IMAGE, selection=lines, cleaning=cleaning, continue_from=model)
        return client.wait(run.id).id

    first = cleaned_from(SourceList.from_text(listed) if is_listed else None)
    second = cleaned_from(first)
    client.delete_run(first)
    if is_listed:
        with pytest.raises(BadInputError, match=f"goes back to {first}, which has been deleted"):
            cleaned_from(second)
        return

    predict = client.predict(name, cleaned_from(second), as_subtracted=True)

    found = client.predicted_chunk(client.wait(predict.id).id, 1).visibilities
    assert abs(found - spectrum[-1]).max() < 0.01
