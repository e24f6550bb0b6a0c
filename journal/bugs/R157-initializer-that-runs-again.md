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

## Proposed fix

Refuse an unmovable checkpoint before the initializer runs. Put the marks of the variables that the initializer set into the checkpoint, and move them or raise if a new worker's differ.
In a worker that resumes, do not let the initializer empty a file, as is already so for imports.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_pool_of_one_does_not_empty_the_file_that_its_finished_calls_have_written`
- `test_a_pool_of_one_goes_on_with_what_its_initializer_drew`
