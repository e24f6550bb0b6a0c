"""Checks on a task's copy of the script's globals. A copy that would mislead it raises `StateError`.

- `puts` and `versions`: a `put` value whose code mentions a variable that the script has changed since.
- `attributes`: a copy that lacks an attribute, although its class did not choose to leave that out.
- `keys`: an argument that is also a key of a global, and would not be found there.
- `slices`: arrays that share memory.
- `cached_results`: a result that the script has changed inside the cache of one of its functions.
- `data`: the walk that they share.

In an error, and in `tenure.local`, the script's variable `RATE` is called `__main__.RATE`.
"""
