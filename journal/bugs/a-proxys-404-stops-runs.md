# An S3 gateway that answers a bare 404 stops runs, although another is sound

State: fixed.

Found by: an independent tester.

**How it shows.** Two nodes use one bucket through two gateways. One of those begins to answer every request with a 404 that holds no S3 error, as a reverse proxy does while it has no backend.
Each process that was using it stays with it. Its API answers 503, says that the store is another cluster's, and a run stands still for as long as the fault lasts. If the gateway answers 503 instead, the run completes.

Behind one address that gave such answers to three requests in ten, a node took its store for an old copy, advised `scrub --trust-store`, and restarted. Nothing was lost in either case.

**Cause.** `_download` in `store/s3.py` takes any 404 but `NoSuchBucket` for a missing key. That is no `UnavailableError`, so `Failover` does not move on.
`IdentifiedStore` then asks the same gateway for the identity, and raises `WrongStoreError` outside the failover.

**Fix.** Only a 404 with the code `NoSuchKey` means that a key is missing. Any other is an outage of that gateway, so the request goes to the next. It costs nothing.

**Test.** `tests/store/test_gateway_errors.py`.
