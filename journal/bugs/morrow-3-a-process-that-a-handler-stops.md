# morrow-3: a worker waits for a process before it runs the handler that stops it

**Found by** a tester of the fixes to saved runs.

**How it showed.** A task starts a `multiprocessing.Process` that is no daemon, and an exit handler stops and joins it. `shutdown` waits for 60 s and raises, though the same module ends at once in plain Python. It is a regression since 1acf5991.

**Cause.** `wind_up` calls `threads.await_left` before `handlers.run_all`. Python joins such processes in the exit handler of `multiprocessing`, which runs after the handlers that were registered later.

**The fix.** A worker waits for its threads before its handlers, and for its processes where Python does, in the place of the exit handler of `multiprocessing`.

**Test.** `an_exit_handler_may_stop_a_process` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** None was found. A process that is no daemon and that nothing stops still makes `shutdown` raise after 60 s, since it cannot be told from one that has rows to save (dawn-7). So `a_server_that_a_task_has_left` keeps its daemon, and `a_workers_handlers_run_though_a_process` has its original program.
