# actors-24: `ActorPool` refused calls with several results, and mixed its threads' results

Found by a tester of actors. It raised `TypeError`. A public report about another tool suggested the second bug: of two threads that called `map_unordered`, one got some of the other's results.

**Cause.** The pool had one table of calls, whose keys were whatever the function returned.

**Fix.** Each `map` has a batch of its own, under a lock, and a call is known by its first handle. A batch that lacks actors frees those that have finished other batches' calls. `Queue` and streams were checked with several threads, and were sound.

**Tests.** `test_a_pool_takes_calls_with_several_results`, `test_threads_that_share_a_pool_each_get_their_own_results`, `test_two_maps_of_one_pool_can_be_read_in_step`.
