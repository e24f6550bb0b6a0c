# docs-2: A node's environment variable silently overrides the program's

A check of the documents against the code found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** A node was started with `RATE=node`, and a script set `os.environ["RATE"] = "driver"`. Its task returned `node` with no error.

**The cause.** A node's own value wins by design, so that each machine can have its own folders and addresses. The manual of 0.2.0 promises that.

**The fix.** A program that gives the variable different values for different calls cannot mean all of them to be ignored. From the second value on, a task that reads the variable through `os.environ` raises `StateError`, and names `send` and `local`.

**A try that failed.** [A patch](../patches/docs-2-raise-for-any-value.patch) raises for a single value too. It passes this bug's test, and breaks three older ones: `test_workers_have_their_nodes_environment_and_interpreter`, and the cases `so does a node's` and `so does env_vars` of `test_tasks_follow_the_driver`. The first two are this bug's very program, and expect the node's value. So a single value still loses to the node's.

**The test.** Run `pytest tests -k "(several and scenarios) or the_one_value_that_the_program_has_set"`.
