"""Which servers a site's file gives each machine."""

import re

import pytest
import typer

from deploy.site import Site
from tests.support.servers import REPOSITORY

EXAMPLE = REPOSITORY / "deploy/site.example.toml"


@pytest.fixture
def with_seaweed(tmp_path) -> Site:
    """The example, with the table that it offers in Ceph's place."""
    text, file = EXAMPLE.read_text(), tmp_path / "site.toml"
    table = text[text.index("# [seaweed]") :]
    file.write_text(text[: text.index("[ceph]")] + re.sub("(?m)^# ", "", table))
    return Site.read(file)


def test_losing_one_member_leaves_most_gateways_untouched(tmp_path, with_seaweed):
    site = with_seaweed
    asked = [site.launchers(host, tmp_path)["gateway"][-1] for host in site.seaweed.gateways]
    assert asked == [f"--etcd={member}:2379" for member in "abcab"]


def test_each_host_gets_only_its_own_servers(tmp_path, with_seaweed):
    site = Site.read(EXAMPLE)
    assert set(site.launchers("b", tmp_path)) == {"etcd", "monitor", "manager", "osd", "watch"}
    assert set(site.launchers("e", tmp_path)) == {"osd", "watch"}
    assert not site.launchers("f", tmp_path)
    site = with_seaweed
    assert set(site.launchers("b", tmp_path)) == {"etcd", "master", "volume", "gateway"}
    assert set(site.launchers("e", tmp_path)) == {"volume", "gateway"}
    assert not site.launchers("f", tmp_path)


@pytest.mark.parametrize("redundancy", ["1", "2", "4+1", "4+2", "6", "three"])
def test_redundancy_that_is_unsafe_or_needs_more_machines_is_refused(tmp_path, redundancy):
    file = tmp_path / "site.toml"
    file.write_text(EXAMPLE.read_text().replace('redundancy = "3"', f'redundancy = "{redundancy}"'))
    with pytest.raises(typer.BadParameter, match="redundancy"):
        Site.read(file)
