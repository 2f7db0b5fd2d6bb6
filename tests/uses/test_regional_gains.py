"""All the directions of an H5parm, in predicts and images, against direct sums."""

import math
import shutil
from dataclasses import dataclass, replace
from functools import cached_property

import h5py
import numpy as np
import pytest
from astropy.io import fits
from losoto.h5parm import h5parm

from skyfacet import reference
from skyfacet.api.schemas import NewGains
from skyfacet.client import Cleaning, RunOptions, Selection, Weighting
from skyfacet.client.models import Model, SourceList
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.listed import ListedSource
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.solutions import SolutionAxes
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError
from skyfacet.formats.h5parm.sampling import SampledH5parm
from skyfacet.formats.ms import write_simulation
from skyfacet.store import checksum
from skyfacet.transform import regions
from skyfacet.transform.layout import FORMAT_VERSION, Faceting
from tests.support.inline_runs import InlineService
from tests.support.jobs import cluster_for_commands
from tests.support.measurement_sets import edit
from tests.support.wsclean import column
from tests.uses.truth import CENTRE, HERTZ, IMAGE, SIMULATION, SIZES, SKY, Case, command, stokes_i

WIDTH = IMAGE.size * IMAGE.pixel
PLACES = np.vstack([np.random.default_rng(1).uniform(-0.5, 0.5, (7, 2)), [(3, 2)]]) * WIDTH
DIRECTIONS = np.float32([direction_at(l, m, CENTRE) for l, m in PLACES]).astype(float)
DENSE = np.random.default_rng(2).normal(size=SKY.shape)
SCALE = "--size", IMAGE.size, "--scale", f"{IMAGE.pixel!r}rad"


def region_map(places, size, pixel):
    offsets = (np.arange(size) - size / 2) * pixel
    l, m = np.meshgrid(-offsets, offsets)
    return np.hypot(l[..., None] - places[:, 0], m[..., None] - places[:, 1]).argmin(axis=-1)


REGIONS = region_map(direction_cosines(*DIRECTIONS.T, CENTRE)[:2].T, IMAGE.size, IMAGE.pixel)


