# actors-23: An async actor ran a call that had been cancelled

Found by a tester of actors. The cancel had come 1 s before its start.

**Cause.** A call was started before the cancellations that had arrived were read.

**Fix.** They are read at each call's start.

**Tests.** `test_cancel_stops_an_async_actors_call_that_has_not_started`.
