# desk-16: A global slice that only an argument's method names is parted from its array

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** The script has `LONG_END = CURVE[2:]`. A task bumps `CURVE`, and prices its argument, whose method reads `LONG_END`. It returned 0 for 1, with no error. Fixed arguments, generators and nested calls do the same.

**Promise.** `docs/state.md` says that the methods in a call's arguments share the task's globals, and that a global keeps the memory that overlapping slices share.

**Cause.** From reading, `Globals.stand_ins` in `_script_globals/anchors.py` finds shared objects by identity, and does not follow a view to its base.

**Fix.** If a global of an argument's or a `put` value's code overlaps one of the function's arrays, the function is sent again with that global.

**Test.** `test_an_arguments_method_sees_a_write_through_a_global_slice`.
