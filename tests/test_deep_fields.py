"""Several nights, each corrected by its own gains, and adding a night to their deep image."""

import json
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.api.schemas import NewInvert
from skyfacet.client import Calibration, Refinement
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from tests.support.clusters import kill_as_steps_begin
from tests.support.jobs import cluster_for_commands
from tests.support.measurement_sets import edit
from tests.support.nights import Night
from tests.support.random_skies import NOISE, PIXEL, Case, Source
from tests.uses.truth import command

SOURCES = Source(-30, 12, 1.0), Source(25, -33, 0.4), Source(41, 37, 0.1)
FAINT = Source(-8, -40, 4.2e-3)  # which no night shows by itself
SMALL = Case(5, SOURCES, antennas=16, dumps=6, degrees=20, amplitude=0.1)
LARGE = replace(SMALL, sources=(*SOURCES, FAINT), antennas=48, dumps=20, channels=64)  # for deltas
IMAGE = SMALL.request["image"]
AMPLITUDES = Calibration("amplitude", normalise=False)


def true_sky():
    pixels = np.zeros((128, 128))
    for each in SOURCES:
        pixels[64 + each.y, 64 + each.x] = each.flux
    return Model.from_array(pixels, PIXEL)


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    with cluster_for_commands(tmp_path_factory.mktemp("deep")) as both:
        yield both


@pytest.fixture(scope="module")
def client(place):
    return place[1]


def done(client, status):
    return client.wait(status.id).id


def solved(client, name, *refinements, model=None, outliers=0.0):
    more = {"refinements": refinements, "outliers": outliers}
    return done(client, client.solve(name, model or true_sky(), AMPLITUDES, **more))


@pytest.fixture(scope="module")
def gains(client):
    """Four nights: with plain gains, a chain on other antennas, screens, and none."""
    first, second, third, fourth = Night.of(SMALL, 4)
    nights = first, replace(second, antennas=11), replace(third, antennas=30, tilt=5e-3), fourth
    for name, night in zip("abcd", nights, strict=True):
        night.send(client, name)
    chains = [], [Refinement(directions=2)] * 3, [Refinement(screens=True)] * 3
    runs = {name: solved(client, name, *own) for name, own in zip("abc", chains, strict=True)}
    assert client.gain_table(runs["b"]).directions and client.gain_table(runs["c"]).screens
    return runs | {"d": None}


@pytest.mark.parametrize(
    ("asked", "product"),
    [
        ({}, "image"),
        ({"psf": True}, "psf"),
        ({"subtract": true_sky()}, "image"),
        ({"channels_out": 4, "cube": True}, "0002-image"),
    ],
    ids=["dirty", "psf", "residual", "cube"],
)
def test_the_image_is_the_weighted_mean_of_each_nights_own(client, gains, asked, product):
    def sums(names, applied):
        run = done(client, client.invert(names, IMAGE, gains=applied, **asked))
        return client.image(run, product).astype(float)

    weights = [client.observation(name).accepted.weight_sum for name in gains]
    wanted = np.average([sums(*each) for each in gains.items()], 0, weights)
    found = sums([*gains], [*gains.values()])
    assert np.abs(found - wanted).max() < 2e-6 * SOURCES[0].flux


def test_what_cannot_be_right_is_refused_before_any_run(client, gains):
    replace(Night.of(SMALL, 1)[0], seed=5, degrees=0).send(client, "same-times")
    together = done(client, client.invert(["a", "b"], IMAGE, gains=[gains["a"], gains["b"]]))
    cleaned = done(client, client.invert("a", IMAGE, gains=gains["a"], cleaning=Cleaning(9, 1)))
    more, before = {"add_to": cleaned, "cleaning": FINAL_CLEANING}, len(client.runs())
    apart = {"selection": replace(client.status(together).description.selection, independent=True)}
    for names, asked, words in [
        (["a", "d"], {"gains": [None, gains["a"]]}, "do not cover"),
        (["a", "b"], {"gains": [gains["a"], gains["a"]]}, "antennas"),
        (["a", "b", "c"], {"gains": [gains["a"], gains["b"]]}, "2 gains for 3"),
        (["a", "b"], {"gains": [gains["a"], "b.h5"]}, "ingest"),
        (["a", "same-times"], {"gains": [gains["a"], None], **apart}, "cannot be told apart"),
        ("a", more, "already"),
        ("b", {"add_to": cleaned}, "--niter"),
        ("c", more | {"add_to": together}, "cannot be added to"),
    ]:
        with pytest.raises(BadInputError, match=f"^[^\n]*{words}[^\n]*$"):
            client.invert(names, IMAGE, **asked)
    assert len(client.runs()) == before


