# H22: a stranger could end the dashboard, and orphans were not reaped

## How it showed

Idle connections ended `tenure dashboard --serve`. A node that was a container's first process collected zombies.

## Cause

The dashboard took a failed `accept` as fatal. A node waits only for the children that it started.

## Fix

The dashboard pauses, and accepts again. As process 1, `tenure node` forks: the parent reaps orphans and passes on SIGINT and
SIGTERM, and the child is the node. Waiting for any child within the node would take the fork server's status from it.

## Tests

`end_a_served_dashboard` and `leaves_no_zombies`.

## Cost

One more idle process in such a container.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

A second review ran a node as process 1, both joined and still waiting for its head. SIGTERM and SIGINT ended it with 0, and killing the child gave 137.
