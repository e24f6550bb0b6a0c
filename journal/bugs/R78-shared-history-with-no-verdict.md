# R78: results that share a lost history each replay it until there is a verdict

Found by a tester of the core, at e9aff426.

## How it showed

Until there is a verdict, results that share a lost history each replay all of it: 820 steps for 40.

## Cause

Files and lines are those of e9aff426.

- [owners 4](../finds/owners.md#4-until-there-is-a-verdict-results-that-share-a-lost-history-each-replay-all-of-it): `owner/replicas.rs` `on_rebuilt` archives shared ancestors only while `books.lost` is not empty, and only `copies::on_node_lost` (the verdict) fills that. `prune_lost` also wants `Value::Absent`, which a value on a suspect is not. By the code, copies lost to a damaged disk (`on_dropped`) are missed too.

## Outcome

Fixed. When a result is first rebuilt because its node is out of reach, that node's other results count as lost too (`on_stranded` in `owner/replicas.rs`), until they can be read again.
So the shared steps are archived, as they are after a verdict. That costs one pass over the node's results.

Copies that a damaged disk drops one by one are [known-63](known-63-damaged-results-replay-their-history.md).

## Tests

`replay_it_once`, in `tests/bugs/test_owners_under_faults.py`.

## Review

[The random jobs of R77's review](R77-unwanted-rebuilds.md#review) paused nodes for 2 s and 4.5 s, so that some came back with no verdict. Their values were right, and the stores emptied. Nothing was found.
