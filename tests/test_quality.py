"""The verdict on a cleaned image, from its figures to what commands write and return."""

import gzip
import json
import math
import pickle
import re
from dataclasses import replace
from pathlib import Path
from typing import get_args

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import QTable, Table

from skyfacet.api.schemas.quality import Comparison, Quality
from skyfacet.api.verdict import finding_of, judged
from skyfacet.cli import app
from skyfacet.cli.application import run
from skyfacet.client import display
from skyfacet.client.quality import compare
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.data.spectra import ImagedBand
from skyfacet.data.warnings import Doubting, RunWarning, Spoiling
from skyfacet.errors import BadInputError
from skyfacet.formats.references import Reference, read_reference
from skyfacet.formats.sources import source_table
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.image_checks import ImageChecks
from skyfacet.state.records import Agenda, decode, encode
from tests.support.jobs import cluster_for_commands
from tests.support.random_skies import Case, Source

SOUND = Quality(run="r", noise_over_thermal=1.0, sources=100, negative_peaks=0, flagged=0.1)
MATCHED = Comparison(
    catalogue="c", possible=40, matched=30, is_beam_corrected=True, flux_ratio=1, offset_beams=0
)
ASEC = math.radians(1 / 3600)
SOURCES = tuple(Source(20 * n - 47.3, 17 * (n * 3 % 6) - 44, 0.3 / (1 + n)) for n in range(6))
IMAGE = "--size 128 --scale 10asec"
DEEP = f"{IMAGE} --niter 100000 --auto-mask 5 --auto-threshold 1"


@pytest.mark.parametrize(
    ("figures", "verdict", "code"),
    [
        ({}, "good", None),
        ({"noise_over_thermal": 1.5}, "doubtful", "noisy"),
        ({"noise_over_thermal": 15}, "poor", "noisy"),
        ({"noise_over_thermal": None}, "doubtful", "unmeasured"),
        ({"negative_peaks": 3, "sources": 0}, "doubtful", "negative_peaks"),
        ({"negative_peaks": 11}, "poor", "negative_peaks"),
        ({"negative_peaks": 30, "negative_peaks_in_rings": 30}, "doubtful", "negative_peaks"),
        ({"negative_peaks": 30, "negative_peaks_in_rings": 19}, "poor", "negative_peaks"),
        ({"negative_peaks": 5, "sources": 10**6}, "good", None),  # as noise gives the true run
        ({"peak_over_total": 0.1}, "doubtful", "low_peaks"),
        ({"flagged": 0.9}, "poor", "flagged"),
        ({"gains_flagged": 0.6}, "doubtful", "gains_flagged"),
        ({"outliers": 0.1}, "doubtful", "outliers"),
        ({"antennas": 6}, "doubtful", "few_antennas"),
        ({"antennas": 6, "reference": MATCHED}, "good", None),
        ({"reference": MATCHED.model_copy(update={"flux_ratio": 0.7})}, "poor", "flux_scale"),
        ({"reference": MATCHED.model_copy(update={"offset_beams": 0.5})}, "doubtful", "offset"),
        ({"reference": MATCHED.model_copy(update={"matched": 5})}, "doubtful", "unmatched"),
    ],
)
def test_each_figure_has_its_rule(figures, verdict, code):
    found = judged(SOUND.model_copy(update=figures))
    assert (found.verdict, [each.code for each in found.faults]) == (verdict, [code] * bool(code))


@pytest.mark.parametrize(
    ("code", "verdict"), [("diverged", "poor"), ("smeared", "doubtful"), ("work_redone", "good")]
)
def test_a_warning_counts_by_its_code(code, verdict):
    warnings = [finding_of(RunWarning(code, "Words."))]
    assert judged(SOUND.model_copy(update={"warnings": warnings})).verdict == verdict


