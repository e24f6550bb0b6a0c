# pools-1: a task that is refused late runs again after it has written a file (open)

## How it showed

It was found while looking for more of the kind of plugs-2. A task appended a line, and then drew from a module's seeded generator. It raised `StateError`, as it must, but the file had the line twice.

## Cause

A worker that has run other tasks hands a refused one to a fresh worker, since the difference may come from those tasks. A part of a batch and a chunk of a pool go back whole.

## Fix

A task that has called an actor is no longer handed back, and nor is one that has met a stale cache after an effect that the worker can see. The other refusals still hand back a task that has written a file or sent a message. A child task does not count as an effect in either rule.

To raise in all those cases would refuse ordinary programs, since a fresh worker often succeeds, as when a per-worker object must be built again. A fix must tell the refusals that a fresh worker can mend from the others, and make the former before the task starts.

## Tests

`refused_after_its_effect_is_not_repeated`. Its case with a file is expected to fail.

## Cost

None is known.
