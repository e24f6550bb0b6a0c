# stacks-6: two drivers launch one run in a bucket

**Found by** a tester of older libraries.

**How it showed.** With botocore 1.34, `Bucket.create` replaced an existing claim, and two of three drivers got through `init`.

**Cause.** s3fs drops each argument that botocore does not know, and that botocore does not know `IfNoneMatch`.

**The fix.** tenure adds the header `If-None-Match` itself, from an event of the client, so it does not depend on the client's version.

**Test.** `test_a_claim_is_exclusive_with_a_client_that_has_no_conditional_writes` in `tests/resuming/test_storage.py`.

**Cost.** None was found.
