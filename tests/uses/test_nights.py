"""Every way to calibrate a night, given to every user of its gains, against the true sky.

The nights are added by the commands of docs/deep-fields.md.
"""

from dataclasses import dataclass, replace
from functools import cache
from itertools import count

import numpy as np
import pytest

from skyfacet.api.schemas import NewObservation
from skyfacet.client import Refinement
from skyfacet.client.notebook.cluster import Cluster
from skyfacet.errors import BadInputError
from tests.support.jobs import cluster_for_commands
from tests.support.nights import Night
from tests.support.random_skies import NOISE, Case, Source
from tests.test_deep_fields import AMPLITUDES, done
from tests.uses.truth import command

PLACES = (-30, 12), (25, -33), (41, 37), (-12, -45), (5, 48), (-48, -20), (50, -2)
FIELD = tuple(Source(*at, flux) for at, flux in zip(PLACES, np.geomspace(1, 0.15, 7), strict=True))
EDGE, FAR, MASER = Source(63.4, 20.3, 1.5), Source(100, -60, 1.5), Source(10, 8, 0.1, channel=7)
REFERENCE = 1.44e9  # Hz, at which sources have their fluxes

PIXELS = "--size 128 --scale 10asec"
CLEAN = "--niter 1000000 --auto-mask 5 --auto-threshold 1"
SOLVE = "--mode amplitude --no-normalise --refine 4 --directions 8 --outliers 3.6"


@dataclass(frozen=True)
class Sloped(Night):
    index: float = 0.0  # of every source's spectrum

    def _visibilities(self, source, uvw, frequencies, dumps):
        flat = super()._visibilities(source, uvw, frequencies, dumps)
        return flat * (frequencies / REFERENCE) ** self.index


USUAL = Case(8, FIELD, antennas=24, dumps=12, band=(1.43e9, 1.45e9), degrees=15, amplitude=0.05)
MONDAY, TUESDAY, WEDNESDAY = Sloped.of(USUAL, 3)
STILL = {"degrees": 0, "amplitude": 0}


def brighter(factor):
    return tuple(each._replace(flux=factor * each.flux) for each in FIELD)


def with_first(flux):
    return FIELD[0]._replace(flux=flux), *FIELD[1:]


class Survey:
    """Observes nights and runs commands, each only once."""

    def __init__(self, client):
        self.client, self._numbers = client, count()
        self.name, self.run = cache(self._observe), cache(self._run)

    def _observe(self, night):
        night.send(self.client, name := f"night-{next(self._numbers)}")
        return name

    def _run(self, line):
        return self.client.wait(command(*line.split(), "--detach").strip()).id

    def first(self, night):
        return self.run(f"selfcal {self.name(night)} {PIXELS}")

    def gains(self, night, deep, job="solve"):
        return self.run(f"{job} {self.name(night)} --model {deep} {SOLVE * (job == 'solve')}")

    def add(self, night, deep, job="solve", gains=None):
        gains = gains or self.gains(night, deep, job)
        return self.run(f"invert {self.name(night)} --gains {gains} --add-to {deep} {CLEAN}")

    def peaks(self, run, sources, product="image"):
        pixels = self.client.image(run, product)
        y, x = np.rint([(each.y, each.x) for each in sources]).astype(int).T + len(pixels) // 2
        return pixels[y, x]

    def require_true(self, run, sources=FIELD, within=0.015):
        wanted = [each.flux for each in sources]
        np.testing.assert_allclose(self.peaks(run, sources), wanted, within, 3 * NOISE)

    def changes(self, nights, gains, deep):
        """Image each night less the deep model, on a field that is twice as wide."""
        names, each = " ".join(map(self.name, nights)), "".join(f" --gains {e}" for e in gains)
        wide = "--size 256 --scale 10asec --intervals-out 2"
        return self.run(f"invert {names}{each} --subtract {deep} {wide}")


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    with cluster_for_commands(tmp_path_factory.mktemp("nights")) as (_, client):
        yield Survey(client)


JOBS = pytest.mark.parametrize("job", ["solve", "selfcal"])


@JOBS
@pytest.mark.parametrize("factor", [1, 1.3])
def test_the_field_keeps_the_flux_scale_of_its_first_night(survey, job, factor):
    deep, night = survey.first(MONDAY), replace(TUESDAY, sources=brighter(factor))
    deeper = survey.add(night, deep, job)
    deepest = survey.add(WEDNESDAY, deeper, job)
    for run in deeper, deepest:
        survey.require_true(run, within=0.005)
        assert survey.client.status(run).quality.verdict == "good"

    left = survey.changes([MONDAY, night], [deep, survey.gains(night, deep, job)], deepest)
    for plane in "t0000-image", "t0001-image":
        assert np.abs(survey.peaks(left, FIELD, plane)).max() < 5 * NOISE


