# quants-13: `tenure.output` misses or drops a file with a similar name

**Found by** a tester of the clients. All but the database are regressions.

**How it showed.** In the block for `pnl.csv`, `draft.parent / "pnl_previous.csv"` did not exist, and a new `pnl_summary.json` was dropped. An open SQLite database was published without the rows in its log.

**Cause.** Any name that began with the draft's stem was taken for a scratch file's.

**Fix.** A name that the block gives to `with_name`, `joinpath` or `/` is of a file in its own right, unless the block has asked for the draft's name or stem. So is the target of a nested output. A database with a log raises `OSError`. No cost was measured.

**What is left.** Once the block has that name, a similar one may be made from it. In 0.2.0 such a file was hidden, and must not replace the user's ([remains-4](remains-4-scratch-file-is-published.md)). And two blocks that make the same new file with the same bytes leave one copy, though each may have meant to append. For these two cases no fix was built, and none is shown to be impossible.

**Test.** `tests/attempts/test_files_beside_a_draft.py`.
