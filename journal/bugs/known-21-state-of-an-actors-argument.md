# known-21, known-22 and known-23: An actor lacked a task's checks of state

Found by reviews of the last release. An argument's method gave 1 for 2 after the caller had changed a class attribute, or after the actor had assigned a global (known-21). A bump to a copied part of a module gave 0 for -1, and native code was told a wrong size (known-22). A key was not found in the actor's table (known-23).

**Cause.** An actor's state was checked once, at its creation.

**Fix.**

- The actor takes digests of its globals and class attributes before its constructor runs. An argument's code reads whichever of the two values has changed since, and raises if both have (`own_globals.py`).
- A class that the actor's code uses keeps its state. What the caller has changed in it is guarded for the length of the call, and raises if it is read (`own_classes.py`, `uses.py`). Refusing the call at once would have failed actors that only store such objects.
- Each answer and item passes `confirm_so_far`, as a generator's item does.
- A call refuses a key of the actor's tables, as a task's call does (`table_keys.py`).

An object that an actor has stored has the actor's class state in later calls, like one that was given to its constructor.

**Cost.** An actor's start digests its globals. A call with an object of one of the actor's own classes digests that class and its globals. An argument's code reads its globals through a Python function, if the actor's code has any variables. None of that was measured.

**Tests.** `tests/ray_core/test_actor_state.py`, and the cases `in_an_actor` of `tests/state/test_state_leftovers.py`.
