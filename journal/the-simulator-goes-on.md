# The simulator goes on after a late check

A run used to stop at its first violation. A hang breaks a time limit first, so two seeds that never end were listed as waits of 5 s. The kinds here are model-labelled.

## What changed

- **A broken time limit is recorded, and the run goes on.** The report has what stopped the run, or else the first late check. Seeds 81000808 and 82002736 with `--twins` then reported `Progress`, which is seams-10.
- **`--mixed`** starts from a plain, doubted, small or writing plan, and adds each other kind in half of the seeds. The other flags give the same plans as before.

The first mixed run failed 79 of 600 seeds, and nearly all were mistakes of the plans. The fake driver had submitted generators dormant, which a real one never does, and the writers' clusters lacked a resource that the added tasks need. With those mended, 5 of 1,500 seeds from 92000000 failed: 92000194, 92000898, 92001308, 92001347 and 92001465. The last is a last try that waits for a restarting node for longer than the simulator's patience. The others were not traced.

## Excuses that were outside the list

Each is now a counted exemption with a row in [the list](../docs/design/exemptions.md).

| Was | Is | Is it as wide? |
|---|---|---|
| No twin was checked for starvation. | `TwinAwaitsOriginal` | It is narrower. A twin's rebuild is checked, and so is a twin whose originals' owners have been dead for a lease. |
| One waiting or dormant task put off the check at rest for every result. | `HeldByWaitingTask` | It is narrower. Only what that task and its dependants hold is excused. |
| `awaits_relisting` | `HolderAwaitsRelisting` | It is the same. 50 of 2,000 plain seeds need it. |
| `when_final_for` | `ReaderHasState` | It is the same. |
| `is_actor_to_end` | `ActorEnded` | It is the same. |
| Promise 5 was not checked for twins, or for what needs an actor that may have ended. | `OriginalStandsIn` and `ItsActorEnded` | They are the same. |

## Mistakes of the oracle

These pass runs that failed before. `the_seeds_that_the_oracle_had_misjudged_keep_every_promise` has a seed of each.

| Seeds | What the oracle missed |
|---|---|
| 84000074 and 84000673 with `--small-drivers`, and four with `--twins` | The task had returned, and its owner was securing the outputs. `TaskHasReturned` needs both a finished run in the oracle's own record and that phase in the core. A wait there that never ends still breaks `Progress`. |
| 84001206, 84001707 and 81000908 with `--generators` | A stream's next item counted as held before it was made. It takes no memory. |
| 84001731 and 84001752 with `--actors` | A killed actor's table counted as retired, so its tasks had to have run. |
| 84001374 with `--actors` (core-92) | The fake actor passed answers of up to 64 KiB through its node. The real one writes any of 1 KiB or more itself, and waits for room. |

The last change shifts the timing of every seed with actors. 82001834 with `--actors` then passed by chance, so the pinned case of core-83 took 82000412 with `--generators`, which breaks the same rule.

84001613 still fails. The oracle could count its draining node as gone, but that run is also the evidence for old-7, a ready result lost after a drain and one crash, which has had no real attempt.
