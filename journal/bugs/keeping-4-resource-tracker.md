# keeping-4: A drain killed an actor whose pool had long ended

Found by a tester of the guards of calls. Those guards had caused it. Its state was lost.

**Cause.** The resource tracker of `multiprocessing` counted as a subprocess.

**Fix.** It does not count if it is the only child. Any other idle child, such as a fork server, still does.

**Cost.** A worker that has a child reads a few files of `/proc` after each task or call.

**Tests.** `test_a_drain_waits_for_an_actor_whose_pool_of_processes_ended_before_it`.
