# traders-10: Dask refuses a database's writer that keeps counts (open)

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "error in a sound program" (model-labelled).

**How it showed.** The error said that the graph stores into an array in memory, though the rows go to a file.

**The cause,** from reading. `_cells_of` in `_connectors/dask_targets.py` takes any dict with a number for a place for cells.

**A proposed fix.** If the chunk has written to a file, refuse only a change that is large enough to hold that chunk. It was not built. A chunk that mostly equals the target's old cells makes a small change too, and would then be lost with no error. The error now names the remedy.

**The test.** Run `pytest --runxfail tests -k a_database_writer_may_count_its_rows`.
