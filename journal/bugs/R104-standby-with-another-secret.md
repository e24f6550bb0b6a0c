# R104: a standby with another secret leads, and never gives way (open)

Found by the second reviewer of [R80](R80-head-with-the-wrong-secret.md). e9aff426 has it too.

## How it showed

On etcd, a standby had another secret, and one new node had joined it. After the leader's death it took the lead, and 30 s later it had not given way to the right head. The other members had no head. No value was lost.

## Cause

It reads the roster as empty, so that one node is everybody, and it hears most of its members.

## Fix

None has been tried yet, for lack of time. A leader that found records which it could not read could yield to a challenge.

## Test

`test_a_head_that_most_members_cannot_talk_to_gives_way` in `tests/bugs/test_stopping.py`.
