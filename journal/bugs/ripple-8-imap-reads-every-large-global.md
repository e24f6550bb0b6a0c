# ripple-8: each `imap` over an iterator reads the script's large globals

## How it showed

A tester of the fixes to pools and queues found it. Each `imap` over an iterator reads every large global that any function of the script mentions, even if no call uses it. Beside a growing list of 500,000 results it takes 0.4 s, where it took under 0.01 s.

It is a regression of aa8a6bdd. In two runs each, a small `imap` took 370 to 450 ms beside that list (3 to 8 ms at 1acf5991), 134 to 145 ms beside an unchanged frame of two million strings (2 to 3 ms), and 70 to 77 ms beside a dict of 500,000 dicts (2 to 8 ms). The driver's peak memory grew by about 200 MB.

## Cause

`EarlierVariables` begins or checks a `Watch` on each large variable at each `imap`.

## Fix

It is narrowed. An open file and an iterator over a range yield no code, so no variable is kept or watched for them. Nor is a large one watched if the iterator leads only to built-in data, as a generator over a list of numbers does. If the script then puts an object into that list, and its code needs such a variable, the call raises `StateError`.

Any other iterator may yield an object whose code uses a large global, and without the watch that call would get a later value with no error, which was ray-83. That bug was worse, so the watch stays for a generator that names a function, a class or a module, or that has over 20,000 objects.

## Test

`imap_does_not_read_a_large_global_that_no_call_uses`, in `tests/connectors/test_what_a_pool_copies.py`. Its case with a generator that names a function is expected to fail. `may_bring_code_that_uses_a_large_global` has the iterators that must keep the watch.
