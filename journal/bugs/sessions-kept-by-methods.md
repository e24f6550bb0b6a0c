# A called method kept its ended session

Found by a developer, when one process of a test run could start no more sessions: "cannot make the store: Cannot allocate memory".

**Cause.** The descriptions of actors' classes are cached, and each method kept the template of the session in which it was last called. That kept the session's store mapped, which takes 4 TiB of address space.

**Fix.** A session's first call of any method drops the templates of the last session.

**Test.** `test_a_method_that_was_called_does_not_keep_its_ended_session`.
