# R163: a standby of the old version hides why the leader refuses

Found by a tester, in the review of 2abdb65e.

## How it showed

One of two heads still had the older version, and stood by. `tenure status` of that version failed after 9 s with "it stands by, and no head that leads answers; check that etcd is up", and a node
of that version waited with the same warning. Neither gave the versions, though the leader had refused with both. It is the same with an old secret.

It breaks O4, D33.

## Cause

Files and lines are those of 2abdb65e.

`Search::next` (crates/link/src/search.rs:71) reports one failure, and ranks a standby above a mismatch.

## Fix

The search still waits as for a standby, and its message now has any other head's refusal too.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_refusal_says_why_though_a_standby_still_has_the_old_secret`
