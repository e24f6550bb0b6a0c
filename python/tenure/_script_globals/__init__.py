"""A task's copy of the script's globals. **A copy that would mislead the task raises `StateError`.**

- `namespaces`: where a process has those globals.
- `arguments` and `anchors`: the code in a call's arguments shares the task's globals, and their objects.
- `manifest`: the handles and the code that a call's pickles have.
- `puts` and `versions`: a `put` value whose code mentions a variable that the script has changed since.
- `holders`: a `put` value that holds a global which its code mentions.
- `left_out`: a global that such code needs, and that can no longer be pickled.
- `result_globals`: the code in another task's result, which has that task's globals.
- `keys`: an argument that is also a key of a global, and would not be found there.

In an error, and in `tenure.local`, the script's variable `RATE` is called `__main__.RATE`.
"""
