"""A store in an S3 bucket, through any of several gateways. Credentials are AWS_* variables."""

import copy
import logging
import os
import secrets
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import xxhash
from obstore import exceptions
from obstore.store import S3Store as Bucket

from skyfacet.errors import NotFoundError, SpoiltWriteError, UnavailableError
from skyfacet.network.failover import Failover
from skyfacet.store import (
    Bytes,
    Health,
    Ref,
    check_key,
    holds,
    needs_putting,
    read_or_suspect,
    ref_to,
)
from skyfacet.store.s3_parts import MultipartUpload

T = TypeVar("T")
_Mode = Literal["create", "overwrite"]
_Upload = Callable[[Ref, Sequence[Bytes], _Mode, Bucket], None]
log = logging.getLogger(__name__)

LARGEST_SINGLE_PUT = 64 * 2**20
PART_BYTES = 16 * 2**20


class S3Store:
    """A store in an S3 bucket, which moves to the next gateway if one is silent for `timeout`
    seconds.

    `ca` is a PEM file of an authority that may vouch for the gateways, beside the system's.
    `capacity` is the number of bytes that may be stored.
    """

    remote = True

    def __init__(
        self,
        bucket: str,
        prefix: str,
        endpoints: Sequence[str],
        timeout: float = 20.0,
        ca: Path | None = None,
        capacity: int | None = None,
    ) -> None:
        self._name, self._capacity = f"s3://{bucket}", capacity
        buckets = [
            _connect(bucket, prefix, endpoint, timeout, ca) for endpoint in endpoints or [""]
        ]
        self._gateways = Failover(buckets, patience=timeout / 2)
        self._upload_in_parts: _Upload = partial(_upload_in_parts, timeout, ca)
        self._is_alternative = False
        self._proved = set[_Upload]()  # the kinds of upload whose condition the server honours

    def alternative(self) -> Self:
        """Return a client of the same store that uses another gateway, for retrying a
        slow request.
        """
        other = copy.copy(self)
        other._is_alternative = True
        return other

    def put(self, key: str, *parts: Bytes) -> None:
        ref = ref_to(check_key(key), *parts)
        send = _upload if ref.size <= LARGEST_SINGLE_PUT else self._upload_in_parts
        if send is not _upload and holds(self, ref):  # the server would say so only at the end
            return
        if send not in self._proved:
            self._require_condition(send)
        upload = partial(send, ref, [b"".join(parts)] if send is _upload else parts)
        is_new = self._request_with_failover(partial(_create, upload))
        if not is_new and needs_putting(self, ref, *parts):
            self._request_with_failover(partial(upload, "overwrite"))

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        request = partial(_download, check_key(key), length, start)
        read = partial(self._request_with_failover, request)
        return read_or_suspect(key, read, self.require_working)

    def require_working(self) -> None:
        """Raise `UnavailableError` unless a new object can be written and read at the first try."""
        self._gateways.once(partial(self._attempt, _probe))

    def keys(self, prefix: str) -> Iterator[str]:
        folder = check_key(prefix.removesuffix("/")) if prefix else None
        yield from self._request_with_failover(
            lambda bucket: [item["path"] for page in bucket.list(folder) for item in page]
        )

    def delete(self, key: str) -> None:
        check_key(key)
        self._request_with_failover(lambda bucket: bucket.delete(key))

    def health(self) -> Health:
        """Report only the stated capacity, since S3 has no way to ask about space or copies."""
        return Health(capacity_bytes=self._capacity)

    def _require_condition(self, send: _Upload) -> None:
        """Raise unless the server can refuse a put to a key that is taken.

        If it cannot, a slow repeat that is spoilt could replace an object that has been named.
        """
        if self._request_with_failover(partial(_ignores_condition, send)):
            raise UnavailableError(
                f"The server of {self._name} does not honour If-None-Match, so it is only read: "
                "upgrade it, or move to another store with `skyfacet copy`.",
                5.0,
            )
        self._proved.add(send)

    def _request_with_failover(self, request: Callable[[Bucket], T]) -> T:
        """Send a request to the bucket, retrying on other gateways.

        Every request may be repeated, because a key only ever gets the same bytes.
        """
        if self._is_alternative:
            self._gateways.leave_slow_server()
        return self._gateways.repeat(partial(self._attempt, request))

    def _attempt(self, request: Callable[[Bucket], T], bucket: Bucket) -> T:
        try:
            return request(bucket)
        except (exceptions.BaseError, OSError) as error:
            log.info("%s failed: %s", self._name, str(error).partition("\n")[0])
            raise UnavailableError(
                f"The store {self._name} is full or out of reach: check its servers, "
                "the bucket and the AWS_* credentials."
            ) from error


