# A second reading of the fourth stage

This is a model's reading, and its verdicts are model-labelled. That model wrote none of the changes. It covers 9cc4dd78 to e7fd109f, commit by commit, since some tests were both added and changed in that range.
Where a test is said to have been run, it ran once, on a loaded machine. No Rust was built, so all that is said of the simulator comes from reading. The samples of saved runs were not read.

## Changed tests

Added cases, and marks that were removed because a case now passes, are left out.

### Looser

| Test | What was lost | What followed |
|---|---|---|
| The simulator's `puts_a_list_of_them_all`, `falling_far_behind`, `two_stalls_of_its_submitter` and `announces_a_return` | Two reverts deleted these with their fixes, though the rows of known-47 and known-60 still named the first two. A page went too, which broke the test of links. | 0c4877f2 restored three as expected failures. The fourth is only in a patch. |
| `an engine that draws as it is made` (b33e76ed) | It had `functools.cache(Engine)`, and was rewritten with a cached function. The first form was run, and failed for a bug that had no row. | That was [review-2](bugs/review-2-cached-class.md), which is fixed and has its own cases. |

### Looser but justified

| Test | Change | Why it is justified |
|---|---|---|
| `threads_that_import_one_submodule` (annals-11) | It allows misses of 3 submodules in 300, where it allowed none. | The bug missed a fifth or more of them, so it still fails. Python's own gap could fail the old form by chance, though its page records no miss in plain Python. The old form was run, and passed. |
| `following_a_job_gives_up` (nightshift-9) | It demands status 1 and the remedy, where the old one demanded any end within 45 s. It shortens the 5 minutes to 5 s, and calls the Python part of the command directly. | The manual promises 5 minutes, so the old limit asked for more. The outcome is pinned more exactly, and the control shows that a live job is still followed. Nothing now tests the real `tenure logs -f` after such a loss. |
| `a_bump_that_rewinds_the_generator` (handover-7) | With no seed, the second launch must raise, and the third must be right. The tester's wanted the second to be right. | No wrong value passes, and the manual states the error. It would also fail on a right second launch, so it pins a refusal. |
| `killed_while_it_is_paused[headless]` (cron-28) | Its expected failure is marked as a race, so a pass no longer fails the run. | Its page called it a race before. The assertion and the other cases are unchanged. A fix would go unnoticed. |
| `a_tasks_seed_for_a_modules_generator` (85f47722) | It no longer asserts that a seed costs no worker. | That fix gave wrong numbers and was undone. The check of the numbers stays, and quants-15 has a row and an expected failure. |
| `what_a_node_on_loopback_owned_before_it_joined` (H52) | A timeout also counts as showing the bug. | The case must still fail. It no longer tells an error from a long wait. |
| `has_the_decimal_context_of_its_own_thread` and `children_of_a_long_part` | They are marked `alone`. | Their bodies and limits are unchanged, and the full run includes them. They no longer meet other tests' load, and the first looks for a race. That it needs about a thousand workers is a cost of the product. |
| `keeps_its_names_though_it_has_written_many_files` (72fb019f) | It no longer waits for a file that marks the driver's end. | All five names must still be saved. Only the 300 s of `tenure wait` now bound the time. |
| `a_supervisor_that_has_replaced_a_dead_worker` (annals-6) | No head returns before the last call. | The passing case asks for more, and the old form was run and passed. No case now has a head come back. Its author dropped that because `tenure status` failed in two of three runs, **which was not traced**. |
| The fixes of nightshift-2, turns-2 and turns-3 | They were undone, and their own new cases went with them. | The testers' cases are expected failures again, and each has a row. |

### As strict

| Test | Reason |
|---|---|
| `whole_exception_once` | It demands the whole payload, where it demanded an abridged one. It still checks the class. It no longer reads the message, which is the first argument. |
| `callbacks_collect` and `another_thread_appends` | They wait for conditions where they slept, and demand the same totals. The second lost its control, and gained the expected failure `idle`. |
| `many_draws`, `shows_no_path_and_no_write`, `saves_to_its_own_sound_run`, `does_not_empty_a_file_that_nothing_names`, and the cases of loans | Each keeps its old case, or a harder one, and has more. |
| `submissions_of_format_2` | Its old body runs unchanged on the renamed draft. |
| `only_after_the_files_that_its_function_wrote` | It was changed for nightshift-2, and is back as it was. |
| `initializer_takes_a_slot` | Only its manager's address changed. |
| `temporary_folder_of_a_changed_object`, which is deleted | It still fails, as a run showed. The tester's `Scratch-tasks count` is expected to fail for the same bug. |
| `a_tasks_shock_to_a_global`, `uneven draws of Python's`, and one case of `a_queues_consumer` | Each was replaced or dropped. The old forms were run, and pass. The first was meant to show what is left of nightshift-7, and its successor does. |
| The testers' cases of nightshift-6, nightshift-8 and traders-7 | Other tests took their place. The testers' own were run on 4f6e0a71, and pass. |
| `holder beside a trade` and `holder beside a holder` | The first moved to a test that allows no refusal. An expected failure has what is left of shocks-8. |
| `an_actors_call_costs_no_digest` | It counts the digest of any dict, and is still expected to fail. |
| `check/PROMISES.md` | B6 and B11 name the promised sizes. The judges are unchanged. |

