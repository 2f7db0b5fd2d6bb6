"""Which servers a site's file gives each machine."""

import shutil
from functools import partial
from itertools import product

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skyfacet.cli.cluster import node
from skyfacet.cli.site import TEMPLATES, init, keys, status
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.site import ceph_keys, secrets_file
from skyfacet.site.description import Server, Site
from tests.support.servers import reserve_port

EXAMPLE = TEMPLATES / "site.toml"


def test_each_host_gets_only_its_own_servers(tmp_path):
    site = Site.read(EXAMPLE)
    assert set(site.launchers("b", tmp_path)) == {"etcd", "monitor", "manager", "osd", "watch"}
    assert set(site.launchers("f", tmp_path)) == {"osd", "watch"}
    assert not site.launchers("g", tmp_path)


def test_a_file_that_names_seaweedfs_is_told_to_copy_the_store(tmp_path):
    (file := tmp_path / "site.toml").write_text('members = ["a"]\n[seaweed]\nmasters = ["a"]\n')
    with pytest.raises(BadInputError, match="copy the store"):
        Site.read(file)


@pytest.mark.parametrize("redundancy", ["1", "2", "4+1", "4+2", "6", "three"])
def test_redundancy_that_is_unsafe_or_needs_more_machines_is_refused(tmp_path, redundancy):
    file = tmp_path / "site.toml"
    file.write_text(EXAMPLE.read_text().replace('redundancy = "3"', f'redundancy = "{redundancy}"'))
    with pytest.raises(BadInputError, match="redundancy"):
        Site.read(file)


def test_making_keys_again_renews_the_certificate_and_replaces_only_what_was_deleted(tmp_path):
    init(tmp_path)
    file = tmp_path / "site.toml"
    with pytest.raises(BadInputError, match="not empty"):
        init(tmp_path)
    keys(file)
    tls = Site.read(file).tls
    ca, key, before = tls.ca.read_bytes(), tls.key.read_bytes(), secrets_file.read(tls)
    path = secrets_file.path_of(tls)
    path.write_text(path.read_text().replace(f"SKYFACET_TOKEN={before['SKYFACET_TOKEN']}\n", ""))
    keys(file)
    after = secrets_file.read(tls)
    assert [name for name in before if before[name] != after[name]] == ["SKYFACET_TOKEN"]
    assert tls.key.read_bytes() != key
    old_ca = x509.load_pem_x509_certificate(ca)
    x509.load_pem_x509_certificate(tls.certificate.read_bytes()).verify_directly_issued_by(old_ca)

    whole = path.read_text()
    commands = partial(keys, file), partial(node, "catalog", "store", tls_key=tls.key)
    for command, lost in product(commands, (40, 49)):
        path.write_text(whole[:-lost])
        with pytest.raises(BadInputError, match="secrets is cut short"):
            command()
    path.write_text(whole.strip())
    keys(file)

    (tmp_path / "authority.key").unlink()
    with pytest.raises(BadInputError, match="bring it back"):
        keys(file)
    tls.key.chmod(0o644)
    with pytest.raises(BadInputError, match="Every user can read"):
        status(file)


def test_an_authority_that_was_replaced_cannot_come_back_with_a_renewal(tmp_path):
    init(tmp_path)
    keys(file := tmp_path / "site.toml")
    leaked, folder = (tmp_path / "authority.key").rename(tmp_path / "leaked"), tmp_path / "keys"
    shutil.rmtree(folder)
    keys(file)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    with pytest.raises(BadInputError, match="is not the key of"):
        keys(file, leaked)
    assert {path: path.read_bytes() for path in folder.iterdir()} == before
    (folder / "ca.pem").write_bytes(b"")
    with pytest.raises(BadInputError, match="is not the key of"):
        keys(file, leaked)


@pytest.mark.parametrize("damage", ["emptied", "cut short", "encrypted", "of another kind"])
def test_an_authoritys_key_that_cannot_be_used_is_refused_and_kept(tmp_path, damage):
    init(tmp_path)
    keys(file := tmp_path / "site.toml")
    authority, key = tmp_path / "authority.key", Ed25519PrivateKey.generate()
    pem = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    damaged = {
        "emptied": b"",
        "cut short": authority.read_bytes()[:100],
        "encrypted": key.private_bytes(*pem, serialization.BestAvailableEncryption(b"word")),
        "of another kind": key.private_bytes(*pem, serialization.NoEncryption()),
    }
    authority.write_bytes(damaged[damage])
    before = {path: path.read_bytes() for path in (authority, *(tmp_path / "keys").iterdir())}
    with pytest.raises(BadInputError, match="is not an authority's key"):
        keys(file)
    assert {path: path.read_bytes() for path in before} == before


def test_the_keys_of_cephs_administrator_are_replaced_only_with_all_the_others(tmp_path):
    init(tmp_path)
    keys(file := tmp_path / "site.toml")
    tls = Site.read(file).tls
    admin = ceph_keys.admin_keyring(tls)
    before, certificate = admin.read_text(), tls.certificate.read_bytes()
    admin.unlink()
    with pytest.raises(BadInputError, match="copy it from a storage machine"):
        keys(file)
    assert not admin.exists() and tls.certificate.read_bytes() == certificate
    admin.write_text(before)
    keys(file)
    assert admin.read_text() == before
    tls.ca.unlink()
    keys(file)
    assert admin.read_text() != before


def test_serve_starts_nothing_for_another_machine_or_for_a_second_time(tmp_path, monkeypatch):
    here, elsewhere = "127.0.0.1", "192.0.2.1"
    site, started = Site([here, elsewhere], etcd_port=reserve_port()), []

    def serve(host: str, folder: str) -> None:
        site.serve(host, tmp_path / folder, bootstrap=False, trust_disk=False)

    def start_and_serve_again(server: Server, *_: str) -> None:
        started.append(server.role)
        if len(started) == 1:
            with pytest.raises(ConflictError, match="already running"):
                serve(here, "second")
        raise KeyboardInterrupt

    monkeypatch.setattr(Server, "keep_running", start_and_serve_again)
    with pytest.raises(BadInputError, match="not an address of this machine"):
        serve(elsewhere, "other")
    serve(here, "first")
    assert started == ["etcd"] and [path.name for path in tmp_path.iterdir()] == ["first"]