def test_a_warning_keeps_its_code_and_an_earlier_one_its_words():
    agenda = Agenda((), warnings=(RunWarning("slow", "It is slow."),))
    for again in decode(Agenda, encode(agenda)), pickle.loads(pickle.dumps(agenda)):
        assert (again.warnings, again.warnings[0].code) == (("It is slow.",), "slow")
    [earlier] = decode(Agenda, b'{"steps": [], "warnings": ["It was slow."]}').warnings
    assert (earlier, finding_of(earlier).verdict) == ("It was slow.", "doubtful")


def test_the_guide_names_each_code_that_bears_on_a_verdict():
    guide = (Path(__file__).parents[1] / "docs" / "quality.md").read_text()
    assert {*get_args(Doubting), *get_args(Spoiling)} <= set(re.findall(r"`(\w+)`", guide))


def test_a_trough_on_a_seam_is_counted_once():
    y, x = np.ogrid[:40, :80]
    troughs = ((10, 39.6, 30), (30, 10, 7), (0, 0, 9), (20, 60, 5))  # the last is too shallow
    pixels = -sum(depth * np.exp(-((y - a) ** 2 + (x - b) ** 2) / 9) for a, b, depth in troughs)
    halves = [(slice(0, 40), slice(first, first + 40)) for first in (0, 40)]
    parts = [ImageChecks.of(pixels, each, np.zeros(0, SOURCE), 1.0, 9.0) for each in halves]
    assert [each.negative_peaks for each in parts] == [2, 1]
    assert ImageChecks.total(parts).statistics == {"negative_peaks": 3, "sources": 0}


@pytest.mark.parametrize(
    ("peak", "beams", "verdict"), [(3e4, 3, "doubtful"), (1e3, 3, "poor"), (3e4, 12, "poor")]
)
def test_a_faint_ring_about_a_bright_source_makes_no_image_poor(peak, beams, verdict):
    y, x = np.indices((100, 100)) - 50
    ring = 3 * beams * np.exp(2j * np.pi * np.arange(8) / 8 + 0.1j)
    pixels = peak * 0.5 ** (4 * (y**2 + x**2) / 9)
    pixels -= sum(12 * 0.5 ** (4 * abs(x + 1j * y - each) ** 2 / 9) for each in ring)
    halves = [(slice(0, 100), slice(first, first + 45)) for first in (0, 45)]
    parts = [ImageChecks.of(pixels, each, np.zeros(0, SOURCE), 1.0, 9.0) for each in halves]
    found = judged(SOUND.model_copy(update=ImageChecks.total(parts).statistics))
    assert (found.negative_peaks, found.verdict) == (8, verdict)


@pytest.mark.parametrize(("ra", "dec"), [(0, -30), (200, 89.7)])
def test_a_comparison_finds_the_scale_and_the_offset_among_strangers(ra, dec):
    dice, centre = np.random.default_rng(1), SkyCoord(ra, dec, unit="deg")
    places = centre.spherical_offsets_by(*dice.uniform(-0.5, 0.5, (2, 900)) * units.deg)
    fluxes = dice.uniform(0.1, 1, 900)
    moved = places[:600].spherical_offsets_by(12 * units.arcsec, -5 * units.arcsec)
    columns = {"position": moved, "flux": 1.2 * fluxes[:600] * units.Jy}
    ours = QTable(columns | {"peak": columns["flux"]}, meta={"frequency": 1e9})
    reference = Reference("theirs", places[300:], lambda _: fluxes[300:])

    found = compare(ours, 1e-3, Beam(6 * ASEC, 6 * ASEC, 0), reference)

    assert found.possible == 600 and 280 <= found.matched <= 302
    figures = found.flux_ratio, found.east, found.north, found.offset_beams
    np.testing.assert_allclose(figures, [1.2, 12, -5, 13 / 6], rtol=0.01)
    elsewhere = Reference("far", SkyCoord([100], [0], unit="deg"), lambda _: np.ones(1))
    assert compare(ours, 1e-3, Beam(ASEC, ASEC, 0), elsewhere).matched == 0


