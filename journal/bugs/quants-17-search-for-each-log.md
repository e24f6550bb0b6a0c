# quants-17: a log file for each task costs a search of the heap

**Found by** a tester of the clients. It is a regression.

**How it showed.** Each task called `logging.basicConfig(filename=..., force=True)` beside a million objects, and took 60 ms.

**Cause.** Python keeps no list of its files, so `_find_files` in `_worker/open_files.py` searches for each that a task leaves open, in order to flush it.

**Fix.** The file of a `logging.FileHandler` is found through logging's own list of handlers, and takes no search. Any other file that a task leaves open still takes one, which is the cost of [user-3](user-3-buffers-die-with-workers.md).

**Test.** `test_a_log_file_for_each_task_costs_no_search_of_the_heap`.