@dataclass
class Solved(Case):
    """A set, and an H5parm whose tables differ in their axes, as Rapthor's do."""

    feeds: int = 1
    has_slopes: bool = False
    has_flags: bool = False
    spread: float = 1.0

    @cached_property
    def tables(self):
        """For each kind, its times, its frequencies and [time, freq, ant, dir, pol] values."""
        dice, dumps = np.random.default_rng(3), np.unique(column(self.path, "TIME"))
        pairs, halves = dumps.reshape(-1, 2).mean(axis=1), HERTZ.reshape(2, -1).mean(axis=1)

        def table(times, frequencies, feeds, low, high):
            shape = len(times), len(frequencies), SIZES["antennas"], len(PLACES), feeds
            return (
                times,
                frequencies,
                (low + high) / 2 + self.spread * dice.uniform(-0.5, 0.5, shape) * (high - low),
            )

        found = {"amplitude": table(pairs, halves, self.feeds, 2, 4)}
        found["phase"] = table(dumps, [HERTZ.mean()], 1, -3, 3)
        found["phase"] = *found["phase"][:2], found["phase"][2] + np.arange(self.feeds) * 0.3
        if self.has_slopes:
            found["tec"] = table(pairs, [HERTZ.mean()], 1, -0.5, 0.5)
            found["clock"] = table(dumps, [HERTZ.mean()], 1, -1e-8, 1e-8)
        if self.has_flags:
            found["amplitude"][2][1, 0, 3, 2] = np.nan
        return found

    @cached_property
    def file(self):
        written = h5parm(str(path := self.path.with_name("g.h5")), readonly=False)
        solutions, names = written.makeSolset("sol000"), [f"[P{n}]" for n in range(len(PLACES))]
        solutions.obj.source.append(list(zip(names, DIRECTIONS, strict=True))[::-1])
        for kind, (times, frequencies, values) in self.tables.items():
            axes = {"time": times, "freq": frequencies, "ant": SIMULATION.contents.antennas}
            axes |= {"dir": names, "pol": ["XX", "YY"][: values.shape[-1]]}
            weights = np.isfinite(values)
            own = list(axes), list(axes.values()), None, np.nan_to_num(values, nan=9), weights
            solutions.makeSoltab(kind, f"{kind}000", *own)
        written.close()
        return path

    @cached_property
    def factors(self):
        """As [row, channel, direction], and NaN where one is flagged."""
        gains, hertz = 1, HERTZ[:, None, None, None]
        for kind, (times, frequencies, values) in self.tables.items():
            rows = np.abs(column(self.path, "TIME")[:, None] - times).argmin(axis=1)
            own = values[rows][:, np.abs(HERTZ[:, None] - frequencies).argmin(axis=1)]
            radians = {"phase": 1, "tec": -8.44797245e9 / hertz, "clock": 2 * np.pi * hertz}
            gains = gains * (own if kind == "amplitude" else np.exp(1j * own * radians[kind]))
        p, q = (gains[range(len(gains)), :, column(self.path, f"ANTENNA{end}")] for end in (1, 2))
        return (p * q.conj()).mean(axis=-1)

    def through(self, pixels):
        factors = np.where(np.isnan(self.factors), 1, self.factors)[..., REGIONS]
        return np.tensordot(self.fringes() * factors, pixels, 2)

    def corrected_image(self, values):
        weights = column(self.path, "WEIGHT_SPECTRUM")[..., [0, -1]].min(axis=-1)
        weights = weights * np.isfinite(self.factors).all(axis=-1)
        fringes = (
            self.fringes().conj() / np.where(np.isnan(self.factors), 1, self.factors)[..., REGIONS]
        )
        return np.tensordot(weights * values, fringes, 2).real / weights.sum(dtype=float)

    def predicted(self, model, **asked):
        run = self.client.wait(self.client.predict("obs", model, gains=self.file, **asked).id)
        command("export", run.id, "--to-ms", self.path)
        return stokes_i(self.path, "MODEL_DATA")

    def imaged(self, name="obs", **asked):
        return self.client.wait(self.client.invert(name, IMAGE, gains=self.file, **asked).id)


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    write_simulation(SIMULATION, path := (folder := tmp_path_factory.mktemp("regions")) / "obs.ms")
    with cluster_for_commands(folder) as (_, client):
        command("ingest", path, "--name", "obs", "--stokes", "IQ")
        yield client, path


