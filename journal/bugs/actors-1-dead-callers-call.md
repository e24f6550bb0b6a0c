# actors-1: A dead caller's queued call killed its actor

Found by a tester of actors. Another job ended normally, and a shared actor died with its state.

**Cause.** A worker that takes up a handle which has been freed is killed, so that its task cannot see that. A queued call's handles are freed once its caller has died.

**Fix.** An actor that is up is never killed for a refusal. It asks for the holds on a call's handles first. The node answers at once while the calls still have callers, and otherwise when it has been listed. A refusal ends the call before it starts.
A handle that is found freed later disturbs the call that reads it, as in [record-4](record-4-fallback-of-a-call.md).

Dropping all of a dead caller's calls was rejected, since the last calls of a job that has ended run today.

**Cost.** One round trip to the actor's own node for a call with handles inside its arguments.

**Tests.** `test_an_actor_outlives_a_queued_call_whose_handles_have_lost_their_cover`.
