"""No rack holds two copies of an object, or half of the members or the monitors."""

import re
import subprocess
from collections import Counter
from pathlib import Path

import msgspec
import pytest

from skyfacet.errors import BadInputError
from skyfacet.site import layout
from skyfacet.site.ceph_racks import with_racks
from skyfacet.site.description import Site

CODED_RULE = """rule coded {
\tid 1
\ttype erasure
\tmin_size 3
\tmax_size 6
\tstep set_chooseleaf_tries 5
\tstep set_choose_tries 100
\tstep take default
\tstep chooseleaf indep 0 type host
\tstep emit
}
"""
FOUR_RACKS = {"r1": ["a", "e"], "r2": ["b", "f"], "r3": ["c"], "r4": ["d"]}


def read(folder: Path, racks=None, members="abc", monitors="abc", osds="abcdef", **ceph) -> Site:
    ceph |= {"monitors": list(monitors), "osds": list(osds), "disk_gb": 2}
    tables = {"members": list(members), "ceph": ceph} | ({"racks": racks} if racks else {})
    (folder / "site.toml").write_bytes(msgspec.toml.encode(tables))
    return Site.read(folder / "site.toml")


def crushtool(folder: Path, words: str) -> str:
    command = ["crushtool", *words.split()]
    return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout


def flat_map(folder: Path, hosts: int) -> bytes:
    """The map of a site without racks: host N holds osd.N. Rule 0 has copies, and 1 a code."""
    crushtool(folder, f"-o map --build --num_osds {hosts} host straw2 1 root straw2 0")
    text = crushtool(folder, "-d map").replace("root root {", "root default {")
    text = text.replace("take root", "take default").replace(
        "type 2 root", "type 2 rack\ntype 3 root"
    )
    (folder / "text").write_text(text + CODED_RULE)
    crushtool(folder, "-c text -o map")
    return (folder / "map").read_bytes()


def placements(folder: Path, crush_map: bytes, rule: int, width: int) -> list[list[int]]:
    (folder / "map").write_bytes(crush_map)
    words = f"-i map --test --show-mappings --rule {rule} --num-rep {width} --min-x 0 --max-x 16383"
    found = re.findall(r"\[([\d,]+)\]", crushtool(folder, words))
    assert len(found) == 16384
    return [list(map(int, each.split(","))) for each in found]


@pytest.mark.parametrize(
    ("hosts", "rule", "width"),
    [(500, 0, 3), (500, 0, 4), (500, 1, 6), (125, 0, 4), (205, 1, 6)],
    ids=["copies", "index", "4+2", "a small fourth rack", "a small sixth rack"],
)
def test_crushtool_finds_each_copy_in_another_rack(tmp_path, hosts, rule, width):
    def share_a_rack(groups: list[list[int]]) -> int:
        return sum(len({osd // 40 for osd in osds if osd < hosts}) < width for osds in groups)

    flat = flat_map(tmp_path, hosts)
    racks = {f"host{number}": f"rack-{number // 40}" for number in range(hosts)}
    racked = with_racks(flat, racks)
    groups = placements(tmp_path, racked, rule, width)
    assert share_a_rack(placements(tmp_path, flat, rule, width)) > 3000
    assert share_a_rack(groups) == 0
    assert placements(tmp_path, with_racks(racked, racks), rule, width) == groups
    if hosts == 500:
        loads, mean = Counter(osd for osds in groups for osd in osds), len(groups) * width / hosts
        assert len(loads) == hosts and max(loads.values()) < 1.5 * mean


def test_a_machine_that_is_being_removed_stays_in_its_rack(tmp_path):
    racks = {f"host{number}": f"rack-{number % 4}" for number in range(12)}
    racked = with_racks(flat_map(tmp_path, 12), racks)
    del racks["host5"]
    assert with_racks(racked, racks) == racked


@pytest.mark.parametrize(
    ("settings", "complaint"),
    [
        ({"members": "a"}, "at least three members"),
        ({"monitors": "ab"}, "at least three monitors"),
        ({"members": "aab"}, "members only once"),
        ({"osds": [f"m{number}" for number in range(18)]}, "over 20 machines"),
        ({"racks": FOUR_RACKS, "members": "aeb"}, "half of the members in the rack r1"),
        ({"racks": FOUR_RACKS, "monitors": "abfc"}, "half of the monitors in the rack r2"),
        ({"racks": {"r1": list("abc"), "r2": list("def")}}, "list every machine in one rack"),
        ({"racks": FOUR_RACKS, "osds": "abcdeg"}, "List g once"),
        ({"racks": FOUR_RACKS | {"r5": ["a"]}}, "List a once"),
        ({"racks": FOUR_RACKS | {"r5": []}}, "machines of the rack r5"),
        ({"racks": FOUR_RACKS | {"row 5": ["g"]}}, "Name the rack with"),
        ({"racks": FOUR_RACKS, "redundancy": "4+2"}, "at least 7 racks"),
        ({"racks": FOUR_RACKS, "osds": "abef"}, "at least 4 racks"),
    ],
)
def test_a_site_that_one_disk_or_rack_could_harm_is_refused(tmp_path, settings, complaint):
    with pytest.raises(BadInputError, match=complaint):
        read(tmp_path, **settings)


def test_a_site_says_what_it_survives(tmp_path):
    assert layout.survival(read(tmp_path, FOUR_RACKS), True).endswith("any one rack.")
    assert layout.survival(read(tmp_path), True).endswith("any one machine, but not of a rack.")
    many = [*"abc", *(f"m{number}" for number in range(40))]
    site = read(tmp_path, {"only": many}, osds=many)
    assert layout.survival(site, True).endswith("but not of a rack.") and not site.ceph.racks


@pytest.mark.parametrize(
    ("settings", "spare"),
    [
        ({"osds": "abc"}, "machine"),
        ({"redundancy": "4+2"}, "machine"),
        ({"racks": FOUR_RACKS, "osds": "abcef"}, "rack"),
    ],
)
def test_a_site_without_a_spare_may_be_read_but_not_founded(tmp_path, settings, spare):
    site = read(tmp_path, **settings)
    with pytest.raises(BadInputError, match=f"no spare {spare}"):
        site.serve("a", tmp_path / "disk", bootstrap=True, trust_disk=False)
    assert not (tmp_path / "disk").exists()
