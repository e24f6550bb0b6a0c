# aftermath-6: a threaded actor that writes files is 70 times slower

**Found by** a tester of the second fixes of attempts. The release does not have it. Its kind is other promise (model-labelled).

**How it showed.** A threaded actor holds three million lists, and each call writes a file in a `with` block. 300 calls took 32.6 s, and 0.46 s in the release, in one run of each on a busy machine. In the test, 200 calls caused 193 searches.

**Cause.** `_find_files` in `_worker/open_files.py` takes a running call's file for one that was left open, and searches the whole heap.

**Fix.** Search and flush only when no other call is running.

**Test.** `test_calls_that_close_their_files_cause_few_searches_of_the_heap[threads]`.