@pytest.mark.parametrize("factor", [1, 1.3])
@pytest.mark.parametrize("offset", [0, 0.4], ids=["on pixels", "between them"])
def test_a_field_that_was_not_cleaned_to_the_noise_has_its_true_scale(survey, offset, factor):
    sky = tuple(Source(e.x + offset, e.y - offset, 0.6 + e.flux / 2) for e in FIELD)
    first = replace(MONDAY, sources=sky, **STILL)
    second = replace(TUESDAY, sources=tuple(e._replace(flux=factor * e.flux) for e in sky))
    deep = survey.run(f"invert {survey.name(first)} {PIXELS} --niter 100000 --threshold 0.15")
    deeper = survey.add(second, deep, gains=survey.first(second))
    assert ("rescaled" in survey.client.status(deeper).warning_codes) == (factor != 1)
    true = first._image(sky, survey.client.manifest(deeper).image.beam)
    peaks = true > 0.5
    np.testing.assert_allclose(survey.client.image(deeper)[peaks].mean(), true[peaks].mean(), 0.015)


@pytest.mark.parametrize("factor", [1, 1.3])
def test_a_night_of_a_lower_resolution_keeps_its_scale(survey, factor):
    deep = survey.run(f"invert {survey.name(replace(MONDAY, **STILL))} {PIXELS} {CLEAN}")
    night = replace(TUESDAY, sources=brighter(factor))
    gains = survey.run(f"selfcal {survey.name(night)} --size 64 --scale 25asec --max-uv 2000")
    added = survey.add(night, deep, gains=gains)
    assert ("rescaled" in survey.client.status(added).warning_codes) == (factor != 1)
    if factor != 1:
        [warning] = (each for each in survey.client.status(added).warnings if "its scale" in each)
        assert float(warning.split("fluxes ")[1].split()[0]) == pytest.approx(factor, rel=0.02)


KEEPS_ITS_SCALE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/halos-hide-a-wrong-scale.md"
)


@pytest.mark.parametrize(
    ("halo", "factor"),
    [(1, 1), (0, 1.3), pytest.param(1, 1.3, marks=KEEPS_ITS_SCALE)],
    ids=["halos", "too bright", "both"],
)
def test_a_field_without_short_baselines_rescales_a_night_only_by_its_points(survey, halo, factor):
    points = tuple(each._replace(flux=0.6 + each.flux / 2) for each in FIELD)
    sky = points + tuple(each._replace(width=10) for each in points) * halo
    first = replace(MONDAY, sources=sky, **STILL)
    night = replace(TUESDAY, sources=tuple(e._replace(flux=factor * e.flux) for e in sky))
    deep = survey.run(f"invert {survey.name(first)} {PIXELS} {CLEAN} --min-uv 1800lambda")
    added = survey.client.status(survey.add(night, deep, gains=survey.first(night)))
    assert ("rescaled" in added.warning_codes) == (factor != 1)


def test_blobs_that_were_hardly_cleaned_are_not_taken_for_points(survey):
    blobs = tuple(each._replace(flux=1, width=9) for each in FIELD)
    first, second = (replace(each, sources=blobs, **STILL) for each in (MONDAY, TUESDAY))
    image = f"invert {survey.name(first)} {PIXELS}"
    level = 0.75 * survey.peaks(survey.run(image), blobs).min()
    deep = survey.run(f"{image} --niter 100000 --threshold {level}")
    added = survey.client.status(survey.add(second, deep, gains=survey.first(second)))
    assert "rescaled" not in added.warning_codes


def test_points_on_a_halo_still_tie_a_night(survey):
    sky = *FIELD, Source(0, 0, 1.0, width=60)
    first = replace(MONDAY, sources=sky, layout="cored")
    second = replace(first, draw=2, sources=tuple(e._replace(flux=1.3 * e.flux) for e in sky))
    deeper = survey.add(second, deep := survey.first(first), "selfcal")
    np.testing.assert_allclose(survey.peaks(deeper, FIELD), survey.peaks(deep, FIELD), 0.02)


def test_sources_that_a_night_resolves_do_not_rescale_it(survey):
    """Its self-calibration lacks short baselines, so its model has less of each of them."""
    blobs = tuple(each._replace(width=9) for each in FIELD)
    first, second = (replace(each, sources=blobs, **STILL) for each in (MONDAY, TUESDAY))
    name, deep = survey.name(second), survey.first(first)
    gains = survey.run(f"selfcal {name} {PIXELS} --min-uv 1200lambda --cycles 1")
    added = survey.client.status(survey.add(second, deep, gains=gains))
    assert "rescaled" not in added.warning_codes


