# W215: a script's models of SQLAlchemy, msgspec and ctypes fail in a task (partly open)

## How it showed

A task used the script's `msgspec.Struct`, and raised `TypeError` as it made an instance. With a model of SQLAlchemy or a `ctypes.Structure`, the call raised `TypeError` in the driver.
It was found in the review of [W162](W162-classes-registered-twice.md), and is older than that fix.

## Cause

A script's class is made empty in the worker, and then gets its attributes. These libraries read the body of the class once, as it is made, and keep what they learn in native objects or weak references.

## Fix

A structure of ctypes or msgspec is now made with its fields (`_models.py`). Those of msgspec are read back from the class, with their defaults, encoded names and options, and the worker checks that it has got the same ones.

## Still open

Each of these raises. Define such a class in a module, which the worker imports.

- SQLAlchemy. We tried a copy that is mapped to the original's pickled table. It was made, but lacked a listener of the original's, and so had a size of 3 in place of 6, with no error.
  Listeners and the mapper's options are not in the class, so the error is the lesser evil. Left to try: run the class's source again in the worker.
- A structure with a pointer, which may lead back to the class that is being made, or with a byte order, whose fields' types have no names. Reducers for those types were not built, and are left to try.
- A class that a task derives from the script's `Struct`. msgspec does not show a base's rules for names and tags, so the subclass would be encoded wrongly.

## Tests

`the_scripts_model_of` in `tests/test_script_pickles.py`, whose `W215` cases are expected to fail. The cases of msgspec and SQLAlchemy are skipped unless those are installed. They were run with msgspec 0.23 and SQLAlchemy 2.1.

## Cost

None was measured.
