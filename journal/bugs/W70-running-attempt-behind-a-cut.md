# W70: an attempt that was running when its node was cut off may leave its file short (open)

It is what remained of [W9](W9-repeat-cut-short.md) after K5. **A file that is opened once and written within 30 s now ends whole. Others may not.**

## How it showed

A task computes, and then writes its file. Its node is cut off, and the task succeeds elsewhere. The first attempt then opens the file. If the cut had
outlasted the verdict and healed during the writing, the node killed that attempt, and the file stayed short with no error. Reasoned: the same goes for the
tasks that such an attempt submits to its own node.

## Cause

Nobody can reach the attempt, and a node that hears its own verdict ends all its workers, since their handles and their owners' tables no longer count.

## Fix

Such a worker is given up at once, as before. It is never heard again and starts no other task, and what it has pinned stays until it exits. But it is
not killed while it has a file open for writing that ends where it has got to (`workers/writes.rs` in the node). It is killed when it has none left, when
its task ends, when memory is low, or after 30 s. A file that it appends to does not count, nor does one that another attempt has written further.

Three other fixes were weighed, and not built:

- Letting every running attempt finish. One that had not opened its file would then do so, perhaps hours after its job had ended.
- Killing a running attempt when its lease ends. Every pause of a driver for 1.2 s would cost all its running work, and every value that its workers own.
- Stopping it with a signal until the lease is renewed. That loses no work, and would keep most attempts from reopening the file. But nothing would run
  while a driver is paused, and the runner would have to tell its own stops from frozen workers. It is the fix that is left to try.

## What a user still sees, and how to avoid it

After a cut, a file that a finished task wrote is short while the other attempt writes it again. It stays short if that attempt:

- closes it between parts, appends to it, or writes at chosen offsets, as HDF5 does;
- has a subprocess open it;
- waits in `get` before it has closed it, or needs over 30 s more;
- dies with its machine.

Have the task write under another name, and rename the file when it is whole.

## Tests

In `tests/bugs/test_checked.py`: `was_running_when_its_node_was_cut_off`, which was expected to fail, and `not_spared_for_a_log`.
`writes_its_file_in_parts` shows what is left, and is expected to fail. None was replaced.

## Cost

A node that has rejoined may lack such a worker's CPU for up to 30 s, and the task's side effects go on for as long. Any file that it has open for
writing has that effect, even an empty lock file or a log that was opened with `"w"`. No message has changed.

## Review

An independent attack wrote the file with `numpy.savez`, and with pandas in chunks, plain and compressed. Each ended whole.
