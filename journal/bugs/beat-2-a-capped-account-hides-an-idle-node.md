# beat-2: a capped account's tasks hide an idle node from their owner's other tasks

## Who found it

The work on speed, in seed 78 of `tenure-sim run --beats` with [one patch](../patches/a-beats-worth-for-one-node.patch). Without the patch that seed takes another course, and passes.

## How it showed

The head was down for 20 s. A task of an account with no cap waited 18 s behind a long chain, while another node was idle.

## Cause

One node owned tasks of two accounts, and the idle node held two tasks of the capped one, for which it had no quota. A runner sends one `Load` for each submitting node, as seen by that node's lowest class (`Classes::taken_from`).
So it said that it was full, and nothing was recalled for it. This was read from the trace and the code. It needs no beat, and has not been shown on real nodes.

## Fix

None. `Load` would need a figure for each account. The wait ended when the head came back.

## Test

The simulator's case `a_capped_accounts_tasks_hide_no_idle_node` is expected to panic: a task waits 21 s. The same script passes with no cap.
