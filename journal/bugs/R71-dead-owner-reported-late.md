# R71: a dead owner is reported late for a pickled list, or to a task that has lent a licence (open)

Found by a tester, in the review of e9aff426.

## How it showed

A dead owner is reported after 39 s for a pickled list, and after 25 s to a task that has lent a licence.

## Cause

Files and lines are those of e9aff426.

- [holding 5](../finds/holding.md#5-pickleloads-of-a-list-of-a-dead-owners-handles-takes-50-ms-for-each-so-promise-4s-10-s-have-no-bound): each name is a `Claim` of its own, and node/requests.rs `on_hold` parks it until `presume_losses` runs at the next tick, though the node has given up on that owner already. Reads have `has_given_up_on`, and holds do not.
- [holding 11](../finds/holding.md#11-a-task-that-holds-a-named-resource-and-uses-await-or-as_completed-hears-of-a-dead-owner-after-15-to-25-s): runner/lending.rs `hold_answer` exempts only a read that ends as `ReadEnd::OwnerLost`. Futures and `Completions` block through `Request::Block`, whose `Unblock` always ends as `Enough` (reads.rs `unblock`), so each waits out `LONGEST_LOAN`.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R71 in `tests/bugs/open.txt`, from `test_holding.py`. `pytest --runxfail tests/bugs -k "pickled_list_of_a_dead_owners or has_lent_its_licence"` runs those and their controls.
