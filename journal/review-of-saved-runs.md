# A second reading of the rule that calls a checkpoint's function again

The reader did not write [that change](calling-functions-again.md). The labels here are model-labelled.

## Tests that changed

Every change to an existing file in `tests/resuming` was read. None is looser without a reason in the design. Three expect less on purpose:
a draw with no seed is made again, a driver that cannot learn of its kill may exit with 0 while its values are kept, and a name after one that used an actor is computed again.

## Proofs

| Id | Verdict |
|---|---|
| resume-41 | It holds. |
| resume-42 | Refuted. Calling the function again gives the right answer, and promise 5 allows the repeat. It is a bug. |

## Programs

Twenty-two scripts each ran with two of three names, then with all three, and were compared with an unbroken run.

| The function | Outcome |
|---|---|
| Clears its task's folder, unlinks its file, writes a header there, or makes an empty `memmap` | The saved task's file was lost with no warning. b2aa64cc was right. It is mended: the name is computed again. |
| Clears that folder in Arrow, or truncates the file through an open one | The file is still lost (exits-41). |
| Registers an `atexit` handler | The handler was lost. It is mended. |
| Reads a bare descriptor, or logs to a handler that keeps rows | It is skipped, as at b2aa64cc (resume-42). |
| The other thirteen, which change settings, globals, fixings or files in other ways | Right. |

## What the author found in the reader's work

A worker's exit handler could make a file that the driver's copy then replaced. That now [raises](a-worker-ends-as-python-does.md#what-a-handler-may-destroy). The proof of known-36 was refuted.
