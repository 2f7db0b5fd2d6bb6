"""Cleaning the whole sky from OVRO-LWA, whose 64 pixels the horizon cuts into many tiny facets."""

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.client import Client
from skyfacet.data.quantities import angle
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.real_observations import LWA
from tests.support.wsclean import wsclean


def test_the_residual_and_the_noise_are_like_wscleans(tmp_path):
    path = LWA.unpack(tmp_path)
    with local_cluster(tmp_path / "home", nodes=1) as cluster, Client(home=cluster.home) as client:
        shell = Shell(cluster.home, tmp_path)
        shell.run(f"ingest {path} --name lwa")
        said = shell.run(f"invert lwa {' '.join(LWA.image_options)} --niter 1000 -o ours.fits")
        assert "primary beam is not known" in said and not (tmp_path / "ours-pb.fits").exists()
        (run,) = client.runs()
        run = client.status(run.id)
        assert not client.verify(run.id)
    wsclean(tmp_path, LWA.size, angle(LWA.scale), f"-niter 1000 -mgain 0.8 -weight natural {path}")

    ours, theirs = (fits.getdata(tmp_path / f"{who}-residual.fits") for who in ("ours", "theirs"))
    assert ours.std() < 1.25 * theirs.std()
    noise = 1.4826 * np.median(np.abs(ours - np.median(ours)))
    assert run.cycles[-1].noise == pytest.approx(noise, rel=0.01)
    assert sum(step.statistics.get("iterations", 0) for step in run.steps) <= 1000
    assert sum(step.kind == "model" for step in run.steps) <= 7