@pytest.mark.parametrize("suffix", ["fits", "ecsv"])
def test_a_table_is_read_in_its_own_units_and_scaled_to_the_frequency(tmp_path, suffix):
    columns = {"RA": [10, 20, 30], "DEC": [-5, -6, -7], "Total_flux": [5, np.nan, 7] * units.mJy}
    Table(columns, meta={"FREQ": 1.4e9}).write(path := tmp_path / f"other.{suffix}")
    found = read_reference(path)
    np.testing.assert_allclose(found.positions.ra.deg, [10, 30])
    np.testing.assert_allclose(found.fluxes_at(7e8), np.array([5e-3, 7e-3]) * 2**0.7)


STATED = "# Reference frequency of the detection image: 1.40000e+09 Hz\n# Equinox : 2000.0 \n\n"


@pytest.mark.parametrize(
    ("text", "hertz"),
    [
        (f"{STATED}# Id, RA, DEC, Total_flux\n   0, 10.0, -5, 2.5\n   1, 30.0, -7, 4\n", 1.4e9),
        (f"{STATED}# Id RA DEC Total_flux\n   0 10.0 -5 2.5\n   1 30.0 -7 4\n", 1.4e9),
        ("\ufeffRA;DEC;flux;a note\r\n10;-5;2.5;a, b\r\n;;;\r\n30;-7;4;\r\n", None),
        ('My sources,,\n"ra","dec","flux"\n10,-5,2.5\n20,-6,\n30,-7,4\n', None),
        ("Frequency = 700 MHz\nname\tRA\tDEC\tflux\n3C 1\t10\t-5\t2.5\n\t30\t-7\t4\n", 7e8),
        ("RA,DEC,flux,note\n10,-5,2.5,core\n#20,-6,1\n# and, then\n30,-7,4\n", None),
        ("name,RA,DEC,flux\n#1,10,-5,2.5\n#2,30,-7,4\n", None),
        ("# Frequency resolution: 8 MHz\n# FREQ = 1 GHz\nRA,DEC,flux\n10,-5,2.5\n30,-7,4\n", 1e9),
    ],
)
@pytest.mark.parametrize("suffix", ["csv", "txt"])
def test_text_is_read_as_source_finders_and_spreadsheets_write_it(tmp_path, text, hertz, suffix):
    (path := tmp_path / f"other.{suffix}").write_text(text, "utf-8")
    found = read_reference(path)
    assert found.frequency == hertz and found.positions.dec.deg.tolist() == [-5, -7]
    np.testing.assert_allclose(found.fluxes_at(hertz or 1e8), [2.5, 4])


@pytest.mark.parametrize("suffix", ["fits", "csv", "ecsv"])
def test_a_gzipped_table_is_read(tmp_path, suffix):
    Table({"RA": [10.0], "DEC": [-5.0], "flux": [2.5]}).write(plain := tmp_path / f"a.{suffix}")
    (path := tmp_path / f"b.{suffix}.gz").write_bytes(gzip.compress(plain.read_bytes()))
    assert read_reference(path).fluxes_at(1e9).tolist() == [2.5]


@pytest.mark.filterwarnings("ignore:'MHZ' did not parse")
@pytest.mark.parametrize(
    ("meta", "hertz"),
    [
        (
            {"comments": ["Frequency resolution: 208 kHz", "Frequency range: 900 MHz to 2 GHz"]},
            None,
        ),
        ({"REFFREQ": 1310.0}, 1.31e9),
        ({"FREQ": "150 MHz"}, 1.5e8),
        ({"FREQ": "L band"}, None),
        ({"FREQ": 1.4}, None),
    ],
)
def test_only_a_radio_frequency_of_the_fluxes_is_taken_for_theirs(tmp_path, meta, hertz):
    table = Table({"RA": [10.0], "DEC": [-5.0], "flux": [2.5], "freq": [3.0]}, meta=meta)
    table["freq"].unit = "MHZ"
    table.write(path := tmp_path / "other.fits")
    assert read_reference(path).frequency == hertz


def test_a_refusal_passes_on_the_reason(tmp_path):
    (path := tmp_path / "other.csv").write_text("ra;dec;flux\n10,5;-5;2\n")
    with pytest.raises(BadInputError, match="10,5"):
        read_reference(path)


