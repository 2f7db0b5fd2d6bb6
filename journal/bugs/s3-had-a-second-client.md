# Large objects on S3 lost their encryption, failed, or were sent again whole

Scripts: `services/s3-large-objects-are-stored-unencrypted`, `services/s3-large-objects-fail-where-small-ones-work`, `services/s3-one-slow-down-discards-a-whole-upload`. State: fixed.

Found by: an independent tester.

**How it showed.** Objects of over 64 MiB were stored without the site's KMS key. They failed if `AWS_PROFILE` named an absent profile, or `NO_PROXY` a block of addresses. One 503 for one part discarded all the others.

**Cause.** [We made those uploads ourselves](large-s3-puts-carry-an-undefined-header.md), with Botocore and httpx, which read the environment by other rules than obstore. No part was ever repeated.

**Fix.** obstore makes every request, and tries each part up to ten times. Botocore is gone. obstore counts an upload's whole time as silence, so a gateway's timeout for uploads now doubles if it runs out while a small object can still be written there.

obstore cannot put `If-None-Match` on only the request that completes an upload. These were weighed, and only the last was built:

| option | verdict |
|---|---|
| teach the second client each setting | The two would drift apart again |
| Botocore for everything | It changes how every site's settings are read, and moves each byte through Python |
| store a large object as several small ones | Each could have the condition. But it is a new stored format, and every deletion would need another request |
| complete an upload only if its bytes are proved right, and a last look finds the key free | Chosen |

**Test.** In `tests/store/test_s3_store.py`: `test_a_part_that_is_told_to_slow_down_is_repeated_by_itself` and the two after it. The tests of spoilt uploads now spoil the pieces that obstore is given, and assert what they did.

**Cost.** That look and the completion are two requests. A sound object of over 64 MiB could be replaced if all of these met: the bytes change in memory between our checksum and the library's, another writer stores the same key between
the look and the completion, and the first writer dies before it reads the object back. A gateway that dies during such an upload is left some seconds later than before.
On a link that is too slow for 48 MiB in 20 s, tries are lost until the timeout has grown. Only SeaweedFS and mocks were tried.
