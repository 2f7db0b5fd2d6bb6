"""A store in an S3 bucket, through any of several gateways. Credentials are AWS_* variables."""

import copy
import logging
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from functools import cache, partial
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

T = TypeVar("T")
_Mode = Literal["create", "overwrite"]
log = logging.getLogger(__name__)

LARGEST_SINGLE_PUT = 64 * 2**20
PART_BYTES = 16 * 2**20

_PARTS_AT_ONCE = 3
_TRIES_OF_A_PART = 10
_CONNECT_SECONDS = 3.0
_LONGEST_SECONDS = 900.0  # of one request: a facet of several GB, over a slow link
_FAILURES = exceptions.BaseError, OSError


class _Gateway:
    """One address of the bucket.

    The library shows no progress of an upload, and takes all its time for silence. So the time
    allowed doubles when it runs out at a gateway that still works, and halves if it is not needed.
    """

    def __init__(self, connect: Callable[[float, int], Bucket], timeout: float) -> None:
        """`connect` is given a timeout in seconds, and how often to try each request."""
        self._connect, self._timeout = cache(connect), timeout
        self._upload_seconds = timeout
        self.bucket = self._connect(timeout, 1)  # a repeat should go to another gateway

    def upload(self, ref: Ref, parts: Sequence[Bytes], mode: _Mode) -> None:
        """Put an object. If the mode is "create" and the key is taken, raise as `_create` knows."""
        seconds, began = self._upload_seconds, time.monotonic()
        try:
            if ref.size <= LARGEST_SINGLE_PUT:
                _upload(ref, parts, mode, self._connect(seconds, 1))
            else:
                _upload_in_parts(ref, parts, mode, self._connect(seconds, _TRIES_OF_A_PART))
        except exceptions.GenericError:
            if time.monotonic() - began >= seconds:
                with suppress(*_FAILURES):
                    _probe(self._connect(min(_CONNECT_SECONDS, self._timeout), 1))
                    self._upload_seconds = min(2 * seconds, _LONGEST_SECONDS)
            raise
        if ref.size >= PART_BYTES // 16 and time.monotonic() - began < seconds / 8:
            self._upload_seconds = max(seconds / 2, self._timeout)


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
        gateways = [
            _Gateway(partial(_connect, bucket, prefix, endpoint, ca), timeout)
            for endpoint in endpoints or [""]
        ]
        self._gateways = Failover(gateways, patience=timeout / 2)
        self._is_alternative = self._honours_condition = False

    def alternative(self) -> Self:
        """Return a client of the same store that uses another gateway, for retrying a
        slow request.
        """
        other = copy.copy(self)
        other._is_alternative = True
        return other

    def put(self, key: str, *parts: Bytes) -> None:
        ref = ref_to(check_key(key), *parts)
        if ref.size <= LARGEST_SINGLE_PUT:
            body: Sequence[Bytes] = [b"".join(parts)]
        elif holds(self, ref):  # its upload would look only at the end
            return
        else:
            body = parts
        if not self._honours_condition:
            self._require_condition()
        is_new = self._with_failover(lambda to: _create(partial(to.upload, ref, body, "create")))
        if not is_new and needs_putting(self, ref, *parts):
            self._with_failover(lambda to: to.upload(ref, body, "overwrite"))

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        request = partial(_download, check_key(key), length, start)
        read = partial(self._request_with_failover, request)
        return read_or_suspect(key, read, self.require_working)

    def require_working(self) -> None:
        """Raise `UnavailableError` unless a new object can be written and read at the first try."""
        self._gateways.once(partial(self._attempt, lambda gateway: _probe(gateway.bucket)))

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

    def _require_condition(self) -> None:
        """Raise unless the server can refuse a put to a key that is taken.

        If it cannot, a slow repeat that is spoilt could replace an object that has been named.
        """
        if self._request_with_failover(_ignores_condition):
            raise UnavailableError(
                f"The server of {self._name} does not honour If-None-Match, so it is only read: "
                "upgrade it, or move to another store with `skyfacet copy`.",
                5.0,
            )
        self._honours_condition = True

    def _request_with_failover(self, request: Callable[[Bucket], T]) -> T:
        return self._with_failover(lambda gateway: request(gateway.bucket))

    def _with_failover(self, request: Callable[[_Gateway], T]) -> T:
        """Send a request to the bucket, retrying on other gateways.

        Every request may be repeated, because a key only ever gets the same bytes.
        """
        if self._is_alternative:
            self._gateways.leave_slow_server()
        return self._gateways.repeat(partial(self._attempt, request))

    def _attempt(self, request: Callable[[_Gateway], T], gateway: _Gateway) -> T:
        try:
            return request(gateway)
        except _FAILURES as error:
            log.info("%s failed: %s", self._name, str(error).partition("\n")[0])
            raise UnavailableError(
                f"The store {self._name} is full or out of reach: check its servers, "
                "the bucket and the AWS_* credentials."
            ) from error


