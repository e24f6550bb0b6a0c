# keeping-2: `__del__` ran before an exit handler that used the object

Found by a tester of the guards of calls. Those guards had caused it. The handler found its file closed.

**Cause.** The fix of actors-20 forced `__del__` too early.

**Fix.** It is forced after `atexit`.

**Tests.** `test_an_actors_exit_handler_finds_its_object_whole`.
