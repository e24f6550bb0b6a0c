# pools-1: a task that is refused late runs again after it has written a file

## How it showed

It was found while looking for more of the kind of plugs-2. A task appended a line, and then drew from a module's seeded generator. It raised `StateError`, as it must, but the file had the line twice.

## Cause

A worker that has run other tasks hands a refused one to a fresh worker, since the difference may come from those tasks. A part of a batch and a chunk of a pool go back whole.

## Fix

No refusal hands back a task that has had an effect. [Each call once](../each-call-once.md#a-refusal-after-an-effect) has the rule, and what it cannot see.

## Tests

`refused_after_its_effect_is_not_repeated` has an actor, a file, a command, a child and native code. `a_fresh_worker_can_mend_never_doubles_an_effect` has a refusal that depends on the worker's earlier tasks.

## Cost

A task that has had an effect, and is then refused only because of an earlier task in its worker, now raises `StateError`. It used to succeed in a second run.
