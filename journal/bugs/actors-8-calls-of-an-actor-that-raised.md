# actors-8: Calls never ended if an exception ended their actor

Found by a tester of actors. A method stopped the event loop, and another call waited for ever.

**Cause.** The inbox was closed only at the exit of a worker that still had the life in its line.

**Fix.** It is closed when the life ends, too.

**Tests.** `test_a_call_fails_when_an_exception_ends_its_actor`.
