"""MSv4 as xradio writes it. Every set without pointings has passed xradio's check of the schema."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import zarr
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers

from skyfacet import imaging, reference
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import sorting
from skyfacet.formats.msv4 import partitions, reading
from skyfacet.formats.recordings import open_chunked_file
from tests.formats.test_fields import record_pointings
from tests.support.measurement_sets import all_chunks, edit
from tests.support.polarised import CIRCULAR, SIZE, build_polarised
from tests.support.service import running_service

XRADIO = Path(sys.prefix, "xradio/bin/python")
CONVERT = Path(__file__).parents[1] / "support/convert_with_xradio.py"


def make_sets(folder):
    """`plain`; and `mosaic`, with two fields and columns, missing rows and autocorrelations."""
    plain = build_polarised(folder / "plain.ms")
    build_polarised(folder / "whole.ms", CIRCULAR, seed=2)
    with edit(folder / "whole.ms", "FIELD") as fields:
        fields.copyrows(fields, nrow=1)
        fields.putcell("NAME", 1, "second")
        for column in ("PHASE_DIR", "DELAY_DIR", "REFERENCE_DIR"):
            fields.putcell(column, 1, np.array([[1.0, -0.5]]))
    with edit(folder / "whole.ms") as main:
        times, second = main.getcol("TIME"), main.getcol("ANTENNA2")
        main.putcol("FIELD_ID", np.unique(times, return_inverse=True)[1] % 3 % 2)
        main.putcol("ANTENNA1", np.where(second == 1, 1, main.getcol("ANTENNA1")))
        main.addcols(
            {"CORRECTED_DATA": main.getcoldesc("DATA") | {"dataManagerGroup": "Corrected"}}
        )
        main.putcol("CORRECTED_DATA", 1j * main.getcol("DATA"))
        kept = main.selectrows(np.flatnonzero(np.arange(len(times)) % 11))
        kept.copy(str(folder / "mosaic.ms"), deep=True).close()
    jobs = [
        {"in_file": "plain.ms", "out_file": "plain.ps.zarr"},
        {
            "in_file": "mosaic.ms",
            "out_file": "mosaic.ps.zarr",
            "main_chunksize": {"time": 4, "baseline_id": 30, "frequency": 5},
        },
    ]
    assert XRADIO.exists(), "xradio has an environment of its own: `make test` sets it up"
    subprocess.run([XRADIO, CONVERT, json.dumps(jobs)], cwd=folder, check=True)
    return plain


def samples_of(recording, stokes):
    """{(window, channel, time, antennas): (uvw, frequency, visibility, weight)}"""
    found = {}
    for chunk in all_chunks(recording, stokes):
        sampling, weights = chunk.sampling, np.broadcast_to(chunk.weights, chunk.sampling.shape)
        sampling.check_within(recording.contents)
        for i, j in np.ndindex(sampling.shape):
            key = sampling.window, sampling.first_channel + j, sampling.times[i]
            value = *sampling.uvw[i], sampling.frequencies[j], chunk.visibilities[i, j]
            found[*key, *sampling.antennas[i]] = *value, weights[i, j]
    assert len(found) == recording.visibilities
    return found


def check_the_same_samples(path, *choices):
    old, new = (open_chunked_file(path.with_suffix(kind), *choices) for kind in (".ms", ".ps.zarr"))
    assert (new.pointing, new.contents) == (old.pointing, old.contents)
    assert new.contents.site == old.contents.site
    assert new.has_corrected_data == old.has_corrected_data
    for stokes in old.stokes:
        assert samples_of(new, stokes) == samples_of(old, stokes)


def check_a_pointing_is_kept(folder):
    assert not open_chunked_file(folder / "plain.ps.zarr").pointing.peculiarities
    path = shutil.copytree(folder / "plain.ps.zarr", folder / "shifted.ps.zarr")
    for centre in path.glob("*/*/FIELD_PHASE_CENTER_DIRECTION"):
        aim = shutil.copytree(centre, centre.with_name("FIELD_REFERENCE_CENTER_DIRECTION"))
        zarr.open_array(aim, mode="r+")[0] = 1.0, -0.5
    assert open_chunked_file(path).pointing.aim == (1.0, -0.5)


def check_one_partition(folder):
    whole = samples_of(open_chunked_file(folder / "plain.ps.zarr"), "I")
    part = samples_of(open_chunked_file(folder / "plain.ps.zarr/plain_1"), "I")
    assert part == {key: value for key, value in whole.items() if key[0] == 1}


def check_a_resumed_ingest_gives_the_image(folder, plain):
    def interrupt(*_):
        raise KeyboardInterrupt

    with running_service(folder) as service:
        client, path = service.client, folder / "plain.ps.zarr"
        with pytest.raises(KeyboardInterrupt):
            client.ingest(path, "obs", progress=interrupt)
        sent = len(client.received("obs"))
        count = client.ingest(path, "obs", processes=2).accepted.chunks
        chunks = [client.chunk("obs", index) for index in range(count)]
    assert 0 < sent < count
    geometry, total = ImageGeometry(SIZE, plain.pixel), sum(chunk.weight_sum for chunk in chunks)
    image = sum(
        imaging.invert(c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights, geometry)
        * (c.weight_sum / total)
        for c in chunks
        if c.weight_sum
    )
    assert reference.error(image, plain.image()) < 1e-6


def check_nothing_is_offered_once_it_has_been_written_to(folder):
    copy = shutil.copytree(folder / "plain.ps.zarr", folder / "flagged.zarr")
    lots = open_chunked_file(copy).stage()
    next(lots)
    zarr.open_array(copy / "plain_1/FLAG")[0] = True
    with pytest.raises(ConflictError, match="was written to"):
        next(lots)


def check_refusals(folder, monkeypatch):
    def refused(message, path, *arguments):
        with pytest.raises(BadInputError, match=message):
            all_chunks(open_chunked_file(folder / path, *arguments))

    refused(r"several fields: choose one of 0 \(simulated\), 1 \(second\)", "mosaic.ps.zarr")
    refused("no data group model: choose one of base ", "plain.ps.zarr", "MODEL_DATA")
    refused("no MSv4 visibilities", "plain.ps.zarr/plain_0/antenna_xds")
    copy = shutil.copytree(folder / "plain.ps.zarr", folder / "copy.zarr")
    recording = open_chunked_file(copy)
    assert recording.fingerprint == open_chunked_file(folder / "plain.ps.zarr").fingerprint
    zarr.open_array(copy / "plain_0/VISIBILITY")[2, 3] = 1
    with pytest.raises(ConflictError, match="was written to"):
        all_chunks(recording)
    for name in ("VISIBILITY", "WEIGHT", "UVW"):
        aside = (copy / "plain_1" / name / "c").rename(copy.with_name("set aside"))
        refused(f"lacks the file {name}/c/0/0", copy)
        aside.rename(copy / "plain_1" / name / "c")
    for lost in (
        "field_name/c",
        "antenna_xds/antenna_name/c/0",
        "antenna_xds/ANTENNA_DISH_DIAMETER/c/0",
    ):
        aside = (copy / "plain_1" / lost).rename(copy.with_name("set aside"))
        refused(f"lacks the file {lost}", copy, "DATA", 0)
        aside.rename(copy / "plain_1" / lost)
    for lost in (copy / "plain_1", copy / "plain_1/zarr.json"):
        aside = lost.rename(copy.with_name("set aside"))
        refused("lacks its partition plain_1", copy)
        aside.rename(lost)
    zarr.open_array(copy / "plain_1/FLAG")[...] = True
    shutil.rmtree(copy / "plain_1/VISIBILITY/c")
    open_chunked_file(copy)  # since nothing that is missing would be used
    (copy / "plain_0/WEIGHT/c/0/0/0/0").write_bytes(b"cut short")
    refused("is damaged", copy)
    monkeypatch.setattr(partitions, "LARGEST_ZARR_CHUNK", 1000)
    refused("chunks too large", "plain.ps.zarr")


def test_a_converted_set_is_read_as_its_original(tmp_path, monkeypatch):
    """One test, because starting xradio takes longer than all the rest."""
    plain = make_sets(tmp_path)
    check_the_same_samples(tmp_path / "plain", "DATA", None, "IQUV")
    check_the_same_samples(tmp_path / "mosaic", "CORRECTED_DATA", "second", "QV")
    check_one_partition(tmp_path)
    check_a_pointing_is_kept(tmp_path)
    check_nothing_is_offered_once_it_has_been_written_to(tmp_path)
    check_a_resumed_ingest_gives_the_image(tmp_path, plain)
    with monkeypatch.context() as small:
        small.setattr(sorting, "STAGED_SAMPLES", 700)
        small.setattr(sorting, "PART_SAMPLES", 1)
        small.setattr(reading, "_MAX_SAMPLES", 250)
        small.setattr(reading, "_PIECE_SAMPLES", 50)
        small.setattr(reading, "_SEGMENT_ROWS", 170)
        check_the_same_samples(tmp_path / "mosaic", "DATA", 0)
    check_refusals(tmp_path, monkeypatch)


@pytest.fixture(scope="module")
def unusual(tmp_path_factory):
    """Sets in B1950 whose UVW state each frame, and two that give two antennas one name."""
    folder, frames = tmp_path_factory.mktemp("unusual"), ("B1950", "J2000", "ITRF")
    for frame, spectral_frame in zip(frames, (1, 3, 4), strict=True):
        build_polarised(path := folder / f"{frame}.ms")
        with edit(path, "SPECTRAL_WINDOW") as windows:
            windows.putcol("MEAS_FREQ_REF", np.full(windows.nrows(), spectral_frame))
        with edit(path, "FIELD") as fields:
            for name in ("PHASE_DIR", "DELAY_DIR", "REFERENCE_DIR"):
                fields.putcolkeyword(name, "MEASINFO", {"type": "direction", "Ref": "B1950"})
        with edit(path) as main:
            main.putcolkeyword("UVW", "MEASINFO", {"type": "uvw", "Ref": frame})
    build_polarised(path := folder / "twins.ms")
    with edit(path, "ANTENNA") as antennas:
        antennas.putcell("NAME", 2, antennas.getcell("NAME", 1))
    with edit(path) as main:  # as if the antenna had been moved
        main.query("ANTENNA1 != 1 or ANTENNA2 != 2").copy(str(folder / "moved.ms"), True).close()
    convert = "from xradio.measurement_set import convert_msv2_to_processing_set as convert\n"
    convert += f"for n in {[*frames, 'twins', 'moved']}: convert(f'{{n}}.ms', f'{{n}}.ps.zarr')"
    subprocess.run([XRADIO, "-c", convert], cwd=folder, check=True)
    return folder


@pytest.mark.parametrize("frame", ["B1950", "J2000", "ITRF"])
def test_baselines_are_turned_as_their_originals_are(unusual, frame):
    check_the_same_samples(unusual / frame)


def test_two_antennas_of_one_name_are_refused_if_they_have_a_baseline(unusual):
    with pytest.raises(BadInputError, match="two antennas named"):
        open_chunked_file(unusual / "twins.ps.zarr")
    old, new = (open_chunked_file(unusual / f"moved{end}") for end in (".ms", ".ps.zarr"))
    totals = (sum(chunk.weight_sum for chunk in all_chunks(each)) for each in (old, new))
    assert next(totals) == pytest.approx(next(totals))


@pytest.mark.parametrize("linked", ["B1950_0", "B1950_0/FLAG", "B1950_0/FLAG/c/0"])
def test_a_write_behind_a_symbolic_link_is_noticed(unusual, tmp_path, linked):
    path = shutil.copytree(unusual / "B1950.ps.zarr", tmp_path / "a.zarr")
    zarr.open_array(path / "B1950_0/FLAG")[0] = True
    (path / linked).symlink_to((path / linked).rename(tmp_path / "elsewhere"))
    (path / "B1950_1/FLAG/loop").symlink_to(path / "B1950_1")
    recording = open_chunked_file(path)
    version, file = recording.version(), path / "B1950_0/FLAG/c/0/0/0/0"
    os.utime(file, ns=(0, file.stat().st_mtime_ns + 10**9))
    assert open_chunked_file(path).version() != version
    with pytest.raises(ConflictError, match="was written to"):
        all_chunks(recording)


def flagged_partition(folder, **config):
    """A partition of two chunks, of which only the first has flags."""
    roles = "weight", "uvw", "correlated_data"
    for role in roles:
        zarr.create_array(folder / role, data=np.ones((2, 2, 3) if role == "uvw" else (2, 2, 2, 2)))
    flags = np.arange(16).reshape(2, 2, 2, 2) < 5
    zarr.create_array(folder / "flag", data=flags, chunks=(1, 2, 2, 2), config=config)
    return partitions.Partition(folder, {role: role for role in (*roles, "flag")}), roles


@pytest.mark.parametrize("all_are_stored", [True, False])
def test_a_missing_chunk_of_flags_is_noticed(tmp_path, all_are_stored):
    partition, roles = flagged_partition(tmp_path, write_empty_chunks=all_are_stored)
    partition.check_complete(roles)
    shutil.rmtree(tmp_path / "flag/c/0")
    with pytest.raises(BadInputError, match="lacks the file flag/c/0"):
        partition.check_complete(roles)


def test_flags_that_leave_an_empty_folder_are_refused_until_that_is_deleted(tmp_path):
    partition, roles = flagged_partition(tmp_path)
    zarr.open_array(tmp_path / "flag")[1] = True
    (tmp_path / "flag/c/0/0/0/0").unlink()  # as by a copy that was cut short
    with pytest.raises(BadInputError, match=r"lacks the file flag/c/0.*delete the empty folders"):
        partition.check_complete(roles)
    subprocess.run(["find", tmp_path / "flag", "-type", "d", "-empty", "-delete"], check=True)
    partition.check_complete(roles)


def lose_a_chunk_with_its_folders(folder):
    partition, roles = flagged_partition(folder)
    zarr.open_array(folder / "flag")[1] = True
    shutil.rmtree(folder / "flag/c/1")
    return partition, roles


@pytest.mark.xfail(strict=True, reason="journal/bugs/msv4-missing-chunk.md")
def test_a_chunk_of_flags_that_is_lost_with_its_folders_is_noticed(tmp_path):
    partition, roles = lose_a_chunk_with_its_folders(tmp_path)
    with pytest.raises(BadInputError, match="lacks the file flag/c/1"):
        partition.check_complete(roles)


def test_a_chunk_of_flags_that_is_lost_with_its_folders_is_as_one_that_had_no_flags(tmp_path):
    def files(folder):
        found = folder.rglob("*")
        return {each.relative_to(folder): each.is_dir() or each.read_bytes() for each in found}

    lose_a_chunk_with_its_folders(tmp_path / "lost")
    flagged_partition(tmp_path / "whole")
    assert files(tmp_path / "lost") == files(tmp_path / "whole")


@pytest.mark.parametrize("options", ["", "pointing_interpolate=True"])
def test_a_converted_set_is_judged_by_its_antennas_directions_as_its_original_is(tmp_path, options):
    cases = [(frame, north) for frame in ("J2000", "AZELGEO", "AZEL") for north in (0, 0.01)]
    for number, (frame, north) in enumerate(cases):
        build_polarised(path := tmp_path / f"{number}.ms")
        east, own = open_chunked_file(path).pointing.direction
        with edit(path) as main, edit(path, "ANTENNA") as antennas:
            times = np.unique(main.getcol("TIME"))
            site = EarthLocation.from_geocentric(*antennas.getcell("POSITION", 0), unit="m")
        directions = np.tile([east, own + north], (len(times), 1))
        if frame != "J2000":
            with iers.conf.set_temp("auto_download", False):
                horizon = AltAz(obstime=Time(times / 86400, format="mjd"), location=site)
                seen = SkyCoord(east, own + north, unit="rad").transform_to(horizon)
            directions = np.c_[seen.az.rad, seen.alt.rad]
        record_pointings(path, frame, directions, TIME=times)
    # xradio's own check of the schema refuses the table of pointings that it writes.
    convert = "from xradio.measurement_set import convert_msv2_to_processing_set as convert\n"
    convert += f"for n in range({len(cases)}): convert(f'{{n}}.ms', f'{{n}}.ps.zarr', {options})"
    subprocess.run([XRADIO, "-c", convert], cwd=tmp_path, check=True)
    for number, (_, north) in enumerate(cases):
        old, new = (open_chunked_file(tmp_path / f"{number}{end}") for end in (".ms", ".ps.zarr"))
        assert new.pointing == old.pointing
        assert bool(new.pointing.peculiarities) == bool(north)


def test_directions_that_are_polynomials_are_judged_by_their_first_terms(tmp_path):
    """The schema allows that axis, although xradio's converter never writes it."""
    build_polarised(path := tmp_path / "a.ms")
    east, north = open_chunked_file(path).pointing.direction
    with edit(path) as main:
        times = np.unique(main.getcol("TIME"))
    record_pointings(path, "J2000", np.tile([east, north + 0.01], (len(times), 1)), TIME=times)
    convert = "from xradio.measurement_set import convert_msv2_to_processing_set as convert\n"
    subprocess.run(
        [XRADIO, "-c", f"{convert}convert('a.ms', 'a.ps.zarr')"], cwd=tmp_path, check=True
    )
    for folder in tmp_path.glob("a.ps.zarr/*/pointing_xds/POINTING_BEAM"):
        old = zarr.open_array(folder)
        terms = np.stack([old[...], np.full(old.shape, 1e-9)], axis=-1)
        zarr.create_array(folder, data=terms, attributes=dict(old.attrs), overwrite=True)
    pointing = open_chunked_file(tmp_path / "a.ps.zarr").pointing
    assert pointing == open_chunked_file(path).pointing and pointing.peculiarities


