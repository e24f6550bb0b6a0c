# R78: results that share a lost history each replay it until there is a verdict (open)

Found by a tester of the core, at e9aff426.

## How it showed

Until there is a verdict, results that share a lost history each replay all of it: 820 steps for 40.

## Cause

Files and lines are those of e9aff426.

- [owners 4](../finds/owners.md#4-until-there-is-a-verdict-results-that-share-a-lost-history-each-replay-all-of-it): `owner/replicas.rs` `on_rebuilt` archives shared ancestors only while `books.lost` is not empty, and only `copies::on_node_lost` (the verdict) fills that. `prune_lost` also wants `Value::Absent`, which a value on a suspect is not. By the code, copies lost to a damaged disk (`on_dropped`) are missed too.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R78 in `tests/bugs/open.txt`, from `test_owners_under_faults.py`. `pytest --runxfail tests/bugs -k "replay_it_once"` runs those and their controls.
