# cron-25: In a bucket, a file whose name has `?versionId=` replaces another

A tester of the operator's tools found it at 652fb6c0. Its kind is "lost data" (model-labelled). 0.2.0 cuts the name too, though it may save the two
in another order.

**What it takes.** A submitted script whose run is in a bucket writes `curve` and `curve?versionId=3`, as wget names a fetched version.

**How it showed.** Both are saved as `curve`, so one is lost, and the output counts both.

**The promise.** `docs/overnight.md`: what a script writes in its folder is saved.

**The cause**, from reading the code. `Bucket._at` in `_storage/bucket.py` gives the name to s3fs, which takes that part for a version.

**A way round it.** Give the file another name.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k name_with_a_version`.

**The fix.** That question mark is escaped, as bytes that are not UTF-8 are.
