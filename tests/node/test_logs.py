import os

from skyfacet.node.logs import LARGEST_LOG, MAX_LOGS, trim_logs


def test_a_large_log_keeps_its_end_and_its_writer(tmp_path):
    with (tmp_path / "api.log").open("ab", buffering=0) as log:
        log.write(bytes(LARGEST_LOG) + b"before")
        trim_logs([tmp_path / "api.log"])
        log.write(b" after")
    kept = (tmp_path / "api.log").read_bytes()
    assert len(kept) < LARGEST_LOG and kept.endswith(b"before after")


def test_only_the_oldest_worker_logs_are_deleted(tmp_path):
    (tmp_path / "ray").mkdir()
    logs = [tmp_path / "api.log", *(tmp_path / "ray" / str(n) for n in range(MAX_LOGS + 2))]
    for modified, path in enumerate(logs):
        path.touch()
        os.utime(path, (modified, modified))
    trim_logs(logs[:1], tmp_path / "ray")
    assert [path for path in logs if not path.exists()] == logs[1:3]


def test_a_log_is_cut_between_lines(tmp_path):
    line = b'{"message": "whole"}\n'
    (tmp_path / "api.log").write_bytes(line * (LARGEST_LOG // len(line) + 1))
    trim_logs([tmp_path / "api.log"])
    assert set((tmp_path / "api.log").read_bytes().splitlines(keepends=True)) == {line}