def write_as_xarray_ms(path, *parts):
    """Write the layout of xarray-ms 0.5.13. A partition is its dumps' (name, declination)."""
    root = zarr.open_group(path, mode="w", zarr_format=2)
    for number, fields in enumerate(parts):
        part, own = root.create_group(f"a_partition_{number:03}"), "field_and_source_base_xds"
        roles = {"correlated_data": "VISIBILITY", "weight": "WEIGHT", "flag": "FLAG", "uvw": "UVW"}
        roles["field_and_source"] = f"{part.basename}/{own}"
        part.attrs.update(type="visibility", data_groups={"base": roles})
        part.create_group(own).attrs["type"] = "field_and_source"
        names, ones = [name for name, _ in fields], np.ones((len(fields), 1, 2, 2), "f4")
        window = {"spectral_window_name": "w_7", "channel_width": {"data": 1e8}}
        for name, values, *attributes in [
            ("VISIBILITY", ones + 0j),
            ("CORRECTED_DATA", ones + 1j),
            ("WEIGHT", ones),
            ("FLAG", ones < 0),
            ("UVW", np.ones((len(fields), 1, 3)), {"frame": "fk5"}),
            ("time", 1e9 + 99 * number + np.arange(len(fields)), {"format": "unix", "units": "s"}),
            ("frequency", [1e9, 1.1e9], window),
            ("polarization", ["XX", "YY"]),
            ("baseline_id", [0]),
            ("baseline_antenna1_name", ["a"]),
            ("baseline_antenna2_name", ["b"]),
            ("field_name", names),
            ("antenna_xds/antenna_name", ["a", "b"]),
            (f"{own}/field_name", names),
            (f"{own}/FIELD_PHASE_CENTER_DIRECTION", [(1, d) for _, d in fields], {"frame": "fk5"}),
        ]:
            part.create_array(name, data=np.array(values), attributes=dict(*attributes))
    return path


