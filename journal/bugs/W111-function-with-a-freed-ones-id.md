# W111: a function that replaced a module's own was taken for the original

## How it showed

Parents set `config.plain = lambda: value`, and their children called it. Every second child ran the module's original function, with no error.
A driver that replaced it twice between calls saw the same.

## Cause

A module's variable was known by the `id` of its value. The original function was freed, and a later closure got its `id`.

## Fix

Each function that is looked at gets a serial number, which is kept weakly and never used again (`serial_of` in `_summaries.py`). Marks and summaries compare that too.
Classes, and objects that are compared by identity, had the same fault and now get a number too. One that cannot be referred to weakly has its hash instead, as a path does,
or what it holds, as a `property` does. Such an object of a library outside the standard one is still known only by its `id`.

## Tests

"a module's function is replaced by one closure after another" in `tests/test_one_process.py`, and "a module's object is replaced by one that gets its id". Both fail without the fix. None was replaced.

## Cost

Reasoned, not measured: one weak reference for each function, class and other object of the job's modules that is not data.

## Review

An independent review ran 119 programs. It found the same fault in `functools.cache` wrappers, which now get a number too ("a module's cached function is replaced").
That addition was not reviewed. It also found [W113](W113-type-registered-again.md).

An attack on the numbers for classes and other objects found no false change among some 40 kinds of value of the standard library, SciPy, pandas and scikit-learn, and a dropped
object was freed. But the weak reference kept an array of the job's own class from being resized. Such an array now has no number. That attack also found [W121](W121-arrays-of-the-jobs-classes.md).