@pytest.fixture
def case(place, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Solved(place[0], shutil.copytree(place[1], tmp_path / "obs.ms"), None, "")


KINDS = [{}, {"feeds": 2, "has_flags": True}, {"feeds": 2, "has_slopes": True, "has_flags": True}]


@pytest.mark.parametrize(("kind", "facets"), list(zip(KINDS, [None, 1, 4], strict=True)))
def test_a_predict_gives_each_pixel_the_gains_of_the_nearest_direction(case, kind, facets):
    case = replace(case, **kind)
    found = case.predicted(Model.from_array(DENSE, IMAGE.pixel), options=RunOptions(facets=facets))
    assert reference.error(found, case.through(DENSE)) < 1e-6


def test_a_model_may_have_a_spectrum(case):
    terms, form = np.array([SKY, DENSE]), TaylorTerms(float(HERTZ[0]), 2)
    found = case.predicted(Model(IMAGE, lambda y, x: terms[:, y, x], "float64", terms=form))
    wanted = case.through(SKY) + case.through(DENSE) * (HERTZ / HERTZ[0] - 1)
    assert reference.error(found, wanted) < 1e-6


def test_listed_sources_on_both_sides_of_each_border_have_their_own_gains(case):
    pixels = np.zeros(SKY.shape)
    pixels[:, :-1] += (borders := REGIONS[:, 1:] != REGIONS[:, :-1])
    pixels[:, 1:] += 2 * borders
    places = (np.argwhere(pixels)[:, ::-1] - IMAGE.size / 2) * [-IMAGE.pixel, IMAGE.pixel]
    sources = [
        ListedSource("", direction_at(l, m, CENTRE), (flux, 0, 0, 0))
        for (l, m), flux in zip(places.tolist(), pixels[pixels > 0].tolist(), strict=True)
    ]
    assert reference.error(case.predicted(SourceList(sources)), case.through(pixels)) < 1e-6


@pytest.mark.parametrize(("kind", "facets"), list(zip(KINDS, [4, None, 1], strict=True)))
def test_an_image_corrects_each_pixel_by_them(case, kind, facets):
    case, options = replace(case, **kind), RunOptions(facets=facets)
    run = case.imaged(options=options)
    assert reference.error(case.client.image(run.id), case.corrected_image(case.data)) < 1e-6
    assert any("Each feed" in each for each in run.warnings) == (case.feeds == 2)
    run = case.imaged(options=options, subtract=Model.from_array(DENSE / 99, IMAGE.pixel))
    wanted = case.corrected_image(case.data - case.through(DENSE / 99))
    assert reference.error(case.client.image(run.id), wanted) < 1e-6


def test_an_antenna_whose_feeds_would_cancel_is_left_out_of_an_image(case):
    case = replace(case, feeds=2)
    case.tables["phase"][2][2, :, 5, 1, 1] += np.pi
    run = case.imaged()
    case.tables["phase"][2][2, :, 5, 1] = np.nan
    assert reference.error(case.client.image(run.id), case.corrected_image(case.data)) < 1e-6


def test_the_command_cleans_through_them_and_ends_with_their_exact_residual(case):
    case = replace(case, spread=0.2)  # which twelve antennas can clean through
    with edit(case.path) as main:
        main.putcol("DATA", (case.through(SKY)[..., None] * [1, 0, 0, 1]).astype(np.complex64))
    cleaning = "--niter", 3000, "--nmiter", 6, "--spectral-terms", 2, "--sub-bands", 2
    command("invert", case.path, *SCALE, *cleaning, "--gains", case.file, "-o", "sky.fits")
    run = case.client.runs()[-1]
    terms = case.client.manifest(run.id, "model").image.terms
    ratios, images = HERTZ / terms.reference - 1, (case.image(run.id, f"model:{k}") for k in (1, 2))
    left = case.data - sum(case.through(each) * ratios**k for k, each in enumerate(images))
    found = fits.getdata("sky-residual.fits")[0, 0]
    assert np.abs(found - case.corrected_image(left)).max() < 1e-6 * SKY.max()
    assert np.abs(found).max() < 0.05 * SKY.max()
    with pytest.raises(BadInputError, match="no one set of corrected data"):
        command("export", run.id, "--to-ms", case.path)


class Restarting(InlineService):
    """Loads every facet from its checkpoint after each unit."""

    def run(self, operation, restarts=True):
        return super().run(operation, restarts)

    def upload_gains(self, h5parm):
        values = np.ravel(list(h5parm.values()))
        side = 2 * math.ceil(math.sqrt(len(values)) / 2)
        data, models = np.pad(values, (0, side**2 - len(values))).tobytes(), self._context.models
        models.accept("gains", side, "float64", data)
        parts = ImageGeometry(side, 1e-8), SIMULATION.pointing, side, "float64", [checksum(data)]
        models.commit("gains", *parts, solutions=h5parm.axes)
        return "gains"


def test_a_checkpoint_holds_every_region_of_its_facet(case):
    chunks = map(SIMULATION.chunk, range(SIMULATION.chunk_count))
    service = Restarting(SIMULATION.pointing, SIMULATION.contents, chunks)
    sampled = SampledH5parm(case.file, SIMULATION.pointing, [SIMULATION.contents], Selection())
    asked = {"gains": service.upload_gains(sampled), "options": RunOptions(facets=4)}
    run = service.clean(image=IMAGE, **asked)
    assert reference.error(run.image, case.corrected_image(case.data)) < 1e-6


def test_one_psf_holds_for_every_region_whatever_the_weights(case):
    case, point = replace(case, has_flags=True), np.zeros(SKY.shape)
    point[IMAGE.size // 2, IMAGE.size // 2] = 1
    with edit(case.path) as main:
        main.putcol("DATA", (case.through(point)[..., None] * [1, 0, 0, 1]).astype(np.complex64))
    command("ingest", case.path, "--name", "point")
    run = case.imaged("point", weighting=Weighting("uniform"), psf=True, channels_out=2).id
    is_own = REGIONS[point > 0] == REGIONS
    image, psf = (case.client.image(run, each)[is_own] for each in ("image", "psf"))
    assert reference.error(image, psf) < 2e-6


def test_a_named_direction_holds_for_the_whole_field(case):
    fits_model = case.client.wait(case.client.invert("obs", IMAGE).id).id
    command(
        "predict", "obs", "--model", fits_model, "--gains", f"{case.file}:P3", "--to-ms", case.path
    )
    wanted = case.of_pixels(case.client.image(fits_model)) * case.factors[..., 3]
    assert reference.error(stokes_i(case.path, "MODEL_DATA"), wanted) < 1e-6


def test_an_image_about_another_centre_has_the_same_regions_of_the_sky(case):
    north = 9 * IMAGE.pixel
    centre = CENTRE[0], CENTRE[1] + north
    run = case.imaged(selection=Selection(centre=centre))
    own = region_map(direction_cosines(*DIRECTIONS.T, centre)[:2].T, IMAGE.size, IMAGE.pixel)
    weights = column(case.path, "WEIGHT_SPECTRUM")[..., [0, -1]].min(axis=-1)
    wanted = np.tensordot(
        weights * case.data, case.fringes(north).conj() / case.factors[..., own], 2
    )
    assert reference.error(case.client.image(run.id), wanted.real / weights.sum(dtype=float)) < 1e-6


@pytest.mark.parametrize(
    ("asked", "words"),
    [
        ({"intervals_out": 2}, "serve only a predict"),
        ({"channels_out": 2, "cleaning": Cleaning(niter=9)}, "serve only a predict"),
        ({"stokes": "Q"}, "Each feed has its own gains"),
    ],
)
def test_a_job_that_cannot_apply_them_is_refused_and_leaves_no_upload(case, asked, words):
    before = case.client.models()
    with pytest.raises(BadInputError, match=words):
        replace(case, feeds=2).imaged(**asked)
    assert case.client.models() == before


def test_a_direction_that_has_no_solution_at_all_is_refused(case):
    """It would flag every other in an image."""
    case.tables["amplitude"][2][:, :, :, 2] = np.nan
    before = case.client.models()
    for job in case.imaged, lambda: case.predicted(Model.from_array(DENSE, IMAGE.pixel)):
        with pytest.raises(BadInputError, match=r"only flagged gains .* direction \[P2\]"):
            job()
    assert case.client.models() == before


def test_a_mostly_flagged_direction_leaves_the_others_their_gains_in_a_predict(case):
    case.tables["amplitude"][2][:, :, 2:, 2] = np.nan
    case.tables["amplitude"][2][:, :, 5, 3] = 1e-4  # which nothing is divided by
    found = case.predicted(Model.from_array(DENSE, IMAGE.pixel))
    assert reference.error(found, case.through(DENSE)) < 1e-6


@pytest.mark.parametrize("directions", [slice(None), 2])
@pytest.mark.parametrize("scheme", ["natural", "uniform"])
def test_a_dead_antenna_is_left_out_of_an_image_as_if_it_were_flagged(case, directions, scheme):
    amplitudes, images = case.tables["amplitude"][2], []
    amplitudes[:, :, 7, -1] = 1e-4  # a direction far outside divides no pixel
    for dead in 1e-4, np.nan:
        amplitudes[:, :, 5, directions] = dead
        vars(case).pop("file", None)
        case.path.with_name("g.h5").unlink(missing_ok=True)
        images.append(case.client.image(case.imaged(weighting=Weighting(scheme)).id))
    assert reference.error(*images) < 1e-6
    if scheme == "natural":
        assert reference.error(images[0], case.corrected_image(case.data)) < 1e-6


def test_antennas_near_a_null_in_one_direction_are_kept_and_any_that_are_not_are_named(case):
    amplitudes, names = case.tables["amplitude"][2], SIMULATION.contents.antennas
    amplitudes[:, :, 1:4, 2] *= 0.03
    amplitudes[:, :, 5, 3] = amplitudes[:, :, 7, -1] = 1e-4
    run = case.imaged()
    amplitudes[:, :, 5] = np.nan
    assert reference.error(case.client.image(run.id), case.corrected_image(case.data)) < 1e-6
    said = " ".join(map(str, run.warnings))
    assert f"leaves out {names[5]} wherever" in said and f"keeps {', '.join(names[1:4])}," in said


def test_a_dead_antenna_with_a_few_hundredths_of_the_usual_gain_is_left_out_too(case):
    (amplitudes := case.tables["amplitude"][2])[:, :, 5] *= 0.03  # while its data are as noisy
    image = case.client.image(case.imaged().id)
    amplitudes[:, :, 5] = np.nan
    assert reference.error(image, case.corrected_image(case.data)) < 1e-6


def test_an_antenna_that_dies_for_a_while_keeps_its_other_times_though_it_has_a_null(case):
    amplitudes, names = case.tables["amplitude"][2], SIMULATION.contents.antennas
    amplitudes[1, :, 5] *= 0.03
    amplitudes[::2, :, 5, 2] *= 0.03
    run = case.imaged()
    amplitudes[1, :, 5] = np.nan
    assert reference.error(case.client.image(run.id), case.corrected_image(case.data)) < 1e-6
    assert f"leaves out {names[5]} wherever their gains are small" in str(run.warnings)


def test_large_dishes_are_kept_though_most_directions_lie_outside_their_beams(case):
    amplitudes = case.tables["amplitude"][2]
    amplitudes[:, :, :6, 1:] *= 0.04
    amplitudes[1, 0, 0, 0] *= 0.04
    image = case.client.image(case.imaged().id)
    assert reference.error(image, case.corrected_image(case.data)) < 1e-6


def test_antennas_whose_noise_is_as_small_as_their_gains_are_kept_beside_a_dead_one(case):
    scales = np.where(np.arange(SIZES["antennas"]) < 6, 0.03, 1)
    (amplitudes := case.tables["amplitude"][2])[:] *= scales[:, None, None]
    scales[5] = 1
    with edit(case.path) as main:
        both = scales[main.getcol("ANTENNA1")] * scales[main.getcol("ANTENNA2")]
        main.putcol("DATA", main.getcol("DATA") * both[:, None, None])
    command("ingest", case.path, "--name", "mixed")
    image = case.client.image(case.imaged("mixed").id)
    amplitudes[:, :, 5] = np.nan
    assert reference.error(image, case.corrected_image(stokes_i(case.path, "DATA"))) < 1e-6


def test_a_dead_antenna_is_left_out_beside_a_sky_that_outshines_its_amplified_noise(case):
    """The sky differs in each channel, but not from one time to the next."""
    dice, amplitudes = np.random.default_rng(5), case.tables["amplitude"][2]
    amplitudes[:], amplitudes[:, :, 5] = 1, 0.03
    with edit(case.path) as main:
        p, q, shape = main.getcol("ANTENNA1"), main.getcol("ANTENNA2"), main.getcol("DATA").shape
        sky = 1e3 * dice.normal(size=(*[SIZES["antennas"]] * 2, len(HERTZ), 1, 2)) @ [1, 1j]
        both = np.where((p == 5) | (q == 5), 0.03, 1)[:, None, None]
        main.putcol("DATA", both * sky[p, q] + dice.normal(size=(*shape, 2)) @ [1, 1j])
    command("ingest", case.path, "--name", "bright")
    said = str(case.imaged("bright").warnings)
    assert f"leaves out {SIMULATION.contents.antennas[5]} wherever their gains are small" in said


def test_directions_that_are_all_far_from_the_sky_of_a_job_are_refused(case):
    with h5py.File(case.file, "r+") as file:
        sources = file["sol000/source"][()]
        sources["dir"][:, 0] += 1
        file["sol000/source"][...] = sources
    for job in case.imaged, lambda: case.predicted(Model.from_array(DENSE, IMAGE.pixel)):
        with pytest.raises(BadInputError, match="degrees from the field"):
            job()
    there = ListedSource("", tuple(sources["dir"][0].tolist()), (1, 0, 0, 0))
    assert case.predicted(SourceList([there])).any()


@pytest.mark.parametrize(
    ("part", "value", "words"),
    [(0, 0, "Direction 1 has only flagged"), (0, 1e20, "only flagged"), (3, 1e300, "clock of 1e")],
)
def test_values_that_no_run_could_apply_are_refused_at_their_commit(case, part, value, words):
    where = tuple(map(tuple, DIRECTIONS[:2].tolist())), (0, 1e10), (0, 1e10)
    axes = SolutionAxes(*where, SIMULATION.contents.antennas, has_slopes=True)
    values, id = np.full((2, *axes.shape), 0.5), f"bad-{part}-{bool(value)}"
    values[1, ..., part] = value
    tiles = np.pad(values.ravel(), (0, -axes.size % 32**2)).reshape(-1, 32**2)
    for each in tiles:
        case.client.add_tile(id, 32, "float64", [each.data])
    new = NewGains(axes=axes, tile=32, tiles=[checksum(each.data) for each in tiles])
    with pytest.raises(BadInputError, match=words):
        case.client.commit_gains(id, new)


@pytest.mark.parametrize(
    ("directions", "times", "words"),
    [(((1, 0), (1, 0)), (0, 1), "the same place"), (((1, 0),), (1, 0), "edges that ascend")],
)
def test_the_slow_checks_of_axes_are_made_at_the_commit_and_not_in_decoding(
    case, directions, times, words
):
    axes = SolutionAxes(directions, times, (0, 1), ("a",))
    with pytest.raises(BadInputError, match=words):
        case.client.commit_gains("unchecked", NewGains(axes=axes, tile=32, tiles=[None]))


def test_an_upload_of_gains_is_no_model_and_suits_no_other_job(case):
    with case.client.gains_uploader(["obs"], case.file, Selection()) as id:
        with pytest.raises(BadInputError, match="holds gains"):
            case.client.predict("obs", id)
        with pytest.raises(BadInputError, match="serve only a predict"):
            case.client.dynspec("obs", [CENTRE], gains=id)


@pytest.mark.parametrize("count", [1, 2, 9, 60, 256])
def test_a_facet_knows_every_region_that_it_has_and_few_others(count):
    places = np.random.default_rng(count).uniform(-0.06, 0.06, (count, 2))
    grid = ImageGeometry(100, 1e-3), 3, 9, 16, 8, 8, 2.0, 8, FORMAT_VERSION
    faceting = Faceting(*grid, directions=tuple(map(tuple, places.tolist())))
    wanted = region_map(places, 100, 1e-3)
    for facet in range(9):
        own = wanted[faceting.facet_region(facet)]
        np.testing.assert_array_equal(regions.region_map(faceting, facet), own)
        assert len(regions.regions_in(faceting, facet)) <= 2 * len(np.unique(own)) + 2
