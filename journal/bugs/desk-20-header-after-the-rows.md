# desk-20: The header that an import writes ends up after the tasks' rows

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was wrong in another way.

**How it showed.** A module opens a table with `"a"`, and writes a header if it is empty. Three tasks each wrote a row. The file had the three rows and then the header, so a reader takes the first row for the header. The release lost the rows instead.

**Promise.** One process writes the header first, and `docs/guide.md` advises opening a shared log with `"a"`. No sentence promises the order.

**Cause.** `_discard_buffers` in `_worker/open_files.py` takes it that the caller's import has appended those bytes already, but nothing flushes the driver's buffer.

**Fix.** Before a call follows new imports, the caller flushes each empty file that it has open to append to (`surroundings/headers.py`). That costs one search of its heap for such a file.

**Test.** `test_the_header_that_an_import_writes_comes_before_the_tasks_rows`.
