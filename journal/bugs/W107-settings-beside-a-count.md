# W107: a pool's workers disagree on a setting (partly open)

## How it showed

The script has `SETTINGS = {"paths": 1, "calls": 0}`, and each call counts in it. Between two calls the script sets `paths` to 2. Later
calls gave 1, 2, 1, 2. The standard pool gives 1 throughout, and d808c23 gave 2.

Also, a cache of bounded size that both sides use raised the error of [W92](W92-caches-that-both-fill.md) after a node was killed.

## Cause

A worker that has changed an object keeps its own. One that starts later begins with the caller's newest.

## Fix

`_script_settings.py` compares the worker's object and the caller's with the version that both began from. A *setting* is a key or an attribute that only the caller
has changed, that the calls' code reads by its name, and that this code does not fill or count in itself.

- If the worker has only counted or logged in the object, it takes the new settings. So every call has 2, as if `paths` were a global of its own.
  It also takes the parts that no code seems to read, since the name may be computed.
- Otherwise the call raises `RuntimeError`. The worker may have kept something that it worked out from the old setting.

An `Executor(1)`, and what an initializer can reach, are as before. Their workers never disagreed.

## Still open

Workers that have cached still disagree if the code computes the setting's name, or reads it only in a lambda or a library. So they do about a list, an array, or a dict of over 1,000 entries.
There a setting looks like an entry of a cache, and raising would fail the programs that W92 made work. Nothing was done about the bounded cache's error.

## Tests

`agree_on_a_setting_beside_a_count` and `follows_a_setting_unless` in `tests/test_sent_state.py`. The first has a case with a computed key. `what_travels_is_gone[W107]` has a list, and is expected to fail.
"each load other parts of one object" in `tests/test_pools.py` guards against a false error, which the first version of the fix gave.

## Cost

A worker that has changed such an object loads two versions of it whenever the caller has changed it too. A program that gave the standard pool's answer, as long as no
worker started late, now gives the newer setting or raises.

## Review

An independent attack found four sound programs that now raised. In each, the script kept results or a status in an object in which calls keep a cache.
A method that only the script calls counted as the calls' code, and any `**` in a function made every key a setting.
Now only functions that the calls' code names can cause the error, and `**` must be on the variable itself. The test is "keeps results in an object".
So a worker with a cache keeps its old setting, as before the fix, if only a table of functions or `getattr` leads to the code that reads it.
One of the four is left: [W133](W133-results-taken-for-a-setting.md). Ten calls, each after a new setting in an object of 64 MB, took 13 s where they took 5.

A second attack found six sound programs that raise. One is mended: a part that the calls' own code sets is no cause for the error ("each set the rate"). The others are W133.
The fix stays, since they fail with a remedy, while a changed rate beside a cache gave old and new numbers with no error.

## A later review

A worker that has only counted still takes the parts that seem unread. A script that changed a name and appended results there agreed with `ProcessPoolExecutor`.

## Outcome

Tried. The items of a list were compared as the keys of a dict are, and one that only the caller had changed counted as a setting. The program of `W107` then raised, in place of its wrong answer.
But so did two sound programs, in which the script and the calls each fill other items of `CACHE = [None] * 9` or `[0] * 9`. The change was not kept.