def test_a_source_that_one_nights_gains_subtract_stays_in_an_image_that_holds_it(client, gains):
    replace(Night.of(SMALL, 6)[5], sources=(*SOURCES, Source(100, 20, 2.0))).send(client, "far")
    both = [gains["a"], solved(client, "far", *[Refinement(search=True)] * 4)]
    assert client.gain_table(both[1]).directions
    done(client, client.invert(["a", "far"], IMAGE, gains=both))

    def at_source(names, applied):
        run = client.invert(names, replace(IMAGE, size=256), gains=applied)
        return client.image(done(client, run))[128 + 20, 128 + 100]

    table = client.gain_table(both[1])
    flux = flux_of(table.directions[0], table.band, table.frequencies).mean()
    apart = at_source("a", both[0]) + at_source("far", both[1])
    assert at_source(["a", "far"], both) == pytest.approx((apart + flux) / 2, rel=0.03)
    assert flux == pytest.approx(2.0, rel=0.1)


def test_a_night_is_added_with_one_read_despite_faults(place, tmp_path):
    (cluster, client), names = place, ["first", "second", "third"]
    for name, night in zip(names, Night.of(replace(LARGE, interference=30), 3), strict=True):
        night.send(client, name)
    runs = [solved(client, name, *[Refinement()] * 3, outliers=3.6) for name in names]
    asked = {"cleaning": FINAL_CLEANING, "continue_from": true_sky(), "gains": runs[:1]}
    early = client.wait(client.invert(names[0], IMAGE, **asked).id)
    assert early.quality.sources == len(SOURCES)

    options = "--niter 100000 --auto-mask 5 --auto-threshold 1 --detach"
    line = f"invert second third --gains {runs[1]} --gains {runs[2]} --add-to {early.id} {options}"
    run = command(*line.split()).strip()
    deep = client.wait(run)

    assert deep.description.nightly_gains == dict(zip(names, runs, strict=True))
    assert sum(each.data_read for each in deep.cycles) == 1 < len(deep.cycles)
    assert (deep.quality.verdict, deep.quality.sources) == ("good", len(SOURCES) + 1)
    found = SimpleNamespace(image=client.image(run), beam=client.manifest(run).image.beam)
    assert LARGE.empty_rms(found) == pytest.approx(NOISE / 3**0.5, rel=0.1)
    submit = partial(client.submit, "again", NewInvert(**deep.provenance.settings))
    roles = {"dirty": "facet_worker", "residual-1": "coordinator"}
    kill_as_steps_begin(cluster, client, "again", roles, submit)
    assert np.abs(client.image(client.wait("again").id) - found.image).max() < NOISE / 10
    with pytest.raises(BadInputError, match="export that one"):
        client.export_corrected(run, [tmp_path / "first.ms"])


def test_deltas_from_a_given_model_give_the_exact_residual(client):
    names = ["one", "two", "three"]
    for name, night in zip(names, Night.of(LARGE, 3), strict=True):
        night.send(client, name)
    runs = [solved(client, name, Refinement()) for name in names]
    early = done(client, client.invert(names[0], IMAGE, gains=runs[0], cleaning=FINAL_CLEANING))
    added = {"gains": runs[1:], "add_to": early, "cleaning": FINAL_CLEANING}
    deep = client.wait(client.invert(names[1:], IMAGE, **added).id)

    assert sum(each.data_read for each in deep.cycles) == 1 < len(deep.cycles)
    assert client.manifest(early, "model").image.terms.count > 1
    exact = client.image(done(client, client.invert(names, IMAGE, gains=runs, subtract=deep.id)))
    assert np.abs(client.image(deep.id, "residual") - exact).max() < 1e-6 * SOURCES[0].flux