def test_gains_that_were_rescaled_for_a_field_say_so_by_themselves(survey):
    deep, night = survey.first(MONDAY), replace(TUESDAY, sources=brighter(1.3))
    gains, deeper = survey.gains(night, deep, "selfcal"), survey.add(night, deep, "selfcal")
    alone = survey.run(f"invert {survey.name(night)} --gains {gains} --subtract {deeper} {PIXELS}")
    assert "rescaled" in survey.client.status(deeper).warning_codes
    assert "flux_scales_differ" in survey.client.status(alone).warning_codes


@JOBS
@pytest.mark.parametrize(("before", "after"), [(10, 14), (10, 4), (1, 1.1)])
def test_a_source_that_varies_has_its_mean_and_leaves_the_others(survey, job, before, after):
    first = replace(MONDAY, sources=with_first(before))
    second = replace(TUESDAY, sources=with_first(after), hours=first.hours)
    survey.require_true(
        survey.add(second, survey.first(first), job), with_first((before + after) / 2)
    )


@JOBS
def test_a_wider_night_keeps_its_spectra(survey, job):
    first = replace(MONDAY, index=-0.7)
    second = replace(TUESDAY, index=-0.7, band=(1.15e9, 1.45e9), channels=24)
    run = survey.add(second, survey.first(first), job)
    np.testing.assert_allclose(survey.peaks(run, FIELD[:4], "alpha"), -0.7, atol=0.05)
    hertz = np.concatenate([np.linspace(*e.band, e.channels) for e in (first, second)])
    survey.require_true(run, brighter(np.mean((hertz / REFERENCE) ** -0.7)))


def test_a_model_gives_no_flux_scale_where_it_was_not_fitted(survey):
    deep, name = survey.first(MONDAY), survey.name(replace(TUESDAY, band=(1.15e9, 1.45e9)))
    with pytest.raises(BadInputError, match="give --refine 4, or leave out --no-normalise"):
        survey.client.solve(name, deep, AMPLITUDES)
    name = survey.name(replace(TUESDAY, band=(1.0e9, 1.1e9)))
    with pytest.raises(BadInputError, match="channels: leave out --no-normalise"):
        survey.client.solve(name, deep, AMPLITUDES, refinements=[Refinement()])


@JOBS
@pytest.mark.parametrize("source", [EDGE, FAR], ids=["edge", "far"])
def test_a_source_beside_the_model_is_subtracted_from_every_night(survey, job, source):
    nights = [replace(e, sources=(*FIELD, source)) for e in (MONDAY, TUESDAY, WEDNESDAY)]
    deep = survey.first(nights[0])
    deepest = survey.add(nights[2], survey.add(nights[1], deep, job), job)

    status, beam = survey.client.status(deepest), survey.client.manifest(deepest).image.beam
    error = survey.client.image(deepest) - nights[0]._image(nights[0].sources, beam)
    survey.require_true(deepest)
    assert status.quality.verdict == "good"
    assert np.abs(error).max() < 0.05 * source.flux  # since the first night is a little displaced
    left = survey.changes(nights[:2], [deep, survey.gains(nights[1], deep, job)], deep)
    for plane in "t0000-image", "t0001-image":
        assert abs(survey.peaks(left, [source], plane)) < 0.01 * source.flux


def test_a_source_that_only_some_nights_subtract_stays_in_all(survey):
    first = replace(MONDAY, sources=(*FIELD, FAR))
    nights, deep = [first, replace(TUESDAY, sources=first.sources, **STILL)], survey.first(first)
    left = survey.changes(nights, [deep, "none"], deep)
    for plane in "t0000-image", "t0001-image":
        assert survey.peaks(left, [FAR], plane) == pytest.approx(FAR.flux, rel=0.01)

    both = " ".join(map(survey.name, nights)) + f" --gains {deep} --gains none"
    wide = survey.run(f"invert {both} --size 256 --scale 10asec {CLEAN}")
    survey.require_true(wide, first.sources)
    narrow = survey.run(f"invert {both} --subtract {wide} {PIXELS}")
    assert survey.client.image(narrow).std() < NOISE


def test_a_plain_solve_sees_the_sources_beside_its_model(survey):
    first, second = (replace(each, sources=(*FIELD, FAR)) for each in (MONDAY, TUESDAY))
    name = survey.name(second)
    gains = done(survey.client, survey.client.solve(name, survey.first(first), AMPLITUDES))
    wide = survey.run(f"invert {name} --gains {gains} --size 256 --scale 10asec {CLEAN}")
    survey.require_true(wide, second.sources)
    assert survey.client.status(wide).quality.verdict == "good"


