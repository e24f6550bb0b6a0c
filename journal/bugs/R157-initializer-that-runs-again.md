# R157: a new worker of an `Executor(1)` runs the initializer again, and empties its file (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

An `Executor(1)` had an initializer that opened its output with `"w"`, itself or by `logging.basicConfig(filemode="w")`. Three calls wrote rows and returned, and the node was drained.
With `logging`, the file then lacked those rows, and nothing was raised. With `open`, the pool raised `BrokenProcessPool`, but only after the file had been emptied.

An initializer that draws a salt, or makes a temporary folder, gives the new worker another one, beside what calls had made from the first. One name was counted as two.
A killed node does the same. `ProcessPoolExecutor(1)` is right, or raises.

It breaks N5, D8, U1, D30.

## Cause

Files and lines are those of 2abdb65e.

`_run_in_turn` (python/tenure/_executor.py:347) runs the initializer before `resume` (line 348) has looked at the checkpoint. `watching` (python/tenure/_checkpoints.py:170) takes its first
look after the initializer, so nothing that this made is moved or compared.

## Fix

- A checkpoint that cannot be moved is refused before the new worker imports anything or runs the initializer.
- A checkpoint has a digest of each variable that the initializer changed, and its changes to the environment and directory (`_initializer_effects.py`). The new worker raises
  `BrokenProcessPool` if its own differ, unless the checkpoint replaces them.
- In a worker that takes over, an audit hook stops the initializer before it empties, replaces or removes a file, unless that is as its last run left it. The pool then breaks, even if the initializer catches the error.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_pool_of_one_does_not_empty_the_file_that_its_finished_calls_have_written`
- `test_a_pool_of_one_goes_on_with_what_its_initializer_drew`

`tests/bugs/test_exact_moves.py` has related cases, and moves that must still go on.

## Cost

A move now raises if the initializer keeps the time, its process's id or an unseeded generator that no call has used. Each worker looks at its variables twice more, and digests what the initializer made.

## Review

About 15 initializers were tried, with and without a loss. The cases are in `tests/bugs/test_kept_workers_and_pickles.py`.

- Mended, a regression with no loss: the digest of a value that cannot be pickled followed every path through it, by recursion. The first call hung if 12 objects with locks knew each other,
  and the pool broke for a chain of 2,000 (`initializer_has_made`). Each part is now visited once, and a dict's keys count too.
- Left, as before the fix: rows are lost with no error if the initializer makes a `NamedTemporaryFile`, renames a folder, or calls `truncate` on an open file (`rows_of_earlier_calls`).
  A draw in a `queue.Queue`, a `threading.local` or a database in memory is not compared.

## Outcome

Fixed further, for the cases of the review. A second run may not rename a folder that has anything in it, nor remove rows from a SQLite file (`drops_a_table`), and the name of a `NamedTemporaryFile` is compared.
No event comes before the `truncate` of an open file, so the pool breaks only after those rows have gone. A move that was right now raises if its initializer has a `delete` that matches no row, or keeps such a file for scratch.

Other native code, subprocesses and servers are still not seen (`command_empties_a_file`), nor is a `connect` that the script has imported by name. An initializer that runs a harmless command looks the same as one that empties a file,
so only refusing both would mend it. By reading, a draw that is kept only in a library's variable or inside a native object is not compared either ([W4d](W4d-state-that-does-not-move.md)).

## Review of the outcome

Ten initializers were run again after a kill. Two regressions were mended (`second_run_does_what_its_first_did` in `tests/bugs/test_review_of_endings_and_moves.py`):

- An initializer's own replacement of `sqlite3.connect` was silently undone in the new worker.
- A second run could not rename a folder that it had just made itself.

Two moves that used to go on still break the pool: a second run that drops a table in a database of its own making, and one that tries to rename a folder onto the full one of the first run.
Temporary folders and tables, a full-text index, `vacuum`, a log that is appended to and a later call's `delete` did no harm.