def test_each_file_takes_its_own_h5parm(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    sizes = {"antennas": 12, "dumps": 4, "channels": 4, "size": 64, "field": 0.5}
    sky = Simulation("standin", 2, sources=3, extended=0, noise=0.01, gain_phase=40, **sizes)
    model, runs = Model.from_array(sky.model(slice(None), slice(None)), sky.image.pixel), []
    for day, name in enumerate("pq"):
        write_simulation(sky, Path(f"{name}.ms"))
        with edit(f"{name}.ms") as main:
            main.putcol("TIME", main.getcol("TIME") + 86164 * day)
            turns = np.exp(1j * day * (main.getcol("ANTENNA1") - main.getcol("ANTENNA2")))
            main.putcol("DATA", main.getcol("DATA") * turns[:, None, None])
        command("ingest", f"{name}.ms", "--name", name)
        runs.append(done(client, client.solve(name, model)))
        client.export_gains(runs[-1], f"{name}.h5")
    wanted = client.image(done(client, client.invert(["p", "q"], sky.image, gains=runs)))

    image = f"--size 64 --scale {sky.image.pixel!r}rad"
    command(*f"invert p.ms q --gains p.h5 --gains {runs[1]} {image} -o mixed.fits".split())
    brief = "--cycles 0 --niter 5 --nmiter 1"
    command(*f"selfcal p.ms q.ms --gains p.h5 --gains q.h5 {image} {brief} -o s.fits".split())

    Path("again.toml").write_text(command("settings", first := client.runs()[-2].id))
    names = client.status(first).observation.split(", ")
    again = command("invert", *names, "--settings", "again.toml", "--detach").strip()
    assert client.wait(again).description.nightly_gains == {"q": runs[1]}
    for path in "mixed.fits", "s-dirty.fits":
        assert np.abs(fits.getdata(path).squeeze() - wanted).max() < 1e-5 * wanted.max()
    Path("one.toml").write_text(f"gains = {json.dumps(runs[0])}")  # as earlier releases wrote it
    run = command(*f"invert p {image} --settings one.toml --detach".split()).strip()
    assert client.wait(run).description.gains == runs[0]
    with pytest.raises(BadInputError, match="as data are ingested"):
        command(*f"selfcal p --gains {runs[0]} {image}".split())


def test_gains_need_the_h5parm_that_was_beneath_them(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    sizes = {"antennas": 12, "dumps": 4, "channels": 4, "size": 64, "field": 0.5}
    sky = Simulation("standin", 4, sources=3, extended=0, noise=0.01, gain_phase=40, **sizes)
    model = Model.from_array(sky.model(slice(None), slice(None)), sky.image.pixel)
    write_simulation(sky, Path("r.ms"))
    command("ingest", "r.ms", "--name", "raw")
    first, other = (done(client, client.solve("raw", model, e)) for e in (None, AMPLITUDES))
    client.export_gains(first, "first.h5")
    command("ingest", "r.ms", "--name", "above", "--gains", "first.h5")
    rest = done(client, client.solve("above", model))
    Path("first.h5").rename("moved.h5")
    client.export_gains(other, "first.h5")
    for name in "moved", "first":
        command("ingest", "r.ms", "--name", f"by-{name}", "--gains", f"{name}.h5")

    users = [
        lambda name, gains: client.invert(name, sky.image, gains=gains),
        lambda name, gains: client.invert(name, sky.image, gains=[gains]),
        lambda name, gains: client.predict(name, model, gains=gains),
        lambda name, gains: client.dynspec(name, [sky.pointing.direction], gains=gains),
        lambda name, gains: client.solve(name, model, gains=gains, residual=True),
    ]
    for name, gains, right in (
        ("raw", rest, "above"),
        ("by-first", rest, "above"),
        ("above", first, "raw"),
    ):
        for user in users:
            with pytest.raises(BadInputError, match=f"H5parm.*name its observation {right},"):
                user(name, gains)
    wanted, found = (client.image(done(client, users[0](e, rest))) for e in ("above", "by-moved"))
    assert np.abs(found - wanted).max() < 1e-6 * wanted.max()