## The simulator's oracle

The numbers are those of [the owed checks](owed-checks.md#generators-in-the-simulator). The first six change nothing for a plan with no generator.

| Change | Verdict | Reason |
|---|---|---|
| 1. The rules of streams | As strict | They only add demands. |
| 2. An open stream refers to all its items | Looser but justified | Unread items must stay. It also excuses those that were read and dropped, until the stream closes. `a_million_items_pass_in_constant_memory` covers those on real processes. |
| 3. `StreamDiffers` | Looser but justified | It needs `verify`, and two attempts that really differed. The rule against two values still applies to each item. |
| 4. `GeneratorStopped` | **Looser** | It is wider than its reason in the guarantees. Any crash, reconnection or lateness since the submission, on the worker's node or on one that made an item, excuses every later kill. It does not ask whether an item was lost or a second attempt began. A needless kill can hide there. A wrong value cannot, and nor can the loss of a handle that others hold, which `check_unneeded` judges apart. |
| 5. An item's read is not its task's | Looser but justified | A generator has not ended when an item is read, so that read says nothing of which run counted. Two attempts at once are still caught. |
| 6. Platforms go by the first item | As strict | The completion has no value to compare. A difference in a later item earns no excuse about platforms. |
| 7. `is_owed` of an unknown result | Looser but justified | A result that was never made was never announced. It applies to every plan, so an id that the core had invented would no longer cause a panic there. |
| `was_owned_at` | Looser but justified | Only the rule on reclaiming uses it, and only while a live owner's unread result descends from that exception. `remains` names copies by their checksums, so it cannot tell an heir's copy from the original. A stray copy of the original can hide there for that long. |

To narrow `GeneratorStopped`, `may_stop_generator` should accept a disturbance only if the task has had a second attempt, or a copy of an item has been lost. That was not built, and would need a sweep of seeds.

## The rows that said "No fix"

Seventeen rows of lost data and wrong answers said so. Seven now have another state.

| Row | State | Reason |
|---|---|---|
| known-14 | Not tried | Its page says that moving ownership would end it, and was not tried. |
| known-11 | Narrowed | Its page gave an argument about cost. The undone fix of nightshift-2 later passed its large case. |
| known-13 | Narrowed | The head has a folder or etcd, where a record could wait. |
| remains-2 | Narrowed | A worker's stream is already sent to another file in one case. |
| cron-28 | Narrowed | A run could be closed and keep its values until a head answers. |
| desk-33 | Narrowed | Its page rejects three designs, and 0.2.0 was right. |
| known-37 | Narrowed | The proof covers a wrong `local`, but not the native parts of a per-worker object. |
| known-8, known-19, known-32, known-36, desk-31, outcome-6, quants-3 | No fix | Each page shows two runs or programs that look the same to the runtime, and need different outcomes. For known-19, desk-31 and quants-3 an error is possible, but would fail a sound program. |
| known-5 | No fix | An owner must free what the dead hold, and cannot tell them from those behind a cut. |
| known-26, known-34 | No fix | They have no page. The reasons in the manual hold: Python cannot read that state, and nothing can stop a write that a stopped machine is about to make. |

## The documents

The stage's changes to the changelog, the guarantees, and the pages on state, actors, overnight jobs and per-worker objects were read against the code. Most corrections were of unclear sentences. These were untrue or incomplete:

- **An argument does not always get a global that its driver has assigned anew.** Since c3f94693 it gets the actor's value if the actor has code that changes that global. A script showed 5, where one process and 0.2.0 give 1. [traders-4](bugs/traders-4-callers-reset-is-missed.md) now says so, and no test has the case.
- A retry stops waiting for an earlier try's unsent calls once that try's node has been silent for 25 s.
- A set of strings keeps a value from being saved only if `PYTHONHASHSEED` is set.
- A builder also runs only once in a process if it draws from a seeded global generator.
- A changed string beside a lock raises too, and a flag or a number that was 0 does not.
