# Replay, and the handles among a checkpoint's inputs

## Replay

An owner gives up the recipe of a task that fails or returns under 1 KiB. Those are the tasks that people want to replay.

| Option | Why not |
|---|---|
| Keep each recipe while its handle is held | A recipe is about 300 bytes, against a goal of 150 for each of 100 million results. It would also write every large argument of a small result to disk. |
| Record calls in the client as they are submitted | The client does not learn which fail, so a million sound calls would wash out the one that matters. |
| Load the function's pickle in the caller | That runs the worker's machinery for set-ups and checks, and would hide the state that did not travel. |

None of those was built. What was: as a task leaves the owner's table, its arguments move into a ring that retains nothing. That ring replaced the one that `explain` had,
which copied the start of each call. Failures and NaNs go to a second ring with their ancestors. The function is the caller's own, found by a weak reference.

The cost is that an argument of over 64 KiB is gone once its task has failed or returned a number, unless the caller holds it. `replay` then says so.
An input that is made again in the caller is not compared with the original, so the warning names its function as a possible cause.

## Handles among a checkpoint's inputs

A checkpoint counted every handle as equal, so `put(today)` could change between launches unseen. Tasks now digest those values with the stored format's own digest.
Waiting for that in `checkpoint` would have made a resumed loop run its inputs one at a time. So the comparison is a task too, and a saved value that stems from another waits for that one's comparison.
A run that was saved before has no such digests, and is compared as it was then.
