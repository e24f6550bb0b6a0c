# outside-17: a byte-order mark changes the secret

**Found by** a tester of what we assume of other tools.

**How it showed.** A token file began with that mark, and the error said only that the secrets differed.

**Cause**, as the tester gave it. `Secret::new` in `crates/link/src/secret.rs` strips white space and nothing else.

**Test.** `tests/operations/test_deployed_files.py` has `test_a_token_file_with_a_byte_order_mark_works_or_is_named`.

**The fix.** The mark is trimmed with the white space.
