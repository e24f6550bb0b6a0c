# keeping-5: A pool never freed the actors of a dropped `map`

Found by a tester of the guards of calls. Those guards had caused it. `pop_idle` gave 1 of 3.

**Cause.** Nobody took that batch's results.

**Fix.** The next `map` first drains the batches whose iterators have been dropped.

**Tests.** `test_a_pool_gets_back_the_actors_of_a_map_that_was_dropped`.
