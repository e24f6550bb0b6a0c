# desk-12: A set-up may not remove the scratch file that it has made

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A set-up copies quotes to a file with its process id in the name, with `cp`, reads it and removes it. Every task raised `StateError`. So it did if Arrow had written the file.

**Promise.** `docs/guide.md` forbids a repeated set-up only to harm an existing file (P29).

**Cause.** `_is_existing` in `_state/surroundings/file_guard.py` knows a file for the set-up's own only if an audit event named it before it existed.

**Test.** `test_a_set_up_may_remove_the_scratch_file_that_it_has_made`.

**Fix.** A file counts as the set-up's own if it was made after the set-up began, its name has the process id or a random part, and the set-up has not listed its folder. The time alone would let a worker remove a result that another process had just written. A file with a fixed name is still refused, since workers would share it.

**Its test.** `a_set_up_may_not_remove`, for the limit.
