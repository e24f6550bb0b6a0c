# clerk-1: a task's file is lost if its path starts from the current folder

## How it showed

A tester of the operator's tools found it. A submitted script's task runs on another machine, and writes a file by `Path(name).resolve()`, from `os.getcwd()`, or by a relative `os.open`. The file stays on that machine, the script adds up 0 in place of 1, and the job succeeds.

From reading, 1acf5991 had it too. It is a rest of steward-1 that its row does not name.

## Cause

`note_write` in `_code/unsent/submitted.py` maps only a relative path to the script's folder, so the same file by the node's own absolute path is not noted. `_on_write` skips every `os.open`, and so `Path.touch` too.

## Fix

A worker on another machine now notes whether the job's own code has asked for its current folder. From then on, an absolute path counts as one in the script's folder if it names a new entry of the node's folder, or lies in a folder there that the job has made, or entered by a relative path. A file that `os.open` opens for writing is noted like any other.

The path alone cannot decide this, since a node may have been started in a home or in `/`, with shared folders below it.

**What is left** is in the row of steward-1: an absolute path into a folder that the node already had and that this worker has neither made nor entered, and a path that a library or another task has resolved.

**The cost.** A task that leaves a lock file by a relative `os.open` now fails, as it did with `open`. So does one that asks for its current folder, and also leaves a new entry directly in the node's folder by its absolute path.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k python_writes_on_another_machine_is_not_lost`.
