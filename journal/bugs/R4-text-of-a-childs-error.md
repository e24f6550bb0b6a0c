# R4: a result with the text of its child's error was refused its rebuild

Found by the outside tester.

## How it showed

A task caught its child's `ValueError`, and returned `str(error)` beside its data. After one node was killed, reads raised
`NondeterministicTaskError`. We reproduced it on the code of e9aff426 first: 12 of 12 results were lost. No promise leaves it out.

## Cause

The text names the child's result, node and process, and has that node's paths. All of them differ in a rebuild.

## Fix

An error must still name its task and node, so the text stays. Once `get` has raised in a worker, that worker's results are doubted, and their owner keeps them. See [the worker's rule](../trusted-results.md).

## Tests

`records_its_childs_error` in `tests/bugs/test_outside.py`, and the `error` case of `test_only_safe_uses_of_the_runtime` in `tests/test_trust.py`.

## Cost

Every later result of that worker is copied to its owner, whether or not it has the text.
