"""What every catalog must do."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import count

import pytest

from skyfacet.catalog import ABSENT, LARGEST_COMMIT, MAX_KEYS, Catalog, Entry, Prefix
from skyfacet.catalog import etcd as etcd_catalog
from skyfacet.state.backends import open_catalog
from tests.support.counters import increment


@pytest.fixture
def catalog(catalog_url: str) -> Catalog:
    return open_catalog(catalog_url)


def test_another_client_reads_what_was_committed(catalog, catalog_url):
    assert catalog.get("a") is None
    version = catalog.commit({"a": ABSENT}, {"a": b"\0\xff", "empty": b""})
    other = open_catalog(catalog_url)
    assert other.get("a") == Entry(b"\0\xff", version)
    assert other.get("empty") == Entry(b"", version)


def test_one_failed_expectation_stops_every_change(catalog):
    version = catalog.commit({}, {"a": b"1", "b": b"1"})
    before = catalog.scan("")
    for wrong in ({"b": ABSENT}, {"b": version + 1}, {"c": version}):
        assert catalog.commit({"a": version} | wrong, {"a": b"2", "c": b"2"}, ["b"]) is None
    assert catalog.scan("") == before
    later = catalog.commit({"a": version, "c": ABSENT}, {"c": b"2"}, iter(["b", "b", "none"]))
    assert catalog.scan("") == {"a": Entry(b"1", version), "c": Entry(b"2", later)}


def test_a_commit_may_only_check(catalog):
    assert catalog.commit({"a": ABSENT}, {}) is not None


def test_a_version_is_never_used_again(catalog):
    first = catalog.commit({}, {"a": b"x"})
    catalog.commit({}, {}, ["a"])
    assert catalog.commit({"a": ABSENT}, {"a": b"x"}) > first
    assert catalog.commit({"a": first}, {"a": b"y"}) is None


def test_a_scan_takes_its_prefix_literally_and_sorts(catalog):
    keys = ["a_/é", "a_/2", "a_/10", "a_0", "a_", "ab/1", "A_/1"]
    first = catalog.commit({}, dict.fromkeys(keys, b""))
    assert list(catalog.scan("a_/")) == ["a_/10", "a_/2", "a_/é"]
    assert catalog.scan("%") == {}
    later = catalog.commit({}, {"a_/2": b"x"})
    assert list(catalog.versions("a_/").items()) == [
        ("a_/10", first),
        ("a_/2", later),
        ("a_/é", first),
    ]


def test_a_page_begins_after_a_key_and_stays_within_its_prefix(catalog):
    catalog.commit({}, dict.fromkeys(["a", "a/", "a/1", "a/10", "a/2", "a/é", "a0"], b"x"))
    assert list(catalog.page("a/", "", 2)) == ["a/", "a/1"]
    assert list(catalog.page("a/", "a/1", 2)) == ["a/10", "a/2"]
    assert catalog.page("a/", "a/2", 9) == catalog.get_many(["a/é"])
    assert catalog.page("a/", "a/é", 9) == {}


def test_only_a_prefix_deletes_the_keys_that_start_with_it(catalog):
    kept = ["a", "a0", "b/1"]
    catalog.commit({}, dict.fromkeys([*kept, "a/", "a/1", "a/é/2"], b""))
    assert catalog.commit({"a": ABSENT}, {}, [Prefix("a/")]) is None
    assert len(catalog.scan("a/")) == 3
    catalog.commit({}, {"c": b""}, [Prefix("a/"), "b/"])
    assert list(catalog.scan("")) == [*kept, "c"]
    with pytest.raises(ValueError):
        catalog.commit({}, {"a/1": b""}, [Prefix("a/")])


def test_the_limits_are_the_same_everywhere(catalog):
    keys = [str(number) for number in range(MAX_KEYS)]
    value = bytes(LARGEST_COMMIT // MAX_KEYS)
    assert catalog.commit(dict.fromkeys(keys, ABSENT), dict.fromkeys(keys, value))
    assert [entry.value for entry in catalog.scan("").values()] == [value] * MAX_KEYS
    for put, delete in [({"x": b""}, keys), ({"x": b""}, "x"), ({"x": bytes(9 * 2**20)}, [])]:
        with pytest.raises(ValueError):
            catalog.commit({}, put, delete)


def test_a_scan_of_many_pages_sees_one_moment(catalog, monkeypatch):
    monkeypatch.setattr(etcd_catalog, "PAGE_KEYS", 7)
    keys = [f"k/{number:02d}" for number in range(60)]
    catalog.commit({}, dict.fromkeys(keys, b""))
    with ThreadPoolExecutor(1) as pool:
        scans = pool.submit(lambda: [catalog.scan("k/") for _ in range(20)])
        for number in count():
            catalog.commit({}, dict.fromkeys(keys, b"%d" % number))
            if scans.done():
                break
    for scan in scans.result():
        assert list(scan) == keys
        assert len(set(scan.values())) == 1


def test_several_keys_are_got_as_of_one_moment(catalog):
    keys = [f"é{number}" for number in range(MAX_KEYS - 1)]
    assert catalog.get_many([]) == catalog.get_many(keys) == {}
    catalog.commit({}, dict.fromkeys([*keys, "other"], b""))
    with ThreadPoolExecutor(1) as pool:
        reads = pool.submit(lambda: [catalog.get_many(["none", *keys]) for _ in range(20)])
        for number in count():
            catalog.commit({}, dict.fromkeys(keys, b"%d" % number))
            if reads.done():
                break
    for found in reads.result():
        assert (found.keys(), len(set(found.values()))) == (set(keys), 1)
    with pytest.raises(ValueError):
        catalog.get_many([*keys, "x", "y"])


def test_threads_that_race_lose_no_update(catalog):
    with ThreadPoolExecutor(4) as pool:
        won = pool.map(increment, [catalog] * 4, [15] * 4)
    assert sorted(value for values in won for value in values) == list(range(1, 61))


def test_processes_that_race_lose_no_update(catalog_url):
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
        won = pool.map(increment, [catalog_url] * 3, [40] * 3)
    assert sorted(value for values in won for value in values) == list(range(1, 121))
