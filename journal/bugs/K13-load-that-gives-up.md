# K13: a value was freed after `pickle.loads` of its name had returned (open)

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

It also keeps them while the head's `Ack` lists a silent driver, which may be running behind a cut with a few nodes. That report begins 6 s into the cut, and no load
gives up before 8 s. It lasts until 6 s after the driver is heard again, or until its verdict, at 19 s. A result whose last hold was a silent driver's is not kept for its name,
since it is already retained as that driver's loan (`owner/holders.rs`).

A first version kept everything that a silent driver let go, and needed no message. It did not cover a cut with no head, and sent results with no name to disk.

After a silent driver's verdict, owners go on for 2 minutes, or until 6 s after it is back. What they let go in that time is kept like that driver's loans: a value with a recipe is dropped, and
a late hold rebuilds it. Any other goes to disk, within the same eighth of the store's size. That also covers a driver that runs tasks, whose verdict comes before any load gives up.

A value with other owners' handles inside is kept too. Its owner tells theirs that they are named, before it lets go of them. When a late hold arrives, it claims them as a load that gave up would,
and **shows the value to nobody until it is listed for them again** (`Gate::Revival`). The attempt that was undone lacked that wait. If one has been freed, or its owner has neither answered nor had a verdict after 8 s,
the value reads as freed, as it did before.

## What is left

The first three items have cases that are expected to panic, in the simulator's `remainders::a_load…`.

- The loader is a driver that is cut off together with a few nodes, and the cut outlasts its verdict by 2 minutes. A cut of 120 s loses nothing, and one of 160 s loses the value.
- A value with other owners' handles inside is not kept if they are inside a further value of its owner's, or if a recipe or another value retains it. Nor does it help if their owners do not keep them:
  if only the outer value's owner had no head, or it cannot reach them within 6 s of the cut's end.
- Nor are values with no recipe beyond an eighth of the store's size.
- By reading: nor is one that is let go within 4 s of losing the head, or 5 minutes before the hold arrives, or one that has not reached a disk after 9 s, since promise 3 wants its memory.
  Nor is anything on a draining node.

## A wider fix that was undone

The head's `Ack` told owners while any member was unheard or could not reach them, and owners awaited a silent driver for 2 minutes after its verdict. Meanwhile they kept their released names.
Other owners' handles inside counted as named, and the largest `put` was outside the budget. In the simulator that saved the value in each case above but for cuts of minutes, a lack of room and a drain.

A reviewer found two faults:

- **It failed a test of promise 3.** A driver borrowed 288 MiB by name, and lost power. The owner cannot tell that from a cut, so it went on keeping those results, and a refill of the store
  overflowed by 64 MiB (`what_it_borrowed_is_freed` in `tests/test_silent_drivers.py`).
- A second cut between two owners let the reader's hold on an inner value overtake the word that it was claimed. The outer value was then read with a dead handle inside.

The rule for silent drivers, under "Fix", is the part of it that has neither fault.

## Tests

`kept_until_its_name_is_loaded` in `tests/bugs/test_checked.py`. Two of the simulator's cases relied on the early return. Nobody else has read these changes:

- `a_name_that_is_freed_while_the_driver_that_loads_it_is_cut_off…` has the same script, and now requires that the load waits and is refused.
- `a_task_that_carries_a_stale_name…` now pauses the owner first, so that the load gives up while its driver is in touch. It still fails without the fix for L26.

For the owner's part: `loaded_during_a_silence_outlasts` and `behind_a_long_cut_with_no_head` in the simulator's `cases`, which failed without it. The second was
`a_load_waits_for_an_owner_behind_a_long_cut`. `nobody_loaded_during_a_silence` shows that the result is freed afterwards.
`a_name_that_is_freed_before_its_silent_driver_hears_of_it…` required this very loss. Its owner now lets go before the silence, and its old script is
`one_that_its_driver_lets_go_just_after_the_silence…`, which requires the value.

