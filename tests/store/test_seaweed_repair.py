"""A repair of SeaweedFS succeeds only once every object has its copies, and deletes no last one."""

import os
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest

from skyfacet.site import seaweed, seaweed_copies
from skyfacet.state.backends import open_store
from skyfacet.store import write
from tests.support.servers import Seaweed, Server, wait_until


@pytest.fixture
def cluster(tmp_path, request) -> Iterator[Seaweed]:
    with Seaweed(tmp_path, volumes=getattr(request, "param", 3)) as cluster:
        yield cluster


def fill(cluster: Seaweed, count: int = 40) -> list[str]:
    store = open_store(cluster.url)
    return [write(store, f"objects/{uuid.uuid4()}", os.urandom(10_000)).key for _ in range(count)]


def address(server: Server) -> str:
    return str(server.arguments[3])


def volume_files(server: Server) -> dict[int, Path]:
    found = server.directory.glob("*skyfacet_*.dat")
    return {int(file.stem.rpartition("_")[2]): file for file in found}


def copies_on_disk(cluster: Seaweed, keys: list[str]) -> set[int]:
    """Count the disks that have each object's bytes, without asking any volume server."""
    store = open_store(cluster.url)
    disks = [b"".join(map(Path.read_bytes, volume_files(at).values())) for at in cluster.volumes]
    return {sum(data in disk for disk in disks) for data in (bytes(store.get(k)) for k in keys)}


def shell(cluster: Seaweed, *commands: str) -> None:
    seaweed._shell(cluster.masters, cluster.keys.folder, "lock", *commands, "unlock")


def repair(cluster: Seaweed) -> None:
    seaweed.repair(cluster.filers[0], cluster.masters, cluster.keys.folder, copies=2)


def start_again(cluster: Seaweed, *servers: Server) -> None:
    wait_until(lambda: cluster.volume_servers_known() == len(cluster.volumes) - len(servers))
    for server in servers:
        server.start()
    cluster.wait_until_whole()


def test_a_read_only_copy_that_is_behind_is_replaced(cluster):
    keys = fill(cluster)
    behind = max(cluster.volumes, key=lambda server: len(volume_files(server)))
    with behind.rolled_back():
        keys += fill(cluster)
    start_again(cluster, behind)
    mark = f"volume.mark -readonly -node {address(behind)} -volumeId"
    shell(cluster, *(f"{mark} {number}" for number in volume_files(behind)))
    repair(cluster)
    assert copies_on_disk(cluster, keys) == {2}


def test_a_third_copy_is_removed(cluster):
    keys = fill(cluster)
    away = max(cluster.volumes, key=lambda server: len(volume_files(server)))
    away.kill()
    wait_until(lambda: cluster.volume_servers_known() == 2)
    repair(cluster)
    keys += fill(cluster)
    start_again(cluster, away)
    repair(cluster)
    assert copies_on_disk(cluster, keys) == {2}


@pytest.mark.parametrize("cluster", [3, 4], indirect=True)
def test_the_only_sound_copy_is_kept_after_a_flipped_bit_was_copied(cluster):
    data = os.urandom(2 * 2**20)  # of which a server checks nothing for a HEAD
    write(open_store(cluster.url), "large", data)
    places = {
        file: server
        for server in sorted(cluster.volumes, key=address)
        for file in volume_files(server).values()
        if data in file.read_bytes()
    }
    rotten, sound = places
    with rotten.open("r+b") as disk:
        disk.seek(rotten.read_bytes().index(data) + 1000)
        disk.write(bytes([data[1000] ^ 1]))
    places[sound].kill()
    wait_until(lambda: cluster.volume_servers_known() == len(cluster.volumes) - 1)
    repair(cluster)
    start_again(cluster, places[sound])
    if len(cluster.volumes) == 3:  # none is free to take a second sound copy
        with pytest.raises(RuntimeError, match="still lack a copy"):
            repair(cluster)
        assert data in sound.read_bytes()
    else:
        repair(cluster)
        copies = (volume_files(server).values() for server in cluster.volumes)
        assert sum(data in file.read_bytes() for files in copies for file in files) == 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/seaweed-repair-deletes-the-only-sound-copy.md",
)
def test_the_survey_of_a_status_finds_a_flipped_bit(cluster):
    write(open_store(cluster.url), "large", data := os.urandom(2 * 2**20))
    files = (file for server in cluster.volumes for file in volume_files(server).values())
    rotten = next(file for file in files if data in file.read_bytes())
    with rotten.open("r+b") as disk:
        disk.seek(rotten.read_bytes().index(data) + 1000)
        disk.write(bytes([data[1000] ^ 1]))
    with seaweed_copies.client(cluster.keys, 60) as http:
        found = seaweed_copies.survey(http, cluster.filers[0], list(map(address, cluster.volumes)))
    assert any(volume.lacking for volume in found.values())


