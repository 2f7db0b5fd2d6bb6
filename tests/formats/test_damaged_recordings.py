"""An MSv4 or a UVFITS file that is damaged or unusual is read rightly, or refused."""

import os
import shutil
import tracemalloc
from contextlib import suppress

import numpy as np
import pytest
import zarr
from astropy.io import fits
from numcodecs import Blosc
from zarr.codecs import BloscCodec, BytesCodec, GzipCodec, ShardingCodec

from skyfacet.errors import BadInputError
from skyfacet.formats.msv4.partitions import Partition, translating_zarr_errors
from skyfacet.formats.recordings import open_chunked_file
from tests.formats.test_msv4 import write_as_xarray_ms
from tests.formats.test_uvfits import write_by_hand
from tests.support.measurement_sets import all_chunks

FIRST = "a_partition_000"


def open_bug(page):
    return pytest.mark.xfail(strict=True, reason=f"journal/bugs/{page}.md")


def read_whole(path):
    return all_chunks(open_chunked_file(path))


def rewrite(path, name, values, **options):
    zarr.open_group(path / FIRST).create_array(name, data=values, overwrite=True, **options)


def as_xradio(path):
    for partition in path.glob("a_partition_*"):
        zarr.open_group(partition).attrs["creator"] = {"software_name": "xradio"}
    zarr.open_group(path).attrs["type"] = "processing_set"
    return path


def test_a_blosc_chunk_that_is_cut_short_is_refused(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)])
    rewrite(path, "VISIBILITY", np.ones((1, 1, 2, 2), "c8"), compressors=Blosc("lz4", shuffle=0))
    chunk = path / FIRST / "VISIBILITY/0.0.0.0"
    os.truncate(chunk, chunk.stat().st_size - 1)  # any more could crash the process
    with pytest.raises(BadInputError):
        read_whole(path)


@pytest.mark.parametrize("index_location", ["start", "end", None])
def test_so_is_a_shard_or_a_gzip_chunk(tmp_path, index_location):
    values, inner = np.ones((1, 1, 2, 2), "c8"), [BytesCodec(), BloscCodec(cname="lz4")]
    options = {"compressors": GzipCodec()}
    if index_location:
        shard = ShardingCodec(chunk_shape=(1, 1, 1, 2), codecs=inner, index_location=index_location)
        options = {"serializer": shard, "compressors": None}
    zarr.create_array(tmp_path / "A", data=values, chunks=values.shape, **options)
    partition = Partition(tmp_path, {})
    np.testing.assert_array_equal(partition.values("A"), values)
    os.truncate(chunk := tmp_path / "A/c/0/0/0/0", chunk.stat().st_size - 1)
    with pytest.raises(BadInputError), translating_zarr_errors(tmp_path):
        partition.values("A")


def test_a_partition_with_visibilities_but_no_weights_or_uvw_is_refused(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)], [("Deep", 0.1)])
    for name, shape in ("WEIGHT", (1, 1, 2, 2)), ("UVW", (1, 1, 3)):
        rewrite(path, name, np.full(shape, np.nan), fill_value=np.nan)  # which stores no chunk
    with pytest.raises(BadInputError):
        read_whole(path)


def test_a_set_that_xradio_has_not_marked_as_finished_is_refused(tmp_path):
    path = as_xradio(write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)], [("Deep", 0.1)]))
    shutil.rmtree(path / "a_partition_001")
    del zarr.open_group(path).attrs["type"]
    with pytest.raises(BadInputError):
        read_whole(path)


@pytest.mark.parametrize("storage", ["packed", "transposed", "gigahertz"])
def test_an_array_is_read_as_its_own_metadata_describe_it(tmp_path, storage):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)])
    weights = np.array([[[[1, 1], [2, 2]]]], "f4")
    rewrite(path, "WEIGHT", weights)
    if storage == "packed":
        rewrite(path, "WEIGHT", (weights - 3).astype("i2"), attributes={"add_offset": 3.0})
    elif storage == "transposed":
        axes = {"_ARRAY_DIMENSIONS": ["time", "baseline_id", "polarization", "frequency"]}
        rewrite(path, "WEIGHT", weights.swapaxes(2, 3), attributes=axes)
    else:
        frequencies = zarr.open_array(path / FIRST / "frequency")
        frequencies[:], frequencies.attrs["units"] = [1, 1.1], "GHz"
    with suppress(BadInputError):
        [chunk] = read_whole(path)
        assert chunk.weights.tolist() == [[1, 2]]
        assert chunk.sampling.frequencies == pytest.approx([1e9, 1.1e9])


def test_a_fields_number_is_not_taken_for_anothers_name(tmp_path):
    path = as_xradio(write_as_xarray_ms(tmp_path / "a.zarr", [("1_0", 0.1)], [("2_1", 0.2)]))
    assert open_chunked_file(path, field=1).pointing.declination == 0.2


@open_bug("large-zarr-chunks-pass-the-senders-memory")
def test_the_largest_zarr_chunk_that_is_accepted_is_read_within_a_gigabyte(tmp_path):
    path = write_as_xarray_ms(tmp_path / "a.zarr", [("Deep", 0.1)])
    rewrite(path, "VISIBILITY", np.ones((1, 1, 2, 2), "c8"), chunks=(2**25, 1, 2, 2))
    tracemalloc.start()
    try:
        with suppress(BadInputError):
            open_chunked_file(path)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < 2**30


def test_records_that_name_a_source_need_their_table_of_sources(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    with fits.open(path, mode="update") as hdus:
        hdus[0].header.update(CRVAL6=0.0, CRVAL7=0.0, OBJECT="MULTI")  # as CASA writes them
    path.write_bytes(path.read_bytes().replace(b"'INTTIM  '", b"'SOURCE  '"))
    with pytest.raises(BadInputError):
        read_whole(path)


def test_a_file_that_ends_within_the_header_of_its_flags_is_refused(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    size, column = path.stat().st_size, fits.Column("ANTS", "2J", array=[[2, 0]])
    with fits.open(path, mode="append") as hdus:
        hdus.append(fits.BinTableHDU.from_columns([column], name="AIPS FG"))
    os.truncate(path, size + 1000)
    with pytest.raises(BadInputError):
        read_whole(path)


@pytest.mark.parametrize("card", [b"OBJECT  = 3C286", b"PTYPE4  =", b"TFORM3  = '1Z'"])
def test_a_bad_card_is_passed_over_or_refused_in_a_sentence(tmp_path, card):
    write_by_hand(path := tmp_path / "a.uvfits")
    whole = path.read_bytes()
    place = whole.index(card[:9])
    path.write_bytes(whole[:place] + card.ljust(80) + whole[place + 80 :])
    with suppress(BadInputError):
        assert open_chunked_file(path).visibilities == 18 * 10
