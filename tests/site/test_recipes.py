"""The files that `skyfacet site init` makes, as judged by the programs that read them."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from skyfacet.cli.site import TEMPLATES
from skyfacet.state.records import Leader, encode
from tests.support.service import running_service

ROOT = Path(__file__).parents[2]
RULES = (TEMPLATES / "prometheus" / "alerts.yml").read_text()


def complaints(*command: object, folder: Path) -> str:
    done = subprocess.run(list(map(str, command)), cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stderr


def test_prometheus_accepts_its_files_and_alerts_fire_only_when_they_should(tmp_path):
    shutil.copytree(TEMPLATES / "prometheus", tmp_path, dirs_exist_ok=True)
    shutil.copy(Path(__file__).with_name("alerts.test.yml"), tmp_path)
    (tmp_path / "skyfacet.token").touch()
    complaints("promtool", "check", "config", "prometheus.yml", folder=tmp_path)
    complaints("promtool", "test", "rules", "alerts.test.yml", folder=tmp_path)


def test_every_alert_is_in_the_runbook_and_uses_metrics_that_exist(tmp_path):
    runbook = (ROOT / "docs" / "runbook.md").read_text()
    assert re.findall(r"alert: (\w+)", RULES) == re.findall(r"^### (\w+)$", runbook, re.MULTILINE)
    with running_service(tmp_path) as service:
        service.catalog.commit({}, {"leader": encode(Leader(1, "a", "engine"))})
        service.client.nodes()
        given = set(re.findall(r"skyfacet_\w+", service.http.get("/metrics").text))
    assert set(re.findall(r"skyfacet_\w+", RULES)) <= given


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="This machine has no systemd.")
def test_systemd_accepts_the_units(tmp_path):
    units = [tmp_path / unit.name for unit in (TEMPLATES / "systemd").iterdir()]
    for unit in units:
        text = (TEMPLATES / "systemd" / unit.name).read_text()
        unit.write_text(text.replace("/opt/skyfacet", sys.prefix))
    assert "skyfacet" not in complaints("systemd-analyze", "verify", *units, folder=tmp_path)