For a silent driver: `a_load_on_the_small_side_of_a_cut_keeps_its_value`, which was the expected failure. It has more timings, and a task's output too.
`a_dead_drivers_loan_is_not_kept_for_its_name…` fails if loans are kept. `…reaches_its_owner_while_a_driver_is_silent` checks C11.

For a verdict: `…keeps_its_value_after_its_drivers_verdict` and `…if_its_driver_runs_tasks`. For handles inside: `…with_another_owners_handle_inside`, which has the second cut between the two owners.
All three were expected failures, and now have more timings. `…reaches_its_owner_after_a_drivers_verdict` checks C11, and `a_kept_value_whose_inner_handle_was_freed…` the refusal.

## Cost

Protocol: the request `Name` and the message `Named`, one for each `pickle.dumps` of a handle. While a result is kept, its worker is not retired. A load that gives up cannot be told from one that began after the release,
so it gets the value either way, and so do later loads of that name while it is kept. A hold that is refused after its load gave up costs a second round trip.

While any driver is reported as silent, every owner's released names go to disk. For one silence that lasts up to 19 s. It needed no new message.

For 2 minutes after a silent driver's verdict, released names keep their recipes, or their values on disk, and their workers are not retired. A task whose output is let go in that time runs again for a late hold.
A read of a kept value with other owners' handles inside waits for those owners, or for their verdicts, for up to 8 s. No message has changed.
A node that joins later may take an old verdict for news, and then keeps names for its own first 2 minutes.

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

Of the rule for silent drivers, by somebody who did not write it. In the simulator, with four timings each, for a `put` and for a task's output:

- A cut of 15 s, with the head down for 1 or 5 s at four moments of it. No value was lost.
- Six drivers whose silences overlap for over a minute, also with full disks. The oracle found promise 3 kept, and a load that reached the owner was refused (C11).
  The value stays on disk for as long as the silences overlap, up to the 5 minutes.
- A dead driver's loan, a named value inside it, and a loan to its worker, while another driver is silent, also with full disks. The oracle found no fault.
  The last two do go to disk for their names.
- A dead driver's loan with no head. Its task could run again, which it did not before. That is mended: [K86](K86-loan-that-is-made-again.md).

With real processes, a `put` outlasted a cut of 15 s on the small side, with and without a restart of the head. That was run once, and is not among the tests.

Of the rules for verdicts and for handles inside, by somebody who did not write them. In the simulator, unless it says otherwise:

- The inner value's owner lost power, crashed, was paused, was drained or was cut off just before a revival, with a head and without. **With no verdict on it, the read waited for as long as the fault lasted**, which was
  over 70 s, where it had raised at once. The wait now ends after 8 s, and the value reads as freed: `a_kept_value_is_not_withheld_for_long…` fails without that. Nobody else has read this mend.
- A value with handles inside has no recipe, so no run of a task can meet it while it is withheld. That was only read.
- A node that keeps a name was drained, at four moments. There was no error, and the drain ended.
- A driver joined 40 s or 400 s after the start, when another had long had its verdict. In half the timings its released name went to disk. The load was still refused (C11), and the oracle found no fault with promise 3.
- With real processes, `what_it_borrowed_is_freed` and `its_results_leave_memory` pass.

## Is a fix left to try?

Not for a cut of any length, or a `put` of any size. The owner cannot tell a cut from a loss of power, so it must either free a value that a live loader holds, or keep it for a dead one without limit.
The 2 minutes could be longer, at the price of disk and workers for as long. Beyond 3 minutes the simulator's check for leftovers would need a wider exemption.

Handles inside a further value or a retained one have [since been covered](known-5-names-behind-a-cut.md).

`pickle.loads` could raise when it gives up, so that no handle exists to be freed (known-5). That was not built. It would fail every load during a silence of 8 s, though nearly all of those get their values today.
