# R2: a result was lost if its task's child had loaded a pickled handle

Found by the outside tester. We reproduced it on the code of e9aff426 first: 12 of 12 results were lost, in one job and across two. No promise leaves it out.

## How it showed

A task's child loaded a pickled handle, and the task returned what the child had read. The original was then released, or its job ended.
After one node was killed, the task's finished result could not be read.

## Cause

Only the task that loaded the name was kept. Its parent relied on its recipe, whose rebuild ran the child again and found the value gone.

## Fix

A child's doubt passes up to its worker, for that worker's life, and so to every ancestor. That covers a loaded name, a doubted output,
returned handles, `verify=False` and a time limit. The parent's result then has [a copy at its owner](../doubted-results.md).

## Tests

`…its_child_loaded_by_name` in `tests/bugs/test_outside.py`, and `…its_grandchild_loaded_by_name` in `test_keeping.py`.
In the simulator, `all_that_a_worker_makes_is_doubted_once_a_child_of_its_has_been`.

## Cost

All that such a worker makes afterwards is [copied to its owner](../doubted-results.md#cost), even by tasks that have no children.

## Review

Nested tasks with doubted children read right through kills, cuts and drains. The copies can take room that the owner needs.
[The design's page](../doubted-results.md#review) has the rest.
