# actors-18: A retried call kept the event loop to itself

Found by a tester of actors. No other call ran between its tries.

**Cause.** Nothing was awaited between them.

**Fix.** The call now awaits [its caller's leave](actors-11-too-many-retries.md).

**Tests.** `test_an_async_actor_serves_other_calls_between_a_calls_tries`.
