"""Uploading a large object to S3 in parts, on the condition that its key is free.

S3 defines `If-None-Match` only for the request that completes an upload. obstore can put a header
on all of an upload's requests or on none, so these are made here. Botocore signs them.
"""

import hashlib
import ssl
from base64 import b64encode
from collections import deque
from collections.abc import Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, quote
from xml.etree import ElementTree
from xml.sax.saxutils import escape

import httpx
import obstore
from obstore.store import S3Store as Bucket

_PARTS_AT_ONCE = 3
_NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/"


class MultipartUpload:
    """One attempt to upload an object through one gateway. Every failure is an `OSError`."""

    def __init__(self, bucket: Bucket, key: str, timeout: float, ca: Path | None) -> None:
        """`timeout` is in seconds of silence, and `ca` is trusted beside the system's."""
        # A signed link shows the address and the region that obstore has for all other requests.
        self._url, _, query = obstore.sign(bucket, "PUT", key, timedelta(hours=1)).partition("?")
        self._region = parse_qs(query)["X-Amz-Credential"][0].split("/")[-3]
        limits = httpx.Timeout(timeout, connect=min(3, timeout))
        self._http = httpx.Client(verify=_trusting(ca), timeout=limits)

    def send(self, pieces: Iterable[bytes], if_absent: bool) -> None:
        """Store the pieces as one object. All but the last must have 5 MiB or more.

        Raises:
            FileExistsError: if the object is to be stored only `if_absent`, and its key is taken.
        """
        with self._http:
            begun = self._request("POST", "uploads", {"x-amz-checksum-algorithm": "SHA256"})
            upload = f"uploadId={quote(_field(begun, 'UploadId'), safe='')}"
            try:
                parts = "".join(self._send_parts(upload, pieces))
            except Exception:
                self._abort(upload)
                raise
            body = (
                f'<CompleteMultipartUpload xmlns="{_NAMESPACE}">{parts}</CompleteMultipartUpload>'
            )
            condition = {"If-None-Match": "*"} if if_absent else {}
            try:
                done = self._request("POST", upload, condition, body.encode())
            except FileExistsError:  # after any other error, the server may still be joining them
                self._abort(upload)
                raise
            _field(done, "ETag")  # since S3 may answer 200 at once, and then tell of an error

    def _send_parts(self, upload: str, pieces: Iterable[bytes]) -> list[str]:
        sent, sending = [], deque[Future[str]]()
        with ThreadPoolExecutor(_PARTS_AT_ONCE, "s3-part") as threads:
            for number, piece in enumerate(pieces, 1):
                sending.append(threads.submit(self._send_part, upload, number, piece))
                if len(sending) == _PARTS_AT_ONCE:
                    sent.append(sending.popleft().result())
        return sent + [each.result() for each in sending]

    def _send_part(self, upload: str, number: int, piece: bytes) -> str:
        """Upload one part, and return its entry in the request that completes the upload."""
        digest = b64encode(hashlib.sha256(piece).digest()).decode()
        headers = {"x-amz-checksum-sha256": digest}
        answer = self._request("PUT", f"partNumber={number}&{upload}", headers, piece)
        return (
            f"<Part><PartNumber>{number}</PartNumber><ETag>{escape(answer.headers.get('ETag', ''))}"
            f"</ETag><ChecksumSHA256>{digest}</ChecksumSHA256></Part>"
        )

    def _abort(self, upload: str) -> None:
        """Free the parts, which no listing of the bucket would show."""
        self._http.timeout = httpx.Timeout(self._http.timeout.connect)  # the gateway may be dead
        with suppress(OSError):
            self._request("DELETE", upload, {})

    def _request(
        self, method: str, query: str, headers: Mapping[str, str], body: bytes = b""
    ) -> httpx.Response:
        from botocore.auth import S3SigV4Auth  # which takes long to load, and few puts need
        from botocore.awsrequest import AWSRequest
        from botocore.exceptions import BotoCoreError

        request = AWSRequest(method, f"{self._url}?{query}", dict(headers), body)
        try:
            found = _session().get_credentials()
            signer = S3SigV4Auth(found and found.get_frozen_credentials(), "s3", self._region)
            signer.add_auth(request)
            answer = self._http.request(
                method, request.url, headers=dict(request.headers), content=body
            )
        except (BotoCoreError, httpx.HTTPError) as error:
            raise OSError(f"{type(error).__name__} {error}") from None
        if answer.status_code == httpx.codes.PRECONDITION_FAILED:
            raise FileExistsError(self._url)
        if not answer.is_success:
            raise OSError(f"{answer.status_code} {' '.join(answer.text.split())}")
        return answer


def _field(answer: httpx.Response, name: str) -> str:
    with suppress(ElementTree.ParseError):
        if found := ElementTree.fromstring(answer.content.strip()).findtext(f"{{*}}{name}"):
            return found
    raise OSError(f"The answer has no {name}: {' '.join(answer.text.split())}")


@cache
def _session() -> Any:
    from botocore.session import Session

    return Session()


def _trusting(ca: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context()
    if ca:
        context.load_verify_locations(ca)
    return context
