# The checks that 0.2.0 shipped without

All ran on a machine with a load of 30 to 100 on 32 cores. The verdicts of the reviews are model-labelled.

## The model check (known-81)

On e592424b, `--faults worker,haste arguments` was stopped after 12 minutes, at 30 GB. The search now goes depth first. Three long searches then had under 3 GB each after 4 to 14 minutes. A failure's steps are no longer the fewest.

| Left out of the fingerprint, each with those above, on e4430e35 | `arguments` | `crash results` | Kept? |
|---|---|---|---|
| Nothing | 35,414 states | 338,317 | |
| `messages_total`, which only a heartbeat carries | 28,652 | 276,961 | Yes |
| `has_had_events`, which only brings a tick forward | 12,764 | 173,987 | Yes |
| `touched` | 12,732 | 173,508 | No: it was not shown to be inert. |
| `is_roster_current`, `outages`, `audit`, `next_round`, `shares` | 11,302 | 173,508 | No, likewise. |
| `next_review` | 8,994 | 173,508 | No, likewise. |

With that change on e4430e35, 18 of the 28 lines of `runs.txt` finished, and broke no property. The core has changed since.

| Faults | Millions of states |
|---|---|
| `worker,haste` | arguments 28.9, input 31.9, third-party 2.6, results 6.3, nested 8.7, round-trip 17.9 |
| `crash,haste` | third-party 2.1, results 3.4, nested 13.2, round-trip 8.9, name 1.9 |
| `worker,worker`, `worker,crash`, `crash,crash` | name 0.9, 3.0 and 2.5 |
| `silence`, `suspicion,crash` | suspect 19.1 and 5.2 |
| `cut`, `stall` | childs-file 14.3 and 20.1 |

- **Stopped for lack of time,** with nothing broken: `silence results` after 25 minutes, `worker,haste value` after 18, and `crash,haste arguments` after 4.
- **Not run:** `crash,haste input` and `value`, both `four-roles`, `silence nested`, `third-party` and `rejoin`.
- **The model's planted bugs were not run,** so the changed search has not been seen to fail.

## The simulator's planted bugs (known-84)

On e4430e35, the first run was stopped after 22 minutes, during its 20,000 seeds with nothing planted. The second took 1,000 seeds, which pass with nothing planted, and tried cases only for bugs that name one.
It was stopped after 137 of 155 bugs, and had found 132.

- **Missed by their named cases:** "A worker in doubt is given work" and "Inbound lag: a node counts silence while it is behind". Neither was traced.
- **Not found in 1,000 seeds:** "A reader lets go of a value before it is listed for the handles inside", "A dead owner's covers end at once" and "A follower counts though its leader's output was not accepted".

## The later runs

The machine's load was near 100 throughout. The model checks ran on 68729a50, and broke no property.

| Faults | Millions of states |
|---|---|
| `crash,haste` | arguments 27.5, input 27.4, value 28.5 |
| `worker,haste` | value 60.6 |

**Still not finished:** the four with `silence` (`results`, `nested`, `third-party` and `rejoin`), and both `four-roles`.

| Planted bugs | Outcome |
|---|---|
| The 18 that had never run, and the two that were changed | All were found: one by seed 2, and the others by their cases. |
| The model's ten | It found nine, so the depth-first search has now been seen to fail. Two are among the three that 1,000 seeds had missed. **It missed** "An attempt that died with its node gets no slack", and that was not traced. |
| "A worker in doubt is given work" | The worker declined that work, which hid the bug. Its case now requires that none declines, and finds it. |
| "A node counts silence while it is behind" | Its case has four late nodes, and probably passed because the driver took the fleet for overloaded. A new case with one finds it. |
| "A follower counts though its leader's output was not accepted" | **Still missed** by the cases of followers. From reading, most paths to that line have given the follower up already. |
| Ten new ones, of actors and dormant tasks | Each is found by the check that it is aimed at. One was missed until its case stopped waiting at each level. |

