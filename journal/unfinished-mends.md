# Mends of wrong answers that are not in 0.2.0

None of these was tested well enough in time, so each keeps its row in the known issues. The code is on the branch `unfinished-mends`.

## Page watching

Shared and file-backed memory is always read. Both holes come from one shortcut: an unchanged count of page faults stands for the kernel's list of written pages.
That count grows only after a thread has lifted a page's protection, and never for another process's write. The branch deletes the shortcut.

| CPU time of one check in µs, median of five, on a busy machine | With the shortcut | Without |
|---|---|---|
| A small dict | 2.2 | 2.3 |
| 50,000 objects | 3.5 | 21.6 |
| An array of 80 MB | 3.7 | 10.0 |

There `another_process_write` passes, but both cases of `watches_that_share_pages` fail.

## An actor's arguments

A variable has three values: that of the actor's creation, the actor's own, and the caller's. On the branch, an argument's code reads whichever has changed, and raises if both have.
An attribute that the caller has changed in a shared class raises when it is read. Taking the caller's value would silently change the actor's own state, which the manual rules out.
A key of an actor's table is refused at the call. The other tests of actors and values have not all been run with it, and its cost is not measured.

## A resumed run

The draft watches each variable for changes in place, and passes over those that a checkpoint's own function makes. A name that depends on an actor or an unreadable object
is computed again, with a warning. It has never been run.

## A name that is taken twice

Nothing was built. A job that is cut off cannot tell that from the loss of the head. So either its actors with shared names pause whenever no head answers, or other jobs wait
without limit for the name. The first looks better, but gives up the promise that names need no head. The simulation exempts this case in `History::on_built`.
