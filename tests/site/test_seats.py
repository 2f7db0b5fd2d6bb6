"""However launchers' requests overtake each other, etcd's quorum stays the site's majority."""

import itertools
import random
from base64 import b64decode
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pytest

from skyfacet.catalog.etcd import UNCOPIED
from skyfacet.site.seats import RETIRED, Seat, Seats


class RefusedError(Exception):
    pass


class Etcd:
    """etcd's rules for its members. `meanwhile` runs while each request is on its way."""

    def __init__(self, urls: list[str]) -> None:
        self._ids = map(str, itertools.count())
        self.members = {next(self._ids): {"peerURLs": [url]} for url in urls}
        self.keys: set[str] = set()
        self.meanwhile: Callable[[str], None] = lambda _: None
        self.quorums = {self.quorum}

    @property
    def quorum(self) -> int:
        return sum(not each.get("isLearner") for each in self.members.values()) // 2 + 1

    def call(self, method: str, **request: Any) -> dict[str, Any]:
        self.meanwhile(method)
        step, member = method.rpartition("/")[2], self.members.get(request.get("ID"))
        taken = {url for each in self.members.values() for url in each["peerURLs"]}
        is_taken = not taken.isdisjoint(request.get("peerURLs", ()))
        has_learner = any(each.get("isLearner") for each in self.members.values())
        if is_taken or ("ID" in request and not member) or (step == "add" and has_learner):
            raise RefusedError
        if step == "add":
            self.members[next(self._ids)] = request
        elif step == "update":
            member["peerURLs"] = request["peerURLs"]
        elif step == "promote":
            member["isLearner"] = False
        elif step == "remove":
            del self.members[request["ID"]]
        elif step == "put":
            self.keys.add(request["key"])
        elif step == "deleterange":
            self.keys.discard(request["key"])
        self.quorums.add(self.quorum)
        members = [each | {"ID": number} for number, each in self.members.items()]
        return {"members": members, "kvs": [{"key": key} for key in self.keys]}


def site_of(size: int, voters: int = 0) -> tuple[Etcd, Seats, list[str]]:
    urls = list("abcdefg"[:size])
    etcd = Etcd(urls[: voters or size])
    return etcd, Seats(etcd.call, urls), urls


def rejoin(seats: Seats, url: str) -> None:
    assert seats.vacate(url)
    seats.add_learner(url)
    seats.promote(seats.by_url()[url].id)
    seats.tidy()


@pytest.mark.parametrize("size", [3, 4, 5, 7])
def test_no_order_of_requests_lowers_the_quorum(size):
    draw = random.Random(size)

    def anything(_: str = "") -> None:
        url = draw.choice(urls)
        with suppress(RefusedError):
            learner = next((each for each in seats.by_url().values() if each.is_learner), None)
            steps = [seats.tidy, lambda: seats.vacate(url), lambda: seats.add_learner(url)]
            if learner:
                steps += [lambda: seats.evict(learner), lambda: seats.promote(learner.id)]
            draw.choice(steps)()

    for _ in range(300):
        etcd, seats, urls = site_of(size)
        etcd.meanwhile = lambda _: anything() if draw.random() < 0.2 else None
        for _ in range(40):
            anything()
        assert min(etcd.quorums) == size // 2 + 1


def test_an_eviction_that_arrives_after_the_promotion_lowers_no_quorum():
    etcd, seats, _ = site_of(5)
    assert seats.vacate("e") and seats.vacate("d")
    seats.add_learner("e")
    learner: Seat = seats.by_url()["e"]

    def catch_up(method: str) -> None:
        if method.endswith("remove"):
            etcd.meanwhile = lambda _: None
            seats.promote(learner.id)
            seats.tidy()

    etcd.meanwhile = catch_up
    seats.evict(learner)
    assert "e" not in seats.by_url() and etcd.quorums == {3}


def test_an_eviction_that_finds_a_voter_leaves_it_counted():
    etcd, seats, urls = site_of(5)
    for url in "ab":
        seats.evict(seats.by_url()[url]._replace(is_learner=True))
    rejoin(seats, "c")
    assert sorted(seats.by_url()) == urls and etcd.quorums == {3}


@pytest.mark.parametrize(("size", "lost"), [(3, "a"), (4, "a"), (5, "ab")])
def test_members_are_replaced_with_no_change_in_the_quorum(size, lost):
    etcd, seats, urls = site_of(size)
    assert all(map(seats.vacate, lost))
    for url in lost:
        rejoin(seats, url)
    assert sorted(seats.by_url()) == urls and etcd.quorums == {size // 2 + 1}


def test_no_earlier_list_of_members_could_give_an_empty_disk_a_seat_that_still_votes():
    etcd, seats, _ = site_of(5)
    lists = []
    etcd.meanwhile = lambda _: lists.append(
        {url: number for number, each in etcd.members.items() for url in each["peerURLs"]}
    )
    assert seats.vacate("e") and seats.vacate("d")
    addresses = set(seats.add_learner("d"))
    ids = {each["d"] for each in lists if each.keys() == addresses}
    assert RETIRED in addresses and seats.by_url()[RETIRED].id not in ids


def test_a_site_file_that_names_too_few_members_lowers_no_quorum():
    etcd, _, urls = site_of(5)
    stale = Seats(etcd.call, urls[:3])
    assert Seats(etcd.call, urls).vacate("e") and Seats(etcd.call, urls).vacate("d")
    assert RETIRED in stale.by_url() and etcd.quorums == {3}


def test_a_restored_catalog_opens_once_a_commit_needs_most_of_the_site():
    etcd, seats, urls = site_of(5, voters=1)
    seats.close_until_copied()
    for url in urls[1:]:
        rejoin(seats, url)
        assert (UNCOPIED in map(b64decode, etcd.keys)) == (etcd.quorum < 3)
