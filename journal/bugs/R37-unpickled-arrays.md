# R37: tasks missed changes to an array that came out of `pickle`

Found by a tester, in the review of e9aff426. After `DATA += 1`, tasks gave 10,000 three times, for 10,000, 20,000 and 30,000.

NumPy makes such an array writable over the pickle's `bytes`, and the watch skipped all memory that was read-only at its root.
Now it reads every array, unless it knows that nothing has written to it. [R3](R3-what-a-pickle-would-contain.md) has the mechanism and its cost.

The tests are `array_that_was_unpickled` in `tests/bugs/test_client.py`, and the read-only arrays in `tests/test_watch.py`.
