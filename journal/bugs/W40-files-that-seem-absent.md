# W40: a task is told that a file of the driver's does not exist (open)

## How it showed

With no `working_dir` and no shared folder, `os.path.exists("override.csv")` was false in a task. So were `isdir` and `isfile`, and a task
that caught `FileNotFoundError` took its default.

## Cause

Only packages are sent, and `stat` raises no audit event for the hook of [W20](W20-data-outside-packages.md).

## Fix

A worker that lacks the driver's folders wraps `os.stat`, `os.lstat` and `os.access`, and watches `open` (`_code/unsent.py`). It notes each path
that the job's own code looks for in vain, if that stands for one of the driver's. When the task has returned, it asks the driver about those
that are still missing, and fails the task if the driver has one. Later calls of that function in that worker fail too, since they may use what
the first has cached. Raising at once would have failed `if not exists("out"): makedirs("out")` and every check for a cache that is then written.

The driver no longer keeps its answers (`_code/questions.py`). It used to, so a listing missed a file that the driver had made since the first one.

What an import looks for in vain is noted too, but often no task depends on that. So if the driver has the file, the worker compares the variables that the job's
tasks can reach, in that module and in its users, with the driver's (`_code/import_results.py`). Tasks fail if one differs. Paths, generators, and what has changed
since the import are left out. Another that differs by chance, such as a time, makes them fail too. That costs a round trip for each function in such a worker.

A file that the job's code gives to `configparser`'s `read`, which skips a missing one, counts as looked for. Test: `without_settings_that_only_the_driver_has`.

## What is left

Each of these looks the same as a program that is right today, so it is not refused:

- An import that keeps the answer only in a default argument, a closure, a library or a variable that a task has since changed, or that only a pool's calls use.
- A task that finds no file, and writes one with defaults. That is what a cache or an output looks like.
- Hidden files such as `.env`, which may be each machine's own, and the searches of installed libraries and native code.

Refusing the last two was built: hidden files and libraries' searches were noted, and a file that the task had made was compared with the driver's. The three silent cases of `does_not_seem_absent` then raised.
So did two right programs, `output_or_a_cache_that_it_then_makes` and `machines_own_logs_caches_and_outputs`, and it was undone.

Sending the file on demand would be right in all of them, and was not built. The task's directory is the node's, where other jobs would find
the file, and it may be a secret. It is the fix that is left to try, and needs a directory for each job.

## Tests

In `tests/bugs/test_shipped_code.py`: `task_does_not_go_on_without`, `driver_makes_after_a_task_has_looked` and `output_or_a_cache_that_it_then_makes`.
`test_a_known_difference_from_one_process_is_gone[W40]` takes only `True` for an answer, and no error. It is expected to fail.
`import_does_not_go_on_without` no longer is, and `import_may_miss_a_file` has imports that must not be refused.

## Cost

A task that would only have read the driver's cache, and computes the value without writing it, now fails. Nothing tells it from one that passes
over an override. By reasoning: in such a worker each `stat` takes one more Python call, and a task that leaves a path missing takes a round
trip to the driver's Python thread. So does each listing of one of the driver's folders, and not only the first. Every task makes one more Python call.

## Review

Programs were run on real processes, before and after the fix. These are unchanged: `shutil.which`, `copy2`, `rmtree`, `importlib.metadata`,
`configparser` with a `setup.cfg` that only the driver has (refused since, if the job's own code asks), and `os.stat in os.supports_fd`. Matplotlib and Numba were not run.

Two faults were fixed: a task failed if it made the file and then removed or renamed it, and `os.stat` had lost its `__qualname__`.
The test is `machines_own_logs_caches_and_outputs`.

Two programs that gave the right value before are still refused. One skips work if the driver has saved its result in an earlier run. The other removes
an old output folder if there is one, and makes none. Both look just like a task that passes over an override, and a wrong number is worse
than an error. The error now says how to avoid it: look in the driver, or use a hidden folder.

The cost was measured once, on a loaded machine, with one worker:

| | Before | After |
|---|---|---|
| `exists` of a missing relative path | 2 µs | 23 µs |
| 1,000 tasks that each miss a file | 0.01 s | 0.6 s |
| 200 such tasks, while the driver runs Python | 0.04 s | 1.4 s |
| 200 tasks that each list a folder, likewise | 0.14 s | 2.1 s |

A nested task that asks a paused driver waits for it, and then succeeds. One that lists a folder did so before.

## Review of the check of imports

A module that loaded a saved table if there was one, and else computed the same, was refused if tasks could reach a dict, a list or a settings object with a path from `__file__`.
Such paths are now left out, three levels deep, and the other entries are still compared. The test is `judged_by_its_settings_but_not_their_paths`.
Loggers, locks, patterns, sets and frames were not refused.

Such a module was also refused if tasks could reach the time that its import noted. A time is now left out if each process took it during its own import. A valuation date that the driver
read from the file still differs. The tests are `may_note_the_time` and `takes_the_time_instead`. A process id or a random token is still refused.

By reasoning, the comparison no longer sees a setting whose only difference is an absolute path. `does_not_seem_absent` has the cases that are left, and is expected to fail.

## Review of the time

It was only read, and its test fails without it. A time is left out only if it falls within that process's own import.

## Review of `configparser`

These still run: an import that reads a file which only the driver has, and uses nothing of it; a package's own file, beside names that exist nowhere; and an installed library that reads `setup.cfg`.
A task that reads such a file itself now fails even if it needs none of its settings, as with `os.path.exists`.

One case is missed, as before. A module reads the file into a global parser as it is imported, and tasks ask that parser with a fallback. They got the fallback with no error, and now raise `UnsentDataError`.
That is the case `parser` of `does_not_seem_absent`. No fix was tried for it.

## Outcome

Tried. The exemptions for hidden files and for libraries were deleted, and an import that missed a file of the driver's always failed its tasks, with no comparison of variables.
The cases `hidden`, `library` and `parser` of `does_not_seem_absent` raised, and `defaults` was still silently wrong. But three right programs failed too:
`import_may_miss_a_file`, `may_note_the_time` and `machines_own_logs_caches_and_outputs`. It was undone.
