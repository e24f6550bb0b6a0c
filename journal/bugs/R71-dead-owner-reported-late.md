# R71: a dead owner is reported late for a pickled list, or to a task that has lent a licence (open)

Found by a tester, in the review of e9aff426.

## How it showed

A dead owner is reported after 39 s for a pickled list, and after 25 s to a task that has lent a licence.

## Cause

Files and lines are those of e9aff426.

- [holding 5](../finds/holding.md#5-pickleloads-of-a-list-of-a-dead-owners-handles-takes-50-ms-for-each-so-promise-4s-10-s-have-no-bound): each name is a `Claim` of its own, and node/requests.rs `on_hold` parks it until `presume_losses` runs at the next tick, though the node has given up on that owner already. Reads have `has_given_up_on`, and holds do not.
- [holding 11](../finds/holding.md#11-a-task-that-holds-a-named-resource-and-uses-await-or-as_completed-hears-of-a-dead-owner-after-15-to-25-s): runner/lending.rs `hold_answer` exempts only a read that ends as `ReadEnd::OwnerLost`. Futures and `Completions` block through `Request::Block`, whose `Unblock` always ends as `Enough` (reads.rs `unblock`), so each waits out `LONGEST_LOAN`.

## Fix

A name is loaded at once, as unconfirmed, while its node has given up on the owner. That is what the next tick would have made of it.

When a watch ends for a lost owner, the task's waits for its watches are not held for what it has lent: those that are held already,
and those that end in the next 10 s. The watch and the wait are separate requests, which may come in either order.

`pickle.loads` learns of each owner only when it comes to that owner's first name, so it waited 6 to 8 s for each of several (known-58). Once a load has waited half a second for a silent owner, its node now pings every driver,
and with no head every other member too. Their silences then run at the same time. That costs up to two pings to each.

**What remains:** a fleet that is too large to sweep has only its drivers pinged. With no head, each dead node whose workers own names then still costs 8 s.

## Tests

`pytest tests/bugs -k "pickled_list_of_a_dead_owners or has_lent_its_licence or every_way_to_wait"`. The last has eight ways to wait, for one handle
and a thousand, in a driver, a task, and a task that has lent a licence, with a head and without.
`test_names_of_several_dead_owners_fail_in_time` has several owners.

## Cost

For 10 s after such an error, a task that leaves a wait early goes on beside its borrower at once.

## Review

The fix was read, and its tests passed in several runs on a busy machine. No other faults were tried.
