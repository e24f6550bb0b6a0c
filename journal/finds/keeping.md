# A test of the fixes to copies, items and calls

A tester who did not write them read 22e8fb80, 2e419183 and af29f97a, and tried to break them on real processes for half an hour.
There are eight finds, keeping-1 to keeping-8, each with a page in `journal/bugs`. The first five were regressions, and 336b7aed has mended them. It took their tests unchanged.

## What held

- **Copies.** The fleet had three machines, and its driver had a disk of 64 MiB. No kept result was lost to any of these:
  - A drain that the driver missed, and then the partner's death.
  - One machine's death while the other was paused, and a drain of that one as soon as it was back. The same with a restart of the head, and a later death in place of the drain.
  - A pause of both machines, and then their deaths 15 s apart.
  - Pauses of 12 to 45 s of two machines, with dropped inputs, chains, and tasks whose source files were gone. Pauses of the driver with two or all nodes. Drains beside a paused node, and with no head.
    These ran once each on a fixed pair of machines, so some may have missed the pair that had both copies.
- **Room and links.** 800 MiB of dropped kept inputs on disks of 64 MiB failed no task and no `put`. 900 kept results crossed a link of 24 Mbit/s.
- **Items.** 28 random graphs of tasks and generators gave the values of a plain Python model, through three or more deaths each. Their generators returned, raised, were cancelled, were dropped or stayed open.
- **Calls.** An actor that fails over between two others, a fallback for a killed job or a freed name, and a drain after a constructor's subprocess all behaved as in the release.

## Runs that failed and are not finds

- A generator that yields its own handles is no longer resumed after `retry_exceptions`. The release resumed it with the right values, but its guide already said that it could not.
- With `keep=True` and `verify=False`, a pause of both machines for 25 s changed 34 of 90 values, though their copies came back. `verify=False` allows that.
- Three scenes failed in their setting up, in the release too. One waited for a node with no CPUs. One restarted a node whose network namespace had gone. In one a rebuild that raised showed no error within 60 s, which was not looked into.

## The changes to existing tests

| The change | The verdict |
|---|---|
| scale-4 has a small disk in place of a slow link. | As strict. Only that line differs from the tester's scene. On the release both cases fail, with 32 and 18 of 72 results lost, and both controls pass. |
| actors-13's head comes back after 10 s. | It asks less, since nothing now needs the generator closed while no head runs. That is what the issue decided, and it is sound, because the caller may only be paused. The limit of 45 s stands, but begins at the head's return. The cases of a time limit and a forced cancel are unchanged. |
| `lose_all_nodes_later` became `lose_all_nodes_at_once`. | Stricter: it no longer waits for the owner to fetch. |
| `lose_nodes_in_turn` is deleted. | Sound. Its first half asserted the withdrawn behaviour, and scale-4's control has the deaths in turn. |
| Lines of `OPEN_CASES` and `EXPECTED_ERRORS` are deleted in all three commits. | Stricter. No other existing Python test's body changed. |
| The simulator's case of a slow link now waits, and then loses every node. | Stricter on loss. Its limit on time was the withdrawn goal. It has 3 results for 20. |
| Its cases of deaths in turn and of a drain have a small driver. | As strict. The first now also asserts that other nodes were asked. The second does not, and did not before. |
| Its case of the owner's later fetch has a small driver. | Somewhat weaker: one value must come back, where at least five had to. Nothing there fetches a backlog any more. |
| The oracle audits copies at rest, and counts heirs and reports as keepers in place of `Park`. | Stricter. The audit takes the list of doubted values from the product, counts nodes and not machines, and excuses a node whose disk was ever full. So it would not see scale-2. |
| Seed 28 is left out of the new sweep with small drivers. | Nothing old is weakened. It has a case that expects `NoStarvation`, and is an open bug. |
| Planted bugs | The three commits change none, and plant none in the new code. They were not run. |

Only scale-4's verdict rests on a run. The others rest on reading the changes.

The new `test_reads_of_kept_results_outlast_a_pause_of_both_their_machines` asserted that machines 0 and 1 share a result. Only two of the three pairs do, and which two varies. The same assertion failed in a like scene, so the test should choose its pair.

## Leads

- A call that is stalled on its argument holds up its caller's later calls for two minutes, perhaps even when it has been dropped.
- `answers::seal` sleeps on an async actor's loop for up to 25 s, so the call that would free the room cannot run.
- A queue gives back an item whose loading raised in its reader, which may then meet it for ever.
- A retry awaits its caller's leave, so with no head one silent caller may hold up a shared actor.
- Since the fix of keeping-1, a call whose argument's owner has died silently shows no error until the verdict, or for two minutes with no head. That may break promise 4.
