# actors-14: `get_if_exists` gave a dead actor's handle

Found by a tester of actors. Its call raised `ActorDiedError`.

**Cause.** The last handle could be dropped between the answer about a name and the loading of its handle.

**Fix.** A lookup that loads a dead handle asks again.

**Test.** `test_get_if_exists_gives_a_live_actor_while_others_drop_their_handles`.
