# pinned-8: A hash is ignored after a comment that ends in a backslash

A tester of packages and saved runs found it at 28793943. Its kind is "security" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A requirement's comment ends in a backslash, and the next line has a package with a hash.

**How it showed.** That package is installed whatever its hash is.

**The promise.** `docs/packages.md`: "A package whose hashes are listed comes only from a file that has one of them".

**The cause**, from reading the code. uv resolves the next line, while pip, in `_listed` of `_environments/hashes.py`, joins it to the comment. 0.2.0
refused the job, though it blamed the other package.

**A way round it.** End no comment with a backslash.

**The test.** Run `pytest tests/code/test_sound_requirements.py -k a_hash_counts_after_a_comment`.

**The fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
