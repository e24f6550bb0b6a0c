# L14: what was left of an earlier cluster killed every healthy node's workers

## How it showed

The whole cluster was restarted. Then the head got back a folder from before, or a node from before woke up. Every healthy node was declared
dead and killed its workers, and handles that tasks had made raised `OwnerLostError`.

## Cause

A horizon says that every incarnation below a number is dead unless it is listed. Each cluster counts from 0, so the old horizon covered all
the nodes of the new cluster, of which it had never heard.

## Fix

Each head draws a random id for its term. A node takes the id of the first head that it reaches, and keeps it in all its incarnations. The
horizon has a number for each id, and covers only the nodes that carry that id. Horizons merge by taking the higher number for each id.

So no head has to decide which of two clusters is the real one: their rosters merge, and neither condemns the other's members. A node of the
earlier cluster joins the new one. Two other designs were rejected. One id for a cluster needs a loser when an empty head has founded a second,
and does not help when a cluster is restarted from a backup of its folder. Numbers from the wall clock trust every machine's clock.

It also ends a needless verdict: a node that a head with an empty folder had admitted was declared dead when the older members arrived. The simulator
avoided that case by never forgetting verdicts early in runs that lose the folder. It no longer does.

## Tests

`left_of_an_earlier_cluster`, in `tests/bugs/test_head_and_access.py`. In the simulator's `heads`: `condemns_no_member_of_this_one` and `come_late_to_a_head`.

The new timing made seed 431 fail. A table closed after its hour, and the last check, which looks once a minute, came 0.75 s later, before the disk was
trimmed. That check now waits 2 s first if it would look in the middle of a trim.

## Cost

The protocol changed (`Incarnation`, `Horizon`, `RosterUpdate`), and so did the format of the saved roster: an older one reads as empty. Every join takes
one more round trip to the head, as it already did once a verdict had been forgotten. An incarnation is 5 bytes longer on the wire. The horizon grows by
about 7 bytes for each term in which a member joined that has since died, and never shrinks. It is now sent only after a `Hello` and when it changes.

## Review

It held on real processes: a folder and an etcd of d808c23's, eight joins during restarts with empty or old folders, eight during takeovers, and a forgotten
node that woke under a head with the same, an old or an empty folder. By reading, one gap is left. If a head condemns a node that no member knows, it guesses its term, so
the horizon may not cover it. Such a node is admitted as it is if it wakes after that verdict has been forgotten. Handles that had failed then read rightly.