@pytest.mark.parametrize("job", ["solve", "selfcal", "solve with no test of its outliers"])
def test_a_line_stays_while_interference_goes(survey, job):
    """The last kind of solve stands for those of earlier releases too."""
    sky = {"sources": (*FIELD, MASER), "channels": 32}
    first, second = replace(MONDAY, **sky, **STILL), replace(TUESDAY, **sky)
    second = replace(second, interference=30 * (job != "selfcal"))
    deep, gains = survey.run(f"invert {survey.name(first)} {PIXELS} {CLEAN}"), None
    if job not in ("solve", "selfcal"):
        asked = {"refinements": [Refinement()] * 4, "outliers": 3.6, "residual": True}
        gains = survey.client.solve(survey.name(second), deep, AMPLITUDES, **asked)
        gains = done(survey.client, gains)
    run = survey.add(second, deep, job, gains)
    survey.require_true(run, first.sources)
    assert survey.client.status(run).quality.noise < 1.3 * NOISE / 2**0.5


def test_a_night_whose_own_run_rejected_nothing_loses_nothing(survey):
    """Only the first night has the line, so no test of the second can find it."""
    first = replace(MONDAY, sources=(*FIELD, MASER), channels=32, **STILL)
    deep = survey.run(f"invert {survey.name(first)} {PIXELS} {CLEAN}")
    run = survey.add(replace(TUESDAY, channels=32), deep)
    survey.require_true(run, (*FIELD, MASER._replace(flux=MASER.flux / 2)))


def test_a_night_that_needed_no_gains_is_taken_as_it_is(survey):
    deep, night = survey.first(replace(MONDAY, **STILL)), replace(TUESDAY, **STILL)
    gains, name = survey.gains(night, deep, "selfcal"), survey.name(night)
    assert not survey.client.status(gains).chief_gains
    survey.require_true(survey.add(night, deep, "selfcal"))

    alone, plain = (survey.run(f"invert {name} {PIXELS} {e}") for e in (f"--gains {gains}", ""))
    assert survey.client.status(alone).description.gains is None
    np.testing.assert_allclose(survey.client.image(alone), survey.client.image(plain), atol=1e-6)
    with pytest.raises(BadInputError, match="did not calibrate"):
        survey.run(f"invert {survey.name(replace(TUESDAY, draw=9))} --gains {gains} {PIXELS}")


def test_a_night_that_adds_next_to_nothing_is_noticed(survey):
    deep, client = survey.first(MONDAY), survey.client
    strict = replace(AMPLITUDES, min_snr=float(np.quantile(client.gains(deep).snr, 0.8)))
    gains = done(client, client.solve(survey.name(TUESDAY), deep, strict))
    assert "gains_flagged" in client.status(gains).warning_codes
    assert "gains_flagged" in client.status(survey.add(TUESDAY, deep, gains=gains)).warning_codes


def test_the_field_keeps_its_pointing(survey):
    name, aim = survey.name(MONDAY), "--pointing 57.4deg -50deg"
    deep = survey.run(f"invert {name} --gains {survey.first(MONDAY)} {PIXELS} {CLEAN} {aim}")
    aims = (survey.client.status(e).description.aim for e in (deep, survey.add(TUESDAY, deep)))
    np.testing.assert_allclose([*aims], np.radians([[57.4, -50]] * 2))


def test_a_night_is_added_while_it_arrives(survey):
    client, deep = survey.client, survey.first(MONDAY)
    pointing, contents, chunks = replace(TUESDAY, **STILL).in_chunks()
    new = NewObservation(owner=client.owner, pointing=pointing, fingerprint="x", contents=contents)
    arriving = client.open("arriving", new)
    run = command(*f"invert arriving --add-to {deep} {CLEAN} --follow --detach".split()).strip()
    for index, chunk in enumerate(chunks):
        client.put_chunk(arriving, index, chunk)
    client.seal(arriving, len(chunks))
    survey.require_true(client.wait(run).id)


def test_a_notebook_follows_the_recipe(survey):
    cluster, name, deep = Cluster(survey.client), survey.name(TUESDAY), survey.first(MONDAY)
    options = {"mode": "amplitude", "normalise": False, "refine": 4, "directions": 8}
    gains = cluster.solve(name, deep, outliers=3.6, **options).wait()
    same = (survey.client.status(e).provenance for e in (gains.id, survey.gains(TUESDAY, deep)))
    assert next(same).settings == next(same).settings
    clean = {"niter": 10**6, "auto_mask": 5, "auto_threshold": 1}
    survey.require_true(cluster.invert([name], gains=(gains,), add_to=deep, **clean).wait().id)
    again = survey.client.status(cluster.selfcal(name, model=deep).wait().id)
    assert again.description.image == survey.client.status(deep).description.image
