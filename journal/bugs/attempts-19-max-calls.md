# attempts-19: a worker exceeds `max_calls`

**Found by** a tester of attempts and workers.

**How it showed.** One worker took 8 calls with `max_calls=2`, because a variable of the function changed.

**Cause.** Calls were counted by the function's id, which changes with its variables.

**Fix.** They are counted by name. Two functions of one name then retire a worker sooner.

**Test.** `test_max_calls_retires_a_worker_though_a_variable_of_the_function_changes`.