def split_a_volume(cluster: Seaweed) -> int:
    """Return a volume of which each server has a read-only copy, and none has all the objects."""
    fill(cluster)
    source = max(cluster.volumes, key=lambda server: len(volume_files(server)))
    number, file = max(volume_files(source).items(), key=lambda item: item[1].stat().st_size)
    [third] = [server for server in cluster.volumes if number not in volume_files(server)]
    pair = [server for server in cluster.volumes if server is not third]
    third.kill()
    for part in source.directory.glob(f"{file.stem}.*"):
        shutil.copy(part, third.directory)
    for server in pair:  # their volume of that number begins again
        server.kill()
        os.truncate(server.directory / file.name, 8)
        os.truncate(server.directory / f"{file.stem}.idx", 0)
    wait_until(lambda: cluster.volume_servers_known() == 0)
    for server in pair:
        server.start()
    wait_until(lambda: cluster.volume_servers_known() == 2)
    while file.stat().st_size == 8:
        fill(cluster, 5)
    start_again(cluster, third)
    mark = f"volume.mark -readonly -volumeId {number} -node"
    shell(cluster, *(f"{mark} {address(server)}" for server in cluster.volumes))
    return number


def test_no_copy_is_deleted_while_each_has_objects_that_another_lacks(cluster):
    number = split_a_volume(cluster)
    with pytest.raises(RuntimeError, match=rf"No one server gives .* \[{number}\]"):
        repair(cluster)
    assert all(number in volume_files(server) for server in cluster.volumes)


@pytest.mark.xfail(
    strict=True,
    raises=RuntimeError,
    reason="journal/bugs/seaweed-repair-deletes-the-current-copies.md",
)
def test_copies_that_each_lack_objects_are_merged(cluster):
    split_a_volume(cluster)
    repair(cluster)


def test_an_object_that_is_being_deleted_is_not_taken_for_a_lost_copy(cluster, monkeypatch):
    keys, servers = fill(cluster, 5), list(map(address, cluster.volumes))
    with seaweed_copies.client(cluster.keys, 60) as http:
        listed = list(seaweed_copies.files(http, f"https://{cluster.filers[0]}", "/buckets"))
        [entry] = [each for each in listed if each["FullPath"].endswith(keys[0])]
        [chunk] = entry["chunks"]
        number = chunk["fid"]["volume_id"]
        first = min(seaweed_copies.holdings(http, servers)[number])
        http.delete(f"https://{first}/{chunk['file_id']}?type=replicate").raise_for_status()
        assert seaweed_copies.survey(http, cluster.filers[0], servers)[number].lacking == {first: 1}

        name = f"https://{cluster.filers[0]}{entry['FullPath']}"
        http.delete(name, params={"skipChunkDeletion": "true"}).raise_for_status()
        monkeypatch.setattr(seaweed_copies, "files", lambda *_: listed)
        assert not seaweed_copies.survey(http, cluster.filers[0], servers)[number].lacking


@pytest.mark.parametrize("at_first", [[], ["a"]])
@pytest.mark.parametrize("whole", [["a", "b"], ["a"]])
def test_a_volume_that_is_made_during_a_survey_is_surveyed_too(at_first, whole):
    holders = set(at_first)
    entry = {"Mode": 0, "FullPath": "/buckets/skyfacet/new"}
    entry["chunks"] = [{"fid": {"volume_id": 7}, "file_id": "7,01"}]

    def answer(request: httpx.Request) -> httpx.Response:
        host, path = request.url.host, request.url.path
        if path == "/status":
            return httpx.Response(200, json={"Volumes": [{"Id": 7}] * (host in holders)})
        if path == "/buckets/":
            holders.update("ab")
            return httpx.Response(200, json={"Entries": [entry], "ShouldDisplayLoadMore": False})
        return httpx.Response(200 if host in ("filer", *whole) else 404, json=entry)

    with httpx.Client(transport=httpx.MockTransport(answer)) as http:
        volume = seaweed_copies.survey(http, "filer", ["a", "b", "c"])[7]
    assert (volume.servers, volume.whole) == ({"a", "b"}, whole)


def test_a_folder_that_cannot_be_listed_is_not_taken_for_empty():
    def answer(request: httpx.Request) -> httpx.Response:
        exists = request.url.path == "/ailing" and "metadata" in request.url.params
        return httpx.Response(200 if exists else 404, json={})

    with httpx.Client(transport=httpx.MockTransport(answer)) as http:
        assert not list(seaweed_copies.files(http, "https://filer", "/gone"))
        with pytest.raises(httpx.HTTPStatusError):
            list(seaweed_copies.files(http, "https://filer", "/ailing"))
