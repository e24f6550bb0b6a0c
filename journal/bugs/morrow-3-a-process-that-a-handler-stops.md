# morrow-3: a worker waits for a process before it runs the handler that stops it

**Found by** a tester of the fixes to saved runs.

**How it showed.** A task starts a `multiprocessing.Process` that is no daemon, and an exit handler stops and joins it. `shutdown` waits for 60 s and raises, though the same module ends at once in plain Python. It is a regression since 1acf5991.

**Cause.** `wind_up` calls `threads.await_left` before `handlers.run_all`. Python joins such processes in the exit handler of `multiprocessing`, which runs after the handlers that were registered later.

**The fix.** None yet.

**Test.** `an_exit_handler_may_stop_a_process` in `tests/resuming/test_sound_scripts_across_relaunches.py`.
