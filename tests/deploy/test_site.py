"""Which servers a site's file gives each machine."""

from deploy.site import Site
from tests.support.servers import REPOSITORY

EXAMPLE = REPOSITORY / "deploy/site.example.toml"


def test_losing_one_member_leaves_most_gateways_untouched(tmp_path):
    site = Site.read(EXAMPLE)
    asked = [site.launchers(host, tmp_path)["gateway"][-1] for host in site.seaweed.gateways]
    assert asked == [f"--etcd={member}:2379" for member in "abcab"]


def test_each_host_gets_only_its_own_servers(tmp_path):
    site = Site.read(EXAMPLE)
    assert set(site.launchers("b", tmp_path)) == {"etcd", "master", "volume", "gateway"}
    assert set(site.launchers("e", tmp_path)) == {"volume", "gateway"}
    assert not site.launchers("f", tmp_path)
