# actors-19: An actor kept the handles that an argument had brought

Found by a tester of actors. A second actor never ended, though the program had dropped its handle.

**Cause.** A worker let go of an argument's class and of a per-worker object only between tasks, and a life is one task.

**Fix.** An actor holds such classes weakly. Between calls it drops the per-worker objects whose recipes have been freed.

**Test.** `test_an_actor_lets_go_of_the_handles_that_an_argument_has_brought`.
