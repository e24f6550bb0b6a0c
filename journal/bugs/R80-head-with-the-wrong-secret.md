# R80: a head that was started with the wrong secret declared every member dead

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The head was restarted on its folder without `TENURE_TOKEN`, or on another release, and a few seconds later rightly. Every node and driver was then told that it was dead.
Handles that tasks had made raised `OwnerLostError`, and every finished result was computed again.

## Cause

A head probes the members that have not called. It took an answer with another secret or version for proof that the port had passed to another process, which needs no quorum.
It saved those verdicts, and the right head announced them.

## Fix

Such an answer proves that only if this head has itself heard from that incarnation (`HeadEvent::Mismatched`). Otherwise either side may be the wrong one, and the member is only silent.
A head that hears nobody gives no verdict on the silent.

## Test

`test_a_head_that_is_started_wrongly_and_then_rightly_costs_no_value` in `tests/bugs/test_procedures.py`.

## Cost

If a member dies while there is no head, and a process of another cluster takes its port, its verdict takes the usual 6 s of silence.
