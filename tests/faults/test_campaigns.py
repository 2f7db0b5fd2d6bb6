"""The share of the campaigns that every test run includes. `make chaos` runs far more."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults import sandbox
from tests.faults.aiming import Targets
from tests.faults.checker import Verdict
from tests.faults.claims import claims_of, held_to
from tests.faults.clusters import Setup
from tests.faults.load import AuditUsers
from tests.support.servers import REPOSITORY

SMALL_MACHINE = len(os.sched_getaffinity(0)) < 8


def campaign(folder: Path, cluster: str, seed: int, kinds: list[str], *flags: str) -> Verdict:
    """Each kind once, by the command itself, which makes its own sandbox.

    So few faults may miss any one kind of run, so each test says what evidence it needs.
    """
    options = {"cluster": cluster, "seed": seed, "only": ",".join(kinds), "faults": len(kinds)}
    options |= {"users": 2 if SMALL_MACHINE else 3, "rest": 1, "out": folder}
    command = [sys.executable, "-m", "tests.faults", "campaign", "--no-audit", "--no-claims"]
    command += flags
    command += [f"--{name}={value}" for name, value in options.items()]
    outcome = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE)
    assert outcome.stdout, "The campaign broke down before its verdict."
    return Verdict(**json.loads(outcome.stdout))


def assert_promises_kept(verdict: Verdict, kinds: list[str]) -> None:
    assert verdict.violations == {}
    assert len(verdict.faults) > len(kinds) / 2  # a trap may wait in vain
    for evidence in ("inverts complete", "predicts complete", "progress held against the store"):
        assert verdict.evidence[evidence] > 0


def test_a_local_cluster_keeps_the_promises(tmp_path: Path) -> None:
    kinds = ["kill-facet-worker", "kill-gridder", "restart-cluster", "damage-checkpoints"]
    if not SMALL_MACHINE:
        kinds += ["kill-head", "pause-api", "crash-after-ingest-put", "crash-after-tile-put"]
    assert_promises_kept(campaign(tmp_path, "up", 1, kinds), kinds)


def test_a_cluster_of_separate_hosts_keeps_the_promises(tmp_path: Path) -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    kinds = ["isolate-node", "kill-etcd-quorum", "unmount-store", "crash-after-checkpoint-commit"]
    if not SMALL_MACHINE:
        kinds += ["cut-workers", "fill-store", "damage-chunk", "pause-before-receipt-commit"]
    assert_promises_kept(campaign(tmp_path, "directory", 2, kinds), kinds)


def test_the_links_between_workers_may_fail_in_any_way(tmp_path: Path) -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    kinds = ["stop-reading", "half-open-links", "cut-workers-one-way", "reuse-port"]
    assert_promises_kept(campaign(tmp_path, "directory", 7, kinds), kinds)


def test_a_cluster_on_ceph_keeps_the_promises(tmp_path: Path) -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    kinds = ["isolate-store-server", "empty-volume-disk", "crash-after-ingest-put"]
    if not SMALL_MACHINE:
        kinds += ["pause-store-server", "restart-everything"]
    assert_promises_kept(campaign(tmp_path, "ceph", 5, kinds), kinds)


def test_a_cluster_on_s3_keeps_the_promises(tmp_path: Path) -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    kinds = ["kill-store-server", "isolate-gateways", "crash-after-ingest-put"]
    assert_promises_kept(campaign(tmp_path, "s3", 6, kinds), kinds)


def test_a_campaign_fails_if_it_never_met_what_it_claims_to_test() -> None:
    claims = claims_of(Setup(vast=True), AuditUsers(mosaickers=1))
    verdict = Verdict({}, dict.fromkeys(claims, 1), {})
    assert held_to(claims, verdict) == verdict
    for missed in ("audit: mosaics that outlasted a fault", "audit: sharded steps seen part saved"):
        lacking = Verdict({}, verdict.evidence | {missed: 0}, {})
        [[problem]] = held_to(claims, lacking).violations.values()
        assert missed in problem


@pytest.mark.parametrize("end", ["complete", "cancelled"])
@pytest.mark.parametrize("is_struck", [False, True])
def test_faults_are_aimed_at_a_feature_until_a_run_with_it_has_outlasted_one(end, is_struck):
    targets, http = Targets(["mosaics"]), {"event": "http", "status": 200, "path": "/runs/a"}
    targets.note({"event": "fault", "start": 0, "end": 1})
    targets.note(http | {"method": "PUT", "sent": {"kind": "mosaic"}})
    targets.note(http | {"method": "GET", "end": 2, "answer": {"state": "running"}})
    if is_struck:
        targets.note({"event": "fault", "start": 3, "end": 4})
    assert targets.is_one_running() != is_struck
    for now, state in (5, "running"), (6, end):
        targets.note(http | {"method": "GET", "end": now, "answer": {"state": state}})
    assert not targets.is_one_running()
    assert (not targets.unmet) == (is_struck and end == "complete")


def test_a_site_gains_racks_and_then_loses_one(tmp_path: Path) -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.faults.racks", f"--founder={sys.executable}"]
    command += ["--machines=6", "--nodes=2", "--losses=1", "--no-audit", f"--out={tmp_path}"]
    verdict = Verdict(**json.loads(subprocess.check_output(command, cwd=REPOSITORY)))
    assert_promises_kept(verdict, ["gain-racks", "destroy-rack"])


def test_the_audit_finds_the_promises_kept(tmp_path: Path) -> None:
    kinds = ["crash-after-checkpoint-commit", "kill-facet-worker", "withhold-chunk"]
    users = "--audit", "--imagers=1", "--astronomers=1", "--calibrators=0", "--pushers=0"
    verdict = campaign(tmp_path, "up", 4, kinds, *users, "--specialists=0", "--no-operators")
    assert_promises_kept(verdict, kinds)
    for evidence in ("accepted chunks read back", "counts are exact", "progress is saved"):
        assert verdict.evidence[f"audit: {evidence}"] > 0


def test_a_crowded_cluster_keeps_the_promises(tmp_path: Path) -> None:
    kinds = ["kill-facet-worker", "crash-after-ingest-put", "crash-before-checkpoint-commit"]
    verdict = campaign(tmp_path, "up", 3, kinds, "--crowded")
    assert_promises_kept(verdict, kinds)
    assert verdict.evidence["runs with more planes than slots"] > 0
    assert verdict.evidence["runs that waited for memory"] > 0
