"""A home or a scratch folder may be one that holds the user's own files too."""

import pytest

from skyfacet.errors import BadInputError
from skyfacet.node import local
from skyfacet.node.logs import LARGEST_LOG, MAX_LOGS
from skyfacet.node.scratch import locked_scratch_folders


def test_a_node_leaves_the_users_folder_called_run(tmp_path):
    (own := tmp_path / "run" / "image.fits").parent.mkdir()
    own.touch()
    with locked_scratch_folders(tmp_path):
        assert own.exists()


def test_a_cluster_trims_no_log_of_the_users(tmp_path, monkeypatch):
    (tmp_path / "logs" / "slurm").mkdir(parents=True)
    sizes = {tmp_path / "logs" / "slurm" / str(job): 1 for job in range(MAX_LOGS + 1)}
    sizes[tmp_path / "logs" / "casa.log"] = LARGEST_LOG + 1
    for path, size in sizes.items():
        path.write_bytes(bytes(size))
    monkeypatch.setattr(local, "_TRIM_SECONDS", -1)
    monkeypatch.setattr(local, "kill_unmanaged_children", lambda _: False)
    local._Supervisors(tmp_path, []).tend()
    assert {path: path.stat().st_size for path in sizes} == sizes


@pytest.mark.parametrize("name", ["cluster.json", "ports.json"])
def test_a_home_in_which_another_programs_file_would_be_replaced_is_refused(tmp_path, name):
    (tmp_path / name).write_text('{"__default__": {"partition": "short"}}')
    with (
        pytest.raises(BadInputError, match="is not Skyfacet's"),
        local.temporary_cluster(tmp_path, nodes=1, cores_per_node=1),
    ):
        pass
    assert [path.name for path in tmp_path.iterdir()] == [name]
