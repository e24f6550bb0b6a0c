# H15: a node that joined on loopback hung other machines' reads

## How it showed

A node beside the head was started with `--address localhost:7411`. It was given tasks, and a read of their handles from another machine waited
for ever, with no error or warning.

## Cause

The node advertised a loopback address. The head could hear it, and so vouched for it. Only drivers checked their own address.

## Fix

A node on loopback looks in each new roster for a node that runs tasks on another machine. If there is one when it joins, it stops with an error that says
what to change. If one comes later, it drains and then stops with that error. Drivers print a warning when they see both kinds of node.

Relaying to it was rejected: a relay does not open its loopback to other machines, for security.

## Tests

`other_machines_cannot_reach` and `on_loopback_leaves_a_cluster`, in `tests/bugs/test_head_and_access.py`.

## Cost

Such a node no longer runs tasks, even in a job that would never have crossed machines. `Unreachable` has one more variant.

What its workers owned before the other machine joined still cannot be read from there. The node stays until those handles are dropped, since stopping would
lose them, and such a read waits meanwhile, with the warning.

## Review

No node stopped in these set-ups: `localhost`, 127.0.1.1, 127.0.0.5 and the machine's own address side by side, with a remote driver and a remote node with
no CPUs; and a local `init()`. The reads that wait are [H52](H52-earlier-handles-on-loopback.md).
