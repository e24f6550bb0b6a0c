# What a pool's call leaves

## The problem

known-25 had two parts about pools. The calls of a `map`, a chunk or a joblib batch that ran in one task saw each other's changes to modules. And an `Executor`'s calls in one worker saw each other's changes to the script's globals,
so 29 of the fork oracle's 40 calls differed from a fork of the caller at each call.

## Calls that share a task

They now end as the items of a batch do, through the same `Isolation`. If a change cannot be undone, the task returns the values that it has, and the pool gives the other calls to new tasks.
That replaced joblib's guess at which calls have the same function (`callees.py`), and the separate path for a `chunksize`.

A first version checked after every call, whatever that cost. With a table of 300,000 entries, 30,000 quick calls took 15.6 s, against 6.8 s before (single runs on a busy machine). It would be far worse where the kernel cannot list written pages.
So a slow check follows a slice of calls, as in a batch. A slice in which a large variable has changed is run again, which repeats its side effects.

The calls of one chunk or batch still share one copy of an argument that they have in common. The standard pool and loky do the same, and so does a plain loop.

## The script's globals in a worker that keeps them

| Option | Outcome |
|---|---|
| Undo each call's changes, as for a task | Built, landed in 55bfaeea, and taken back. The oracle agreed with it in every call, and 729 of the connectors' 730 tests passed. But ordinary programs broke, as below. |
| A new process for each call that changes something | It is right by both references. 40 such calls took 6.7 s, against 0.26 s. |
| **Keep them, as the standard pool does** | It is what the released guide promises. |

A tester's programs showed what the undo did. Each is right in a plain loop and in `ProcessPoolExecutor`.

- Calls that name their output by `os.getpid()` and a count in the script got 3 distinct names for 60 calls. **That lost files with no error.** No fork gives the same process id and count twice.
- A table that is loaded behind a flag was loaded for every call, and a fault test with such a table timed out.
- A cache took 9.7 s for 60 calls, against 0.3 s.

So the oracle's reference was wrong for this interface. It now has one lasting fork for each worker, which is sent the driver's changes and gets its arguments through a pipe.
That is as strict as before: each call has exactly one right value, and a module's variables must still be as in a fork at each call.

### Proof that no runtime could do better

Two programs give an `Executor(2)` the same quick function, which adds 1 to a global and returns it with its process id. The first uses the pairs as names of files, so they must all differ. The second uses the number as a bumped rate, so it must always be the caller's plus 1.
They differ only in what the driver does after the last call, so a runtime must treat their calls alike.

Keeping the change is wrong for the second, and undoing it is wrong for the first. An error refuses the first, which follows the released guide and is right in the standard pool. Only a new process for each call satisfies both.
That makes the first over ten times slower, which counts as a bug too. The second is wrong in the standard pool and in a plain loop as well, so it is the one to give way.

**Way round:** restore the variable in the call, keep it in a module, or use tasks.

## Why `_connectors/script` was not deleted

The plan was to send a pool's variables as one pickle, and to let `arrivals` adopt them. It was rejected on paper, and nothing was built.

- A worker must keep the script's variables, as above, while rule 9 refuses code that mentions a variable which its reader has changed. So `arrivals` would need a second rule, which is most of what `script/worker.py` has now.
- One pickle is sent again whole when any variable changes. A ladder that changes a rate beside a large table would send the table for each step.
- An initializer and the calls may share a closure, a function's attributes or a class. The common pickles make a new function at each load.

We guessed that 400 of the 1,160 lines would come back in other places.
