"""The nodes' key and every ticket are of the sound kind, wherever Ceph has it."""

import os
from unittest.mock import Mock

import pytest

from skyfacet.errors import BadInputError
from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_keys
from skyfacet.site.ceph_site import _cipher_of_tickets, _set_in_map, _use_sound_keys
from skyfacet.state.backends import open_store
from tests.support.ceph import Ceph
from tests.support.servers import wait_until


def keys_made_beside(usage: str, tmp_path, monkeypatch) -> Keys:
    (tool := tmp_path / "ceph-authtool").write_text(f"#!/bin/sh\necho '{usage}'\n")
    tool.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    ceph_keys.complete(keys := Keys(tmp_path))
    return keys


@pytest.mark.parametrize("usage", ["--gen-key", "--gen-key --key-type"])
def test_the_nodes_key_is_of_the_sound_kind_if_this_release_has_it(tmp_path, monkeypatch, usage):
    keys = keys_made_beside(usage, tmp_path, monkeypatch)
    assert ceph_keys.is_node_key_sound(keys) == ("--key-type" in usage)


def test_a_key_that_the_monitors_are_too_old_for_is_refused(tmp_path, monkeypatch):
    keys = keys_made_beside("--key-type", tmp_path, monkeypatch)
    with pytest.raises(BadInputError, match="too old"):
        _use_sound_keys(Mock(monitor_command=lambda _: {}), keys)


@pytest.mark.skipif(not ceph_keys.has_sound_kind(), reason="This Ceph has only the older kind.")
def test_a_site_is_founded_on_the_sound_kind_and_an_earlier_one_goes_over_to_it(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph:
        assert _cipher_of_tickets(ceph.admin) == "aes256k" and not ceph.site.advice(ceph.keys)
        open_store(ceph.url).put("kept", bytes(9000))
        keyring = ceph_keys.node_keyring(ceph.keys)
        keyring.write_text(ceph_keys.section("client.skyfacet", ceph_keys.new_secret()))
        ceph.site.prepare(ceph.keys)
        for name in reversed(ceph_keys.CIPHERS):
            wait_until(lambda: _set_in_map(ceph.admin, name, "aes"))  # noqa: B023
        assert "a safer kind of key" in str(ceph.site.advice(ceph.keys))
        keyring.unlink()
        ceph.site.make_keys(ceph.keys)
        ceph.site.prepare(ceph.keys)
        assert _cipher_of_tickets(ceph.admin) == "aes256k" and not ceph.site.advice(ceph.keys)
        wait_until(lambda: len(open_store(ceph.url_of("")).get("kept")) == 9000)
