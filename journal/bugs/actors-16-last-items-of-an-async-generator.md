# actors-16: An async generator lost its last items

Found by a tester of actors. One that ended with `exit_actor` or `CancelledError` delivered 2 or 4 of 5 items.

**Cause.** The async server was a second copy of the plain one. Its copy waited for the caller to have the items only after an `Exception`.

**Fix.** Every kind of actor now runs a call through one coroutine, `Actor.serve`, and sends items through one function. They differ only in where they wait. An actor with no event loop drives the coroutine itself.

**Tests.** `test_an_async_generator_delivers_all_that_it_yielded_before_it_ended`.
