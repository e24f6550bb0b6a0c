# W215: a script's models of SQLAlchemy, msgspec and ctypes fail in a task (open)

## How it showed

A task used the script's `msgspec.Struct`, and raised `TypeError` as it made an instance. With a model of SQLAlchemy or a `ctypes.Structure`, the call raised `TypeError` in the driver.
It was found in the review of [W162](W162-classes-registered-twice.md), and is older than that fix.

## Cause

A script's class is made empty in the worker, and then gets its attributes. These libraries read the body of the class once, as it is made, and keep what they learn in native objects or weak references.

## Fix

None is kept (see Review). The body is gone by the time that the class is sent, so each library needs code of its own to work it out again. Define such a class in a module, which the worker imports.

## Tests

`the_scripts_model_of` in `tests/test_script_pickles.py` is expected to fail. The cases of msgspec and SQLAlchemy are skipped unless those are installed.

## Cost

None.

## Review

A fix made a structure of ctypes or msgspec with its fields, defaults and options, which it read back from the class. A reviewer ran 33 programs in one process, before the fix and with it.
Many now worked, but in several the error had become a wrong number. That is worse, so the fix was undone.

- A worker makes the class once, so a `Struct` kept the first call's defaults. `field(default_factory=lambda: RATE)` gave the first rate in every scenario. A default object missed its changes, and a default sentinel was another object from the second call on.
- A structure of ctypes that got its `_fields_` after a call had a size of 0.
- The script's arrays of ctypes could now be sent too, and were parted from NumPy's views of them.

For SQLAlchemy we tried a copy that is mapped to the original's pickled table. It lacked a listener of the original's, and so had a size of 3 in place of 6, with no error. Listeners and the mapper's options are not in the class.

Left to try: run the class's source again in the worker, whenever the class arrives.
