# desk-12: A set-up may not remove the scratch file that it has made (open)

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A set-up copies quotes to a file with its process id in the name, with `cp`, reads it and removes it. Every task raised `StateError`. So it did if Arrow had written the file.

**Promise.** `docs/guide.md` forbids a repeated set-up only to harm an existing file (P29).

**Cause.** `_is_existing` in `_state/surroundings/file_guard.py` knows a file for the set-up's own only if an audit event named it before it existed.

**Proposed fix.** Count a file as the set-up's own if it was made after the set-up began.

**Test.** `test_a_set_up_may_remove_the_scratch_file_that_it_has_made`.