## Generators in the simulator

`--generators` turns some of a seed's tasks into generators, and `cargo test` runs 200 such seeds. Plain seeds 0 to 99 gave the same counts before and after. Actors' generators are not covered.

| Run | Code | Result |
|---|---|---|
| 400 seeds | e4430e35, first draft | 32 failed. Those examined were mostly mistakes of the new reader, or kills that the oracle did not know. |
| 1,000 seeds | e4430e35, second draft | 29, 57, 783 and 874 showed [generators-1](bugs/generators-1-item-on-another-platform.md). In 530 a generator waits 11 s on a dead node with no head, which is open and not traced. |
| 3,000 seeds | 45089798, with that fix | **It never ended**, because of [generators-2](bugs/generators-2-endless-admission.md), so its other failures are unknown. The oracle also panicked once, on a result that it did not know. |
| The new cases | 9cc4dd78 | They passed. A try on 4db8425c ran out of time while it built. |

These changes to the oracle have had [a second reading](second-reading-of-the-fourth-stage.md#the-simulators-oracle):

1. New rules: a stream gives no more items than were yielded, is not short without an error, and has no completion if it has failed. Each item is made from the one before, so mixed attempts show as two values. That does not see items that differ only in their handles.
2. An open stream is a reference to all its items.
3. `StreamDiffers` is allowed if two attempts gave an item different values or handles. `has_differed` counts that too.
4. The new exemption `GeneratorStopped` allows a kill after that, after a lack of room, or after any fault on a node that ran the generator. 82 of 1,000 seeds used it.
5. Reading an item does not count as reading its task's result, for the rule on overlaps.
6. Platforms are compared by a generator's first item.
7. `is_owed` is false for an unknown result. That is meant for the panic above, whose seed was not rerun.

## The 17 seeds of 0.2.0 (known-61, known-80)

No rule was changed for them. **Most have only a pinned seed, and still no scripted case.**

| Seeds | On 9cc4dd78 | Scripted case |
|---|---|---|
| 9753 with `--writers` | It passes, and is pinned. | That of known-46 |
| 65001460, 65012706, 66017101 | They were pinned already, and passed on e4430e35. | None |
| 65015648, 66001148, 66002518, 66007703, 66014639, 66019141 | They pass, and are pinned. Some may only have new timing. | None |
| 65015528, 65018857 | They fail. | New: `cannot_reach_the_new_head` |
| 65004684, 66019842 | The first fails. The second failed on e4430e35. | That of K35 |
| 65008736, 65017007, 66007458 | They fail, and are pinned as expected failures. | None |

## The three mends (known-82)

| Mend | From reading |
|---|---|
| 1fe717d9 | Order is kept. Pings and requests for leases wait until the verdict has been gone through. |
| 538e6337 | It was incomplete, and [has been mended](bugs/known-82-passed-trial-is-forgotten.md). |
| 93e46356 | No defect was found, with several requests out too: an answer restores the cover only if all later requests ask for it. No test was added. |

## The fuzzers (known-83)

| Run | Code | Result |
|---|---|---|
| `fuzz/run.sh 600`, on three cores | e592424b | Nothing in 18 targets. A first try failed to install cargo-fuzz. |
| `make fuzz-core` | e592424b | **Stopped unfinished** after 173 CPU minutes, with no panic. |
| The new `history`, 120 s | About 3b3f1681 | Nothing in 1.8 million inputs. It covers records and lines, but not files' names or the check of the format. |
| The new `ring` and `policy`, and `arguments` with `Method` and `read_start`, 25 s each | 9cc4dd78 | Nothing in 168,000, 73,000 and 70,000 inputs, unoptimised and with no sanitizer. The optimised build was stopped for lack of time. |

The exit note has a mutation test. The batches' orders, which `marshal` reads, and the environments' files still have no fuzzer.
