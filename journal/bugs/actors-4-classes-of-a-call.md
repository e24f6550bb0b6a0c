# actors-4: An argument's class had another call's globals

Found by a tester of actors. Prices were 101, 101, 101 or 103, 103, 103 for 101, 102, 103. A `get` in a method set a counter back.

**Cause.** Any pickle with a later time replaced a class, even under a running call. The times of different callers do not compare.

**Fix.** `_actors/call_classes.py` decides. A call's own arguments always set their classes. What the actor has sent out is no newer when it comes back. A class that a running call has brought is not changed, and a call that brings a different one raises `StateError`.
Constructors often count their objects, so a difference in those alone raises only when the call uses one.
Two copies of a class would give the right prices, but `isinstance` and equality would then fail between them.

**Cost.** An actor that runs several calls at once pickles each class of the script's that a call brings, to compare it.

**Tests.** `test_an_arguments_methods_have_the_globals_of_its_own_call`, `test_an_actors_read_leaves_the_class_of_its_own_call_unchanged`, `test_calls_that_overlap_share_the_classes_that_have_not_changed`, `test_a_call_does_not_use_the_constructor_that_an_overlapping_call_has_brought`.