def _connect(
    bucket: str, prefix: str, endpoint: str, ca: Path | None, timeout: float, tries: int
) -> Bucket:
    trust: Any = {"root_certificate": ca.read_bytes()} if ca else {}
    endpoint = endpoint or os.environ.get("AWS_ENDPOINT_URL", "")
    return Bucket(
        bucket,
        prefix=prefix or None,
        config={"endpoint": endpoint} if endpoint else {},
        checksum_algorithm="SHA256",  # SeaweedFS does not check the hash that is signed
        client_options={
            "allow_http": endpoint.startswith("http://"),
            "connect_timeout": timedelta(seconds=min(_CONNECT_SECONDS, timeout)),
            "read_timeout": timedelta(seconds=timeout),
            "timeout": timedelta(seconds=_LONGEST_SECONDS),
            **trust,
        },
        retry_config={
            "max_retries": tries - 1,
            "retry_timeout": timedelta(seconds=timeout),
            "backoff": {"max_backoff": timedelta(seconds=timeout / _TRIES_OF_A_PART)},
        },
    )


def _upload(ref: Ref, parts: Sequence[Bytes], mode: _Mode, bucket: Bucket) -> None:
    bucket.put(ref.key, b"".join(parts), mode=mode, use_multipart=False)


def _upload_in_parts(ref: Ref, parts: Sequence[Bytes], mode: _Mode, bucket: Bucket) -> None:
    """Upload an object in parts, each of which is repeated by itself.

    The library can put no condition on that. So it is completed only if the pieces are still the
    bytes of `ref`, the server has checked each, and a last look finds the key free.
    """

    def pieces() -> Iterator[bytes]:
        yield from _pieces(ref, parts)
        with ThreadPoolExecutor(1) as apart:  # the library cannot be called from within itself
            if mode == "create" and not apart.submit(_is_free, ref.key, bucket).result():
                raise FileExistsError(ref.key)

    bucket.put(ref.key, pieces(), chunk_size=PART_BYTES, max_concurrency=_PARTS_AT_ONCE)


def _is_free(key: str, bucket: Bucket) -> bool:
    try:
        with suppress(exceptions.GenericError):  # a damaged object may be there
            _download(key, 1, 0, bucket)
    except NotFoundError:
        return True
    return False


def _create(upload: Callable[[], None]) -> bool:
    """Make an upload that needs its key to be free, and return whether it was."""
    try:
        upload()
    except (exceptions.AlreadyExistsError, exceptions.PreconditionError, FileExistsError):
        return False
    return True


def _ignores_condition(bucket: Bucket) -> bool:
    """Tell whether a key can be created twice, or the server takes no such request."""
    ref = ref_to(f"probes/{secrets.token_hex(16)}", b"x")
    upload = partial(_upload, ref, [b"x"], "create", bucket)
    try:
        is_ignored = _create(upload) and _create(upload)
    except _FAILURES as error:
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
        if "NoSuchKey" not in str(error):  # a proxy with no backend also answers 404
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
