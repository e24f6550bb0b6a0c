# A parent's retry runs its finished children again

When a parent's machine goes, its retry submits every child again. With 80 children and one notice, they ran 144 times. The request was that a retry use a finished child
if its function, state and arguments are equal and it called no actor. **That was not built, because those conditions can lose files with no error.**

```python
@tenure.remote
def report(day):
    shutil.rmtree(folder := f"/shared/{day}", ignore_errors=True)
    os.mkdir(folder)
    return sum(tenure.get([write_part.remote(folder, part) for part in range(80)]))
```

This parent starts clean, which is a usual way to make a task safe to run twice. Its children meet all the conditions. The retry would remove their files, be given their old
results, and return the right count for a folder that lacks most of its parts. A table that the parent drops and its children fill goes the same way.
Saved runs have this same bug (nights-51), and there a user has at least asked for the skipping.

So a child may be skipped only if it has had no effect, or if nothing has had one since the retry began.

| Way to know that | Cost |
|---|---|
| Watch every child for effects. | Each task of every nested job pays, and the watch misses native code and sockets. A child that logs is never skipped. |
| Watch the retry with Python's audit events. | It is cheap, but a guess would decide a value. |
| Run the retry [confined](confined-attempts.md), and use finished children only while it is. | This is exact. But a confined parent that ends by writing its report is killed there, and runs a third time. Its unfinished children must stay confined too. |

The last is the one to build, if parents that only gather values turn out to be common on fleets with no lasting node. It also needs a home for the results, which die with the parent's worker.
Small ones could go to the parent's owner. Large ones would need [twins](handing-over.md) of every child, at the cost to the driver that nesting is meant to avoid.

Until then, a parent [keeps off spot nodes](spot-nodes.md) where others exist. A parent that returns its children's handles, and does not wait for them, repeats nothing.
