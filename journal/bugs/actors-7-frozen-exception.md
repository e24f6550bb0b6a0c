# actors-7: A frozen exception ended its actor

Found by a tester of actors. The caller never got the exception.

**Cause.** Trimming the traceback assigned `__traceback__`, which the class refused.

**Fix.** The traceback is set through `BaseException`, here and where a reader rebuilds one.

**Tests.** `test_a_frozen_exception_reaches_the_caller_and_the_actor_lives`.
