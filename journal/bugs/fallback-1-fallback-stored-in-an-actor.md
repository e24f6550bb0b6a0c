# fallback-1: A fallback outlived its refused answer

Found by the developer of the guards of calls, from the code. A method caught `OwnerLostError` in a pause of another job's driver, and cached -1. Its answer was refused, but its retry and every later call returned -1. A method could also turn `ActorUnavailableError` into its answer.

**Cause.** Only answers were judged, and not the actor. An unanswered call counted as a fault only in a task.

**Fix.** When such a read fails, the worker takes digests of the instance, the script's globals and the job's modules. If the method catches the error and those differ at its answer, the actor's later answers raise `StateError`. That ends when a method reads the handle, or when the error proves final. The actor is not killed, so its state can still be had.
An unanswered call now disturbs the method that made it, unless a later call to the same actor ends.

**What is left.** A method may still store a fallback for `ActorUnavailableError`. A supervisor that marks a worker as down does just the same, and never calls that worker again. Nothing tells the two apart, so refusing the first would stop every supervisor for good.

**Cost.** A method that only counts such an error in its actor stops that actor's answers too. A method that turns to a replica after `ActorUnavailableError` needs `max_task_retries`.

**Tests.** `test_a_fallback_reaches_no_other_call_through_a_future_or_the_actor`, `test_nor_can_a_method_though_it_may_try_again`.
