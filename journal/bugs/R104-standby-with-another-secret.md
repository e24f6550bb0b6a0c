# R104: a standby with another secret leads, and never gives way

Found by the second reviewer of [R80](R80-head-with-the-wrong-secret.md). e9aff426 has it too.

## How it showed

On etcd, a standby had another secret, and one new node had joined it. After the leader's death it took the lead, and 30 s later it had not given way to the right head. The other members had no head. No value was lost.

## Cause

It reads the roster as empty, so that one node is everybody, and it hears most of its members.

## Fix

A challenge in etcd has the challenger's fingerprint, and how many calls to it are open. A leader with another fingerprint and fewer calls does not dismiss it
(crates/head/src/etcd/support.rs). So the lead goes to the secret and build that more members have, and stays there.

## Cost

Two clusters that share a prefix by mistake now have the head of the larger, where they had that of the earlier.

## Tests

`test_a_head_that_most_members_cannot_talk_to_gives_way` in `tests/bugs/test_stopping.py`.

## Review

Beside a leader with four members, a standby of another build had one, four or five nodes. Only with five did it take the lead, and it then kept it. It does so
though the leader is well and has jobs, which the table of upgrades now says. A build from before this fix neither writes nor reads a count, so between it and a later
one the lead stays where it is.
