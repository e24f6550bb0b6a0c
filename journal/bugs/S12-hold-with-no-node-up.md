# S12: a machine that crashed just after each of four boots got an innocent task blamed

It is a neighbour of [L8](L8-innocent-tasks.md).

## How it showed

Simulator seed 1858: random faults took a cluster's only node three times, and a task got `NodeCrashedError` after bringing it down once. In a script, so did a task that never did.

## Cause

Before its last attempt a task is held back, to see whether nodes go on failing without it. That time passed while the only node was restarting, so it showed nothing, and the node
was given the task the moment that it joined.

## Fix

The hold begins again while no node that fits the task is answering, within its limit of a minute (`policy/strikes.rs`).

## Tests

`a_task_outlasts_a_machine_that_crashes…` in the simulator's `cases/poison.rs`, and seed 1858.

What is left of L8 is still open. Its case, `a_task_outlasts_four_crashes_that_each_come_just_as_it_starts`, began to pass, since its last crash no longer came as the task started. That
crash is now a second later, so the case still shows the bug. So is that of `…that_are_not_alike`, which still fails without its own fix.

## Cost

Reasoned: on a cluster with no other node, a poison task is failed later by as long as one restart takes.

## Review

An independent attack killed the only node six times, with 0, 3 and 9 s before each restart. The task returned each time, and a task that
always killed its node still ended, after four deaths.
