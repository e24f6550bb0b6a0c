# desk-28: An argument that is part of a table's key misses it

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** The script has `LIMITS = {(desk, "EUR"): 4}`, and `desk` equals only itself. A task that was given it looked up 0 for 4, with no error. So it did for a `Series` with the desk in its index, and for a plain key that came as `dask.delayed(desk)`.

**Promise.** `docs/state.md` says that the call raises if such an argument is a key, since the task would not find its copy.

**Cause.** `_keys_in` in `_script_globals/keys.py` looks only at whole keys of dicts and sets. From reading, Dask's data nodes are `put` apart, and `Pool.pack` checks them only against the keys of modules.

**Fix.** The check also covers the items of a tuple or a frozen set that is a key, the labels of the script's pandas objects, and the `put` values of a call that brings its own globals. A key that is an object with a hash of its own is not searched.

**Test.** `test_an_argument_that_is_part_of_a_key_is_found_or_refused`.

**Second pass.** For one key of each class, each attribute that leads to such an object is replaced with a copy. If the key then differs from itself, that attribute is searched in all the class's keys. So a key that merely refers to the argument refuses nothing.