def test_xarray_ms_s_names_are_not_ids_and_its_columns_are_found(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep_1", 0.1), ("Deep_0", 0.2)])
    source = open_chunked_file(path, "CORRECTED_DATA", "Deep_1")
    assert (source.pointing.declination, source.contents.field) == (0.1, "Deep_1")
    assert source.contents.windows[0].number == 0 and "FLAG_ROW" in source.remarks[0]
    assert [chunk.visibilities.tolist() for chunk in all_chunks(source)] == [[[1 + 1j] * 2]]
    with pytest.raises(BadInputError, match="does not record their numbers"):
        open_chunked_file(path, field=1)


def test_fields_of_one_name_are_never_blended(tmp_path):
    fields = ("a", 0.1), ("a", 0.2)
    apart = write_as_xarray_ms(tmp_path / "a.zarr", fields[:1], fields[1:])
    source = open_chunked_file(apart, field=1)
    assert (source.pointing.declination, source.visibilities) == (0.2, 2)
    for path, field in ((apart, None), (write_as_xarray_ms(tmp_path / "b.zarr", fields), 1)):
        with pytest.raises(BadInputError, match="several fields"):
            open_chunked_file(path, field=field)


def test_askaps_phase_centre_must_be_confirmed_since_its_feeds_offsets_are_lost(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("beam", 0.1)])
    zarr.open_group(path / "a_partition_000/antenna_xds").attrs["overall_telescope_name"] = "ASKAP"
    for pointing in (None, (1.0, 0.12)):
        with pytest.raises(BadInputError, match="may be the footprint's"):
            open_chunked_file(path, pointing=pointing)
    assert open_chunked_file(path, pointing=(1.0, 0.1)).pointing.aim == (1.0, 0.1)


def test_atomic_times_are_converted_to_utc(tmp_path):
    path, starts = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)]), []
    [times] = path.glob("*/time")
    for scale in ("utc", "tai"):
        array = zarr.open_array(times)
        array[:], array.attrs["scale"], array.attrs["format"] = 1.7e9, scale, "unix"
        starts.append(all_chunks(open_chunked_file(path))[0].sampling.times[0])
    assert starts[0] - starts[1] == 37


def test_a_fields_own_name_wins_over_anothers_stored_name(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("NGC_1", 0.1)], [("NGC_1_2", 0.2)])
    for partition in path.glob("a_partition_*"):
        zarr.open_group(partition).attrs["xradio_version"] = "1.3.0"
    found = [
        open_chunked_file(path, field=e).pointing.declination for e in ("NGC", "NGC_1", "NGC_1_2")
    ]
    assert found == [0.1, 0.2, 0.2]
