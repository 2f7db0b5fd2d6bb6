# Large puts to S3 carried a header that their requests do not define

Scripts: none. State: fixed.

Found by: an independent review, with a mock of a server that answers `NotImplemented` to such requests.

**How it showed.** Every put of over 64 MiB was refused, because the server seemed not to honour `If-None-Match`. No large image or checkpoint could have been stored there.

**Cause.** S3 defines that header for a single put, and for the request that completes an upload in parts. obstore can add it only to all of an upload's requests. SeaweedFS ignores it on the others, and no other server had been tried.

| option | verdict |
|---|---|
| leave the condition out of large puts | Not built. It brings back [a spoilt repeat that replaces a sound object](bytes-change-during-a-put.md) |
| one request for each object | Not built. S3 takes at most 5 GiB so, and the library would copy the whole object |
| upload to a private key, and copy on a condition | Not built. It writes everything twice, and one copy also ends at 5 GiB |
| Botocore's own client | Not built. It has its own rules for addresses and regions, and trusts a given authority instead of the system's |
| make an upload's four requests with httpx, and let Botocore sign them | Chosen. The address and region are taken from obstore |

An upload that fails or is refused is now aborted, unless the server may still be completing it. One whose process is killed leaves its parts, so [the guide](../../docs/storage.md) asks for a lifecycle rule.

**Test.** In `tests/store/test_s3_store.py`: `test_only_the_request_that_completes_an_upload_has_the_condition` and `test_a_failed_upload_is_not_taken_for_stored`.

**Cost.** Botocore is a new dependency. It is loaded by the first large put.

**What stays.** Only SeaweedFS and the mock were tried, and not Amazon's own service.

**Since then.** This second client [has been removed](s3-had-a-second-client.md).
