# R80: a head that was started with the wrong secret declared every member dead

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The head was restarted on its folder without `TENURE_TOKEN`, or on another release, and a few seconds later rightly. Every node and driver was then told that it was dead.
Handles that tasks had made raised `OwnerLostError`, and every finished result was computed again.

## Cause

A head probes the members that have not called. It took an answer with another secret or version for proof that the port had passed to another process, which needs no quorum.
It saved those verdicts, and the right head announced them.

## Fix

The roster's checksums are seeded with a fingerprint of the head's secret and versions, in its folder and in etcd. So a head with others reads that roster as empty, and knows nobody to judge.
It overwrites the file, and the right head then learns the members from the nodes, as after the loss of its disk.

## Tests

`test_a_head_that_is_started_wrongly_and_then_rightly_costs_no_value` in `tests/bugs/test_procedures.py`, and
`test_a_wrongly_started_head_costs_no_value_although_new_nodes_join_it` in `tests/bugs/test_retired_workers.py`.

## Review

The first fix took such an answer for silence, unless the head had itself heard from that member. Somebody who did not write it showed that new nodes could join the wrong head
and give it a quorum for its verdicts, and that the nodes of an old secret stayed in the roster. The reviewer's case passes with the second fix.

A second review restarted heads with other secrets under load, in a folder and on etcd. No member was declared dead, and no value was lost.
Left: on etcd, a standby with another secret that one new node has joined takes that node for the whole cluster. Once it leads it never gives way, so the other members have no head
(`gives_way` in `tests/bugs/test_stopping.py`). That was also so before the fix.

## Cost

The roster's format has changed: one that an earlier version wrote reads as empty, and so does any after a change of secret, release or Python.
Whoever can read the roster can test guesses at the secret against it, as can anybody who reaches a port.
