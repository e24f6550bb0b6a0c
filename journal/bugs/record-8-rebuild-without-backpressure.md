# record-8: A generator's rebuild had no backpressure

Found by a tester who checked a record of requests against the promises. A first run spilled nothing, and its rebuild spilled 340 MiB from a store of 64 MiB.

**Cause.** A rebuild was given all its credit at once.

**Fix.** `streams/pace.rs` keeps it within its backpressure, or 16 MiB, of the item that the first rebuild in line needs. Following that one, and not the bytes still held, means that a task which needs every item cannot deadlock.
The generator is let go if the program wants an item itself, if it has a time limit, or if the first in line is overdue. It may then spill as before.

**Cost.** Such a rebuild's limit moves only at ticks.

**Tests.** `test_a_rebuild_through_a_generator_fits_where_its_first_run_did`.