@pytest.mark.parametrize("where", ["FREQ0", "RESTFRQ", "a column", "nowhere"])
def test_a_comparison_says_which_frequency_it_found_and_used(tmp_path, where):
    table = QTable({"RA": [10.0, 10.1, 10.2], "DEC": [0.0] * 3, "flux": [1, 2, 3] * units.Jy})
    ours = QTable({"position": SkyCoord(table["RA"], table["DEC"], unit="deg")})
    ours["flux"] = ours["peak"] = table["flux"] * 2**-0.7
    ours.meta["frequency"] = 1.4e9
    if where == "a column":
        table["freq"] = 700 * units.MHz
    elif where != "nowhere":
        table.meta[where] = 7e8
    table.write(path := tmp_path / "other.fits")
    found = compare(ours, 1e-3, Beam(ASEC, ASEC, 0), read_reference(path))
    ratio, words = (2**-0.7, "no frequency") if where == "nowhere" else (1, "from 700 MHz")
    assert found.flux_ratio == pytest.approx(ratio)
    assert re.search(f"1400 MHz.*{words}", display.comparison(found))


def test_fluxes_are_compared_and_labelled_as_means_by_the_imaging_weights():
    bands = [replace(ImagedBand.even(f, 4e8), weight=w) for f, w in ((7e8, 5.0), (1.5e9, 1.0))]
    hertz = np.linspace(-2e8, 2e8, 2001) + np.c_[[7e8, 1.5e9]]
    rows, image = np.zeros(3, SOURCE), ImageGeometry(256, ASEC)
    rows["x"], rows["noise"] = [20, 120, 220], np.nan
    for index in -2, -0.7:
        rows["flux"] = rows["peak"] = np.average(((hertz / 1e9) ** index).mean(axis=1), 0, [5, 1])
        beam = Beam(ASEC, ASEC, 0)
        ours = source_table(rows, image, Pointing(1, 0, 1.1e9, 1.2e9), beam, bands)
        true = Reference("", ours["position"], lambda f, a=index: np.ones(3) * (f / 1e9) ** a)
        assert compare(ours, 1e-3, beam, true, bands).flux_ratio == pytest.approx(1, 1e-3)
    assert true.fluxes_at(ours.meta["frequency"]) == pytest.approx(rows["flux"], 1e-3)


def test_the_components_of_a_cleaned_list_are_added_up():
    dice, centre = np.random.default_rng(2), SkyCoord(10, -30, unit="deg")
    offsets, fluxes = dice.uniform(-900, 900, (2, 40, 1)), dice.uniform(0.1, 1, 40)
    pixels = np.array([[-0.6, 1.4, -0.6, 1.4, -2.6, 7], [-0.8, -0.8, 1.2, 1.2, -0.8, 1.2]])
    places = centre.spherical_offsets_by(*(offsets + pixels[:, None]) * units.arcsec).ravel()
    parts = np.outer(fluxes, [0.5, 0.2, 0.3, 0.1, -0.11, 0.01]).ravel()
    columns = {"position": centre.spherical_offsets_by(*offsets[..., 0] * units.arcsec)}
    columns |= dict.fromkeys(["flux", "peak"], 2 * fluxes * units.Jy)
    ours, beam = QTable(columns, meta={"frequency": 1e9}), Beam(6 * ASEC, 6 * ASEC, 0)
    found = compare(ours, 1e-3, beam, Reference("", places, lambda _: parts, is_list=True))
    assert found.matched == 40 and found.flux_ratio == pytest.approx(2) and found.offset_beams < 0.1


def test_a_source_list_is_read_with_its_own_spectra(tmp_path):
    (path := tmp_path / "list.txt").write_text(
        "Format = Name, Type, Ra, Dec, I, SpectralIndex, ReferenceFrequency='1e9'\n"
        "a,POINT,01:00:00,-30.00.00,2,[-1],\n"
    )
    found = read_reference(path)
    np.testing.assert_allclose([*found.positions.ra.deg, *found.fluxes_at(2e9)], [15, 1])


