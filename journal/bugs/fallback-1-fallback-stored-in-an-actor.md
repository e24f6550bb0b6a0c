# fallback-1: A fallback outlived its refused answer

Found by the developer of the guards of calls, from the code. A method caught `OwnerLostError` in a pause of another job's driver, and cached -1. Its answer was refused, but its retry and every later call returned -1. A method could also turn `ActorUnavailableError` into its answer.

**Cause.** Only answers were judged, and not the actor. An unanswered call counted as a fault only in a task.

**Fix.** When such a read fails, the worker takes digests of the instance, the script's globals and the job's modules. If the method catches the error and those differ at its answer, the actor's later answers raise `StateError`. That ends when a method reads the handle, or when the error proves final. The actor is not killed, so its state can still be had.
An unanswered call now disturbs the method that made it, unless a later call to the same actor ends.

**An unavailable actor.** A method could still store a fallback for `ActorUnavailableError`, which a call raised after 8 s of silence or of a restart. If a call gives up on a silent node, the calling actor is now watched as for a failed read, until a later call to the same actor has ended.
[Making an actor's calls wait 2 minutes](../patches/fallback-1-actors-calls-wait.patch) was tried. It broke the rule that a call fails within 10 s of its actor's death, in seed 1 of the simulation of actors.

**What is left.** If the called actor's process is known to have ended, a method may store a fallback. That includes a node that was paused past its verdict. A supervisor that marks a worker as down does just the same, so refusing it would stop every supervisor at the first lost machine. See `test_a_method_cannot_store_a_fallback_for_a_call_that_was_lost_with_its_node`.

**Cost.** A method that only counts such an error in its actor stops that actor's answers too. So does a supervisor that marks a silent worker as down with no head, until a later call to that worker has ended.

**Tests.** `test_a_fallback_reaches_no_other_call_through_a_future_or_the_actor`, `test_a_method_cannot_store_a_fallback_for_an_unavailable_actor`, `test_an_actor_that_may_hold_a_fallback_answers_once_a_later_call_has_ended`, `test_nor_can_a_method_though_it_may_try_again`.
