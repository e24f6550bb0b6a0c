# R128: jobs that end while there is no head keep the next head from giving verdicts

Found by a tester, in the review of fb957a63.

## How it showed

Three jobs, each on a machine of its own, called `shutdown` and exited with 0 while the head of a cluster of two nodes was being restarted. Nothing
crashed, and nothing was cut. The head came back, listed the three drivers as alive, and logged `this head hears too few members`. For over 5 minutes
their workers stayed, the tasks that those had submitted ran on, and their values stayed in shared memory. Meanwhile the head gives no verdict on any
silent node either. An outage of etcd does the same. It takes more such machines than there are members left.

It breaks B3, C7 and O5.

## Cause

Files and lines are those of fb957a63.

A driver says goodbye only to a head (`ToHead::Leave`, crates/core/src/node/mod.rs:233). The next head finds its port refused, but takes that for a
firewall (`may_be_firewalled`, crates/core/src/cluster/head.rs:163 and 477). So it counts in `census_of` (attendance.rs:493) as a silent member. In a
minority no grace period begins, so it never leaves the census. Unlike in K12 and K21, the driver was running, and could have told its nodes.

## Fix

A driver that ends also tells up to three nodes, first those that it has heard from. Each repeats that to the head with every heartbeat, until the verdict comes.
So a head still gives every verdict, and the job is cleared away once there is one.

## Cost

Up to three more messages as a job ends. A driver that crashes while there is no head says nothing, as before.

## Tests

`test_jobs_that_end_well_while_there_is_no_head_are_cleared_away_once_it_is_back` in `tests/bugs/test_operators_procedures.py`.

## Review

Four jobs ended with no head and no `shutdown`: having run nothing, after 75 idle seconds, 10 s into the outage, and before a head with an empty folder. All were
cleared away within 2 s of its start. A job that has used no node now takes 0.5 s longer to end if a node that it tells is paused. That was left.
