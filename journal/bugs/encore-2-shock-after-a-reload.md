# encore-2: An actor's change is missed after its driver reloads a global (open in part)

A tester of the fixes to actors, licences and caps found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** In each round a driver ran `FX = load()`, had the actor shock it, and priced a trade. A round with the same shock as the last was priced unshocked. 0b8efb89 is right, and 0.2.0 is not.

**The cause.** Since 497c1154, `_latest` in `_actors/own_globals.py` took an unchanged digest to mean that the actor had not written since the assignment.

**The fix.** Since c3f94693, an assignment does not undo a global that the actor's code is seen to change. That gives back a part of [traders-4](traders-4-callers-reset-is-missed.md).

**What is left.** One assignment ends the sharing of that global for good, so an argument that writes to it misses the actor's later changes. `_find_shared` could share it again once its digest differs from `at_assignment`. That has not been tried.

**The test.** See `test_a_shock_after_each_reload_reaches_the_argument`. `pytest --runxfail tests -k write_follows_the_actors_move` shows what is left.
