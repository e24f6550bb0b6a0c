# W168: a task lacked the globals that it names only in a string (open)

## How it showed

`frame.query("loss > @LIMIT")` raised `UndefinedVariableError` in a task. `smf.ols("y ~ np.log(x)", frame)` raised `NameError` there, and in an Executor.
`globals().get("LIMIT", 0)` gave 0 in a task, with no error.

## Cause

A function is sent with the globals that its code mentions.

## Fix

Two kinds of string in a script's function now count as mentions (`_quoted.py`): `@NAME` if the function uses `query` or `eval`, and whatever a formula calls.
So do the names in a string that is written directly after `eval(`, `exec(`, `globals()[` or `globals().get(`, and those that begin with a string such as `"price_"`. What cannot be pickled is left out.

## Still open

In a task, `globals()` and Python's `eval` do not find a name that is an argument, that is in a variable, or that is wholly computed. Nor is a query or a formula seen if it is an argument or a global.
An Executor sends all the globals of a function that uses `globals()` or `eval`. For tasks that was not tried, since each call would then read them all.

## Tests

"a query and a formula" in `tests/test_one_process.py`. `globals_of_a_string_with` in `tests/test_script_pickles.py`. `W168` in the former is expected to fail.

## Cost

By reasoning: pickling a script's function goes through its constants. A string that only looks like a query or a formula can still make a function carry a global that it does not need.
The names are added to cloudpickle's own cache, so its other users in the process send them too.

## Review

Programs that had been right were refused, because a string named a lock, a file or a connection by chance: an e-mail address, a parameter of SQL, and `log(x)` in a label.
Addresses and strings that look like SQL no longer count, and a formula brings only functions, classes and modules. The test is "a string that only looks like". A formula of patsy's was right.

In a second review, quoted text in a query, as in `owner == '@desk'`, still counted. It no longer does. Other chance matches were [W177](W177-errors-that-replaced-wrong-answers.md).

## Review of the later fix

Every string in a function that uses `eval` counted at first. So `return {"results": eval(text)}` made each call carry the script's list of handles: 1,500 calls took 16 s in place of 0.9 s.
Only the strings that are given directly count now. The test is "names a global by chance".

Another reviewer tried thirteen forms. These are still missed, as before the fix: `"price_%s" % kind`, `"price_{}".format(kind)`, `f"{x} * LIMIT"`, `g = globals()`, names from a tuple, and `"LIMIT" in globals()` alone.
The first three raise, and the others may take the name for absent. None of them gives the string directly.
