# traders-7: A worker's own file lacks its header

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "wrong answer" (model-labelled).

**How it showed.** The driver's part began with the header, and each worker's began with its first row, which a reader of CSV takes for the header.

**The cause.** `repeating` in `_worker/open_files.py` throws away what an import has buffered for a file that it appends to, unless that `open` made the file.

**The fix.** A file counts as made if any `open` of the same task has created it, as that of `mkstemp` or `Path.touch` does. That costs one `stat` for each such `open`. A file that a command or native code has made is still taken for the driver's.

**The test.** `test_a_workers_own_file_has_the_header_of_its_import`.
