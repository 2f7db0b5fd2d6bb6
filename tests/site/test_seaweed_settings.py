"""`site prepare` takes back whatever a thief of the keys has set in SeaweedFS."""

import hashlib
import hmac
import json
import os
import time

import httpx
import pytest

from skyfacet.site import seaweed
from skyfacet.store.s3 import S3Store
from tests.support.servers import wait_until
from tests.support.site import RunningSite

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
SETTINGS = {
    "lifecycle": "<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status><Filter/>"
    "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>",
    "encryption": "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>"
    "<SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule>"
    "</ServerSideEncryptionConfiguration>",
    "versioning": VERSIONING,
    "object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>"
    "</ObjectLockConfiguration>",
    "seaweedfs-quota": '{"quota_size": 1, "quota_unit": "B", "quota_enabled": true}',
}


class Thief:
    def __init__(self, running: RunningSite) -> None:
        self.running, self.hosts = running, running.hosts
        self.http = httpx.Client(verify=running.keys.client_context(), trust_env=False, timeout=60)
        self.stores = [
            S3Store("skyfacet", "", [f"https://{host}:5303"], ca=running.keys.ca)
            for host in self.hosts
        ]

    def put(self, host: str, bucket: str, setting: str = "", body: str = "", **more: str) -> None:
        """Send a signed PUT, as any S3 client would."""
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        digest, query = hashlib.sha256(body.encode()).hexdigest(), setting and f"{setting}="
        amz = more | {"content-sha256": digest, "date": now}
        headers = {"host": f"{host}:5303"} | {f"x-amz-{name}": amz[name] for name in amz}
        names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join(["PUT", f"/{bucket}", query, *lines, "", names, digest])
        text = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        key = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
        for part in [*scope.split("/"), text]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}, "
            f"SignedHeaders={names}, Signature={key.hex()}"
        )
        url = f"https://{host}:5303/{bucket}?{query}"
        self.http.put(url, content=body, headers=headers).raise_for_status()

    def set_policy(self, host: str, bucket: str, effect: str) -> None:
        arns = [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"]
        rule = {"Effect": effect, "Principal": "*", "Action": "s3:*", "Resource": arns}
        self.put(host, bucket, "policy", json.dumps({"Version": "2012-10-17", "Statement": [rule]}))

    def shell(self, host: str, command: str) -> None:
        masters = ",".join(f"{each}:5300" for each in self.hosts)
        seaweed._shell(masters, self.running.keys.folder, command, filer=f"{host}:5302")

    def unsigned(self, path: str) -> set[int]:
        return {self.http.get(f"https://{host}:5303/{path}").status_code for host in self.hosts}

    def entry(self, path: str) -> dict:
        return self.http.get(f"https://{self.hosts[0]}:5302/buckets/{path}?metadata=true").json()


@pytest.fixture
def thief(tmp_path, monkeypatch):
    running = RunningSite(tmp_path, "seaweed")
    running.nodes = running.urls = []
    for name, value in running.secrets.items():
        monkeypatch.setenv(name, value)
    with running:
        yield Thief(running)


def test_no_setting_of_a_bucket_outlives_prepare(thief):
    first, second, third = thief.hosts
    thief.stores[0].put("data/early", bytes(9000))
    plain = thief.entry("skyfacet")
    thief.put(first, "skyfacet", "acl", acl="public-read-write")
    for setting, body in SETTINGS.items():
        thief.put(first, "skyfacet", setting, body)
    thief.put(first, "other")
    thief.set_policy(first, "other", "Allow")
    thief.set_policy(second, "skyfacet", "Allow")
    thief.set_policy(third, "skyfacet", "Deny")  # which even the S3 key cannot delete
    wait_until(lambda: 200 in thief.unsigned("skyfacet/data/early"))

    thief.running.run("prepare")
    wait_until(lambda: thief.unsigned("skyfacet/data/early") | thief.unsigned("other") == {403})
    found = thief.entry("skyfacet")
    assert all(found[part] == plain[part] for part in ("Extended", "Content", "Quota", "Mode"))
    assert all(len(store.get("data/early")) == 9000 for store in thief.stores)


def test_no_policy_outlives_the_repair_after_a_restore(thief, monkeypatch):
    monkeypatch.delattr(S3Store, "get")  # no object need be readable until lost names are dropped
    thief.set_policy(thief.hosts[0], "skyfacet", "Allow")
    wait_until(lambda: 200 in thief.unsigned("skyfacet"))
    thief.running.site.store.reconcile(thief.running.keys)
    wait_until(lambda: thief.unsigned("skyfacet") == {403})


def test_no_identity_or_rule_outlives_prepare(thief):
    for host in thief.hosts:
        thief.shell(host, "s3.anonymous.set -bucket skyfacet -access Read,List")
        thief.shell(host, "fs.configure -locationPrefix=/buckets/skyfacet/data/ -ttl=1d -apply")
    wait_until(lambda: thief.unsigned("skyfacet/ready") == {200})

    thief.running.run("prepare")
    wait_until(lambda: thief.unsigned("skyfacet/ready") == {403})
    for number, store in enumerate(thief.stores):
        store.put(f"data/{number}", bytes(9000))
        assert thief.entry(f"skyfacet/data/{number}")["TtlSec"] == 0


def test_what_was_written_under_a_thiefs_versioning_stays_readable(thief):
    store = thief.stores[0]
    store.put("data/early", b"1")
    store.put("data/deleted", b"2")
    thief.put(thief.hosts[0], "skyfacet", "versioning", VERSIONING)
    store.put("data/versioned", b"3")
    store.delete("data/deleted")

    thief.running.run("prepare")
    store.put("data/late", b"4")
    for each in thief.stores:
        found = {key: bytes(each.get(key)) for key in each.keys("data/")}
        assert found == {"data/early": b"1", "data/versioned": b"3", "data/late": b"4"}
    for key in found:
        store.delete(key)
    assert list(store.keys("data/")) == []
    store.put("data/versioned", b"3")
    assert store.get("data/versioned") == b"3"
