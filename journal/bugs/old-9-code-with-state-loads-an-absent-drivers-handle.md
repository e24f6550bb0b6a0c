# old-9: code with state is shown a provisional error when it unpickles a handle

**Found by** the simulator, in seed 84001206 with `--generators`. An earlier report of the same rule, in seed 82000265, was not traced.

**How it showed.** A generator with state loaded the pickled handle of a driver that had had its verdict, and was told that the owner had not answered.

**Cause.** Reads withheld such a failure from code with state, but loads did not once the verdict had come.

**Fix.** The load is tried again every second, for as long as a read would wait. After that the loss is final.

**Test.** The simulator's `a_task_with_state_waits_to_load_the_handle_of_a_driver_that_has_had_its_verdict`. It was not tried on real processes.

**Cost.** Such a load in a task can wait for an hour.
