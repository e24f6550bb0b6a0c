# draft-1: A run of e592424b is refused if its tasks found a module on their own path

A developer found it while writing the samples of version 2. Its kind is "lost data" (model-labelled). No release has it.

**How it showed.** `init` raised `ResumeError` for a file that had not changed.

**The cause.** A later amendment left comments and layout out of that file's checksum, and no sample had such a file.

**The fix.** The checksum of its bytes is accepted too. The samples now have every field of the format, and two were saved by e592424b.

**The test.** Run `pytest tests/resuming/test_samples.py`.
