# relay-7: An argument's expression misses the actor's change of a global

A tester of the core's changes found it. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails the control too.

**How it showed.** An actor changes a global, and a function that is its argument reads that through `eval` or pandas' `query("x < @LIMIT")`. It gets the caller's old value. It takes no fault. In the same call the plain name gives the new value, so the answer mixes both.

**The promise.** docs/actors.md: if the argument's code reads a global that only the actor has changed, "It gets the actor's value".

**The cause.** `_Globals` in `_actors/own_globals.py` overrides only `__getitem__`. Its entries stay the caller's, and `eval` and any copy of the dict read those directly.

**The fix.** `copy()`, which pandas calls, gives a dict with the same checks. The argument's `eval` and `exec` find globals through their locals, for which Python does use `__getitem__`. `get`, `items` and `values` are checked too. Overriding `__iter__` makes Python copy the dict through `__getitem__`, which covers `dict(globals())` and `**globals()`.

**The cost.** Such a copy reads every global that came with the argument, so it raises `StateError` if both sides have changed any of them.

**The test.** See `test_an_arguments_expression_reads_the_actors_global` in `tests/ray_core/test_indirect_reads_of_an_actors_globals.py`.
