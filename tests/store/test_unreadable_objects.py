"""One object that a remote store can never read is damage, and no outage."""

import pytest
from obstore.exceptions import GenericError
from obstore.store import MemoryStore

from skyfacet.errors import UnavailableError
from skyfacet.store import find_damage, read, s3, write


class BucketWithALostVolume:
    """It answers every read of the keys in `lost` with an error, and serves all the others."""

    def __init__(self):
        self._bucket, self.lost = MemoryStore(), set()

    def __getattr__(self, name):
        return getattr(self._bucket, name)

    def get(self, key, **options):
        if key in self.lost:
            raise GenericError("500 Internal Server Error: InternalError")
        return self._bucket.get(key, **options)


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="journal/bugs/bad-sector-hangs-run.md"
)
def test_a_lasting_error_in_one_object_on_s3_is_damage(monkeypatch):
    bucket = BucketWithALostVolume()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    lost, sound = (write(store, key, b"data") for key in ("a/lost", "a/sound"))
    bucket.lost.add(lost.key)
    assert read(store, sound) == b"data"
    [problem] = find_damage(store, [lost, sound])
    assert lost.key in problem
