# pinned-9: Requirements that uv reads and pip does not are refused

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** Requirements include a file from a server that only `SSL_CERT_FILE` vouches for, a file with a space in its name, or files that
include each other.

**How it showed.** `init` says that they failed the check of their hashes, though they have none.

**The promise.** `docs/packages.md`: a job gets the packages that it lists, and 0.2.0 ran this one.

**The cause**, from reading the code. `_listed` in `_environments/hashes.py` reads every file again with pip's parser and a bare `PipSession`, which
has none of uv's settings.

**A way round it.** Set `REQUESTS_CA_BUNDLE` too, or put the requirements in one file.

**The test.** Run `pytest tests/code/test_sound_requirements.py -k that_uv_`.

**The fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
