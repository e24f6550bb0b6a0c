# actors-13: A dead caller's generator method was not closed

Found by a tester of actors. After a time limit or a forced cancel, the actor served nobody.

**Cause.** A node that inherits a killed worker's table let its streams run to their ends.

**Fix.** A method whose reader was killed while the stream was open is stopped.
With no head, a caller whose node has died cannot be told from a paused one, so after 19 s of its silence the generator is closed if another caller's call waits behind it. A caller that was only paused gets `ActorUnavailableError`, and never a short stream.

**Tests.** `test_a_generator_method_is_closed_when_its_node_kills_the_caller`, `test_a_generator_method_is_closed_once_a_head_finds_its_caller_dead`, `test_a_generator_method_is_closed_when_its_callers_node_dies_with_no_head`.
