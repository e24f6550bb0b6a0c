# K13: a value was freed after `pickle.loads` of its name had returned

The test passes at d808c23.

## How it showed

`check.py --theme flapping --seed 27021` broke B2 and C11, and `audit.py --standbys --seed 2702103` broke promise 2. A driver that was muted or deaf loaded a name while
its owner still held the result. `loads` returned, the owner then let go, and the read raised `ObjectFreedError`.

## Cause

`loads` stops waiting when its owner seems dead, and returns a handle whose hold the owner has not heard of ([L6](L6-names-of-silent-owners.md)). Since
[T4](T4-driver-that-hears-nobody.md), every owner seems dead after 8 s to a driver that is itself cut off.

## Fix

A driver's load gives up on an owner only while that driver is in touch (`node/presumption.rs`).

A load must still give up on a silent owner if the loader hears others, since the owner may be dead (promise 4). So the owner now covers that hold
(`owner/results/names.rs`). `pickle.dumps` tells it that the result has a name. No load gives up while a head vouches for the owner. So a named result that is let go
when the owner has had no head for 4 s is retained on disk, and a hold for it is granted once a load has said that it gave up. That lasts until 6 s after the owner has a head again, and 5 minutes at most.
It covers an owner that is paused or cut off, and any cut with no head or with a head in a minority.

A first version kept everything that a silent driver let go, and needed no message. It did not cover a cut with no head, and sent results with no name to disk.

That left four cases, which a later change covers:

- **The loader is cut off together with a few nodes, and the owner has the head.** The head's `Ack` now says `may_be_missed` while any member has been unheard for 3 s. A silent
  driver is also awaited for 2 minutes after its verdict, and for 6 s after its return (`cluster/membership.rs`).
- **The head was lost during the load's wait**, so the load gave up before the owner had missed the head. The head now tells an owner that some member cannot reach it.
- **The value has other owners' handles inside.** Its owner sends `Named` for each before it lets them go, and `Unconfirmed` once a load has claimed the value. Their owners keep them by the same rule.
- **The value is a large `put`.** Names now have a budget of their own, which recipes cannot use up, and the largest value is not counted against it.

## What is left

The owner cannot tell a name that was loaded behind a cut from one that nobody will load, nor a driver behind a cut from a dead one. So what it keeps must be bounded, or a name would keep things alive (C11)
and fill the disk (C24). The load cannot wait instead, because of promise 4. Every bound leaves a case, and the read then raises `ObjectFreedError`:

- **Time.** The hold arrives over 2 minutes after its driver's verdict, or over 5 minutes after the release.
- **Room.** Besides the largest, the kept values with no recipe take an eighth of the store. Or the value has not reached a full disk after 9 s, and promise 3 wants its memory.
- **A drain.** A draining node keeps nothing, or it could not end in time (D8).

With another owner's value inside, the room may be lacking at either owner. And a second cut between the two owners can let the reader's hold on the inner value arrive before the word that it is claimed.
The outer value is then read, and the inner handle is dead. Before, the outer read failed. Nothing has been built for that race.

Two attempts to do more were built and undone, since each broke a rule of the simulator's oracle:

- Awaiting a driver for 5 minutes after its verdict left results behind for too long after one had died (`NoLeftovers`, in three cases).
- Holding the other owners' values, where they are now named, counted them as held for over 30 s after their last reference (`Reclaimed`).

**The bounds have had a real attempt, and no fix is left to try.** They can be moved, but not removed.

## Tests

`kept_until_its_name_is_loaded` in `tests/bugs/test_checked.py`. Two of the simulator's cases relied on the early return. Nobody else has read these changes:

- `a_name_that_is_freed_while_the_driver_that_loads_it_is_cut_off…` has the same script, and now requires that the load waits and is refused.
- `a_task_that_carries_a_stale_name…` now pauses the owner first, so that the load gives up while its driver is in touch. It still fails without the fix for L26.

For the owner's part: `loaded_during_a_silence_outlasts` and `behind_a_long_cut_with_no_head` in the simulator's `cases`, which failed without it. The second was
`a_load_waits_for_an_owner_behind_a_long_cut`. `nobody_loaded_during_a_silence` shows that the result is freed afterwards.
`a_name_that_is_freed_before_its_silent_driver_hears_of_it…` required this very loss. Its owner now lets go before the silence, and its old script is
`one_that_its_driver_lets_go_just_after_the_silence…`, which requires the value.

For the later change, in `cases/covers.rs`: `small_side_of_a_cut_keeps`, `just_after_the_head_is_lost`, `another_owners_value_inside_it` and `half_the_store`. All four failed without it. The first was the
expected failure, and now has three more timings. What is left: `cut_of_minutes`, `however_much_else_is_kept` and `whichever_asks_its_owner_first` in `cases/remainders.rs`, which are expected to panic.

## Cost

Protocol: the request `Name` and the message `Named`, one for each `pickle.dumps` of a handle. While a result is kept, its worker is not retired. A load that gives up cannot be told from one that began after the release,
so it gets the value either way, and so do later loads of that name while it is kept. A hold that is refused after its load gave up costs a second round trip.

The later change adds a field to `Ack`. Every owner now keeps its released names on disk while any member is silent, and for over 2 minutes after a driver has lost power.
A value inside a kept one can be loaded by its own name for as long as a load has claimed the outer one.

`pickle.loads` in a driver that hears nobody waits until it does, as at d808c23.

## Review

Of the first change: an independent attack tried cuts of 7, 15 and 24 s, pauses of 12 and 24 s, and a dead owner with no head. Each load ended, and no value was
lost.

Of the owner's part, by somebody who did not write it. It had three faults whenever there was no head. All are mended:

- **C11.** Any load of a released name succeeded, for up to 5 minutes. The owner now grants the hold only after `Unconfirmed`, and the loader asks once more (`borrows/mod.rs`).
  `a_name_keeps_nothing_alive_for_a_load…` failed before.
- **D8.** A drain ran out of time, waiting for a worker that owned only a kept name. `a_name_does_not_hold_up_a_drain…` failed before.
- **The disk.** Every `put` that had been pickled stayed on disk, where nothing could evict it, which put C24 at risk. Those now share the budget of the values that recipes need.
  Without that, `names_do_not_take_the_disk…` fills the disk, though no `put` failed in it.

All three are in the simulator's `cases/covers.rs`. Kept values leave shared memory within promise 3's time, also with a full disk.

A second reviewer read those mends, and ran 68 scripts in which the owner lets go after a load has given up behind a cut. The loader read, returned the handle or passed it on, at times around the end of the cut.
No read found the value freed, and no load hung. A read can reach the owner between the two holds, but its refusal is not believed while the hold is unanswered (`locator.rs`).
`a_kept_name_is_listed_before_what_its_loader_sent…` keeps some of those scripts. No real processes were run.

The later change was reviewed by somebody who did not write it, in the simulator, against the code before it. It stays as it is.

- A second cut between the two owners, or a full disk at the inner one, gives the dead inner handle that is described above. Each such script failed before too, at the outer value.
- C11: while a member was silent, a driver that reached the owners was refused both names, unless a load had given up on the outer one.
- Promise 3: the oracle found nothing left in memory when named values with handles inside were dropped for 30 s beside a silent driver, with either owner's disk full, or beside a node that kept pausing.
