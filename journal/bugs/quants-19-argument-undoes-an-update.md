# quants-19: An argument's arrival undoes an actor's update

A tester of the clients found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** An actor was given a `Market()` at its creation, and marked it through a method that stores in a global or a class attribute. Any later call with another `Market()` set the rate back, with no error.

**The cause.** A call's arguments replaced every class that the actor's own code does not name, and with it the globals of its methods.

**The fix.** The classes of the constructor's arguments and inputs are the actor's own too. Each is compared with the globals that its own methods had at the creation. A newer value that a method fetches with `get` is now guarded as an input is.

**The cost.** A call now raises `StateError` if it uses an attribute or a method of such a class that the caller has changed since.

**What is left.** A class that first came with a call is still replaced by the next call. No fix was built, because none can keep today's right programs right.
Take the failing case, and let the driver run `QUOTES["EUR"] = 1` before its second `Market()`. One process then gives 1, and so does the actor today. That write changes nothing in the driver, so both programs send the same bytes, and one process gives 5 for one and 1 for the other. Keeping the update, or raising, would break the second. A caller's `MEMO.clear()` is such a write too.

**The test.** See `test_an_arguments_arrival_does_not_undo_an_actors_update` in `tests/ray_core/test_what_actors_keep.py`. The second program is `test_a_callers_reset_reaches_a_class_that_came_with_a_call`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The call raises, and with `tenure.local` the update stays.
