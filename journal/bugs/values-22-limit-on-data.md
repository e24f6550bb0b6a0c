# values-22: a native write to a view aborts a process under `ulimit -d`

**Found by** a tester of values.

**How it showed.** The process gave its warning about the write, and aborted at its next large allocation.

**Cause**, as the tester gave it. `make_copy_on_write` in `crates/store/src/views/shared.rs` makes the whole mapping of 2 TiB private and writable, and all of it counts toward `RLIMIT_DATA`.

**Fix.** The mapping becomes private but stays read-only, and each write makes 16 MiB of it writable. That costs a signal for each such piece.

**Test.** `tests/values/test_shortcuts_of_pickles.py` has `test_a_process_with_a_limit_on_its_data_survives_a_native_write_to_a_view`.
