# R129: on a head with `ip_nonlocal_bind`, a live driver has no grace period

Found by a tester, in the review of fb957a63.

## How it showed

The head's machine had `net.ipv4.ip_nonlocal_bind=1`, as is usual with keepalived or HAProxy. A firewall on a driver's machine rejected the head's
packets for a few seconds, while every node could still reach that driver. The head logged `a driver has ended`, and a handle that one of the job's
tasks had made raised `OwnerLostError`. With the default setting it reads right.

It breaks D1, D3, C5 and U1, and operating.md's "A driver on another machine keeps its grace period either way".

## Cause

Files and lines are those of fb957a63.

`is_this_machine` (crates/link/src/address.rs:27) asks whether a UDP socket can bind the address, which with that setting is always so. `probe`
(crates/link/src/dial.rs:177) then takes a refusal for certain, and the verdict `Gone` needs no quorum. By reading, the checks for nodes on loopback
(crates/link/src/callback.rs:112 and 126) are switched off in the same way.

## Fix

An address is this machine's only if the kernel also routes from it (`is_this_machine`). Any error now counts as another machine, which costs at most the wait for a verdict on silence.

## Tests

`test_a_driver_behind_a_firewall_keeps_its_grace_period_whatever_the_head_may_bind` in `tests/bugs/test_operators_procedures.py`.
