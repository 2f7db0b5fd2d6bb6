from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from skyfacet.workers.read_ahead import ChunkPrefetcher


class CacheKey:
    """One reader, which notes the chunks that it is asked for."""

    def __init__(self, readers: ThreadPoolExecutor) -> None:
        self._readers, self._begun = readers, list[int]()
        self.ahead = ChunkPrefetcher(readers, 50)

    def read(self, index: int) -> int:
        self._begun.append(index)
        return index

    def begun(self) -> list[int]:
        return self._readers.submit(self._begun.copy).result()


@pytest.fixture
def cache_key() -> Iterator[CacheKey]:
    with ThreadPoolExecutor(1) as readers:
        yield CacheKey(readers)


def tens(*indices: int) -> list[tuple[int, int]]:
    return [(index, 10) for index in indices]


def test_reading_runs_on_into_the_next_unit_as_far_as_there_is_room(cache_key: CacheKey) -> None:
    with (
        cache_key.ahead.reading(cache_key.read, tens(0, 1, 2)) as first,
        cache_key.ahead.reading(cache_key.read, tens(*range(3, 9))) as second,
    ):
        assert cache_key.begun() == [0, 1, 2, 3]
        assert [read.result() for read in first] == [0, 1, 2]
        assert cache_key.begun() == [0, 1, 2, 3, 4, 5, 6]
        assert [read.result() for read in second] == [3, 4, 5, 6, 7, 8]


def test_a_unit_that_overtakes_or_is_oversized_still_gets_its_chunks(cache_key: CacheKey) -> None:
    with (
        cache_key.ahead.reading(cache_key.read, tens(*range(9))),
        cache_key.ahead.reading(cache_key.read, [(20, 10), (21, 500)]) as second,
    ):
        assert [read.result() for read in second] == [20, 21]
        assert cache_key.begun() == [0, 1, 2, 3, 20, 21]


def test_a_unit_that_fails_gives_back_all_its_room(cache_key: CacheKey) -> None:
    with (
        pytest.raises(ZeroDivisionError),
        cache_key.ahead.reading(lambda i: 1 / i, tens(0, 1)) as reads,
    ):
        next(reads).result()
    with cache_key.ahead.reading(cache_key.read, tens(*range(9))):
        assert cache_key.begun() == [0, 1, 2, 3]


def test_chunks_in_memory_are_left_until_they_are_wanted(cache_key: CacheKey) -> None:
    with cache_key.ahead.reading(cache_key.read, tens(0, 1, 2, 3), lambda i: i != 2) as reads:
        assert cache_key.begun() == [2]
        assert next(reads).result() == 0 and cache_key.begun() == [2, 0]
        assert [read.result() for read in reads] == [1, 2, 3]