def _connect(bucket: str, prefix: str, endpoint: str, timeout: float, ca: Path | None) -> Bucket:
    trust: Any = {"root_certificate": ca.read_bytes()} if ca else {}
    endpoint = endpoint or os.environ.get("AWS_ENDPOINT_URL", "")
    return Bucket(
        bucket,
        prefix=prefix or None,
        config={"endpoint": endpoint} if endpoint else {},
        checksum_algorithm="SHA256",  # SeaweedFS does not check the hash that is signed
        client_options={
            "allow_http": endpoint.startswith("http://"),
            "connect_timeout": timedelta(seconds=min(3, timeout)),
            "read_timeout": timedelta(seconds=timeout),
            "timeout": timedelta(minutes=15),  # a facet of several GB, over a slow link
            **trust,
        },
        retry_config={"max_retries": 0},  # a retry should go to another gateway
    )


def _upload(ref: Ref, parts: Sequence[Bytes], mode: _Mode, bucket: Bucket) -> None:
    bucket.put(ref.key, b"".join(parts), mode=mode, use_multipart=False)


def _upload_in_parts(
    timeout: float, ca: Path | None, ref: Ref, parts: Sequence[Bytes], mode: _Mode, bucket: Bucket
) -> None:
    MultipartUpload(bucket, ref.key, timeout, ca).send(_pieces(ref, parts), mode == "create")


def _create(upload: Callable[[_Mode, Bucket], None], bucket: Bucket) -> bool:
    """Put an object unless the key is taken, and return whether it did."""
    try:
        upload("create", bucket)
    except (exceptions.AlreadyExistsError, exceptions.PreconditionError, FileExistsError):
        return False
    return True


def _ignores_condition(send: _Upload, bucket: Bucket) -> bool:
    """Tell whether a key can be created twice, or the server takes no such request."""
    ref = ref_to(f"probes/{secrets.token_hex(16)}", b"x")
    upload = partial(send, ref, [b"x"])
    try:
        is_ignored = _create(upload, bucket) and _create(upload, bucket)
    except (exceptions.BaseError, OSError) as error:
        if "NotImplemented" not in str(error):
            raise
        return True
    bucket.delete(ref.key)
    return is_ignored


def _download(key: str, length: int | None, start: int, bucket: Bucket) -> memoryview:
    options: Any = {"range": {"offset": start}} if start else {}
    if length is not None:
        options = {"range": (start, start + (length or 1))}
    try:
        response = bucket.get(key, options=options)
        return memoryview(response.bytes())[:length]
    except (FileNotFoundError, exceptions.NotFoundError) as error:
        if "NoSuchBucket" in str(error):
            raise
        raise NotFoundError(f"The store has no object {key}.") from None
    except exceptions.GenericError as error:
        if "InvalidRange" in str(error):  # the object ends before the start
            return memoryview(b"")
        raise


def _probe(bucket: Bucket) -> None:
    """Write, read and delete an object that is too large to be kept as metadata."""
    key = f"probes/{secrets.token_hex(16)}"
    bucket.put(key, bytes(2**16), use_multipart=False)
    try:
        bucket.get(key).bytes()
    finally:
        bucket.delete(key)


def _pieces(ref: Ref, parts: Sequence[Bytes]) -> Iterator[bytes]:
    """Yield copies of `PART_BYTES` each, and raise at the end if the parts have changed."""
    digest, views, room = xxhash.xxh3_128(), list[memoryview](), PART_BYTES

    def joined() -> bytes:
        digest.update(piece := b"".join(views))
        return piece

    for rest in (memoryview(part).cast("B") for part in parts if len(part)):
        while len(rest) > room:
            views.append(rest[:room])
            yield joined()
            rest, views, room = rest[room:], [], PART_BYTES
        views.append(rest)
        room -= len(rest)
    yield joined()
    if digest.hexdigest() != ref.checksum:
        raise SpoiltWriteError(f"{ref.key} changed in memory: check this machine.", 5.0)
