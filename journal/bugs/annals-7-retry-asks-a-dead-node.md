# annals-7: Retry asks a dead node

A tester of the core under faults found it. Its kind is "hang" (model-labelled).

**How it showed.** A try raises with a call unfinished, and its node later dies while there is no head. The next attempt's calls to that actor wait until a head is back.

**The cause.** `ask_if_due` in `owner/actors/earlier_tries.rs` asks by way of the earlier caller's node, and stops only at its verdict. The task keeps those calls for all its later attempts, though they have long finished. 0.2.0 finishes.

**The fix.** Once the earlier caller's node has been silent for a lease, and no head vouches for it, the question goes straight to the actor's node. That node may only be paused, so the actor's process then refuses any of those calls that comes later, as it would after a verdict. The refusal has no test of its own, and it ends with that process.

**The test.** See `test_with_no_head_a_retry_calls_its_actor_though_an_earlier_trys_node_is_dead` in `tests/ray_core/test_actors_in_outages.py`.

**Seen on the way.** In the actors' simulator, seeds 0 to 1,082 pass and seed 1083 fails: a driver that returns from its verdict reads a call that fails with `Freed`. Its trace has none of the messages of this fix. It has not been traced further.