@pytest.mark.parametrize(
    "text", [None, "", "\0\1", "ra,dec\n1,2", "ra,dec,flux\n1,200,3", "ra,dec,flux\na,b,c"]
)
def test_a_bad_catalogue_is_refused_in_one_sentence(tmp_path, text):
    if text is not None:
        (tmp_path / "bad.csv").write_text(text)
    with pytest.raises(BadInputError, match=r"^[^\n]*bad\.csv[^\n]*: [^\n]*\.$"):
        read_reference(tmp_path / "bad.csv")


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    with cluster_for_commands(tmp_path_factory.mktemp("quality")) as (_, client):
        Case(3, SOURCES, missing=0.25).send(client, "sky")
        yield client


@pytest.fixture
def client(served, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return served


def exit_code(line: str) -> int:
    return run(app, line.split()) or 0


def test_a_good_image_has_one_verdict_everywhere_until_a_catalogue_contradicts_it(client, capsys):
    assert exit_code(f"invert sky {DEEP} --strict -o a.fits") == 0
    assert capsys.readouterr().out.endswith("The image is good.\n")
    written = Quality.model_validate_json(Path("a-quality.json").read_text())
    assert written == client.status(written.run).quality == client.quality(written.run)
    assert (written.verdict, written.sources, written.negative_peaks) == ("good", 6, 0)
    figures = written.noise_over_thermal, written.peak_over_total, written.flagged
    np.testing.assert_allclose(figures, [1, 1, 0.25], rtol=0.1)
    assert exit_code("runs") == 0
    assert re.search(rf"{written.run} .* complete +good", capsys.readouterr().out)

    assert (
        exit_code(f"export {written.run} -o b.fits --compare-with a-catalogue.ecsv --strict") == 0
    )
    table = QTable.read("a-catalogue.ecsv")
    table["flux"] *= 2
    table.write("brighter.ecsv")
    assert exit_code(f"export {written.run} -o b.fits --compare-with brighter.ecsv --strict") == 3
    found = json.loads(Path("b-quality.json").read_text())
    assert (found["verdict"], [each["code"] for each in found["faults"]]) == (
        "poor",
        ["flux_scale"],
    )
    assert found["reference"]["flux_ratio"] == pytest.approx(0.5)


@pytest.mark.parametrize("job", ["invert", "selfcal --cycles 0"])
def test_strict_fails_for_a_poor_image_once_it_is_written(client, job):
    line = f"{job} sky {IMAGE} --niter 5 --threshold 1mJy -o a.fits"
    assert exit_code(f"{line} --strict") == 3
    found = Quality.model_validate_json(Path("a-quality.json").read_text())
    assert found.verdict == "poor" and Path("a.fits").exists()
    status = client.status(found.run)
    coded = dict(zip(status.warning_codes, status.warnings, strict=True))
    assert "raise --niter" in coded["out_of_iterations"]
    assert [exit_code(f"wait {found.run} {each}") for each in ("", "--strict")] == [0, 3]


@pytest.mark.parametrize(
    "line",
    [
        f"invert sky {IMAGE} --strict",
        f"invert sky {DEEP} --channels-out 2 --strict",
        f"invert sky {IMAGE} --compare-with a-catalogue.ecsv",
        f"invert sky {DEEP} --compare-with a-catalogue.ecsv -o a.fits",  # which it would replace
        f"invert sky {DEEP} --subtract some-run --strict",
        f"selfcal sky {IMAGE} --strict --detach",
        f"selfcal sky {IMAGE} --compare-with absent.ecsv",
    ],
)
def test_what_would_judge_nothing_is_refused_before_any_run(client, capsys, line):
    Table({"ra": [1], "dec": [2], "flux": [3]}).write("a-catalogue.ecsv")
    before = len(client.runs())
    assert exit_code(line) == 1
    said = capsys.readouterr().err
    assert (
        re.search(r"--strict|\.ecsv", said)
        and said.count("\n") == 1
        and len(client.runs()) == before
    )
