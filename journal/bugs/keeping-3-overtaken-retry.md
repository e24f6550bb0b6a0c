# keeping-3: An async actor's retry was overtaken

Found by a tester of the guards of calls. Those guards had caused it. Writes of "old" and "new" left "old".

**Cause.** Other calls ran while it awaited its caller's leave.

**Fix.** It keeps the loop meanwhile, unless a later call has begun. After 100 retries it lets others run, for actors-18.

**Tests.** `test_a_call_that_is_retried_for_an_exception_keeps_its_place`.
